//! The few operators of a transformer, on slices and on one thread.
//!
//! Invariant: they use only what IEEE 754 defines to the last bit, in an order that is written out.

use multiversion::multiversion;

use super::{
    family::Activation,
    gguf::Stored,
    machine::{Machine, share},
    product::{LANES, Rows, multiply},
};
use crate::{format::SHIFTER, lanes};

/// Weights that are unpacked at a time, for few rows and for many. Either fits a processor's cache.
const TILE_VALUES: [usize; 2] = [1 << 12, 1 << 16];
const FEW_ROWS: usize = 12;

/// The product of each row of `x` with each row of `weights`, or of what `machine` makes of those.
pub(super) fn project(x: &[f32], weights: &Stored, machine: &mut dyn Machine) -> Vec<f32> {
    let (outputs, width) = (weights.rows(), weights.width());
    let x = Rows::of(x, width);
    let x: Vec<_> = x.iter().collect();
    let tile_rows = (TILE_VALUES[usize::from(x.len() > FEW_ROWS)] / width + 1).next_multiple_of(4);
    let each = outputs.div_ceil(machine.threads()).next_multiple_of(4);
    let mut y = vec![0.0; x.len() * outputs];
    let mut jobs: Vec<_> = (0..outputs).step_by(each).map(|first| (first, Vec::new())).collect();
    for row in y.chunks_mut(outputs) {
        jobs.iter_mut().zip(row.chunks_mut(each)).for_each(|((_, to), part)| to.push(part));
    }
    share(machine, jobs, |(first, mut to), machine| {
        let (end, mut tile) = (first + to[0].len(), Rows::default());
        for start in (first..end).step_by(tile_rows) {
            let rows = start..end.min(start + tile_rows);
            let values = &mut tile.reshape(rows.len(), width)[..rows.len() * width];
            weights.dequantise(rows, values);
            if let Some(altered) = machine.weights(values) {
                values.copy_from_slice(altered);
            }
            if !width.is_multiple_of(LANES) {
                tile = Rows::of(values, width);
            }
            let mut to: Vec<_> = to.iter_mut().map(|row| &mut row[start - first..]).collect();
            multiply(&mut to, &x, &tile.iter().collect::<Vec<_>>());
        }
    });
    y
}

/// The mean square of each run of `width` values. Summed in `f64`, so no finite row overflows.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2+fma"))]
pub(super) fn mean_squares(values: &[f32], width: usize) -> Vec<f64> {
    let mut means = Vec::with_capacity(values.len() / width);
    for row in values.chunks(width) {
        means.push(lanes::squares(row) / width as f64);
    }
    means
}

/// Combines each run of `values` with `with`, which is as long as one.
#[inline(always)]
pub(super) fn combine(values: &mut [f32], with: &[f32], how: impl Fn(f32, f32) -> f32) {
    for row in values.chunks_mut(with.len()) {
        row.iter_mut().zip(with).for_each(|(value, with)| *value = how(*value, *with));
    }
}

/// Rounds each block to whole multiples of one `steps`th of its largest value, as ggml does.
/// The step is then kept as `stored` gives it.
#[inline(always)]
pub(super) fn quantise(values: &mut [f32], block: usize, steps: f32, stored: impl Fn(f32) -> f32) {
    for block in values.chunks_mut(block) {
        let step = (lanes::largest_size(block) / steps).max(f32::MIN_POSITIVE);
        let (inverse, step) = (step.recip(), stored(step));
        block.iter_mut().for_each(|value| *value = (*value * inverse + SHIFTER - SHIFTER) * step);
    }
}

/// Gives all NaNs one pattern of bits, and both zeros: processors differ in the first, and the
/// length of a sum may decide the second.
pub(super) fn canonise(values: &mut [f32]) {
    let nan = f32::from_bits(0x7fc0_0000);
    values.iter_mut().for_each(|value| *value = if value.is_nan() { nan } else { *value + 0.0 });
}

/// Turns scores into weights that add up to 1.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2+fma"))]
pub(super) fn softmax(scores: &mut [f32]) {
    // As integers with the order of the floats, the compiler is free to take them in any order.
    let ordered = |bits: i32| bits ^ ((bits >> 31) & i32::MAX);
    let largest =
        scores.iter().map(|score| ordered(score.to_bits() as i32)).fold(i32::MIN, i32::max);
    let largest = f32::from_bits(ordered(largest) as u32);
    scores.iter_mut().for_each(|score| *score = exp(*score - largest));
    let scale = lanes::sum(scores, scores, |weight, _| weight).recip();
    scores.iter_mut().for_each(|weight| *weight *= scale);
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2+fma"))]
pub(super) fn activate(values: &mut [f32], activation: Activation) {
    // GELU's `(1 + tanh(t)) / 2` is the logistic function of `2t`.
    let (linear, cubic) = match activation {
        Activation::Silu => (1.0, 0.0),
        Activation::Gelu => (1.595_769_2, 1.595_769_2 * 0.044_715),
    };
    values.iter_mut().for_each(|x| *x /= 1.0 + exp(-*x * (linear + cubic * *x * *x)));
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
