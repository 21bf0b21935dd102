//! Which batches the judge has taken, so that each counts once in whatever order they come.
//!
//! Invariant: a batch is taken for applied only if it was, or a later one said that it was saved or given up.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use hearthmesh_protocol::BatchId;
use serde::{Deserialize, Serialize};

/// Starts of each gateway that are remembered.
const INCARNATIONS_KEPT: usize = 256;
/// Of each gateway. The batches that another node keeps for it can leave half as many.
const GAPS_KEPT: usize = 4_096;

/// For each gateway, the most recently heard first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Applied(BTreeMap<u16, VecDeque<Incarnation>>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Incarnation {
    id: u64,
    /// The judge's time at the first of its batches to come.
    heard_ms: u64,
    /// The highest number so far.
    last: u64,
    /// The lower ones that may yet come.
    gaps: Vec<Range<u64>>,
}

impl Applied {
    pub fn has(&self, BatchId { gateway, incarnation, sequence }: BatchId) -> bool {
        self.0.get(&gateway).into_iter().flatten().any(|it| {
            it.id == incarnation
                && sequence <= it.last
                && !it.gaps.iter().any(|gap| gap.contains(&sequence))
        })
    }

    /// Takes a batch, which stands for all numbers since the one that it `follows`. Gives the time at which
    /// its incarnation was first heard, and whether an earlier batch is still to come.
    pub fn add(&mut self, id: BatchId, follows: u64, now_ms: u64) -> (u64, bool) {
        let all = self.0.entry(id.gateway).or_default();
        let known = all.iter().position(|it| it.id == id.incarnation).and_then(|at| all.remove(at));
        let new = Incarnation { id: id.incarnation, heard_ms: now_ms, ..Incarnation::default() };
        let mut own = known.unwrap_or(new);
        own.gaps.push(own.last.saturating_add(1)..id.sequence);
        own.last = own.last.max(id.sequence);
        let (from, to) =
            (follows.saturating_add(1).min(id.sequence), id.sequence.saturating_add(1));
        let rest = |gap: Range<u64>| [gap.start..gap.end.min(from), gap.start.max(to)..gap.end];
        own.gaps = own.gaps.into_iter().flat_map(rest).filter(|it| !it.is_empty()).collect();
        let outcome = (own.heard_ms, own.gaps.iter().any(|gap| gap.start < id.sequence));
        all.push_front(own);
        all.truncate(INCARNATIONS_KEPT);
        let mut room = GAPS_KEPT;
        for Incarnation { gaps, .. } in all {
            gaps.truncate(room);
            room -= gaps.len();
        }
        outcome
    }
}
