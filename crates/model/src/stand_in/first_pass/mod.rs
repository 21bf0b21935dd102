//! The auditor's hot path: the block in byte arithmetic, with a bound on its own error.
//!
//! Invariant: a row is cleared only if its drift, plus the most that this pass's own error can be
//! on any input, is inside the row's first envelope. Nothing is ever blamed from here.

mod digits;
mod gain;
mod kernel;

use std::cell::RefCell;

use digits::{Digits, F32_ROUNDOFF, ROUNDINGS};
use itertools::izip;
use kernel::Packed;
use multiversion::multiversion;

use super::{
    EPSILON, Weights,
    emulate::sigmoid,
    estimate::{Estimate, Estimator, Norms, Trace, slopes},
    exact,
};
use crate::{
    Class, Forecast, Matrix,
    bound::{self, SINGLE_VALUE_SHARE, Tests},
    lanes,
};

/// The rest is left for the allowance, which is estimated from slightly wrong values too.
const CLEARED_BELOW: f32 = 0.92;

/// The shares of the bound that rounding the two products' inputs to digits is meant to use.
const INPUT_SHARE: f32 = 0.25;
const HIDDEN_SHARE: f32 = 0.2;

/// The steepest hidden unit's slope, and the branch's size beside the normalised input's, on an
/// ordinary input. They only choose the number of digits.
const TYPICAL_SLOPE: f32 = 4.5;
const TYPICAL_BRANCH: f32 = 0.8;

/// Rows in flight: enough to hide the fetching of weights, few enough to stay in the second cache.
const BATCH_ROWS: usize = 24;

/// Roundoffs in `g * sigmoid(g) * u`: a test holds `sigmoid` to four.
const ACTIVATION_ROUNDINGS: f32 = 6.0;

/// One stage's weights as bytes.
pub(super) struct FirstPass {
    hidden: usize,
    gate_and_up: Packed,
    down: Packed,
    /// Upper bounds on the spectral norms.
    gate_and_up_gain: f32,
    down_gain: f32,
}

#[derive(Default)]
struct Scratch {
    inputs: Digits,
    hidden: Digits,
    rows: Vec<Row>,
    estimate: Estimate,
    /// `g` and `u` of one row.
    fine: Vec<f64>,
}

#[derive(Default)]
struct Row {
    trace: Trace,
    /// The most by which the norm of the last step's operand can be off.
    slack: f32,
}

thread_local! {
    /// Fresh memory for each hop would cost more in page faults than the arithmetic does.
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

/// What to do with each row's result.
enum Goal<'a> {
    Screen { y: &'a Matrix, errors: &'a mut Matrix, doubtful: &'a mut Vec<usize> },
    Forecast(&'a mut Forecast),
}

impl FirstPass {
    pub(super) fn new(weights: &Weights) -> Option<Self> {
        let [gate, up, down] = weights.matrices();
        let (width, hidden) = (weights.width(), weights.hidden());
        Some(Self {
            hidden,
            gate_and_up: Packed::new(&[gate, up], width)?,
            down: Packed::new(&[down], hidden)?,
            gate_and_up_gain: gain::gain(&[gate, up], width),
            down_gain: gain::gain(&[down], hidden),
        })
    }

    /// The scaled errors of `y`, and the rows that are not cleared, whose errors may be anything.
    pub(super) fn screen(
        &self,
        norms: &Norms,
        x: &Matrix,
        y: &Matrix,
        class: Class,
    ) -> (Matrix, Vec<usize>) {
        let (mut errors, mut doubtful) = (y.clone(), Vec::new());
        let goal = Goal::Screen { y, errors: &mut errors, doubtful: &mut doubtful };
        SCRATCH.with_borrow_mut(|scratch| run(self, norms, x, class, scratch, goal));
        (errors, doubtful)
    }

    pub(super) fn forecast(&self, norms: &Norms, x: &Matrix, class: Class) -> Forecast {
        let mut forecast = Forecast { output: x.clone(), limits: x.clone() };
        let goal = Goal::Forecast(&mut forecast);
        SCRATCH.with_borrow_mut(|scratch| run(self, norms, x, class, scratch, goal));
        forecast
    }
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2+fma"))]
fn run(
    pass: &FirstPass,
    norms: &Norms,
    x: &Matrix,
    class: Class,
    scratch: &mut Scratch,
    mut goal: Goal,
) {
    let Scratch { inputs, hidden, rows, estimate, fine } = scratch;
    rows.resize_with(BATCH_ROWS, Row::default);
    let estimator = Estimator::new(norms, class);
    let share = estimator.typical_share() / pass.down_gain;
    let input_tolerance =
        INPUT_SHARE * share * TYPICAL_BRANCH / (TYPICAL_SLOPE * pass.gate_and_up_gain);

    let batch_rows = x.rows().div_ceil(x.rows().div_ceil(BATCH_ROWS));
    for first in (0..x.rows()).step_by(batch_rows) {
        let rows = &mut rows[..batch_rows.min(x.rows() - first)];
        inputs.clear();
        for (index, row) in rows.iter_mut().enumerate() {
            row.begin(x.row(first + index), class, input_tolerance, inputs);
        }
        inputs.multiply(&pass.gate_and_up);
        hidden.clear();
        for (index, row) in rows.iter_mut().enumerate() {
            let size =
                row.activate(pass, inputs, index, (class == Class::Fp32).then_some(&mut *fine));
            row.slack += hidden.push(&row.trace.h, HIDDEN_SHARE * share * size);
        }
        hidden.multiply(&pass.down);
        for (index, row) in rows.iter_mut().enumerate() {
            row.trace.branch.resize(x.width(), 0.0);
            hidden.read(index, 0, 1.0, &mut row.trace.branch);
            estimator.estimate(&row.trace, estimate);
            match &mut goal {
                Goal::Screen { y, errors, doubtful } => {
                    let errors = errors.row_mut(first + index);
                    if !row.clears(pass, norms, estimate, y.row(first + index), errors) {
                        doubtful.push(first + index);
                    }
                }
                Goal::Forecast(forecast) => row.forecast(estimate, forecast, first + index),
            }
        }
    }
}

impl Row {
    #[inline(always)]
    fn begin(&mut self, x: &[f32], class: Class, tolerance: f32, inputs: &mut Digits) {
        let stored = &mut self.trace.x;
        stored.clear();
        stored.extend_from_slice(x);
        class.round(stored);
        // In f64, which neither overflows nor adds an error that would need accounting for.
        let mut sums = [0.0; 16];
        let (chunks, rest) = stored.as_chunks::<16>();
        for chunk in chunks {
            for (sum, x) in sums.iter_mut().zip(chunk) {
                *sum += f64::from(*x) * f64::from(*x);
            }
        }
        let squares = rest.iter().map(|x| f64::from(*x).powi(2)).chain(sums).sum::<f64>();
        self.trace.normaliser = 1.0 / (squares / x.len() as f64 + EPSILON).sqrt();
        // The digits are those of x itself, which a 16-bit class often makes exact.
        let lost = inputs.push(stored, tolerance * squares.sqrt() as f32);
        self.slack = lost * self.trace.normaliser as f32;
    }

    /// Fills in the hidden units, and returns their norm. The bound of `fp32` has no room for the
    /// worst case of doing so in `f32`, so that class brings space to do it in `f64`.
    #[inline(always)]
    fn activate(
        &mut self,
        pass: &FirstPass,
        inputs: &Digits,
        index: usize,
        fine: Option<&mut Vec<f64>>,
    ) -> f32 {
        let Trace { x, normaliser, g, u, sigmoid: sigmoids, h, .. } = &mut self.trace;
        let count = pass.hidden;
        for values in [&mut *g, u, sigmoids, h] {
            values.resize(count, 0.0);
        }
        let mut roundings = 1.0;
        if let Some(fine) = fine {
            fine.resize(2 * count, 0.0);
            let (fine_g, fine_u) = fine.split_at_mut(count);
            inputs.read(index, 0, *normaliser, fine_g);
            inputs.read(index, 1, *normaliser, fine_u);
            let (fine_g, fine_u) = (&*fine_g, &*fine_u);
            for (value, h, g, u) in izip!(&mut *sigmoids, &mut *h, fine_g, fine_u) {
                let sigmoid = exact::sigmoid(*g);
                (*value, *h) = (sigmoid as f32, (g * sigmoid * u) as f32);
            }
            izip!(&mut *g, fine_g).for_each(|(g, fine)| *g = *fine as f32);
            izip!(&mut *u, fine_u).for_each(|(u, fine)| *u = *fine as f32);
        } else {
            inputs.read(index, 0, *normaliser, g);
            inputs.read(index, 1, *normaliser, u);
            for (value, h, g, u) in izip!(&mut *sigmoids, &mut *h, &*g, &*u) {
                *value = sigmoid(*g);
                *h = g * *value * u;
            }
            roundings = ACTIVATION_ROUNDINGS;
            self.slack += ROUNDINGS * F32_ROUNDOFF * lanes::dot(x, x).sqrt() * *normaliser as f32;
        }

        let steepness = izip!(&*g, &*u, &*sigmoids).map(|(g, u, sigmoid)| {
            let (by_g, by_u) = slopes(*g, *u, *sigmoid);
            by_g.mul_add(by_g, by_u * by_u)
        });
        let steepest = f32::from_bits(steepness.map(f32::to_bits).fold(0, u32::max)).sqrt();
        // Between the true g and u and ours, a slope changes by at most this times the distance.
        let curvature = 1.1 + lanes::largest_size(u) / 2.0;
        let (moved, size) = (self.slack * pass.gate_and_up_gain, lanes::dot(h, h).sqrt());
        self.slack =
            moved * (steepest + (curvature + moved) * moved) + roundings * F32_ROUNDOFF * size;
        size
    }

    /// Writes the scaled errors of `y`, and tells whether it is certainly inside the bound.
    #[inline(always)]
    fn clears(
        &self,
        pass: &FirstPass,
        norms: &Norms,
        estimate: &Estimate,
        y: &[f32],
        errors: &mut [f32],
    ) -> bool {
        let (Trace { x, branch, .. }, scales) = (&self.trace, &estimate.scales);
        for (error, y, x, branch, scale) in izip!(&mut *errors, y, x, branch, scales) {
            *error = ((y - x) - branch) * scale;
        }
        let seen = Tests::of(errors);
        let slack = self.slack * lanes::largest_size(scales);
        // The branch's own last roundings, and that of `y - x`.
        let scaled_branch = lanes::sum(branch, scales, |d, s| (d * s) * (d * s)).sqrt();
        let rounded = (ROUNDINGS + 1.0) * F32_ROUNDOFF * scaled_branch;
        let single_value = (slack * norms.longest_down_column + rounded) / SINGLE_VALUE_SHARE;
        // A NaN anywhere makes this false.
        seen.whole_row + slack * pass.down_gain + rounded < CLEARED_BELOW
            && seen.single_value + single_value < CLEARED_BELOW
    }

    #[inline(always)]
    fn forecast(&self, estimate: &Estimate, forecast: &mut Forecast, row: usize) {
        let outputs = self.trace.x.iter().zip(&self.trace.branch).map(|(x, branch)| x + branch);
        forecast.output.row_mut(row).iter_mut().zip(outputs).for_each(|(to, from)| *to = from);
        let limits = bound::limits(&estimate.scales);
        forecast.limits.row_mut(row).iter_mut().zip(limits).for_each(|(to, from)| *to = from);
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::{Model, Slope};

    #[test]
    fn its_error_is_within_its_slack_even_when_aimed() {
        let (model, mut rng) = (Model::generate(1, 256), StdRng::seed_from_u64(1));
        let weights = model.weights(0);
        let (pass, norms) = (FirstPass::new(weights).unwrap(), Norms::new(weights));
        let mut closest: f64 = 0.0;
        for trial in 0..400 {
            // Whole steps of two digits, each then moved by almost half a step the worst way.
            let step = 1.0 / 8192.0;
            let mut x: Vec<f32> =
                (0..256).map(|_| rng.random_range(-20000..20000) as f32 * step).collect();
            let slope = Slope::at(weights, &x);
            let worst = (0..4).fold(x.clone(), |aim, _| slope.pull(&slope.push(&aim)));
            x.iter_mut().zip(worst).for_each(|(x, aim)| *x += 0.49 * step * aim.signum());
            x[0] *= if trial % 4 == 3 { 1000.0 } else { 1.0 };

            let class = [Class::Tf32, Class::Fp32][trial % 2];
            pass.forecast(&norms, &Matrix::new(256, x.clone()).unwrap(), class);
            let (branch, slack) = SCRATCH.with_borrow(|scratch| {
                (scratch.rows[0].trace.branch.clone(), scratch.rows[0].slack)
            });
            let exact = exact::output(weights, &x).0;
            let errors =
                izip!(exact, &x, &branch).map(|(y, x, d)| y - f64::from(*x) - f64::from(*d));
            let rounded = ROUNDINGS * F32_ROUNDOFF * lanes::dot(&branch, &branch).sqrt();
            let most = f64::from(slack * pass.down_gain + rounded);
            closest = closest.max(errors.map(|error| error * error).sum::<f64>().sqrt() / most);
        }
        assert!((0.05..1.0).contains(&closest), "{closest}");
    }
}
