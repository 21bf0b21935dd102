//! Which of its peers' replies a leader or candidate may let Raft count.
//!
//! Invariant: no reply is counted while Raft holds an unsettled promise, under the same ballot,
//! from an incarnation that is known to have ended. Raft cannot be told to forget a promise, so
//! the way out is to give up the ballot. That is rare: an acknowledgement settles when its entry
//! commits, which takes far less time than a restart unless the majority is gone anyway.

use super::{Incarnation, Incarnations};
use crate::Seat;

/// What a reply promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Promise {
    /// The peer holds this many entries of the leader's log.
    Entries(u64),
    /// The peer votes for the candidate.
    Vote,
}

/// What to do with a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ruling {
    /// Hand it to Raft.
    Count,
    /// Treat it as lost: it is from an ended life, or about an earlier ballot.
    Ignore,
    /// Give up the ballot: a majority completed now could rest on a forgotten promise.
    Resign,
}

/// The promises counted under the latest ballot `B`. A campaign and the leadership that it wins
/// are two ballots, in that order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Tally<B> {
    ballot: Option<B>,
    committed_entries: u64,
    counted: Vec<Option<(Incarnation, Promise)>>,
}

impl<B: Copy + PartialOrd> Tally<B> {
    /// An empty tally for a pool of `seats`.
    pub fn new(seats: usize) -> Self {
        Self { ballot: None, committed_entries: 0, counted: vec![None; seats] }
    }

    /// Notes a request going out under `ballot`, when that many entries were committed.
    pub fn ask(&mut self, ballot: B, committed_entries: u64) {
        if self.ballot < Some(ballot) {
            self.ballot = Some(ballot);
            self.counted.fill(None);
        }
        self.committed_entries = self.committed_entries.max(committed_entries);
    }

    /// Rules on a reply that `life` of the peer at `from` gave. `known` must have learned from it.
    pub fn rule(
        &mut self,
        ballot: B,
        (from, life): (Seat, Incarnation),
        promise: Promise,
        known: &Incarnations,
    ) -> Ruling {
        if self.ballot != Some(ballot) || life < known.of(from) {
            return Ruling::Ignore;
        }
        let settled = Promise::Entries(self.committed_entries);
        let forgotten = self.counted.iter().enumerate().any(|(seat, counted)| {
            counted.is_some_and(|(life, promise)| life < known.of(seat) && promise > settled)
        });
        if forgotten {
            return Ruling::Resign;
        }
        self.counted[from] = self.counted[from].max(Some((life, promise)));
        Ruling::Count
    }
}
