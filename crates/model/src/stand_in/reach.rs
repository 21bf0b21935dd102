//! How far an attacker who chooses the input can push an honest machine's error in one direction.
//!
//! The estimate takes roundings to be independent. An attacker can line some of them up: those of
//! the normalised row at will, those of the first product's running sums term by term, and those
//! of the hidden units by trial. The error is then large, but only in a direction that the block
//! amplifies, so the bound is widened in just such directions. Nothing here depends on the order or
//! the normaliser that a machine uses.

use multiversion::multiversion;

use super::{
    Slope, Weights,
    estimate::{DEVIATION, Trace},
};
use crate::{
    Class,
    bound::Reach,
    format::{Format, binade},
    lanes,
};

/// On top of a worst case that leaves out second-order effects.
const HEADROOM: f64 = 1.35;

/// Deviations gained on each term of a running sum. The best of a million tries gains 4.9, and the
/// best of the thousand or so values that a term can take in `f16` gains 3.2.
fn gain_per_term(class: Class) -> f64 {
    if class == Class::Fp16Acc16 { 3.5 } else { 5.0 }
}

/// Deviations gained on the hidden units' roundings, for each input value. Any change to the input
/// draws them all afresh, so an attacker cannot collect gains one term at a time.
const HIDDEN_GAIN: f64 = 1.2;

/// Unit roundoffs by which the normaliser may be off, with a factor of two to spare: rounding the
/// squares, their mean, its sum with epsilon, the root and its reciprocal can add up to 3.5. Cutting
/// `tf32` operands shrinks them all, which has much the same effect, by up to 3.
const NORMALISER_ROUNDOFFS: f64 = 7.0;

/// On top of the worst that the sum of squares can do, which one row of tiny values reaches. In `f16`
/// any more would let a cheater shrink the branch by clearly more than it can under `bf16`.
fn sum_headroom(class: Class) -> f64 {
    if class == Class::Fp16Acc16 { 1.2 } else { 1.6 }
}

/// The roundings of one row that an attacker can steer.
pub(super) struct Steerable {
    slope: Slope,
    /// The largest rounding error of each normalised value.
    input_errors: Vec<f64>,
    /// The square of how far each hidden unit can be pushed, if all effort goes into it. Where
    /// running sums matter there is one list for each order: random, forward and backward.
    unit_squares: Vec<Vec<f64>>,
}

impl Steerable {
    pub(super) fn new(weights: &Weights, trace: &Trace, class: Class) -> Self {
        let (slope, n) = (Slope::along(weights, trace), trace.normalised());
        let variance = |format: Format| (f64::from(DEVIATION) * format.roundoff()).powi(2);
        let (stored, operand) = (variance(class.stored()), variance(class.operand()));
        let width = n.len() as f64;
        let of_storing = slope.units.iter().enumerate().map(|(j, (by_g, _))| {
            let (through_g, h) = (f64::from(by_g * trace.g[j]), f64::from(trace.h[j]));
            let variance = stored * through_g * through_g + (2.0 * stored + operand) * h * h;
            HIDDEN_GAIN * HIDDEN_GAIN * width * variance
        });
        let mut unit_squares: Vec<Vec<f64>> = vec![of_storing.collect()];

        // In the other classes, running sums are thousands of times finer than operands.
        if class.running_sum() == class.operand() {
            let [gate, up, _] = weights.matrices();
            let [of_g, of_u] = [gate, up].map(|matrix| squared_partial_sums(&n, matrix));
            let factor = gain_per_term(class) * gain_per_term(class) * width * operand;
            let orders = of_g.iter().zip(&of_u).map(|(of_g, of_u)| {
                let units = slope.units.iter().enumerate().map(|(j, (by_g, by_u))| {
                    let partials = by_g * by_g * of_g[j] + by_u * by_u * of_u[j];
                    unit_squares[0][j] + factor * f64::from(partials)
                });
                units.collect()
            });
            unit_squares = orders.collect();
        }
        let input_errors = n.iter().map(|n| largest_error(*n, class)).collect();
        Self { slope, input_errors, unit_squares }
    }

    /// The squared reach of the hidden units in the order where it is largest, and that order's list.
    fn worst_order(&self, by_unit: &[f32]) -> (f64, &[f64]) {
        let orders = self.unit_squares.iter().map(|squares| {
            let units = squares.iter().zip(by_unit);
            let total: f64 =
                units.map(|(square, by)| square * f64::from(*by) * f64::from(*by)).sum();
            (total, squares.as_slice())
        });
        orders.reduce(|a, b| if b.0 > a.0 { b } else { a }).expect("there is an order")
    }

    /// The most that an error in the normaliser can move the output, either way.
    pub(super) fn normaliser_effect(&self, trace: &Trace, class: Class) -> Vec<f32> {
        // A mean square near epsilon is a denormal in f16, and so far coarser than a roundoff.
        let stored = class.stored();
        let denormal_error = stored.roundoff() * f64::from(stored.denormal_below());
        let of_mean_square = denormal_error * trace.normaliser * trace.normaliser;
        let share = NORMALISER_ROUNDOFFS * (class.operand().roundoff() + of_mean_square / 2.0);
        // The squares may be divided by their number before they are summed, or after.
        let (error, width) = (|by| sum_of_squares_error(&trace.x, by, class), trace.x.len() as f64);
        let of_sum = error(1.0 / width).max(error(1.0) / width);
        let share =
            share + sum_headroom(class) * of_sum * trace.normaliser * trace.normaliser / 2.0;
        let step: Vec<f32> = trace.normalised().iter().map(|n| n * share as f32).collect();
        self.slope.push(&step)
    }
}

impl Reach for Steerable {
    fn along(&self, direction: &[f32]) -> f64 {
        let by_unit = self.slope.pull_to_hidden(direction);
        let by_input = self.slope.pull_from_hidden(&by_unit);
        let inputs = by_input.iter().zip(&self.input_errors);
        let of_input =
            HEADROOM * inputs.map(|(by, error)| f64::from(by.abs()) * error).sum::<f64>();
        // An input value's last bits can be spent on one kind of rounding or another, not on all.
        (of_input * of_input + self.worst_order(&by_unit).0).sqrt()
    }

    fn gradient(&self, direction: &[f32]) -> Option<Vec<f32>> {
        if self.unit_squares.len() == 1 {
            return None;
        }
        let by_unit = self.slope.pull_to_hidden(direction);
        let squares = self.worst_order(&by_unit).1.iter().zip(&by_unit);
        let steps: Vec<f32> =
            squares.map(|(square, by)| (square * f64::from(*by)) as f32).collect();
        Some(self.slope.push_from_hidden(&steps))
    }
}

/// The most by which a running sum of the squares of `x`, each times `by`, can be off, in any order.
///
/// A running sum lies on a grid, so what an addition loses depends on the term and the grid's step
/// alone. Each term is given the step at which it errs most, all upward or all downward.
pub(super) fn sum_of_squares_error(x: &[f32], by: f64, class: Class) -> f64 {
    let roundoff = class.running_sum().roundoff();
    let total = by * lanes::squares(x) * (1.0 + x.len() as f64 * roundoff);
    let coarsest = 2.0 * roundoff * f64::from(binade((total as f32).clamp(1e-30, f32::MAX)));
    let (mut up, mut down) = (0.0, 0.0);
    for term in x.iter().map(|x| by * f64::from(*x) * f64::from(*x)) {
        let (mut most_up, mut most_down) = (0.0, 0.0);
        for step in [1.0, 0.5, 0.25, 0.125].map(|share| share * coarsest) {
            // A term's own rounding, or dither, may carry it over a tie.
            let (rest, play) = (term - (term / step).floor() * step, 4.0 * roundoff * term);
            if rest - play <= step / 2.0 {
                most_down = rest.min(step / 2.0).max(most_down);
            }
            if rest + play >= step / 2.0 {
                most_up = (step - rest).min(step / 2.0).max(most_up);
            }
        }
        (up, down) = (up + most_up, down + most_down);
    }
    f64::max(up, down)
}

/// Half a step of the class's operands near `n`; a whole step for `tf32`, which may be cut; all of a
/// denormal, which may be flushed.
fn largest_error(n: f32, class: Class) -> f64 {
    // Another machine's normaliser may carry it over a power of two.
    let size = (n.abs() * (1.0 + 4.0 * class.roundoff())).max(class.operand().denormal_below());
    let half_step = f64::from(binade(size)) * class.operand().roundoff();
    let flushed = if n.abs() < class.operand().denormal_below() { n.abs() } else { 0.0 };
    if class == Class::Tf32 { 2.0 * half_step } else { half_step.max(flushed.into()) }
}

/// For each column of `row` times `matrix`, the sum of the squares of its partial sums: as expected
/// in a random order, forward and backward.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn squared_partial_sums(row: &[f32], matrix: &[f32]) -> [Vec<f32>; 3] {
    let (terms, columns) = (row.len() as f32, matrix.len() / row.len());
    let [mut sums, mut partials, mut random, mut forward] = [(); 4].map(|()| vec![0.0f32; columns]);
    for (value, weights) in row.iter().zip(matrix.chunks_exact(columns)) {
        let totals = sums.iter_mut().zip(&mut partials).zip(&mut random).zip(&mut forward);
        for ((((sum, partials), squared_terms), forward), weight) in totals.zip(weights) {
            let term = value * weight;
            *sum += term;
            *partials += *sum;
            *squared_terms += term * term;
            *forward += *sum * *sum;
        }
    }
    let mut backward = forward.clone();
    for (column, sum) in sums.iter().enumerate() {
        random[column] = terms * (sum * sum / 3.0 + random[column] / 6.0);
        // A backward partial sum is the whole less a forward one.
        backward[column] += (terms + 1.0) * sum * sum - 2.0 * sum * partials[column];
        backward[column] = backward[column].max(0.0);
    }
    [random, forward, backward]
}
