//! The matrix product, whose order of sums is part of the reference.
//!
//! Invariant: each result is the same function of one row of either side, on every processor.
//! Value `i` of the rows goes to lane `i % 16` of a running sum, by a fused multiply-add, and the
//! lanes are added in the tree of [`total`]. Tiles decide only which results are made together.

use std::{env, sync::LazyLock};

use bytemuck::{Pod, Zeroable, cast, cast_slice, cast_slice_mut};
use pulp::{Arch, Simd, WithSimd};
use wide::f32x4;

pub(super) const LANES: usize = 16;
/// A tile has so many rows of the right side, and as many of the left as the registers allow.
const COLUMNS: usize = 4;

/// The widest vectors of this processor, or narrower ones if `HEARTHMESH_SIMD` is `avx2` or `none`.
pub(super) static VECTORS: LazyLock<Arch> =
    LazyLock::new(|| match env::var("HEARTHMESH_SIMD").as_deref() {
        Ok("none") => Arch::Scalar,
        #[cfg(target_arch = "x86_64")]
        Ok("avx2") => pulp::x86::V3::try_new().map_or(Arch::Scalar, Arch::V3),
        _ => Arch::new(),
    });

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
                let mut right = [some[0]; COLUMNS];
                for (right, row) in right.iter_mut().zip(some) {
                    *right = row;
                }
                for (to, sums) in to.iter_mut().zip(&tile(simd, left, &right)) {
                    let (to, totals) = (&mut to[index * COLUMNS..][..some.len()], total(sums));
                    match to.first_chunk_mut() {
                        Some(whole) => *whole = totals,
                        None => to.copy_from_slice(&totals[..some.len()]),
                    }
                }
            }
            self.left = rest;
        }
    }
}

/// The running sums of each pair of rows. Vectors of fewer than 16 lanes take several passes.
#[inline(always)]
fn tile<S: Simd, const ROWS: usize>(
    simd: S,
    left: &[&[Lanes]; ROWS],
    right: &[&[Lanes]; COLUMNS],
) -> [[Lanes; COLUMNS]; ROWS] {
    let (length, passes) = (left[0].len(), LANES / S::F32_LANES);
    assert!(left.iter().chain(right).all(|row| row.len() == length));
    let mut all = [[Lanes::default(); COLUMNS]; ROWS];
    for pass in 0..passes {
        let mut sums = [[simd.splat_f32s(0.0); COLUMNS]; ROWS];
        for at in 0..length {
            // SAFETY: every row has that length, as asserted above.
            let load = |row: &[Lanes]| unsafe {
                cast_slice::<_, S::f32s>(row.get_unchecked(at..at + 1))[pass]
            };
            for row in 0..ROWS {
                for column in 0..COLUMNS {
                    let sum = &mut sums[row][column];
                    *sum = simd.mul_add_f32s(load(left[row]), load(right[column]), *sum);
                }
            }
        }
        for row in 0..ROWS {
            for column in 0..COLUMNS {
                cast_slice_mut(&mut all[row][column..])[pass] = sums[row][column];
            }
        }
    }
    all
}

/// Adds lanes that are 8 apart, then 4, then 1, then 2.
#[inline(always)]
fn total(sums: &[Lanes; COLUMNS]) -> [f32; COLUMNS] {
    let mut quarters = [f32x4::ZERO; COLUMNS];
    for (quarter, lanes) in quarters.iter_mut().zip(sums) {
        let [a, b, c, d]: [f32x4; 4] = cast(*lanes);
        *quarter = (a + c) + (b + d);
    }
    let [a, b, c, d] = f32x4::transpose(quarters);
    ((a + b) + (c + d)).to_array()
}
