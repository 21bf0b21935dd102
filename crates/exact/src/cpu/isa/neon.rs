//! The primitives in NEON, with or without its dot products of bytes.

use std::arch::{aarch64::*, asm, is_aarch64_feature_detected};

use bytemuck::cast;

use super::{Instructions, Isa};

/// Proof of NEON, and of its dot products if `DOT`.
#[derive(Clone, Copy)]
pub struct Neon<const DOT: bool>(());

type Quarters = [int32x4_t; 4];

impl<const DOT: bool> Neon<DOT> {
    pub fn detect() -> Option<Self> {
        let is_here = is_aarch64_feature_detected!("neon")
            && (!DOT || is_aarch64_feature_detected!("dotprod"));
        is_here.then_some(Self(()))
    }
}

#[expect(clippy::undocumented_unsafe_blocks, reason = "each needs only what `self` is proof of")]
impl<const DOT: bool> Isa for Neon<DOT> {
    type Vector = Quarters;

    const INSTRUCTIONS: Instructions = if DOT { Instructions::NeonDot } else { Instructions::Neon };

    #[inline(always)]
    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "dotprod")]
        fn inside<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        if DOT { unsafe { inside(work) } } else { work() }
    }

    #[inline(always)]
    fn add(self, mut a: Quarters, b: Quarters) -> Quarters {
        for at in 0..4 {
            a[at] = unsafe { vaddq_s32(a[at], b[at]) };
        }
        a
    }

    #[inline(always)]
    fn dot(self, mut sums: Quarters, weights: Quarters, inputs: i32) -> Quarters {
        unsafe {
            let inputs = vreinterpretq_s8_s32(vdupq_n_s32(inputs));
            for at in 0..4 {
                let weights = vreinterpretq_s8_s32(weights[at]);
                sums[at] = if DOT {
                    signed_dot(sums[at], weights, inputs)
                } else {
                    // A pair is 2 * 128 * 127 at most, which fits in 16 bits.
                    let low = vmull_s8(vget_low_s8(weights), vget_low_s8(inputs));
                    vpadalq_s16(sums[at], vpaddq_s16(low, vmull_high_s8(weights, inputs)))
                };
            }
            sums
        }
    }

    #[inline(always)]
    fn weigh(self, mut sums: Quarters, words: Quarters, factors: i32) -> Quarters {
        let (halves, [first, second]): ([int16x8_t; 4], [i16; 2]) = (cast(words), cast(factors));
        for at in [0, 2] {
            unsafe {
                let firsts = vuzp1q_s16(halves[at], halves[at + 1]);
                let seconds = vuzp2q_s16(halves[at], halves[at + 1]);
                for (halves, factor) in [(firsts, first), (seconds, second)] {
                    sums[at] = vmlal_n_s16(sums[at], vget_low_s16(halves), factor);
                    sums[at + 1] = vmlal_high_n_s16(sums[at + 1], halves, factor);
                }
            }
        }
        sums
    }

    #[inline(always)]
    fn nibbles(self, bytes: Quarters) -> [Quarters; 2] {
        let bytes: [uint8x16_t; 4] = cast(bytes);
        let (mut low, mut high) = (bytes, bytes);
        for at in 0..4 {
            low[at] = unsafe { vandq_u8(bytes[at], vdupq_n_u8(15)) };
            high[at] = unsafe { vshrq_n_u8::<4>(bytes[at]) };
        }
        [cast(low), cast(high)]
    }

    #[inline(always)]
    fn add_group(
        self,
        mut sums: Quarters,
        partial: Quarters,
        [steps, offsets]: [Quarters; 2],
        total: i32,
    ) -> Quarters {
        for at in 0..4 {
            sums[at] = unsafe {
                vmlsq_n_s32(vmlaq_s32(sums[at], partial[at], steps[at]), offsets[at], total)
            };
        }
        sums
    }
}

/// `vdotq_s32`, which stable Rust does not have yet.
#[inline]
#[target_feature(enable = "dotprod")]
fn signed_dot(mut sums: int32x4_t, a: int8x16_t, b: int8x16_t) -> int32x4_t {
    // SAFETY: it touches only these registers.
    unsafe {
        asm!(
            "sdot {0:v}.4s, {1:v}.16b, {2:v}.16b",
            inout(vreg) sums, in(vreg) a, in(vreg) b,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    sums
}
