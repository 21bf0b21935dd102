//! The allowance for a request's choices that take other routes than its first.
//!
//! A receipt holds only the first route. The ledger keeps every further volunteer for the retention window, at about
//! nine bytes each, so this bounds what users can add to its snapshot.

use hearthmesh_host::{http::Problem, operator::UserId};

use crate::api::admission::{Admission, Meter, Rate};

/// For the whole pool. As many may be spent ahead, so an hour's window of eight-stage routes takes at most 38 MB.
const ROUTES_AN_HOUR: usize = 1 << 18;
/// One user may have this part of a gateway's.
const USERS_PART: usize = 4;
/// Stands for all users of the gateway together. A real one's id is a hash.
const EVERYBODY: UserId = UserId(0);

/// What one request has been charged.
pub(super) struct FurtherRoutes {
    accounts: [(UserId, Rate); 2],
    count: usize,
}

impl FurtherRoutes {
    /// Charges `user` for so many, at one of so many `gateways`.
    pub fn charge(
        admission: &Admission,
        gateways: usize,
        user: UserId,
        count: usize,
    ) -> Result<Self, Problem> {
        let rate =
            |part| Rate::of(Meter::FurtherRoutes, (ROUTES_AN_HOUR / gateways / part) as u32, 3_600);
        let (own, all) = (rate(USERS_PART), rate(1));
        let spend = || {
            admission.spend(user, own, count)?;
            admission
                .spend(EVERYBODY, all, count)
                .inspect_err(|_| admission.correct(user, own, count, 0))
        };
        if count > 0 && spend().is_err() {
            return Err(Problem::too_many(
                "the allowance for requests with several choices or prompts is spent; ask for one at a time, or wait",
            ));
        }
        Ok(Self { accounts: [(user, own), (EVERYBODY, all)], count })
    }

    /// Gives back all but the routes that were `used`.
    pub fn settle(self, admission: &Admission, used: usize) {
        if used < self.count {
            self.accounts
                .into_iter()
                .for_each(|(user, rate)| admission.correct(user, rate, self.count, used));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_one_user_nor_all_can_add_routes_without_end_and_a_single_choice_is_always_free() {
        let admission = crate::api::admission::tests::admission();
        // That leaves a gateway 64 routes, and a user 16.
        let charge = |user, count| {
            FurtherRoutes::charge(&admission, ROUTES_AN_HOUR / 64, UserId(user), count)
        };
        charge(1, 16).ok().unwrap().settle(&admission, 6);
        assert_eq!(charge(1, 11).err().unwrap().status, 429);
        assert!(charge(1, 10).is_ok() && (2..=4).all(|user| charge(user, 16).is_ok()));
        assert!(charge(5, 1).is_err() && charge(1, 0).is_ok());
    }
}
