//! How often a volunteer that has fallen behind is given an attempt.
//!
//! A gateway sees only whole routes, so it cannot tell a slow volunteer from its neighbours, nor a
//! slow one in every pipeline from a slow pool. The volunteer can, so it says what an attempt costs it.
//! Attempts then come no faster than it can serve them, and nobody's request waits in its queue.
//!
//! Invariant: a volunteer's word changes only its own share of the work.

use hearthmesh_protocol::Share;

/// The volunteer repeats its word with each attempt, for as long as it holds.
const HOLDS_MS: u64 = 5_000;
/// Many times as long as the congestion that follows a pause, if the cause is still there.
const PAUSE_MS: u64 = 10_000;
/// One that was out of reach for so long was down, and not slow. A shorter absence is too cheap a way out of a pause.
const DOWN_MS: u64 = 2_000;
/// Attempts come at random, so they may be this far ahead of the pace.
const BURST_MS: u64 = 50;
/// So that a queue that has built up drains.
const SLACK: f64 = 2.0;

#[derive(Debug, Default)]
pub(crate) struct Pace {
    gap_us: u64,
    until_ms: u64,
    next_us: u64,
    opens_late_until_ms: u64,
    paused_until_ms: u64,
    lost_ms: u64,
    /// It has been down since it had begun this many attempts.
    down_after: u64,
}

impl Pace {
    /// Each attempt keeps the volunteer busy for `cost_us`, and this gateway sends this `share` of them.
    pub(crate) fn handle_word(&mut self, now_ms: u64, cost_us: u32, share: Share) {
        self.gap_us = (f64::from(cost_us) / share.size() * SLACK) as u64;
        self.until_ms = now_ms + HOLDS_MS + self.gap_us / 1_000;
        self.next_us = self.next_us.min(now_ms * 1_000 + self.gap_us);
    }

    /// It was late with a hop whose last step was sent when it had begun so many `attempts`.
    pub(crate) fn handle_late_opening(&mut self, now_ms: u64, attempts: u64) {
        if attempts > self.down_after {
            self.opens_late_until_ms = now_ms + 3 * PAUSE_MS;
        }
    }

    /// It has been lost, or is back, when it has begun so many `attempts`.
    pub(crate) fn handle_reachable(&mut self, now_ms: u64, is_back: bool, attempts: u64) {
        if !is_back {
            self.lost_ms = now_ms;
        } else if now_ms >= self.lost_ms + DOWN_MS {
            (self.opens_late_until_ms, self.paused_until_ms, self.down_after) = (0, 0, attempts);
        }
    }

    /// Audits hold others up. No word of its own shortens the pause. Another takes another late opening,
    /// since one that gets no work cannot show that it is prompt again.
    pub(crate) fn pause_if_slow_to_open(&mut self, now_ms: u64) {
        if now_ms < self.opens_late_until_ms {
            (self.paused_until_ms, self.opens_late_until_ms) = (now_ms + PAUSE_MS, 0);
        }
    }

    pub(crate) fn handle_attempt(&mut self, now_ms: u64) {
        self.next_us =
            self.next_us.max(now_ms * 1_000) + if self.holds(now_ms) { self.gap_us } else { 0 };
    }

    /// Whether it has lately said that it is behind.
    pub(crate) fn holds(&self, now_ms: u64) -> bool {
        now_ms < self.until_ms
    }

    /// Whether it is too soon for another attempt.
    pub(crate) fn is_early(&self, now_ms: u64) -> bool {
        self.next_us / 1_000 > now_ms + BURST_MS || now_ms < self.paused_until_ms
    }
}
