//! Rows of `f32` as one or two lines of 16-bit integers each, which multiply without error.
//!
//! A row is scaled and rounded to give its first limb; what that lost may give a second. What is
//! lost in the end is measured.

use itertools::izip;

use super::kernel::{Packed, Sums};
use crate::{
    format::{SHIFTER, binade},
    lanes,
    stand_in::WEIGHT_STEPS,
};

pub(super) const F32_ROUNDOFF: f32 = f32::EPSILON / 2.0;

/// How exactly a pass computes. As a number, the limbs of a row.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Precision {
    /// One limb, and `f32` between the products.
    Coarse = 1,
    /// Two limbs and `f64`, at twice the cost.
    Fine = 2,
}

/// How a row is scaled.
#[derive(Clone, Copy)]
pub(super) enum Scale {
    /// By a power of two, which leaves most values of a 16-bit type exact.
    Binary,
    /// So that its largest value fills the limb.
    Full,
}

/// Some rows, and their products with a matrix.
#[derive(Default)]
pub(super) struct Limbs {
    lines: Vec<i16>,
    /// What a 1 in each line's sums stands for.
    steps: Vec<f64>,
    /// What the last limb lost of each value, in its steps; and space for the same of the next.
    lost: [Vec<f32>; 2],
    sums: Vec<Sums>,
}

impl Limbs {
    pub(super) fn clear(&mut self) {
        self.steps.clear();
    }

    /// Adds a row, and returns the norm of what it lost. That is not finite if a value is not.
    #[inline(always)]
    pub(super) fn push(
        &mut self,
        matrix: &Packed,
        values: &[f32],
        scale: Scale,
        precision: Precision,
    ) -> f32 {
        // A hair less than the limb holds, for this division's own rounding. Rows too small to scale
        // up are just lost.
        let room = matrix.largest_value - 0.25;
        let full = room / lanes::largest_size(values).clamp(1e-25, f32::INFINITY);
        let factor = match scale {
            Scale::Binary => binade(full),
            Scale::Full => full,
        };
        let (first, length) = (self.steps.len(), matrix.line_length());
        self.lines.resize(self.lines.len().max((first + precision as usize) * length), 0);
        self.lost.iter_mut().for_each(|lost| lost.resize(values.len(), 0.0));

        let [lost, next] = &mut self.lost;
        let mut step = 1.0 / f64::from(factor);
        round(values, factor, &mut self.lines[first * length..], lost);
        self.steps.push(step / f64::from(WEIGHT_STEPS));
        if precision == Precision::Coarse {
            return lanes::dot(lost, lost).sqrt() * step as f32;
        }
        round(lost, 2.0 * room, &mut self.lines[(first + 1) * length..], next);
        step /= f64::from(2.0 * room);
        self.steps.push(step / f64::from(WEIGHT_STEPS));
        // Storing what the first limb lost rounded it, by at most 2⁻¹⁰ of the second's steps.
        (lanes::dot(next, next).sqrt() + (values.len() as f32).sqrt() / 1024.0) * step as f32
    }

    pub(super) fn multiply(&mut self, matrix: &Packed) {
        matrix.multiply(&mut self.lines[..self.steps.len() * matrix.line_length()], &mut self.sums);
    }

    /// `factor` times a coarse row's product with the `part`th of the matrices packed side by side,
    /// and then padding. Each value is rounded three times.
    #[inline(always)]
    pub(super) fn coarse(
        &self,
        matrix: &Packed,
        (row, part): (usize, usize),
        factor: f64,
    ) -> impl Iterator<Item = f32> {
        let step = (factor * self.steps[row]) as f32;
        matrix.read(&self.sums, row, part).iter().map(move |sum| *sum as f32 * step)
    }

    /// The same for a fine row.
    #[inline(always)]
    pub(super) fn fine(
        &self,
        matrix: &Packed,
        (row, part): (usize, usize),
        factor: f64,
    ) -> impl Iterator<Item = f64> {
        let (large, small) = (factor * self.steps[2 * row], factor * self.steps[2 * row + 1]);
        izip!(matrix.read(&self.sums, 2 * row, part), matrix.read(&self.sums, 2 * row + 1, part))
            .map(move |(high, low)| f64::from(*high).mul_add(large, f64::from(*low) * small))
    }
}

/// Rounds `values` times `factor` to whole numbers, and notes what each lost.
#[inline(always)]
fn round(values: &[f32], factor: f32, wholes: &mut [i16], lost: &mut [f32]) {
    for (value, whole, lost) in izip!(values, wholes, lost) {
        let shifted = value.mul_add(factor, SHIFTER);
        *whole = shifted.to_bits() as i16;
        *lost = value.mul_add(factor, SHIFTER - shifted);
    }
}
