//! The pooled statistics of one kind of input, and new rows that have them.
//!
//! Invariant: whatever users taught it, a row's root mean square is in `SCALES`, far from every
//! class's overflow and underflow.

use std::ops::RangeInclusive;

use hearthmesh_model::Matrix;
use rand::{Rng, seq::SliceRandom};
use rand_distr::StandardNormal;

use super::{
    channels::Channels,
    ring::Ring,
    sample::{Sample, Spread},
};

const JITTER: RangeInclusive<f32> = 0.97..=1.03;
const LOUDEST: f32 = 256.0;
const SCALES: RangeInclusive<f32> = 1.0 / 4096.0..=1024.0;

/// Sizes outside this range are learned as its ends, so that their squares fit an `f32`.
const SIZES: RangeInclusive<f32> = 1e-12..=1e12;

/// Sizes pooled: as many as a large canary has.
const POOLED: usize = 1 << 16;

/// What recent inputs of one kind were like.
#[derive(Default)]
pub(super) struct Statistics {
    quiet_sizes: Ring<f32, POOLED>,
    largest_quiet: f32,
    loud_sizes: Ring<f32, 1024>,
    loud_channels: Ring<Vec<usize>, 32>,
    values_set: Ring<usize, 512>,
    /// Masking a value leaves its sign on the zero.
    zeros: Ring<f32, 8192>,
    /// What the pooled values were divided by.
    scales: Ring<f32, 1024>,
    channels: Channels,
}

impl Statistics {
    pub(super) fn learn(&mut self, sample: Sample, rng: &mut impl Rng) {
        let Sample { kind, mut values, scales, loud_channels } = sample;
        let width = values.width();
        for (row, scale) in values.values_mut().chunks_mut(width).zip(scales) {
            // Dividing a row by its own measured scale would thin the tails of its values. An error
            // as large as the measurement's puts that right.
            let error = rng.sample::<f32, _>(StandardNormal) / (2.0 * width as f32).sqrt();
            let scale = if kind.spread == Spread::Uneven { scale * error.exp() } else { 1.0 };
            self.scales.push(clamp(scale, SIZES));
            self.values_set.push(row.iter().filter(|value| **value != 0.0).count());
            for (channel, value) in row.iter_mut().enumerate() {
                if *value == 0.0 {
                    self.zeros.push(*value);
                    continue;
                }
                let size = clamp(value.abs() / scale, SIZES);
                *value = size.copysign(*value);
                if loud_channels.contains(&channel) {
                    self.loud_sizes.push(size);
                } else {
                    self.quiet_sizes.push(size);
                    self.largest_quiet = self.largest_quiet.max(size);
                }
            }
        }
        self.channels.learn(values.values(), width, &loud_channels);
        self.loud_channels.push(loud_channels);
    }

    /// Standard normal values, if nothing was learned.
    pub(super) fn make(&mut self, (rows, width): (usize, usize), rng: &mut impl Rng) -> Matrix {
        let loud = self.place_loud_channels(width, rng);
        let mut quiet: Vec<usize> = (0..width).filter(|channel| !loud.contains(channel)).collect();
        let mut pools = self.channels.pools();
        let mut matrix = Matrix::zeros(rows, width);
        let largest = if self.largest_quiet > 0.0 { self.largest_quiet } else { f32::INFINITY };
        for row in matrix.values_mut().chunks_mut(width) {
            if let Some(pools) = &mut pools {
                for (value, pool) in row.iter_mut().zip(pools.iter_mut()) {
                    let bits = rng.next_u32();
                    *value = pool.deal(bits).map_or(0.0, |it| jittered(*it, largest, bits));
                }
            } else {
                let set = self.values_set.deal(rng.next_u32());
                let set = set.map_or(width, |set| set.saturating_sub(loud.len()));
                let (channels, unset) = match set < quiet.len() {
                    true => quiet.partial_shuffle(rng, set),
                    false => (&mut quiet[..], &mut [][..]),
                };
                for channel in unset {
                    row[*channel] = self.zeros.deal(rng.next_u32()).map_or(0.0, |zero| *zero);
                }
                for channel in channels {
                    row[*channel] = value(&mut self.quiet_sizes, largest, rng);
                }
            }
            let loudest = LOUDEST * rms(row);
            for channel in &loud {
                let most = loudest * rng.random_range(*JITTER.start()..=1.0);
                row[*channel] = value(&mut self.loud_sizes, f32::INFINITY, rng).clamp(-most, most);
            }
            let (own, scale) = (rms(row), self.scales.deal(rng.next_u32()).map_or(1.0, |it| *it));
            let factor = if own > 0.0 { clamp(own * scale, SCALES) / own } else { 1.0 };
            row.iter_mut().for_each(|value| *value *= factor);
        }
        matrix
    }

    /// As many as some recent input had. A channel that is loud in many inputs stays where it is;
    /// any other moves, or the canary would be that input's twin.
    fn place_loud_channels(&self, width: usize, rng: &mut impl Rng) -> Vec<usize> {
        let all = self.loud_channels.values();
        let is_common = |channel: &usize| {
            all.iter().filter(|loud| loud.contains(channel)).count() >= (all.len() / 4).max(3)
        };
        let picked = self.loud_channels.pick(rng).map_or(&[][..], Vec::as_slice);
        let mut placed: Vec<usize> = picked.iter().copied().filter(is_common).collect();
        while placed.len() < picked.len() {
            let channel = rng.random_range(0..width);
            if !placed.contains(&channel) {
                placed.push(channel);
            }
        }
        placed
    }
}

/// One random word gives the size, its jitter and the sign: this is most of a canary's cost here.
fn value<const N: usize>(sizes: &mut Ring<f32, N>, largest: f32, rng: &mut impl Rng) -> f32 {
    let bits = rng.next_u32();
    match sizes.deal(bits) {
        Some(size) => f32::from_bits(jittered(*size, largest, bits).to_bits() | bits << 31),
        None => rng.sample(StandardNormal),
    }
}

/// By bits 1 to 11. A size that would pass the `largest` seen is folded back, since inputs may have
/// a hard limit.
fn jittered(value: f32, largest: f32, bits: u32) -> f32 {
    let step = (JITTER.end() - JITTER.start()) / 2047.0;
    let size = value.abs() * (JITTER.start() + step * (bits >> 1 & 2047) as f32);
    size.min(2.0 * largest - size).copysign(value)
}

fn rms(row: &[f32]) -> f32 {
    (row.iter().map(|value| value * value).sum::<f32>() / row.len() as f32).sqrt()
}

/// Unlike `f32::clamp`, this gives no NaN.
fn clamp(value: f32, range: RangeInclusive<f32>) -> f32 {
    value.max(*range.start()).min(*range.end())
}
