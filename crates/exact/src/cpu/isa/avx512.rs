//! The primitives in AVX-512 with VNNI, whose one instruction multiplies and adds 64 pairs of bytes.

use std::arch::x86_64::*;

use super::{Instructions, Isa, LANES};

/// Proof of AVX-512 with VNNI.
#[derive(Clone, Copy)]
pub struct Avx512Vnni(());

impl Avx512Vnni {
    pub fn detect() -> Option<Self> {
        let is_here = is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512vnni");
        is_here.then_some(Self(()))
    }
}

#[expect(clippy::undocumented_unsafe_blocks, reason = "each needs only what `self` is proof of")]
impl Isa for Avx512Vnni {
    type Vector = __m512i;

    const INSTRUCTIONS: Instructions = Instructions::Avx512Vnni;
    const BIAS: u8 = 128;
    const SUMS: usize = 24;
    const EXPANDS_FROM: usize = 6;

    #[inline(always)]
    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx512bw,avx512dq,avx512vl,avx512vnni")]
        fn inside<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        unsafe { inside(work) }
    }

    #[inline(always)]
    fn add(self, a: __m512i, b: __m512i) -> __m512i {
        unsafe { _mm512_add_epi32(a, b) }
    }

    #[inline(always)]
    fn dot(self, sums: __m512i, weights: __m512i, inputs: i32) -> __m512i {
        unsafe { _mm512_dpbusd_epi32(sums, weights, _mm512_set1_epi32(inputs)) }
    }

    #[inline(always)]
    fn weigh(self, sums: __m512i, words: __m512i, factors: i32) -> __m512i {
        unsafe { add_pairs(sums, words, _mm512_set1_epi32(factors)) }
    }

    #[inline(always)]
    fn nibbles(self, bytes: __m512i) -> [__m512i; 2] {
        unsafe {
            let low = _mm512_set1_epi8(15);
            [_mm512_and_si512(bytes, low), _mm512_and_si512(_mm512_srli_epi32::<4>(bytes), low)]
        }
    }

    #[inline(always)]
    fn add_group(
        self,
        sums: __m512i,
        partial: __m512i,
        [steps, offsets]: [__m512i; 2],
        total: i32,
    ) -> __m512i {
        unsafe {
            let sums = _mm512_add_epi32(sums, _mm512_mullo_epi32(partial, steps));
            add_pairs(sums, offsets, _mm512_set1_epi32(-total))
        }
    }

    #[inline(always)]
    fn mix(self, values: &mut [f32; LANES]) {
        unsafe {
            let mut x: __m512 = bytemuck::cast(*values);
            x = level(x, _mm512_permute_ps::<0b10_11_00_01>(x), 0xAAAA);
            x = level(x, _mm512_permute_ps::<0b01_00_11_10>(x), 0xCCCC);
            x = level(x, _mm512_shuffle_f32x4::<0b10_11_00_01>(x, x), 0xF0F0);
            x = level(x, _mm512_shuffle_f32x4::<0b01_00_11_10>(x, x), 0xFF00);
            *values = bytemuck::cast(x);
        }
    }
}

/// `_mm512_dpwssd_epi32` as one instruction. The compiler would make two of it, and put the additions off until it
/// ran out of registers.
#[inline]
#[target_feature(enable = "avx512f,avx512vnni")]
fn add_pairs(mut sums: __m512i, a: __m512i, b: __m512i) -> __m512i {
    // SAFETY: it changes only that register.
    unsafe {
        std::arch::asm!(
            "vpdpwssd {}, {}, {}",
            inout(zmm_reg) sums, in(zmm_reg) a, in(zmm_reg) b,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    sums
}

/// One level of mixing. The `upper` one of each pair becomes the `other` minus itself.
#[inline]
#[target_feature(enable = "avx512f")]
fn level(own: __m512, other: __m512, upper: __mmask16) -> __m512 {
    _mm512_mask_sub_ps(_mm512_add_ps(own, other), upper, other, own)
}
