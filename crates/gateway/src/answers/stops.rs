//! The past answers that are no longer `audited`, since a volunteer of theirs was stopped for withholding.
//!
//! The roster keeps the stops. An answer's row names those that came before it, and every other one is
//! against it, so no dates are compared. What a recheck has cleared is known only to the incarnation
//! that made it.

use std::collections::BTreeMap;

use hearthmesh_protocol::{Holder, Stage};
use parking_lot::Mutex;

use super::receipt_id::Stub;

/// A volunteer's [identity](Holder::identity), and the number by which the roster tells one of its stops from another.
pub type Stop = ((Stage, u32), u64);

/// Each with this incarnation's first answer that could be rechecked when it was first seen.
#[derive(Default)]
pub struct Stops(Mutex<BTreeMap<Stop, u64>>);

impl Stops {
    /// Takes a roster's `stops`. Those that are new leave the answers from `rechecked_from` on to their audits.
    pub fn follow(&self, stops: &BTreeMap<Holder, u64>, rechecked_from: u64) {
        let mut known = self.0.lock();
        for (holder, number) in stops {
            known.entry((holder.identity(), *number)).or_insert(rechecked_from);
        }
    }

    /// All that it has seen of `holders`.
    pub(super) fn of(&self, holders: &[Holder]) -> Vec<Stop> {
        let known = self.0.lock();
        let of_one = |who| known.range((who, 0)..=(who, u64::MAX)).map(|it| *it.0);
        holders.iter().map(Holder::identity).flat_map(of_one).collect()
    }

    /// Whether one is against an answer that took this `route`, `after` some. `is_live` if this
    /// incarnation gave it.
    pub(super) fn doubt(
        &self,
        stub: &Stub,
        route: &[Holder],
        after: &[Stop],
        is_live: bool,
    ) -> bool {
        self.of(route).iter().any(|stop| match is_live {
            true => stub.serial < self.0.lock()[stop],
            false => !after.contains(stop),
        })
    }
}
