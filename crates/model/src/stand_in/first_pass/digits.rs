//! Rows of `f32` as a few rows of bytes each, which integer dot products multiply without error.
//!
//! A row is scaled by a power of two, rounded, and written in base 256 with digits from -128 to
//! 127. It gets as many digits as its tolerance needs, and what the rounding lost is measured.

use std::ops::{Add, Mul};

use itertools::izip;

use super::kernel::{DEPTH, DIGIT_BIAS, Packed};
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
    /// One line of sums for each line of digits.
    sums: Vec<i32>,
    columns: usize,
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
        let range = (lanes::largest_size(values) * 1.01).clamp(1e-25, 1e37);
        let top_step = f32::from_bits(range.to_bits() & f32::INFINITY.to_bits()) / 64.0;
        let (mut digits, mut step) = (2, top_step / 256.0);
        let lost = loop {
            let per_step = 1.0 / step;
            let squares = lanes::sum(values, values, |value, _| {
                let lost = value * per_step - in_steps(value, per_step);
                lost * lost
            });
            if digits == 4 || squares.sqrt() * step <= tolerance {
                break squares.sqrt() * step;
            }
            (digits, step) = (digits + 1, step / 256.0);
        };

        let (first_line, length) = (self.line_count, values.len().next_multiple_of(DEPTH));
        self.rows.push(Row { first_line, digits, step });
        self.line_count += digits;
        self.lines.resize(self.lines.len().max(self.line_count * length), 0);
        let (per_step, biases) = (1.0 / step, u32::from_le_bytes([DIGIT_BIAS; 4]));
        for digit in 0..digits {
            let line = &mut self.lines[(first_line + digit) * length..][..length];
            for (byte, value) in line.iter_mut().zip(values) {
                // SAFETY: `in_steps` gives only numbers that an i32 holds.
                let whole: i32 = unsafe { in_steps(*value, per_step).to_int_unchecked() };
                *byte = ((whole as u32).wrapping_add(biases) >> (8 * digit)) as u8;
            }
        }
        // Joining the sums rounds the lower digits' part up to four times; it is at most half a
        // step of the top digit in each value.
        lost + 4.0 * F32_ROUNDOFF * top_step * 0.51 * (values.len() as f32).sqrt()
    }

    pub(super) fn multiply(&mut self, matrix: &Packed) {
        self.columns = matrix.padded_columns();
        self.sums.resize(self.sums.len().max(self.line_count * self.columns), 0);
        matrix.multiply(&self.lines, self.line_count, &mut self.sums);
    }

    /// Fills `out` with `factor` times row `row` of the product, from column `from` on. In `f32`
    /// each value is rounded at most [`ROUNDINGS`] times.
    #[inline(always)]
    pub(super) fn read<T: Float>(&self, row: usize, from: usize, factor: f64, out: &mut [T]) {
        let Row { first_line, digits, step } = self.rows[row];
        let factor = T::from_f64(factor * f64::from(step) / f64::from(WEIGHT_STEPS));
        let sums = &self.sums[first_line * self.columns + from..];
        match digits {
            2 => self.join::<T, 2>(sums, factor, out),
            3 => self.join::<T, 3>(sums, factor, out),
            _ => self.join::<T, 4>(sums, factor, out),
        }
    }

    #[inline(always)]
    fn join<T: Float, const DIGITS: usize>(&self, sums: &[i32], factor: T, out: &mut [T]) {
        let line = |digit: usize| &sums[digit.min(DIGITS - 1) * self.columns..];
        for (out, a, b, c, d) in izip!(out, line(0), line(1), line(2), line(3)) {
            let mut total = T::from_i32(*a);
            for (digit, sum) in (1..DIGITS).zip([b, c, d]) {
                total = total + T::from_i32(*sum) * T::from_i32(1 << (8 * digit));
            }
            *out = total * factor;
        }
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

/// `value * per_step` as a whole number within an `i32`'s range; the lowest for NaN.
#[inline(always)]
fn in_steps(value: f32, per_step: f32) -> f32 {
    const LARGEST: f32 = 2_147_483_520.0;
    let whole = (value * per_step).round_ties_even();
    let whole = if whole > -LARGEST { whole } else { -LARGEST };
    if whole < LARGEST { whole } else { LARGEST }
}
