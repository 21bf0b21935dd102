//! The auditor's hot path: the block in integer arithmetic, with a bound on its own error.
//!
//! Invariant: a row is cleared only if its drift, plus the most that this pass's own error can be
//! on any input, is inside the row's first envelope. Nothing is ever blamed from here.

mod gain;
mod kernel;
mod limbs;
mod row;

use std::cell::RefCell;

use kernel::Packed;
use limbs::Precision;
use multiversion::multiversion;
use row::{Row, Work};

use super::{
    Weights,
    estimate::{Estimator, Norms},
};
use crate::{Class, Forecast, Matrix};

/// Rows in flight: enough to hide the fetching of weights, few enough to stay in the second cache.
const BATCH_ROWS: usize = 24;

/// One stage's weights as bytes.
pub(super) struct FirstPass {
    hidden: usize,
    gate_and_up: Packed,
    down: Packed,
    /// Upper bounds on the spectral norms.
    gate_and_up_gain: f32,
    down_gain: f32,
}

#[derive(Default)]
struct Scratch {
    rows: [Row; BATCH_ROWS],
    work: Work,
}

thread_local! {
    /// Fresh memory for each hop would cost more in page faults than the arithmetic does.
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

/// What to do with each row's result.
enum Goal<'a> {
    Screen { y: &'a Matrix, errors: &'a mut Matrix, doubtful: &'a mut Vec<usize> },
    Forecast(&'a mut Forecast),
}

/// What all rows of one run have in common.
struct Job<'a> {
    pass: &'a FirstPass,
    norms: &'a Norms,
    estimator: Estimator<'a>,
    class: Class,
    precision: Precision,
}

impl FirstPass {
    pub(super) fn new(weights: &Weights) -> Option<Self> {
        let [gate, up, down] = weights.matrices();
        let (width, hidden) = (weights.width(), weights.hidden());
        Some(Self {
            hidden,
            gate_and_up: Packed::new(&[gate, up], width)?,
            down: Packed::new(&[down], hidden)?,
            gate_and_up_gain: gain::gain(&[gate, up], width),
            down_gain: gain::gain(&[down], hidden),
        })
    }

    /// The scaled errors of `y`, and the rows that are not cleared, whose errors may be anything.
    pub(super) fn screen(
        &self,
        norms: &Norms,
        x: &Matrix,
        y: &Matrix,
        class: Class,
    ) -> (Matrix, Vec<usize>) {
        let (mut errors, mut left) = (y.clone(), (0..x.rows()).collect::<Vec<_>>());
        for &precision in precisions(class) {
            let mut doubtful = Vec::new();
            let goal = Goal::Screen { y, errors: &mut errors, doubtful: &mut doubtful };
            self.run(norms, (class, precision), x, &left, goal);
            left = doubtful;
        }
        (errors, left)
    }

    pub(super) fn forecast(&self, norms: &Norms, x: &Matrix, class: Class) -> Forecast {
        let mut forecast = Forecast { output: x.clone(), limits: x.clone() };
        let rows: Vec<usize> = (0..x.rows()).collect();
        self.run(norms, (class, precisions(class)[0]), x, &rows, Goal::Forecast(&mut forecast));
        forecast
    }

    fn run(
        &self,
        norms: &Norms,
        (class, precision): (Class, Precision),
        x: &Matrix,
        rows: &[usize],
        mut goal: Goal,
    ) {
        if rows.is_empty() {
            return;
        }
        let estimator = Estimator::new(norms, class);
        let job = Job { pass: self, norms, estimator, class, precision };
        for batch in rows.chunks(rows.len().div_ceil(rows.len().div_ceil(BATCH_ROWS))) {
            SCRATCH.with_borrow_mut(|scratch| run_batch(&job, x, batch, scratch, &mut goal));
        }
    }
}

/// Each takes the rows that the one before it could not clear.
fn precisions(class: Class) -> &'static [Precision] {
    if class == Class::Fp32 { &[Precision::Fine] } else { &[Precision::Coarse, Precision::Fine] }
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2+fma"))]
fn run_batch(job: &Job, x: &Matrix, batch: &[usize], scratch: &mut Scratch, goal: &mut Goal) {
    let Scratch { rows, work } = scratch;
    work.inputs.clear();
    for (row, at) in rows.iter_mut().zip(batch) {
        row.begin(job, x.row(*at), work);
    }
    work.inputs.multiply(&job.pass.gate_and_up);
    work.hidden.clear();
    for (index, row) in rows[..batch.len()].iter_mut().enumerate() {
        row.activate(job, index, work);
    }
    work.hidden.multiply(&job.pass.down);
    for (index, (row, &at)) in rows.iter().zip(batch).enumerate() {
        row.end(job, index, work);
        match goal {
            Goal::Screen { y, errors, doubtful } => {
                if !row.clears(job, work, y.row(at), errors.row_mut(at)) {
                    doubtful.push(at);
                }
            }
            Goal::Forecast(Forecast { output, limits }) => {
                row.forecast(work, output.row_mut(at), limits.row_mut(at));
            }
        }
    }
}
