//! Inputs whose rows come from a vocabulary, as a language model's embeddings do. An invented row
//! is in no vocabulary, so a canary among them is made of rows that many inputs share.
//!
//! A rare word that came a moment ago would give a canary away, since most of users' rare words were
//! last seen long before. So where a recent input had a rare word, a canary has one from far back.
//!
//! Invariant: a row is a *word* only once it has come in two different inputs, and words are given
//! out only once they blend at least `FEWEST_INPUTS` inputs, in random order.

use std::{collections::VecDeque, hash::BuildHasher};

use hearthmesh_model::{Element, Tensor};
use rand::Rng;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::{channels::FEWEST_INPUTS, ring::Ring};

/// Rows remembered, by their hashes: several times a large vocabulary's common part.
const SLOTS: usize = 1 << 18;
/// Rows looked up in one input, and words kept of it. The last ones, since many share a beginning.
const ROWS: usize = 64;
const WORDS: usize = 16;
const POOLED: usize = 1024;
/// Rare words kept, of each element.
const RARE: usize = 8192;
const RARE_BYTES: usize = 8 << 20;
/// Rare words wait in the order in which they came, so each is drawn from among this many.
const BLENDED: usize = FEWEST_INPUTS as usize * WORDS;

/// The oldest is first.
pub(super) type RareWords = VecDeque<Box<[u8]>>;

/// Which rows have come before.
pub(super) struct Vocabulary {
    tags: Vec<u32>,
    rare: FxHashMap<Element, RareWords>,
}

impl Vocabulary {
    pub(super) fn new() -> Self {
        Self { tags: vec![0; SLOTS], rare: FxHashMap::default() }
    }

    pub(super) fn rare(&mut self, element: Element) -> &mut RareWords {
        self.rare.entry(element).or_default()
    }

    /// Notes the rows of a new input. Gives some of its words, if a quarter of its rows are words.
    pub(super) fn note<'a>(&mut self, input: &'a Tensor) -> Vec<&'a [u8]> {
        let rows = input.bytes().rchunks(input.width() * input.element().size()).take(ROWS);
        // Sparse inputs have rows of zeros by chance.
        let is_set = |row: &&[u8]| row.iter().any(|byte| byte & 0x7f != 0);
        let places: Vec<_> = rows.filter(is_set).map(|row| (row, place(row))).collect();
        let known = places.iter().filter(|(_, (slot, tag))| self.tags[*slot] == *tag);
        let mut words: Vec<_> = known.map(|(row, _)| *row).collect();
        places.iter().for_each(|(_, (slot, tag))| self.tags[*slot] = *tag);
        words.truncate(if 4 * words.len() < places.len() { 0 } else { WORDS });
        words
    }
}

/// A slot, and what to find there; never zero, which marks an empty one.
fn place(row: &[u8]) -> (usize, u32) {
    let hash = FxBuildHasher.hash_one(row);
    (hash as usize % SLOTS, (hash >> 32) as u32 | 1)
}

/// Recent words, each about as often as it came.
#[derive(Default)]
pub(super) struct Words {
    pool: Ring<Word, POOLED>,
    inputs_pooled: u32,
}

struct Word {
    tag: u32,
    row: Box<[u8]>,
    /// It was not in the pool when it came.
    is_rare: bool,
}

impl Words {
    pub(super) fn learn(&mut self, words: Vec<&[u8]>, rare: &mut RareWords) {
        self.inputs_pooled = self.inputs_pooled.saturating_add(u32::from(!words.is_empty()));
        for row in words {
            let (_, tag) = place(row);
            let is_rare = self.pool.values().iter().all(|word| word.tag != tag);
            if is_rare {
                if rare.len() >= RARE.min(RARE_BYTES / row.len()) {
                    rare.pop_front();
                }
                rare.push_back(row.into());
            }
            self.pool.push(Word { tag, row: row.into(), is_rare });
        }
    }

    /// The bytes of `rows` words, if enough are known.
    pub(super) fn make(
        &mut self,
        rows: usize,
        rare: &mut RareWords,
        rng: &mut impl Rng,
    ) -> Option<Vec<u8>> {
        if self.inputs_pooled < FEWEST_INPUTS {
            return None;
        }
        let mut bytes = Vec::new();
        for _ in 0..rows {
            let word = self.pool.deal(rng.next_u32())?;
            let at = (word.is_rare && rare.len() >= BLENDED).then(|| rng.random_range(..BLENDED));
            let older = at.and_then(|at| rare.swap_remove_front(at));
            bytes.extend_from_slice(older.as_ref().unwrap_or(&word.row));
        }
        Some(bytes)
    }
}
