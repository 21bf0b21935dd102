//! Rows as they pass between stages: a byte for each value, and a scale for each block.
//!
//! A byte `q` stands for `q * |q|` times its scale. With even steps, a channel that is a thousand times its
//! neighbours, as in Gemma 3, would erase them.
//!
//! Invariant: all bytes are valid, and decode to [tame] values. So no neighbour can hand a stage
//! something on which two devices differ.

use std::ops::Range;

use crate::definition::scalar::{LARGEST, largest, reciprocal, reciprocal_root, round, tame};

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
        let mut rows = Self::zeros(width, values.len() / width);
        encode_blocks(values, &mut rows.values, &mut rows.scales);
        rows
    }

    /// So many rows of zeros.
    pub(crate) fn zeros(width: usize, count: usize) -> Self {
        Self { width, values: vec![0; count * width], scales: vec![0; count * width / BLOCK] }
    }

    /// What the bits in [`Self::scales`] stand for. Negative, huge and non-finite ones all give [`LARGEST`].
    pub fn scale(bits: u16) -> f32 {
        f32::from_bits((u32::from(bits) << 16).min(LARGEST.to_bits()))
    }

    /// All values, row by row.
    pub fn decode(&self) -> Vec<f32> {
        let mut values = vec![0.0; self.values.len()];
        decode_blocks(&self.values, &self.scales, &mut values);
        values
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.values.len() / self.width
    }

    /// A copy of some of them.
    pub fn slice(&self, rows: Range<usize>) -> Self {
        let mut copy = Self::new(self.width);
        copy.append_some(self, rows);
        copy
    }

    /// Puts `more`, of the same width, after the last.
    pub fn append(&mut self, more: &Self) {
        self.append_some(more, 0..more.count());
    }

    /// The same for only some `rows` of `more`.
    pub fn append_some(&mut self, more: &Self, rows: Range<usize>) {
        assert_eq!(self.width, more.width, "rows of two widths");
        let (start, end) = (rows.start * self.width, rows.end * self.width);
        self.values.extend(&more.values[start..end]);
        self.scales.extend(&more.scales[start / BLOCK..end / BLOCK]);
    }
}

/// Rounds each block of `values` to `bytes` and one of `scales`.
#[inline(always)]
pub(crate) fn encode_blocks(values: &[f32], bytes: &mut [i8], scales: &mut [u16]) {
    let blocks = values.as_chunks::<BLOCK>().0.iter().zip(bytes.as_chunks_mut::<BLOCK>().0);
    for ((block, bytes), bits) in blocks.zip(scales) {
        // Else the compiler would vectorise across blocks, by gathering.
        let block = std::hint::black_box(block);
        // The scale is rounded up, so that no value is above 127 * 127 of it.
        *bits = (largest(block) * (1.0 / 16129.0)).to_bits().div_ceil(1 << 16) as u16;
        let inverse = reciprocal(Rows::scale(*bits));
        for (byte, value) in bytes.iter_mut().zip(block) {
            let units = value * inverse;
            *byte = round(units * reciprocal_root(units.abs().max(0.125))) as i8;
        }
    }
}

/// Sets `values` to what `bytes` and `scales` stand for.
#[inline(always)]
pub(crate) fn decode_blocks(bytes: &[i8], scales: &[u16], values: &mut [f32]) {
    let blocks = values.as_chunks_mut::<BLOCK>().0.iter_mut().zip(bytes.as_chunks::<BLOCK>().0);
    for ((block, bytes), bits) in blocks.zip(scales) {
        for (value, byte) in block.iter_mut().zip(bytes) {
            *value = tame(f32::from(*byte) * f32::from(*byte).abs() * Rows::scale(*bits));
        }
    }
}
