//! Reports on their way to the ledger.

use hearthmesh_protocol::{Batch, BatchId, Report};
use rand::Rng;

use super::Dispatcher;

impl Dispatcher {
    /// Queues a report for the ledger, and gives the number of the batch that will carry it.
    pub fn report(&mut self, now_ms: u64, report: Report) -> u64 {
        self.outbox.push(now_ms, report)
    }

    /// When the next batch is due, if any report waits.
    pub fn next_batch_ms(&self) -> Option<u64> {
        self.outbox.due_ms()
    }

    /// Whether one of them [is urgent](Report::is_urgent).
    pub fn has_urgent_report(&self) -> bool {
        self.outbox.is_urgent
    }

    /// The next batch, if it is due. Batches are to be saved in order; `time_ms` is the date.
    pub fn poll_batch(&mut self, now_ms: u64, time_ms: u64) -> Option<Batch> {
        let due = self.outbox.due_ms().is_some_and(|due_ms| due_ms <= now_ms);
        due.then(|| self.outbox.take_batch(time_ms, self.rng.random()))
    }

    /// The ledger has been restored, so the versions at which earlier batches were saved may never come again.
    pub fn handle_restore(&mut self) {
        self.outbox.handle_everyone_has(u64::MAX);
        self.write_off();
    }

    /// The ledger has all that the gateway knew of its answers at `at_ms`. If the leader had doubted some that
    /// were settled, they `are_overruled`, and promise 2 counts none of the requests since the last such call.
    pub fn handle_labels_committed(&mut self, at_ms: u64, are_overruled: bool) {
        self.outbox.handle_labels_committed(at_ms, are_overruled);
    }

    /// The ledger saved a batch, after which the roster had this version. False if an earlier
    /// incarnation made the batch.
    pub fn handle_saved(&mut self, batch: BatchId, roster_version: u64) -> bool {
        self.outbox.handle_saved(batch, roster_version)
    }
}
