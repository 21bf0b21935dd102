//! Cuts a batch into slices, and tells the kernels where each row and each query belongs.

use std::ops::Range;

use hearthmesh_exact::{Chunk, DeviceError, PAGE_ROWS, Round};

use crate::arguments::{Bundle, Place};

/// The longest session. In a longer one, attention's sums could overflow 32 bits.
pub const POSITIONS_MAX: usize = 1 << 17;
/// The queries that a tensor core takes at once.
const BUNDLE_QUERIES: usize = 16;

/// Consecutive rows of a batch.
#[derive(Default)]
pub struct Slice {
    /// One for each row.
    pub places: Vec<Place>,
    /// The latest positions first, since they take longest.
    pub bundles: Vec<Bundle>,
    /// Those of each chunk in turn.
    pub pages: Vec<u32>,
    /// Its part of each [`Round`], in turn.
    pub rounds: Vec<Part>,
}

/// Some of a slice's rows, and their bundles.
pub struct Part {
    pub rows: Range<usize>,
    pub bundles: Range<usize>,
}

/// What a stage can take.
#[derive(Clone, Copy)]
pub struct Limits {
    pub slice_rows: usize,
    /// In the cache.
    pub pages: usize,
    /// The heads of queries that share a head of keys.
    pub run: usize,
}

/// Refuses whatever would make a kernel leave the cache, since that would break the card for every stage.
pub fn slices(chunks: &[Chunk<'_>], limits: Limits) -> Result<Vec<Slice>, DeviceError> {
    let (mut slices, mut slice) = (Vec::new(), Slice::default());
    let rounds = Round::all_of(chunks).into_iter();
    for (index, chunk) in rounds.flat_map(|round| chunks[round.chunks].iter().enumerate()) {
        let end = chunk.position + chunk.rows;
        if end > POSITIONS_MAX {
            let why = format!("a session on this card has at most {POSITIONS_MAX} positions");
            return Err(DeviceError::Failed(why));
        }
        let pages = chunk.pages.get(..end.div_ceil(PAGE_ROWS));
        let pages = pages
            .filter(|pages| pages.len() <= limits.pages)
            .filter(|pages| pages.iter().all(|page| (*page as usize) < limits.pages))
            .ok_or_else(|| DeviceError::Failed("a chunk lacks a page of this cache".into()))?;
        let mut position = chunk.position;
        while position < end {
            let rows = (end - position).min(limits.slice_rows - slice.places.len());
            slice.add(Chunk { pages, position, rows }, limits.run, index == 0);
            position += rows;
            if slice.places.len() == limits.slice_rows {
                slices.push(std::mem::take(&mut slice));
            }
        }
    }
    slices.extend((!slice.places.is_empty()).then_some(slice));
    Ok(slices)
}

impl Slice {
    fn add(&mut self, Chunk { pages, position, rows }: Chunk<'_>, run: usize, begins_round: bool) {
        let (first_row, first_bundle) = (self.places.len(), self.bundles.len());
        let queries = rows * run;
        self.bundles.extend((0..queries).step_by(BUNDLE_QUERIES).rev().map(|first| Bundle {
            first_row: self.places.len() as u32,
            position: position as u32,
            first_page: self.pages.len() as u32,
            first_query: first as u32,
            last_query: (first + BUNDLE_QUERIES).min(queries) as u32 - 1,
        }));
        let place = |at: usize| Place { position: at as u32, page: pages[at / PAGE_ROWS] };
        self.places.extend((position..position + rows).map(place));
        self.pages.extend(pages);
        let (rows, bundles) = (first_row..self.places.len(), first_bundle..self.bundles.len());
        match self.rounds.last_mut().filter(|_| !begins_round) {
            Some(open) => (open.rows.end, open.bundles.end) = (rows.end, bundles.end),
            None => self.rounds.push(Part { rows, bundles }),
        }
    }

    /// One more than the latest position.
    pub fn positions(&self) -> usize {
        self.places.iter().map(|place| place.position as usize + 1).max().unwrap_or(0)
    }
}
