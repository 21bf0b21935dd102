//! What the rest of the pool knows about a stage's computation.

use std::{ops::Range, sync::Arc};

use crate::{Arithmetic, Bound, Class, Matrix, lanes, language::Transformer};

/// One stage of the model.
///
/// Every method panics unless `x` is as wide as the block: check widths where tensors arrive.
/// An output `y` of any other shape than `x` has infinite drift.
pub trait Block: Send + Sync {
    /// The number of values in a row.
    fn width(&self) -> usize;

    /// Its layers, and what is usual for them.
    fn transformer(&self) -> &Transformer;

    /// Computes the block as an honest volunteer would. The result is exact in the class's type.
    fn run(&self, x: &Matrix, arithmetic: &Arithmetic) -> Matrix;

    /// The exact result, rounded once. The same bits on every processor; several times the cost of
    /// [`run`](Self::run).
    fn reference(&self, x: &Matrix) -> Matrix;

    /// The noise bound of `class` on `x`. The same bits on every processor, and each row's depends
    /// only on [`rows_needed`](Self::rows_needed). Tens of times the cost of
    /// [`measure`](Self::measure). `exact` has none, and is given `fp32`'s as a scale for attacks.
    fn bound(&self, x: &Matrix, class: Class) -> Bound;

    /// Each row's drift, as a multiple of the noise bound. Never NaN; above 1 is beyond the bound.
    fn drift(&self, x: &Matrix, y: &Matrix, class: Class) -> Vec<f32> {
        match class {
            Class::Exact => exact_drift(&self.reference(x), y),
            _ => self.bound(x, class).drift(y),
        }
    }

    /// Audits a hop. It is beyond the bound here exactly if it is by [`drift`](Self::drift).
    fn measure(&self, x: &Matrix, y: &Matrix, class: Class) -> Measurement;

    /// The reference and the size of the bound, roughly, at the cost of [`measure`](Self::measure).
    fn forecast(&self, x: &Matrix, class: Class) -> Forecast;

    /// Builds what audits need, some milliseconds' work, which the first would otherwise do.
    fn prepare(&self);

    /// The input rows from which output row `row` can be recomputed.
    fn rows_needed(&self, row: usize) -> Range<usize>;

    /// The same block with other shadows, if its bound has any. An audit keeps `seed` secret.
    fn seeded(&self, _seed: u64) -> Option<Arc<dyn Block>> {
        None
    }

    /// A cheaper imitation of this block, with its weights rounded to `bits` bits.
    fn with_weight_bits(&self, bits: u32) -> Box<dyn Block>;
}

/// What to expect of a machine of some class.
#[derive(Clone, Debug, PartialEq)]
pub struct Forecast {
    /// The reference, to within a small part of the noise bound.
    pub output: Matrix,
    /// If every value errs by its limit, with random signs, the drift is at most about 1.
    pub limits: Matrix,
}

/// What an audit of one hop found. `level` and `error` are always finite.
#[derive(Clone, Debug, PartialEq)]
pub struct Measurement {
    /// A row beyond the noise bound, if there is one.
    pub beyond: Option<Hit>,
    /// The root mean square of the norms of `error`'s rows: the hop's typical drift.
    pub level: f32,
    /// The row in `beyond`, or else the row of `error` with the largest norm.
    pub worst_row: usize,
    /// Output minus reference, each row scaled so that a norm of 1 is about the noise bound.
    pub error: Matrix,
    /// What the mean of those norms may be over many rows in a row: 1, unless the bound tests it.
    pub mean_limit: f32,
    /// What a single value may be, likewise.
    pub value_limit: f32,
}

/// A row that no honest machine of the class produces.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hit {
    /// Its index in the hop's output.
    pub row: usize,
    /// What [`Block::drift`] gives for it: above 1, and possibly infinite.
    pub drift: f32,
}

/// A bound of zero has no multiples. So in `exact` a row's drift is 0, or else 1 more than the number
/// of its values whose bits differ. All NaNs count as one.
fn exact_drift(reference: &Matrix, y: &Matrix) -> Vec<f32> {
    let differs = |(a, b): &(&f32, &f32)| a.to_bits() != b.to_bits() && !(a.is_nan() && b.is_nan());
    let drift = |row| match reference.row(row).iter().zip(y.row(row)).filter(differs).count() {
        0 => 0.0,
        count => 1.0 + count as f32,
    };
    let fits = y.shape() == reference.shape();
    (0..reference.rows()).map(|row| if fits { drift(row) } else { f32::MAX }).collect()
}

impl Measurement {
    /// The audit of a hop in `exact`. Its hit is the first row that differs, and `error` is zero.
    pub fn exact(reference: &Matrix, y: &Matrix) -> Self {
        let mut drifts = exact_drift(reference, y).into_iter().enumerate();
        let beyond = drifts.find(|(_, drift)| *drift > 0.0).map(|(row, drift)| Hit { row, drift });
        Self::new(Matrix::zeros(reference.rows(), reference.width()), beyond)
    }

    /// Sums up `error`, which must be finite and scaled as [`Self::error`] is.
    pub fn new(error: Matrix, beyond: Option<Hit>) -> Self {
        let (mut total, mut worst) = (0.0, (0, 0.0));
        for row in 0..error.rows() {
            let square = lanes::dot(error.row(row), error.row(row));
            total += square;
            if square > worst.1 {
                worst = (row, square);
            }
        }
        let worst_row = beyond.map_or(worst.0, |hit| hit.row);
        Self {
            beyond,
            level: (total / error.rows() as f32).sqrt(),
            worst_row,
            error,
            mean_limit: 1.0,
            value_limit: 1.0,
        }
    }
}
