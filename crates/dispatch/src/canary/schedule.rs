//! When canaries are sent, how large they are and whether they repeat. No tensors.
//!
//! Invariant: a canary never replaces a live request, nor delays one by more than it takes to send.

use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

use super::{
    Sighting,
    gaps::{Gaps, Proposal},
    sizes::Sizes,
};

/// A plan is drawn ahead, and anew after this many live requests, so that it keeps up with them.
const PLAN_LASTS: u32 = 24;

/// A canary that is to be sent now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plan {
    /// Its size, unless it repeats an earlier canary.
    pub rows: u32,
    /// Whether it is to repeat an earlier canary, and what that one's past should be like.
    pub sighting: Sighting,
}

/// One gateway's secret timetable.
pub struct Schedule {
    rng: ChaCha12Rng,
    gaps: Gaps,
    next: Option<Proposal>,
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
    pub fn handle_arrival(
        &mut self,
        now_us: u64,
        queued: bool,
        rows: u32,
        sighting: Sighting,
    ) -> Option<Plan> {
        let joins = self.next_joins_clump();
        let leads = self.gaps.handle_live(now_us, queued, &mut self.rng);
        self.gaps.count(false);
        let ahead = if joins || leads { self.plan() } else { None };
        self.next = self.gaps.propose(&mut self.rng);
        self.sizes.learn(rows, sighting);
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
        Some(self.next?.due_us)
    }

    /// Whether the next canary follows the last trip with no rest between, as a queued request does.
    pub fn next_joins_clump(&self) -> bool {
        self.next.is_some_and(|next| next.lapses_us.is_none())
    }

    /// The canary to send now, if one is due.
    pub fn poll(&mut self, now_us: u64) -> Option<Plan> {
        let due = self.next.take_if(|next| next.due_us <= now_us)?;
        if due.lapses_us.is_some_and(|lapses_us| lapses_us < now_us) {
            return None;
        }
        self.gaps.handle_trip(now_us, due.lapses_us.is_some());
        self.next = self.gaps.propose(&mut self.rng);
        self.plan()
    }

    fn plan(&mut self) -> Option<Plan> {
        let plan = self.upcoming.take().or_else(|| self.draw())?;
        self.gaps.count(true);
        Some(plan)
    }

    fn draw(&mut self) -> Option<Plan> {
        let (rows, sighting) = self.sizes.draw(&mut self.rng)?;
        let sighting = if sighting.is_popular() { Sighting::default() } else { sighting };
        Some(Plan { rows, sighting })
    }
}
