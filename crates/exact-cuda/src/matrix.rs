//! A projection on the card, with its matrix in the order in which `kernels/product.cuh` loads it.
//!
//! A strip is 32 rows, and a step 128 columns. For each strip and step there are two tiles, of which
//! lane `4g + t` has group `t` of rows `4g + 2 * tile` and the next. A tile is stored as pieces, each with
//! 16 bytes for every lane. What pads a matrix is multiplied by zeros, or gives sums that nobody reads.

use hearthmesh_exact::{DeviceError, GROUP, Matrix, Precision, Projection, Values};
use rayon::prelude::*;

use crate::{checks::Checks, driver::Buffer};

pub const STRIP: usize = 32;
pub const STEP: usize = 128;
/// The rows that one block multiplies by many lines.
pub const BLOCK_RESULTS: usize = 8 * STRIP;
const LANES: usize = 32;

pub struct CudaProjection {
    pub multipliers: Buffer,
    pub weights: Buffer,
    /// Only W4 has them.
    pub groups: Option<Buffer>,
    /// As [`Matrix::checks`].
    pub checks: Buffer,
    pub scales: Buffer,
    pub biases: Option<Buffer>,
    pub columns: usize,
    pub results: usize,
    /// The bytes of each input value.
    pub lines_per_row: usize,
}

impl CudaProjection {
    pub fn load(checks: &mut Checks, projection: &Projection) -> Result<Self, DeviceError> {
        let (gpu, matrix) = (&checks.gpu, &projection.matrix);
        let (weights, groups) = match &matrix.values {
            Values::W8(values) => {
                let (groups, _) = bytemuck::cast_slice::<i8, u8>(values).as_chunks::<GROUP>();
                let weights = arrange(
                    matrix,
                    |piece, rows| -> [[u8; 4]; 4] {
                        let word = |row: usize, word: usize| {
                            rows[row].map_or([0; 4], |group| groups[group].as_chunks().0[word])
                        };
                        [word(0, piece), word(1, piece), word(0, piece + 4), word(1, piece + 4)]
                    },
                    4,
                );
                (gpu.copy_of(&weights)?, None)
            }
            Values::W4 { codes, groups } => {
                let (codes, _) = codes.as_chunks::<{ GROUP / 2 }>();
                let weights =
                    arrange(matrix, |piece, rows| rows[piece].map_or([0; 16], |at| codes[at]), 2);
                let groups =
                    arrange(matrix, |_, rows| rows.map(|row| row.map_or(0, |at| groups[at].0)), 1);
                (gpu.copy_of(&weights)?, Some(gpu.copy_of(&groups)?))
            }
        };
        Ok(Self {
            checks: gpu.copy_of(&matrix.checks())?,
            multipliers: checks.store(&projection.multipliers, 1)?,
            weights,
            groups,
            scales: checks.store(&matrix.scales, STRIP)?,
            biases: projection.biases.as_ref().map(|it| checks.store(it, STRIP)).transpose()?,
            columns: matrix.columns,
            results: matrix.rows(),
            lines_per_row: match projection.precision {
                Precision::OneByte => 1,
                Precision::TwoBytes => 2,
            },
        })
    }

    pub fn steps(&self) -> usize {
        self.columns.div_ceil(STEP)
    }

    /// The distance between the sums of two lines.
    pub fn stride(&self) -> usize {
        self.results.next_multiple_of(BLOCK_RESULTS)
    }
}

/// All tiles, of so many `pieces`. `share` gives a lane's share of a piece, from the piece's number and
/// the numbers of the lane's two groups, where the matrix has them.
fn arrange<T: Copy + Default + Send>(
    matrix: &Matrix,
    share: impl Fn(usize, [Option<usize>; 2]) -> T + Sync,
    pieces: usize,
) -> Vec<T> {
    let (steps, groups) = (matrix.columns.div_ceil(STEP), matrix.columns / GROUP);
    let tiles = matrix.rows().next_multiple_of(BLOCK_RESULTS) / STRIP * steps * 2;
    let mut arranged = vec![T::default(); tiles * pieces * LANES];
    arranged.par_chunks_mut(pieces * LANES).enumerate().for_each(|(index, shares)| {
        let (strip, step, tile) = (index / 2 / steps, index / 2 % steps, index % 2);
        for lane in 0..LANES {
            let (first, group) = (strip * STRIP + lane / 4 * 4 + 2 * tile, 4 * step + lane % 4);
            let number =
                |row| (row < matrix.rows() && group < groups).then(|| row * groups + group);
            for piece in 0..pieces {
                shares[piece * LANES + lane] = share(piece, [number(first), number(first + 1)]);
            }
        }
    });
    arranged
}
