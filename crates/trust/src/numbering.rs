//! How a run numbers its answers.
//!
//! Invariant: numbers only rise, and a run that is resumed from a snapshot of its memory does not repeat those that it
//! gave out after the snapshot. It cannot tell that it was resumed, but all its links have broken. So it leaps ahead
//! by a random distance before it numbers an answer that has come over new links alone.

use std::collections::BTreeSet;

use hearthmesh_protocol::{Holder, Mark, Stage};

/// A leap lands among a million numbers that were given out one time in a million.
const LEAP_MAX: u64 = 1 << 40;

/// One run's.
#[derive(Debug, Default)]
pub struct Numbering {
    next: u64,
    /// The volunteers that have made a link since the last leap.
    newly_linked: BTreeSet<(Stage, Mark)>,
}

impl Numbering {
    /// This `volunteer` has made a link to the gateway.
    pub fn handle_link(&mut self, volunteer: Holder) {
        self.newly_linked.insert(volunteer.identity());
    }

    /// An answer is about to be opened on `route`. The `entropy` must come from outside the process's memory.
    pub fn prepare(&mut self, route: &[Holder], entropy: impl FnOnce() -> u64) {
        let is_new = |it: &Holder| self.newly_linked.contains(&it.identity());
        let may_be_resumed = match route.first().zip(route.last()) {
            Some((first, last)) => is_new(first) && is_new(last),
            // A canary has taken its place, on any route.
            None => self.newly_linked.len() > 1,
        };
        if may_be_resumed {
            self.newly_linked.clear();
            self.next += entropy() % ((u64::MAX - self.next) >> 24).clamp(1, LEAP_MAX);
        }
    }

    pub(crate) fn take(&mut self) -> u64 {
        self.next += 1;
        self.next - 1
    }
}
