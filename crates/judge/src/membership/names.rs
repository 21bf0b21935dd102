//! The indices in one stage's names. None is given out twice.

use std::collections::BTreeSet;

use hearthmesh_protocol::Terms;
use serde::{Deserialize, Serialize};

/// Far above any index that is counted out, and wide enough for two serials seldom to meet.
const SPARE: u32 = 1 << 29;

/// The indices that are taken: all below `lowest_free`, and those in `above`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Indices {
    lowest_free: u32,
    above: BTreeSet<u32>,
}

impl Indices {
    /// Takes the index that `terms` ask for. If another invitation has that, the serial decides: the
    /// lowest free one may be that of somebody whom a restored ledger has yet to meet again.
    pub(super) fn take(&mut self, terms: &Terms) -> u32 {
        let is_free = |index: &u32| *index >= self.lowest_free && !self.above.contains(index);
        let spare = SPARE + (terms.serial % u64::from(SPARE)) as u32..u32::MAX;
        let wanted = match terms.link_use() {
            // The same in every stage that the machine serves.
            Some(_) => spare.start,
            None => terms.name_index().unwrap_or(self.lowest_free),
        };
        let index = [wanted].into_iter().chain(spare).find(is_free).expect("billions are free");
        self.above.insert(index);
        while self.above.remove(&self.lowest_free) {
            self.lowest_free += 1;
        }
        index
    }
}
