//! The noise bound: how far from the reference an honest row can lie. See `docs/noise-bound.md`.
//!
//! Invariants:
//! - A drift is the same bits on every processor, is never NaN, and doubles when the error does.
//! - A row's drift is at most the [`Tests`] of its errors in its first [`Envelope`]. So whatever
//!   those clear, the bound clears, and an auditor rarely needs the rest.

use std::sync::Arc;

use crate::{Matrix, lanes};

/// The share of a row's whole allowance that one value may use.
pub(crate) const SINGLE_VALUE_SHARE: f32 = 0.5;

/// The share of the allowance that is kept, beside steered roundings, for all the others.
const UNSTEERED_SHARE: f32 = 0.45;

/// The shared rounding is not worth taking out unless it explains this much of the squared error.
const SHARED_AT_LEAST: f32 = 0.05;

/// Steps toward the direction that shows an error to be furthest out of reach, and their length.
const REFINEMENTS: usize = 2;
const REFINEMENT_RATE: f32 = 0.4;

/// The mean drift of so many of a session's rows may be about this share of what one row's may.
const MEAN_ROWS: usize = 32;
pub(crate) const MEAN_SHARE: f32 = 0.55;

/// The noise bound of one class on one input, row by row.
#[derive(Clone)]
pub struct Bound {
    pub(crate) rows: Vec<RowBound>,
    /// The rows are a session's, so their running mean is tested too.
    pub(crate) is_session: bool,
}

/// The noise bound of one row.
#[derive(Clone)]
pub struct RowBound {
    /// One for each result that an honest machine may be rounding toward. Nearly always just one.
    pub(crate) envelopes: Vec<Envelope>,
}

/// An exact result, and the errors allowed around it.
#[derive(Clone)]
pub(crate) struct Envelope {
    pub reference: Vec<f64>,
    /// Multiplying errors by these gives a norm of 1 at the edge of what independent roundings do.
    pub scales: Vec<f32>,
    /// Any multiple of this from -1 to 1 may be added: one rounding that moves every value.
    pub shared: Vec<f32>,
    /// Without one, the drift is just the norm of the scaled errors.
    pub reach: Option<Arc<dyn Reach>>,
    /// The class can overflow on this input, so a value that is not finite is no error.
    pub may_overflow: bool,
}

/// What roundings can do when an attacker lines them up.
pub(crate) trait Reach: Send + Sync {
    /// The largest dot product of the error with `direction`.
    fn along(&self, direction: &[f32]) -> f64;

    /// Half the gradient, by `direction`, of the square of [`along`](Self::along). `None` where the
    /// reach is too short for a better direction to matter.
    fn gradient(&self, direction: &[f32]) -> Option<Vec<f32>>;
}

/// The two tests of a row's scaled errors. Each is a norm of them.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tests {
    /// NaN or infinite if any error is.
    pub whole_row: f32,
    pub single_value: f32,
}

impl Bound {
    pub(crate) fn of_session(rows: Vec<RowBound>) -> Self {
        Self { rows, is_session: true }
    }

    /// The bound of each row.
    pub fn rows(&self) -> &[RowBound] {
        &self.rows
    }

    /// The drift of each row of `y`; all infinite if `y` has the wrong shape.
    pub fn drift(&self, y: &Matrix) -> Vec<f32> {
        if y.rows() != self.rows.len() {
            return vec![f32::INFINITY; self.rows.len()];
        }
        let drifts = self.rows.iter().enumerate().map(|(row, bound)| bound.drift(y.row(row)));
        if self.is_session { with_running_mean(drifts.collect()) } else { drifts.collect() }
    }
}

impl RowBound {
    /// All rows whose errors, times `scales`, have a norm of at most 1.
    pub(crate) fn plain(reference: &[f32], scales: Vec<f32>, may_overflow: bool) -> Self {
        let reference = reference.iter().map(|exact| f64::from(*exact)).collect();
        let envelope =
            Envelope { reference, scales, shared: Vec::new(), reach: None, may_overflow };
        Self { envelopes: vec![envelope] }
    }

    /// The exact output, for the input as the class stores it.
    pub fn reference(&self) -> &[f64] {
        &self.envelopes[0].reference
    }

    /// For each value, the error that gives a drift of 1 if all values err so, with random signs.
    pub fn limits(&self) -> Vec<f32> {
        limits(&self.envelopes[0].scales).collect()
    }

    /// The norm of an error, spread evenly over the row, whose drift is about 1.
    pub fn radius(&self) -> f64 {
        let scales = &self.envelopes[0].scales;
        let squares: f64 = scales.iter().map(|scale| f64::from(*scale) * f64::from(*scale)).sum();
        1.0 / (squares / scales.len() as f64).sqrt()
    }

    /// The drift of `y`, as a multiple of this bound.
    pub fn drift(&self, y: &[f32]) -> f32 {
        self.least(y, Envelope::drift)
    }

    /// What the drift would be if roundings could not be lined up. Never less than the drift.
    pub fn drift_by_estimate(&self, y: &[f32]) -> f32 {
        self.least(y, |_, errors| Tests::of(errors).drift())
    }

    /// The errors of `y` in the units of [`Measurement::error`](crate::Measurement::error).
    pub(crate) fn scaled_errors(&self, y: &[f32]) -> Vec<f32> {
        self.envelopes[0].scaled_errors(y)
    }

    fn least(&self, y: &[f32], drift: impl Fn(&Envelope, &[f32]) -> f32) -> f32 {
        if y.len() != self.reference().len() {
            return f32::INFINITY;
        }
        let drifts = self.envelopes.iter().map(|envelope| {
            // In a transformer, one infinity can make the rest of its row zero.
            let lost = || y.iter().filter(|y| !y.is_finite()).count();
            let enough = if envelope.reach.is_some() { y.len() } else { 1 };
            if envelope.may_overflow && lost() >= enough {
                0.0
            } else {
                drift(envelope, &envelope.scaled_errors(y))
            }
        });
        drifts.fold(f32::INFINITY, f32::min)
    }
}

impl Envelope {
    fn scaled_errors(&self, y: &[f32]) -> Vec<f32> {
        let values = y.iter().zip(&self.reference).zip(&self.scales);
        let scaled = values.map(|((y, exact), scale)| match self.may_overflow && !y.is_finite() {
            true => 0.0,
            false => ((f64::from(*y) - exact) * f64::from(*scale)) as f32,
        });
        scaled.collect()
    }

    fn drift(&self, errors: &[f32]) -> f32 {
        let Some(reach) = &self.reach else {
            return Tests { single_value: 0.0, ..Tests::of(errors) }.drift();
        };
        let drift = self.out_of_reach(&**reach, errors);
        let shared: Vec<f32> = self.shared.iter().zip(&self.scales).map(|(a, b)| a * b).collect();
        // The multiple for which its own square and the rest's add up to least.
        let multiple = lanes::dot(errors, &shared) / (1.0 + lanes::dot(&shared, &shared));
        let explained = multiple * multiple * lanes::dot(&shared, &shared);
        if explained < SHARED_AT_LEAST * lanes::dot(errors, errors) {
            return drift;
        }
        let rest: Vec<f32> = errors.iter().zip(&shared).map(|(e, s)| e - multiple * s).collect();
        let of_rest = self.out_of_reach(&**reach, &rest);
        drift.min((multiple * multiple + of_rest * of_rest).sqrt())
    }

    /// How many times further `errors` go than lined-up roundings can, at most their [`Tests`].
    /// Honest errors are within reach in every direction, so any direction may be tried.
    fn out_of_reach(&self, steered: &dyn Reach, errors: &[f32]) -> f32 {
        let tests = Tests::of(errors);
        let unit: Vec<f32> = errors.iter().map(|error| error / tests.whole_row).collect();
        let (mut direction, mut most) = (unit.clone(), 0.0f32);
        for step in 0..=REFINEMENTS {
            let unscaled: Vec<f32> =
                direction.iter().zip(&self.scales).map(|(a, b)| a * b).collect();
            let reach = steered.along(&unscaled) as f32;
            let unsteered = UNSTEERED_SHARE * UNSTEERED_SHARE;
            let square = reach * reach + unsteered * lanes::dot(&direction, &direction);
            let times = lanes::dot(errors, &direction) / square.sqrt();
            if !(square.is_finite() && times < tests.drift()) {
                return tests.drift();
            }
            most = most.max(times);
            let gradient = (step < REFINEMENTS).then(|| steered.gradient(&unscaled)).flatten();
            let Some(gradient) = gradient else { break };
            for (c, value) in direction.iter_mut().enumerate() {
                let uphill = gradient[c] * self.scales[c] + unsteered * *value;
                *value += REFINEMENT_RATE * (unit[c] - uphill / square);
            }
        }
        most
    }
}

impl Tests {
    #[inline(always)]
    pub(crate) fn of(errors: &[f32]) -> Self {
        let single_value = lanes::largest_size(errors) / SINGLE_VALUE_SHARE;
        Self { whole_row: lanes::dot(errors, errors).sqrt(), single_value }
    }

    fn drift(self) -> f32 {
        if self.whole_row.is_nan() { f32::INFINITY } else { self.whole_row.max(self.single_value) }
    }
}

/// Raises each row's drift to that of the mean of the latest rows, whose bound is tighter.
pub(crate) fn with_running_mean(drifts: Vec<f32>) -> Vec<f32> {
    let each = drifts.iter().enumerate().map(|(row, drift)| {
        let latest = &drifts[(row + 1).saturating_sub(MEAN_ROWS)..=row];
        // A row beyond the bound is a hit by itself, and says nothing of the rows after it.
        let count = latest.len() as f32;
        let mean = latest.iter().map(|drift| drift.min(1.0)).sum::<f32>() / count;
        drift.max(mean / (MEAN_SHARE + (1.0 - MEAN_SHARE) / count))
    });
    each.collect()
}

/// The limits of single values, as [`RowBound::limits`] gives them.
#[inline(always)]
pub(crate) fn limits(scales: &[f32]) -> impl Iterator<Item = f32> {
    let root = (scales.len() as f32).sqrt();
    scales.iter().map(move |scale| 1.0 / (scale * root))
}
