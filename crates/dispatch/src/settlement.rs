//! A gateway's side of settlement: its lease, and which of its attempts are settled.
//!
//! Attempts are numbered as they end, which is the order of the draws and the one that promise 2
//! counts in. One that is still open, however slow or long, holds nobody up. Each progress report cuts
//! that order: the attempts before the cut had ended before the stamp that the leader gives the report.
//!
//! Invariant: an attempt counts as settled for a volunteer only if it lies before a cut whose stamp is
//! no later than that volunteer's mark. So every attempt through the volunteer that ended before it, at
//! any gateway, is finished.

use std::collections::VecDeque;

use hearthmesh_protocol::{Marks, Settled, Stamp, VolunteerId};
use rustc_hash::FxHashMap;

/// How long an answer from the leader is good for, counted from when it was asked for.
pub const LEASE_MS: u64 = 1_200;

/// Longer than slow openings or a lost gateway hold settlement up, and shorter than a request waits.
const STUCK_AFTER_MS: u64 = 4_000;

/// Several reports fit in a lease, so one slow answer does not end it.
const SLOWEST_PACE_MS: u32 = 250;
const QUICKEST_PACE_MS: u32 = 15;

/// A minute of cuts at the quickest pace. Dropping an old cut only delays settlement.
const CUTS_MAX: usize = 4_096;

/// A progress report that awaits its answer.
#[derive(Clone, Copy, Debug)]
pub struct Asked {
    at_ms: u64,
    cut: u64,
}

#[derive(Debug)]
pub(crate) struct Settlement {
    lease_until_ms: u64,
    latest: Stamp,
    pub(crate) frontier: Frontier,
    /// When the frontier last moved, or had nowhere to move.
    moved_ms: u64,
    asked_at_ms: Option<u64>,
    own_pace_ms: u32,
    pool_pace_ms: u32,
}

impl Settlement {
    pub(crate) fn new() -> Self {
        Self {
            lease_until_ms: 0,
            latest: Stamp::default(),
            frontier: Frontier::default(),
            moved_ms: 0,
            asked_at_ms: None,
            own_pace_ms: SLOWEST_PACE_MS,
            pool_pace_ms: SLOWEST_PACE_MS,
        }
    }

    pub(crate) fn has_lease(&self, now_ms: u64) -> bool {
        now_ms < self.lease_until_ms
    }

    /// For how long nothing has settled, if that is so long that one audit must be holding all up. Audits
    /// that are merely too many keep it moving.
    pub(crate) fn stuck_for_ms(&self, now_ms: u64) -> Option<u64> {
        Some(now_ms.saturating_sub(self.moved_ms)).filter(|ms| *ms > STUCK_AFTER_MS)
    }

    /// A stamp from before any attempt that ends from now on.
    pub(crate) fn latest(&self) -> Stamp {
        self.latest
    }

    pub(crate) fn next_report_ms(&self) -> u64 {
        let pace_ms = self.own_pace_ms.min(self.pool_pace_ms);
        self.asked_at_ms.map_or(0, |at_ms| at_ms + u64::from(pace_ms))
    }

    /// Starts a report, and gives the pace to ask for: quicker if a volunteer was `pressed` for
    /// room since the last one, and easing off otherwise.
    pub(crate) fn ask(&mut self, now_ms: u64, cut: u64, pressed: bool) -> (Asked, u32) {
        let pace_ms = if pressed { self.own_pace_ms / 2 } else { self.own_pace_ms * 9 / 8 };
        self.own_pace_ms = pace_ms.clamp(QUICKEST_PACE_MS, SLOWEST_PACE_MS);
        self.asked_at_ms = Some(now_ms);
        (Asked { at_ms: now_ms, cut }, self.own_pace_ms)
    }

    /// Takes the leader's answer. False if it is older than one taken before.
    pub(crate) fn handle(&mut self, asked: Asked, settled: &Settled) -> bool {
        // Without a lease nothing rests on old stamps, and a restored ledger may start lower.
        if settled.stamp <= self.latest && self.has_lease(asked.at_ms) {
            return false;
        }
        // A deposed leader may have stamped after its successor began, so its stamps do not
        // compare. The new cut covers the trips of the dropped ones.
        if settled.stamp.term != self.latest.term {
            self.frontier.cuts.clear();
        }
        let (before, had_lease) = (self.frontier.all_below, self.has_lease(asked.at_ms));
        self.latest = settled.stamp;
        self.lease_until_ms = asked.at_ms + LEASE_MS;
        self.pool_pace_ms = settled.pace_ms.max(QUICKEST_PACE_MS);
        self.frontier.advance((settled.stamp, asked.cut), &settled.marks);
        if !had_lease || self.frontier.all_below > before || before >= asked.cut {
            self.moved_ms = asked.at_ms;
        }
        true
    }

    /// The trips before `cut` were given up as unverified, and need no settling.
    pub(crate) fn write_off(&mut self, cut: u64) {
        self.frontier.skip_to(cut);
    }
}

/// How far trips are settled.
#[derive(Debug, Default)]
pub(crate) struct Frontier {
    /// The cuts that some volunteer has yet to pass, oldest first, each with its report's stamp.
    cuts: VecDeque<(Stamp, u64)>,
    /// How far for every volunteer but the laggards.
    rest_below: u64,
    /// How far for each of those that an unfinished trip holds back.
    laggards_below: FxHashMap<VolunteerId, u64>,
    all_below: u64,
}

impl Frontier {
    /// The trips through `volunteer` that are numbered below this are settled.
    pub(crate) fn below(&self, volunteer: VolunteerId) -> u64 {
        self.laggards_below.get(&volunteer).copied().unwrap_or(self.rest_below)
    }

    /// The trips that are numbered below this are settled for every volunteer.
    pub(crate) fn all_below(&self) -> u64 {
        self.all_below
    }

    fn advance(&mut self, cut: (Stamp, u64), marks: &Marks) {
        if self.cuts.len() == CUTS_MAX {
            self.cuts.pop_front();
        }
        self.cuts.push_back(cut);

        let (cuts, floor) = (&self.cuts, self.all_below);
        let below = |mark: Stamp| {
            let passed = cuts.partition_point(|(stamp, _)| *stamp <= mark);
            passed.checked_sub(1).map_or(floor, |last| cuts[last].1.max(floor))
        };
        self.rest_below = below(marks.rest);
        self.laggards_below.clear();
        self.laggards_below.extend(marks.laggards.iter().map(|(id, mark)| (*id, below(*mark))));
        self.all_below = self.laggards_below.values().copied().fold(self.rest_below, u64::min);
        while self.cuts.pop_front_if(|(_, number)| *number <= self.all_below).is_some() {}
    }

    fn skip_to(&mut self, number: u64) {
        self.laggards_below.clear();
        (self.rest_below, self.all_below) = (number, number);
    }
}
