//! What is done to one row, or to one head of it: norms, mixing, rounding and products.

use super::scalar::{exponent, largest, power_of_two, reciprocal, reciprocal_root, round, tame};
use crate::{Precision, Projection};

/// Mixing never spans more values.
const MIXING_BLOCK_MAX: usize = 128;
/// A norm counts squares in units that put the largest value between 2^14 and 2^15.
const NORM_BITS: i32 = 14;

/// Integers that stand for themselves times `scale`.
pub struct Rounded {
    /// At most [`Precision::top`] in size.
    pub integers: Vec<i32>,
    /// Positive.
    pub scale: f32,
}

impl Precision {
    /// The integer to which the largest value is rounded.
    pub const fn top(self) -> f32 {
        match self {
            Self::OneByte => 127.0,
            Self::TwoBytes => 127.0 * 256.0 + 127.0,
        }
    }

    /// The `f32` nearest to 1 over that.
    pub const fn unit(self) -> f32 {
        1.0 / self.top()
    }
}

/// How many neighbouring values of so many are mixed: the highest power of two that divides them, up to 128.
pub fn mixing_block(length: usize) -> usize {
    (1 << length.trailing_zeros()).min(MIXING_BLOCK_MAX)
}

/// Multiplies each block by a Hadamard matrix of ones and minus ones. That spreads a huge value over
/// its block, so that rounding does not erase the others. The nearest pairs go first.
pub fn mix(values: &mut [f32]) {
    for distance in (0..mixing_block(values.len()).ilog2()).map(|level| 1 << level) {
        for pair_of_runs in values.chunks_exact_mut(2 * distance) {
            let (low, high) = pair_of_runs.split_at_mut(distance);
            for (a, b) in low.iter_mut().zip(high) {
                (*a, *b) = (*a + *b, *a - *b);
            }
        }
    }
}

/// With one scale for all of `values`.
pub fn to_integers(values: &[f32], precision: Precision) -> Rounded {
    let size = largest(values);
    let factor = precision.top() * reciprocal(size);
    Rounded {
        integers: values.iter().map(|value| round(value * factor)).collect(),
        scale: size * precision.unit(),
    }
}

/// The sum of products. Its conversion to `f32` rounds once, to nearest even. A device that cannot
/// promise that can convert the sum's low 24 bits and the rest apart, and add them.
pub fn dot(a: &[i32], b: &[i32]) -> f32 {
    a.iter().zip(b).map(|(a, b)| i64::from(a * b)).sum::<i64>() as f32
}

/// One over the root mean square of `values`.
#[inline(always)]
pub fn norm_factor(values: &[f32], epsilon: f32) -> f32 {
    let shift = NORM_BITS - exponent(largest(values));
    let mut squares = 0_i64;
    for value in values {
        squares += i64::from(round(value * power_of_two(shift)).pow(2));
    }
    let unit = power_of_two(-shift);
    let sum = squares as f32 * unit * unit;
    reciprocal_root(sum * reciprocal(values.len() as f32) + epsilon)
}

/// A norm that no product follows.
#[inline(always)]
pub fn normalise(values: &mut [f32], gains: &[f32], epsilon: f32) {
    let factor = norm_factor(values, epsilon);
    for (value, gain) in values.iter_mut().zip(gains) {
        *value = tame(*value * factor * gain);
    }
}

/// What the matrix of `projection` is multiplied with. With an `epsilon`, the row is normalised.
pub fn product_input(projection: &Projection, row: &[f32], epsilon: Option<f32>) -> Rounded {
    let multiplied = row.iter().zip(&projection.multipliers);
    let mut mixed: Vec<_> =
        multiplied.map(|(value, multiplier)| tame(value * multiplier)).collect();
    mix(&mut mixed);
    let mut input = to_integers(&mixed, projection.precision);
    if let Some(epsilon) = epsilon {
        input.scale *= norm_factor(row, epsilon);
    }
    input
}

/// Result number `index` of `projection`, whose matrix has `weights` in that row.
pub fn product(projection: &Projection, index: usize, weights: &[i32], input: &Rounded) -> f32 {
    let result =
        tame(dot(weights, &input.integers) * projection.matrix.scales[index] * input.scale);
    projection.biases.as_ref().map_or(result, |biases| tame(result + biases[index]))
}
