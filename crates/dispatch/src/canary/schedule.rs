//! When canaries are sent, how large they are and whether they repeat. No tensors.
//!
//! Invariant: a canary never replaces a live request, nor delays one by more than it takes to send.

use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use rustc_hash::FxHashMap;

use super::{
    Sighting,
    gaps::{Gaps, Proposal},
    ring::Ring,
};

/// Live requests whose mix of sizes and repeats a canary follows.
const LATEST: usize = 256;

/// Sizes remembered in each band.
const SIZES_IN_BAND: usize = 512;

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
    latest: Ring<(Band, Sighting), LATEST>,
    rows_by_band: FxHashMap<Band, Ring<u32, SIZES_IN_BAND>>,
}

/// Sizes within half an octave.
type Band = u32;

impl Schedule {
    /// Knows nothing yet, so it sends nothing until live requests have come.
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            rng: ChaCha12Rng::from_seed(seed),
            gaps: Gaps::default(),
            next: None,
            latest: Ring::default(),
            rows_by_band: FxHashMap::default(),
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
        let joins = self.next.is_some_and(|next| next.lapses_us.is_none());
        let leads = self.gaps.handle_live(now_us, queued, &mut self.rng);
        self.gaps.count(false);
        let ahead = if joins || leads { self.plan() } else { None };
        self.next = self.gaps.propose(&mut self.rng);
        let band = u64::from(rows.max(1)).pow(2).ilog2();
        self.latest.push((band, sighting));
        self.rows_by_band.entry(band).or_default().push(rows);
        ahead
    }

    /// When to call [`poll`](Self::poll), to within a tenth of a millisecond if possible. None after
    /// about nine arrivals in ten.
    pub fn next_due_us(&self) -> Option<u64> {
        Some(self.next?.due_us)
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

    /// The band follows the moment's traffic. The exact size comes from a long memory, so that a
    /// rare size is no twin of a request that has just gone by.
    fn plan(&mut self) -> Option<Plan> {
        let &(band, sighting) = self.latest.pick(&mut self.rng)?;
        let rows = *self.rows_by_band.get(&band)?.pick(&mut self.rng)?;
        let sighting = if sighting.is_popular() { Sighting::default() } else { sighting };
        self.gaps.count(true);
        Some(Plan { rows, sighting })
    }
}
