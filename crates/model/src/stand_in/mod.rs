//! The stand-in stage: `n = x / sqrt(mean(x²) + 1e-6)`, `y = x + (silu(n·gate) * (n·up))·down`.

mod emulate;
mod exact;
mod product;
mod weights;

use std::ops::Range;

pub(crate) use weights::WEIGHT_STEPS;
pub use weights::Weights;

use crate::{Arithmetic, Block, Bound, Class, Exceedance, Matrix, Measurement, RowBound};

/// Added to a row's mean square.
const EPSILON: f64 = 1e-6;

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

    fn rows_of<'a>(&self, x: &'a Matrix) -> impl Iterator<Item = &'a [f32]> + use<'a> {
        assert_eq!(x.width(), self.width(), "the input must be as wide as the block");
        x.values().chunks_exact(x.width())
    }

    fn row_bound(&self, x: &[f32], class: Class) -> RowBound {
        let mut x = x.to_vec();
        class.round(&mut x);
        let reference = exact::output(&self.weights, &x);
        let size = reference.iter().zip(&x).map(|(y, x)| y * y + 4.0 * (y - f64::from(*x)).powi(2));
        let factor = if class.operand() == class.running_sum() { 25.0 } else { 2.2 };
        let factor = if class == Class::Tf32 { 6.0 } else { factor };
        let radius = factor * class.operand().roundoff() * size.sum::<f64>().sqrt() + 1e-6;
        RowBound { reference, radius }
    }
}

impl Block for StandIn {
    fn width(&self) -> usize {
        self.weights.width()
    }

    fn run(&self, x: &Matrix, arithmetic: &Arithmetic) -> Matrix {
        assert_eq!(x.width(), self.width(), "the input must be as wide as the block");
        emulate::run(&self.weights, x, arithmetic)
    }

    fn reference(&self, x: &Matrix) -> Matrix {
        let rows = self.rows_of(x).flat_map(|row| exact::output(&self.weights, row));
        Matrix::new(x.width(), rows.map(|y| y as f32).collect()).expect("the input's shape")
    }

    fn bound(&self, x: &Matrix, class: Class) -> Bound {
        Bound { rows: self.rows_of(x).map(|row| self.row_bound(row, class)).collect() }
    }

    fn measure(&self, x: &Matrix, y: &Matrix, class: Class) -> Measurement {
        let bound = self.bound(x, class);
        let drifts = bound.drift(y);
        let worst_row = (0..x.rows()).max_by(|a, b| drifts[*a].total_cmp(&drifts[*b])).unwrap_or(0);
        let drift = drifts[worst_row];
        let mut error = Matrix::zeros(x.rows(), x.width());
        for (row, bound) in bound.rows.iter().enumerate().filter(|(row, _)| drifts[*row] < 1e6) {
            for ((e, y), exact) in
                error.row_mut(row).iter_mut().zip(y.row(row)).zip(&bound.reference)
            {
                *e = ((f64::from(*y) - exact) / bound.radius) as f32;
            }
        }
        let level = (error.values().iter().map(|e| e * e).sum::<f32>() / x.rows() as f32).sqrt();
        let beyond = (drift > 1.0).then_some(Exceedance { row: worst_row, drift });
        Measurement { beyond, level, worst_row, error }
    }

    fn rows_needed(&self, row: usize) -> Range<usize> {
        row..row + 1
    }

    fn with_weight_bits(&self, bits: u32) -> Box<dyn Block> {
        Box::new(Self::new(self.weights.quantised(bits)))
    }
}
