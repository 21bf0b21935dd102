//! What a processor or a GPU has to offer.
//!
//! Invariant: a row's output depends only on the weights and on its session's rows so far. It does not
//! depend on the device, its threads, the other chunks of a batch, or how the session was cut into chunks.

use crate::{Head, Rows, Stage};

/// The positions whose keys and values, in all of a stage's layers, make one page of the KV cache.
pub const PAGE_ROWS: usize = 64;

/// Something that computes the [definition](crate::definition)'s bits.
pub trait Device: Send + Sync {
    /// For people, such as `cpu (AVX2)`.
    fn name(&self) -> String;

    /// Whether a KV cache takes memory only for the pages that have been used. A GPU's takes all at once.
    fn has_lazy_caches(&self) -> bool {
        false
    }

    /// What a GPU has free now. None for the processor.
    fn card_memory(&self) -> Option<CardMemory> {
        None
    }

    /// Takes its own copy of a [checked](Stage::check) stage, with a KV cache of so many `pages`.
    fn load_stage(&self, stage: &Stage, pages: usize) -> Result<Box<dyn StageKernel>, DeviceError>;

    /// Takes its own copy of a [checked](Head::check) head.
    fn load_head(&self, head: &Head) -> Result<Box<dyn HeadKernel>, DeviceError>;
}

/// A GPU's memory.
#[derive(Clone, Copy, Debug)]
pub struct CardMemory {
    /// What this process could still take, by its driver's word.
    pub free_bytes: usize,
    /// Whether that is the machine's own memory, as with a GPU that is built into the processor.
    pub is_shared: bool,
}

/// A stage on a device. It knows nothing of sessions: its caller deals out the pages.
pub trait StageKernel: Send {
    /// The output for `input`, which holds the rows of each of `chunks` in turn. Writes their keys and
    /// values to the cache. No chunk writes to a page that another of the batch has.
    fn run(&mut self, chunks: &[Chunk<'_>], input: &Rows) -> Result<Rows, DeviceError>;

    /// The pages that it has, if its device had room for fewer than were asked for.
    fn fewer_pages(&self) -> Option<usize> {
        None
    }

    /// The most positions that a session may have.
    fn positions_max(&self) -> usize {
        usize::MAX
    }

    /// Whether two full pages are known to hold different keys or values. A GPU does not look, since either
    /// its memory corrects errors or a second copy of it computes every step too.
    fn pages_differ(&self, _pages: [u32; 2]) -> bool {
        false
    }
}

/// The head on a device.
pub trait HeadKernel: Send {
    /// All logits for each of `rows`, in turn.
    fn logits(&mut self, rows: &Rows) -> Result<Vec<f32>, DeviceError>;
}

/// The next rows of one session.
#[derive(Clone, Copy, Debug)]
pub struct Chunk<'a> {
    /// Position `p` is kept in page `pages[p / PAGE_ROWS]`. They hold all earlier positions, and have room
    /// for these. Whatever they hold beyond, from a rewind or another session, changes nothing.
    pub pages: &'a [u32],
    /// That of the first row.
    pub position: usize,
    /// How many there are; at least one.
    pub rows: usize,
}

/// A device could not do its work. No result is signed, and nobody is blamed.
#[derive(Debug, thiserror::Error)]
pub enum DeviceError {
    /// This machine has no such device, or no driver for it.
    #[error("there is no such device: {0}")]
    Absent(String),
    /// It is there, but it or its driver lacks something.
    #[error("{0}")]
    Unfit(String),
    /// The weights or the cache do not fit.
    #[error("the device has too little memory: {0}")]
    OutOfMemory(String),
    /// Weights or cached rows are not as they were stored, so the kernel is of no further use.
    #[error("this machine's memory is faulty: {0} changed after being stored")]
    Damaged(String),
    /// It was reset, or has gone, and its driver takes no more work from this process.
    #[error("{lost}: {0}", lost = Self::LOST)]
    Lost(String),
    /// Its driver reported something else.
    #[error("the device failed: {0}")]
    Failed(String),
}

impl DeviceError {
    /// A process whose panic begins so can serve again if it starts afresh.
    pub const LOST: &str = "the device is lost";
}
