//! A transformer's stage as a [`Block`]: its reference, and its noise bound.
//! See `docs/noise-bound.md`.
//!
//! Invariants:
//! - A further shadow can only widen a row's bound. So an audit stops at the first shadow that
//!   clears the hop, and finds a hit where the whole bound does; a gross one, without all shadows.
//! - A row's bound depends only on the seed and the rows up to it, but for the excuse of overflow.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    ops::Range,
    sync::Arc,
    thread,
};

use rand::Rng;
use rand_distr::StandardNormal;

use super::{
    cache::Cache,
    calibration::Calibration,
    layers::Layers,
    machine::{Exact, Machine, Op},
    shadow::Shadow,
};
use crate::{
    Arithmetic, Block, Bound, Class, Forecast, Hit, Matrix, Measurement, RowBound,
    bound::{MEAN_SHARE, with_running_mean},
    lanes,
};

/// A row is inside the bound if its error is within this multiple of the usual error, or of the
/// error that any of the shadows has in that row.
const TIMES: f32 = 4.5;
/// So many, because a row may tip over at a noise that is rare.
const SHADOWS: usize = 48;
/// An audit takes a drift above the first of these for a hit after only that many shadows.
const GROSS: f32 = 4.0;
const SHADOWS_IF_GROSS: usize = 12;
/// A hop that uses this share of what its mean may be gets a shadow, though it is inside without.
const LOUD: f32 = 0.55;

/// A value above this share of the largest finite one may overflow, since it has errors of its own.
const NEAR_OVERFLOW: f32 = 0.8;
/// A scaled error is reported as at most this, which keeps sums of them finite.
const LARGEST_ERROR: f32 = 1e3;

/// One stage of a language model. `x` is always a whole session, from position 0. Cheap to clone.
#[derive(Clone)]
pub struct Transformer {
    layers: Arc<Layers>,
    calibration: Arc<Calibration>,
    seed: u64,
}

/// The machine of the reference, noting the largest size of any value.
#[derive(Default)]
pub(super) struct Peak(pub f32);

impl Machine for Peak {
    fn alter(&mut self, result: Op, values: &mut [f32]) {
        let times = match result {
            Op::Input | Op::Elementwise | Op::Product => 1.0,
            // Some kernels store scores before scaling them, and no head is larger than 256.
            Op::Scores { .. } => 16.0,
            _ => return,
        };
        self.0 = self.0.max(times * lanes::largest_size(values));
    }
}

/// The bound on one session, as far as the shadows so far have widened it.
struct Allowance {
    reference: Matrix,
    /// Times these, a row's usual error has a norm of 1.
    weights: Matrix,
    /// For each row, the largest such norm that is inside the bound.
    limits: Vec<f32>,
    may_overflow: bool,
}

impl Transformer {
    pub(crate) fn new(layers: Layers, calibration: Calibration) -> Self {
        Self { layers: Arc::new(layers), calibration: Arc::new(calibration), seed: 0 }
    }

    /// For running a session step by step.
    pub fn layers(&self) -> &Layers {
        &self.layers
    }

    /// What is usual for this stage.
    pub fn calibration(&self) -> &Calibration {
        &self.calibration
    }

    /// A made-up session whose channels have the sizes that this stage's inputs have.
    pub fn typical_input(&self, rows: usize, rng: &mut impl Rng) -> Matrix {
        let Calibration { first_row, mean, deviation, .. } = &*self.calibration;
        let mut values = first_row.0.clone();
        for (mean, deviation) in (1..rows).flat_map(|_| mean.0.iter().zip(&deviation.0)) {
            values.push(mean + deviation * rng.sample::<f32, _>(StandardNormal));
        }
        Matrix::new(self.width(), values).expect("whole rows")
    }

    /// [`Forecast::limits`] for any rows whose input and rough output are known, at no cost.
    /// Shadows may widen the bound of a row beyond this, and never narrow it.
    pub fn least_limits(&self, x: &Matrix, y: &Matrix, class: Class) -> Matrix {
        let mut limits = self.weights(x, y, class.or_fp32());
        let root = (self.width() as f32).sqrt();
        limits.values_mut().iter_mut().for_each(|it| *it = TIMES / (*it * root));
        limits
    }

    fn weights(&self, x: &Matrix, exact: &Matrix, class: Class) -> Matrix {
        let (usual, root) = (&self.calibration.usual_error[&class].0, (self.width() as f32).sqrt());
        let mut weights = exact.clone();
        for row in 0..x.rows() {
            let errors = own_errors(x.row(row), exact.row(row), class).zip(usual);
            for (weight, (own, usual)) in weights.row_mut(row).iter_mut().zip(errors) {
                *weight = 1.0 / (own + usual) / root;
            }
        }
        weights
    }

    fn allowance(&self, x: &Matrix, class: Class) -> Allowance {
        let mut peak = Peak::default();
        let mut reference = self.layers.forward(x, &mut Cache::default(), &mut peak);
        let (mut weights, mut finite) = (self.weights(x, &reference, class), true);
        // Where the input is not finite, nothing is wrong.
        for (exact, weight) in reference.values_mut().iter_mut().zip(weights.values_mut()) {
            if !exact.is_finite() {
                (*exact, *weight, finite) = (0.0, 0.0, false);
            }
        }
        Allowance {
            reference,
            weights,
            limits: vec![TIMES; x.rows()],
            // One row's infinity reaches all others, the earlier too: masks multiply it by zero.
            may_overflow: !finite || peak.0 > NEAR_OVERFLOW * class.stored().largest(),
        }
    }

    /// The limits that shadow number `index` calls for, in the rows of `x`.
    fn limits_by(&self, index: usize, allowance: &Allowance, x: &Matrix, class: Class) -> Vec<f32> {
        let sizes =
            norms(&allowance.errors(&Shadow::run(&self.layers, x, class, self.seed, index)));
        sizes.into_iter().map(|size| TIMES * size).collect()
    }

    /// [`Block::measure`], and how many shadows that took.
    pub fn audit(&self, x: &Matrix, y: &Matrix, class: Class) -> (Measurement, usize) {
        if class == Class::Exact {
            return (Measurement::exact(&self.reference(x), y), 0);
        }
        if y.shape() != x.shape() {
            let beyond = Some(Hit { row: 0, drift: f32::INFINITY });
            return (Measurement::new(Matrix::zeros(x.rows(), x.width()), beyond), 0);
        }
        let mut allowance = self.allowance(x, class);
        let mut error = allowance.errors(y);
        let sizes = norms(&error);
        // For each shadow, the rows that it has run on.
        let (mut covered, mut passes) = ([0; SHADOWS], 0);
        let beyond = loop {
            let drifts = sizes.iter().zip(&allowance.limits).map(|(size, limit)| size / limit);
            let drifts = with_running_mean(drifts.collect());
            let mut doubtful = (0..x.rows()).filter(|row| drifts[*row] > 1.0);
            let Some(row) = doubtful.next() else { break None };
            let enough = if drifts[row] > GROSS { SHADOWS_IF_GROSS } else { SHADOWS };
            let Some(index) = covered.iter().take(enough).position(|rows| *rows <= row) else {
                break Some(Hit { row, drift: drifts[row] });
            };
            // One shadow clears most honest hops. A cheater's first rows settle its hop, so the
            // others begin with those, and go twice as far each time.
            let all = doubtful.next_back().unwrap_or(row) + 1;
            covered[index] = if index == 0 { all } else { all.min(2 * row + 8) };
            let limits = self.limits_by(index, &allowance, &x.slice(0..covered[index]), class);
            allowance.widen(limits);
            passes += 1;
        };
        // Neighbours that share a hard input would pass for colluders, if no shadow allowed for it.
        let drifts = sizes.iter().zip(&allowance.limits).map(|(size, limit)| size / limit);
        let is_loud = drifts.sum::<f32>() > LOUD * MEAN_SHARE * x.rows() as f32;
        if is_loud && beyond.is_none() && covered[0] < x.rows() {
            allowance.widen(self.limits_by(0, &allowance, x, class));
            passes += 1;
        }
        for (row, limit) in allowance.limits.iter().enumerate() {
            for e in error.row_mut(row) {
                let scaled = (*e / limit).clamp(-LARGEST_ERROR, LARGEST_ERROR);
                *e = if scaled.is_nan() { 0.0 } else { scaled };
            }
        }
        (Measurement { mean_limit: MEAN_SHARE, ..Measurement::new(error, beyond) }, passes)
    }
}

impl Allowance {
    fn widen(&mut self, by: Vec<f32>) {
        self.limits.iter_mut().zip(by).for_each(|(limit, by)| *limit = limit.max(by));
    }

    /// The weighed errors of the session's first rows.
    fn errors(&self, y: &Matrix) -> Matrix {
        let mut errors = y.clone();
        for row in 0..y.rows() {
            let excused = self.may_overflow && y.row(row).iter().any(|y| !y.is_finite());
            let exact = self.reference.row(row).iter().zip(self.weights.row(row));
            for (y, (exact, weight)) in errors.row_mut(row).iter_mut().zip(exact) {
                *y = if excused { 0.0 } else { (*y - exact) * weight };
                *y = if y.is_nan() { f32::INFINITY } else { *y };
            }
        }
        errors
    }
}

fn norms(errors: &Matrix) -> Vec<f32> {
    let rows = errors.values().chunks(errors.width());
    rows.map(|row| lanes::dot(row, row).sqrt()).collect()
}

/// The error that each value of a row has just by being so large, in the input or in the output.
pub(super) fn own_errors(x: &[f32], y: &[f32], class: Class) -> impl Iterator<Item = f32> {
    let roundoff = class.stored().roundoff() as f32;
    x.iter().zip(y).map(move |(x, y)| 0.5 * roundoff * x.abs().max(y.abs()))
}

impl Block for Transformer {
    fn width(&self) -> usize {
        self.layers.architecture().width
    }

    fn run(&self, x: &Matrix, arithmetic: &Arithmetic) -> Matrix {
        if arithmetic.class == Class::Exact {
            return self.reference(x);
        }
        let seed = BuildHasherDefault::<DefaultHasher>::new().hash_one(arithmetic);
        let mut engine = Shadow::engine(arithmetic.class, seed);
        let mut y = self.layers.forward(x, &mut Cache::default(), &mut engine);
        arithmetic.class.round(y.values_mut());
        y
    }

    fn reference(&self, x: &Matrix) -> Matrix {
        self.layers.forward(x, &mut Cache::default(), &mut Exact)
    }

    fn bound(&self, x: &Matrix, class: Class) -> Bound {
        let class = class.or_fp32();
        let mut allowance = self.allowance(x, class);
        // No audit comes here, so it may take several cores.
        let threads = thread::available_parallelism().map_or(1, usize::from).min(8);
        let share = |first| {
            (first..SHADOWS)
                .step_by(threads)
                .map(|index| self.limits_by(index, &allowance, x, class))
                .collect::<Vec<_>>()
        };
        let limits: Vec<_> = thread::scope(|scope| {
            let workers: Vec<_> =
                (0..threads).map(|first| scope.spawn(move || share(first))).collect();
            workers.into_iter().flat_map(|it| it.join().expect("a shadow does not panic")).collect()
        });
        limits.into_iter().for_each(|limits| allowance.widen(limits));
        let Allowance { reference, weights, limits, may_overflow } = allowance;
        let rows = limits.iter().enumerate().map(|(row, limit)| {
            let scales = weights.row(row).iter().map(|weight| weight / limit).collect();
            RowBound::plain(reference.row(row), scales, may_overflow)
        });
        Bound::of_session(rows.collect())
    }

    fn measure(&self, x: &Matrix, y: &Matrix, class: Class) -> Measurement {
        self.audit(x, y, class).0
    }

    fn forecast(&self, x: &Matrix, class: Class) -> Forecast {
        let output = self.reference(x);
        Forecast { limits: self.least_limits(x, &output, class), output }
    }

    fn prepare(&self) {
        self.reference(&Matrix::zeros(1, self.width()));
    }

    fn rows_needed(&self, row: usize) -> Range<usize> {
        0..row + 1
    }

    fn seeded(&self, seed: u64) -> Option<Arc<dyn Block>> {
        Some(Arc::new(Self { seed, ..self.clone() }))
    }

    fn with_weight_bits(&self, bits: u32) -> Box<dyn Block> {
        Box::new(Self { layers: Arc::new(self.layers.with_weight_bits(bits)), ..self.clone() })
    }
}
