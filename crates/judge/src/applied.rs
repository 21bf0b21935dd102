//! Which batches the judge has taken, so that each counts once in whatever order they come.
//!
//! Invariant: a batch is taken for applied only if it was, or a later one said that it was saved or given up.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use hearthmesh_protocol::{Batch, BatchId, Report};
use serde::{Deserialize, Serialize};

/// Starts of each gateway that are remembered.
const INCARNATIONS_KEPT: usize = 256;
/// Of each gateway. The batches that another node keeps for it can leave half as many.
const GAPS_KEPT: usize = 4_096;
/// Of each gateway too.
const SEQUELS_KEPT: usize = 1_024;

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
    /// What came of silences whose audits may be in those, each with the number of its batch.
    sequels: Vec<(u64, Report)>,
}

/// How a batch stands among the others of its incarnation.
#[derive(Default)]
pub(crate) struct Arrival {
    /// The judge's time at the first of them.
    pub heard_ms: u64,
    /// An earlier one is still to come.
    pub is_early: bool,
    /// What later ones that came first have said of silences.
    pub sequels: Vec<Report>,
}

impl Applied {
    pub fn has(&self, BatchId { gateway, incarnation, sequence }: BatchId) -> bool {
        self.0.get(&gateway).into_iter().flatten().any(|it| {
            it.id == incarnation
                && sequence <= it.last
                && !it.gaps.iter().any(|gap| gap.contains(&sequence))
        })
    }

    pub fn heard_ms(&self, gateway: u16, incarnation: u64) -> Option<u64> {
        Some(self.0.get(&gateway)?.iter().find(|it| it.id == incarnation)?.heard_ms)
    }

    /// How many gateway processes are known that may have run since the judge's time was `since_ms`.
    pub fn processes_since(&self, since_ms: u64) -> u64 {
        let gateways = self.0.iter().filter(|(gateway, _)| **gateway != BatchId::VERIFIER);
        let new =
            |all: &VecDeque<Incarnation>| all.iter().filter(|it| it.heard_ms >= since_ms).count();
        gateways.map(|(_, all)| 1 + new(all) as u64).sum()
    }

    /// Takes a batch, which stands for all numbers since the one that it `follows`.
    pub fn add(&mut self, batch: &Batch, follows: u64, now_ms: u64) -> Arrival {
        let id = batch.id;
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
        let is_early = |sequence| own.gaps.iter().any(|gap| gap.start < sequence);
        let later = own.sequels.iter().filter(|it| it.0 > id.sequence);
        let sequels = later.map(|it| it.1.clone()).collect();
        let arrival = Arrival { heard_ms: own.heard_ms, is_early: is_early(id.sequence), sequels };
        let told = batch
            .reports
            .iter()
            .filter(|it| matches!(it, Report::Shown(..)) || it.withholder().is_some());
        own.sequels.extend(told.take(SEQUELS_KEPT).map(|it| (id.sequence, it.clone())));
        own.sequels.retain(|it| is_early(it.0));
        all.push_front(own);
        all.truncate(INCARNATIONS_KEPT);
        let mut room = (GAPS_KEPT, SEQUELS_KEPT);
        for Incarnation { gaps, sequels, .. } in all {
            gaps.truncate(room.0);
            sequels.truncate(room.1);
            room = (room.0 - gaps.len(), room.1 - sequels.len());
        }
        arrival
    }
}
