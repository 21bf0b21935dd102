//! Which entries a log was made of, once they are gone.
//!
//! Invariant: a leader's entries follow each other, so each leader's last one tells where all were.

use serde::{Deserialize, Serialize};

use crate::raft::LogId;

/// Years of elections, even on bad links, in under a megabyte.
const LEADERS_MAX: usize = 1 << 16;

/// The last entry that was applied of each of the latest leaders, in order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lineage(Vec<LogId>);

impl Lineage {
    /// Notes the next entry.
    pub fn extend(&mut self, entry: LogId) {
        self.0.pop_if(|last| last.leader_id == entry.leader_id);
        self.0.push(entry);
        if self.0.len() > LEADERS_MAX {
            self.0.remove(0);
        }
    }

    /// Whether another entry is known to have been applied in the place of this one.
    pub fn contradicts(&self, entry: LogId) -> bool {
        // The first may have had others before it, which are forgotten.
        let place = self.0.partition_point(|last| last.index < entry.index);
        place > 0 && self.0.get(place).is_some_and(|last| last.leader_id != entry.leader_id)
    }

    /// Whether the two are known to be of different logs.
    pub fn parts_from(&self, other: &Self) -> bool {
        let denies = |a: &Self, b: &Self| b.0.last().is_some_and(|last| a.contradicts(*last));
        denies(self, other) || denies(other, self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::LeaderId;

    fn entry(term: u64, index: u64) -> LogId {
        LogId::new(LeaderId { term, node_id: 0 }, index)
    }

    fn of(terms: impl IntoIterator<Item = u64>) -> Lineage {
        let mut lineage = Lineage::default();
        terms.into_iter().zip(0..).for_each(|(term, index)| lineage.extend(entry(term, index)));
        lineage
    }

    #[test]
    fn it_contradicts_just_the_entries_that_had_another_in_their_place() {
        let terms = [0, 2, 2, 3, 5, 5];
        for (term, index) in (0..7).flat_map(|term| (1..8).map(move |index| (term, index))) {
            let differs = terms.get(index as usize).is_some_and(|own| *own != term);
            assert_eq!(of(terms).contradicts(entry(term, index)), differs);
        }
        assert!(!of(terms).parts_from(&of([0, 2])) && !of([0, 2]).parts_from(&of(terms)));
        assert!(of(terms).parts_from(&of([0, 2, 9])) && of([0, 2, 9]).parts_from(&of(terms)));
    }

    #[test]
    fn it_contradicts_nothing_that_it_has_forgotten() {
        let lineage = of(0..LEADERS_MAX as u64 + 9);
        assert_eq!(lineage.0.len(), LEADERS_MAX);
        assert!((0..20).all(|it| !lineage.contradicts(entry(it, it))));
    }
}
