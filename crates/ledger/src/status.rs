//! What the host tells a replica, and what it is told.

use crate::{Fault, Head, Seat};

/// How one replica is set up.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// This replica's seat.
    pub seat: Seat,
    /// How many verifiers the pool has. Fixed when the ledger is founded.
    pub seats: usize,
    /// For election timeouts and incarnations. Must differ from one start to the next.
    pub seed: u64,
    /// The date of this start. It only tells one restore from another: nothing saved rests on it.
    pub date_ms: u64,
    /// The log is compacted once it has grown by this much, or by the size of the state if more.
    pub compact_after_bytes: usize,
    /// How many entries a follower may lag and still be sure to need no snapshot.
    pub lagging_entries: u64,
}

impl Settings {
    /// Settings that keep the log within a few tens of megabytes, and its replay well under a second.
    pub fn new(seat: Seat, seats: usize, seed: u64) -> Self {
        Self { seat, seats, seed, date_ms: 0, compact_after_bytes: 4 << 20, lagging_entries: 128 }
    }
}

/// Why a replica did not do as asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// It has not yet proved that it holds all that it may have promised.
    #[error("this verifier is catching up with its peers")]
    Rejoining,
    /// It once held this many verdicts, and the pool has not shown it those again.
    #[error(
        "this verifier is waiting for the {0} verdicts that it held before; if that lasts while a majority is up, they are lost: see the runbook"
    )]
    ShortOfPin(u64),
    /// Only the leader takes proposals. Holds the leader's seat, if known.
    #[error("this verifier does not lead")]
    NotLeader(Option<Seat>),
    /// No majority answered in time. A proposal may yet take effect.
    #[error("no majority of verifiers is reachable")]
    NoMajority,
    /// The command names an attachment that this replica was not given.
    #[error("this verifier lacks an attachment")]
    LacksAttachment,
    /// It has stopped on a fault, and keeps trying to start again.
    #[error("this verifier has stopped: {0}")]
    Failed(String),
}

impl From<Fault> for Refusal {
    fn from(fault: Fault) -> Self {
        Self::Failed(fault.to_string())
    }
}

/// What a replica is doing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Checking its disk, or waiting for enough peers to show what it may have promised.
    Surveying,
    /// Waiting for a leader to bring its log up to what they showed.
    CatchingUp,
    /// A full member, following the leader at this seat, if it knows of one.
    Following(Option<Seat>),
    /// A full member that was elected. It may have lost its majority since.
    Leading,
    /// Stopped on this fault.
    Failed(String),
}

/// A replica's own view of itself, for operators. It may be out of date.
#[derive(Clone, Debug)]
pub struct Status {
    /// What it is doing.
    pub phase: Phase,
    /// Raft's term.
    pub term: u64,
    /// How many entries it has applied.
    pub applied_entries: u64,
    /// How many entries its log holds.
    pub log_entries: usize,
    /// The verdicts that it has applied.
    pub head: Head,
}
