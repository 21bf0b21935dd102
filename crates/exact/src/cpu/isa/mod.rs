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
    memory::{LANES, Line, factors, weighed},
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

    /// Adds each of `words`, [`weighed`], to its word of `sums`, and wraps.
    #[inline(always)]
    fn weigh(self, sums: Self::Vector, words: Self::Vector, factors: i32) -> Self::Vector {
        let words: [i32; LANES] = bytemuck::cast(words);
        self.add(sums, bytemuck::cast(words.map(|word| weighed(word, factors))))
    }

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

    /// Starts to bring a line into the cache. Any address will do. One that `is_next` to be read goes
    /// into the nearest cache on x86.
    #[inline(always)]
    fn prefetch(self, address: *const u8, is_next: bool) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 has it, and it never faults.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T0, _MM_HINT_T1, _mm_prefetch};
            if is_next {
                _mm_prefetch::<_MM_HINT_T0>(address.cast());
            } else {
                _mm_prefetch::<_MM_HINT_T1>(address.cast());
            }
        }
        #[cfg(target_arch = "aarch64")]
        // SAFETY: every 64-bit ARM has it, and it never faults.
        unsafe {
            std::arch::asm!("prfm pldl2keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
        }
        let _ = (address, is_next);
    }

    #[inline(always)]
    fn load(self, line: &Line) -> Self::Vector {
        bytemuck::cast(*line)
    }

    #[inline(always)]
    fn zero(self) -> Self::Vector {
        bytemuck::Zeroable::zeroed()
    }

    /// `start` plus the [checksum](super::memory) of `lines`.
    #[inline(always)]
    fn sum(self, start: Line, lines: &[Line]) -> Line {
        let (fours, rest) = lines.as_chunks::<4>();
        let mut sums = [self.load(&start), self.zero(), self.zero(), self.zero()];
        for four in fours {
            let factors = factors(four);
            for at in 0..4 {
                sums[at] = self.weigh(sums[at], self.load(&four[at]), factors[at]);
            }
        }
        let mut sum = self.add(self.add(sums[0], sums[1]), self.add(sums[2], sums[3]));
        for line in rest {
            sum = self.weigh(sum, self.load(line), factors(line)[0]);
        }
        bytemuck::cast(sum)
    }

    /// Whether a run is still [sealed](super::memory), given the `sum` of some of its lines, and the `rest` up
    /// to its end. Ask after their use, so that the answer covers it.
    #[inline(always)]
    fn completes(self, sum: Line, rest: &[Line]) -> bool {
        let (seal, others) = rest.split_last().expect("there is a line for the checksum");
        let sum = self.sum(sum, others);
        sum.0.iter().zip(seal.0).fold(0, |differences, (a, b)| differences | (a ^ b)) == 0
    }

    /// The same for a whole run.
    #[inline(always)]
    fn is_sealed(self, lines: &[Line]) -> bool {
        self.completes(Line::ZERO, lines)
    }
}
