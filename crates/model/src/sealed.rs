//! Weights in memory, and the other numbers that a model's results rest on, which are checked each time that they are used.
//!
//! One flipped bit would make an honest volunteer sign wrong hops, an auditor find hits in right ones,
//! or a gateway pick wrong tokens. No audit can tell that from cheating, so the node has to notice.
//!
//! Invariants:
//! - A node keeps its own copy of the weights, so nothing that befalls their file reaches it.
//! - Whatever was computed from damaged weights never leaves the process, which ends instead.

use std::{
    fs::File,
    io,
    ops::{Deref, Range},
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use hearthmesh_system::files;
use memmap2::MmapMut;

use crate::stalls;

/// The bytes under one checksum.
const PAGE: usize = 2_048;

/// Bytes with their checksums. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Sealed {
    bytes: Bytes,
    sums: Arc<[u32]>,
}

impl Sealed {
    /// Takes `bytes` to be right as they are now.
    pub fn new(bytes: Bytes) -> Self {
        Self { sums: bytes.chunks(PAGE).map(crc32fast::hash).collect(), bytes }
    }

    /// With no checksums, for a mapped file that may be too large to read through. No node uses these.
    pub fn unchecked(bytes: Bytes) -> Self {
        Self { bytes, sums: [].into() }
    }

    /// Panics if `range` has changed. Call it after the bytes were used, so that it covers that use.
    pub fn assert_intact(&self, range: Range<usize>) {
        let pages = self.bytes.chunks(PAGE).zip(&*self.sums);
        let mut own = pages.take(range.end.div_ceil(PAGE)).skip(range.start / PAGE);
        stop_unless(own.all(|(page, sum)| crc32fast::hash(page) == *sum));
    }
}

impl Deref for Sealed {
    type Target = Bytes;

    fn deref(&self) -> &Bytes {
        &self.bytes
    }
}

/// The checksum of numbers that are kept elsewhere.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Seal(OnceLock<u32>);

impl Seal {
    /// Panics unless `parts` are as they were at the first call, which is due as soon as they are made.
    pub fn assert_holds<'a>(&self, parts: impl IntoIterator<Item = &'a [u8]>) {
        let mut hasher = crc32fast::Hasher::new();
        parts.into_iter().for_each(|part| hasher.update(part));
        let sum = hasher.finalize();
        stop_unless(*self.0.get_or_init(|| sum) == sum);
    }
}

/// Ends the process if a check of what it holds in memory has failed.
pub fn stop_unless(is_intact: bool) {
    assert!(
        is_intact,
        "the model's weights are damaged in memory; test this machine's memory, and start again"
    );
}

/// A copy of some bytes of `file`, aligned to a page.
pub(crate) fn read(file: &File, range: Range<usize>) -> io::Result<Bytes> {
    fill(range.len(), |memory| {
        let offsets = range.clone().step_by(stalls::STEP_BYTES);
        for (part, offset) in memory.chunks_mut(stalls::STEP_BYTES).zip(offsets) {
            stalls::timed(|| files::read_exact_at(file, part, offset as u64))?;
        }
        Ok(())
    })
}

/// So many bytes as `write` leaves them, aligned to a page.
pub(crate) fn fill(
    length: usize,
    write: impl Fn(&mut [u8]) -> io::Result<()>,
) -> io::Result<Bytes> {
    let mut memory = MmapMut::map_anon(length)?;
    write(&mut memory)?;
    Ok(Bytes::from_owner(memory.make_read_only()?))
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;

    #[test]
    fn any_flipped_bit_is_noticed_in_every_range_that_holds_it() {
        let sound: Vec<u8> = (0..2 * PAGE + 100).map(|at| (at * 7) as u8).collect();
        let sealed = Sealed::new(sound.clone().into());
        sealed.assert_intact(0..sound.len());
        for at in (0..sound.len()).step_by(97).chain([PAGE - 1, PAGE, sound.len() - 1]) {
            let mut bytes = sound.clone();
            bytes[at] ^= 1 << (at % 8);
            let damaged = Sealed { bytes: bytes.into(), ..sealed.clone() };
            for range in [at..at + 1, 0..at + 1, at..sound.len()] {
                let check = AssertUnwindSafe(|| damaged.assert_intact(range));
                assert!(catch_unwind(check).is_err(), "byte {at}");
            }
        }
    }
}
