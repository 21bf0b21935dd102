//! The block as an honest volunteer computes it: every rounding is one that its class would make.

use multiversion::multiversion;

use super::{Weights, product::product};
use crate::{
    Arithmetic, Fusion, Matrix,
    format::{Format, SHIFTER},
    language::stand_in::EPSILON,
};

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2+fma"))]
pub(super) fn run(weights: &Weights, x: &Matrix, arithmetic: &Arithmetic) -> Matrix {
    let [gate, up, down] = weights.matrices();
    let (width, hidden) = (weights.width(), weights.hidden());
    let Arithmetic { class, fusion, .. } = *arithmetic;

    let mut y = x.clone();
    class.round(y.values_mut());
    let mut n = y.values().to_vec();
    for row in n.chunks_exact_mut(width) {
        let format = if fusion < Fusion::Norm { class.stored() } else { Format::F32 };
        normalise(row, format, arithmetic.reciprocal);
    }
    arithmetic.make_operands(&mut n);

    let mut h = product(&n, gate, hidden, arithmetic);
    let mut u = product(&n, up, hidden, arithmetic);
    if fusion < Fusion::Everything {
        class.round(&mut h);
        class.round(&mut u);
    }
    for g in &mut h {
        *g *= sigmoid(*g);
    }
    if fusion < Fusion::Activation {
        class.round(&mut h);
    }
    for (h, u) in h.iter_mut().zip(&u) {
        *h *= u;
    }
    arithmetic.make_operands(&mut h);

    let mut branch = product(&h, down, width, arithmetic);
    if fusion < Fusion::Everything {
        class.round(&mut branch);
    }
    for (y, branch) in y.values_mut().iter_mut().zip(&branch) {
        *y += branch;
    }
    class.round(y.values_mut());
    y
}

/// Divides `row` by its root mean square, keeping each intermediate value in `format`.
#[inline(always)]
fn normalise(row: &mut [f32], format: Format, reciprocal: bool) {
    let mut sums = [0.0; 16];
    for values in row.chunks(sums.len()) {
        for (sum, value) in sums.iter_mut().zip(values) {
            *sum += format.round(value * value);
        }
    }
    let mean = format.round(sums.iter().sum::<f32>() / row.len() as f32);
    let root = format.round(format.round(mean + EPSILON).sqrt());
    if reciprocal {
        let factor = format.round(1.0 / root);
        row.iter_mut().for_each(|value| *value *= factor);
    } else {
        row.iter_mut().for_each(|value| *value /= root);
    }
}

/// `1 / (1 + exp(-g))`, in a form that vectorises.
#[inline(always)]
pub(super) fn sigmoid(g: f32) -> f32 {
    /// What `f32` drops of ln 2.
    const LN_2_REST: f32 = (std::f64::consts::LN_2 - std::f32::consts::LN_2 as f64) as f32;
    /// Of `exp`: one over each factorial, from 6! down. The fold below starts at 7!.
    const SERIES: [f32; 7] = [1.0 / 720.0, 1.0 / 120.0, 1.0 / 24.0, 1.0 / 6.0, 0.5, 1.0, 1.0];

    // exp = 2^whole * exp(rest). Beyond 87, that power would not be a normal `f32`.
    let exponent = (-g).clamp(-87.0, 87.0);
    let shifted = exponent.mul_add(std::f32::consts::LOG2_E, SHIFTER);
    let whole = shifted - SHIFTER;
    let rest = whole.mul_add(-LN_2_REST, whole.mul_add(-std::f32::consts::LN_2, exponent));
    let series = SERIES.iter().fold(1.0 / 5040.0, |sum: f32, term| sum.mul_add(rest, *term));
    let power = f32::from_bits(shifted.to_bits().wrapping_add(127) << 23);
    1.0 / series.mul_add(power, 1.0)
}
