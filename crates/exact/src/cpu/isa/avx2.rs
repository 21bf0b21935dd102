//! The primitives in AVX2. Its product of bytes, `vpmaddubsw`, adds each pair in 16 bits and saturates,
//! so every use here says why its sums fit.

use std::arch::x86_64::*;

use super::{Instructions, Isa, LANES};

/// Proof of AVX2.
#[derive(Clone, Copy)]
pub struct Avx2(());

type Halves = [__m256i; 2];

impl Avx2 {
    pub fn detect() -> Option<Self> {
        is_x86_feature_detected!("avx2").then_some(Self(()))
    }
}

#[expect(clippy::undocumented_unsafe_blocks, reason = "each needs only what `self` is proof of")]
impl Isa for Avx2 {
    type Vector = Halves;

    const INSTRUCTIONS: Instructions = Instructions::Avx2;
    /// A word of partial sums is two halves, and each is multiplied by the step.
    const STEP_FACTOR: i32 = 0x1_0001;

    #[inline(always)]
    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx2")]
        fn inside<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        unsafe { inside(work) }
    }

    #[inline(always)]
    fn add(self, a: Halves, b: Halves) -> Halves {
        unsafe { [_mm256_add_epi32(a[0], b[0]), _mm256_add_epi32(a[1], b[1])] }
    }

    #[inline(always)]
    fn dot(self, mut sums: Halves, weights: Halves, inputs: i32) -> Halves {
        unsafe {
            // The inputs' signs move to the weights. A pair is then 2 * 128 * 127 at most.
            let inputs = _mm256_set1_epi32(inputs);
            let sizes = _mm256_abs_epi8(inputs);
            for half in 0..2 {
                let pairs = _mm256_maddubs_epi16(sizes, _mm256_sign_epi8(weights[half], inputs));
                sums[half] =
                    _mm256_add_epi32(sums[half], _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
            }
            sums
        }
    }

    #[inline(always)]
    fn weigh(self, sums: Halves, [a, b]: Halves, factors: i32) -> Halves {
        unsafe {
            let factors = _mm256_set1_epi32(factors);
            self.add(sums, [_mm256_madd_epi16(a, factors), _mm256_madd_epi16(b, factors)])
        }
    }

    #[inline(always)]
    fn nibbles(self, [a, b]: Halves) -> [Halves; 2] {
        unsafe {
            let low = _mm256_set1_epi8(15);
            let (high_a, high_b) = (_mm256_srli_epi32::<4>(a), _mm256_srli_epi32::<4>(b));
            [
                [_mm256_and_si256(a, low), _mm256_and_si256(b, low)],
                [_mm256_and_si256(high_a, low), _mm256_and_si256(high_b, low)],
            ]
        }
    }

    #[inline(always)]
    fn dot_codes(self, mut partial: Halves, codes: Halves, inputs: i32) -> Halves {
        unsafe {
            // Eight pairs are 8 * 2 * 15 * 128 at most, so a whole group stays in 16 bits.
            let inputs = _mm256_set1_epi32(inputs);
            for half in 0..2 {
                partial[half] = settled(_mm256_add_epi16(
                    partial[half],
                    _mm256_maddubs_epi16(codes[half], inputs),
                ));
            }
            partial
        }
    }

    #[inline(always)]
    fn add_group(
        self,
        mut sums: Halves,
        partial: Halves,
        [steps, offsets]: [Halves; 2],
        total: i32,
    ) -> Halves {
        unsafe {
            for half in 0..2 {
                let scaled = _mm256_madd_epi16(partial[half], steps[half]);
                let excess = _mm256_madd_epi16(offsets[half], _mm256_set1_epi32(total));
                sums[half] = _mm256_add_epi32(sums[half], _mm256_sub_epi32(scaled, excess));
            }
            sums
        }
    }

    #[inline(always)]
    fn mix(self, values: &mut [f32; LANES]) {
        unsafe {
            let mut halves: [__m256; 2] = bytemuck::cast(*values);
            for x in &mut halves {
                *x = level::<0xAA>(*x, _mm256_permute_ps::<0b10_11_00_01>(*x));
                *x = level::<0xCC>(*x, _mm256_permute_ps::<0b01_00_11_10>(*x));
                *x = level::<0xF0>(*x, _mm256_permute2f128_ps::<1>(*x, *x));
            }
            let [low, high] = halves;
            *values = bytemuck::cast([_mm256_add_ps(low, high), _mm256_sub_ps(low, high)]);
        }
    }
}

/// One level of mixing. The `UPPER` one of each pair becomes the `other` minus itself.
#[inline]
#[target_feature(enable = "avx2")]
fn level<const UPPER: i32>(own: __m256, other: __m256) -> __m256 {
    _mm256_blend_ps::<UPPER>(_mm256_add_ps(own, other), _mm256_sub_ps(other, own))
}

/// `sum` itself. It keeps the compiler from putting additions off, for which there are too few registers.
#[inline]
#[target_feature(enable = "avx2")]
fn settled(mut sum: __m256i) -> __m256i {
    // SAFETY: it is no instruction at all.
    unsafe {
        std::arch::asm!("/* {0} */", inout(ymm_reg) sum, options(nomem, nostack, preserves_flags))
    };
    sum
}
