//! The noise bound: how far from the reference an honest row can lie. See `docs/noise-bound.md`.
//!
//! Invariants:
//! - A drift is the same bits on every processor, and is never NaN.
//! - A row's drift is at most its drift in its first [`Envelope`]. So whatever that envelope
//!   clears, the bound clears, and an auditor rarely needs the rest.

use crate::{Matrix, lanes};

/// The share of a row's whole allowance that one value may use.
const SINGLE_VALUE_SHARE: f32 = 0.5;

/// The bound is at least this many times the error of any shadow. On ordinary inputs that changes
/// nothing; it takes effect where an input was built to line roundings up.
const SHADOW_HEADROOM: f32 = 2.0;

/// The noise bound of one class on one input, row by row.
#[derive(Clone, Debug)]
pub struct Bound {
    pub(crate) rows: Vec<RowBound>,
}

/// The noise bound of one row.
#[derive(Clone, Debug)]
pub struct RowBound {
    /// One for each result that an honest machine may be rounding toward. Nearly always just one.
    envelopes: Vec<Envelope>,
    /// At least 1.
    widening: f32,
}

/// An exact result, and the errors allowed around it.
#[derive(Clone, Debug)]
pub(crate) struct Envelope {
    pub reference: Vec<f64>,
    pub allowance: Allowance,
    /// The class can overflow on this input, so a value that is not finite is no error.
    pub may_overflow: bool,
}

/// The errors allowed in a row: an ellipsoid, with a cap on each single value.
#[derive(Clone, Debug, Default)]
pub(crate) struct Allowance {
    /// Multiplying errors by these makes the ellipsoid a ball of radius 1...
    pub scales: Vec<f32>,
    /// ...stretched by this vector, in scaled units, along which roundings move all values at once.
    pub stretch: Vec<f32>,
}

/// The two tests of a row's scaled errors. Each is a norm of them.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Tests {
    pub whole_row: f32,
    pub single_value: f32,
}

impl Bound {
    /// The bound of each row.
    pub fn rows(&self) -> &[RowBound] {
        &self.rows
    }

    /// The drift of each row of `y`; all infinite if `y` has the wrong shape.
    pub fn drift(&self, y: &Matrix) -> Vec<f32> {
        if y.rows() != self.rows.len() {
            return vec![f32::INFINITY; self.rows.len()];
        }
        self.rows.iter().enumerate().map(|(row, bound)| bound.drift(y.row(row))).collect()
    }
}

impl RowBound {
    /// `shadows` are the outputs of emulated honest machines.
    pub(crate) fn new<'a>(
        envelopes: Vec<Envelope>,
        shadows: impl Iterator<Item = &'a [f32]>,
    ) -> Self {
        let narrow = Self { envelopes, widening: 1.0 };
        let drifts = shadows.map(|shadow| narrow.drift(shadow)).filter(|drift| drift.is_finite());
        let widening = drifts.fold(1.0, |most: f32, drift| most.max(SHADOW_HEADROOM * drift));
        Self { widening, ..narrow }
    }

    /// The exact output, for the input as the class stores it.
    pub fn reference(&self) -> &[f64] {
        &self.envelopes[0].reference
    }

    /// For each value, the error that gives a drift of 1 if all values err so, with random signs.
    pub fn limits(&self) -> Vec<f32> {
        self.envelopes[0].allowance.limits().map(|limit| limit * self.widening).collect()
    }

    /// The norm of an error, spread evenly over the row, whose drift is 1.
    pub fn radius(&self) -> f64 {
        let scales = &self.envelopes[0].allowance.scales;
        let squares: f64 = scales.iter().map(|scale| f64::from(*scale).powi(2)).sum();
        f64::from(self.widening) / (squares / scales.len() as f64).sqrt()
    }

    /// How many times wider the shadows made the bound than the estimate alone.
    pub fn widening(&self) -> f32 {
        self.widening
    }

    /// The drift of `y`, as a multiple of this bound.
    pub fn drift(&self, y: &[f32]) -> f32 {
        let drifts = self.envelopes.iter().map(|envelope| envelope.drift(y));
        drifts.fold(f32::INFINITY, f32::min) / self.widening
    }
}

impl Envelope {
    pub(crate) fn drift(&self, y: &[f32]) -> f32 {
        if y.len() != self.reference.len() {
            return f32::INFINITY;
        }
        if self.may_overflow && !y.iter().any(|value| value.is_finite()) {
            return 0.0;
        }
        let Tests { whole_row, single_value } = self.allowance.test(&self.scaled_errors(y));
        if whole_row.is_nan() { f32::INFINITY } else { whole_row.max(single_value) }
    }

    pub(crate) fn scaled_errors(&self, y: &[f32]) -> Vec<f32> {
        let values = y.iter().zip(&self.reference).zip(&self.allowance.scales);
        let scaled = values.map(|((y, exact), scale)| match self.may_overflow && !y.is_finite() {
            true => 0.0,
            false => ((f64::from(*y) - exact) * f64::from(*scale)) as f32,
        });
        scaled.collect()
    }
}

impl Allowance {
    /// `whole_row` is NaN or infinite if any error is.
    #[inline(always)]
    pub(crate) fn test(&self, errors: &[f32]) -> Tests {
        let stretch = &self.stretch;
        // The split of the errors into a multiple of the stretch and a rest that costs least.
        let along = lanes::dot(errors, stretch) / (1.0 + lanes::dot(stretch, stretch));
        let rest = lanes::sum(errors, stretch, |e, s| (e - along * s) * (e - along * s));
        let single_value =
            lanes::largest(errors, stretch, |e, s| e.abs() / (SINGLE_VALUE_SHARE + s.abs()));
        Tests { whole_row: (rest + along * along).sqrt(), single_value }
    }

    /// The most that the tests can move if the errors, before scaling, move by a vector of norm
    /// `norm` whose values are at most `each_value` in size.
    #[inline(always)]
    pub(crate) fn sensitivity(&self, norm: f32, each_value: f32) -> Tests {
        let scale = lanes::largest_size(&self.scales);
        Tests { whole_row: norm * scale, single_value: each_value * scale / SINGLE_VALUE_SHARE }
    }

    #[inline(always)]
    pub(crate) fn limits(&self) -> impl Iterator<Item = f32> {
        let root = (self.scales.len() as f32).sqrt();
        self.scales.iter().map(move |scale| 1.0 / (scale * root))
    }
}
