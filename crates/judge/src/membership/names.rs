//! The indices in one stage's names. None is given out twice.

use std::collections::BTreeSet;

use hearthmesh_protocol::{Register, Rules, Terms, digest_of};
use serde::{Deserialize, Serialize};

/// Far above any index that is counted out, and wide enough for two serials seldom to meet.
const SPARE: u32 = 1 << 29;

/// The indices that are taken: all below `lowest_free`, and those in `above`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Indices {
    lowest_free: u32,
    above: BTreeSet<u32>,
}

/// The index for a newcomer on these `terms`, unless any will do.
pub(super) fn wanted_index(register: &Register, terms: &Terms, entropy: &[u8; 32]) -> Option<u32> {
    let Some(own) = terms.link_use() else { return terms.name_index() };
    if register.rules == Rules::V2 {
        return Some(spare(terms.serial));
    }
    // The same in every stage that the machine moves to.
    if let Some((_, earlier)) = register.uses_of(own.link).find(|(it, _)| *it == own) {
        return Some(earlier.name.index);
    }
    // Nothing that a machine chooses leads it to the name of one that a restored ledger has lost.
    let digest = digest_of("hearthmesh name", &(entropy, terms));
    Some(spare(u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes"))))
}

fn spare(number: u64) -> u32 {
    SPARE + (number % u64::from(SPARE)) as u32
}

impl Indices {
    /// Takes the `wanted` index. If another invitation has that, the `serial` decides: the
    /// lowest free one may be that of somebody whom a restored ledger has yet to meet again.
    pub(super) fn take(&mut self, wanted: Option<u32>, serial: u64) -> u32 {
        let is_free = |index: &u32| *index >= self.lowest_free && !self.above.contains(index);
        let (wanted, spare) = (wanted.unwrap_or(self.lowest_free), spare(serial)..u32::MAX);
        let index = [wanted].into_iter().chain(spare).find(is_free).expect("billions are free");
        self.above.insert(index);
        while self.above.remove(&self.lowest_free) {
            self.lowest_free += 1;
        }
        index
    }
}
