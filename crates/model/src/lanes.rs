//! Reductions that vectorise, yet give the same bits on every processor: the order is written out.

use std::hint::black_box;

const LANES: usize = 32;

/// The sum of `term` over pairs of values.
#[inline(always)]
pub(crate) fn sum(a: &[f32], b: &[f32], term: impl Fn(f32, f32) -> f32) -> f32 {
    let ((a, a_rest), (b, b_rest)) = (a.as_chunks::<LANES>(), b.as_chunks::<LANES>());
    let mut lanes = [0.0; LANES];
    for (a, b) in a.iter().zip(b) {
        for lane in 0..LANES {
            lanes[lane] += term(a[lane], b[lane]);
        }
    }
    // Left to see the whole tree, the compiler rearranges the loop above into narrow vectors.
    let lanes = black_box(lanes);
    let halves: [f32; 16] = black_box(std::array::from_fn(|i| lanes[i] + lanes[i + 16]));
    let quarters: [f32; 4] = black_box(std::array::from_fn(|i| {
        (halves[i] + halves[i + 8]) + (halves[i + 4] + halves[i + 12])
    }));
    let total = (quarters[0] + quarters[2]) + (quarters[1] + quarters[3]);
    a_rest.iter().zip(b_rest).fold(total, |total, (a, b)| total + term(*a, *b))
}

#[inline(always)]
pub(crate) fn dot(a: &[f32], b: &[f32]) -> f32 {
    sum(a, b, |a, b| a * b)
}

/// The sum of squares, in `f64`.
#[inline(always)]
pub(crate) fn squares(values: &[f32]) -> f64 {
    let ((chunks, rest), mut lanes) = (values.as_chunks::<16>(), [0.0; 16]);
    for chunk in chunks {
        for (lane, value) in lanes.iter_mut().zip(chunk) {
            *lane = f64::from(*value).mul_add(f64::from(*value), *lane);
        }
    }
    let lanes = black_box(lanes);
    let quarters: [f64; 4] =
        std::array::from_fn(|i| (lanes[i] + lanes[i + 8]) + (lanes[i + 4] + lanes[i + 12]));
    let total = (quarters[0] + quarters[2]) + (quarters[1] + quarters[3]);
    rest.iter().fold(total, |total, value| total + f64::from(*value) * f64::from(*value))
}

/// NaN if any value is.
#[inline(always)]
pub(crate) fn largest_size(values: &[f32]) -> f32 {
    // As integers, sizes keep their order, and the compiler is free to take them in any order.
    f32::from_bits(values.iter().map(|value| value.abs().to_bits()).fold(0, u32::max))
}
