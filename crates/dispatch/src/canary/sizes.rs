//! The size that the next live request might have.
//!
//! A size picked from the last `n` requests is a little more common among them than a live one is,
//! which shows if `n` is small. If `n` is large, canaries lag behind a change. So the memory is
//! itself drawn from several, each as often as it has lately been the one to foresee live sizes.
//! That gives a band of sizes. The exact size is one of the band's own latest, so that a rare size is
//! no twin of a request that has just gone by.
//!
//! [`Precedents`] take the place of those memories for as long as they foresee live sizes better.
//!
//! Invariant: a band's `counts[i]` is how many of the last `MEMORIES[i]` requests were in it.

use std::{collections::VecDeque, mem};

use rand::{Rng, seq::IndexedRandom};
use rustc_hash::FxHashMap;

use super::{precedents::Precedents, ring::Ring};

/// In requests.
const MEMORIES: [usize; 6] = [16, 64, 256, 1024, 4096, 16_384];
const SIZES_IN_BAND: usize = 256;
/// How far one request moves the weights: a change is followed within a few dozen.
const STEP: f64 = 1.0 / 8.0;
/// So that a memory that was useless for long can come back.
const LEAST_WEIGHT: f64 = 1e-3;
/// The logarithm of the odds for precedents stays within this, so that it can soon turn.
const SUREST: f64 = 8.0;
/// The chance of a band that was not foreseen at all.
const LEAST_CHANCE: f64 = 2e-4;

pub(super) struct Sizes {
    /// Each request's band; the latest is first.
    past: VecDeque<u32>,
    bands: FxHashMap<u32, Band>,
    weights: [f64; MEMORIES.len()],
    precedents: Precedents,
    /// The logarithm of the odds that they are the better guide.
    for_precedents: f64,
    last_us: u64,
}

/// Sizes within half an octave.
#[derive(Default)]
struct Band {
    counts: [u16; MEMORIES.len()],
    /// How many of the sizes that the precedents foresee are in it.
    foreseen: u16,
    sizes: Ring<u32, SIZES_IN_BAND>,
}

impl Sizes {
    pub(super) fn new() -> Self {
        let mut weights = [LEAST_WEIGHT; MEMORIES.len()];
        weights[MEMORIES.len() - 1] = 1.0;
        Self {
            past: VecDeque::new(),
            bands: FxHashMap::default(),
            weights,
            precedents: Precedents::default(),
            for_precedents: 0.0,
            last_us: 0,
        }
    }

    pub(super) fn learn(&mut self, now_us: u64, rows: u32) {
        self.remember(rows);
        let gap_us = now_us.saturating_sub(mem::replace(&mut self.last_us, now_us));
        if self.precedents.learn(rows, gap_us) {
            self.bands.values_mut().for_each(|band| band.foreseen = 0);
            for rows in self.precedents.foreseen() {
                self.bands.entry(band((*rows).into())).and_modify(|band| band.foreseen += 1);
            }
        }
    }

    fn remember(&mut self, rows: u32) {
        let number = band(rows);
        let band = self.bands.entry(number).or_default();
        let (counts, foreseen) = (band.counts, band.foreseen);
        band.counts = counts.map(|count| count + 1);
        band.sizes.push(rows);
        let by_memories = self.reweigh(counts);
        self.compare(foreseen, by_memories);
        self.past.push_front(number);
        for (index, memory) in MEMORIES.into_iter().enumerate() {
            let Some(forgotten) = self.past.get(memory) else { return };
            self.bands.get_mut(forgotten).expect("no band is dropped").counts[index] -= 1;
        }
        self.past.pop_back();
    }

    /// Updates the odds, for a request whose band the precedents had `foreseen` so many times.
    fn compare(&mut self, foreseen: u16, by_memories: f64) {
        let all = self.precedents.foreseen().len().max(1) as f64;
        let odds = (f64::from(foreseen) / all + LEAST_CHANCE) / (by_memories + LEAST_CHANCE);
        // Their own sampling error is not held against them, since no volunteer can foresee it.
        let allowance = self.bands.len() as f64 / all;
        self.for_precedents = (self.for_precedents + odds.ln() + allowance).clamp(-SUREST, SUREST);
    }

    /// One step of expectation maximisation, for a request whose band had these `counts`. Gives the
    /// chance that the memories gave it.
    fn reweigh(&mut self, counts: [u16; MEMORIES.len()]) -> f64 {
        if counts == [0; MEMORIES.len()] {
            return 0.0;
        }
        let chance = |i: usize| f64::from(counts[i]) / MEMORIES[i].min(self.past.len()) as f64;
        let parts: [f64; MEMORIES.len()] = std::array::from_fn(|i| self.weights[i] * chance(i));
        let total: f64 = parts.iter().sum();
        let foreseen = total / self.weights.iter().sum::<f64>();
        for (weight, part) in self.weights.iter_mut().zip(parts) {
            *weight = (*weight + STEP * (part / total - *weight)).max(LEAST_WEIGHT);
        }
        foreseen
    }

    pub(super) fn draw(&self, rng: &mut impl Rng) -> Option<u32> {
        let by_precedents = rng.random_bool(1.0 / (1.0 + (-self.for_precedents).exp()));
        let foreseen = self.precedents.draw(rng).filter(|_| by_precedents).map(band);
        let number = foreseen.or_else(|| self.recall_band(rng))?;
        self.bands.get(&number)?.sizes.pick(rng).copied()
    }

    fn recall_band(&self, rng: &mut impl Rng) -> Option<u32> {
        let weighed: [_; MEMORIES.len()] = std::array::from_fn(|i| (MEMORIES[i], self.weights[i]));
        let (memory, _) = weighed.choose_weighted(rng, |it| it.1).expect("weights are positive");
        let reach = self.past.len().min(*memory);
        (reach > 0).then(|| self.past[rng.random_range(0..reach)])
    }
}

pub(super) fn band(rows: u32) -> u32 {
    u64::from(rows.max(1)).pow(2).ilog2()
}
