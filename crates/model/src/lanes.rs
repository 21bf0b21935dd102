//! Reductions that vectorise, yet give the same bits on every processor: the order is written out.

use std::{env, hint::black_box, sync::LazyLock};

use multiversion::multiversion;
use pulp::Arch;

const LANES: usize = 32;

/// The widest vectors of this processor, or narrower ones if `HEARTHMESH_SIMD` is `avx2` or `none`.
// Narrower ones gain no speed and change no bit, so that is off. Set it to test that they don't.
// See journal/exact-reference.md.
pub(crate) static VECTORS: LazyLock<Arch> =
    LazyLock::new(|| match env::var("HEARTHMESH_SIMD").as_deref() {
        Ok("none") => Arch::Scalar,
        #[cfg(target_arch = "x86_64")]
        Ok("avx2") => pulp::x86::V3::try_new().map_or(Arch::Scalar, Arch::V3),
        _ => Arch::new(),
    });

/// The sum of `term` over pairs of values.
#[inline(always)]
pub fn sum(a: &[f32], b: &[f32], term: impl Fn(f32, f32) -> f32) -> f32 {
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

/// The dot product.
#[inline(always)]
pub fn dot(a: &[f32], b: &[f32]) -> f32 {
    sum(a, b, |a, b| a * b)
}

/// The sum of squares, in `f64`.
#[inline(always)]
pub fn squares(values: &[f32]) -> f64 {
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
pub fn largest_size(values: &[f32]) -> f32 {
    // As integers, sizes keep their order, and the compiler is free to take them in any order.
    f32::from_bits(values.iter().map(|value| value.abs().to_bits()).fold(0, u32::max))
}

/// The highest of `values`, if none is NaN.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub fn highest(values: &[f32]) -> f32 {
    // As integers with the order of the floats, the compiler is free to take them in any order.
    let ordered = |bits: i32| bits ^ ((bits >> 31) & i32::MAX);
    let highest = values.iter().map(|it| ordered(it.to_bits() as i32)).fold(i32::MIN, i32::max);
    f32::from_bits(ordered(highest) as u32)
}
