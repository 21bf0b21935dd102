//! The stand-in stage: `n = x / sqrt(mean(x²) + 1e-6)`, `y = x + (silu(n·gate) * (n·up))·down`.
//!
//! Its reference and its calibration are those of any stage. It departs in two ways: its
//! rows stand alone, and a row that the usual error does not clear meets the [`Reach`], not shadows.

mod reach;
mod route;
mod slope;
mod usual;

use std::sync::Arc;

use hearthmesh_model::{
    Class, Matrix, Seal, Weights,
    language::{Calibration, Channels, Layers},
};
use itertools::izip;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub(crate) use self::reach::Reach;
use self::usual::{SINGLE_VALUE_SHARE, Trace, joined, scales, stored, usual_drift};
pub use self::{
    route::RouteBound,
    slope::{Slope, sigmoid},
};
use crate::{Block, Bound, Hit, Measurement, RowBound, calibration};

/// The calibration's rows are so small that the usual error is the branch's, and not the residual's.
const CALIBRATION_SIZE: f32 = 1.0 / 256.0;
const CALIBRATION_ROWS: usize = 256;
/// A row that errs by more is measured against the reach, though it may be inside without. Else
/// neighbours that share a hard input would pass for colluders.
const LOUD: f32 = 0.6;
/// A scaled error is reported as at most this, which keeps sums of them finite.
const LARGEST_ERROR: f32 = 1e3;

/// A gated feed-forward block with a residual connection. Rows do not affect each other.
pub struct StandIn {
    weights: Weights,
}

impl StandIn {
    /// Prepares nothing until it is needed.
    pub fn new(weights: Weights) -> Self {
        Self { weights }
    }

    /// Its weights.
    pub fn weights(&self) -> &Weights {
        &self.weights
    }

    /// The same in every process, so no file need hold it.
    fn calibrated(&self) -> &(Arc<Calibration>, f32, Seal) {
        self.weights.usual.get_or_init(|| {
            let mut rng = ChaCha8Rng::seed_from_u64(0);
            let mut x = Matrix::zeros(CALIBRATION_ROWS, self.width());
            // The sum of three uniform numbers is nearly normal, and has the same bits everywhere.
            let mut normal = || (0..3).map(|_| rng.random_range(-1.0..1.0f32)).sum::<f32>();
            x.values_mut().fill_with(|| CALIBRATION_SIZE * normal());
            Class::Bf16.round(x.values_mut());
            let (measured, _) = calibration::measure(self.layers(), &x).expect("finite weights");
            // Users' rows are of size 1.
            let [first_row, deviation] = [&measured.first_row, &measured.deviation]
                .map(|small| Channels(small.0.iter().map(|it| it / CALIBRATION_SIZE).collect()));
            let calibration =
                Calibration { first_row, deviation, seal: Seal::default(), ..measured };
            let lengths = Trace::of(&self.weights, &x).hidden.into_iter().sum::<f32>();
            let usual = (lengths / CALIBRATION_ROWS as f32).max(f32::MIN_POSITIVE);
            let calibrated = (Arc::new(calibration), usual, Seal::default());
            assert_intact(&calibrated);
            calibrated
        })
    }

    /// What the usual error allows each row, for the input as the class stores it.
    pub fn usual_bounds(&self, x: &Matrix, class: Class) -> Vec<RowBound> {
        let width = self.width();
        let stored = Matrix::new(width, stored(x.values(), class)).expect("the input's shape");
        let (calibration, usual_hidden, _) = self.calibrated();
        // No pool gives it `q8`, whose operands have as many bits as `bf16`.
        let like = if class == Class::Q8 { Class::Bf16 } else { class };
        let usual = &calibration.usual_error[&like].0;
        let Trace { hidden, branches, .. } = Trace::of(&self.weights, &stored);
        let rows = izip!(stored.values().chunks(width), branches.chunks(width), hidden);
        let bounds = rows.map(|(x, branch, hidden)| RowBound {
            reference: joined(x, branch),
            scales: scales(x, branch, usual, hidden / usual_hidden, class),
            reach: None,
            may_overflow: false,
        });
        let bounds = bounds.collect();
        assert_intact(self.calibrated());
        bounds
    }

    /// The reference, to within a small part of the noise bound, and the [limits](RowBound::limits) of its values.
    pub fn forecast(&self, x: &Matrix, class: Class) -> (Matrix, Matrix) {
        // A row that overflows the class has no forecast.
        let mut stored = x.clone();
        class.round(stored.values_mut());
        let bounds = self.usual_bounds(&stored, class.or_fp32());
        let output = bounds.iter().flat_map(RowBound::reference).map(|y| *y as f32).collect();
        [output, bounds.iter().flat_map(RowBound::limits).collect()]
            .map(|values| Matrix::new(x.width(), values).expect("the input's shape"))
            .into()
    }
}

fn assert_intact((calibration, usual_hidden, seal): &(Arc<Calibration>, f32, Seal)) {
    calibration.assert_intact();
    seal.assert_holds([&usual_hidden.to_le_bytes()[..]]);
}

impl Block for StandIn {
    fn layers(&self) -> &Arc<Layers> {
        self.weights.layers()
    }

    fn calibration(&self) -> &Arc<Calibration> {
        &self.calibrated().0
    }

    fn stand_in(&self) -> Option<&Weights> {
        Some(&self.weights)
    }

    fn bound(&self, x: &Matrix, class: Class) -> Bound {
        let class = class.or_fp32();
        let mut rows = self.usual_bounds(x, class);
        for (row, bound) in rows.iter_mut().enumerate() {
            bound.reach = Some(Reach::new(&self.weights, x.row(row), &bound.reference, class));
        }
        Bound { rows, others: Vec::new(), is_session: false }
    }

    fn measure(&self, x: &Matrix, y: &Matrix, class: Class) -> Measurement {
        if let Some(measured) = Measurement::without_bound(self, [x, y], class) {
            return measured;
        }
        let mut error = Matrix::zeros(x.rows(), x.width());
        let (bounds, mut loud) = (self.usual_bounds(x, class), Vec::new());
        for (row, bound) in bounds.iter().enumerate() {
            error.row_mut(row).copy_from_slice(&bound.scaled_errors(y.row(row)));
            loud.extend(Some((usual_drift(error.row(row)), row)).filter(|it| it.0 > LOUD));
        }
        // Worst first: one hit settles the hop, so a cheater cannot make every row expensive.
        loud.sort_by(|a, b| b.0.total_cmp(&a.0));
        let mut beyond = None;
        for (usual, row) in loud {
            let mut share = 1.0;
            if beyond.is_none() {
                let reach = Reach::new(&self.weights, x.row(row), &bounds[row].reference, class);
                let drift = reach.drift(y.row(row), &bounds[row].scales);
                (share, beyond) = (drift / usual, (drift > 1.0).then_some(Hit { row, drift }));
            }
            for e in error.row_mut(row) {
                let scaled = (*e * share).clamp(-LARGEST_ERROR, LARGEST_ERROR);
                *e = if scaled.is_nan() { 0.0 } else { scaled };
            }
        }
        Measurement { value_limit: SINGLE_VALUE_SHARE, ..Measurement::new(error, beyond) }
    }

    fn most_drifts(&self, _: usize, [x, y, _]: [&Matrix; 3], class: Class) -> Vec<f32> {
        let bounds = self.usual_bounds(x, class).into_iter().enumerate();
        bounds.map(|(row, bound)| usual_drift(&bound.scaled_errors(y.row(row)))).collect()
    }
}
