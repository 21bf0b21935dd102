//! The product with AVX2's 16-bit dot products. Weights are widened once for each tile.

use std::arch::x86_64::*;

use super::{DEPTH, PANEL, Packed, Slab, Sums, tiles};

/// Six lines by two registers leave four registers for weights, values and products.
const TILE_LINES: usize = 6;
const TILE_COLUMNS: usize = 8;

#[target_feature(enable = "avx2")]
pub(super) fn multiply(matrix: &Packed, lines: &[[i16; DEPTH]], sums: &mut [Sums]) {
    let (length, panels) = (matrix.slabs_per_panel, matrix.totals.len());
    for (index, panel) in matrix.panels().enumerate() {
        for (first, tile_lines) in tiles(lines.len() / length, TILE_LINES) {
            let multiply = [tile::<1>, tile::<2>, tile::<3>, tile::<4>, tile::<5>, tile::<6>];
            let sums = (&mut sums[first * panels + index..], panels);
            multiply[tile_lines - 1](panel, &lines[first * length..], sums);
        }
    }
}

#[target_feature(enable = "avx2")]
fn tile<const LINES: usize>(
    panel: &[Slab],
    lines: &[[i16; DEPTH]],
    (sums, panels): (&mut [Sums], usize),
) {
    let lines: [&[[i16; DEPTH]]; LINES] =
        std::array::from_fn(|line| &lines[line * panel.len()..][..panel.len()]);
    for column in (0..PANEL).step_by(TILE_COLUMNS) {
        // Each register has two partial sums for each of four columns.
        let mut parts = [[_mm256_setzero_si256(); 2]; LINES];
        let ahead = panel.as_ptr_range().end.cast::<[i8; TILE_COLUMNS * DEPTH]>();
        let ahead = ahead.wrapping_add(column / TILE_COLUMNS * panel.len());
        for (index, slab) in panel.iter().enumerate() {
            _mm_prefetch::<_MM_HINT_T1>(ahead.wrapping_add(index).cast());
            let bytes = slab.0.as_chunks::<TILE_COLUMNS>().0[column / TILE_COLUMNS];
            let [left, right]: [__m128i; 2] = bytemuck::cast(bytes);
            let weights = [_mm256_cvtepi8_epi16(left), _mm256_cvtepi8_epi16(right)];
            for (line, parts) in lines.iter().zip(&mut parts) {
                // SAFETY: each line was cut to the panel's length.
                let values = unsafe { line.get_unchecked(index) };
                let values = _mm256_set1_epi64x(bytemuck::cast(*values));
                for (part, weights) in parts.iter_mut().zip(weights) {
                    *part = _mm256_add_epi32(*part, _mm256_madd_epi16(values, weights));
                }
            }
        }
        for (line, [left, right]) in parts.into_iter().enumerate() {
            let joined = _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_hadd_epi32(left, right));
            sums[line * panels].0.as_chunks_mut::<TILE_COLUMNS>().0[column / TILE_COLUMNS] =
                bytemuck::cast(joined);
        }
    }
}
