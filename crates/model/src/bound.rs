//! The noise bound: how far from the reference an honest row can lie.

use crate::Matrix;

/// The noise bound of one class on one input, row by row.
#[derive(Clone, Debug)]
pub struct Bound {
    pub(crate) rows: Vec<RowBound>,
}

/// The noise bound of one row.
#[derive(Clone, Debug)]
pub struct RowBound {
    pub(crate) reference: Vec<f64>,
    pub(crate) radius: f64,
}

impl Bound {
    /// The bound of each row.
    pub fn rows(&self) -> &[RowBound] {
        &self.rows
    }

    /// The drift of each row of `y`; all infinite if `y` has the wrong shape.
    pub fn drift(&self, y: &Matrix) -> Vec<f32> {
        if y.rows() != self.rows.len() {
            return vec![f32::INFINITY; self.rows.len()];
        }
        self.rows.iter().enumerate().map(|(row, bound)| bound.drift(y.row(row))).collect()
    }
}

impl RowBound {
    /// The exact output, for the input as the class stores it.
    pub fn reference(&self) -> &[f64] {
        &self.reference
    }

    /// The norm of an error, spread over the row, whose drift is 1.
    pub fn radius(&self) -> f64 {
        self.radius
    }

    /// The drift of `y`, as a multiple of this bound. Never NaN.
    pub fn drift(&self, y: &[f32]) -> f32 {
        let errors = y.iter().zip(&self.reference).map(|(y, exact)| f64::from(*y) - exact);
        let drift = errors.map(|e| e * e).sum::<f64>().sqrt() / self.radius;
        if drift.is_nan() || y.len() != self.reference.len() { f32::INFINITY } else { drift as f32 }
    }
}
