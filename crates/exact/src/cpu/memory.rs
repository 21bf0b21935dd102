//! Memory in cache lines, and the checksum that finds flipped bits in it.
//!
//! Invariant: a *sealed* run of lines adds up to zero in each lane. So fresh memory is sealed, and a change
//! to one word is made good by a change to one other.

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
    /// What sealed lines add up to.
    pub const ZERO: Self = Self([0; LANES]);
}

/// Makes `lines` sealed, by changing the last of them.
pub fn seal(lines: &mut [Line]) {
    let sum = sum(lines);
    let last = lines.last_mut().expect("there is a line for the checksum");
    last.0 = std::array::from_fn(|lane| last.0[lane].wrapping_sub(sum.0[lane]));
}

fn sum(lines: &[Line]) -> Line {
    let add = |sum: Line, line: &Line| {
        Line(std::array::from_fn(|lane| sum.0[lane].wrapping_add(line.0[lane])))
    };
    lines.iter().fold(Line::default(), add)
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
