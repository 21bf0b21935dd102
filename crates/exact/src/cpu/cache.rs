//! The KV cache. A *sheet* is what one page holds of one head in one layer.
//!
//! A sheet has its keys as a matrix with a row for each position, its values as one with a column for each
//! position, the scales of both, and a line that keeps it [sealed](super::memory).

use std::ops::Range;

use bytemuck::{cast_slice, cast_slice_mut};

use super::{
    memory::{LANES, Line, Lines, RUN_LINES_MAX, factors, weighed},
    shared::Shared,
    tiles::{Factor, PANELS, STEP},
};
use crate::{Chunk, DeviceError, PAGE_ROWS, Stage, stage::HEAD_SIZE_MAX};

const _: () = assert!(PAGE_ROWS == PANELS * LANES, "a page's keys are one strip");
const _: () = assert!(sheet_lines(HEAD_SIZE_MAX) <= RUN_LINES_MAX);

/// All pages of a stage. A page's sheets lie together, so one that was never written takes no memory.
pub struct Cache {
    pub lines: Lines,
    pages: usize,
    /// For each layer, where its sheets lie in a page, and the size of its heads. A recurrence has none.
    layers: Vec<(Range<usize>, usize)>,
    page_lines: usize,
}

/// One layer's sheets, for the tasks of a batch.
pub struct Sheets<'a> {
    lines: Shared<'a, Line>,
    layer_start: usize,
    page_lines: usize,
    head_size: usize,
}

/// One head of a key or of a value.
pub struct Entry<'a> {
    pub integers: &'a [i8],
    pub scale: f32,
}

/// A sheet to read.
#[derive(Clone, Copy)]
pub struct Sheet<'a> {
    pub lines: &'a [Line],
    head_size: usize,
}

/// How far a checksum moves when a word is replaced.
#[inline(always)]
fn change(old: i32, new: i32, factors: i32) -> i32 {
    weighed(new, factors).wrapping_sub(weighed(old, factors))
}

const fn sheet_lines(head_size: usize) -> usize {
    2 * head_size + 2 * PANELS + 1
}

impl Cache {
    pub fn new(stage: &Stage, pages: usize) -> Result<Self, DeviceError> {
        let (mut layers, mut page_lines) = (Vec::new(), 0);
        for layer in &stage.layers {
            let (shape, start) = (stage.shape_of(layer), page_lines);
            if layer.recurrence.is_none() {
                page_lines += shape.kv_heads * sheet_lines(shape.head_size);
            }
            layers.push((start..page_lines, shape.head_size));
        }
        Ok(Self {
            lines: Lines::sparse(pages.saturating_mul(page_lines))?,
            pages,
            layers,
            page_lines,
        })
    }

    /// Panics unless each chunk has its pages, and is the only one to use those to which it writes.
    pub fn assert_fit(&self, chunks: &[Chunk<'_>]) {
        let mut uses = Vec::new();
        for chunk in chunks {
            assert!(chunk.rows > 0, "an empty chunk");
            let pages = &chunk.pages[..(chunk.position + chunk.rows).div_ceil(PAGE_ROWS)];
            let first_written = chunk.position / PAGE_ROWS;
            uses.extend(pages.iter().enumerate().map(|(at, page)| (*page, at >= first_written)));
        }
        uses.sort_unstable();
        assert!(uses.last().is_none_or(|(page, _)| (*page as usize) < self.pages), "no such page");
        let collides = |pair: &[(u32, bool)]| pair[0].0 == pair[1].0 && pair[1].1;
        assert!(!uses.windows(2).any(collides), "a page that is written is used twice");
    }

    /// Each sheet of `page`, less its seal.
    pub fn contents(&self, page: u32) -> impl Iterator<Item = &[Line]> {
        let page = &self.lines[page as usize * self.page_lines..];
        let sheets = self
            .layers
            .iter()
            .flat_map(|(own, size)| page[own.clone()].chunks_exact(sheet_lines(*size)));
        sheets.map(|sheet| &sheet[..sheet.len() - 1])
    }

    pub fn sheets(&mut self, layer: usize) -> Sheets<'_> {
        let (own, head_size) = self.layers[layer].clone();
        let lines = Shared::new(&mut self.lines);
        Sheets { lines, layer_start: own.start, page_lines: self.page_lines, head_size }
    }
}

impl Sheets<'_> {
    #[inline(always)]
    fn place(&self, page: u32, head: usize) -> Range<usize> {
        let length = sheet_lines(self.head_size);
        let start = page as usize * self.page_lines + self.layer_start + head * length;
        start..start + length
    }

    /// # Safety
    /// Nothing may write to that sheet while the result lives.
    #[inline(always)]
    pub unsafe fn read(&self, page: u32, head: usize) -> Sheet<'_> {
        // SAFETY: the caller's promise is the same.
        let lines = unsafe { self.lines.read(self.place(page, head)) };
        Sheet { lines, head_size: self.head_size }
    }

    /// Stores one position's key and value, with `bias` added to each byte. The seal is moved by what was
    /// changed and not made anew, so that earlier damage stays visible.
    ///
    /// # Safety
    /// Nothing else may use that sheet meanwhile.
    #[inline(always)]
    pub unsafe fn write(
        &self,
        (page, head): (u32, usize),
        slot: usize,
        bias: u8,
        [key, value]: [Entry<'_>; 2],
    ) {
        // SAFETY: the caller's promise is the same.
        let sheet = unsafe { self.lines.part(self.place(page, head)) };
        let (keys, rest) = sheet.split_at_mut(self.head_size);
        let (values, rest) = rest.split_at_mut(self.head_size);
        let (scales, seal) = rest.split_at_mut(2 * PANELS);
        let mut line = seal[0];
        let mut replace = |word: &mut i32, new: i32| {
            let (sum, factors) = (&mut line.0[slot % LANES], factors(word)[0]);
            *sum = sum.wrapping_add(change(std::mem::replace(word, new), new, factors));
        };
        let steps = cast_slice_mut::<_, [i32; PAGE_ROWS]>(keys);
        for (words, four) in steps.iter_mut().zip(key.integers.as_chunks::<STEP>().0) {
            replace(
                &mut words[slot],
                bytemuck::cast::<_, i32>(*four) ^ i32::from_ne_bytes([bias; STEP]),
            );
        }
        let scales: &mut [i32] = cast_slice_mut(scales);
        replace(&mut scales[slot], key.scale.to_bits() as i32);
        replace(&mut scales[PAGE_ROWS + slot], value.scale.to_bits() as i32);

        let panels = self.head_size / LANES;
        let byte = if cfg!(target_endian = "big") { STEP - 1 - slot % STEP } else { slot % STEP };
        let lines = &mut values[slot / STEP * panels..][..panels];
        for (stored, integers) in lines.iter_mut().zip(value.integers.as_chunks::<LANES>().0) {
            let (old, mut new, factors) = (*stored, *stored, factors(stored)[0]);
            for (lane, integer) in integers.iter().enumerate() {
                let bits = i32::from(*integer as u8 ^ bias) << (8 * byte);
                new.0[lane] = old.0[lane] & !(255 << (8 * byte)) | bits;
                line.0[lane] = line.0[lane].wrapping_add(change(old.0[lane], new.0[lane], factors));
            }
            *stored = new;
        }
        seal[0] = line;
    }
}

impl<'a> Sheet<'a> {
    #[inline(always)]
    pub fn keys(self) -> Factor<'a> {
        Factor::Bytes { lines: &self.lines[..self.head_size], panels: PANELS }
    }

    #[inline(always)]
    pub fn values(self) -> Factor<'a> {
        Factor::Bytes {
            lines: &self.lines[self.head_size..2 * self.head_size],
            panels: self.head_size / LANES,
        }
    }

    /// All but the keys and the values.
    #[inline(always)]
    pub fn tail(self) -> &'a [Line] {
        &self.lines[2 * self.head_size..]
    }

    /// Those of the keys, and those of the values.
    #[inline(always)]
    pub fn scales(self) -> &'a [[f32; PAGE_ROWS]] {
        cast_slice(&self.tail()[..2 * PANELS])
    }
}
