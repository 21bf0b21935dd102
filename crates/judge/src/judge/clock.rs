//! The judge's time, made of the dates on the gateways' batches.
//!
//! Invariant: it never goes back, and keeps running whatever date a gateway once gave. Otherwise one
//! batch from next year would stop all dealing, and every case's expiry, for a year.

use std::collections::BTreeMap;

use hearthmesh_protocol::Batch;
use serde::{Deserialize, Serialize};

/// A batch that is older than this by the judge's time is taken to come from a clock that is behind.
const LATE_MS_MAX: u64 = 60_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Clock {
    /// For durations.
    pub now_ms: u64,
    /// For people: the date on the batch that is being applied.
    pub date_ms: u64,
    behind_ms: BTreeMap<u16, u64>,
}

impl Clock {
    pub fn advance(&mut self, batch: &Batch) {
        let behind_ms = self.behind_ms.entry(batch.id.gateway).or_default();
        let read_ms = batch.time_ms.saturating_add(*behind_ms);
        if self.now_ms.saturating_sub(read_ms) > LATE_MS_MAX {
            *behind_ms = self.now_ms - batch.time_ms;
        }
        (self.now_ms, self.date_ms) = (self.now_ms.max(read_ms), batch.time_ms);
    }
}

#[cfg(test)]
mod tests {
    use hearthmesh_protocol::BatchId;

    use super::*;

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
    }
}
