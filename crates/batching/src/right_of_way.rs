//! Lets steps with a deadline pass through all stages of a process, whose engines share one device.
//!
//! A scheduler can put them first only in its own stage. A token would still meet a long batch of an audit at each.
//!
//! Invariant: batches without a deadline keep at least a quarter of the device's time.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// After a batch with a deadline, the next is expected within this time, and so many times what that one took.
const EXPECTED: (Duration, u32) = (Duration::from_millis(10), 8);
/// Meanwhile, any other batch is followed by a rest of so many times its length.
const REST_TIMES: u32 = 3;
/// Batches that take longer than this go one at a time, so that a deadline finds no queue for the device.
const LONG: Duration = Duration::from_millis(2);

/// This process's.
pub static RIGHT_OF_WAY: Mutex<RightOfWay> = Mutex::new(RightOfWay::new());

/// When batches without a deadline may run.
#[derive(Debug)]
pub struct RightOfWay {
    /// None in a process that has never had a deadline.
    claimed_until: Option<Instant>,
    /// The batches without a deadline that are under way.
    running: usize,
    /// When the last of those ended, and what it took.
    last: Option<(Instant, Duration)>,
}

impl RightOfWay {
    const fn new() -> Self {
        Self { claimed_until: None, running: 0, last: None }
    }

    /// Work with a deadline is under way, of which a batch `took` so long. Says whether the device is clear for it.
    pub fn claim(&mut self, now: Instant, took: Duration) -> bool {
        self.claimed_until = self.claimed_until.max(Some(now + EXPECTED.0 + EXPECTED.1 * took));
        self.running == 0
    }

    /// Begins a batch without a deadline, or says when to ask again.
    pub(crate) fn begin_other(&mut self, now: Instant) -> Result<(), Instant> {
        if let Some((claimed_until, (ended, took))) = self.claimed_until.zip(self.last) {
            let rested = claimed_until.min(ended + REST_TIMES * took);
            if now < rested {
                return Err(rested);
            }
            if self.running > 0 && took > LONG {
                return Err(now + LONG / 4);
            }
        }
        self.running += 1;
        Ok(())
    }

    pub(crate) fn end_other(&mut self, now: Instant, took: Duration) {
        (self.running, self.last) = (self.running - 1, Some((now, took)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH: Duration = Duration::from_millis(40);

    /// How many batches of an audit fit in 16 s.
    fn batches(is_claimed: bool) -> usize {
        let (mut way, began, mut count) = (RightOfWay::new(), Instant::now(), 0);
        let mut now = began;
        way.claim(now, Duration::ZERO);
        while now < began + 400 * BATCH {
            if is_claimed {
                way.claim(now, Duration::ZERO);
            }
            if let Err(later) = way.begin_other(now) {
                now = later;
                continue;
            }
            assert!(count == 0 || way.begin_other(now).is_err(), "two long batches at once");
            (now, count) = (now + BATCH, count + 1);
            way.end_other(now, BATCH);
        }
        count
    }

    #[test]
    fn audits_keep_a_quarter_of_the_time_beside_deadlines_and_all_of_it_without() {
        assert_eq!([true, false].map(batches), [100, 400]);
    }
}
