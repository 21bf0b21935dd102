//! Pins: how far the chain has come, noted where it need not share the database's fate.
//!
//! Invariant: a pin names only what was committed. So whoever does not hold one has lost something,
//! or has yet to get it, and is no leader for the replica that has the pin.

use std::{fmt, str::FromStr};

use super::Contents;
use crate::{
    Head,
    raft::{LeaderId, LogId},
};

/// A chain's head, and an entry of the log by which it had been reached. The default pins nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Pin {
    /// The head.
    pub head: Head,
    /// After a restart, the log is all that can show what a replica is going to apply.
    pub entry: Option<LogId>,
}

impl Contents {
    /// Whether this replica has the pinned verdicts and the state that goes with them, or the entries
    /// that make those.
    pub fn holds(&self, pin: Pin) -> bool {
        let is_before_own =
            pin.head.count <= self.pin.head.count && self.head_at(pin.head.count) == Some(pin.head);
        self.reaches(pin) || is_before_own && self.reaches(self.pin)
    }

    /// Whether this replica lacks the pin, and is known to lack the pinned entry too. With that entry,
    /// the other's machine may just have gone wrong.
    pub fn belies(&self, pin: Pin) -> bool {
        let is_missing = |entry: LogId| {
            let is_ahead = self.applied.entry.is_none_or(|applied| applied.index < entry.index);
            self.lineage.contradicts(entry)
                || is_ahead && self.entries.iter().all(|it| it.log_id != entry)
        };
        !self.holds(pin) && pin.entry.is_some_and(is_missing)
    }

    /// Its own pin, if it does not hold that.
    pub fn short_of(&self) -> Option<Pin> {
        Some(self.pin).filter(|pin| !self.reaches(*pin))
    }

    /// Verdicts alone do not count, since they travel ahead of the snapshot that has their state.
    fn reaches(&self, Pin { head, entry }: Pin) -> bool {
        let is_to_come = |entry: LogId| {
            let place = self.entries.binary_search_by_key(&entry.index, |it| it.log_id.index);
            self.applied.entry.is_none_or(|applied| applied.index < entry.index)
                && place.is_ok_and(|place| self.entries[place].log_id == entry)
        };
        self.head_at(head.count).is_none_or(|own| own == head)
            && (self.applied.head.count >= head.count || entry.is_some_and(is_to_come))
    }
}

/// One line: the count, the hash, the entry's term, leader and index, and a checksum of those.
impl fmt::Display for Pin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (term, leader, index) =
            self.entry.map_or((0, 0, 0), |it| (it.leader_id.term, it.leader_id.node_id, it.index));
        let hash = blake3::Hash::from(self.head.hash);
        let line = format!("{} {hash} {term} {leader} {index}", self.head.count);
        write!(f, "{line} {}", &blake3::hash(line.as_bytes()).to_hex()[..16])
    }
}

impl FromStr for Pin {
    type Err = ();

    fn from_str(line: &str) -> Result<Self, ()> {
        let read = || {
            let words: Vec<_> = line.split(' ').collect();
            let number = |place: usize| words.get(place)?.parse().ok();
            let hash = blake3::Hash::from_hex(words.get(1)?).ok()?.into();
            let entry = LogId::new(LeaderId { term: number(2)?, node_id: number(3)? }, number(4)?);
            Some(Self { head: Head { count: number(0)?, hash }, entry: Some(entry) })
        };
        read().filter(|pin| pin.to_string() == line).ok_or(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pin_with_any_bit_flipped_is_not_taken_for_another() {
        let entry = Some(LogId::new(LeaderId { term: 3, node_id: 4 }, 58));
        let pin = Pin { head: Head { count: 1, hash: [7; 32] }, entry };
        let line = pin.to_string();
        assert_eq!(line.parse(), Ok(pin));
        for bit in 0..8 * line.len() {
            let mut bytes = line.clone().into_bytes();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(String::from_utf8_lossy(&bytes).parse::<Pin>(), Err(()));
        }
    }
}
