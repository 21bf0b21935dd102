//! The reference's kernels but for the product, on slices and on one thread.
//!
//! Invariant: they use only what IEEE 754 defines to the last bit, in an order that is written out.

use multiversion::multiversion;

use crate::{format::SHIFTER, lanes, language::family::Activation};

/// The limit of [`Activation::Clamped`].
pub(super) const CLAMP: f32 = 7.0;

/// The mean square of each run of `width` values. Summed in `f64`, so no finite row overflows.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2+fma"))]
pub fn mean_squares(values: &[f32], width: usize) -> Vec<f64> {
    let mut means = Vec::with_capacity(values.len() / width);
    for row in values.chunks(width) {
        means.push(lanes::squares(row) / width as f64);
    }
    means
}

/// Combines each run of `values` with `with`, which is as long as one.
#[inline(always)]
pub fn combine(values: &mut [f32], with: &[f32], how: impl Fn(f32, f32) -> f32) {
    for row in values.chunks_mut(with.len()) {
        row.iter_mut().zip(with).for_each(|(value, with)| *value = how(*value, *with));
    }
}

/// Gives all NaNs one pattern of bits, and both zeros: processors differ in the first, and the
/// length of a sum may decide the second.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2+fma"))]
pub fn canonise(values: &mut [f32]) {
    let nan = f32::from_bits(0x7fc0_0000);
    values.iter_mut().for_each(|value| *value = if value.is_nan() { nan } else { *value + 0.0 });
}

/// Turns scores into weights that add up to 1.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2+fma"))]
pub fn softmax(scores: &mut [f32]) {
    let largest = lanes::highest(scores);
    scores.iter_mut().for_each(|score| *score = exp(*score - largest));
    let scale = lanes::sum(scores, scores, |weight, _| weight).recip();
    scores.iter_mut().for_each(|weight| *weight *= scale);
}

/// Applies the feed-forward gate's function.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2+fma"))]
pub fn activate(values: &mut [f32], activation: Activation) {
    // GELU's `(1 + tanh(t)) / 2` is the logistic function of `2t`.
    let (linear, cubic) = match activation {
        Activation::Silu => (1.0, 0.0),
        Activation::Gelu => (1.595_769_2, 1.595_769_2 * 0.044_715),
        Activation::Clamped => {
            values.iter_mut().for_each(|x| *x = x.clamp(f32::MIN, CLAMP));
            (1.702, 0.0)
        }
    };
    values.iter_mut().for_each(|x| *x /= 1.0 + exp(-*x * (linear + cubic * *x * *x)));
}

/// `1 / (1 + exp(-x))`.
#[inline(always)]
pub fn sigmoid(x: f32) -> f32 {
    1.0 / (1.0 + exp(-x))
}

/// Bends `logits` by a hyperbolic tangent, so that they stay below the `limit` in size, if there is one.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2+fma"))]
pub fn cap(logits: &mut [f32], limit: Option<f32>) {
    let Some(limit) = limit else { return };
    logits.iter_mut().for_each(|x| *x = limit * (2.0 * sigmoid(*x * (2.0 / limit)) - 1.0));
}

/// Good to about one last bit. The standard library's is a call, which keeps loops from vectorising.
/// What would be below 1e-26 is 0, which keeps slow denormals out of the products.
#[inline(always)]
fn exp(x: f32) -> f32 {
    const LN_2_HIGH: f32 = 355.0 / 512.0;
    const LN_2_LOW: f32 = (std::f64::consts::LN_2 - 355.0 / 512.0) as f32;
    let bounded = x.clamp(-60.0, 60.0);
    let shifted = bounded * std::f32::consts::LOG2_E + SHIFTER;
    let rest = bounded - (shifted - SHIFTER) * LN_2_HIGH - (shifted - SHIFTER) * LN_2_LOW;
    let terms = [720.0, 120.0, 24.0, 6.0, 2.0, 1.0, 1.0];
    let series = terms.iter().fold(1.0 / 5040.0, |sum, factorial| sum * rest + 1.0 / factorial);
    let power = f32::from_bits(shifted.to_bits().wrapping_add(127) << 23);
    if x < -60.0 { 0.0 } else { series * power }
}
