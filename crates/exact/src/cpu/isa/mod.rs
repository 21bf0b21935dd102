//! The primitives that each instruction set supplies.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(target_arch = "aarch64")]
mod neon;
mod portable;

#[cfg(target_arch = "aarch64")]
pub use self::neon::Neon;
pub use self::portable::Portable;
#[cfg(target_arch = "x86_64")]
pub use self::{avx2::Avx2, avx512::Avx512Vnni};
use super::{
    Instructions,
    memory::{LANES, Line},
};

/// An instruction set. A value is proof that this processor has it.
///
/// The primitives are fast only inside [`Self::enter`], so all that lies between must be inlined.
pub trait Isa: Copy + Send + Sync + 'static {
    /// A [`Line`] in registers.
    type Vector: bytemuck::Pod;

    const INSTRUCTIONS: Instructions;
    /// What [`Self::dot`] needs added to each weight: 128 if it takes them as unsigned, or else 0.
    const BIAS: u8 = 0;
    /// How many vectors of sums fit in the registers, beside a product's operands.
    const SUMS: usize = 4;
    /// From so many rows on, it pays to expand W4 to bytes first.
    const EXPANDS_FROM: usize = usize::MAX;
    /// What [`Self::add_group`] needs its steps multiplied by.
    const STEP_FACTOR: i32 = 1;

    /// Runs `work`, which is compiled for these instructions if it is inlined.
    fn enter<T>(self, work: impl FnOnce() -> T) -> T;

    /// Adds words, and wraps.
    fn add(self, a: Self::Vector, b: Self::Vector) -> Self::Vector;

    /// Adds to each word of `sums` the dot product of its four bytes in `weights` with the four signed bytes
    /// of `inputs`. Weights lie between -127 and 127 before their [bias](Self::BIAS).
    fn dot(self, sums: Self::Vector, weights: Self::Vector, inputs: i32) -> Self::Vector;

    /// The low halves of all bytes, and the high halves.
    fn nibbles(self, bytes: Self::Vector) -> [Self::Vector; 2];

    /// As [`Self::dot`], for weights from 0 to 15 with no bias. `partial` starts at zero, takes eight of
    /// these at most, and is in a form that only [`Self::add_group`] knows.
    #[inline(always)]
    fn dot_codes(self, partial: Self::Vector, codes: Self::Vector, inputs: i32) -> Self::Vector {
        self.dot(partial, codes, inputs)
    }

    /// `sums + partial * steps - offsets * total`, word by word. `total` fits in 16 bits.
    fn add_group(
        self,
        sums: Self::Vector,
        partial: Self::Vector,
        steps_and_offsets: [Self::Vector; 2],
        total: i32,
    ) -> Self::Vector;

    /// [Mixes](crate::definition::vector::mix) sixteen values.
    #[inline(always)]
    fn mix(self, values: &mut [f32; LANES]) {
        for distance in [1, 2, 4, 8] {
            let old = *values;
            for (at, value) in values.iter_mut().enumerate() {
                let other = old[at ^ distance];
                *value = if at & distance == 0 { old[at] + other } else { other - old[at] };
            }
        }
    }

    /// `a * b + c`, rounded twice. Only the test that plants a fused multiply replaces it.
    #[inline(always)]
    fn multiply_then_add(self, a: f32, b: f32, c: f32) -> f32 {
        a * b + c
    }

    /// Starts to bring a line into the cache. Any address will do.
    #[inline(always)]
    fn prefetch(self, address: *const u8) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 has it, and it never faults.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T1>(address.cast());
        }
        #[cfg(target_arch = "aarch64")]
        // SAFETY: every 64-bit ARM has it, and it never faults.
        unsafe {
            std::arch::asm!("prfm pldl2keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
        }
        let _ = address;
    }

    #[inline(always)]
    fn load(self, line: &Line) -> Self::Vector {
        bytemuck::cast(*line)
    }

    #[inline(always)]
    fn zero(self) -> Self::Vector {
        bytemuck::Zeroable::zeroed()
    }

    /// `start` plus all of `lines`, lane by lane.
    #[inline(always)]
    fn sum(self, start: Line, lines: &[Line]) -> Line {
        let (fours, rest) = lines.as_chunks::<4>();
        let mut sum = self.load(&start);
        for [a, b, c, d] in fours {
            let pairs =
                (self.add(self.load(a), self.load(b)), self.add(self.load(c), self.load(d)));
            sum = self.add(sum, self.add(pairs.0, pairs.1));
        }
        for line in rest {
            sum = self.add(sum, self.load(line));
        }
        bytemuck::cast(sum)
    }

    /// Whether `lines` are still [sealed](super::memory). Ask after their use, so that the answer covers it.
    #[inline(always)]
    fn is_sealed(self, lines: &[Line]) -> bool {
        self.sum(Line::ZERO, lines) == Line::ZERO
    }
}
