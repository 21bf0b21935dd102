//! Inputs whose channels have a mean or a scale of their own, as a trained model's do.
//!
//! Invariant: values are given out only once they blend at least `FEWEST_INPUTS` inputs, and each
//! channel is dealt by itself, so no row that is made is like any one that was seen.

use super::ring::Ring;

/// So that what is given out tells of no single input.
pub(super) const FEWEST_INPUTS: u32 = 16;
/// Values pooled for each channel: as many as a large canary has rows.
const POOLED: usize = 256;
/// What is left of an input's weight when the next one comes.
const FADE: f32 = 1.0 - 1.0 / 256.0;
/// A departure of this many standard errors is no chance.
const SURE: f32 = 6.0;

/// The values of each channel, pooled for as long as the channels are seen to be lopsided.
#[derive(Default)]
pub(super) struct Channels {
    signs: Tally,
    sizes: Tally,
    pools: Vec<Ring<f32, POOLED>>,
    inputs_pooled: u32,
}

impl Channels {
    /// Learns from one input's `rows`, but for its `loud` channels.
    pub(super) fn learn(&mut self, rows: &[f32], width: usize, loud: &[usize]) {
        // Rows of one input may be alike, so only the first is evidence.
        let mut first = rows[..width].to_vec();
        loud.iter().for_each(|channel| first[*channel] = 0.0);
        let typical = first.iter().map(|value| value.abs()).sum::<f32>() / width as f32;
        let is_large = |value: &f32| f32::from(value.abs() > typical);
        let large_share = first.iter().map(is_large).sum::<f32>() / width as f32;
        let sign = |value: &f32| f32::from(*value > 0.0) - f32::from(*value < 0.0);
        self.signs.add(first.iter().map(sign));
        self.sizes.add(first.iter().map(|value| is_large(value) - large_share));

        if !self.signs.is_lopsided() && !self.sizes.is_lopsided() {
            (self.pools, self.inputs_pooled) = (Vec::new(), 0);
            return;
        }
        self.pools.resize_with(width, Ring::default);
        self.inputs_pooled = self.inputs_pooled.saturating_add(1);
        for (channel, pool) in self.pools.iter_mut().enumerate() {
            if !loud.contains(&channel) {
                rows[channel..].iter().step_by(width).for_each(|value| pool.push(*value));
            }
        }
    }

    /// One for each channel; none if evenly drawn signs and sizes will do.
    pub(super) fn pools(&mut self) -> Option<&mut [Ring<f32, POOLED>]> {
        (self.inputs_pooled >= FEWEST_INPUTS).then_some(&mut self.pools)
    }
}

/// Fading sums, for each channel, of terms whose mean would be zero if nothing were lopsided.
#[derive(Default)]
struct Tally {
    sums: Vec<f32>,
    /// What the sums' variances would then add up to.
    variance: f32,
}

impl Tally {
    fn add(&mut self, terms: impl ExactSizeIterator<Item = f32>) {
        self.sums.resize(terms.len(), 0.0);
        self.variance *= FADE * FADE;
        for (sum, term) in self.sums.iter_mut().zip(terms) {
            *sum = *sum * FADE + term;
            self.variance += term * term;
        }
    }

    /// Whether the channels lean, each its own way or all one way.
    fn is_lopsided(&self) -> bool {
        let each = self.sums.iter().map(|sum| sum * sum).sum::<f32>() / self.variance;
        let all = self.sums.iter().sum::<f32>().abs() / self.variance.sqrt();
        each > 1.0 + SURE * (2.0 / self.sums.len() as f32).sqrt() || all > SURE
    }
}
