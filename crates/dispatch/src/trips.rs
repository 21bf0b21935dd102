//! A gateway's recent trips: attempts that have ended, numbered in that order.
//!
//! Invariant: a trip is forgotten only after it and all before it are finished and settled.

use std::collections::VecDeque;

use hearthmesh_protocol::{Marks, RequestId, Route, StageSet, Stamp, VolunteerId};
use rustc_hash::FxHashMap;

use crate::dispatcher::FullCheck;

/// Marks name at most this many volunteers. A pool that has more behind is large, so that each of
/// its volunteers is seldom used, and one mark for all of them costs it nothing.
const LAGGARDS_MAX: usize = 256;

/// What a trip carries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cargo {
    /// Those of its prompt.
    pub rows: u32,
    /// An injected canary, not a user's request.
    pub canary: bool,
    /// Every hop is to be in `exact`.
    pub exact: bool,
    /// Its user reads the tokens as they come.
    pub streams: bool,
    /// Stands for the user who sent it.
    pub user: Option<u64>,
    /// This gateway has sent the same input before.
    pub repeat: bool,
}

#[derive(Debug)]
pub(crate) struct Trip {
    pub(crate) request: RequestId,
    pub(crate) route: Route,
    pub(crate) exact: StageSet,
    pub(crate) cargo: Cargo,
    /// The judge's time, from before it began.
    pub(crate) begun_after_ms: u64,
    /// A stamp from before it ended.
    pub(crate) ended_after: Stamp,
    /// All of them, the prompt's and the answer's.
    pub(crate) rows: u32,
    /// The attempts that the gateway had begun at its last step; 0 if its first steps may be gone.
    pub(crate) stepped_at: u64,
    /// Whether it counts for promise 2. Once false, never true again.
    pub(crate) audited: bool,
    /// It ended with its answer's last token.
    pub(crate) is_complete: bool,
    /// It ended in values that are not finite, and nobody has paid for that yet.
    pub(crate) is_spoilt: bool,
    /// The hops that came back signed.
    pub(crate) ran: StageSet,
    /// The hops that were recomputed, or are about to be.
    pub(crate) claimed: StageSet,
    /// The hops that were recomputed, and passed.
    pub(crate) cleared: StageSet,
    /// Its effect on the answer was tested, and passed.
    pub(crate) answer_passed: bool,
    pub(crate) is_tainted: bool,
    pub(crate) full_check: FullCheck,
    /// Audits that have to end before it is finished.
    pub(crate) open_audits: u8,
    /// The batch that has to be acted on before it is finished.
    pub(crate) reported_in: u64,
}

impl Trip {
    pub(crate) fn is_checked(&self) -> bool {
        self.answer_passed && self.cleared == StageSet::first(self.route.len())
    }

    /// `acted_on` is the last batch that every gateway has acted on.
    fn is_finished(&self, acted_on: u64) -> bool {
        let is_acted_on = !self.audited || self.reported_in <= acted_on;
        self.open_audits == 0 && is_acted_on
    }
}

#[derive(Debug, Default)]
pub(crate) struct Trips {
    first: u64,
    kept: VecDeque<Trip>,
}

impl Trips {
    pub(crate) fn first_serial(&self) -> u64 {
        self.first
    }

    pub(crate) fn next_serial(&self) -> u64 {
        self.first + self.kept.len() as u64
    }

    pub(crate) fn push(&mut self, trip: Trip) {
        self.kept.push_back(trip);
    }

    pub(crate) fn get(&self, serial: u64) -> Option<&Trip> {
        self.kept.get(serial.checked_sub(self.first)? as usize)
    }

    pub(crate) fn get_mut(&mut self, serial: u64) -> Option<&mut Trip> {
        self.kept.get_mut(serial.checked_sub(self.first)? as usize)
    }

    pub(crate) fn since(&self, serial: u64) -> impl DoubleEndedIterator<Item = (u64, &Trip)> {
        let skipped = (serial.saturating_sub(self.first) as usize).min(self.kept.len());
        let serials = (skipped..self.kept.len()).map(|at| self.first + at as u64);
        serials.zip(self.kept.range(skipped..))
    }

    /// How far the audited trips from `serial` on are finished. All later ones follow `latest`.
    pub(crate) fn marks(&self, serial: u64, latest: Stamp, acted_on: u64) -> Marks {
        let trips = self.since(serial).map(|(_, trip)| trip);
        let open = trips.filter(|it| it.audited && !it.is_finished(acted_on));
        earliest(open.map(|trip| (trip.ended_after, trip.route)), latest)
    }

    /// The first trip from `from` on that is unfinished, or not below `settled_below`.
    pub(crate) fn first_open(&self, from: u64, settled_below: u64, acted_on: u64) -> u64 {
        let mut trips = self.since(from).take_while(|(serial, _)| *serial < settled_below);
        trips.find(|(_, it)| !it.is_finished(acted_on)).map_or(settled_below, |(serial, _)| serial)
    }

    /// Forgets the oldest trips below `serial`, as long as more than `keep` are left.
    pub(crate) fn forget(&mut self, serial: u64, keep: usize) {
        while self.first < serial && self.kept.len() > keep {
            self.kept.pop_front();
            self.first += 1;
        }
    }
}

/// For each volunteer, the earliest stamp of an `unfinished` trip through it, or else `latest`.
fn earliest(unfinished: impl Iterator<Item = (Stamp, Route)>, latest: Stamp) -> Marks {
    let mut unfinished: Vec<_> = unfinished.filter(|(stamp, _)| *stamp < latest).collect();
    unfinished.sort_by_key(|(stamp, _)| *stamp);
    let mut laggards = FxHashMap::<VolunteerId, Stamp>::default();
    let mut rest = latest;
    for (stamp, route) in unfinished {
        if laggards.len() >= LAGGARDS_MAX {
            rest = stamp;
            break;
        }
        for volunteer in route {
            laggards.entry(volunteer).or_insert(stamp);
        }
    }
    let mut laggards: Vec<_> = laggards.into_iter().filter(|(_, mark)| *mark < rest).collect();
    laggards.sort_unstable();
    Marks { rest, laggards }
}
