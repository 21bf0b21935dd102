//! Which inputs a gateway has seen lately. The rounding of a repeated input repeats too, so the judge
//! must not take it for a new observation.
//!
//! Invariant: at most `2 * GENERATION` inputs are remembered, and among them all of the last
//! `GENERATION` distinct ones.

use std::{collections::HashSet, mem};

const GENERATION: usize = 28_000;

/// A bounded memory of users' inputs, by their hashes.
#[derive(Default)]
pub struct RecentInputs {
    // Users choose the keys, so these keep the standard library's keyed hasher.
    young: HashSet<[u8; 8]>,
    old: HashSet<[u8; 8]>,
}

impl RecentInputs {
    /// Records an input with this hash. True if it has come before.
    pub fn note(&mut self, hash: &[u8; 32]) -> bool {
        if self.young.len() == GENERATION {
            mem::swap(&mut self.young, &mut self.old);
            self.young.clear();
        }
        let key = hash.as_chunks().0[0];
        !self.young.insert(key) || self.old.contains(&key)
    }
}
