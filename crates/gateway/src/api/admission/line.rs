//! Whether a newcomer's turn in its user's line would come in time, going by how fast that line has moved.
//!
//! Invariant: nobody is turned away from a line that was lately empty, or that has only stalled. A burst
//! and a fault both look like that, and may be over in a moment.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

/// A line is judged once it has stood for this share of the longest wait.
const JUDGED_AFTER: f64 = 0.5;
/// A newcomer's turn has to be due within this share. Sessions end in waves, so the rate may read a third too high.
const DUE_WITHIN: f64 = 0.7;

#[derive(Default)]
pub(super) struct Line {
    /// With the one whose turn it is.
    waiting: usize,
    /// When it was last empty.
    stands_since: Option<Instant>,
    /// When each turn ended in time since then, within the longest wait.
    served: VecDeque<Instant>,
}

impl Line {
    pub(super) fn join(&mut self, now: Instant) {
        self.waiting += 1;
        self.stands_since.get_or_insert(now);
    }

    /// One goes, who could have waited until `deadline`.
    pub(super) fn leave(&mut self, now: Instant, deadline: Instant) {
        self.waiting -= 1;
        if self.waiting == 0 {
            *self = Self::default();
        } else if now < deadline {
            self.served.push_back(now);
        }
    }

    /// Whether one who may wait for `wait_max` had better be refused at once. Each of its user's `running`
    /// sessions may end at any moment, and let one in.
    pub(super) fn is_too_long(&mut self, now: Instant, wait_max: Duration, running: usize) -> bool {
        let forgotten = self.served.partition_point(|at| now - *at > wait_max);
        self.served.drain(..forgotten);
        let watched = self.stands_since.map_or(Duration::ZERO, |it| now - it).min(wait_max);
        let is_stalled = self.served.is_empty() && watched < wait_max;
        if is_stalled || watched < wait_max.mul_f64(JUDGED_AFTER) {
            return false;
        }
        let turns_due = self.served.len() as f64 * DUE_WITHIN * wait_max.div_duration_f64(watched);
        self.waiting > running && self.waiting as f64 > turns_due
    }
}
