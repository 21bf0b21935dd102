//! A transformer's stage as a [`Block`]: its reference, and its noise bound.
//! See `docs/noise-bound.md`.
//!
//! Invariants:
//! - A further shadow can only widen a row's bound. So an audit stops once no row is loud, and
//!   finds a hit where the whole bound does, with the same drift.
//! - Whatever the output, an audit computes at most [`PASSES_MAX`] times the session's rows.
//! - A row's bound depends only on the seed and the rows up to it, but for the excuse of overflow.

use std::{sync::Arc, thread};

use hearthmesh_model::{
    Class, Matrix, Model,
    language::{Cache, Calibration, Layers},
};

use crate::{
    Angles, Block, Bound, Hit, Measurement, RowBound,
    bound::{MEAN_SHARE, with_running_mean},
    calibration::{self, Peak, norms, weighed_errors},
    shadow::{Shadow, times_noise},
};

const SHADOWS: usize = 14;
/// The most by which a sensitive row's bound is widened.
const WIDEST: f32 = 4.0;
/// Most cheats show in the first rows. So a doubt in this first part of a session is settled there.
const FIRST_PART: usize = 8;
/// The reference, and then the stepped angles and each shadow over the first part and the whole.
pub const PASSES_MAX: usize = 1 + (1 + SHADOWS) + (1 + SHADOWS).div_ceil(FIRST_PART);
/// A drift above this gets shadows, though it is inside without, so that it is not read as louder than it is.
const LOUD: f32 = 0.6;

/// A scaled error is reported as at most this, which keeps sums of them finite.
const LARGEST_ERROR: f32 = 1e3;

/// One stage of a language model. `x` is always a whole session, from position 0. Cheap to clone.
#[derive(Clone)]
pub struct Transformer {
    layers: Arc<Layers>,
    calibration: Arc<Calibration>,
    seed: u64,
    /// The seed of the volunteer's dither. A recording has none, so each shadow tosses its own coins.
    dither: Option<u64>,
}

/// The bound on one session, as far as the shadows so far have widened it.
struct Allowance {
    class: Class,
    reference: Matrix,
    /// The first rows of what [`Angles::Stepped`] gives. A row may lie around that instead.
    stepped: Option<Matrix>,
    /// Times these, a row's usual error has a norm of 1.
    weights: Matrix,
    /// For each row, the largest such norm of any shadow's error, and at least 1.
    noise: Vec<f32>,
    may_overflow: bool,
}

/// What a row may err by, if its shadows err by `noise` at most. Both are in usual errors.
fn limit(class: Class, noise: f32) -> f32 {
    // Above this a row errs in few directions, or is about to tip over, so its error has a long tail
    // that a dozen shadows miss. In `fp32`, angles bring most late rows near it.
    let sensitive = noise / if class == Class::Fp32 { 2.0 } else { 1.4 };
    times_noise(class) * noise * (sensitive * sensitive).clamp(1.0, WIDEST)
}

impl Transformer {
    /// Its shadows have the seed 0.
    pub fn new(layers: Arc<Layers>, calibration: Arc<Calibration>) -> Self {
        Self { layers, calibration, seed: 0, dither: None }
    }

    /// The stage at `position` of a language `model`. Panics if its file cannot be read.
    pub(crate) fn of(model: &Model, position: usize) -> Self {
        let language = model.language().expect("a language model");
        let layers = language.layers(position).expect("a stage's file").clone();
        Self::new(layers, language.manifest().calibration[position].clone())
    }

    /// The same stage with other shadows.
    pub fn with_seed(&self, seed: u64) -> Self {
        Self { seed, ..self.clone() }
    }

    /// The same stage with shadows that share a volunteer's dither.
    pub fn with_dither(&self, seed: u64) -> Self {
        Self { dither: Some(seed), ..self.clone() }
    }

    /// If each value errs by its limit, with random signs, the drift is about 1. For any rows from
    /// `position` whose input and rough output are known, at no cost.
    /// Shadows may widen the bound of a row beyond this, and never narrow it.
    pub fn least_limits(&self, position: usize, x: &Matrix, y: &Matrix, class: Class) -> Matrix {
        let mut limits = calibration::weights(&self.calibration, position, x, y, class.or_fp32());
        let root = (self.width() as f32).sqrt();
        limits.values_mut().iter_mut().for_each(|it| *it = limit(class, 1.0) / (*it * root));
        limits
    }

    fn allowance(&self, x: &Matrix, class: Class) -> Allowance {
        let mut peak = Peak::default();
        let mut reference = self.layers.forward(x, &mut Cache::default(), &mut peak);
        let (mut weights, mut finite) =
            (calibration::weights(&self.calibration, 0, x, &reference, class), true);
        // Where the input is not finite, nothing is wrong.
        for (exact, weight) in reference.values_mut().iter_mut().zip(weights.values_mut()) {
            if !exact.is_finite() {
                (*exact, *weight, finite) = (0.0, 0.0, false);
            }
        }
        // One row's infinity reaches all others, the earlier too: masks multiply it by zero.
        let may_overflow = !finite || class.may_overflow(peak.size());
        let noise = vec![1.0; x.rows()];
        Allowance { class, reference, stepped: None, weights, noise, may_overflow }
    }

    /// The noise that shadow number `index` has in the rows of `x`.
    fn noise_of(&self, index: usize, allowance: &Allowance, x: &Matrix) -> Vec<f32> {
        let mut shadow = Shadow::numbered(allowance.class, self.seed, index);
        let y = shadow.run(&self.layers, x, self.dither);
        let noise = norms(&weighed_errors(&y, &allowance.reference, &allowance.weights));
        noise.into_iter().map(|noise| noise / shadow.gain()).collect()
    }

    /// These angles err too much for a twin to have them: it would widen every late row's bound.
    fn stepped(&self, x: &Matrix) -> Option<Matrix> {
        (self.calibration.angle_error > 0.0)
            .then(|| self.layers.forward(x, &mut Cache::default(), &mut Angles::Stepped))
    }

    /// [`Block::measure`], and how many rows that computed besides the reference's.
    pub fn audit(&self, x: &Matrix, y: &Matrix, class: Class) -> (Measurement, usize) {
        if let Some(measured) = Measurement::without_bound(self, [x, y], class) {
            return (measured, 0);
        }
        let (mut allowance, mut computed) = (self.allowance(x, class), 0);
        let (mut drifts, mut beyond) = (allowance.drifts(y), None);
        let first = drifts.iter().position(|drift| *drift > 1.0).map(|row| (row + 1, 1.0));
        let first = first.filter(|(rows, _)| rows * FIRST_PART <= x.rows());
        for (part, limit) in first.into_iter().chain([(x.rows(), LOUD)]) {
            for index in 0..SHADOWS {
                let Some(last) = drifts[..part].iter().rposition(|it| *it > limit) else { break };
                let x = x.slice(0..last + 1);
                // The first shadow clears most hops. In a coarser class only a steered one needs this.
                if index == if class == Class::Fp32 { 1 } else { SHADOWS - 1 }
                    && let Some(stepped) = self.stepped(&x)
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
        (allowance.sum_up(y, beyond), computed)
    }
}

impl Allowance {
    fn sum_up(self, y: &Matrix, beyond: Option<Hit>) -> Measurement {
        let measured = Measurement::new(self.scaled_errors(y), beyond);
        // Where it overflowed, the allowance has changed it.
        let reference = (!self.may_overflow).then_some(self.reference);
        Measurement { mean_limit: MEAN_SHARE, reference, ..measured }
    }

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

impl Block for Transformer {
    fn layers(&self) -> &Arc<Layers> {
        &self.layers
    }

    fn calibration(&self) -> &Arc<Calibration> {
        &self.calibration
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
        allowance.stepped = self.stepped(x);
        let around = |nth| (0..x.rows()).filter_map(|row| allowance.around(row).nth(nth)).collect();
        Bound::of_session(around(0), around(1))
    }

    fn measure(&self, x: &Matrix, y: &Matrix, class: Class) -> Measurement {
        self.audit(x, y, class).0
    }

    fn most_drifts(&self, position: usize, [x, y, exact]: [&Matrix; 3], class: Class) -> Vec<f32> {
        let weights = calibration::weights(&self.calibration, position, x, exact, class);
        norms(&weighed_errors(y, exact, &weights)).iter().map(|it| it / limit(class, 1.0)).collect()
    }

    fn seeded(&self, seed: u64, dither: u64) -> Option<Arc<dyn Block>> {
        Some(Arc::new(self.with_seed(seed).with_dither(dither)))
    }
}
