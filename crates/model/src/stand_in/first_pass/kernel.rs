//! Byte matrices, multiplied exactly. Every kernel gives the same sums.
//!
//! Audits take the eight stages in turn, so weights come from the last cache level or from memory.
//! As bytes they are a quarter of the traffic, and each panel is fetched while the one before it
//! is in use.

use crate::stand_in::WEIGHT_STEPS;

/// Terms that one instruction sums into each column.
pub(super) const DEPTH: usize = 4;
/// Added to each digit, because that instruction wants one side unsigned.
pub(super) const DIGIT_BIAS: u8 = 128;
/// Columns in a panel: four 512-bit registers of sums.
const PANEL: usize = 64;

/// [`DEPTH`] rows of one panel, column after column.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Slab([[i8; DEPTH]; PANEL]);

/// Weights as whole steps, in the order in which the kernels read them.
pub(super) struct Packed {
    slabs_per_panel: usize,
    slabs: Vec<Slab>,
    /// For each column, minus what [`DIGIT_BIAS`] adds to its sums.
    corrections: Vec<i32>,
}

impl Packed {
    /// `matrices` side by side, each with `rows` rows, or `None` if a weight does not fit a byte.
    pub(super) fn new(matrices: &[&[f32]], rows: usize) -> Option<Self> {
        let each = matrices[0].len() / rows;
        let columns = (matrices.len() * each).next_multiple_of(PANEL);
        let slabs_per_panel = rows.div_ceil(DEPTH);
        let mut slabs = vec![Slab([[0; DEPTH]; PANEL]); columns / PANEL * slabs_per_panel];
        let mut corrections = vec![0; columns];
        for row in 0..rows {
            let weights = matrices.iter().flat_map(|matrix| &matrix[row * each..][..each]);
            for (column, weight) in weights.enumerate() {
                let steps = ((weight * WEIGHT_STEPS) as i8).max(-127);
                if f32::from(steps) != weight * WEIGHT_STEPS {
                    return None;
                }
                let slab = &mut slabs[column / PANEL * slabs_per_panel + row / DEPTH];
                slab.0[column % PANEL][row % DEPTH] = steps;
                corrections[column] -= i32::from(DIGIT_BIAS) * i32::from(steps);
            }
        }
        Some(Self { slabs_per_panel, slabs, corrections })
    }

    /// The length of a line of sums.
    pub(super) fn padded_columns(&self) -> usize {
        self.corrections.len()
    }

    /// Multiplies the first `count` lines of biased digits, each padded to a multiple of [`DEPTH`].
    pub(super) fn multiply(&self, lines: &[u8], count: usize, sums: &mut [i32]) {
        let lines = &lines.as_chunks().0[..count * self.slabs_per_panel];
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512vnni") {
            // SAFETY: the processor has the feature, as just checked.
            return unsafe { x86::multiply_vnni(self, lines, sums) };
        } else if is_x86_feature_detected!("avx2") {
            // SAFETY: likewise.
            return unsafe { x86::multiply_avx2(self, lines, sums) };
        }
        self.multiply_portably(lines, sums);
    }

    fn panels(&self) -> impl Iterator<Item = (usize, &[Slab])> {
        (0..).step_by(PANEL).zip(self.slabs.chunks_exact(self.slabs_per_panel))
    }

    fn multiply_portably(&self, lines: &[[u8; DEPTH]], sums: &mut [i32]) {
        for (column, panel) in self.panels() {
            let lines = lines.chunks_exact(panel.len());
            for (line, sums) in lines.zip(sums.chunks_exact_mut(self.padded_columns())) {
                let mut parts = [[0; DEPTH]; PANEL];
                for (digits, slab) in line.iter().zip(panel) {
                    let digits = digits.map(|digit| i16::from(digit) - i16::from(DIGIT_BIAS));
                    for (parts, weights) in parts.iter_mut().zip(&slab.0) {
                        for term in 0..DEPTH {
                            parts[term] += i32::from(digits[term] * i16::from(weights[term]));
                        }
                    }
                }
                sums[column..][..PANEL].copy_from_slice(&parts.map(|parts| parts.iter().sum()));
            }
        }
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use super::{DEPTH, DIGIT_BIAS, PANEL, Packed, Slab};

    /// Six lines by four registers leave eight registers for weights and digits.
    const TILE_LINES: usize = 6;
    const CACHE_LINE: usize = 64;

    #[target_feature(enable = "avx512f,avx512vnni")]
    pub(super) fn multiply_vnni(matrix: &Packed, lines: &[[u8; DEPTH]], sums: &mut [i32]) {
        let (length, columns) = (matrix.slabs_per_panel, matrix.padded_columns());
        let count = lines.len() / length;
        let tiles = count.div_ceil(TILE_LINES);
        // Each tile fetches its share of the next panel, so memory is busy all the time.
        let fetches = (size_of::<Slab>() / CACHE_LINE).div_ceil(tiles.max(1));
        for (column, panel) in matrix.panels() {
            let next_panel = panel.as_ptr_range().end.cast::<i8>();
            for index in 0..tiles {
                let (from, to) = (index * count / tiles, (index + 1) * count / tiles);
                let tile = Tile {
                    panel,
                    lines: &lines[from * length..to * length],
                    corrections: &matrix.corrections[column..][..PANEL],
                    ahead: next_panel.wrapping_add(index * fetches * length * CACHE_LINE),
                    fetches: if index * fetches * CACHE_LINE < size_of::<Slab>() {
                        fetches
                    } else {
                        0
                    },
                };
                let sums = &mut sums[from * columns + column..];
                match to - from {
                    1 => tile.multiply::<1>(sums, columns),
                    2 => tile.multiply::<2>(sums, columns),
                    3 => tile.multiply::<3>(sums, columns),
                    4 => tile.multiply::<4>(sums, columns),
                    5 => tile.multiply::<5>(sums, columns),
                    _ => tile.multiply::<TILE_LINES>(sums, columns),
                }
            }
        }
    }

    struct Tile<'a> {
        panel: &'a [Slab],
        lines: &'a [[u8; DEPTH]],
        corrections: &'a [i32],
        /// Where to prefetch, which is never read and may lie past the weights.
        ahead: *const i8,
        /// Cache lines to prefetch for each slab.
        fetches: usize,
    }

    impl Tile<'_> {
        #[target_feature(enable = "avx512f,avx512vnni")]
        #[inline(never)]
        fn multiply<const LINES: usize>(&self, sums: &mut [i32], columns: usize) {
            let length = self.panel.len();
            let lines: [_; LINES] = std::array::from_fn(|i| &self.lines[i * length..][..length]);
            let corrections: [__m512i; 4] =
                bytemuck::pod_read_unaligned(bytemuck::cast_slice(self.corrections));
            let (mut totals, mut ahead) = ([corrections; LINES], self.ahead);
            for (index, slab) in self.panel.iter().enumerate() {
                for _ in 0..self.fetches {
                    _mm_prefetch::<_MM_HINT_T1>(ahead);
                    ahead = ahead.wrapping_add(CACHE_LINE);
                }
                let weights: [__m512i; 4] = bytemuck::cast(slab.0);
                for line in 0..LINES {
                    let digits = _mm512_set1_epi32(i32::from_le_bytes(lines[line][index]));
                    for (total, weights) in totals[line].iter_mut().zip(weights) {
                        *total = _mm512_dpbusd_epi32(*total, digits, weights);
                    }
                }
            }
            for (line, totals) in totals.into_iter().enumerate() {
                let totals: [i32; PANEL] = bytemuck::cast(totals);
                sums[line * columns..][..PANEL].copy_from_slice(&totals);
            }
        }
    }

    #[target_feature(enable = "avx2")]
    pub(super) fn multiply_avx2(matrix: &Packed, lines: &[[u8; DEPTH]], sums: &mut [i32]) {
        let (bias, ones) = (_mm256_set1_epi8(DIGIT_BIAS as i8), _mm256_set1_epi16(1));
        for (column, panel) in matrix.panels() {
            let lines = lines.chunks_exact(panel.len());
            for (line, sums) in lines.zip(sums.chunks_exact_mut(matrix.padded_columns())) {
                let mut totals = [_mm256_setzero_si256(); 8];
                for (digits, slab) in line.iter().zip(panel) {
                    // With the signs moved to the weights, no pair of products saturates 16 bits.
                    let digits = _mm256_set1_epi32(i32::from_le_bytes(*digits));
                    let signed = _mm256_xor_si256(digits, bias);
                    let sizes = _mm256_abs_epi8(signed);
                    let weights: [__m256i; 8] = bytemuck::cast(slab.0);
                    for (total, weights) in totals.iter_mut().zip(weights) {
                        let pairs = _mm256_maddubs_epi16(sizes, _mm256_sign_epi8(weights, signed));
                        *total = _mm256_add_epi32(*total, _mm256_madd_epi16(pairs, ones));
                    }
                }
                sums[column..][..PANEL].copy_from_slice(bytemuck::cast_slice(&totals));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn every_kernel_gives_the_exact_sums() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (rows, columns) = (68, 100);
        // Half of the values are the extremes, where 16-bit sums would saturate.
        let steps: Vec<i32> =
            (0..rows * columns).map(|_| rng.random_range(-254..=254).clamp(-127, 127)).collect();
        let weights: Vec<f32> = steps.iter().map(|steps| *steps as f32 / WEIGHT_STEPS).collect();
        let packed = Packed::new(&[&weights], rows).unwrap();
        for count in 1..=14 {
            let lines: Vec<u8> = (0..count * rows)
                .map(|_| rng.random_range(-128..384).clamp(0, 255) as u8)
                .collect();
            let check = |multiply: &dyn Fn(&mut [i32])| {
                let mut sums = vec![0; count * packed.padded_columns()];
                multiply(&mut sums);
                for (line, sums) in lines.chunks(rows).zip(sums.chunks(packed.padded_columns())) {
                    for column in 0..columns {
                        let term =
                            |i: usize| (i32::from(line[i]) - 128) * steps[i * columns + column];
                        assert_eq!(sums[column], (0..rows).map(term).sum::<i32>());
                    }
                }
            };
            check(&|sums| packed.multiply(&lines, count, sums));
            check(&|sums| packed.multiply_portably(lines.as_chunks().0, sums));
            #[cfg(target_arch = "x86_64")]
            if is_x86_feature_detected!("avx2") {
                // SAFETY: the processor has the feature, as just checked.
                check(&|sums| unsafe { x86::multiply_avx2(&packed, lines.as_chunks().0, sums) });
            }
        }
    }
}
