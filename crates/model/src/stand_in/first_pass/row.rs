//! One row's way through the first pass, and the account of how wrong that can be.

use itertools::izip;

use super::{
    Job,
    limbs::{F32_ROUNDOFF, Limbs, Precision, Scale},
};
use crate::{
    bound::{self, SINGLE_VALUE_SHARE, Tests},
    lanes,
    stand_in::{
        EPSILON,
        emulate::sigmoid,
        estimate::{Trace, slopes},
        exact,
    },
};

/// The rest is left for the allowance, which is estimated from slightly wrong values too.
const CLEARED_BELOW: f32 = 0.92;

/// Of a value that [`Limbs::coarse`] reads.
const READ_ROUNDINGS: f32 = 3.0;
/// Roundoffs in `g * sigmoid(g) * u`: a test holds `sigmoid` to four.
const ACTIVATION_ROUNDINGS: f32 = 6.0;

/// What is kept of a row from one step to the next.
#[derive(Default)]
pub(super) struct Row {
    /// As the class stores it.
    x: Vec<f32>,
    normaliser: f64,
    branch_variance: f32,
    /// The most by which the norm of the last step's operand can be off.
    slack: f32,
}

/// The products of a batch, and the values of the row in hand.
#[derive(Default)]
pub(super) struct Work {
    pub inputs: Limbs,
    pub hidden: Limbs,
    trace: Trace,
    unit_variances: Vec<f32>,
    scales: Vec<f32>,
}

impl Row {
    #[inline(always)]
    pub(super) fn begin(&mut self, job: &Job, x: &[f32], work: &mut Work) {
        self.x.clear();
        self.x.extend_from_slice(x);
        job.class.round(&mut self.x);
        // In f64, which neither overflows nor adds an error that would need accounting for.
        self.normaliser = 1.0 / (lanes::squares(&self.x) / x.len() as f64 + EPSILON).sqrt();
        let lost = work.inputs.push(&job.pass.gate_and_up, &self.x, Scale::Binary, job.precision);
        self.slack = lost * self.normaliser as f32;
    }

    /// From the `index`th row of the first product to the operand of the second.
    #[inline(always)]
    pub(super) fn activate(&mut self, job: &Job, index: usize, work: &mut Work) {
        let Job { pass, estimator, precision, .. } = job;
        let Work { inputs, hidden, trace, unit_variances, .. } = work;
        let Trace { g, u, sigmoid: sigmoids, h, .. } = trace;
        for values in [&mut *g, u, sigmoids, h] {
            values.resize(pass.hidden, 0.0);
        }
        let (matrix, mut roundings) = (&pass.gate_and_up, 1.0);
        let units = izip!(&mut *g, &mut *u, &mut *sigmoids, &mut *h);
        if *precision == Precision::Fine {
            let [of_g, of_u] =
                [0, 1].map(|part| inputs.fine(matrix, (index, part), self.normaliser));
            for (to, g, u) in izip!(units, of_g, of_u) {
                let sigmoid = exact::sigmoid(g);
                (*to.0, *to.1) = (g as f32, u as f32);
                (*to.2, *to.3) = (sigmoid as f32, (g * sigmoid * u) as f32);
            }
        } else {
            let [of_g, of_u] =
                [0, 1].map(|part| inputs.coarse(matrix, (index, part), self.normaliser));
            for (to, g, u) in izip!(units, of_g, of_u) {
                let sigmoid = sigmoid(g);
                (*to.0, *to.1, *to.2, *to.3) = (g, u, sigmoid, g * sigmoid * u);
            }
            roundings = ACTIVATION_ROUNDINGS;
            // A normalised row is no longer than the root of its width.
            self.slack += READ_ROUNDINGS * F32_ROUNDOFF * (self.x.len() as f32).sqrt();
        }

        let steepness = izip!(&*g, &*u, &*sigmoids).map(|(g, u, sigmoid)| {
            let (by_g, by_u) = slopes(*g, *u, *sigmoid);
            by_g.mul_add(by_g, by_u * by_u)
        });
        let steepest = f32::from_bits(steepness.map(f32::to_bits).fold(0, u32::max)).sqrt();
        // Between the true g and u and ours, a slope changes by at most this times the distance.
        let curvature = 1.1 + lanes::largest_size(u) / 2.0;
        let moved = self.slack * pass.gate_and_up_gain;
        self.slack = moved * (steepest + (curvature + moved) * moved)
            + roundings * F32_ROUNDOFF * lanes::dot(h, h).sqrt()
            + hidden.push(&pass.down, h, Scale::Full, *precision);
        self.branch_variance =
            estimator.branch_variance(&self.x, self.normaliser, trace, unit_variances);
    }

    /// Reads the branch, and estimates the allowance.
    #[inline(always)]
    pub(super) fn end(&self, job: &Job, index: usize, work: &mut Work) {
        let (Work { hidden, trace, scales, .. }, down) = (work, &job.pass.down);
        trace.branch.resize(self.x.len(), 0.0);
        let branch = trace.branch.iter_mut();
        if job.precision == Precision::Fine {
            branch.zip(hidden.fine(down, (index, 0), 1.0)).for_each(|(to, d)| *to = d as f32);
        } else {
            branch.zip(hidden.coarse(down, (index, 0), 1.0)).for_each(|(to, d)| *to = d);
        }
        job.estimator.scales(&self.x, &trace.branch, self.branch_variance, scales);
    }

    /// Writes the scaled errors of `y`, and tells whether it is certainly inside the bound.
    #[inline(always)]
    pub(super) fn clears(&self, job: &Job, work: &Work, y: &[f32], errors: &mut [f32]) -> bool {
        let (branch, scales) = (&work.trace.branch, &work.scales);
        for (error, y, x, branch, scale) in izip!(&mut *errors, y, &self.x, branch, scales) {
            *error = ((y - x) - branch) * scale;
        }
        let seen = Tests::of(errors);
        let slack = self.slack * lanes::largest_size(scales);
        // The branch's own last roundings, and that of `y - x`.
        let scaled_branch = lanes::sum(branch, scales, |d, s| (d * s) * (d * s)).sqrt();
        let rounded = (read_roundings(job.precision) + 1.0) * F32_ROUNDOFF * scaled_branch;
        let single_value = (slack * job.norms.longest_down_column + rounded) / SINGLE_VALUE_SHARE;
        // A NaN anywhere makes this false.
        seen.whole_row + slack * job.pass.down_gain + rounded < CLEARED_BELOW
            && seen.single_value + single_value < CLEARED_BELOW
    }

    #[inline(always)]
    pub(super) fn forecast(&self, work: &Work, output: &mut [f32], limits: &mut [f32]) {
        izip!(output, &self.x, &work.trace.branch).for_each(|(y, x, branch)| *y = x + branch);
        izip!(limits, bound::limits(&work.scales)).for_each(|(to, limit)| *to = limit);
    }
}

fn read_roundings(precision: Precision) -> f32 {
    if precision == Precision::Fine { 1.0 } else { READ_ROUNDINGS }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::{
        Class, Matrix, Model, Slope,
        stand_in::{
            estimate::Norms,
            first_pass::{FirstPass, SCRATCH, precisions},
        },
    };

    #[test]
    fn its_error_is_within_its_slack_even_when_aimed() {
        let (model, mut rng) = (Model::generate(1, 256), StdRng::seed_from_u64(1));
        let weights = model.weights(0);
        let (pass, norms) = (FirstPass::new(weights).unwrap(), Norms::new(weights));
        let mut closest: f64 = 0.0;
        for trial in 0..400 {
            // Whole steps of one limb, each then moved by almost half a step the worst way.
            let step = 1.0 / 8192.0;
            let mut x: Vec<f32> =
                (0..256).map(|_| rng.random_range(-20000..20000) as f32 * step).collect();
            let slope = Slope::at(weights, &x);
            let worst = (0..4).fold(x.clone(), |aim, _| slope.pull(&slope.push(&aim)));
            x.iter_mut().zip(worst).for_each(|(x, aim)| *x += 0.49 * step * aim.signum());
            x[0] *= if trial % 4 == 3 { 1000.0 } else { 1.0 };

            let class = [Class::Tf32, Class::Fp32][trial % 2];
            pass.forecast(&norms, &Matrix::new(256, x.clone()).unwrap(), class);
            let (branch, slack) = SCRATCH
                .with_borrow(|scratch| (scratch.work.trace.branch.clone(), scratch.rows[0].slack));
            let exact = exact::output(weights, &x).0;
            let errors =
                izip!(exact, &x, &branch).map(|(y, x, d)| y - f64::from(*x) - f64::from(*d));
            let rounded = read_roundings(precisions(class)[0])
                * F32_ROUNDOFF
                * lanes::dot(&branch, &branch).sqrt();
            let most = f64::from(slack * pass.down_gain + rounded);
            closest = closest.max(errors.map(|error| error * error).sum::<f64>().sqrt() / most);
        }
        assert!((0.05..1.0).contains(&closest), "{closest}");
    }
}
