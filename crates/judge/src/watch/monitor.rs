//! An e-process for a change that may come at any time.
//!
//! It starts a new bet at every observation, with weights that sum to 1. So it stays valid however
//! often it is read, and a long clean record banks nothing.

use std::mem::take;

use hearthmesh_protocol::{Audit, FewUsers, UserTag, Whose};
use serde::{Deserialize, Serialize};

/// The expected share of the watch list that is there by chance alone.
pub(super) const FALSE_DISCOVERY_RATE: f64 = 0.01;
/// Far above any threshold, and near enough for a volunteer that mends its ways to come down.
const WEALTH_MAX: f64 = 1e30;
/// A sign is rising when its wealth is this multiple of a new bet, as when a rare one has shown twice
/// within some 50 hops. Under the null that takes as many hops as this on average.
const RISING: f64 = 5_000.0;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Monitor {
    observations: u64,
    /// Of the bets started so far. Leaving out those yet to start only lowers the e-value.
    wealth: f64,
    /// Those on whose requests it last won.
    users: Users,
}

/// Whose requests something last showed on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Users([Option<UserTag>; 4]);

impl Monitor {
    /// Bets on `odds`, which under the null have an expectation of at most 1.
    pub fn bet(&mut self, stake: f64, odds: f64, audit: &Audit) {
        self.observations += 1;
        self.wealth =
            ((self.wealth + self.new_bet()) * (1.0 + stake * (odds - 1.0))).min(WEALTH_MAX);
        if odds > 1.0 {
            self.users.note(audit);
        }
    }

    /// The observations from `2^j` up to `2^(j + 1)` share `1 / ((j + 1) (j + 2))`, which sums to 1.
    fn new_bet(&self) -> f64 {
        let j = self.observations.max(1).ilog2();
        1.0 / ((1u64 << j) as f64 * f64::from((j + 1) * (j + 2)))
    }

    pub fn is_rising(&self) -> bool {
        self.wealth >= RISING * self.new_bet()
    }

    /// Its e-value, if e-BH could ever list that.
    pub fn notable(&self) -> Option<f64> {
        (self.wealth >= 1.0 / FALSE_DISCOVERY_RATE).then_some(self.wealth)
    }

    pub fn spend(&mut self) -> (f64, Users) {
        (take(&mut self.wealth), take(&mut self.users))
    }
}

impl Users {
    /// An audit that names no user counts as one of its own.
    pub fn note(&mut self, audit: &Audit) {
        let user = audit.user.unwrap_or(u128::from_le_bytes(audit.request.0) as u64);
        self.0.rotate_right(1);
        self.0[0] = Some(UserTag::of(user));
    }

    /// Everybody's if no one user sent more than two of the last four, and else those who sent the most. An honest
    /// volunteer wins a bet now and then, so the other may have come in by chance.
    pub fn chiefly(&self) -> Whose {
        let users = || self.0.into_iter().flatten();
        if users().try_fold(FewUsers::default(), FewUsers::with).is_none() {
            return Whose::Everybodys;
        }
        let count = |user: &UserTag| users().filter(|it| it == user).count();
        let most = users().map(|it| count(&it)).max();
        let chief = users().filter(|it| Some(count(it)) == most);
        chief.fold(Whose::Nobodys, Whose::with)
    }
}
