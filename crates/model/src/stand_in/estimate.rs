//! Carries the variance of each rounding through the block, without knowing any summation order.
//!
//! It needs no matrix product of its own: a squared weight is replaced by what its row's and
//! column's norms predict. Invariant: the result is continuous in the row's values, so a first pass
//! that knows them to a fraction of the bound knows the bound too.

use itertools::izip;

use super::Weights;
use crate::{Class, format::Format, lanes};

/// The deviation of a rounding's relative error, in unit roundoffs, over all mantissas.
pub(super) const DEVIATION: f32 = 0.425;

/// A typical kernel adds this many terms to a running sum at a time.
const TYPICAL_BLOCK: f32 = 16.0;

/// A GPU may split a sum into this many parts, and store each. That matters only among denormals,
/// where a part's rounding is as large as the whole's.
const STORED_PARTS: f32 = 8.0;

/// Where one hidden unit carries all the variance, the variance counts this many times more, since
/// a few roundings can all be at their worst (as in Bernstein's inequality).
const CONCENTRATION: f32 = 4.0;

/// A BLAS may add a sum's terms to the residual, four at a time. The rounding of an `f32` output
/// counts this many times for that, which is as much as a bound of 20 median errors has room for.
const ONTO_RESIDUAL: f32 = 1.8;

/// The allowance for flushed denormals, as a multiple of all that can be lost. It is given only where
/// it widens the bound by `FLUSH_MATTERS`, so ordinary rows get none: their margin covers it.
const FLUSH_DEVIATIONS: f32 = 1.75;
const FLUSH_MATTERS: f32 = 1.25;

/// No error this small counts, so it does not matter whether a machine flushes `f32` denormals.
const SMALLEST_LIMIT: f32 = 1e-15;

/// The bound in standard deviations. `docs/noise-bound.md` allows 4 times the median honest error
/// where all machines of a class err alike, and 20 times where summation order or truncation sets
/// them apart.
fn deviations(class: Class, width: usize) -> f32 {
    let usual = match class {
        Class::Fp16 | Class::Bf16 | Class::Q8 | Class::Exact => 2.95,
        Class::Fp16Acc16 => 11.0,
        Class::Fp32 | Class::Tf32 => 13.0,
    };
    // In a row of fewer than 256 values, the norm of the errors strays further from its mean.
    usual * (0.8 + 3.2 / (width as f32).sqrt()).max(1.0)
}

/// Squared norms of the weights' rows and columns.
pub(super) struct Norms {
    gate_columns: Vec<f32>,
    up_columns: Vec<f32>,
    /// Of `gate` and `up` together, as shares of their total.
    input_shares: Vec<f32>,
    down_rows: Vec<f32>,
    /// Of `down`, as shares of its total.
    output_shares: Vec<f32>,
    /// The largest norm, not squared, of a column of `down`.
    pub longest_down_column: f32,
}

/// The values on one row's way through the block.
#[derive(Default)]
pub(super) struct Trace {
    pub x: Vec<f32>,
    /// One over the root of the mean square plus epsilon.
    pub normaliser: f64,
    /// The normalised row times `gate`, and times `up`.
    pub g: Vec<f32>,
    pub u: Vec<f32>,
    /// Of `g`.
    pub sigmoid: Vec<f32>,
    /// The hidden units: `g * sigmoid * u`.
    pub h: Vec<f32>,
    /// `h` times `down`, which the block adds to `x`.
    pub branch: Vec<f32>,
}

/// A class's roundings, as variances relative to that of rounding an operand.
pub(super) struct Estimator<'a> {
    norms: &'a Norms,
    class: Class,
    /// The variance of storing a value.
    stored: f32,
    /// The variance of rounding a denormal, which does not shrink with the value.
    denormal: f32,
    /// Of the products with `gate` and `up`, and of that with `down`.
    first: SumNoise,
    second: SumNoise,
}

/// The variance of a stored dot product, per square of the sum and per sum of squared terms.
#[derive(Clone, Copy)]
struct SumNoise {
    of_sum: f32,
    of_terms: f32,
    /// Whatever their size.
    least: f32,
}

impl Trace {
    pub(super) fn normalised(&self) -> Vec<f32> {
        self.x.iter().map(|x| (f64::from(*x) * self.normaliser) as f32).collect()
    }
}

impl Norms {
    pub(super) fn new(weights: &Weights) -> Self {
        let [gate, up, down] = weights.matrices();
        let (gate_rows, gate_columns) = squared_norms(gate, weights.hidden());
        let (up_rows, up_columns) = squared_norms(up, weights.hidden());
        let (down_rows, down_columns) = squared_norms(down, weights.width());
        let shares = |values: Vec<f32>| {
            let total = values.iter().sum::<f32>().max(f32::MIN_POSITIVE);
            values.iter().map(|value| value / total).collect()
        };
        Self {
            input_shares: shares(gate_rows.iter().zip(&up_rows).map(|(g, u)| g + u).collect()),
            longest_down_column: lanes::largest_size(&down_columns).sqrt(),
            output_shares: shares(down_columns),
            gate_columns,
            up_columns,
            down_rows,
        }
    }

    /// Widens `scales` for a machine that takes any `f16` denormal for zero: an operand, a term of
    /// a sum, or a result. The first pass leaves this out, and so clears less.
    pub(super) fn allow_flushing(&self, trace: &Trace, class: Class, scales: &mut [f32]) {
        let (least, width) = (class.stored().denormal_below(), scales.len() as f32);
        if least == 0.0 {
            return;
        }
        // The square of what is lost of values of about this size: all, or those that fall short.
        let lost = |size: f32| (size * size).min(least * least * least / size.abs());
        let squares = lanes::dot(&self.gate_columns, &vec![1.0; trace.h.len()]);
        let weight = (squares / (width * trace.h.len() as f32)).sqrt();
        let terms = trace.normalised().into_iter();
        let first: f32 = terms.map(|n| lost(n) * weight * weight + lost(n * weight)).sum();
        let (mut second, mut terms, mut terms_lost) = (0.0, f32::MIN_POSITIVE, 0.0);
        let units = izip!(&trace.g, &trace.u, &trace.sigmoid, &self.down_rows);
        for (&g, &u, &sigmoid, down_norm) in units {
            let (by_g, by_u) = slopes(g, u, sigmoid);
            let (h, weight) = (by_u * u, (down_norm / width).sqrt());
            let before = by_g * by_g * (first + lost(g)) + by_u * by_u * (first + lost(u));
            let of_term = (lost(by_u) * u * u + lost(h)) * weight * weight + lost(h * weight);
            second += before * weight * weight + of_term;
            (terms, terms_lost) = (terms + h * h * weight * weight, terms_lost + of_term);
        }
        let widenings = izip!(&*scales, &trace.x, &trace.branch, &self.output_shares);
        let widenings = widenings.map(|(scale, &x, &d, share)| {
            // Where the weights lean one way, the lost terms add up as the others do.
            let of_terms = (second * (share * width).max(1.0)).max(terms_lost / terms * d * d);
            let variance = of_terms + lost(d) + lost(x + d);
            (1.0 + FLUSH_DEVIATIONS * FLUSH_DEVIATIONS * variance * width * scale * scale).sqrt()
        });
        let widenings: Vec<f32> = widenings.collect();
        if lanes::dot(&widenings, &widenings) > FLUSH_MATTERS * FLUSH_MATTERS * width {
            scales.iter_mut().zip(widenings).for_each(|(scale, by)| *scale /= by);
        }
    }
}

fn squared_norms(matrix: &[f32], columns: usize) -> (Vec<f32>, Vec<f32>) {
    let mut of_columns = vec![0.0; columns];
    let of_rows = matrix.chunks_exact(columns).map(|row| {
        of_columns.iter_mut().zip(row).for_each(|(sum, weight)| *sum += weight * weight);
        lanes::dot(row, row)
    });
    (of_rows.collect(), of_columns)
}

impl<'a> Estimator<'a> {
    pub(super) fn new(norms: &'a Norms, class: Class) -> Self {
        let relative = |format: Format| {
            let ratio = (format.roundoff() / class.operand().roundoff()) as f32;
            ratio * ratio
        };
        let stored = relative(class.stored());
        let denormal = class.stored().denormal_below() / (DEVIATION * 3f32.sqrt());
        let denormal = denormal * denormal;
        // In a random order, the partial sum after a share t of the terms has a mean square of
        // t² times the squared sum plus t(1 - t) times the sum of squares.
        let sum_noise = |terms: usize| {
            let additions = relative(class.running_sum()) * terms as f32 / TYPICAL_BLOCK;
            let inside_blocks = relative(Format::F32) * TYPICAL_BLOCK / 2.0;
            SumNoise {
                of_sum: stored + additions / 3.0,
                of_terms: additions / 6.0 + inside_blocks,
                least: denormal * (1.0 + additions).max(STORED_PARTS),
            }
        };

        Self {
            norms,
            class,
            stored,
            denormal,
            first: sum_noise(norms.input_shares.len()),
            second: sum_noise(norms.down_rows.len()),
        }
    }

    /// What each error of a row is multiplied by, so that a norm of 1 is the limit.
    pub(super) fn estimate(&self, trace: &Trace) -> Vec<f32> {
        let variance = self.branch_variance(&trace.x, trace.normaliser, trace, &mut Vec::new());
        let mut scales = Vec::new();
        self.scales(&trace.x, &trace.branch, variance, &mut scales);
        scales
    }

    /// The variance that the hidden units of `trace` hand to the branch, summed over its values.
    #[inline(always)]
    pub(super) fn branch_variance(
        &self,
        x: &[f32],
        normaliser: f64,
        trace: &Trace,
        variances: &mut Vec<f32>,
    ) -> f32 {
        let Self { norms, stored, denormal, first, second, .. } = *self;
        let normaliser = normaliser as f32;
        let n_square = lanes::sum(x, &norms.input_shares, |x, share| {
            (x * normaliser) * (x * normaliser) * share
        });
        let per_weight = (1.0 + first.of_terms) * n_square + denormal;

        variances.resize(trace.h.len(), 0.0);
        let values = izip!(&trace.g, &trace.u, &trace.sigmoid);
        let units = izip!(
            &mut *variances,
            values,
            &norms.gate_columns,
            &norms.up_columns,
            &norms.down_rows
        );
        for (variance, (&g, &u, &sigmoid), gate_norm, up_norm, down_norm) in units {
            let (by_g, by_u) = slopes(g, u, sigmoid);
            let h = by_u * u;
            let of_g = (first.of_sum * g).mul_add(g, per_weight.mul_add(*gate_norm, first.least));
            let of_u = (first.of_sum * u).mul_add(u, per_weight.mul_add(*up_norm, first.least));
            let own = ((stored + 1.0) * h).mul_add(h, (denormal * u).mul_add(u, denormal));
            *variance = (by_g * by_g).mul_add(of_g, (by_u * by_u).mul_add(of_u, own)) * down_norm;
        }

        let total = lanes::sum(variances, variances, |variance, _| variance);
        let largest_few = lanes::dot(variances, variances) / total.max(f32::MIN_POSITIVE);
        let terms = lanes::sum(&trace.h, &norms.down_rows, |h, norm| h * h * norm);
        total + CONCENTRATION * largest_few + second.of_terms * terms
    }

    /// The second half of [`estimate`](Self::estimate).
    #[inline(always)]
    pub(super) fn scales(&self, x: &[f32], branch: &[f32], of_branch: f32, scales: &mut Vec<f32>) {
        scales.resize(x.len(), 0.0);
        let Self { norms, class, stored, second, .. } = *self;
        let stored = stored * if class.stored() == Format::F32 { ONTO_RESIDUAL } else { 1.0 };
        let (root, stored_root) = ((x.len() as f32).sqrt(), stored.sqrt());
        let per_deviation = deviations(class, x.len()) * DEVIATION * class.roundoff() * root;

        for (scale, x, d, share) in izip!(scales, x, branch, &norms.output_shares) {
            let y = (x + d).abs();
            // Where squaring y would overflow, its rounding is all that matters.
            let squarable = if y < 1e18 { y } else { 0.0 };
            let of_output = (stored * squarable).mul_add(squarable, second.least);
            let variance = share.mul_add(of_branch, (second.of_sum * d).mul_add(*d, of_output));
            let (deviation, least) = (variance.sqrt(), stored_root * y);
            let deviation = if deviation > least { deviation } else { least };
            *scale = 1.0 / per_deviation.mul_add(deviation, SMALLEST_LIMIT * root);
        }
    }
}

/// The derivatives of `silu(g) * u` by `g` and by `u`.
#[inline(always)]
pub(super) fn slopes(g: f32, u: f32, sigmoid: f32) -> (f32, f32) {
    let silu = g * sigmoid;
    (u * silu.mul_add(1.0 - sigmoid, sigmoid), silu)
}
