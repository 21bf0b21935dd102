//! The reference, in `f64`.
//!
//! Invariant: the same bits on every processor. Each sum runs first term to last, and only
//! operations that IEEE 754 defines exactly are used: no library `exp`, no fused multiply-add.

use multiversion::multiversion;

use super::{EPSILON, Weights};

/// The exact output for one row.
pub(super) fn output(weights: &Weights, x: &[f32]) -> Vec<f64> {
    let [gate, up, down] = weights.matrices();
    let mean_square = x.iter().map(|x| f64::from(*x) * f64::from(*x)).sum::<f64>() / x.len() as f64;
    let root = (mean_square + EPSILON).sqrt();
    let n: Vec<f64> = x.iter().map(|x| f64::from(*x) / root).collect();
    let (g, u) = (product(&n, gate), product(&n, up));
    let h: Vec<f64> = g.iter().zip(&u).map(|(g, u)| g * sigmoid(*g) * u).collect();
    product(&h, down).iter().zip(x).map(|(d, x)| f64::from(*x) + d).collect()
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn product(row: &[f64], matrix: &[f32]) -> Vec<f64> {
    let mut sums = vec![0.0; matrix.len() / row.len()];
    for (value, weights) in row.iter().zip(matrix.chunks_exact(sums.len())) {
        for (sum, weight) in sums.iter_mut().zip(weights) {
            *sum += value * f64::from(*weight);
        }
    }
    sums
}

/// `1 / (1 + exp(-g))`, to a few units in the last place.
fn sigmoid(g: f64) -> f64 {
    let exponent = (-g).clamp(-700.0, 700.0) * std::f64::consts::LOG2_E;
    let whole = exponent.round();
    let rest = (exponent - whole) * std::f64::consts::LN_2;
    let series = (1..=13).rev().fold(1.0, |sum, k| 1.0 + sum * rest * (1.0 / f64::from(k)));
    1.0 / (1.0 + series * f64::from_bits(((whole as i64 + 1023) as u64) << 52))
}
