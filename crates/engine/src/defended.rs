//! What stands between hostile inputs and a backend of the stand-in.
//!
//! Invariants:
//! - The backend sees only rows and batches of sizes that its self-test covered, freshly dithered.
//! - Unless it is `checked`, what it answers is passed on unjudged: a volunteer answers for its backend.
//! - If it is, no output is beyond the noise bound, whatever the backend does.

use std::sync::Arc;

use hearthmesh_model::{Arithmetic, Block, Class, Element, Fusion, Matrix, Tensor};

use super::{Backend, BackendError, Dithered};

/// The largest batch that the self-test tries.
pub(super) const BATCH_ROWS_MAX: usize = 256;

/// The rows that a backend can be trusted with.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Coverage {
    /// The least root mean square of a row.
    pub least: f64,
    /// The largest.
    pub most: f64,
    /// Whether each hop must be audited before it is signed, as some rows of usual size defeat it.
    pub checked: bool,
}

impl Coverage {
    /// For a backend that was not tested. The built-in kernels pass in more than this.
    pub const ASSUMED: Self = Self { least: 1.0 / 4096.0, most: 256.0, checked: false };
}

/// A backend that gets only what it was tested on. The built-in arithmetic computes the rest.
pub struct Defended {
    backend: Dithered,
    block: Arc<dyn Block>,
    coverage: Coverage,
}

impl Defended {
    /// `backend` computes `block`, and has `coverage` in `class`.
    pub fn new(
        backend: Arc<dyn Backend>,
        block: Arc<dyn Block>,
        class: Class,
        coverage: Coverage,
    ) -> Self {
        Self { backend: Dithered { backend, class }, block, coverage }
    }

    fn compute(&self, x: &Matrix) -> Result<Matrix, BackendError> {
        let Coverage { least, most, .. } = self.coverage;
        let (covered, others): (Vec<_>, Vec<_>) =
            (0..x.rows()).partition(|row| (least..=most).contains(&size(x.row(*row))));
        let mut y = x.clone();
        for rows in covered.chunks(BATCH_ROWS_MAX) {
            let x = Tensor::round(&gather(x, rows), Element::F32);
            scatter(&self.backend.run(&x)?.unpack(), rows, &mut y);
        }
        if !others.is_empty() {
            let noisiest = Arithmetic::noisiest(self.backend.class);
            let fine = Arithmetic {
                block_size: 32,
                fusion: Fusion::Everything,
                truncates: false,
                ..noisiest
            };
            scatter(&self.block.run(&gather(x, &others), &fine), &others, &mut y);
        }
        Ok(y)
    }
}

impl Backend for Defended {
    fn run(&self, input: &Tensor) -> Result<Tensor, BackendError> {
        let (x, class, checked) = (input.unpack(), self.backend.class, self.coverage.checked);
        let y = match self.compute(&x) {
            Ok(y) if checked && self.block.measure(&x, &y, class).beyond.is_some() => {
                self.block.reference(&x)
            }
            // JSON has no way to write what overflows.
            Err(BackendError::BadAnswer(_)) if checked => self.block.reference(&x),
            y => y?,
        };
        Ok(Tensor::pack(&y))
    }
}

fn gather(from: &Matrix, rows: &[usize]) -> Matrix {
    let rows: Vec<_> = rows.iter().map(|row| from.row(*row)).collect();
    Matrix::new(from.width(), rows.concat()).expect("whole rows")
}

fn scatter(from: &Matrix, rows: &[usize], to: &mut Matrix) {
    rows.iter().enumerate().for_each(|(at, row)| to.row_mut(*row).copy_from_slice(from.row(at)));
}

/// A row's root mean square.
pub(super) fn size(row: &[f32]) -> f64 {
    (row.iter().map(|x| f64::from(*x).powi(2)).sum::<f64>() / row.len() as f64).sqrt()
}
