//! Byte matrices, multiplied exactly. Every kernel gives the same sums.
//!
//! Audits take the eight stages in turn, so weights come from the last cache level or from memory.
//! As bytes they are a quarter of the traffic, and each panel is fetched while the one before it
//! is in use.

use bytemuck::{Pod, Zeroable};
use itertools::izip;

use crate::stand_in::WEIGHT_STEPS;

/// Terms that one instruction sums into each column.
pub(super) const DEPTH: usize = 4;
/// Added to each digit, because that instruction wants one side unsigned.
pub(super) const DIGIT_BIAS: u8 = 128;
/// Columns in a panel: four 512-bit registers of sums.
pub(super) const PANEL: usize = 64;

/// [`DEPTH`] rows of one panel, column after column.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Slab([[i8; DEPTH]; PANEL]);

/// One line's sums for one panel.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(super) struct Sums(pub [i32; PANEL]);

/// Weights as whole steps, in the order in which the kernels read them.
pub(super) struct Packed {
    slabs_per_panel: usize,
    slabs: Vec<Slab>,
    /// For each panel, minus what [`DIGIT_BIAS`] adds to its sums.
    corrections: Vec<Sums>,
}

impl Packed {
    /// `matrices` side by side, each with `rows` rows and padded to whole panels, or `None` if a
    /// weight does not fit a byte.
    pub(super) fn new(matrices: &[&[f32]], rows: usize) -> Option<Self> {
        let columns = matrices[0].len() / rows;
        let (panels, slabs_per_panel) =
            (matrices.len() * columns.div_ceil(PANEL), rows.div_ceil(DEPTH));
        let mut slabs = vec![Slab::zeroed(); panels * slabs_per_panel];
        let mut corrections = vec![Sums::zeroed(); panels];
        for row in 0..rows {
            let parts =
                matrices.iter().flat_map(|matrix| matrix[row * columns..][..columns].chunks(PANEL));
            for (panel, weights) in parts.enumerate() {
                let slab = &mut slabs[panel * slabs_per_panel + row / DEPTH];
                for (weight, packed, correction) in
                    izip!(weights, &mut slab.0, &mut corrections[panel].0)
                {
                    let steps = ((weight * WEIGHT_STEPS) as i8).max(-127);
                    if f32::from(steps) != weight * WEIGHT_STEPS {
                        return None;
                    }
                    packed[row % DEPTH] = steps;
                    *correction -= i32::from(DIGIT_BIAS) * i32::from(steps);
                }
            }
        }
        Some(Self { slabs_per_panel, slabs, corrections })
    }

    /// Multiplies the first `count` lines of biased digits, each padded to a multiple of [`DEPTH`].
    /// `sums` gets every line's sums for the first panel, then for the second, and so on.
    pub(super) fn multiply(&self, lines: &[u8], count: usize, sums: &mut Vec<Sums>) {
        let lines = &lines.as_chunks().0[..count * self.slabs_per_panel];
        sums.resize(sums.len().max(count * self.corrections.len()), Sums::zeroed());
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

    fn panels(&self) -> impl Iterator<Item = &[Slab]> {
        self.slabs.chunks_exact(self.slabs_per_panel)
    }

    /// Each panel with each line, in the order of their sums.
    fn pairs<'a>(
        &'a self,
        lines: &'a [[u8; DEPTH]],
    ) -> impl Iterator<Item = (&'a [Slab], &'a [[u8; DEPTH]])> {
        self.panels()
            .flat_map(|panel| lines.chunks_exact(panel.len()).map(move |line| (panel, line)))
    }

    fn multiply_portably(&self, lines: &[[u8; DEPTH]], sums: &mut [Sums]) {
        for ((panel, line), sums) in self.pairs(lines).zip(sums) {
            let mut parts = [[0; DEPTH]; PANEL];
            for (digits, slab) in line.iter().zip(panel) {
                let digits = digits.map(|digit| i16::from(digit) - i16::from(DIGIT_BIAS));
                for (parts, weights) in parts.iter_mut().zip(&slab.0) {
                    for term in 0..DEPTH {
                        parts[term] += i32::from(digits[term] * i16::from(weights[term]));
                    }
                }
            }
            sums.0 = parts.map(|parts| parts.iter().sum());
        }
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use super::{DEPTH, DIGIT_BIAS, Packed, Slab, Sums};

    /// Six lines by four registers leave eight registers for weights and digits.
    const TILE_LINES: usize = 6;
    const CACHE_LINE: usize = 64;

    #[target_feature(enable = "avx512f,avx512vnni")]
    pub(super) fn multiply_vnni(matrix: &Packed, lines: &[[u8; DEPTH]], sums: &mut [Sums]) {
        let length = matrix.slabs_per_panel;
        let count = lines.len() / length;
        let tiles = count.div_ceil(TILE_LINES);
        // Each tile fetches its share of the next panel, so memory is busy all the time.
        let share = length * size_of::<Slab>() / tiles;
        for ((panel, start), sums) in
            matrix.panels().zip(&matrix.corrections).zip(sums.chunks_exact_mut(count))
        {
            for index in 0..tiles {
                let (from, to) = (index * count / tiles, (index + 1) * count / tiles);
                let ahead = panel.as_ptr_range().end.cast::<i8>().wrapping_add(index * share);
                let multiply = match (to - from, tiles) {
                    (1, _) => tile::<1, 4>,
                    (2, _) => tile::<2, 4>,
                    (3, _) => tile::<3, 4>,
                    (4, 1) => tile::<4, 4>,
                    (5, 1) => tile::<5, 4>,
                    (_, 1) => tile::<6, 4>,
                    (4, _) => tile::<4, 2>,
                    (5, 2 | 3) => tile::<5, 2>,
                    (_, 2 | 3) => tile::<6, 2>,
                    (5, _) => tile::<5, 1>,
                    _ => tile::<6, 1>,
                };
                let lines = &lines[from * length..to * length];
                multiply(panel, lines, start, (ahead, share / length), &mut sums[from..to]);
            }
        }
    }

    /// For each slab it also prefetches `FETCHES` cache lines at `ahead`, and moves that on by
    /// `stride` bytes. Those are never read, and may lie past the weights.
    #[target_feature(enable = "avx512f,avx512vnni")]
    fn tile<const LINES: usize, const FETCHES: usize>(
        panel: &[Slab],
        lines: &[[u8; DEPTH]],
        start: &Sums,
        (mut ahead, stride): (*const i8, usize),
        sums: &mut [Sums],
    ) {
        assert_eq!(lines.len(), LINES * panel.len());
        let mut totals = [bytemuck::cast::<_, [__m512i; 4]>(*start); LINES];
        for (index, slab) in panel.iter().enumerate() {
            for fetch in 0..FETCHES {
                _mm_prefetch::<_MM_HINT_T1>(ahead.wrapping_add(fetch * CACHE_LINE));
            }
            ahead = ahead.wrapping_add(stride);
            let weights: [__m512i; 4] = bytemuck::cast(*slab);
            for (line, totals) in totals.iter_mut().enumerate() {
                // SAFETY: below the length asserted above. A check here costs a tenth of the time.
                let digits = unsafe { lines.get_unchecked(line * panel.len() + index) };
                let digits = _mm512_set1_epi32(i32::from_le_bytes(*digits));
                for (total, weights) in totals.iter_mut().zip(weights) {
                    *total = _mm512_dpbusd_epi32(*total, digits, weights);
                }
            }
        }
        for (sums, totals) in sums[..LINES].iter_mut().zip(totals) {
            *sums = bytemuck::cast(totals);
        }
    }

    #[target_feature(enable = "avx2")]
    pub(super) fn multiply_avx2(matrix: &Packed, lines: &[[u8; DEPTH]], sums: &mut [Sums]) {
        let (bias, ones) = (_mm256_set1_epi8(DIGIT_BIAS as i8), _mm256_set1_epi16(1));
        for ((panel, line), sums) in matrix.pairs(lines).zip(sums) {
            let mut totals = [_mm256_setzero_si256(); 8];
            for (digits, slab) in line.iter().zip(panel) {
                // With the signs moved to the weights, no pair of products saturates 16 bits.
                let signed = _mm256_xor_si256(_mm256_set1_epi32(i32::from_le_bytes(*digits)), bias);
                let sizes = _mm256_abs_epi8(signed);
                let weights: [__m256i; 8] = bytemuck::cast(*slab);
                for (total, weights) in totals.iter_mut().zip(weights) {
                    let pairs = _mm256_maddubs_epi16(sizes, _mm256_sign_epi8(weights, signed));
                    *total = _mm256_add_epi32(*total, _mm256_madd_epi16(pairs, ones));
                }
            }
            *sums = bytemuck::cast(totals);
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
        for count in 1..=26 {
            let lines: Vec<u8> = (0..count * rows)
                .map(|_| rng.random_range(-128..384).clamp(0, 255) as u8)
                .collect();
            let check = |multiply: &dyn Fn(&mut Vec<Sums>)| {
                let mut sums = vec![Sums::zeroed(); 2 * count];
                multiply(&mut sums);
                for ((index, line), column) in
                    itertools::iproduct!(lines.chunks(rows).enumerate(), 0..columns)
                {
                    let term = |i: usize| (i32::from(line[i]) - 128) * steps[i * columns + column];
                    let sum = sums[column / PANEL * count + index].0[column % PANEL];
                    assert_eq!(sum, (0..rows).map(term).sum::<i32>());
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
