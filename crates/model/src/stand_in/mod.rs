//! The stand-in stage: `n = x / sqrt(mean(x²) + 1e-6)`, `y = x + (silu(n·gate) * (n·up))·down`.
//!
//! An audit clears most rows in the first pass. Only the bound itself ever finds a hit.

mod emulate;
mod estimate;
mod exact;
mod first_pass;
mod product;
mod reach;
mod slope;
mod weights;

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use estimate::{Estimator, Norms, Trace};
use first_pass::FirstPass;
use reach::{Steerable, sum_of_squares_error};
pub use slope::Slope;
pub(crate) use weights::WEIGHT_STEPS;
pub use weights::Weights;

use crate::{
    Arithmetic, Block, Bound, Class, Forecast, Hit, Matrix, Measurement, RowBound,
    bound::{Envelope, SINGLE_VALUE_SHARE},
    lanes,
};

/// Added to a row's mean square.
const EPSILON: f64 = 1e-6;

/// A scaled error is reported as at most this, which keeps sums of them finite.
const LARGEST_ERROR: f32 = 1e3;

/// A value above this share of the largest finite one may overflow, since it has errors of its own.
const NEAR_OVERFLOW: f64 = 0.98;

/// Where the residual's square is this many times the branch's, it matters how the two are added.
const ABSORBS_ABOVE: f64 = 8.0;

/// A gate value whose exponential is nearly too large for `f32`.
const EXP_OVERFLOWS: f32 = 86.0;

/// A gated feed-forward block with a residual connection. Rows do not affect each other.
pub struct StandIn {
    weights: Weights,
    norms: OnceLock<Norms>,
    /// `None` if the weights are not small integers in disguise; every row is then doubtful.
    first_pass: OnceLock<Option<FirstPass>>,
}

impl StandIn {
    /// Prepares nothing until it is needed.
    pub fn new(weights: Weights) -> Self {
        Self { weights, norms: OnceLock::new(), first_pass: OnceLock::new() }
    }

    /// Its weights.
    pub fn weights(&self) -> &Weights {
        &self.weights
    }

    /// The rows that the first pass leaves to the exact reference.
    pub fn doubtful_rows(&self, x: &Matrix, y: &Matrix, class: Class) -> Vec<usize> {
        self.screen(x, y, class).1
    }

    fn norms(&self) -> &Norms {
        self.norms.get_or_init(|| Norms::new(&self.weights))
    }

    fn first_pass(&self) -> Option<&FirstPass> {
        self.first_pass.get_or_init(|| FirstPass::new(&self.weights)).as_ref()
    }

    fn check_width(&self, x: &Matrix) {
        assert_eq!(x.width(), self.width(), "the input must be as wide as the block");
    }

    /// Rough scaled errors, and the rows not cleared.
    fn screen(&self, x: &Matrix, y: &Matrix, class: Class) -> (Matrix, Vec<usize>) {
        match self.first_pass() {
            Some(pass) => pass.screen(self.norms(), x, y, class),
            None => (Matrix::zeros(x.rows(), x.width()), (0..x.rows()).collect()),
        }
    }

    /// The envelope of the exact result for `x`, then of any other that the class may round toward.
    fn envelopes(&self, x: &[f32], class: Class) -> Vec<Envelope> {
        let (reference, trace) = exact::output(&self.weights, x);
        let mut scales = Estimator::new(self.norms(), class).estimate(&trace);
        self.norms().allow_flushing(&trace, class, &mut scales);
        let may_overflow = self.may_overflow(&trace, class);
        let steerable = Steerable::new(&self.weights, &trace, class);
        let shared = steerable.normaliser_effect(&trace, class);
        let exact =
            Envelope { reference, scales, shared, reach: Some(Arc::new(steerable)), may_overflow };

        let vanished = branch_may_vanish(x, class).then(|| x.to_vec());
        // Elsewhere these roundings are far inside the first envelope.
        let absorbs = class.running_sum() == class.operand()
            && lanes::squares(x) > ABSORBS_ABOVE * lanes::squares(&trace.branch);
        let onto = absorbs.then(|| emulate::onto_residual(&self.weights, x, &trace.h, class));
        let others = vanished.into_iter().chain(onto).map(|y| Envelope {
            reference: y.into_iter().map(f64::from).collect(),
            ..exact.clone()
        });
        [exact.clone()].into_iter().chain(others).collect()
    }

    fn may_overflow(&self, trace: &Trace, class: Class) -> bool {
        // No partial sum of the branch, in any order, is larger than this.
        let branch = lanes::dot(&trace.h, &trace.h).sqrt() * self.norms().longest_down_column;
        let inner = [&trace.g, &trace.u, &trace.h].map(|values| lanes::largest_size(values));
        // A machine may multiply first and normalise afterwards.
        let raw = inner[0].max(inner[1]) / trace.normaliser as f32;
        let peak = inner.into_iter().fold(lanes::largest_size(&trace.x) + branch, f32::max);
        // A Newton step on the inverse of infinity, or of its root, gives NaN.
        let summable = lanes::squares(&trace.x) < NEAR_OVERFLOW * f64::from(f32::MAX);
        !summable
            || inner[0] > EXP_OVERFLOWS
            || peak.max(raw) > NEAR_OVERFLOW as f32 * class.stored().largest()
    }

    /// The envelope of the input as the class stores it, then any other that honest machines hit.
    fn row_bound(&self, x: &[f32], class: Class) -> RowBound {
        let mut stored = x.to_vec();
        class.round(&mut stored);
        let least = class.stored().denormal_below();
        let flushed: Vec<f32> =
            stored.iter().map(|x| if x.abs() < least { 0.0 } else { *x }).collect();
        // Some machines read denormals as zeros. One finer than its class takes the input as it is.
        let mut inputs = vec![&stored, &flushed, x];
        inputs.dedup();
        RowBound { envelopes: inputs.into_iter().flat_map(|x| self.envelopes(x, class)).collect() }
    }
}

/// Where the sum of squares overflows the class's type, the normalised row and the branch are zero.
fn branch_may_vanish(x: &[f32], class: Class) -> bool {
    let most = lanes::squares(x) + sum_of_squares_error(x, 1.0, class);
    most > NEAR_OVERFLOW * f64::from(class.stored().largest())
}

impl Block for StandIn {
    fn width(&self) -> usize {
        self.weights.width()
    }

    fn run(&self, x: &Matrix, arithmetic: &Arithmetic) -> Matrix {
        if arithmetic.class == Class::Exact {
            return self.reference(x);
        }
        self.check_width(x);
        emulate::run(&self.weights, x, arithmetic)
    }

    fn reference(&self, x: &Matrix) -> Matrix {
        self.check_width(x);
        let rows = (0..x.rows()).flat_map(|row| exact::output(&self.weights, x.row(row)).0);
        Matrix::new(x.width(), rows.map(|y| y as f32).collect()).expect("the input's shape")
    }

    fn bound(&self, x: &Matrix, class: Class) -> Bound {
        let class = class.or_fp32();
        self.check_width(x);
        Bound {
            rows: (0..x.rows()).map(|row| self.row_bound(x.row(row), class)).collect(),
            is_session: false,
        }
    }

    fn measure(&self, x: &Matrix, y: &Matrix, class: Class) -> Measurement {
        if class == Class::Exact {
            return Measurement::exact(&self.reference(x), y);
        }
        self.check_width(x);
        if y.shape() != x.shape() {
            let beyond = Some(Hit { row: 0, drift: f32::INFINITY });
            return Measurement::new(Matrix::zeros(x.rows(), x.width()), beyond);
        }
        let (mut error, mut doubtful) = self.screen(x, y, class);
        // Worst first: one hit settles the hop, so a cheater cannot make every row expensive.
        doubtful.sort_by_cached_key(|&row| !lanes::dot(error.row(row), error.row(row)).to_bits());
        let mut beyond = None;
        for &row in &doubtful {
            if beyond.is_none() {
                let bound = self.row_bound(x.row(row), class);
                error.row_mut(row).copy_from_slice(&bound.scaled_errors(y.row(row)));
                let drift = bound.drift(y.row(row));
                beyond = (drift > 1.0).then_some(Hit { row, drift });
            }
            for e in error.row_mut(row) {
                *e = if e.is_nan() { 0.0 } else { e.clamp(-LARGEST_ERROR, LARGEST_ERROR) };
            }
        }
        Measurement { value_limit: SINGLE_VALUE_SHARE, ..Measurement::new(error, beyond) }
    }

    fn forecast(&self, x: &Matrix, class: Class) -> Forecast {
        let class = class.or_fp32();
        self.check_width(x);
        if let Some(pass) = self.first_pass() {
            return pass.forecast(self.norms(), x, class);
        }
        let bound = self.bound(x, class);
        let output = bound.rows.iter().flat_map(|row| row.reference()).map(|y| *y as f32).collect();
        let limits = bound.rows.iter().flat_map(RowBound::limits).collect();
        let [output, limits] = [output, limits]
            .map(|values| Matrix::new(x.width(), values).expect("the input's shape"));
        Forecast { output, limits }
    }

    fn prepare(&self) {
        self.norms();
        self.first_pass();
    }

    fn rows_needed(&self, row: usize) -> Range<usize> {
        row..row + 1
    }

    fn with_weight_bits(&self, bits: u32) -> Box<dyn Block> {
        Box::new(Self::new(self.weights.quantised(bits)))
    }
}
