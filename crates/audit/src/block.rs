//! What the rest of the pool knows about a stage's computation.

use std::{ops::Range, sync::Arc};

use hearthmesh_model::{
    Class, Matrix, Weights, lanes,
    language::{Calibration, Layers},
};
use rand::{Rng, RngCore};
use rand_distr::StandardNormal;

use crate::Bound;

/// One stage of the model.
///
/// Every method panics unless `x` is as wide as the block: check widths where tensors arrive.
/// An output `y` of any other shape than `x` has infinite drift.
pub trait Block: Send + Sync {
    /// What it computes.
    fn layers(&self) -> &Arc<Layers>;

    /// What is usual for it.
    fn calibration(&self) -> &Arc<Calibration>;

    /// The number of values in a row.
    fn width(&self) -> usize {
        self.layers().architecture().width
    }

    /// A made-up session whose channels have the sizes that this stage's inputs have.
    fn typical_input(&self, rows: usize, rng: &mut dyn RngCore) -> Matrix {
        let Calibration { first_row, mean, deviation, .. } = &**self.calibration();
        let mut values = first_row.0.clone();
        for (mean, deviation) in (1..rows).flat_map(|_| mean.0.iter().zip(&deviation.0)) {
            values.push(mean + deviation * rng.sample::<f32, _>(StandardNormal));
        }
        Matrix::new(self.width(), values).expect("whole rows")
    }

    /// Its weights, if it is a stage of the stand-in.
    fn stand_in(&self) -> Option<&Weights> {
        None
    }

    /// The exact result. The same bits on every processor.
    fn reference(&self, x: &Matrix) -> Matrix {
        self.layers().reference(x)
    }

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

    /// Each row's drift before anything has widened its bound, so no less than an audit finds. The
    /// input `x` begins at `position`, and `exact` is its reference. Not finite where `y` is not.
    fn most_drifts(&self, position: usize, x_y_exact: [&Matrix; 3], class: Class) -> Vec<f32>;

    /// Builds what audits need, some milliseconds' work, which the first would otherwise do.
    fn prepare(&self) {
        self.calibration();
        self.reference(&Matrix::zeros(1, self.width()));
    }

    /// The input rows from which output row `row` can be recomputed.
    fn rows_needed(&self, row: usize) -> Range<usize> {
        if self.stand_in().is_some() { row..row + 1 } else { 0..row + 1 }
    }

    /// The same block with other shadows, if its bound has any. An audit keeps `seed` secret, and
    /// gives the seed of the volunteer's `dither`.
    fn seeded(&self, _seed: u64, _dither: u64) -> Option<Arc<dyn Block>> {
        None
    }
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
    /// The reference's output, if the audit came by it.
    pub reference: Option<Matrix>,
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
pub(crate) fn exact_drift(reference: &Matrix, y: &Matrix) -> Vec<f32> {
    let differs = |(a, b): &(&f32, &f32)| a.to_bits() != b.to_bits() && !(a.is_nan() && b.is_nan());
    let drift = |row| match reference.row(row).iter().zip(y.row(row)).filter(differs).count() {
        0 => 0.0,
        count => 1.0 + count as f32,
    };
    let fits = y.shape() == reference.shape();
    (0..reference.rows()).map(|row| if fits { drift(row) } else { f32::MAX }).collect()
}

impl Measurement {
    /// The audit of a hop of `block` that needs no bound: one in `exact`, or of the wrong shape.
    pub(crate) fn without_bound(
        block: &dyn Block,
        [x, y]: [&Matrix; 2],
        class: Class,
    ) -> Option<Self> {
        let reference = (class == Class::Exact).then(|| block.reference(x));
        let beyond = if let Some(reference) = &reference {
            let mut drifts = exact_drift(reference, y).into_iter().enumerate();
            drifts.find(|(_, drift)| *drift > 0.0).map(|(row, drift)| Hit { row, drift })
        } else {
            Some((y.shape() != x.shape()).then_some(Hit { row: 0, drift: f32::INFINITY })?)
        };
        Some(Self { reference, ..Self::new(Matrix::zeros(x.rows(), x.width()), beyond) })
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
            reference: None,
        }
    }
}
