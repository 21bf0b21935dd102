//! What a processor or a GPU has to offer.
//!
//! Invariant: a row's output depends only on the weights and on its session's rows so far. It does not
//! depend on the device, its threads, the other chunks of a batch, or how the session was cut into chunks.

use std::{collections::HashSet, ops::Range};

use crate::{BLOCK, Head, Layer, Rows, Shape, Stage};

/// The positions whose keys and values, in all of a stage's layers, make one page of the KV cache.
pub const PAGE_ROWS: usize = 64;
/// A device has room for a recurrence's whole state once in so many pages.
pub(crate) const PAGES_PER_STATE: usize = 8;

/// Something that computes the [definition](crate::definition)'s bits.
pub trait Device: Send + Sync {
    /// For people, such as `cpu (AVX2)`.
    fn name(&self) -> String;

    /// Whether a KV cache takes memory only for the pages that have been used. A GPU's takes all at once.
    fn has_lazy_caches(&self) -> bool {
        false
    }

    /// Whether it tests its products' results by [checksums](crate::checksums). If not, a weight that flips on its
    /// way from memory can change all rows of a batch unseen.
    fn checks_products(&self) -> bool {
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
    /// values to the cache. No chunk writes to a page that another of its [`Round`] has. It fails with
    /// [`DeviceError::Damaged`] if a flipped bit in the stored weights would change the output.
    fn run(&mut self, chunks: &[Chunk<'_>], input: &Rows) -> Result<Rows, DeviceError>;

    /// As [`Self::run`], but any guard covers only the chunks that `are_guarded`. One that is must not follow on
    /// rows that were not.
    fn run_guarding(
        &mut self,
        chunks: &[Chunk<'_>],
        _are_guarded: &[bool],
        input: &Rows,
    ) -> Result<Rows, DeviceError> {
        self.run(chunks, input)
    }

    /// The pages that it has, if its device had room for fewer than were asked for.
    fn fewer_pages(&self) -> Option<usize> {
        None
    }

    /// The most positions that a session may have.
    fn positions_max(&self) -> usize {
        usize::MAX
    }

    /// How many batches of other stages its device can run beside a token's, without slowing that.
    fn spare_lanes(&self) -> usize {
        0
    }

    /// Whether two full pages are known to hold different keys or values. A GPU does not look, since either
    /// its memory corrects errors or the guard computes every step on a second cache too.
    fn pages_differ(&mut self, _pages: [u32; 2]) -> bool {
        false
    }
}

impl Shape {
    /// About what one layer's part of the KV cache takes for each row: a byte for each number that it keeps,
    /// their scales, and a share of a recurrence's states.
    pub fn cached_row_bytes(&self, is_recurrent: bool) -> usize {
        let float = size_of::<f32>();
        if !is_recurrent {
            return 2 * self.kv_heads * (self.head_size + float);
        }
        let scales = 2 * self.channels() / BLOCK + 2 * (self.heads + self.kv_heads) * float;
        let state = self.query_width() * self.head_size * float;
        self.channels() + scales + state.div_ceil(PAGES_PER_STATE * PAGE_ROWS)
    }
}

impl Stage {
    /// Refuses it for a `device`, which is a GPU, if it has an operation that only processors have yet.
    pub fn refuse_processors_operations(&self, device: &str) -> Result<(), DeviceError> {
        let lacking = |layer: &Layer| {
            let operations = [
                (layer.recurrence.is_some(), "a recurrent state"),
                (layer.gate.is_some(), "a gate on attention"),
                (layer.value_norm.is_some(), "a norm on attention's values"),
                (layer.shape.is_some(), "heads of two sizes"),
                (self.shape.head_size > 256, "heads of over 256 values"),
                (layer.output_scale.is_some(), "a scale on a layer's output"),
                (layer.router.as_ref().is_some_and(|it| it.shares_last), "a shared expert"),
                (layer.beside.is_some(), "a block beside experts"),
            ];
            operations.into_iter().find_map(|(is_there, name)| is_there.then_some(name))
        };
        match self.layers.iter().find_map(lacking) {
            Some(name) => Err(DeviceError::Unfit(format!("{device} has no kernel for {name}"))),
            None => Ok(()),
        }
    }
}

/// The head on a device.
pub trait HeadKernel: Send {
    /// All logits for each of `rows`, in turn. It checks its weights as [`StageKernel::run`] does.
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

/// Neighbouring chunks of a batch, no two of which are one session's.
///
/// A session that goes back over its rows has several chunks, with the same pages. All share each product, but
/// in each layer the rounds use the KV cache one after the other.
#[derive(Clone, Debug, Default)]
pub struct Round {
    /// Which of the batch's.
    pub chunks: Range<usize>,
    /// Likewise.
    pub rows: Range<usize>,
}

impl Round {
    /// As few as there can be, in order.
    pub fn all_of(chunks: &[Chunk<'_>]) -> Vec<Self> {
        let (mut all, mut open, mut last_pages) = (Vec::new(), Self::default(), HashSet::new());
        for chunk in chunks {
            // Sessions share only pages before those that they write.
            if !last_pages.insert(chunk.pages.last()) {
                last_pages = HashSet::from([chunk.pages.last()]);
                all.push(open.clone());
                (open.chunks.start, open.rows.start) = (open.chunks.end, open.rows.end);
            }
            open.chunks.end += 1;
            open.rows.end += chunk.rows;
        }
        all.push(open);
        all
    }

    /// Where its rows are among a batch's values, if each has this `width`.
    pub fn values(&self, width: usize) -> Range<usize> {
        self.rows.start * width..self.rows.end * width
    }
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
