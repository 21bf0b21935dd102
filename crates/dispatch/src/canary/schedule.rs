//! When canaries are sent and how large they are. No tensors.
//!
//! Invariant: a canary never replaces a live request, nor delays one by more than it takes to send.

use std::cmp::Ordering;

use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

use super::{
    SHARE,
    gaps::{Gaps, Proposal},
    sizes::Sizes,
};

/// A plan is drawn ahead, and anew after this many live requests, so that it keeps up with them.
const PLAN_LASTS: u32 = 24;

/// Timers are set early by as much as they ring late, or no canary would end a brief pause.
const TIMER_LAG_STEP_US: u64 = 2;
const TIMER_LAG_MAX_US: u64 = 120;

/// A canary that is to be sent now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plan {
    /// Its size, unless it repeats an earlier trip.
    pub rows: u32,
}

/// One gateway's secret timetable.
pub struct Schedule {
    rng: ChaCha12Rng,
    gaps: Gaps,
    next: Option<Proposal>,
    /// How late the caller's timer usually rings: a running median.
    timer_lag_us: u64,
    upcoming: Option<Plan>,
    requests_since_planned: u32,
    sizes: Sizes,
}

impl Schedule {
    /// Knows nothing yet, so it sends nothing until live requests have come.
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            rng: ChaCha12Rng::from_seed(seed),
            gaps: Gaps::default(),
            next: None,
            timer_lag_us: 0,
            upcoming: None,
            requests_since_planned: 0,
            sizes: Sizes::new(),
        }
    }

    /// A live request is about to start its first trip. Gives a canary that is to go just ahead of
    /// it, if any, and changes [`next_due_us`](Self::next_due_us).
    ///
    /// It is `queued` if the gateway has been busy ever since the trip before it.
    #[must_use]
    pub fn handle_arrival(&mut self, now_us: u64, queued: bool, rows: u32) -> Option<Plan> {
        let joins = self.next_joins_clump();
        let leads = self.gaps.handle_live(now_us, queued, &mut self.rng);
        self.gaps.owe(SHARE);
        let ahead = if joins || leads { self.plan() } else { None };
        self.next = self.gaps.propose(&mut self.rng);
        self.sizes.learn(now_us, rows);
        self.requests_since_planned += 1;
        let is_stale = self.upcoming.is_none() || self.requests_since_planned >= PLAN_LASTS;
        if is_stale && ahead.is_none() {
            (self.upcoming, self.requests_since_planned) = (self.draw(), 0);
        }
        ahead
    }

    /// The plan for a canary that comes soon, so that its input can be made ahead.
    pub fn upcoming(&self) -> Option<Plan> {
        self.upcoming
    }

    /// When to call [`poll`](Self::poll), to within a tenth of a millisecond if possible. None after
    /// about nine arrivals in ten.
    pub fn next_due_us(&self) -> Option<u64> {
        let Proposal { due_us, lapses_us } = self.next?;
        Some(due_us.saturating_sub(if lapses_us.is_some() { self.timer_lag_us } else { 0 }))
    }

    /// Whether the next canary follows the last trip with no rest between, as a queued request does.
    pub fn next_joins_clump(&self) -> bool {
        self.next.is_some_and(|next| next.lapses_us.is_none())
    }

    /// The canary to send now, if one is due.
    pub fn poll(&mut self, now_us: u64) -> Option<Plan> {
        self.next_due_us().filter(|due_us| *due_us <= now_us)?;
        let due = self.next.take()?;
        if due.lapses_us.is_some() {
            self.timer_lag_us = match now_us.cmp(&due.due_us) {
                Ordering::Greater => (self.timer_lag_us + TIMER_LAG_STEP_US).min(TIMER_LAG_MAX_US),
                Ordering::Equal => self.timer_lag_us,
                Ordering::Less => self.timer_lag_us.saturating_sub(TIMER_LAG_STEP_US),
            };
        }
        if due.lapses_us.is_some_and(|lapses_us| lapses_us < now_us) {
            return None;
        }
        self.gaps.handle_trip(now_us, due.lapses_us.is_some());
        self.next = self.gaps.propose(&mut self.rng);
        self.plan()
    }

    /// Whether the last plan may go to a decoy, and canaries still have their share.
    pub(super) fn affords_decoy(&self) -> bool {
        !self.gaps.is_far_behind()
    }

    /// The last plan went to a decoy or to nothing, so a canary is still owed.
    pub fn handle_unspent(&mut self) {
        self.gaps.owe(1.0);
    }

    fn plan(&mut self) -> Option<Plan> {
        let plan = self.upcoming.take().or_else(|| self.draw())?;
        self.gaps.owe(SHARE - 1.0);
        Some(plan)
    }

    fn draw(&mut self) -> Option<Plan> {
        self.sizes.draw(&mut self.rng).map(|rows| Plan { rows })
    }
}
