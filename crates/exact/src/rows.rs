//! Rows as they pass between stages: a byte for each value, and a scale for each block.
//!
//! Invariant: all bytes are valid, and decode to [tame] values. So no neighbour can hand a stage
//! something on which two devices differ.

use std::ops::Range;

use crate::definition::scalar::{LARGEST, largest, reciprocal, round, tame};

/// The values that share a scale. With one scale for a row, its few huge values would drown the rest.
pub const BLOCK: usize = 32;

/// Some rows of the residual stream. A model's embedding is such rows too, one for each token.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rows {
    /// The values in a row, which is a multiple of [`BLOCK`].
    pub width: usize,
    /// Row by row.
    pub values: Vec<i8>,
    /// For each block, the upper half of an `f32`'s bits.
    pub scales: Vec<u16>,
}

impl Rows {
    /// No rows yet.
    pub fn new(width: usize) -> Self {
        Self { width, values: Vec::new(), scales: Vec::new() }
    }

    /// Rounds `values`, which are [tame], and whole rows of `width`.
    pub fn encode(width: usize, values: &[f32]) -> Self {
        let mut rows = Self::new(width);
        for block in values.chunks_exact(BLOCK) {
            // The scale is rounded up, so that no value is above 127 of it.
            let bits = (largest(block) * (1.0 / 127.0)).to_bits().div_ceil(1 << 16) as u16;
            let inverse = reciprocal(Self::scale(bits));
            rows.scales.push(bits);
            rows.values.extend(block.iter().map(|value| round(value * inverse) as i8));
        }
        rows
    }

    /// What the bits in [`Self::scales`] stand for. Negative, huge and non-finite ones all give [`LARGEST`].
    pub fn scale(bits: u16) -> f32 {
        f32::from_bits((u32::from(bits) << 16).min(LARGEST.to_bits()))
    }

    /// All values, row by row.
    pub fn decode(&self) -> Vec<f32> {
        let blocks = self.values.chunks_exact(BLOCK).zip(&self.scales);
        blocks
            .flat_map(|(block, bits)| {
                block.iter().map(|it| tame(f32::from(*it) * Self::scale(*bits)))
            })
            .collect()
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.values.len() / self.width
    }

    /// A copy of some of them.
    pub fn slice(&self, rows: Range<usize>) -> Self {
        let (start, end) = (rows.start * self.width, rows.end * self.width);
        Self {
            width: self.width,
            values: self.values[start..end].to_vec(),
            scales: self.scales[start / BLOCK..end / BLOCK].to_vec(),
        }
    }

    /// Puts `more`, of the same width, after the last.
    pub fn append(&mut self, more: &Self) {
        assert_eq!(self.width, more.width, "rows of two widths");
        self.values.extend(&more.values);
        self.scales.extend(&more.scales);
    }
}
