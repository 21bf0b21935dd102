//! When canaries are sent, how large they are and whether they repeat. No tensors.
//!
//! Invariant: a canary never delays or replaces a live request.

use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use rustc_hash::FxHashMap;

use super::{Sighting, gaps::Gaps, ring::Ring};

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
    due_us: Option<u64>,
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
            due_us: None,
            latest: Ring::default(),
            rows_by_band: FxHashMap::default(),
        }
    }

    /// A live request starts its first trip. Call [`poll`](Self::poll) just before: a canary that
    /// is due and not taken lapses. This changes [`next_due_us`](Self::next_due_us).
    pub fn handle_arrival(&mut self, now_us: u64, rows: u32, sighting: Sighting) {
        let band = u64::from(rows.max(1)).pow(2).ilog2();
        self.latest.push((band, sighting));
        self.rows_by_band.entry(band).or_default().push(rows);
        self.gaps.handle_live(now_us);
        self.due_us = self.gaps.propose(&mut self.rng);
    }

    /// When to call [`poll`](Self::poll). None after about nine arrivals in ten.
    pub fn next_due_us(&self) -> Option<u64> {
        self.due_us
    }

    /// The canary to send now, if one is due.
    pub fn poll(&mut self, now_us: u64) -> Option<Plan> {
        self.due_us.filter(|due_us| *due_us <= now_us)?;
        self.gaps.handle_trip(now_us);
        self.due_us = self.gaps.propose(&mut self.rng);

        // The band follows the moment's traffic. The exact size comes from a long memory, so that
        // a rare size is no twin of a request that has just gone by.
        let &(band, sighting) = self.latest.pick(&mut self.rng)?;
        let rows = *self.rows_by_band.get(&band)?.pick(&mut self.rng)?;
        let sighting = if sighting.is_popular() { Sighting::default() } else { sighting };
        Some(Plan { rows, sighting })
    }
}
