//! The product with AVX-512's byte dot products: one for a value's low byte, one for its high.
//!
//! Each panel is fetched while the one before it is in use.

use std::arch::x86_64::*;

use super::{DEPTH, Packed, Slab, Sums, tiles};

/// Three lines by two bytes by four registers leave eight registers for weights and values.
const TILE_LINES: usize = 3;
const CACHE_LINE: usize = 64;

/// The low bytes of [`DEPTH`] values, and their high bytes. The instruction wants them unsigned,
/// so each value has had 2¹⁵ added.
type Split = [[u8; DEPTH]; 2];

pub(super) fn is_available() -> bool {
    is_x86_feature_detected!("avx512vnni") && is_x86_feature_detected!("avx512bw")
}

#[target_feature(enable = "avx512bw,avx512vnni")]
pub(super) fn multiply(matrix: &Packed, lines: &mut [[i16; DEPTH]], sums: &mut [Sums]) {
    let (lines, length, panels) = (split(lines), matrix.slabs_per_panel, matrix.totals.len());
    let tiles = || tiles(lines.len() / length, TILE_LINES);
    // Each tile fetches its share of the next panel, so memory is busy all the time.
    let count = tiles().len();
    let fetches = size_of::<Slab>().div_ceil(CACHE_LINE * count).next_power_of_two();
    let stride = size_of::<Slab>() / (count * fetches);
    for (index, (panel, totals)) in matrix.panels().zip(&matrix.totals).enumerate() {
        let mut ahead = panel.as_ptr_range().end.cast::<i8>();
        for (first, tile_lines) in tiles() {
            let multiply = match (tile_lines, fetches) {
                (1, _) => tile::<1, 4>,
                (2, 4) => tile::<2, 4>,
                (_, 4) => tile::<3, 4>,
                (2, 2) => tile::<2, 2>,
                (_, 2) => tile::<3, 2>,
                (2, _) => tile::<2, 1>,
                _ => tile::<3, 1>,
            };
            let sums = (&mut sums[first * panels + index..], panels);
            multiply(panel, totals, &lines[first * length..], (ahead, stride), sums);
            ahead = ahead.wrapping_add(stride * length);
        }
    }
}

#[target_feature(enable = "avx512bw")]
fn split(lines: &mut [[i16; DEPTH]]) -> &[Split] {
    const ORDER: [u8; 16] = [0, 2, 4, 6, 1, 3, 5, 7, 8, 10, 12, 14, 9, 11, 13, 15];
    let split = |values: [[i16; DEPTH]; 8]| -> [[i16; DEPTH]; 8] {
        let unsigned = _mm512_xor_si512(bytemuck::cast(values), _mm512_set1_epi16(i16::MIN));
        bytemuck::cast(_mm512_shuffle_epi8(unsigned, bytemuck::cast([ORDER; 4])))
    };
    let (registers, rest) = lines.as_chunks_mut();
    registers.iter_mut().for_each(|values| *values = split(*values));
    rest.iter_mut().for_each(|values| *values = split([*values; 8])[0]);
    bytemuck::cast_slice(lines)
}

/// For each slab it also prefetches `FETCHES` cache lines, spread over a panel's length from `ahead`
/// because memory serves several pages at once, and moves that on by `stride` bytes. Those are never
/// read, and may lie past the weights.
#[target_feature(enable = "avx512bw,avx512vnni")]
fn tile<const LINES: usize, const FETCHES: usize>(
    panel: &[Slab],
    totals: &Sums,
    lines: &[Split],
    (mut ahead, stride): (*const i8, usize),
    (sums, panels): (&mut [Sums], usize),
) {
    let lines: [&[Split]; LINES] =
        std::array::from_fn(|line| &lines[line * panel.len()..][..panel.len()]);
    let mut parts = [[[_mm512_setzero_si512(); 4]; 2]; LINES];
    for (index, slab) in panel.iter().enumerate() {
        for fetch in 0..FETCHES {
            _mm_prefetch::<_MM_HINT_T1>(ahead.wrapping_add(fetch * size_of_val(panel) / FETCHES));
        }
        ahead = ahead.wrapping_add(stride);
        let weights: [__m512i; 4] = bytemuck::cast(*slab);
        for (line, parts) in lines.iter().zip(&mut parts) {
            // SAFETY: each line was cut to the panel's length. A check costs a tenth of the time.
            for (bytes, parts) in unsafe { line.get_unchecked(index) }.iter().zip(parts) {
                let bytes = _mm512_set1_epi32(i32::from_le_bytes(*bytes));
                for (part, weights) in parts.iter_mut().zip(weights) {
                    *part = _mm512_dpbusd_epi32(*part, bytes, weights);
                }
            }
        }
    }
    // These steps may wrap around, but the result fits, so it is right.
    let totals: [__m512i; 4] = bytemuck::cast(*totals);
    for (line, [mut low, high]) in parts.into_iter().enumerate() {
        for at in 0..4 {
            let joined = _mm512_add_epi32(low[at], _mm512_slli_epi32::<8>(high[at]));
            low[at] = _mm512_sub_epi32(joined, _mm512_slli_epi32::<15>(totals[at]));
        }
        sums[line * panels] = bytemuck::cast(low);
    }
}
