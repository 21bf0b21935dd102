//! The primitives in plain Rust.

use std::array::from_fn;

use super::{Instructions, Isa, LANES};

/// Any processor.
#[derive(Clone, Copy)]
pub struct Portable;

type Words = [i32; LANES];

impl Isa for Portable {
    type Vector = Words;

    const INSTRUCTIONS: Instructions = Instructions::Portable;

    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        work()
    }

    #[inline(always)]
    fn add(self, a: Words, b: Words) -> Words {
        from_fn(|lane| a[lane].wrapping_add(b[lane]))
    }

    #[inline(always)]
    fn dot(self, mut sums: Words, weights: Words, inputs: i32) -> Words {
        // Two products of bytes add up within 16 bits, in which even SSE2 can multiply.
        let (weights, inputs): ([i16; 2 * LANES], [i16; 2 * LANES]) =
            (bytemuck::cast(weights), bytemuck::cast([inputs; LANES]));
        let mut pairs = [0_i16; 2 * LANES];
        for ((pair, a), b) in pairs.iter_mut().zip(weights).zip(inputs) {
            *pair = (a << 8 >> 8) * (b << 8 >> 8) + (a >> 8) * (b >> 8);
        }
        for (sum, pairs) in sums.iter_mut().zip(bytemuck::cast::<_, Words>(pairs)) {
            *sum += (pairs << 16 >> 16) + (pairs >> 16);
        }
        sums
    }

    #[inline(always)]
    fn nibbles(self, bytes: Words) -> [Words; 2] {
        [bytes.map(|word| word & 0x0F0F_0F0F), bytes.map(|word| (word >> 4) & 0x0F0F_0F0F)]
    }

    #[inline(always)]
    fn add_group(
        self,
        sums: Words,
        partial: Words,
        [steps, offsets]: [Words; 2],
        total: i32,
    ) -> Words {
        from_fn(|lane| sums[lane] + partial[lane] * steps[lane] - offsets[lane] * total)
    }
}
