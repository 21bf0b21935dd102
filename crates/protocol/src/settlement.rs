//! What gateways and the ledger's leader exchange to bound each volunteer's unsettled work.

use serde::{Deserialize, Serialize};

use crate::{RosterUpdate, VolunteerId};

/// A moment on the leader's logical clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    /// The leader's term.
    pub term: u64,
    /// Grows with every [`Progress`] that it takes.
    pub tick: u64,
}

/// How far the work through each volunteer is finished: all attempts that ended before a moment are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    /// For every volunteer that is not listed.
    pub rest: Stamp,
    /// Those that are further behind.
    pub laggards: Vec<(VolunteerId, Stamp)>,
}

/// Whose requests wait for settlement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Waiting {
    /// None does.
    #[default]
    Nobody,
    /// Those of this user alone.
    Only(u64),
    /// Those of several users.
    Several,
}

impl Waiting {
    /// Both together.
    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::Nobody, it) | (it, Self::Nobody) => it,
            _ if self == other => self,
            _ => Self::Several,
        }
    }
}

/// A gateway's regular word to the leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The gateway's index in the pool file.
    pub gateway: u16,
    /// The roster that it has acted on.
    pub roster_version: u64,
    /// How far its own work is finished.
    pub marks: Marks,
    /// How often it needs all gateways to report.
    pub pace_ms: u32,
    /// If not, it has none and takes none from the answer, so nobody need wait for it.
    pub wants_lease: bool,
    /// Whose requests wait there for settlement.
    pub waiting: Waiting,
}

/// The leader's answer, given only while a majority has lately acknowledged it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settled {
    /// When the leader took the [`Progress`].
    pub stamp: Stamp,
    /// How far the work of all live gateways is finished.
    pub marks: Marks,
    /// The oldest roster that a live gateway has acted on.
    pub everyone_has: u64,
    /// The quickest pace that any gateway needs.
    pub pace_ms: u32,
    /// Whose requests wait for settlement at any of them.
    pub waiting: Waiting,
    /// The judge's time.
    pub judge_ms: u64,
    /// What the gateway's roster lacks.
    pub roster: RosterUpdate,
}
