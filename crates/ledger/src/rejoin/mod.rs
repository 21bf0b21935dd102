//! Rejoining: how a replica that cannot trust its own disk becomes safe to count again. No I/O.
//!
//! Raft is safe because a replica keeps two kinds of promise: "I ignore leaders older than this"
//! and "I hold the log up to here". An old disk has forgotten some of them and looks just like a
//! good one. So every start is a new [`Incarnation`], and two rules apply:
//!
//! 1. [`Survey`]: before it takes part, the replica hears from enough peers that one of them was
//!    in every majority that its past selves were in. It adopts the highest vote that they show,
//!    and helps to elect nobody whose log is behind the longest that they show.
//! 2. [`Tally`]: a majority may still be forming around a forgotten promise. Peers that answered
//!    the survey say so on every later reply, and a leader or candidate that learns of the new
//!    incarnation does not complete a majority with the old one's promise.
//!
//! This is the crash vector of Michael et al., "Recovering Shared Objects Without Stable Storage".

mod survey;
mod tally;

use serde::{Deserialize, Serialize};
pub use survey::{Condition, Findings, Survey, Testimony};
pub use tally::{Promise, Ruling, Tally};

use crate::Seat;

/// One life of a replica, from a start to the next stop. Later lives compare greater.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Incarnation {
    /// Starts so far, as far as the replica and its peers know. A restore makes it leap.
    pub count: u64,
    /// Tells apart two lives that began from the same disk.
    pub nonce: u32,
}

impl Incarnation {
    /// The life after this one.
    pub fn next(self, nonce: u32) -> Self {
        Self { count: self.count.saturating_add(1), nonce }
    }
}

/// The latest incarnation that a replica knows of, for each seat.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incarnations(pub Vec<Incarnation>);

impl Incarnations {
    /// Knows of nobody.
    pub fn new(seats: usize) -> Self {
        Self(vec![Incarnation::default(); seats])
    }

    /// The latest incarnation known at `seat`.
    pub fn of(&self, seat: Seat) -> Incarnation {
        self.0.get(seat).copied().unwrap_or_default()
    }

    /// Takes in what a peer knows. If that includes a later life of `me`, then my disk is old and
    /// this life must end: the error holds the incarnation that the next one has to exceed.
    pub fn learn(&mut self, me: Seat, theirs: &Self) -> Result<(), Incarnation> {
        if theirs.of(me) > self.of(me) {
            return Err(theirs.of(me));
        }
        for (known, heard) in self.0.iter_mut().zip(&theirs.0) {
            *known = (*known).max(*heard);
        }
        Ok(())
    }
}
