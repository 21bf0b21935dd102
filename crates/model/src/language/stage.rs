//! A transformer's stage as a [`Block`]: its reference, and its noise bound.
//! See `docs/noise-bound.md`.
//!
//! Invariants:
//! - A further shadow can only widen a row's bound. So an audit stops once no row is loud, and
//!   finds a hit where the whole bound does, with the same drift.
//! - Whatever the output, an audit computes at most [`PASSES_MAX`] times the session's rows.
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
    shadow::{ROUNDING_ALL, Shadow, SteppedAngles},
};
use crate::{
    Arithmetic, Block, Bound, Class, Forecast, Hit, Matrix, Measurement, RowBound,
    bound::{MEAN_SHARE, with_running_mean},
    lanes,
};

const SHADOWS: usize = ROUNDING_ALL + 2;
/// The most by which a sensitive row's bound is widened.
const WIDEST: f32 = 4.0;
/// Most cheats show in the first rows. So a doubt in this first part of a session is settled there.
const FIRST_PART: usize = 8;
/// The reference, and then the stepped angles and each shadow over the first part and the whole.
pub const PASSES_MAX: usize = 1 + (1 + SHADOWS) + (1 + SHADOWS).div_ceil(FIRST_PART);
/// The judge takes a drift above this for a sign. So it gets shadows, though it is inside without.
const LOUD: f32 = 0.6;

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

impl Peak {
    pub fn may_overflow(&self, class: Class) -> bool {
        self.0 > NEAR_OVERFLOW * class.stored().largest()
    }
}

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
    class: Class,
    reference: Matrix,
    /// The first rows of what [`SteppedAngles`] gives. A row may lie around that instead.
    stepped: Option<Matrix>,
    /// Times these, a row's usual error has a norm of 1.
    weights: Matrix,
    /// For each row, the largest such norm of any shadow's error, and at least 1.
    noise: Vec<f32>,
    may_overflow: bool,
}

/// What a row may err by, if its shadows err by `noise` at most. Both are in usual errors.
fn limit(class: Class, noise: f32) -> f32 {
    // Engines of 16 bits round at fewer places than shadows do, and the bound is tight for them too.
    let times = if matches!(class, Class::Fp16 | Class::Bf16) { 3.2 } else { 4.0 };
    // Above this a row errs in few directions, or is about to tip over, so its error has a long tail
    // that a dozen shadows miss. In `fp32`, angles bring most late rows near it.
    let sensitive = noise / if class == Class::Fp32 { 2.0 } else { 1.4 };
    times * noise * (sensitive * sensitive).clamp(1.0, WIDEST)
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

    /// The same stage with other shadows.
    pub fn with_seed(&self, seed: u64) -> Self {
        Self { seed, ..self.clone() }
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

    /// [`Forecast::limits`] for any rows from `position` whose input and rough output are known, at
    /// no cost. Shadows may widen the bound of a row beyond this, and never narrow it.
    pub fn least_limits(&self, position: usize, x: &Matrix, y: &Matrix, class: Class) -> Matrix {
        let mut limits = self.calibration.weights(position, x, y, class.or_fp32());
        let root = (self.width() as f32).sqrt();
        limits.values_mut().iter_mut().for_each(|it| *it = limit(class, 1.0) / (*it * root));
        limits
    }

    fn allowance(&self, x: &Matrix, class: Class) -> Allowance {
        let mut peak = Peak::default();
        let mut reference = self.layers.forward(x, &mut Cache::default(), &mut peak);
        let (mut weights, mut finite) = (self.calibration.weights(0, x, &reference, class), true);
        // Where the input is not finite, nothing is wrong.
        for (exact, weight) in reference.values_mut().iter_mut().zip(weights.values_mut()) {
            if !exact.is_finite() {
                (*exact, *weight, finite) = (0.0, 0.0, false);
            }
        }
        // One row's infinity reaches all others, the earlier too: masks multiply it by zero.
        let may_overflow = !finite || peak.may_overflow(class);
        let noise = vec![1.0; x.rows()];
        Allowance { class, reference, stepped: None, weights, noise, may_overflow }
    }

    /// The noise that shadow number `index` has in the rows of `x`.
    fn noise_of(&self, index: usize, allowance: &Allowance, x: &Matrix) -> Vec<f32> {
        let y = Shadow::run(&self.layers, x, allowance.class, self.seed, index);
        norms(&weighed_errors(&y, &allowance.reference, &allowance.weights))
    }

    /// Only `fp32` is fine enough to tell one way of making angles from another.
    fn stepped(&self, x: &Matrix, class: Class) -> Option<Matrix> {
        (class == Class::Fp32 && self.calibration.angle_error > 0.0)
            .then(|| self.layers.forward(x, &mut Cache::default(), &mut SteppedAngles))
    }

    /// [`Block::measure`], and how many rows that computed besides the reference's.
    pub fn audit(&self, x: &Matrix, y: &Matrix, class: Class) -> (Measurement, usize) {
        if class == Class::Exact {
            return (Measurement::exact(&self.reference(x), y), 0);
        }
        if y.shape() != x.shape() {
            let beyond = Some(Hit { row: 0, drift: f32::INFINITY });
            return (Measurement::new(Matrix::zeros(x.rows(), x.width()), beyond), 0);
        }
        let (mut allowance, mut computed) = (self.allowance(x, class), 0);
        let (mut drifts, mut beyond) = (allowance.drifts(y), None);
        let first = drifts.iter().position(|drift| *drift > 1.0).map(|row| (row + 1, 1.0));
        let first = first.filter(|(rows, _)| rows * FIRST_PART <= x.rows());
        for (part, limit) in first.into_iter().chain([(x.rows(), LOUD)]) {
            for index in 0..SHADOWS {
                let Some(last) = drifts[..part].iter().rposition(|it| *it > limit) else { break };
                let x = x.slice(0..last + 1);
                // Not before the first shadow, which clears most hops.
                if index == 1
                    && let Some(stepped) = self.stepped(&x, class)
                {
                    allowance.take_stepped(stepped);
                    computed += x.rows();
                }
                allowance.widen(self.noise_of(index, &allowance, &x));
                (drifts, computed) = (allowance.drifts(y), computed + x.rows());
            }
            if let Some(row) = drifts[..part].iter().position(|drift| *drift > 1.0) {
                beyond = Some(Hit { row, drift: drifts[row] });
                break;
            }
        }
        let error = allowance.scaled_errors(y);
        (Measurement { mean_limit: MEAN_SHARE, ..Measurement::new(error, beyond) }, computed)
    }
}

impl Allowance {
    fn widen(&mut self, by: Vec<f32>) {
        self.noise.iter_mut().zip(by).for_each(|(noise, by)| *noise = noise.max(by));
    }

    fn take_stepped(&mut self, rows: Matrix) {
        if self.stepped.as_ref().is_none_or(|had| had.rows() < rows.rows()) {
            self.stepped = Some(rows);
        }
    }

    fn scales(&self, row: usize) -> impl Iterator<Item = f32> {
        let limit = limit(self.class, self.noise[row]);
        self.weights.row(row).iter().map(move |weight| weight / limit)
    }

    /// The row's bound around the reference, and around the stepped angles' result if it has that.
    fn around(&self, row: usize) -> impl Iterator<Item = RowBound> {
        let centres = [&self.reference].into_iter().chain(&self.stepped);
        centres.filter(move |centre| row < centre.rows()).map(move |centre| {
            RowBound::plain(centre.row(row), self.scales(row).collect(), self.may_overflow)
        })
    }

    fn drifts(&self, y: &Matrix) -> Vec<f32> {
        let drifts = |row| self.around(row).map(move |bound| bound.drift(y.row(row)));
        with_running_mean(
            (0..y.rows()).map(|row| drifts(row).fold(f32::INFINITY, f32::min)).collect(),
        )
    }

    /// What [`Measurement::error`] holds. Each row's is from the nearer of its two centres.
    fn scaled_errors(&self, y: &Matrix) -> Matrix {
        let mut errors = Matrix::zeros(y.rows(), y.width());
        for row in 0..y.rows() {
            let bounds = self.around(row).map(|bound| (bound.drift(y.row(row)), bound));
            let (drift, bound) = bounds.min_by(|a, b| a.0.total_cmp(&b.0)).expect("there is one");
            let values = y.row(row).iter().zip(bound.reference()).zip(self.scales(row));
            for (error, ((y, exact), scale)) in errors.row_mut(row).iter_mut().zip(values) {
                let scaled = if drift == 0.0 { 0.0 } else { (y - *exact as f32) * scale };
                *error = if scaled.is_nan() {
                    LARGEST_ERROR
                } else {
                    scaled.clamp(-LARGEST_ERROR, LARGEST_ERROR)
                };
            }
        }
        errors
    }
}

/// The errors of a session's first rows, times their weights.
pub(super) fn weighed_errors(y: &Matrix, exact: &Matrix, weights: &Matrix) -> Matrix {
    let mut errors = y.clone();
    let exact = exact.values().iter().zip(weights.values());
    for (y, (exact, weight)) in errors.values_mut().iter_mut().zip(exact) {
        *y = if *weight == 0.0 { 0.0 } else { (*y - exact) * weight };
    }
    errors
}

pub(super) fn norms(errors: &Matrix) -> Vec<f32> {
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

    fn transformer(&self) -> &Transformer {
        self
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
        let threads = thread::available_parallelism().map_or(1, usize::from).min(SHADOWS / 2);
        let share = |first| {
            let each = (first..SHADOWS).step_by(threads);
            each.map(|index| self.noise_of(index, &allowance, x)).collect::<Vec<_>>()
        };
        let noise: Vec<_> = thread::scope(|scope| {
            let workers: Vec<_> =
                (0..threads).map(|first| scope.spawn(move || share(first))).collect();
            workers.into_iter().flat_map(|it| it.join().expect("a shadow does not panic")).collect()
        });
        noise.into_iter().for_each(|noise| allowance.widen(noise));
        allowance.stepped = self.stepped(x, class);
        let around = |nth| (0..x.rows()).filter_map(|row| allowance.around(row).nth(nth)).collect();
        Bound::of_session(around(0), around(1))
    }

    fn measure(&self, x: &Matrix, y: &Matrix, class: Class) -> Measurement {
        self.audit(x, y, class).0
    }

    fn forecast(&self, x: &Matrix, class: Class) -> Forecast {
        let output = self.reference(x);
        Forecast { limits: self.least_limits(0, x, &output, class), output }
    }

    fn prepare(&self) {
        self.reference(&Matrix::zeros(1, self.width()));
    }

    fn rows_needed(&self, row: usize) -> Range<usize> {
        0..row + 1
    }

    fn seeded(&self, seed: u64) -> Option<Arc<dyn Block>> {
        Some(Arc::new(self.with_seed(seed)))
    }

    fn with_weight_bits(&self, bits: u32) -> Box<dyn Block> {
        Box::new(Self { layers: Arc::new(self.layers.with_weight_bits(bits)), ..self.clone() })
    }
}
