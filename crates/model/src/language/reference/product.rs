//! The matrix product, whose order of sums is part of the reference.
//!
//! Invariant: each result is the same function of one row of either side, on every processor.
//! Value `i` of the rows goes to lane `i % 16` of a running sum, by a fused multiply-add, and the
//! lanes are added in the tree of [`total`]. Tiles decide only which results are made together.

use bytemuck::{Pod, Zeroable, cast, cast_slice, cast_slice_mut};
use pulp::{Simd, WithSimd};
use wide::f32x4;

use super::machine::{Machine, share};
use crate::{lanes::VECTORS, language::gguf::Stored};

pub(super) const LANES: usize = 16;
/// A tile has so many rows of the right side, and as many of the left as the registers allow.
const COLUMNS: usize = 4;
/// Weights that are unpacked at a time, for few rows and for many. Either fits a processor's cache.
const TILE_VALUES: [usize; 2] = [1 << 12, 1 << 15];
const FEW_ROWS: usize = 12;

/// The product of each row of `x` with each row of `weights`, or of what `machine` makes of those.
pub fn project(x: &[f32], weights: &Stored, machine: &mut dyn Machine) -> Vec<f32> {
    let width = weights.width();
    let x = Rows::of(x, width);
    let x: Vec<_> = x.iter().collect();
    let tile_rows = (TILE_VALUES[usize::from(x.len() > FEW_ROWS)] / width + 1).next_multiple_of(4);
    in_parts(x.len(), weights, machine, |first, to, machine| {
        let (end, mut tile) = (first + to[0].len(), Rows::default());
        for start in (first..end).step_by(tile_rows) {
            let rows = start..end.min(start + tile_rows);
            let values = &mut tile.reshape(rows.len(), width)[..rows.len() * width];
            weights.dequantise(rows, values);
            if let Some(altered) = machine.weights(values) {
                values.copy_from_slice(altered);
            }
            if !width.is_multiple_of(LANES) {
                tile = Rows::of(values, width);
            }
            let mut to: Vec<_> = to.iter_mut().map(|row| &mut row[start - first..]).collect();
            multiply(&mut to, &x, &tile.iter().collect::<Vec<_>>());
        }
    })
}

/// The product of so many `rows` with `weights`, on the threads of `machine`. Each is to `fill` a part
/// of every row, which begins at a multiple of [`COLUMNS`].
fn in_parts(
    rows: usize,
    weights: &Stored,
    machine: &mut dyn Machine,
    fill: impl Fn(usize, &mut [&mut [f32]], &mut dyn Machine) + Sync,
) -> Vec<f32> {
    let outputs = weights.rows();
    // Unpacking the weights takes as long as a few more rows would.
    let products = (rows + FEW_ROWS) * outputs * weights.width();
    let each = outputs.div_ceil(machine.threads(products)).next_multiple_of(COLUMNS);
    let mut y = vec![0.0; rows * outputs];
    let mut jobs: Vec<_> = (0..outputs).step_by(each).map(|first| (first, Vec::new())).collect();
    for row in y.chunks_mut(outputs) {
        jobs.iter_mut().zip(row.chunks_mut(each)).for_each(|((_, to), part)| to.push(part));
    }
    share(machine, (jobs, products), |(first, mut to), machine| fill(first, &mut to, machine));
    y
}

/// Consecutive values of a row, in one line of the processor's cache.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, align(64))]
pub(super) struct Lanes(pub [f32; LANES]);

/// Rows that are each filled up with zeros to whole [`Lanes`].
#[derive(Clone, Default)]
pub(super) struct Rows {
    lanes: Vec<Lanes>,
    length: usize,
}

impl Rows {
    /// A copy of `values`, in rows of `width`.
    pub fn of(values: &[f32], width: usize) -> Self {
        let mut rows = Self::default();
        rows.extend(values.chunks(width));
        rows
    }

    /// Adds `rows`, which are as long as those before them.
    pub fn extend<'a>(&mut self, rows: impl IntoIterator<Item = &'a [f32]>) {
        let rows = rows.into_iter();
        let mut more = rows.size_hint().0;
        for row in rows {
            let start = self.lanes.len();
            self.length = row.len().div_ceil(LANES);
            self.lanes.reserve(std::mem::take(&mut more) * self.length);
            self.lanes.resize(start + self.length, Lanes::default());
            cast_slice_mut(&mut self.lanes[start..])[..row.len()].copy_from_slice(row);
        }
    }

    /// Makes it `rows` rows of `width` values or a few more, which the caller must all write.
    pub fn reshape(&mut self, rows: usize, width: usize) -> &mut [f32] {
        self.length = width.div_ceil(LANES);
        self.lanes.resize(rows * self.length, Lanes::default());
        cast_slice_mut(&mut self.lanes)
    }

    /// Takes the memory for `rows` rows of `width` in all, and no more.
    pub fn make_room(&mut self, rows: usize, width: usize) {
        self.lanes.reserve_exact((rows * width.div_ceil(LANES)).saturating_sub(self.lanes.len()));
    }

    pub fn truncate(&mut self, rows: usize) {
        self.lanes.truncate(rows * self.length);
    }

    pub fn iter(&self) -> impl Iterator<Item = &[Lanes]> {
        self.lanes.chunks_exact(self.length)
    }
}

/// Writes the product of `left[i]` and `right[j]` to `to[i][j]`. All rows are equally long.
pub(super) fn multiply(to: &mut [&mut [f32]], left: &[&[Lanes]], right: &[&[Lanes]]) {
    VECTORS.dispatch(Product { to, left, right });
}

struct Product<'a, 'b> {
    to: &'a mut [&'b mut [f32]],
    left: &'a [&'a [Lanes]],
    right: &'a [&'a [Lanes]],
}

impl WithSimd for Product<'_, '_> {
    type Output = ();

    #[inline(always)]
    fn with_simd<S: Simd>(mut self, simd: S) {
        if S::REGISTER_COUNT >= 32 {
            self.take_rows::<S, 6>(simd);
        }
        self.take_rows::<S, 3>(simd);
        self.take_rows::<S, 2>(simd);
        self.take_rows::<S, 1>(simd);
    }
}

impl Product<'_, '_> {
    /// Finishes `ROWS` rows of the left side at a time, for as long as there are so many.
    #[inline(always)]
    fn take_rows<S: Simd, const ROWS: usize>(&mut self, simd: S) {
        while let Some((left, rest)) = self.left.split_first_chunk::<ROWS>() {
            let to = self.to.split_off_mut(..ROWS).expect("a row of results for each row");
            for (index, some) in self.right.chunks(COLUMNS).enumerate() {
                // One by one: a processor stalls on parts of a wider copy that it has just made.
                let column = |at: usize| &some[at.min(some.len() - 1)][..left[0].len()];
                let right = [column(0), column(1), column(2), column(3)];
                let totals = tile(simd, left, right);
                for row in 0..ROWS {
                    let to = &mut to[row][index * COLUMNS..][..some.len()];
                    match to.first_chunk_mut() {
                        Some(whole) => *whole = totals[row],
                        None => to.iter_mut().zip(totals[row]).for_each(|(to, it)| *to = it),
                    }
                }
            }
            self.left = rest;
        }
    }
}

/// The product of each pair of rows. Vectors of fewer than 16 lanes take several passes.
#[inline(always)]
fn tile<S: Simd, const ROWS: usize>(
    simd: S,
    left: &[&[Lanes]; ROWS],
    right: [&[Lanes]; COLUMNS],
) -> [[f32; COLUMNS]; ROWS] {
    let (length, passes) = (left[0].len(), LANES / S::F32_LANES);
    assert!(left.iter().chain(&right).all(|row| row.len() == length));
    let mut all = [[Lanes::default(); COLUMNS]; ROWS];
    for pass in 0..passes {
        let mut sums = [[simd.splat_f32s(0.0); COLUMNS]; ROWS];
        for at in 0..length {
            let part = |lanes: &Lanes| cast_slice::<_, S::f32s>(std::slice::from_ref(lanes))[pass];
            for column in 0..COLUMNS {
                // SAFETY: every row has that length, as asserted above.
                let right = part(unsafe { right[column].get_unchecked(at) });
                for row in 0..ROWS {
                    // SAFETY: likewise.
                    let left = part(unsafe { left[row].get_unchecked(at) });
                    sums[row][column] = simd.mul_add_f32s(left, right, sums[row][column]);
                }
            }
        }
        for row in 0..ROWS {
            for column in 0..COLUMNS {
                cast_slice_mut(&mut all[row][column..])[pass] = sums[row][column];
            }
        }
    }
    let mut totals = [[0.0; COLUMNS]; ROWS];
    for row in 0..ROWS {
        totals[row] = total::<S>(&all[row]);
    }
    totals
}

/// Adds lanes that are 8 apart, then 4, then 1, then 2.
#[inline(always)]
fn total<S: Simd>(sums: &[Lanes; COLUMNS]) -> [f32; COLUMNS] {
    #[cfg(target_arch = "x86_64")]
    if S::F32_LANES == LANES {
        use std::arch::x86_64::*;
        // SAFETY: only AVX-512 has so many lanes.
        return unsafe {
            let [a, b, c, d]: [__m512; COLUMNS] = cast(*sums);
            let ab =
                _mm512_add_ps(_mm512_shuffle_f32x4(a, b, 0x44), _mm512_shuffle_f32x4(a, b, 0xee));
            let cd =
                _mm512_add_ps(_mm512_shuffle_f32x4(c, d, 0x44), _mm512_shuffle_f32x4(c, d, 0xee));
            let all = _mm512_add_ps(
                _mm512_shuffle_f32x4(ab, cd, 0x88),
                _mm512_shuffle_f32x4(ab, cd, 0xdd),
            );
            let all = _mm512_add_ps(all, _mm512_permute_ps(all, 0xb1));
            let all = _mm512_add_ps(all, _mm512_permute_ps(all, 0x4e));
            cast(_mm512_castps512_ps128(_mm512_maskz_compress_ps(0x1111, all)))
        };
    }
    let mut quarters = [f32x4::ZERO; COLUMNS];
    for (quarter, lanes) in quarters.iter_mut().zip(sums) {
        let [a, b, c, d]: [f32x4; 4] = cast(*lanes);
        *quarter = (a + c) + (b + d);
    }
    let [a, b, c, d] = f32x4::transpose(quarters);
    ((a + b) + (c + d)).to_array()
}
