//! The judge's time, made of the dates on the gateways' batches.
//!
//! Invariant: it never goes back, and keeps running whatever date a gateway once gave. Otherwise one
//! batch from next year would stop all dealing, and every case's expiry, for a year. Nor does it
//! come near overflow, since a gateway's key may be stolen.

use std::collections::BTreeMap;

use hearthmesh_protocol::Batch;
use serde::{Deserialize, Serialize};

/// A batch that is older than this by the judge's time is taken to come from a clock that is behind.
const LATE_MS_MAX: u64 = 60_000;
/// The year 2109.
const DATE_MS_MAX: u64 = 1 << 42;
/// The most that one batch moves it, after the first: some 400 days.
const STEP_MS_MAX: u64 = 1 << 35;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Clock {
    /// For durations.
    pub now_ms: u64,
    /// For people: the date on the batch that is being applied.
    pub date_ms: u64,
    behind_ms: BTreeMap<u16, i64>,
}

impl Clock {
    /// A record may have waited for any time, so an old date on it does not show that its gateway's clock is behind.
    pub fn advance_by_record(&mut self, batch: &Batch) {
        if batch.time_ms > self.now_ms {
            self.advance(batch);
        } else {
            self.date_ms = batch.time_ms.min(DATE_MS_MAX);
        }
    }

    pub fn advance(&mut self, batch: &Batch) {
        let behind_ms = self.behind_ms.entry(batch.id.gateway).or_default();
        self.date_ms = batch.time_ms.min(DATE_MS_MAX);
        let mut read_ms = self.date_ms.saturating_add_signed(*behind_ms);
        // A clock that was behind, and leaps, has been set right. That is no time passing.
        if *behind_ms > 0 && read_ms > self.now_ms + LATE_MS_MAX {
            read_ms = self.date_ms.max(self.now_ms);
            *behind_ms = (read_ms - self.date_ms) as i64;
        }
        let latest_ms = if self.now_ms == 0 { DATE_MS_MAX } else { self.now_ms + STEP_MS_MAX };
        self.now_ms = read_ms.clamp(self.now_ms, latest_ms);
        if self.now_ms.abs_diff(read_ms) > LATE_MS_MAX {
            *behind_ms = self.now_ms as i64 - self.date_ms as i64;
        }
    }
}

#[cfg(test)]
mod tests {
    use hearthmesh_protocol::BatchId;

    use super::*;

    #[test]
    fn no_time_passes_when_a_date_that_was_behind_is_set_right() {
        const DAY_MS: u64 = 24 * 3_600_000;
        let mut clock = Clock::default();
        for (passed_ms, behind_days) in (0..).step_by(1000).zip([0, 2, 2, 0, 0, 5, 3, 0, 0]) {
            let (id, date_ms) =
                (BatchId { gateway: 0, incarnation: 0, sequence: 0 }, 9 * DAY_MS + passed_ms);
            let time_ms = date_ms - behind_days * DAY_MS;
            clock.advance(&Batch { id, time_ms, entropy: [0; 32], reports: Vec::new() });
            assert!(clock.now_ms.abs_diff(date_ms) <= 2000, "after {passed_ms} ms");
        }
    }

    #[test]
    fn time_runs_on_after_a_gateway_has_been_a_year_ahead() {
        const YEAR_MS: u64 = 365 * 24 * 3_600_000;
        let mut clock = Clock::default();
        let mut after = |gateway, time_ms| {
            let id = BatchId { gateway, incarnation: 0, sequence: 0 };
            clock.advance(&Batch { id, time_ms, entropy: [0; 32], reports: Vec::new() });
            clock.now_ms
        };
        assert_eq!([after(0, 1000), after(1, 900), after(1, 2000)], [1000, 1000, 2000]);
        assert_eq!([after(0, YEAR_MS), after(0, 3000), after(1, 3000)], [YEAR_MS; 3]);
        assert_eq!([after(1, 4000), after(0, 4000)], [YEAR_MS + 1000; 2]);

        let ratcheted = (0..100_000).map(|_| (after(0, 0), after(0, u64::MAX)).1).last().unwrap();
        assert!(ratcheted < 1 << 52);
        assert_eq!([after(1, 5000), after(1, 6000)], [ratcheted, ratcheted + 1000]);
    }
}
