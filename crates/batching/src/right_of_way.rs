//! Lets steps with a deadline pass through all stages of a process, whose engines share one device.
//!
//! A scheduler can put them first only in its own stage. A token would still meet a long batch of an audit at each.
//!
//! Invariants:
//! - Batches without a deadline keep at least a quarter of the device's time.
//! - They keep all cores that a token has no use for.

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
    /// The batches without a deadline that are under way: in spare lanes, and the others.
    beside: usize,
    running: usize,
    /// When the last of those ended, and what it took.
    last: Option<(Instant, Duration)>,
}

/// Where a batch without a deadline runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    Spare,
    /// The one that deadlines need.
    Shared,
}

impl RightOfWay {
    const fn new() -> Self {
        Self { claimed_until: None, beside: 0, running: 0, last: None }
    }

    /// Work with a deadline is under way, of which a batch `took` so long. Says whether the device is clear for it.
    pub fn claim(&mut self, now: Instant, took: Duration) -> bool {
        self.claimed_until = self.claimed_until.max(Some(now + EXPECTED.0 + EXPECTED.1 * took));
        self.running == 0
    }

    /// Begins a batch without a deadline on a device with so many `spare_lanes`, or says when to ask again.
    pub(crate) fn begin_other(
        &mut self,
        now: Instant,
        spare_lanes: usize,
    ) -> Result<Lane, Instant> {
        if self.beside < spare_lanes {
            self.beside += 1;
            return Ok(Lane::Spare);
        }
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
        Ok(Lane::Shared)
    }

    pub(crate) fn end_other(&mut self, now: Instant, lane: Lane, took: Duration) {
        match lane {
            Lane::Spare => self.beside -= 1,
            Lane::Shared => (self.running, self.last) = (self.running - 1, Some((now, took))),
        }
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
            if let Err(later) = way.begin_other(now, 0) {
                now = later;
                continue;
            }
            assert!(count == 0 || way.begin_other(now, 0).is_err(), "two long batches at once");
            (now, count) = (now + BATCH, count + 1);
            way.end_other(now, Lane::Shared, BATCH);
        }
        count
    }

    #[test]
    fn audits_keep_a_quarter_of_the_time_beside_deadlines_and_all_of_it_without() {
        assert_eq!([true, false].map(batches), [100, 400]);
    }

    #[test]
    fn spare_lanes_never_rest_and_hold_no_deadline_up() {
        let (mut way, now) = (RightOfWay::new(), Instant::now());
        way.claim(now, BATCH);
        assert_eq!(way.begin_other(now, 0), Ok(Lane::Shared));
        way.end_other(now, Lane::Shared, BATCH);
        for _ in 0..2 {
            assert_eq!([(); 3].map(|()| way.begin_other(now, 3)), [Ok(Lane::Spare); 3]);
            assert!(way.begin_other(now, 3).is_err() && way.claim(now, BATCH));
            (0..3).for_each(|_| way.end_other(now, Lane::Spare, BATCH));
        }
    }
}
