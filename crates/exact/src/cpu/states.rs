//! What a stage's recurrences keep. Each page has an *entry* for each of its rows, from which states follow.
//! The states at a few positions are kept too, each in a *slot*, so that a step need not begin at row 0.
//!
//! A slot is known by its position and by the page of the row before that. So sessions that share that page
//! share the slot, and nobody has to say when a session forks, rewinds or ends.
//! journal/recurrent-layers.md has the other ways that were weighed.
//!
//! Invariants:
//! - A slot is dropped when the row before its position is written again. So it changes no result.
//! - An entry, and a head's state, ends in a checksum.
//! - In one round of a batch, a slot that a chunk writes is used by no other.

use std::ops::Range;

use bytemuck::{cast_slice, cast_slice_mut};

use super::{
    memory::{LANES, Line, Lines},
    shared::Shared,
};
use crate::{BLOCK, Chunk, DeviceError, PAGE_ROWS, Shape, Stage, device::PAGES_PER_STATE};

/// So many rows at the end of a chunk may be guesses, so the state from before them is the one to keep.
const GUESSED_ROWS: usize = 8;
/// A session leaves a state behind in each span of so many rows, for later turns and for forks.
const SPAN_ROWS: usize = PAGES_PER_STATE * PAGE_ROWS;

/// The entries and the slots of all layers.
pub struct States {
    pub entries: Lines,
    pub held: Lines,
    /// For each layer and after the last: the word at which it begins in a page, and in a slot.
    starts: Vec<[usize; 2]>,
    slots: Vec<Option<Slot>>,
    slots_max: usize,
    batches: u64,
}

#[derive(Clone, Copy)]
struct Slot {
    /// How many rows its states have taken in; at least one.
    position: usize,
    page: u32,
    /// The latest batch that read or wrote it.
    used: u64,
    /// Whether it was left behind. Any other moves on with the chunk that reads it.
    stays: bool,
}

/// Where a chunk gets its states, and where it leaves them. Each is a slot's number and its position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plan {
    pub source: Option<(usize, usize)>,
    pub target: Option<(usize, usize)>,
}

/// One layer's entries and states, for the tasks of a batch.
pub struct Kept<'a> {
    entries: Shared<'a, u32>,
    held: Shared<'a, u32>,
    shape: &'a Shape,
    starts: [usize; 2],
    strides: [usize; 2],
}

/// The words in each part of one head of keys' entry, before the checksum: bytes and scales as in
/// [`Rows`](crate::Rows), and then two gates for each head of values.
pub fn entry_parts(shape: &Shape) -> [usize; 3] {
    let channels = shape.channels() / shape.kv_heads;
    [channels / 4, (channels / BLOCK).div_ceil(2), 2 * shape.heads / shape.kv_heads]
}

fn entry_words(shape: &Shape) -> usize {
    entry_parts(shape).iter().sum::<usize>() + 1
}

fn state_words(shape: &Shape) -> usize {
    shape.head_size * shape.head_size + LANES
}

fn checksum(position: usize, words: &[u32]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(position as u32);
    hasher.update(cast_slice(words));
    hasher.finalize()
}

impl States {
    pub fn new(stage: &Stage, pages: usize) -> Result<Self, DeviceError> {
        let (mut starts, [mut page, mut slot]) = (vec![[0; 2]], [0; 2]);
        for layer in &stage.layers {
            if layer.recurrence.is_some() {
                let shape = stage.shape_of(layer);
                page += shape.kv_heads * PAGE_ROWS * entry_words(shape);
                slot += shape.heads * state_words(shape);
            }
            starts.push([page, slot]);
        }
        let slots_max = if slot == 0 { 0 } else { (pages / PAGES_PER_STATE).max(2) };
        Ok(Self {
            entries: Lines::sparse(pages.saturating_mul(page / LANES))?,
            held: Lines::sparse(slots_max.saturating_mul(slot / LANES))?,
            starts,
            slots: Vec::new(),
            slots_max,
            batches: 0,
        })
    }

    pub fn layer<'a>(&'a mut self, layer: usize, shape: &'a Shape) -> Kept<'a> {
        let (starts, strides) = (self.starts[layer], self.strides());
        let entries = Shared::new(cast_slice_mut(&mut self.entries));
        Kept { entries, held: Shared::new(cast_slice_mut(&mut self.held)), shape, starts, strides }
    }

    /// All entries of `page`.
    pub fn contents(&self, page: u32) -> &[Line] {
        let lines = self.strides()[0] / LANES;
        &self.entries[page as usize * lines..][..lines]
    }

    /// Drops the slots that rest on the rows of `page` from number `first` on.
    pub fn forget(&mut self, page: u32, first: usize) {
        for slot in &mut self.slots {
            slot.take_if(|it| it.page == page && (it.position - 1) % PAGE_ROWS >= first);
        }
    }

    /// One for each of `chunks`, or none if no layer has a state. They are taken to be carried out.
    pub fn plan(&mut self, chunks: &[Chunk<'_>]) -> Vec<Plan> {
        if self.slots_max == 0 {
            return Vec::new();
        }
        self.batches += 1;
        for Chunk { pages, position, rows } in chunks {
            let written = &pages[position / PAGE_ROWS..(position + rows).div_ceil(PAGE_ROWS)];
            for (at, page) in written.iter().enumerate() {
                self.forget(*page, if at == 0 { position % PAGE_ROWS } else { 0 });
            }
        }
        let sources = Vec::from_iter(chunks.iter().map(|chunk| self.source_for(chunk)));
        let plan = |(chunk, &source): (_, &Option<(usize, usize)>)| {
            let is_alone = sources.iter().filter(|it| **it == source).count() == 1;
            Plan { source, target: self.target_for(chunk, source, is_alone) }
        };
        chunks.iter().zip(&sources).map(plan).collect()
    }

    fn strides(&self) -> [usize; 2] {
        self.starts[self.starts.len() - 1]
    }

    /// The latest slot among the rows before `chunk`.
    fn source_for(&mut self, chunk: &Chunk<'_>) -> Option<(usize, usize)> {
        let slots =
            self.slots.iter_mut().enumerate().filter_map(|(at, it)| Some((at, it.as_mut()?)));
        let own = slots.filter(|(_, it)| {
            it.position <= chunk.position && chunk.pages[(it.position - 1) / PAGE_ROWS] == it.page
        });
        let (number, slot) = own.max_by_key(|(_, it)| it.position)?;
        slot.used = self.batches;
        Some((number, slot.position))
    }

    fn target_for(
        &mut self,
        chunk: &Chunk<'_>,
        source: Option<(usize, usize)>,
        is_alone: bool,
    ) -> Option<(usize, usize)> {
        // The page before a chunk's first may be shared, and is to gain nothing that was not compared.
        let earliest = chunk.position.max(chunk.position / PAGE_ROWS * PAGE_ROWS + 1);
        let position = (chunk.position + chunk.rows).saturating_sub(GUESSED_ROWS).max(earliest);
        let movable = source.filter(|it| is_alone && self.slots[it.0].is_some_and(|it| !it.stays));
        let number = match (source, movable) {
            (Some((_, from)), _) if from == position => return None,
            (_, None) => self.vacant()?,
            (_, Some((own, from))) if from / SPAN_ROWS == position / SPAN_ROWS => own,
            (_, Some((own, _))) => {
                self.slots[own].iter_mut().for_each(|it| it.stays = true);
                self.vacant().unwrap_or(own)
            }
        };
        let page = chunk.pages[(position - 1) / PAGE_ROWS];
        self.slots[number] = Some(Slot { position, page, used: self.batches, stays: false });
        Some((number, position))
    }

    /// An empty slot, or else the one that has rested longest. None that this batch uses.
    fn vacant(&mut self) -> Option<usize> {
        if self.slots.len() < self.slots_max && self.slots.iter().all(Option::is_some) {
            self.slots.push(None);
        }
        let uses = self.slots.iter().map(|slot| slot.map_or(0, |it| it.used)).zip(0..);
        uses.min().filter(|(used, _)| *used < self.batches).map(|(_, number)| number)
    }
}

impl Kept<'_> {
    fn entry_at(&self, pages: &[u32], position: usize, key_head: usize) -> Range<usize> {
        let (page, words) = (pages[position / PAGE_ROWS] as usize, entry_words(self.shape));
        let start = page * self.strides[0] + self.starts[0];
        let start = start + (key_head * PAGE_ROWS + position % PAGE_ROWS) * words;
        start..start + words
    }

    fn state_at(&self, slot: usize, head: usize) -> Range<usize> {
        let start = slot * self.strides[1] + self.starts[1] + head * state_words(self.shape);
        start..start + self.shape.head_size.pow(2) + 1
    }

    /// Has `fill` write the entry of a session with these `pages`.
    ///
    /// # Safety
    /// Nothing else may use that entry meanwhile.
    #[inline(always)]
    pub unsafe fn write_entry(
        &self,
        pages: &[u32],
        position: usize,
        key_head: usize,
        fill: impl FnOnce(&mut [u32]),
    ) {
        // SAFETY: the caller's promise is the same.
        let entry = unsafe { self.entries.part(self.entry_at(pages, position, key_head)) };
        let (sum, words) = entry.split_last_mut().expect("it has a checksum");
        // Its padding too must be the same wherever it was computed.
        words.fill(0);
        fill(words);
        *sum = checksum(position, words);
    }

    /// None if it is not as it was written.
    ///
    /// # Safety
    /// Nothing may write to that entry while the result lives.
    pub unsafe fn entry(&self, pages: &[u32], position: usize, key_head: usize) -> Option<&[u32]> {
        // SAFETY: the caller's promise is the same.
        let entry = unsafe { self.entries.read(self.entry_at(pages, position, key_head)) };
        entry.split_last().filter(|(sum, words)| **sum == checksum(position, words)).map(|it| it.1)
    }

    /// Copies one head's `state` out of a slot. None if it is not as it was saved.
    ///
    /// # Safety
    /// Nothing may write to that state meanwhile.
    pub unsafe fn load(
        &self,
        (slot, position): (usize, usize),
        head: usize,
        state: &mut [f32],
    ) -> Option<()> {
        // SAFETY: the caller's promise is the same.
        let (sum, words) = unsafe { self.held.read(self.state_at(slot, head)) }.split_last()?;
        state.copy_from_slice(cast_slice(words));
        (*sum == checksum(position, cast_slice(state))).then_some(())
    }

    /// The reverse.
    ///
    /// # Safety
    /// Nothing else may use that state meanwhile.
    pub unsafe fn save(&self, (slot, position): (usize, usize), head: usize, state: &[f32]) {
        // SAFETY: the caller's promise is the same.
        let (words, sum) =
            unsafe { self.held.part(self.state_at(slot, head)) }.split_at_mut(state.len());
        sum[0] = checksum(position, cast_slice(state));
        words.copy_from_slice(cast_slice(state));
    }
}
