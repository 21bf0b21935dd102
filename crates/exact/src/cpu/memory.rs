//! Memory in cache lines, and the checksum that finds flipped bits in it.
//!
//! A *sealed* run of lines ends in the checksum of the others. Each lane of that is a sum of half-words, each
//! times an odd factor that goes with its address. So fresh memory is sealed, a change to one word is made good
//! in one other, and lines may be added in any order. They may not be moved.
//!
//! Invariant: no one or two flipped bits leave a run of up to [`RUN_LINES_MAX`] lines sealed. A flip moves the sum by
//! a factor times a power of two, which is less than 2^30, and no two half-words have the same factor.

use std::ops::{Deref, DerefMut};

use bytemuck::{Pod, Zeroable};
use memmap2::{MmapMut, MmapOptions};

use crate::DeviceError;

/// The words in a [`Line`].
pub const LANES: usize = 16;
/// The bytes in a [`Line`].
pub const LINE_BYTES: usize = 64;

/// A cache line, which is also the vector in which kernels think.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct Line(pub [i32; LANES]);

impl Line {
    /// The checksum of no lines.
    pub const ZERO: Self = Self([0; LANES]);
}

/// After so many lines the factors repeat.
pub const RUN_LINES_MAX: usize = 2048;

/// For each line, the factors of its words' two halves. They are scattered, so that three flips seldom cancel either.
static FACTORS: [i32; RUN_LINES_MAX + 3] = {
    /// Each step is one-to-one on 14 bits and keeps 0, so these differ from each other and from 1.
    const fn factor(half: usize) -> i32 {
        let mixed = ((half as i32 + 1) * 0x2C1B) & 0x3FFF;
        2 * (((mixed ^ mixed >> 7) * 0x1A53) & 0x3FFF) + 1
    }
    let (mut factors, mut at) = ([0; _], 0);
    while at < factors.len() {
        let half = 2 * (at % RUN_LINES_MAX);
        factors[at] = factor(half) | factor(half + 1) << 16;
        at += 1;
    }
    factors
};

/// Those of the line that holds `place`, and of the next three.
#[inline(always)]
pub fn factors<T>(place: *const T) -> &'static [i32; 4] {
    FACTORS[place.addr() / LINE_BYTES % RUN_LINES_MAX..].first_chunk().expect("three are spare")
}

/// What a `word` with these `factors` adds to a checksum.
#[inline(always)]
pub fn weighed(word: i32, factors: i32) -> i32 {
    (word << 16 >> 16) * (factors << 16 >> 16) + (word >> 16) * (factors >> 16)
}

/// Lines straight from the system. They start as zeros, and take no memory until they are written.
pub struct Lines(MmapMut);

impl Lines {
    /// For lines of which only some may ever be used.
    pub fn sparse(count: usize) -> Result<Self, DeviceError> {
        Self::map(MmapOptions::new().no_reserve_swap(), count)
    }

    /// For lines that are all written at once, and then read again and again.
    pub fn dense(count: usize) -> Result<Self, DeviceError> {
        let lines = Self::map(&mut MmapOptions::new(), count)?;
        // Without huge pages it is only slower.
        #[cfg(target_os = "linux")]
        let _ = lines.0.advise(memmap2::Advice::HugePage);
        Ok(lines)
    }

    fn map(options: &mut MmapOptions, count: usize) -> Result<Self, DeviceError> {
        let bytes = count.saturating_mul(LINE_BYTES);
        let refused = |error| DeviceError::OutOfMemory(format!("{bytes} bytes: {error}"));
        options.len(bytes).map_anon().map(Self).map_err(refused)
    }
}

impl Deref for Lines {
    type Target = [Line];

    fn deref(&self) -> &[Line] {
        bytemuck::cast_slice(&self.0)
    }
}

impl DerefMut for Lines {
    fn deref_mut(&mut self) -> &mut [Line] {
        bytemuck::cast_slice_mut(&mut self.0)
    }
}

/// Room for intermediate values, which is kept between calls and never cleared.
#[derive(Default)]
pub struct Buffer(Vec<Line>);

impl Buffer {
    /// Its first `count` items, for which it grows if it has to.
    #[inline(always)]
    pub fn take<T: Pod>(&mut self, count: usize) -> &mut [T] {
        let lines = (count * size_of::<T>()).div_ceil(LINE_BYTES);
        if self.0.len() < lines {
            self.0.resize(lines, Line::default());
        }
        let bytes: &mut [u8] = bytemuck::cast_slice_mut(&mut self.0);
        bytemuck::cast_slice_mut(&mut bytes[..count * size_of::<T>()])
    }
}
