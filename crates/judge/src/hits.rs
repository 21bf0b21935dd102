//! One volunteer's hops and hits, and the runs of them that the test in `budget` is given.
//!
//! Invariants:
//! - A run counts every hop that was *begun*, checked or not. Neighbours can fail the hops that came out
//!   clean and let only the others end, so the rate among checked hops means nothing.
//! - Every doubt about a run makes it longer.
//! - A hit counts once however often it is reported. So do all hits on one KV cache: one
//!   flipped bit there would spoil every later turn of its conversation.

use std::ops::Range;

use hearthmesh_model::Class;
use hearthmesh_protocol::{Audit, BatchId, Cause, Hops, Name, RequestId, Roster, RowProof};
use serde::{Deserialize, Serialize};

use crate::{
    Budget, Grounds,
    budget::{BLOCK_HOPS, Span},
    quarantine::TERM_REQUESTS,
};

/// So far back a hit is placed to the block. An older one may be placed half as far back again.
const BLOCKS_EXACT: u64 = 32;
/// No window of promise 2 counts on a hit from so many requests ago.
const REQUESTS_KEPT: u64 = 8192;
/// More than a window of promise 2 needs to hold. Forgetting older ones only removes verdicts.
const HITS_KEPT: usize = 96;

/// One row beyond the bound.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Hit {
    /// Its hop was begun after all of these.
    after: Hops,
    /// The attempt that began its KV cache.
    first: RequestId,
    /// As a multiple of the noise bound; capped, so that any format can hold it.
    pub drift: f32,
    pub row_proof: RowProof,
    /// When the ledger heard of it.
    pub time_ms: u64,
    pub is_canary: bool,
    pub route: Vec<Neighbour>,
}

/// One hop of the request that a row proof was cut from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Neighbour {
    /// Who served it.
    pub volunteer: Name,
    /// Its typical drift, if it was checked and is inside the bound. A hit of another volunteer
    /// looks like a hop that was not checked, since that case may still be open.
    pub level: Option<f32>,
}

/// Hits, all of which are among these `hops` of their volunteer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Run {
    pub hits: Vec<Hit>,
    pub hops: Hops,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Hits {
    pub latest: Run,
    /// The count of its hops whenever a block became whole, with the judge's time. Older marks lie
    /// further apart.
    marks: Vec<(u64, Hops)>,
    /// Its hits ever.
    pub count: u32,
    /// How often one was erased with its gateway.
    erased: u32,
    /// The judge's time at its latest hit or erased draw, and how many requests have yet to end after
    /// that and settle. Until they have, every hop is drawn.
    drawn_from_ms: u64,
    drawn_left: u64,
    brought: Brought,
}

/// Hops that were counted ahead of their batches, because hits had overtaken those.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Brought {
    /// The gateway and its incarnation.
    by: (u16, u64),
    since_ms: u64,
    hops: u64,
}

impl Hit {
    pub fn new(
        drift: f32,
        row_proof: RowProof,
        audit: &Audit,
        roster: &Roster,
        time_ms: u64,
    ) -> Self {
        let route = audit.route.iter().filter_map(|volunteer| {
            let name = roster.members.get(volunteer)?.name;
            let finding = audit.findings.hops.iter().find(|hop| hop.stage == name.stage);
            let level = finding.and_then(|it| it.outcome.reading()).map(|reading| reading.level);
            Some(Neighbour { volunteer: name, level })
        });
        let (drift, is_canary) = (drift.min(f32::MAX), audit.cause == Cause::Injected);
        Self {
            after: Hops::default(),
            first: audit.first,
            drift,
            row_proof,
            time_ms,
            is_canary,
            route: route.collect(),
        }
    }

    fn is_exact(&self) -> bool {
        self.row_proof.hop.class == Class::Exact
    }
}

impl Hits {
    pub fn count_hops(&mut self, now_ms: u64, more: Hops) {
        let block = |hops: Hops| hops.begun / BLOCK_HOPS;
        let before = block(self.latest.hops);
        self.latest.hops += more;
        let whole = block(self.latest.hops);
        if whole == before {
            return;
        }
        self.marks.push((now_ms, self.latest.hops));
        let is_needless = |around: &[(u64, Hops)]| {
            let (earlier, later) = (block(around[0].1), block(around[2].1));
            whole - later >= BLOCKS_EXACT && later - earlier <= (whole - later) / 2
        };
        while let Some(at) = self.marks.windows(3).position(is_needless) {
            self.marks.remove(at + 1);
        }
    }

    /// A hit in batch `id` comes with the `hops` of all that it may have overtaken. Gives how many of those its run
    /// still lacks, which is to span these times. Every such hit tells of the same batches, so the most will do.
    pub fn bring_along(&mut self, id: BatchId, hops: u64, run_ms: Range<u64>) -> u64 {
        let (brought, by) = (&mut self.brought, (id.gateway, id.incarnation));
        if brought.by != by || brought.since_ms < run_ms.start {
            *brought = Brought { by, since_ms: run_ms.end, hops: 0 };
        }
        let more = hops.saturating_sub(brought.hops);
        brought.hops += more;
        more
    }

    /// A hit may have been lost. Every hop is drawn for as long as its case would have lasted. Returns
    /// whether that is news.
    pub fn handle_erased(&mut self, now_ms: u64) -> bool {
        let is_news = !self.is_drawn();
        self.erased += u32::from(is_news);
        self.draw_all(now_ms);
        is_news
    }

    /// Has every hop drawn until any window of promise 2 that has begun is over.
    pub fn draw_all(&mut self, now_ms: u64) {
        (self.drawn_from_ms, self.drawn_left) = (now_ms, TERM_REQUESTS.into());
    }

    /// So many requests have settled, which all ended once the judge's time was `after_ms`.
    pub fn count_requests(&mut self, count: u64, after_ms: u64) {
        if after_ms > self.drawn_from_ms {
            self.drawn_left = self.drawn_left.saturating_sub(count);
        }
    }

    pub fn is_drawn(&self) -> bool {
        self.drawn_left > 0
    }

    /// The most tries at the draw that it has lost.
    pub fn tries(&self) -> u32 {
        self.count + self.erased
    }

    /// Whether another turn on the same KV cache has been a hit.
    pub fn has_echo(&self, audit: &Audit) -> bool {
        let is_other_turn = |it: &Hit| it.row_proof.hop.request != audit.request;
        self.latest.hits.iter().any(|it| it.first == audit.first && is_other_turn(it))
    }

    /// Takes a hit in a hop that was counted no earlier than `counted_ms`. Returns whether it is news.
    pub fn add(&mut self, counted_ms: u64, hit: Hit) -> bool {
        let hits = &mut self.latest.hits;
        if hits.iter().any(|it| it.row_proof.hop.request == hit.row_proof.hop.request) {
            return false;
        }
        let earlier = self.marks.iter().rfind(|(at_ms, _)| *at_ms < counted_ms);
        hits.drain(..hits.len().saturating_sub(HITS_KEPT - 1));
        hits.push(Hit { after: earlier.map(|(_, hops)| *hops).unwrap_or_default(), ..hit });
        self.count += 1;
        true
    }

    /// Drops the hits from before `date_ms` that no window of promise 2 can count on any more, however
    /// slowly their volunteer works and however long it stays away.
    pub fn forget(&mut self, date_ms: u64) {
        let Run { hits, hops } = &mut self.latest;
        hits.retain(|hit| hit.time_ms >= date_ms || hops.ended - hit.after.ended < REQUESTS_KEPT);
    }

    /// The shortest run up to now that convicts at `threshold`, if any does: of exact hits if it can. Its hops
    /// include the `untold` ones, which follow from how many were told, and since when.
    pub fn proof(
        &self,
        budget: &Budget,
        threshold: f64,
        untold: impl Fn(u64, u64) -> u64,
    ) -> Option<Run> {
        let Run { hits, hops } = &self.latest;
        let hops_from = |start: u64| {
            let block_start = start - start % BLOCK_HOPS;
            let mark = self.marks.iter().rfind(|(_, it)| it.begun <= start);
            let more = untold(hops.begun.saturating_sub(block_start), mark.map_or(0, |it| it.0));
            Hops { begun: hops.begun.saturating_add(more), ..*hops }
        };
        [Grounds::Exact, Grounds::Drift].into_iter().find_map(|grounds| {
            let counted = hits.iter().filter(|hit| grounds == Grounds::Drift || hit.is_exact());
            let from = |start: u64| counted.clone().filter(move |hit| hit.after.begun >= start);
            let convicts = |start: &u64| {
                let span = span(from(*start), hops_from(*start));
                budget.convicts(from(*start).count() as u32, span, threshold)
            };
            let start = counted.clone().map(|hit| hit.after.begun).filter(convicts).max()?;
            Some(Run { hits: from(start).cloned().collect(), hops: hops_from(start) })
        })
    }
}

impl Run {
    /// For each hit, the hops from where it is placed.
    pub fn hops_since_each(&self) -> impl Iterator<Item = Hops> {
        let Hops { begun, ended } = self.hops;
        self.hits
            .iter()
            .map(move |it| Hops { begun: begun - it.after.begun, ended: ended - it.after.ended })
    }

    pub fn grounds(&self) -> Grounds {
        if self.hits.iter().all(Hit::is_exact) { Grounds::Exact } else { Grounds::Drift }
    }

    /// The logarithm of the e-value that its first hit gives, its first two, and so on.
    pub fn growth(&self, budget: &Budget) -> impl Iterator<Item = f64> {
        let span = span(&self.hits, self.hops);
        (1..=self.hits.len() as u32).map(move |hits| budget.log_e_value(hits, span))
    }

    pub fn convicts(&self, budget: &Budget, threshold: f64) -> bool {
        let span = span(&self.hits, self.hops);
        budget.convicts(self.hits.len() as u32, span, threshold)
    }
}

/// From the block of the earliest of `hits` until there have been so many `hops`.
fn span<'a>(hits: impl IntoIterator<Item = &'a Hit>, hops: Hops) -> Span {
    let start = hits.into_iter().map(|hit| hit.after).min_by_key(|it| it.begun).unwrap_or(hops);
    let block = start.begun / BLOCK_HOPS;
    Span { block, hops: hops.begun.saturating_sub(block * BLOCK_HOPS) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_marks_place_a_recent_hit_to_its_block_and_an_old_one_within_half_its_age() {
        let (mut hits, now) = (Hits::default(), 5_000);
        (1..=now).for_each(|at| hits.count_hops(at, Hops { begun: BLOCK_HOPS, ..Hops::default() }));
        assert!(hits.marks.len() < 100, "{}", hits.marks.len());
        for pair in hits.marks.windows(2) {
            let (gap, age) = (pair[1].0 - pair[0].0, now - pair[1].0);
            assert!(gap <= if age < BLOCKS_EXACT { 1 } else { age / 2 }, "{gap} at {age}");
        }
    }
}
