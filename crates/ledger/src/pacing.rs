//! Which followers a read disturbs.
//!
//! Raft confirms its leadership for every read by a heartbeat to all followers, though the quickest
//! majority decides. So a call that tells a slower follower nothing new waits until that follower
//! is about due one anyway, and stands for all the reads since. It goes at once if that follower
//! comes to be among the quickest, or a read could find all of them waiting.
//!
//! Invariant: calls are only delayed, and by less than a heartbeat, so nothing rests on this.

use std::time::Duration;

use crate::Seat;

/// How long each peer took to answer its last heartbeat.
pub struct RoundTrips(Vec<Duration>);

impl RoundTrips {
    pub fn new(seats: usize) -> Self {
        Self(vec![Duration::MAX; seats])
    }

    /// Notes a call's end; `None` if it failed.
    pub fn note(&mut self, seat: Seat, took: Option<Duration>) {
        self.0[seat] = took.unwrap_or(Duration::MAX);
    }

    /// Whether the leader has a majority without `seat`, among those that are quicker.
    pub fn is_spare(&self, seat: Seat) -> bool {
        let quicker =
            self.0.iter().zip(0..).filter(|&(took, other)| (took, other) < (&self.0[seat], seat));
        quicker.filter(|(took, _)| **took < Duration::MAX).count() >= self.0.len() / 2
    }
}
