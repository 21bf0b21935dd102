//! The few operators of a transformer, on slices and on one thread. Products are the `gemm` crate's.

use multiversion::multiversion;

use super::family::Activation;
use crate::{format::SHIFTER, lanes};

/// A matrix inside a slice.
#[derive(Clone, Copy)]
pub(super) struct View<'a> {
    values: &'a [f32],
    /// Each is (rows, columns).
    shape: (usize, usize),
    strides: (usize, usize),
}

impl<'a> View<'a> {
    /// The first `columns` values of each of `rows` rows that begin `stride` apart.
    pub fn new(values: &'a [f32], rows: usize, columns: usize, stride: usize) -> Self {
        assert!(rows > 0 && (rows - 1) * stride + columns <= values.len());
        Self { values, shape: (rows, columns), strides: (stride, 1) }
    }

    /// All of `values`, in rows of `width`.
    pub fn rows_of(values: &'a [f32], width: usize) -> Self {
        Self::new(values, values.len() / width, width, width)
    }

    pub fn transposed(self) -> Self {
        let Self { values, shape: (rows, columns), strides: (down, across) } = self;
        Self { values, shape: (columns, rows), strides: (across, down) }
    }
}

/// Writes `scale · a · b` to the rows of `to`, which begin `stride` apart.
pub(super) fn multiply(to: &mut [f32], stride: usize, scale: f32, a: View, b: View) {
    let ((rows, inner), columns) = (a.shape, b.shape.1);
    assert!(inner == b.shape.0 && columns <= stride && (rows - 1) * stride + columns <= to.len());
    let [a_down, a_across, b_down, b_across] =
        [a.strides.0, a.strides.1, b.strides.0, b.strides.1].map(|stride| stride as isize);
    // SAFETY: `View::new` and the assertion above keep all three matrices inside their slices.
    #[rustfmt::skip]
    unsafe {
        gemm::gemm(
            rows, columns, inner,
            to.as_mut_ptr(), 1, stride as isize, false,
            a.values.as_ptr(), a_across, a_down,
            b.values.as_ptr(), b_across, b_down,
            0.0, scale, false, false, false, gemm::Parallelism::None,
        );
    };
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
