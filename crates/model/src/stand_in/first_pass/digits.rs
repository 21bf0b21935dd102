//! Rows of `f32` as a few rows of bytes each, which integer dot products multiply without error.
//!
//! A row is scaled by a power of two, rounded, and written in base 256 with digits from -128 to
//! 127. It gets as many digits as its tolerance needs, and what the rounding lost is measured.

use std::ops::{Add, Mul};

use itertools::izip;

use super::kernel::{DEPTH, DIGIT_BIAS, PANEL, Packed, Sums};
use crate::{lanes, stand_in::WEIGHT_STEPS};

pub(super) const F32_ROUNDOFF: f32 = f32::EPSILON / 2.0;

/// Of a value read in `f32`: its top sum, the last addition, the factor and the multiplication.
pub(super) const ROUNDINGS: f32 = 4.0;

/// Some rows, and their products with a matrix.
#[derive(Default)]
pub(super) struct Digits {
    rows: Vec<Row>,
    /// One line for each digit of each row, lowest digit first, each biased by [`DIGIT_BIAS`].
    lines: Vec<u8>,
    line_count: usize,
    /// The row being added, in whole steps.
    wholes: Vec<f32>,
    sums: Vec<Sums>,
}

struct Row {
    first_line: usize,
    digits: usize,
    /// What a 1 in the lowest digit stands for.
    step: f32,
}

impl Digits {
    pub(super) fn clear(&mut self) {
        self.rows.clear();
        self.line_count = 0;
    }

    /// Adds a row. Returns the norm of a change to it that would explain all error in its product,
    /// but for the last roundings, which are relative to the result. It aims for `tolerance`, and
    /// is not finite if a value is not.
    #[inline(always)]
    pub(super) fn push(&mut self, values: &[f32], tolerance: f32) -> f32 {
        // The top digit must have room for a carry. Rows too small to scale up are just lost.
        let range = (lanes::largest_size(values) * 1.01).clamp(1e-25, f32::INFINITY);
        let usable = range < 1e37;
        let top_step = f32::from_bits(range.to_bits() & f32::INFINITY.to_bits()) / 64.0;
        let (mut digits, mut step) = (2, top_step / 256.0);
        self.wholes.resize(values.len(), 0.0);
        let lost = loop {
            if !usable {
                self.wholes.fill(0.0);
                break f32::NAN;
            }
            let per_step = 1.0 / step;
            for (whole, value) in izip!(&mut self.wholes, values) {
                *whole = (value * per_step).round_ties_even();
            }
            let lost = |value: f32, whole: f32| value.mul_add(per_step, -whole);
            let lost =
                lanes::sum(values, &self.wholes, |a, b| lost(a, b) * lost(a, b)).sqrt() * step;
            if digits == 4 || lost <= tolerance {
                break lost;
            }
            (digits, step) = (digits + 1, step / 256.0);
        };

        let (first_line, length) = (self.line_count, values.len().next_multiple_of(DEPTH));
        self.rows.push(Row { first_line, digits, step });
        self.line_count += digits;
        self.lines.resize(self.lines.len().max(self.line_count * length), 0);
        let biases = u32::from_le_bytes([DIGIT_BIAS; 4]);
        for digit in 0..digits {
            let line = &mut self.lines[(first_line + digit) * length..][..length];
            for (byte, whole) in izip!(line, &self.wholes) {
                // SAFETY: it is zero, or finite and less than `range` in steps, which is below 2^31.
                let whole: i32 = unsafe { whole.to_int_unchecked() };
                *byte = ((whole as u32).wrapping_add(biases) >> (8 * digit)) as u8;
            }
        }
        // Joining the sums rounds the lower digits' part up to four times; it is at most half a
        // step of the top digit in each value.
        lost + 4.0 * F32_ROUNDOFF * top_step * 0.51 * (values.len() as f32).sqrt()
    }

    pub(super) fn multiply(&mut self, matrix: &Packed) {
        matrix.multiply(&self.lines, self.line_count, &mut self.sums);
    }

    /// Fills `out` with `factor` times row `row` of the product with the `matrix`th of those that
    /// were packed side by side. In `f32` each value is rounded at most [`ROUNDINGS`] times.
    #[inline(always)]
    pub(super) fn read<T: Float>(&self, row: usize, matrix: usize, factor: f64, out: &mut [T]) {
        let Row { first_line, digits, step } = self.rows[row];
        let factor = T::from_f64(factor * f64::from(step) / f64::from(WEIGHT_STEPS));
        let first_panel = matrix * out.len().div_ceil(PANEL);
        let sums =
            |panel: usize| &self.sums[(first_panel + panel) * self.line_count + first_line..];
        for (panel, out) in out.chunks_mut(PANEL).enumerate() {
            // Constant lengths let each of these be unrolled.
            match (digits, out.len()) {
                (2, PANEL) => join(&sums(panel)[..2], factor, &mut out[..PANEL]),
                (3, PANEL) => join(&sums(panel)[..3], factor, &mut out[..PANEL]),
                (4, PANEL) => join(&sums(panel)[..4], factor, &mut out[..PANEL]),
                _ => join(&sums(panel)[..digits], factor, out),
            }
        }
    }
}

#[inline(always)]
fn join<T: Float>(digits: &[Sums], factor: T, out: &mut [T]) {
    for (column, out) in out.iter_mut().enumerate() {
        let mut total = T::from_i32(digits[0].0[column]);
        for (digit, sums) in digits.iter().enumerate().skip(1) {
            total = total + T::from_i32(sums.0[column]) * T::from_i32(1 << (8 * digit));
        }
        *out = total * factor;
    }
}

/// What a product can be read as.
pub(super) trait Float: Copy + Add<Output = Self> + Mul<Output = Self> {
    fn from_i32(value: i32) -> Self;
    fn from_f64(value: f64) -> Self;
}

impl Float for f32 {
    #[inline(always)]
    fn from_i32(value: i32) -> Self {
        value as f32
    }

    #[inline(always)]
    fn from_f64(value: f64) -> Self {
        value as f32
    }
}

impl Float for f64 {
    #[inline(always)]
    fn from_i32(value: i32) -> Self {
        value.into()
    }

    #[inline(always)]
    fn from_f64(value: f64) -> Self {
        value
    }
}
