//! Rounds a matrix to W4, so that its products change as little as possible. This is GPTQ, with a search.
//!
//! If the inputs' second moments are `L Lᵀ`, a row's errors `e` cost the squares of `e L`. `L` is lower
//! triangular, so term `j` depends only on the errors from column `j` on. Columns are therefore rounded
//! from the last, each aiming to cancel what the later ones have left in its term.
//!
//! A [`Group`]'s byte is chosen by rounding its columns so for many bytes at once, one in each lane of a
//! vector, and keeping the cheapest.

use faer::{
    Accum, Mat, MatMut, MatRef, Par, Side,
    linalg::matmul::{
        matmul,
        triangular::{self, BlockStructure},
    },
};
use hearthmesh_exact::{GROUP, Group, Values, definition::vector::mix};
use multiversion::multiversion;
use rayon::prelude::*;

use super::observe::{Inputs, median};

/// Added to each input's mean square, as a share of the average. Other text has inputs in directions
/// that the calibration text lacks.
const DAMPING: f32 = 0.8;
/// No row counts as more than so many times the usual one.
const SIZE_MAX: f32 = 20.0;
/// Rows of weights that one thread rounds together.
const ROWS_TOGETHER: usize = 128;
/// Columns whose errors reach the earlier ones in one product.
const PANEL: usize = 8 * GROUP;
/// The search tries so many steps, and for each so many places of zero.
const STEPS: usize = 4;
const ZEROS: usize = 8;
const LANES: usize = STEPS * ZEROS;

/// What errors in a row of weights cost.
pub(super) struct Feedback {
    /// `L`, with each column divided by its value on the diagonal.
    carried: Mat<f32>,
    /// The squares of that diagonal.
    costs: Vec<f32>,
}

/// The part of a [`Feedback`] that lies within one group.
struct Within {
    carried: [[f32; GROUP]; GROUP],
    costs: [f32; GROUP],
}

impl Feedback {
    /// Every error costs alike, and none can make up for another.
    pub fn none(columns: usize) -> Self {
        Self { carried: Mat::identity(columns, columns), costs: vec![1.0; columns] }
    }

    /// For a matrix that is given `inputs`, times `multipliers` and mixed.
    pub fn of(inputs: &Inputs, multipliers: &[f32]) -> Self {
        let (columns, sizes) = (inputs.width, inputs.sizes());
        let usual = median(&sizes);
        let mut mixed = inputs.values.clone();
        mixed.par_chunks_mut(columns).zip(&sizes).for_each(|(row, size)| {
            let factor = usual.max(size / SIZE_MAX).recip();
            row.iter_mut().zip(multipliers).for_each(|(value, by)| *value *= by * factor);
            mix(row);
        });
        let rows = MatRef::from_row_major_slice(&mixed, sizes.len(), columns);
        let mut moments = Mat::<f32>::zeros(columns, columns);
        triangular::matmul(
            &mut moments,
            BlockStructure::TriangularLower,
            Accum::Replace,
            rows.transpose(),
            BlockStructure::Rectangular,
            rows,
            BlockStructure::Rectangular,
            1.0,
            Par::rayon(0),
        );
        let mean = moments.diagonal().column_vector().sum() / columns as f32;
        (0..columns).for_each(|at| moments[(at, at)] += DAMPING * mean + 1e-6);
        let factors = moments.llt(Side::Lower).expect("damped moments are positive definite");
        let lower = factors.L();
        Self {
            carried: Mat::from_fn(columns, columns, |i, j| lower[(i, j)] / lower[(j, j)]),
            costs: (0..columns).map(|at| lower[(at, at)].powi(2) / (mean + 1e-6)).collect(),
        }
    }

    /// Rounds `weights`, whose rows are scaled to at most 127, and leaves their errors in their place.
    pub fn round(&self, weights: &mut [f32]) -> Values {
        let within = |first: usize| Within {
            carried: std::array::from_fn(|i| {
                std::array::from_fn(|j| self.carried[(first + i, first + j)])
            }),
            costs: std::array::from_fn(|at| self.costs[first + at]),
        };
        let within: Vec<_> = (0..self.costs.len()).step_by(GROUP).map(within).collect();
        let mut codes = vec![0; weights.len() / 2];
        let mut groups = vec![Group(0); weights.len() / GROUP];
        let each = ROWS_TOGETHER * self.costs.len();
        (
            weights.par_chunks_mut(each),
            codes.par_chunks_mut(each / 2),
            groups.par_chunks_mut(each / GROUP),
        )
            .into_par_iter()
            .for_each(|(weights, codes, groups)| self.round_rows(&within, weights, codes, groups));
        Values::W4 { codes, groups }
    }

    fn round_rows(
        &self,
        within: &[Within],
        weights: &mut [f32],
        codes: &mut [u8],
        groups: &mut [Group],
    ) {
        let columns = self.costs.len();
        let rows = weights.len() / columns;
        // What the columns that are rounded already have left in each term.
        let mut left = vec![0.0; weights.len()];
        for panel in (0..columns).step_by(PANEL).rev() {
            let end = columns.min(panel + PANEL);
            for first in (panel..end).step_by(GROUP).rev() {
                for at in (0..rows).map(|row| row * columns + first) {
                    let weights = weights[at..].first_chunk_mut().expect("whole groups");
                    let left = left[at..].first_chunk().expect("whole groups");
                    let (group, chosen) = round_group(&within[first / GROUP], weights, left);
                    groups[at / GROUP] = group;
                    let (low, high) = chosen.split_at(GROUP / 2);
                    for (byte, (low, high)) in codes[at / 2..].iter_mut().zip(low.iter().zip(high))
                    {
                        *byte = low | high << 4;
                    }
                }
                self.carry(weights, first..first + GROUP, &mut left, panel);
            }
            self.carry(weights, panel..end, &mut left, 0);
        }
    }

    /// Adds what the `errors` in the columns `from` leave in the terms before them, from term `first` on.
    fn carry(&self, errors: &[f32], from: std::ops::Range<usize>, left: &mut [f32], first: usize) {
        let (columns, terms) = (self.costs.len(), first..from.start);
        let rows = errors.len() / columns;
        let errors = MatRef::from_row_major_slice(errors, rows, columns).get(.., from.clone());
        let left = MatMut::from_row_major_slice_mut(left, rows, columns).get_mut(.., terms.clone());
        matmul(left, Accum::Add, errors, self.carried.get(from, terms), 1.0, Par::Seq);
    }
}

/// The cheapest byte and codes that the search finds. Leaves the errors in place of `weights`.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2+fma"))]
fn round_group(
    within: &Within,
    weights: &mut [f32; GROUP],
    left: &[f32; GROUP],
) -> (Group, [u8; GROUP]) {
    // Where the weights would best lie if they needed no rounding.
    let mut ideal = *left;
    for column in (0..GROUP).rev() {
        let shift = ideal[column];
        for (ideal, carried) in ideal[..column].iter_mut().zip(&within.carried[column]) {
            *ideal -= shift * carried;
        }
        ideal[column] += weights[column];
    }
    let candidates = candidates(&ideal);
    let steps = candidates.map(|it| it.step() as f32);
    let offsets = candidates.map(|it| it.offset() as f32);
    let inverses = steps.map(f32::recip);
    // Some bytes have codes that stand for more than 127, either way.
    let lowest: [f32; LANES] =
        std::array::from_fn(|at| ((offsets[at] - 127.0) / steps[at]).ceil().max(0.0));
    let highest: [f32; LANES] =
        std::array::from_fn(|at| ((offsets[at] + 127.0) / steps[at]).floor().min(15.0));

    let mut errors = [[0.0_f32; LANES]; GROUP];
    let mut codes = [[0.0_f32; LANES]; GROUP];
    let mut costs = [0.0_f32; LANES];
    for column in (0..GROUP).rev() {
        let mut aims = [weights[column] + left[column]; LANES];
        for (errors, carried) in errors.iter().zip(&within.carried).skip(column + 1) {
            for lane in 0..LANES {
                aims[lane] += errors[lane] * carried[column];
            }
        }
        for lane in 0..LANES {
            let code = ((aims[lane] + offsets[lane]) * inverses[lane]).round_ties_even();
            let code = code.max(lowest[lane]).min(highest[lane]);
            let value = code * steps[lane] - offsets[lane];
            codes[column][lane] = code;
            errors[column][lane] = weights[column] - value;
            costs[lane] += within.costs[column] * (aims[lane] - value) * (aims[lane] - value);
        }
    }
    let best = (1..LANES).fold(0, |best, lane| if costs[lane] < costs[best] { lane } else { best });
    *weights = std::array::from_fn(|column| errors[column][best]);
    (candidates[best], std::array::from_fn(|column| codes[column][best] as u8))
}

/// Bytes whose sixteen integers about span `values`.
#[inline(always)]
fn candidates(values: &[f32; GROUP]) -> [Group; LANES] {
    let high = values.iter().copied().fold(0.0, f32::max);
    let low = values.iter().copied().fold(0.0, f32::min);
    // Zero cannot lie at either end, so one side alone may set the step.
    let spanning = ((high - low) / 15.0).max(high.max(-low) / 11.0);
    let least = (spanning - 1.0).clamp(1.0, (17 - STEPS) as f32) as usize;
    let mut candidates = [Group(0); LANES];
    for (step, candidates) in (least..).zip(candidates.chunks_mut(ZEROS)) {
        // This undoes `Group::offset`, for the offset that puts the middle code at the values' middle.
        let centred = ((7.5 - (high + low) / 2.0 / step as f32) * 8.0 - 37.0) / 3.0;
        let first = (centred + 1.0 - ZEROS as f32 / 2.0).clamp(0.0, (16 - ZEROS) as f32) as usize;
        for (zero, candidate) in (first..).zip(candidates) {
            *candidate = Group((zero << 4 | (step - 1)) as u8);
        }
    }
    candidates
}
