//! The pooled statistics of one kind of input, and new rows that have them.
//!
//! Users choose what is pooled, and the direction test relies on fresh canaries. So these hold for
//! every row that is made, whatever was learned:
//! - each value's sign is a fair coin of its own, so no direction is preferred;
//! - at least `FEWEST_SET` values are set, in channels drawn evenly, and each has a random factor
//!   of its own, within `JITTER`;
//! - only loud channels can stay in place from one canary to the next; none of their values is
//!   more than `LOUDEST` times the root mean square of the rest, of which at least a quarter is set;
//! - the row's root mean square is in `SCALES`, far from every class's overflow and underflow.

use std::ops::RangeInclusive;

use hearthmesh_model::Matrix;
use rand::{Rng, seq::SliceRandom};
use rand_distr::StandardNormal;

use super::{
    ring::Ring,
    sample::{Sample, Spread},
};

const FEWEST_SET: usize = 2;
const JITTER: RangeInclusive<f32> = 0.97..=1.03;
const LOUDEST: f32 = 256.0;
const SCALES: RangeInclusive<f32> = 1.0 / 4096.0..=1024.0;

/// Sizes outside this range are learned as its ends, so that their squares fit an `f32`.
const SIZES: RangeInclusive<f32> = 1e-12..=1e12;

/// Sizes pooled. Their own sampling error must be small beside that of one row.
const POOLED: usize = 8192;
/// Sizes taken from one input once the pool is full, so that it blends many inputs.
const TAKEN: usize = 128;

/// What recent inputs of one kind were like. It holds no sign, and no value's place.
#[derive(Default)]
pub(super) struct Statistics {
    quiet_sizes: Ring<f32, POOLED>,
    loud_sizes: Ring<f32, 1024>,
    loud_channels: Ring<Vec<usize>, 32>,
    values_set: Ring<usize, 512>,
    /// What the pooled sizes were divided by.
    scales: Ring<f32, 1024>,
}

impl Statistics {
    pub(super) fn learn(&mut self, sample: Sample, rng: &mut impl Rng) {
        let Sample { kind, sizes, scales, loud_channels } = sample;
        let is_full = self.quiet_sizes.values().len() == POOLED;
        let taken = if is_full { TAKEN / sizes.rows() } else { usize::MAX };
        for (row, scale) in sizes.values().chunks(sizes.width()).zip(scales) {
            // Dividing a row by its own measured scale would thin the tails of its values. An error
            // as large as the measurement's puts that right.
            let error = rng.sample::<f32, _>(StandardNormal) / (2.0 * row.len() as f32).sqrt();
            let scale = if kind.spread == Spread::Uneven { scale * error.exp() } else { 1.0 };
            let scaled = |channel: usize| clamp(row[channel] / scale, SIZES);
            self.scales.push(clamp(scale, SIZES));
            self.values_set.push(row.iter().filter(|size| **size > 0.0).count());
            loud_channels.iter().for_each(|channel| self.loud_sizes.push(scaled(*channel)));

            let first = rng.random_range(0..row.len());
            let channels = (first..row.len()).chain(0..first);
            let quiet = channels.filter(|at| row[*at] > 0.0 && !loud_channels.contains(at));
            quiet.take(taken).for_each(|channel| self.quiet_sizes.push(scaled(channel)));
        }
        self.loud_channels.push(loud_channels);
    }

    /// Standard normal values, if nothing was learned.
    pub(super) fn make(&self, rows: usize, width: usize, rng: &mut impl Rng) -> Matrix {
        let loud = self.place_loud_channels(width, rng);
        let mut quiet: Vec<usize> = (0..width).filter(|channel| !loud.contains(channel)).collect();
        let fewest = if loud.is_empty() { FEWEST_SET } else { FEWEST_SET.max(width / 4) };
        let mut matrix = Matrix::zeros(rows, width);
        for row in matrix.values_mut().chunks_mut(width) {
            let set = self.values_set.pick(rng).map_or(width, |set| set.saturating_sub(loud.len()));
            let set = set.max(fewest);
            let channels =
                if set < quiet.len() { quiet.partial_shuffle(rng, set).0 } else { &mut quiet };
            channels.iter().for_each(|channel| row[*channel] = value(&self.quiet_sizes, rng));
            let loudest = LOUDEST * rms(row);
            for channel in &loud {
                let most = loudest * rng.random_range(*JITTER.start()..=1.0);
                row[*channel] = value(&self.loud_sizes, rng).clamp(-most, most);
            }
            let (own, scale) = (rms(row), self.scales.pick(rng).copied().unwrap_or(1.0));
            let factor = clamp(own * scale, SCALES) / own;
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
fn value<const N: usize>(sizes: &Ring<f32, N>, rng: &mut impl Rng) -> f32 {
    let sizes = sizes.values();
    if sizes.is_empty() {
        return rng.sample(StandardNormal);
    }
    let bits = rng.next_u32();
    let size = sizes[((bits >> 16) as usize * sizes.len()) >> 16];
    let step = (JITTER.end() - JITTER.start()) / 32768.0;
    let size = size * (JITTER.start() + step * (bits >> 1 & 0x7fff) as f32);
    f32::from_bits(size.to_bits() | bits << 31)
}

fn rms(row: &[f32]) -> f32 {
    (row.iter().map(|value| value * value).sum::<f32>() / row.len() as f32).sqrt()
}

/// Unlike `f32::clamp`, this gives no NaN.
fn clamp(value: f32, range: RangeInclusive<f32>) -> f32 {
    value.max(*range.start()).min(*range.end())
}
