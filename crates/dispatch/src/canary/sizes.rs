//! The size that the next live request might have, and whether it might be a repeat.
//!
//! A size picked from the last `n` requests is a little more common among them than a live one is,
//! which shows if `n` is small. If `n` is large, canaries lag behind a change. So the memory is
//! itself drawn from several, each as often as it has lately been the one to foresee live sizes.
//! That gives a band of sizes. The exact size is one of the band's own latest, so that a rare size is
//! no twin of a request that has just gone by.
//!
//! Invariant: a band's `counts[i]` is how many of the last `MEMORIES[i]` requests were in it.

use std::collections::VecDeque;

use rand::{Rng, seq::IndexedRandom};
use rustc_hash::FxHashMap;

use super::{Sighting, ring::Ring};

/// In requests.
const MEMORIES: [usize; 6] = [16, 64, 256, 1024, 4096, 16_384];
const SIZES_IN_BAND: usize = 256;
/// How far one request moves the weights: a change is followed within a few dozen.
const STEP: f64 = 1.0 / 8.0;
/// So that a memory that was useless for long can come back.
const LEAST_WEIGHT: f64 = 1e-3;

pub(super) struct Sizes {
    /// Each request's band; the latest is first.
    past: VecDeque<(u32, Sighting)>,
    bands: FxHashMap<u32, Band>,
    weights: [f64; MEMORIES.len()],
}

/// Sizes within half an octave.
#[derive(Default)]
struct Band {
    counts: [u16; MEMORIES.len()],
    sizes: Ring<u32, SIZES_IN_BAND>,
}

impl Sizes {
    pub(super) fn new() -> Self {
        let mut weights = [LEAST_WEIGHT; MEMORIES.len()];
        weights[MEMORIES.len() - 1] = 1.0;
        Self { past: VecDeque::new(), bands: FxHashMap::default(), weights }
    }

    pub(super) fn learn(&mut self, rows: u32, sighting: Sighting) {
        let number = u64::from(rows.max(1)).pow(2).ilog2();
        let band = self.bands.entry(number).or_default();
        let counts = band.counts;
        band.counts = counts.map(|count| count + 1);
        band.sizes.push(rows);
        self.reweigh(counts);
        self.past.push_front((number, sighting));
        for (index, memory) in MEMORIES.into_iter().enumerate() {
            let Some((forgotten, _)) = self.past.get(memory) else { return };
            self.bands.get_mut(forgotten).expect("no band is dropped").counts[index] -= 1;
        }
        self.past.pop_back();
    }

    /// One step of expectation maximisation, for a request whose band had these `counts`.
    fn reweigh(&mut self, counts: [u16; MEMORIES.len()]) {
        if counts == [0; MEMORIES.len()] {
            return;
        }
        let chance = |i: usize| f64::from(counts[i]) / MEMORIES[i].min(self.past.len()) as f64;
        let parts: [f64; MEMORIES.len()] = std::array::from_fn(|i| self.weights[i] * chance(i));
        let total: f64 = parts.iter().sum();
        for (weight, part) in self.weights.iter_mut().zip(parts) {
            *weight = (*weight + STEP * (part / total - *weight)).max(LEAST_WEIGHT);
        }
    }

    pub(super) fn draw(&self, rng: &mut impl Rng) -> Option<(u32, Sighting)> {
        let weighed: [_; MEMORIES.len()] = std::array::from_fn(|i| (MEMORIES[i], self.weights[i]));
        let (memory, _) = weighed.choose_weighted(rng, |it| it.1).expect("weights are positive");
        let reach = self.past.len().min(*memory);
        let (number, sighting) = (reach > 0).then(|| self.past[rng.random_range(0..reach)])?;
        Some((*self.bands[&number].sizes.pick(rng)?, sighting))
    }
}
