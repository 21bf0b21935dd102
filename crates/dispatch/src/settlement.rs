//! A gateway's side of settlement: its lease, and which of its attempts are settled.
//!
//! Attempts are numbered as they end, which is the order of the draws and the one that promise 2
//! counts in. One that is still open, however slow or long, holds nobody up. Each progress report cuts
//! that order: the attempts before the cut had ended before the stamp that the leader gives the report.
//!
//! Invariants:
//! - An attempt counts as settled for a volunteer only if it lies before a cut whose stamp is no later
//!   than that volunteer's mark. So every attempt through the volunteer that ended before it, at any
//!   gateway, is finished.
//! - A gateway that has lost its lease asks for another only once an answer has reached it. All others
//!   wait for one that asks, and would wait for ever if its reports arrived and the answers did not.
//! - Nor does it ask while it has open draws and no auditor, unless it has just heard that no other gateway
//!   has one. The leader then hands those draws on, however seldom its answers get through.

use std::{
    collections::{BTreeMap, VecDeque},
    iter::repeat,
};

use hearthmesh_protocol::{
    Marks, OpenDraw, Settled, Stamp, VolunteerId, Waiting, placed::Machines,
};
use rustc_hash::FxHashMap;

use crate::{attempts::Ended, log::Log};

/// How long an answer from the leader is good for, counted from when it was asked for.
pub const LEASE_MS: u64 = 1_200;
/// The leader answers gateways only if a majority acknowledged it this recently. Together with a
/// gateway's lease, that keeps within the 2 s in which promise 4 has results marked.
pub const MAJORITY_LEASE_MS: u64 = 700;
/// Once reports have gone unanswered for so long, the leader may be gone.
const DOUBT_AFTER_MS: u64 = 250;
/// So long after a leader was last heard, a ledger with a majority has another.
const ELECTION_MS: u64 = 3_500;
/// Longer than slow openings or a lost gateway hold settlement up, and shorter than a request waits.
pub(crate) const STUCK_AFTER_MS: u64 = 4_000;
/// Time for word that room is short to reach the gateway of a long audit, and for its mark to come back.
const GIVE_WAY_WITHIN_MS: u64 = 2_000;
/// A request that waits for room tries again with each report, so after this long none is waiting.
const LACK_ENDS_MS: u64 = 1_000;
/// Several reports fit in a lease, so one slow answer does not end it.
const SLOWEST_PACE_MS: u32 = 250;
/// No gateway reports more often.
pub const QUICKEST_PACE_MS: u32 = 15;
/// A minute of cuts at the quickest pace. Dropping an old cut only delays settlement.
const CUTS_MAX: usize = 4_096;
/// Marks name at most this many volunteers. A pool that has more behind is large, so that each of
/// its volunteers is seldom used, and one mark for all of them costs it nothing.
const LAGGARDS_MAX: usize = 256;

/// A progress report that awaits its answer.
#[derive(Clone, Copy, Debug)]
pub struct Asked {
    at_ms: u64,
    pub(crate) cut: u64,
    pub(crate) wants_lease: bool,
    /// How many draws the gateway had opened.
    pub(crate) draws: u64,
    pub(crate) has_auditor: bool,
}

/// How short of room for unsettled attempts any volunteer has been since the last report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Pressure {
    #[default]
    Calm,
    Busy,
    Congested,
}

#[derive(Debug, Default)]
pub(crate) struct Settlement {
    lease_until_ms: u64,
    /// No leader gives the gateway up before this. It is later than the lease's end, by enough for most elections.
    awaited_until_ms: u64,
    /// A stamp from before any attempt that ends from now on, and the judge's time then.
    pub(crate) latest: Stamp,
    pub(crate) judge_ms: u64,

    /// The cuts that some volunteer has yet to pass, oldest first, each with its report's stamp.
    cuts: VecDeque<(Stamp, u64)>,
    /// How far attempts are settled for each volunteer that an unfinished one holds back.
    laggards_below: FxHashMap<VolunteerId, u64>,
    /// How far for the rest, and how far for all.
    rest_below: u64,
    pub(crate) all_below: u64,
    /// How far they are settled for all, and finished too.
    pub(crate) finished_below: u64,
    /// When `all_below` last moved, or had nowhere to move.
    moved_ms: u64,
    /// When a request first and last found no room, in the latest run of such.
    lack_ms: Option<(u64, u64)>,
    /// Whose they were.
    pub(crate) waiting: Waiting,
    /// Whose requests wait for room at any gateway.
    pub(crate) pool_waiting: Waiting,
    /// How many reports have been made.
    pub(crate) reports: u64,
    /// When the first report was made that has had no answer, if the last has had none.
    unanswered_ms: Option<u64>,

    pub(crate) pressure: Pressure,
    /// When the last report was made, and the pace that it asked for.
    asked: Option<(u64, u32)>,
    /// The quickest pace that any gateway asks for.
    pool_pace_ms: Option<u32>,
}

impl Settlement {
    pub(crate) fn has_lease(&self, now_ms: u64) -> bool {
        now_ms < self.lease_until_ms
    }

    /// Whether no leader can have let others settle past this gateway's marks, since its last lease.
    pub(crate) fn is_awaited(&self, now_ms: u64) -> bool {
        now_ms < self.awaited_until_ms
    }

    /// When the latest report was made that has brought a lease.
    fn heard_ms(&self) -> u64 {
        self.lease_until_ms.saturating_sub(LEASE_MS)
    }

    /// Whether the lease has run out, or is likely to.
    pub(crate) fn is_leader_in_doubt(&self, now_ms: u64) -> bool {
        !self.has_lease(now_ms) || self.unanswered_ms.is_some_and(|it| now_ms > it + DOUBT_AFTER_MS)
    }

    /// When an election would be over, if one may be under way and a leader has been heard since `began_ms`.
    pub(crate) fn election_ends_ms(&self, now_ms: u64, began_ms: u64) -> Option<u64> {
        let ends_ms = self.heard_ms() + ELECTION_MS;
        (self.is_leader_in_doubt(now_ms) && began_ms < self.heard_ms() && now_ms < ends_ms)
            .then_some(ends_ms)
    }

    /// The attempts through `volunteer` that are numbered below this are settled.
    pub(crate) fn below(&self, volunteer: VolunteerId) -> u64 {
        self.laggards_below.get(&volunteer).copied().unwrap_or(self.rest_below)
    }

    /// A request of `user` finds no room. Gives whether it [is stuck](Self::is_stuck).
    pub(crate) fn handle_lack(&mut self, now_ms: u64, user: Option<u64>) -> bool {
        let since_ms = self.lacks_room_since(now_ms);
        let before = since_ms.map_or(Waiting::Nobody, |_| self.waiting);
        self.waiting = before.and(user.map_or(Waiting::Several, Waiting::Only));
        // The first user's own audits have had no cause to give way yet.
        let since_ms = since_ms.filter(|_| self.waiting == before);
        self.lack_ms = Some((since_ms.unwrap_or(now_ms), now_ms));
        self.is_stuck(now_ms)
    }

    pub(crate) fn lacks_room_since(&self, now_ms: u64) -> Option<u64> {
        self.lack_ms.filter(|(_, last_ms)| now_ms <= last_ms + LACK_ENDS_MS).map(|it| it.0)
    }

    /// Whether requests lack room, and nothing has settled for so long that one audit must be holding
    /// all up, and will not give way. Audits that are merely too many keep it moving.
    pub(crate) fn is_stuck(&self, now_ms: u64) -> bool {
        now_ms > self.moved_ms + STUCK_AFTER_MS
            && self.lacks_room_since(now_ms).is_some_and(|it| now_ms > it + GIVE_WAY_WITHIN_MS)
    }

    pub(crate) fn press(&mut self, pressure: Pressure) {
        self.pressure = self.pressure.max(pressure);
    }

    pub(crate) fn asked_at_ms(&self) -> u64 {
        self.asked.map_or(0, |(at_ms, _)| at_ms)
    }

    pub(crate) fn next_report_ms(&self) -> u64 {
        let pool_ms = self.pool_pace_ms.unwrap_or(SLOWEST_PACE_MS);
        self.asked.map_or(0, |(at_ms, pace_ms)| at_ms + u64::from(pace_ms.min(pool_ms)))
    }

    /// Finds how far `attempts` are finished, now that every gateway has acted on the batches up to
    /// `acted_on`. Gives, for each volunteer, the stamp of its first audited one that is not, or of
    /// the first of these open `draws`.
    pub(crate) fn marks(
        &mut self,
        attempts: &Log<Ended>,
        acted_on: u64,
        draws: &[OpenDraw],
    ) -> Marks {
        let unfinished =
            || attempts.since(self.finished_below).filter(|(_, it)| !it.is_finished(acted_on));
        let first = unfinished().next().map_or(u64::MAX, |(serial, _)| serial);
        let audited = unfinished().filter(|(_, it)| it.audited);
        let holding_up = (audited.map(|(_, it)| (it.ended_after, &it.departure.route)))
            .chain(draws.iter().map(|it| (it.ended_after, &it.route)));
        let mut holding_up: Vec<_> = holding_up.filter(|(stamp, _)| *stamp < self.latest).collect();
        holding_up.sort_by_key(|(stamp, _)| *stamp);
        let (mut laggards, mut rest) = (BTreeMap::new(), self.latest);
        for (stamp, route) in holding_up {
            if laggards.len() >= LAGGARDS_MAX {
                rest = stamp;
                break;
            }
            route.iter().for_each(|volunteer| _ = laggards.entry(*volunteer).or_insert(stamp));
        }
        self.finished_below = first.min(self.all_below);
        Marks { rest, laggards: laggards.into_iter().filter(|(_, mark)| *mark < rest).collect() }
    }

    /// Starts a report, and gives the pace to ask for: quicker under pressure, and easing off otherwise.
    /// A gateway asks for a new lease only if it `keeps_draws`.
    pub(crate) fn ask(
        &mut self,
        now_ms: u64,
        cut: u64,
        draws: u64,
        has_auditor: bool,
        keeps_draws: bool,
    ) -> (Asked, u32) {
        let last_ms = self.asked.map_or(SLOWEST_PACE_MS, |(_, pace_ms)| pace_ms);
        let is_calm = std::mem::take(&mut self.pressure) == Pressure::Calm;
        let pace_ms = if is_calm { last_ms * 9 / 8 } else { last_ms / 2 };
        let pace_ms = pace_ms.clamp(QUICKEST_PACE_MS, SLOWEST_PACE_MS);
        self.asked = Some((now_ms, pace_ms));
        self.reports += 1;
        let was_answered = self.unanswered_ms.is_none();
        self.unanswered_ms.get_or_insert(now_ms);
        let wants_lease = was_answered && keeps_draws || self.has_lease(now_ms);
        (Asked { at_ms: now_ms, cut, wants_lease, draws, has_auditor }, pace_ms)
    }

    /// Takes the leader's answer. False if it is older than one taken before.
    pub(crate) fn handle(&mut self, asked: Asked, settled: &Settled) -> bool {
        let (before, had_lease) = (self.all_below, self.has_lease(asked.at_ms));
        // Without a lease nothing rests on old stamps, and a restored ledger may start lower.
        if settled.stamp <= self.latest && had_lease {
            return false;
        }
        // A deposed leader may have stamped after its successor began, so its stamps do not
        // compare. The new cut covers the attempts of the dropped ones.
        if settled.stamp.term != self.latest.term {
            self.cuts.clear();
        }
        (self.latest, self.judge_ms) = (settled.stamp, settled.judge_ms);
        (self.unanswered_ms, self.pool_waiting) = (None, settled.waiting);
        if !asked.wants_lease {
            self.pool_pace_ms = Some(QUICKEST_PACE_MS);
            return true;
        }
        self.lease_until_ms = asked.at_ms + LEASE_MS;
        // A later leader counts its silence from its own start at the earliest, which came after that majority.
        self.awaited_until_ms =
            self.lease_until_ms + MAJORITY_LEASE_MS.saturating_sub(settled.majority_age_ms);
        self.pool_pace_ms = Some(settled.pace_ms.max(QUICKEST_PACE_MS));
        if self.cuts.len() == CUTS_MAX {
            self.cuts.pop_front();
        }
        self.cuts.push_back((settled.stamp, asked.cut));

        let below = |mark: Stamp| {
            let passed = self.cuts.partition_point(|(stamp, _)| *stamp <= mark);
            passed.checked_sub(1).map_or(before, |last| self.cuts[last].1.max(before))
        };
        self.rest_below = below(settled.marks.rest);
        self.laggards_below =
            settled.marks.laggards.iter().map(|(id, mark)| (*id, below(*mark))).collect();
        self.all_below = self.laggards_below.values().copied().fold(self.rest_below, u64::min);
        while self.cuts.pop_front_if(|(_, cut)| *cut <= self.all_below).is_some() {}
        if !had_lease || self.all_below > before || before >= asked.cut {
            self.moved_ms = asked.at_ms;
        }
        true
    }

    /// After each answer: what holds back one of a machine's names holds back all.
    pub(crate) fn hold_back_machines(&mut self, machines: &Machines) {
        let others = |(id, below): (&_, &u64)| machines.names(*id).skip(1).zip(repeat(*below));
        for (id, below) in Vec::from_iter(self.laggards_below.iter().flat_map(others)) {
            self.laggards_below.insert(id, below.min(self.below(id)));
        }
    }

    /// The attempts before `cut` were given up as unverified, and need no settling.
    pub(crate) fn write_off(&mut self, cut: u64) {
        self.laggards_below.clear();
        (self.rest_below, self.all_below) = (cut, cut);
    }
}
