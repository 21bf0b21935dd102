//! The stand-in stage: `n = x / sqrt(mean(x²) + 1e-6)`, `y = x + (silu(n·gate) * (n·up))·down`.
//!
//! Its reference and its calibration are those of any [`Transformer`]. It departs in two ways: its
//! rows stand alone, and a row that the usual error does not clear meets the [`Reach`], not shadows.

mod emulate;
mod product;
mod reach;
mod slope;
mod weights;

use std::{ops::Range, sync::OnceLock};

use itertools::izip;
use multiversion::multiversion;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
pub(crate) use reach::Reach;
pub use slope::Slope;
pub(crate) use weights::WEIGHT_STEPS;
pub use weights::Weights;

use crate::{
    Arithmetic, Block, Bound, Class, Forecast, Hit, Matrix, Measurement, RowBound, lanes,
    language::{self, Cache, Calibration, Channels, Exact, Layers, Machine, Op, Transformer},
};

/// The calibration's rows are so small that the usual error is the branch's, and not the residual's.
const CALIBRATION_SIZE: f32 = 1.0 / 256.0;
const CALIBRATION_ROWS: usize = 256;
/// The share of a row's whole allowance that one value may use.
const SINGLE_VALUE_SHARE: f32 = 0.5;
/// A row that errs by more is measured against the reach, though it may be inside without. Else
/// neighbours that share a hard input would pass for colluders.
const LOUD: f32 = 0.6;
/// No error this small counts, so it does not matter whether a machine flushes `f32` denormals.
const SMALLEST_LIMIT: f32 = 1e-15;
/// A scaled error is reported as at most this, which keeps sums of them finite.
const LARGEST_ERROR: f32 = 1e3;

/// A gated feed-forward block with a residual connection. Rows do not affect each other.
pub struct StandIn {
    weights: Weights,
    layers: OnceLock<Layers>,
    /// With the usual length of the vector of hidden units.
    calibrated: OnceLock<(Transformer, f32)>,
}

/// The machine of the reference, noting what each row has on its way.
#[derive(Default)]
struct Trace {
    /// The number of hidden units, and of the products begun.
    units: usize,
    products: usize,
    /// The length of the vector of hidden units.
    hidden: Vec<f32>,
    /// What the block adds to its input.
    branches: Vec<f32>,
}

impl StandIn {
    /// Prepares nothing until it is needed.
    pub fn new(weights: Weights) -> Self {
        Self { weights, layers: OnceLock::new(), calibrated: OnceLock::new() }
    }

    /// Its weights.
    pub fn weights(&self) -> &Weights {
        &self.weights
    }

    fn layers(&self) -> &Layers {
        self.layers.get_or_init(|| language::stand_in::layers(&self.weights))
    }

    /// The same in every process, so no file need hold it.
    fn calibrated(&self) -> &(Transformer, f32) {
        self.calibrated.get_or_init(|| {
            let mut rng = ChaCha8Rng::seed_from_u64(0);
            let mut x = Matrix::zeros(CALIBRATION_ROWS, self.width());
            // The sum of three uniform numbers is nearly normal, and has the same bits everywhere.
            let mut normal = || (0..3).map(|_| rng.random_range(-1.0..1.0f32)).sum::<f32>();
            x.values_mut().fill_with(|| CALIBRATION_SIZE * normal());
            Class::Bf16.round(x.values_mut());
            let (measured, _) = Calibration::measure(self.layers(), &x).expect("finite weights");
            // Users' rows are of size 1.
            let [first_row, deviation] = [&measured.first_row, &measured.deviation]
                .map(|small| Channels(small.0.iter().map(|it| it / CALIBRATION_SIZE).collect()));
            let calibration = Calibration { first_row, deviation, ..measured };
            let lengths = self.trace(&x).hidden.into_iter().sum::<f32>();
            let usual = (lengths / CALIBRATION_ROWS as f32).max(f32::MIN_POSITIVE);
            (Transformer::new(self.layers().clone(), calibration), usual)
        })
    }

    fn trace(&self, x: &Matrix) -> Trace {
        let mut trace = Trace { units: self.weights.hidden(), ..Trace::default() };
        self.layers().forward(x, &mut Cache::default(), &mut trace);
        trace
    }

    /// What the usual error allows each row, for the input as the class stores it.
    fn usual_bounds(&self, x: &Matrix, class: Class) -> Vec<RowBound> {
        let width = self.width();
        let stored = Matrix::new(width, stored(x.values(), class)).expect("the input's shape");
        let (stage, usual_hidden) = self.calibrated();
        // No pool gives it `q8`, whose operands have as many bits as `bf16`.
        let like = if class == Class::Q8 { Class::Bf16 } else { class };
        let usual = &stage.calibration().usual_error[&like].0;
        let Trace { hidden, branches, .. } = self.trace(&stored);
        let rows = izip!(stored.values().chunks(width), branches.chunks(width), hidden);
        let bounds = rows.map(|(x, branch, hidden)| RowBound {
            reference: joined(x, branch),
            scales: scales(x, branch, usual, hidden / usual_hidden, class),
            reach: None,
            may_overflow: false,
        });
        bounds.collect()
    }
}

/// `x` as the class stores it. Where that overflows, only a finer machine has a result.
fn stored(x: &[f32], class: Class) -> Vec<f32> {
    let mut rounded = x.to_vec();
    class.round(&mut rounded);
    izip!(rounded, x).map(|(rounded, x)| if rounded.is_finite() { rounded } else { *x }).collect()
}

/// Not rounded to `f32`, since on a large row that rounding is all of an honest `fp32` error.
fn joined(x: &[f32], branch: &[f32]) -> Vec<f64> {
    izip!(x, branch).map(|(x, branch)| f64::from(*x) + f64::from(*branch)).collect()
}

/// A value may err by some roundoffs of its own size, and by some times the usual error, which
/// has the `share` in this row that its hidden units have. Promise 2 caps both multiples.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn scales(x: &[f32], branch: &[f32], usual: &[f32], share: f32, class: Class) -> Vec<f32> {
    // A shadow rounds each sum once, but a real running sum errs more the longer it is.
    let of_sums = (0.5 + x.len() as f32 / 512.0).sqrt();
    let (roundoffs, times) = match class {
        Class::Fp16 | Class::Bf16 | Class::Q8 => (1.3, 3.4),
        Class::Fp16Acc16 => (5.0, 13.5 * of_sums),
        Class::Tf32 => (7.4, 9.0),
        Class::Fp32 | Class::Exact => (7.4, 14.0 * of_sums),
    };
    let of_own = roundoffs * class.stored().roundoff() as f32;
    let of_usual = times * share;
    let root = root(x.len());
    let mut scales = usual.to_vec();
    for (scale, x, branch) in izip!(&mut scales, x, branch) {
        let (own, usual) = (of_own * (x + branch).abs(), of_usual * *scale);
        // The square of a huge value would overflow, and its own rounding is all that matters.
        let both = if own < 1e18 { (own * own + usual * usual).sqrt() } else { own };
        *scale = 1.0 / ((both + SMALLEST_LIMIT) * root);
    }
    scales
}

/// The norm of so many errors of size 1. That of fewer than 256 strays further, and is given room.
fn root(width: usize) -> f32 {
    let root = (width as f32).sqrt();
    root.max(0.8 * root + 3.2)
}

/// The larger of two tests: of the norm of a row's scaled errors, and of its largest.
fn usual_drift(errors: &[f32]) -> f32 {
    let whole = lanes::dot(errors, errors).sqrt();
    let single = lanes::largest_size(errors) / SINGLE_VALUE_SHARE;
    if whole.is_nan() { f32::INFINITY } else { whole.max(single) }
}

impl Machine for Trace {
    fn alter(&mut self, result: Op, values: &mut [f32]) {
        if let Op::Operand(_) = result {
            self.products += 1;
            // These change nothing that counts, and a processor is slow with denormals.
            values.iter_mut().for_each(|it| *it = if it.abs() < 1e-30 { 0.0 } else { *it });
        }
        match (result, self.products % 3) {
            (Op::Operand(_), 0) => {
                self.hidden.extend(values.chunks(self.units).map(|it| lanes::dot(it, it).sqrt()));
            }
            (Op::Product, 0) => self.branches.extend_from_slice(values),
            _ => {}
        }
    }
}

impl Block for StandIn {
    fn width(&self) -> usize {
        self.weights.width()
    }

    fn transformer(&self) -> &Transformer {
        &self.calibrated().0
    }

    fn run(&self, x: &Matrix, arithmetic: &Arithmetic) -> Matrix {
        if arithmetic.class == Class::Exact {
            return self.reference(x);
        }
        assert_eq!(x.width(), self.width(), "the input must be as wide as the block");
        emulate::run(&self.weights, x, arithmetic)
    }

    fn reference(&self, x: &Matrix) -> Matrix {
        self.layers().forward(x, &mut Cache::default(), &mut Exact)
    }

    fn bound(&self, x: &Matrix, class: Class) -> Bound {
        let class = class.or_fp32();
        let mut rows = self.usual_bounds(x, class);
        for (row, bound) in rows.iter_mut().enumerate() {
            bound.reach = Some(Reach::new(self, x.row(row), &bound.reference, class));
        }
        Bound { rows, others: Vec::new(), is_session: false }
    }

    fn measure(&self, x: &Matrix, y: &Matrix, class: Class) -> Measurement {
        if class == Class::Exact {
            return Measurement::exact(&self.reference(x), y);
        }
        let mut error = Matrix::zeros(x.rows(), x.width());
        if y.shape() != x.shape() {
            return Measurement::new(error, Some(Hit { row: 0, drift: f32::INFINITY }));
        }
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
                let reach = Reach::new(self, x.row(row), &bounds[row].reference, class);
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

    fn forecast(&self, x: &Matrix, class: Class) -> Forecast {
        // A row that overflows the class has no forecast.
        let mut stored = x.clone();
        class.round(stored.values_mut());
        let bounds = self.usual_bounds(&stored, class.or_fp32());
        let output = bounds.iter().flat_map(RowBound::reference).map(|y| *y as f32).collect();
        let [output, limits] = [output, bounds.iter().flat_map(RowBound::limits).collect()]
            .map(|values| Matrix::new(x.width(), values).expect("the input's shape"));
        Forecast { output, limits }
    }

    fn prepare(&self) {
        self.calibrated();
    }

    fn rows_needed(&self, row: usize) -> Range<usize> {
        row..row + 1
    }

    fn with_weight_bits(&self, bits: u32) -> Box<dyn Block> {
        Box::new(Self::new(self.weights.quantised(bits)))
    }
}
