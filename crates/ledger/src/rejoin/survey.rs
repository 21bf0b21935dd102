//! What a starting replica asks of its peers, and when it has heard enough.
//!
//! Invariant: if at most one replica has lost state and not caught up, then the findings cover
//! every promise of this replica that was, or ever will be, part of a majority. Either its own
//! disk is whole, or all the witnesses' are; so witnesses need not have rejoined themselves, and
//! a restart of all replicas cannot deadlock.

use serde::{Deserialize, Serialize};

use super::Incarnations;
use crate::Seat;

/// What a replica can tell of its own disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Condition {
    /// It is empty, or peers have shown that it is old, and the replica has not caught up since.
    #[default]
    Damaged,
    /// Nothing shows that it has lost state, though it may have.
    Whole,
    /// The operator put a backup on it, and accepts the loss of what no replica holds or has pinned.
    Restored,
}

/// What a replica holds: `V` orders votes and `L` orders logs by their last entry, as in Raft.
/// `L`'s default is the log of a pool that has never had a leader.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Testimony<V, L> {
    /// Whose lives the witness knows of, the asker's new one included.
    pub known: Incarnations,
    /// What it can tell of its disk.
    pub condition: Condition,
    /// The highest vote that it has given.
    pub vote: V,
    /// Where its log ends.
    pub last: L,
    /// The entry that its pin names, if it does not hold that.
    pub lacks: Option<L>,
    /// How many verdicts its pin names.
    pub pinned: u64,
}

impl<V, L> Testimony<V, L> {
    /// A pin shows a loss as surely as a peer does. The operator's word covers either.
    fn condition(&self) -> Condition {
        match self.condition {
            Condition::Whole if self.lacks.is_some() => Condition::Damaged,
            condition => condition,
        }
    }
}

/// What the replica may have promised, at most.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Findings<V, L> {
    /// It must take this vote as its own.
    pub vote: V,
    /// It must not help to elect a log that ends before this, its own included.
    pub floor: L,
}

/// One round of asking every peer.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Survey<V, L> {
    me: Seat,
    heard: Vec<Option<Testimony<V, L>>>,
}

impl<V: Copy + Ord, L: Copy + Ord + Default> Survey<V, L> {
    /// A survey by the replica at `me`, in a pool of `seats`.
    pub fn new(me: Seat, seats: usize) -> Self {
        Self { me, heard: vec![None; seats] }
    }

    /// How many peers it takes to meet every majority that held this replica: 3 of 4 in a pool of 5.
    fn witnesses_needed(seats: usize) -> usize {
        let majority = seats / 2 + 1;
        (seats - majority + 1).min(seats - 1)
    }

    /// Notes a peer's answer.
    pub fn hear(&mut self, from: Seat, testimony: Testimony<V, L>) {
        self.heard[from] = Some(testimony);
    }

    /// Whether every peer has answered.
    pub fn has_heard_all(&self) -> bool {
        self.heard.iter().flatten().count() + 1 == self.heard.len()
    }

    /// Whether every peer's answer counts, and even so there are no findings.
    pub fn is_in_vain(&self, own: &Testimony<V, L>) -> bool {
        self.witnesses(own).len() + 1 == self.heard.len() && self.conclude(own).is_none()
    }

    /// An answer counts if it was given to this life of mine, by the witness's latest life: an
    /// earlier one may have forgotten since that it answered.
    fn witnesses(&self, own: &Testimony<V, L>) -> Vec<&Testimony<V, L>> {
        let is_current = |seat, testimony: &Testimony<V, L>| {
            [self.me, seat].iter().all(|&s| testimony.known.of(s) == own.known.of(s))
        };
        let answers = self.heard.iter().enumerate();
        answers.filter_map(|(seat, t)| t.as_ref().filter(|t| is_current(seat, t))).collect()
    }

    /// The findings, if enough has been heard. `own.known` must have learned from every answer.
    pub fn conclude(&self, own: &Testimony<V, L>) -> Option<Findings<V, L>> {
        let witnesses = self.witnesses(own);
        let everyone = || witnesses.iter().copied().chain([own]);
        let vote = everyone().map(|t| t.vote).max()?;
        // A log that is short of its pin may not lead, so it must not bar those that may.
        let floor = everyone().filter(|t| t.lacks.is_none()).map(|t| t.last).max()?;

        // One visible loss is within the promise. With a second, only sound disks are believed; and
        // a pinned entry that no log reaches shows a second.
        let sound = witnesses.iter().filter(|t| t.condition() != Condition::Damaged).count();
        let reaches_pins = everyone().all(|t| t.lacks <= Some(floor));
        let excused = usize::from(sound < witnesses.len() && reaches_pins);
        let needed = Self::witnesses_needed(self.heard.len());
        let is_unanimous = witnesses.len() + 1 == self.heard.len();
        // A restore gives up no verdict that even one pin names, until the operator deletes that pin.
        // Two pins of one verdict may name different entries.
        let held = everyone().filter(|t| t.lacks.is_none()).map(|t| t.pinned).max()?;
        let loses_nothing = everyone().all(|t| t.lacks <= Some(floor) || t.pinned <= held);
        let enough = match own.condition() {
            Condition::Whole => sound + excused >= needed,
            Condition::Damaged => sound >= needed,
            Condition::Restored => is_unanimous && loses_nothing,
        };
        // A new pool is all empty disks. It takes every seat's word, so one that holds any history
        // stops the others from founding a second.
        let is_founding = is_unanimous && floor == L::default() && reaches_pins;
        (enough || is_founding).then_some(Findings { vote, floor })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Seat 0 surveys. Each letter is a seat: `w` whole, `e` empty, `r` restored, `-` silent.
    /// `s` is whole but short of a pin that `w` reaches, and `S` of one that nobody does.
    /// `l` is short of a pin that names a later entry than `w` has, but the same verdict.
    fn concludes(seats: &str) -> bool {
        let testimony = |state| Testimony {
            known: Incarnations::new(seats.len()),
            condition: match state {
                b'e' => Condition::Damaged,
                b'r' => Condition::Restored,
                _ => Condition::Whole,
            },
            vote: 0,
            last: u8::from(state != b'e'),
            lacks: [(b's', 1), (b'S', 2), (b'l', 2)].iter().find(|it| it.0 == state).map(|it| it.1),
            pinned: if state == b'S' { 2 } else { u64::from(state != b'e') },
        };
        let mut survey = Survey::new(0, seats.len());
        for (seat, state) in seats.bytes().enumerate().skip(1).filter(|&(_, s)| s != b'-') {
            survey.hear(seat, testimony(state));
        }
        survey.conclude(&testimony(seats.as_bytes()[0])).is_some()
    }

    #[test]
    fn enough_witnesses_are_one_more_than_can_be_outside_a_majority() {
        for enough in ["w", "www", "wwww-", "ewww-", "wwwww--"] {
            assert!(concludes(enough), "{enough}");
        }
        for too_few in ["ww-", "www--", "wwww---"] {
            assert!(!concludes(too_few), "{too_few}");
        }
    }

    #[test]
    fn a_second_visible_loss_is_not_believed() {
        assert!(concludes("weww-") && concludes("eewww"));
        assert!(!concludes("eeww-") && !concludes("weew-") && !concludes("eeeww"));
    }

    #[test]
    fn a_pin_shows_a_loss() {
        assert!(concludes("wsww-") && concludes("swww-") && concludes("wSwww"));
        assert!(!concludes("wSww-") && !concludes("wssw-") && !concludes("ssww-"));
        assert!(!concludes("S") && !concludes("SSSSS") && !concludes("wSSSS"));
    }

    #[test]
    fn a_restored_disk_waits_for_every_seat() {
        assert!(concludes("rrrww") && concludes("wrrr-"));
        assert!(!concludes("rrrw-"));
    }

    #[test]
    fn a_restored_disk_waits_while_any_pin_names_a_verdict_that_nobody_has() {
        assert!(concludes("rrsww") && concludes("rrlww"));
        assert!(!concludes("rrSww"));
    }

    #[test]
    fn only_all_seats_together_found_a_pool() {
        assert!(concludes("e") && concludes("eeeee"));
        assert!(!concludes("eeee-") && !concludes("eeeew"));
    }
}
