//! What the ledger shows of the assumptions in `docs/statistics.md`, so that an operator can be warned.

use crate::{Judge, quarantine::TERM_REQUESTS, record::Record};

/// How near the pool is to what the proofs do not cover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Assumptions {
    /// For A2: the hits that are still kept, and whose cases have ended with no verdict. Flipped bits leave such.
    pub stray_hits: u64,
    /// For A6: the most hops that a volunteer has begun since a hit on which a window may still count.
    pub hops_since_hit: u64,
}

impl Assumptions {
    /// As they stand.
    pub fn of(judge: &Judge) -> Self {
        let mut all = Self::default();
        for Record { hits, .. } in judge.records.all() {
            let since = Vec::from_iter(hits.latest.hops_since_each());
            let recent = since.iter().filter(|it| it.ended < TERM_REQUESTS.into());
            all.hops_since_hit = recent.fold(all.hops_since_hit, |most, it| most.max(it.begun));
            all.stray_hits += if hits.is_drawn() { 0 } else { since.len() as u64 };
        }
        all
    }
}
