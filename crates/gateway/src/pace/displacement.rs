//! How many answers the coins may displace at once, among all the sessions that an auditor works for. No I/O.
//!
//! It is asked whenever a session begins or ends, so its cost must not grow with the number of users.

use std::{collections::BTreeMap, iter::repeat_n};

use rustc_hash::FxHashMap;

use super::{NOTHING, RISK};

/// Each user has a *weight*: its sessions, over how many times slower its own clock runs.
pub(super) struct Displacement {
    /// Of sessions, which the coin picks.
    share: f64,
    /// How many share an auditor, at least 1. A burst comes to all of them, so each is taken to have as many
    /// further sessions as this one has beside a displaced one.
    pub gateways: f64,
    /// How many users have each weight, by its bits. Those of positive numbers sort as the numbers do.
    weights: BTreeMap<u64, usize>,
    /// What [`likely_most`] has given, by the number of other sessions.
    known: FxHashMap<usize, Option<usize>>,
}

impl Displacement {
    pub fn new(share: f64) -> Self {
        Self { share, gateways: 1.0, weights: BTreeMap::new(), known: FxHashMap::default() }
    }

    /// A user's weight has changed. One who has no sessions has 0.
    pub fn reweigh(&mut self, before: f64, now: f64) {
        if let Some(users @ 2..) = self.weights.remove(&before.to_bits()) {
            self.weights.insert(before.to_bits(), users - 1);
        }
        if now > 0.0 {
            *self.weights.entry(now.to_bits()).or_default() += 1;
        }
    }

    /// If one of so many `sessions` is displaced: how many of them are at most, but for the [`RISK`].
    pub fn most_among(&mut self, sessions: f64) -> f64 {
        let others = (sessions - 1.0).max(0.0) * self.gateways;
        let trials = (others - NOTHING).ceil() as usize;
        let most = self.known.entry(trials).or_insert_with(|| likely_most(trials, self.share));
        1.0 + most.map_or(others, |count| count as f64)
    }

    /// The same for all users, by weight. Any number of the heaviest may be taken to ask for `own_at_once`,
    /// which is all that one can.
    pub fn most_in_all(&mut self, own_at_once: f64) -> f64 {
        let weights =
            self.weights.iter().rev().map(|(bits, users)| (f64::from_bits(*bits), *users));
        let weights = Vec::from_iter(weights);
        let mut rest: f64 = weights.iter().map(|(weight, users)| weight * *users as f64).sum();
        let (mut heaviest, mut most) = (0.0, f64::MAX);
        for weight in weights.into_iter().flat_map(|(weight, users)| repeat_n(weight, users)) {
            if heaviest >= most {
                break;
            }
            most = most.min(heaviest + self.most_among(rest));
            heaviest += (weight * self.gateways).min(own_at_once);
            rest -= weight;
        }
        most.min(heaviest)
    }
}

/// The quantile of a binomial count at 1 - [`RISK`]. None if that is all of the `trials`.
fn likely_most(trials: usize, share: f64) -> Option<usize> {
    let (mut ln_chance, mut below) = (trials as f64 * (1.0 - share).ln(), 0.0);
    for count in (0..trials).take_while(|_| share < 1.0) {
        below += ln_chance.exp();
        if below >= 1.0 - RISK {
            return Some(count);
        }
        ln_chance += ((trials - count) as f64 / (count + 1) as f64 * share / (1.0 - share)).ln();
    }
    None
}
