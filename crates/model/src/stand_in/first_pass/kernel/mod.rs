//! Rows of 16-bit integers times a matrix of bytes, exactly. Every kernel gives the same sums.
//!
//! Audits take the eight stages in turn, so weights come from the last cache level or from memory.
//! As bytes they are a quarter of the traffic.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod vnni;

use bytemuck::{Pod, Zeroable};
use itertools::izip;

use crate::stand_in::WEIGHT_STEPS;

/// Terms that one instruction sums into each column.
const DEPTH: usize = 4;
/// Columns in a panel: four 512-bit registers of sums.
const PANEL: usize = 64;

/// [`DEPTH`] rows of one panel, column after column.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Slab([[i8; DEPTH]; PANEL]);

/// One line's sums for one panel.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(super) struct Sums([i32; PANEL]);

/// Weights as whole steps, in the order in which the kernels read them.
pub(super) struct Packed {
    slabs_per_panel: usize,
    panels_per_matrix: usize,
    slabs: Vec<Slab>,
    /// For each panel, the sums of its columns.
    totals: Vec<Sums>,
    /// No sum overflows while a line's values are at most this large.
    pub largest_value: f32,
}

impl Packed {
    /// `matrices` side by side, each with `rows` rows and padded to whole panels, or `None` if a
    /// weight does not fit a byte.
    pub(super) fn new(matrices: &[&[f32]], rows: usize) -> Option<Self> {
        let columns = matrices[0].len() / rows;
        let (panels_per_matrix, slabs_per_panel) = (columns.div_ceil(PANEL), rows.div_ceil(DEPTH));
        let panels = matrices.len() * panels_per_matrix;
        let mut slabs = vec![Slab::zeroed(); panels * slabs_per_panel];
        let (mut totals, mut sizes) = (vec![Sums::zeroed(); panels], vec![[1; PANEL]; panels]);
        for row in 0..rows {
            let parts =
                matrices.iter().flat_map(|matrix| matrix[row * columns..][..columns].chunks(PANEL));
            for (panel, weights) in parts.enumerate() {
                let slab = &mut slabs[panel * slabs_per_panel + row / DEPTH];
                for (weight, packed, total, size) in
                    izip!(weights, &mut slab.0, &mut totals[panel].0, &mut sizes[panel])
                {
                    let steps = (weight * WEIGHT_STEPS) as i8;
                    if f32::from(steps) != weight * WEIGHT_STEPS {
                        return None;
                    }
                    packed[row % DEPTH] = steps;
                    *total += i32::from(steps);
                    *size += i32::from(steps).abs();
                }
            }
        }
        let heaviest_column = sizes.into_iter().flatten().max()?;
        let largest_value = (i32::MAX / heaviest_column).min(i16::MAX.into()) as f32;
        Some(Self { slabs_per_panel, panels_per_matrix, slabs, totals, largest_value })
    }

    /// The values in a line, padding included. Padding may hold anything.
    pub(super) fn line_length(&self) -> usize {
        self.slabs_per_panel * DEPTH
    }

    /// Multiplies `lines`, and may scramble them. `sums` is for [`read`](Self::read).
    pub(super) fn multiply(&self, lines: &mut [i16], sums: &mut Vec<Sums>) {
        let needed = lines.len() / self.line_length() * self.totals.len();
        sums.resize(sums.len().max(needed), Sums::zeroed());
        let lines = lines.as_chunks_mut().0;
        #[cfg(target_arch = "x86_64")]
        if vnni::is_available() {
            // SAFETY: the processor has the features, as just checked.
            return unsafe { vnni::multiply(self, lines, sums) };
        } else if is_x86_feature_detected!("avx2") {
            // SAFETY: likewise.
            return unsafe { avx2::multiply(self, lines, sums) };
        }
        self.multiply_portably(lines, sums);
    }

    /// The sums of one line with the `matrix`th of those that were packed, padding included.
    #[inline(always)]
    pub(super) fn read<'a>(&self, sums: &'a [Sums], line: usize, matrix: usize) -> &'a [i32] {
        let first = line * self.totals.len() + matrix * self.panels_per_matrix;
        bytemuck::cast_slice(&sums[first..][..self.panels_per_matrix])
    }

    fn panels(&self) -> impl Iterator<Item = &[Slab]> {
        self.slabs.chunks_exact(self.slabs_per_panel)
    }

    fn multiply_portably(&self, lines: &[[i16; DEPTH]], sums: &mut [Sums]) {
        for (index, panel) in self.panels().enumerate() {
            let sums = sums[index..].iter_mut().step_by(self.totals.len());
            for (line, sums) in lines.chunks_exact(panel.len()).zip(sums) {
                let mut parts = [[0; DEPTH]; PANEL];
                for (values, slab) in line.iter().zip(panel) {
                    for (parts, weights) in parts.iter_mut().zip(&slab.0) {
                        for term in 0..DEPTH {
                            let product = i32::from(values[term]) * i32::from(weights[term]);
                            parts[term] = product.wrapping_add(parts[term]);
                        }
                    }
                }
                sums.0 = parts.map(|parts| parts.into_iter().fold(0, i32::wrapping_add));
            }
        }
    }
}

/// Cuts `count` lines into as few tiles of at most `most` as can be, all about equally large.
#[cfg(target_arch = "x86_64")]
fn tiles(count: usize, most: usize) -> impl ExactSizeIterator<Item = (usize, usize)> {
    let tiles = count.div_ceil(most);
    let (each, larger) = (count / tiles, count % tiles);
    (0..tiles).map(move |at| (at * each + at.min(larger), each + usize::from(at < larger)))
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn every_kernel_gives_the_exact_sums() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for (count, rows) in (1..=14).map(|count| (count, 68)).chain([(2, 1000)]) {
            let columns = 100;
            // Half of the values are the extremes, where a narrow sum would overflow.
            let mut draw = |most: i32| rng.random_range(-2 * most..=2 * most).clamp(-most, most);
            let steps: Vec<i32> = (0..rows * columns).map(|_| draw(127)).collect();
            let weights: Vec<f32> = steps.iter().map(|s| *s as f32 / WEIGHT_STEPS).collect();
            let packed = Packed::new(&[&weights], rows).unwrap();
            let most = packed.largest_value as i32;
            let mut lines: Vec<i16> = (0..count * rows).map(|_| draw(most) as i16).collect();
            (0..rows).for_each(|i| lines[i] = (most * steps[i * columns].signum()) as i16);

            let check = |multiply: &dyn Fn(&mut [i16], &mut Vec<Sums>)| {
                let mut sums = vec![Sums::zeroed(); 2 * count];
                multiply(&mut lines.clone(), &mut sums);
                for ((index, line), column) in
                    itertools::iproduct!(lines.chunks(rows).enumerate(), 0..columns)
                {
                    let term =
                        |i: usize| i64::from(line[i]) * i64::from(steps[i * columns + column]);
                    let sum = packed.read(&sums, index, 0)[column];
                    assert_eq!(i64::from(sum), (0..rows).map(term).sum::<i64>());
                }
            };
            check(&|lines, sums| packed.multiply(lines, sums));
            check(&|lines, sums| packed.multiply_portably(lines.as_chunks().0, sums));
            #[cfg(target_arch = "x86_64")]
            if is_x86_feature_detected!("avx2") {
                // SAFETY: the processor has the feature, as just checked.
                check(&|lines, sums| unsafe { avx2::multiply(&packed, lines.as_chunks().0, sums) });
            }
        }
    }
}
