//! The size that the next live request might have, and whether it might be a repeat.
//!
//! A size picked from the last `n` requests is a little more common among them than a live one is,
//! which shows if `n` is small. If `n` is large, canaries lag behind a change. So the memory is
//! itself drawn from several, each as often as it has lately been the one to foresee live sizes.
//!
//! Invariant: `counts[rows][i]` is how many of the last `MEMORIES[i]` requests had that size.

use std::collections::VecDeque;

use rand::{Rng, seq::IndexedRandom};
use rustc_hash::FxHashMap;

use super::Sighting;

/// In requests.
const MEMORIES: [usize; 4] = [32, 256, 2048, 16_384];
/// How far one request moves the weights: a change is followed within a few dozen.
const STEP: f64 = 1.0 / 32.0;
/// So that a memory that was useless for long can come back.
const LEAST_WEIGHT: f64 = 1e-3;

pub(super) struct Sizes {
    /// The latest is first.
    past: VecDeque<(u32, Sighting)>,
    counts: FxHashMap<u32, [u16; MEMORIES.len()]>,
    weights: [f64; MEMORIES.len()],
}

impl Sizes {
    pub(super) fn new() -> Self {
        let weights = [LEAST_WEIGHT, LEAST_WEIGHT, LEAST_WEIGHT, 1.0];
        Self { past: VecDeque::new(), counts: FxHashMap::default(), weights }
    }

    pub(super) fn remembered(&self) -> usize {
        self.past.len()
    }

    pub(super) fn learn(&mut self, rows: u32, sighting: Sighting) {
        self.reweigh(rows);
        self.past.push_front((rows, sighting));
        self.counts.entry(rows).or_default().iter_mut().for_each(|count| *count += 1);
        for (index, memory) in MEMORIES.into_iter().enumerate() {
            let Some((forgotten, _)) = self.past.get(memory) else { return };
            let counts = self.counts.get_mut(forgotten).expect("it was counted when it came");
            counts[index] -= 1;
            if counts[MEMORIES.len() - 1] == 0 {
                self.counts.remove(forgotten);
            }
        }
        self.past.pop_back();
    }

    /// One step of expectation maximisation.
    fn reweigh(&mut self, rows: u32) {
        let Some(counts) = self.counts.get(&rows) else { return };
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
        (reach > 0).then(|| self.past[rng.random_range(0..reach)])
    }
}
