//! The indices in one stage's names. None is given out twice.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// The indices that are taken: all below `lowest_free`, and those in `above`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Indices {
    lowest_free: u32,
    above: BTreeSet<u32>,
}

impl Indices {
    /// Takes `wanted` if it is free, or else the lowest index that is.
    pub(super) fn take(&mut self, wanted: Option<u32>) -> u32 {
        let is_free = |index: &u32| *index >= self.lowest_free && !self.above.contains(index);
        let index = wanted.filter(is_free).unwrap_or(self.lowest_free);
        self.above.insert(index);
        while self.above.remove(&self.lowest_free) {
            self.lowest_free += 1;
        }
        index
    }
}
