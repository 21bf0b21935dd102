//! What is usual for a stage, measured on one session when the model is split.
//!
//! The usual error weighs the channels, clears rows without the cost of shadows, and says which
//! rows are sensitive.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    thread::{self, ScopedJoinHandle},
};

use hearthmesh_model::{
    Class, Matrix, ModelError, Seal, lanes,
    language::{Attention, Cache, Calibration, Channels, Exact, Layers, Machine, Op},
};
use multiversion::multiversion;

use crate::shadow::Shadow;

/// No channel's usual error is taken to be below this share of the median channel's.
const FLOOR: f32 = 0.5;
/// Where the error of angles is measured.
const LATE_POSITION: usize = 3_000;

/// The machine of the reference, noting the largest size of any value.
/// Its helpers share the bits of that size, whose order is that of the sizes.
#[derive(Clone, Default)]
pub(super) struct Peak(Arc<AtomicU32>);

impl Peak {
    pub fn size(&self) -> f32 {
        f32::from_bits(self.0.load(Relaxed))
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
        let size = times * largest_size(values);
        if size > self.size() {
            self.0.fetch_max(size.to_bits(), Relaxed);
        }
    }

    fn helper(&self) -> Option<Box<dyn Machine + Send>> {
        Some(Box::new(self.clone()))
    }
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn largest_size(values: &[f32]) -> f32 {
    lanes::largest_size(values)
}

/// The reference, with the errors that a shadow's angles have from [`LATE_POSITION`] on.
struct LateAngles;

impl Machine for LateAngles {
    fn angles(&mut self, position: usize, attention: &Attention) -> Vec<f64> {
        Shadow::engine(Class::Fp32, 1).angles(LATE_POSITION + position, attention)
    }

    fn helper(&self) -> Option<Box<dyn Machine + Send>> {
        Exact.helper()
    }
}

/// Measures `layers` on the input `x`, and gives their exact output too.
pub fn measure(layers: &Layers, x: &Matrix) -> Result<(Calibration, Matrix), ModelError> {
    let (mut peak, classes) = (Peak::default(), layers.architecture().classes());
    let run = |machine: &mut dyn Machine| layers.forward(x, &mut Cache::default(), machine);
    // No pass needs another's result, and all read the same weights at about the same time.
    let (exact, late, shadows) = thread::scope(|scope| {
        let each = |class| scope.spawn(move || Shadow::engine(class, 0).run(layers, x, None));
        let shadows: Vec<_> = classes.iter().copied().map(each).collect();
        let late = scope.spawn(|| run(&mut LateAngles));
        let end = |pass: ScopedJoinHandle<Matrix>| pass.join().expect("a pass does not panic");
        (run(&mut peak), end(late), shadows.into_iter().map(end).collect::<Vec<_>>())
    });
    if !exact.values().iter().all(|value| value.is_finite()) {
        let layers = &layers.architecture().layers;
        return Err(ModelError::Damaged(format!("layers {layers:?} give no finite result")));
    }
    let usual = |(class, y): (&Class, _)| (*class, usual_error(x, y, &exact, *class));
    let usual_error = classes.iter().zip(shadows).map(usual).collect();
    let [mean, deviation] = x.slice(1..x.rows()).means_and_deviations().map(Channels::new);
    let mut calibration = Calibration {
        usual_error,
        angle_error: 0.0,
        peak: peak.size(),
        first_row: Channels::new(x.row(0).into()),
        mean,
        deviation,
        seal: Seal::default(),
    };
    let weights = weights(&calibration.clone(), 0, x, &exact, Class::Fp32);
    if late != exact {
        let mut sizes = norms(&weighed_errors(&late, &exact, &weights));
        sizes.sort_by(f32::total_cmp);
        calibration.angle_error = sizes[sizes.len() / 2] / LATE_POSITION as f32;
    }
    calibration.assert_intact();
    Ok((calibration, exact))
}

/// For rows from `position` on: times these, the usual error of each has a norm of 1.
pub(super) fn weights(
    calibration: &Calibration,
    position: usize,
    x: &Matrix,
    y: &Matrix,
    class: Class,
) -> Matrix {
    let (usual, root) = (&calibration.usual_error[&class].0, (x.width() as f32).sqrt());
    let angle_error = if class == Class::Fp32 { calibration.angle_error } else { 0.0 };
    let mut weights = y.clone();
    for (row, (_, at)) in (0..x.rows()).zip(x.rewinds.places()) {
        let growth = (angle_error * (position + at) as f32).max(1.0);
        let errors = own_errors(x.row(row), y.row(row), class).zip(usual);
        for (weight, (own, usual)) in weights.row_mut(row).iter_mut().zip(errors) {
            *weight = 1.0 / ((own + usual) * root * growth);
        }
    }
    calibration.assert_intact();
    weights
}

fn usual_error(x: &Matrix, shadow: Matrix, exact: &Matrix, class: Class) -> Channels {
    let mut errors = shadow;
    for row in 0..x.rows() {
        // What a value's own size explains is allowed for apart, row by row.
        let own = own_errors(x.row(row), exact.row(row), class);
        for ((y, exact), own) in errors.row_mut(row).iter_mut().zip(exact.row(row)).zip(own) {
            *y = ((*y - exact).abs() - own).max(0.0);
        }
    }
    // Mean sizes, which a few wild rows move less than they move mean squares.
    let usual = by_channel(&errors, |_, error| error * 1.25);
    let mut sorted = usual.clone();
    sorted.sort_by(f32::total_cmp);
    let floor = (FLOOR * sorted[sorted.len() / 2]).max(1e-18);
    Channels::new(usual.into_iter().map(|error| error.max(floor)).collect())
}

/// The mean of `term` in each channel, over all rows but the first.
fn by_channel(matrix: &Matrix, term: impl Fn(usize, f32) -> f32) -> Vec<f32> {
    let sum = |at| (1..matrix.rows()).map(|row| term(at, matrix.row(row)[at])).sum::<f32>();
    (0..matrix.width()).map(|channel| sum(channel) / (matrix.rows() - 1) as f32).collect()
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
fn own_errors(x: &[f32], y: &[f32], class: Class) -> impl Iterator<Item = f32> {
    let roundoff = class.element().roundoff() as f32;
    x.iter().zip(y).map(move |(x, y)| 0.5 * roundoff * x.abs().max(y.abs()))
}
