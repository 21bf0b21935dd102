//! The reference, in `f64`.
//!
//! Invariant: the same bits on every processor. Each sum runs first term to last, and only
//! operations that IEEE 754 defines exactly are used: no library `exp`.

use multiversion::multiversion;

use super::{EPSILON, Weights, estimate::Trace};

/// The exact output for one row, and the values on the way to it.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2+fma"))]
pub(super) fn output(weights: &Weights, x: &[f32]) -> (Vec<f64>, Trace) {
    let [gate, up, down] = weights.matrices();
    let mean_square = x.iter().map(|x| f64::from(*x) * f64::from(*x)).sum::<f64>() / x.len() as f64;
    let normaliser = 1.0 / (mean_square + EPSILON).sqrt();
    let n: Vec<f64> = x.iter().map(|x| f64::from(*x) * normaliser).collect();
    let (g, u) = (product(&n, gate), product(&n, up));
    let (mut sigmoids, mut h) = (g.clone(), u.clone());
    for (value, h) in sigmoids.iter_mut().zip(&mut h) {
        let g = std::mem::replace(value, sigmoid(*value));
        *h *= g * *value;
    }
    let branch = product(&h, down);
    let y = branch.iter().zip(x).map(|(d, x)| f64::from(*x) + d).collect();
    let [g, u, sigmoid, h, branch] =
        [g, u, sigmoids, h, branch].map(|values| values.iter().map(|v| *v as f32).collect());
    (y, Trace { x: x.to_vec(), normaliser, g, u, sigmoid, h, branch })
}

/// `row` times a row-major `matrix`.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub(super) fn product(row: &[f64], matrix: &[f32]) -> Vec<f64> {
    let mut sums = vec![0.0; matrix.len() / row.len()];
    let columns = sums.len();
    // Four rows at a time spare three of four loads and stores, and leave the order as it is.
    let (fours, rest) = row.as_chunks::<4>();
    for (values, weights) in fours.iter().zip(matrix.chunks_exact(4 * columns)) {
        let weights: [&[f32]; 4] = std::array::from_fn(|i| &weights[i * columns..][..columns]);
        for (column, sum) in sums.iter_mut().enumerate() {
            for (value, weights) in values.iter().zip(weights) {
                *sum += value * f64::from(weights[column]);
            }
        }
    }
    for (value, weights) in rest.iter().zip(matrix.chunks_exact(columns).skip(4 * fours.len())) {
        for (sum, weight) in sums.iter_mut().zip(weights) {
            *sum += value * f64::from(*weight);
        }
    }
    sums
}

/// `1 / (1 + exp(-g))`, to 13 digits.
#[inline(always)]
pub(super) fn sigmoid(g: f64) -> f64 {
    /// Adding this rounds to a whole number, and leaves it in the mantissa's low bits.
    const SHIFTER: f64 = 1.5 * (1u64 << 52) as f64;
    /// Of `exp`: one over each factorial.
    const SERIES: [f64; 12] = {
        let (mut terms, mut k) = ([1.0; 12], 1);
        while k < terms.len() {
            terms[k] = terms[k - 1] / k as f64;
            k += 1;
        }
        terms
    };
    let exponent = (-g).clamp(-700.0, 700.0) * std::f64::consts::LOG2_E;
    let shifted = exponent + SHIFTER;
    let rest = (exponent - (shifted - SHIFTER)) * std::f64::consts::LN_2;
    let series = SERIES.iter().rev().fold(0.0, |sum: f64, term| sum.mul_add(rest, *term));
    1.0 / (1.0 + series * f64::from_bits(shifted.to_bits().wrapping_add(1023) << 52))
}
