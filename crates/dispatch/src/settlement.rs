//! A gateway's side of settlement: its lease, and which of its trips are settled.
//!
//! Trips are numbered in the order of sending. Each progress report cuts that order: the trips
//! before the cut were sent before the stamp that the leader gives the report.
//!
//! Invariant: a trip counts as settled for a volunteer only if it lies before a cut whose stamp is
//! no later than that volunteer's mark. So every trip that any gateway sent through the volunteer
//! before it is finished.

use std::collections::VecDeque;

use hearthmesh_protocol::{Settled, Stamp, VolunteerId};
use rustc_hash::FxHashMap;

/// How long an answer from the leader is good for, counted from when it was asked for.
pub const LEASE_MS: u64 = 1_200;

/// Several reports fit in a lease, so one slow answer does not end it.
const SLOWEST_PACE_MS: u32 = 250;
const QUICKEST_PACE_MS: u32 = 15;

/// A minute of cuts at the quickest pace. Dropping an old cut only delays settlement.
const CUTS_MAX: usize = 4_096;

/// A progress report that awaits its answer.
#[derive(Clone, Copy, Debug)]
pub struct Asked {
    at_ms: u64,
    next_serial: u64,
}

#[derive(Debug)]
pub(crate) struct Settlement {
    lease_until_ms: u64,
    latest: Stamp,
    cuts: VecDeque<(Stamp, u64)>,
    rest_below: u64,
    laggards_below: FxHashMap<VolunteerId, u64>,
    all_below: u64,
    asked_at_ms: Option<u64>,
    own_pace_ms: u32,
    pool_pace_ms: u32,
}

impl Settlement {
    pub(crate) fn new() -> Self {
        Self {
            lease_until_ms: 0,
            latest: Stamp::default(),
            cuts: VecDeque::new(),
            rest_below: 0,
            laggards_below: FxHashMap::default(),
            all_below: 0,
            asked_at_ms: None,
            own_pace_ms: SLOWEST_PACE_MS,
            pool_pace_ms: SLOWEST_PACE_MS,
        }
    }

    pub(crate) fn has_lease(&self, now_ms: u64) -> bool {
        now_ms < self.lease_until_ms
    }

    /// A stamp from before any trip that is sent from now on.
    pub(crate) fn latest(&self) -> Stamp {
        self.latest
    }

    /// The trips through `volunteer` that are numbered below this are settled.
    pub(crate) fn settled_below(&self, volunteer: VolunteerId) -> u64 {
        self.laggards_below.get(&volunteer).copied().unwrap_or(self.rest_below)
    }

    /// The trips that are numbered below this are settled for every volunteer.
    pub(crate) fn all_below(&self) -> u64 {
        self.all_below
    }

    pub(crate) fn next_report_ms(&self) -> u64 {
        let pace_ms = self.own_pace_ms.min(self.pool_pace_ms);
        self.asked_at_ms.map_or(0, |at_ms| at_ms + u64::from(pace_ms))
    }

    /// Starts a report, and gives the pace to ask for: quicker if a volunteer was `pressed` for
    /// room since the last one, and easing off otherwise.
    pub(crate) fn ask(&mut self, now_ms: u64, next_serial: u64, pressed: bool) -> (Asked, u32) {
        let pace_ms = if pressed { self.own_pace_ms / 2 } else { self.own_pace_ms * 9 / 8 };
        self.own_pace_ms = pace_ms.clamp(QUICKEST_PACE_MS, SLOWEST_PACE_MS);
        self.asked_at_ms = Some(now_ms);
        (Asked { at_ms: now_ms, next_serial }, self.own_pace_ms)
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
            self.cuts.clear();
        }
        self.latest = settled.stamp;
        self.lease_until_ms = asked.at_ms + LEASE_MS;
        self.pool_pace_ms = settled.pace_ms.max(QUICKEST_PACE_MS);
        if self.cuts.len() == CUTS_MAX {
            self.cuts.pop_front();
        }
        self.cuts.push_back((settled.stamp, asked.next_serial));

        let (cuts, floor) = (&self.cuts, self.all_below);
        let below = |mark: Stamp| {
            let passed = cuts.partition_point(|(stamp, _)| *stamp <= mark);
            passed.checked_sub(1).map_or(floor, |last| cuts[last].1.max(floor))
        };
        self.rest_below = below(settled.marks.rest);
        self.laggards_below.clear();
        self.laggards_below.extend(settled.marks.laggards.iter().map(|(id, m)| (*id, below(*m))));
        self.all_below = self.laggards_below.values().copied().fold(self.rest_below, u64::min);
        while self.cuts.pop_front_if(|(_, serial)| *serial <= self.all_below).is_some() {}
        true
    }

    /// The trips below `serial` were given up as unverified, and need no settling.
    pub(crate) fn write_off(&mut self, serial: u64) {
        self.laggards_below.clear();
        (self.rest_below, self.all_below) = (serial, serial);
    }
}
