//! The core's part in a gateway's orderly stop.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Gateway;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Longer than an election. Without a majority nothing can settle, and what waits for one is kept on disk.
const OUTAGE_AFTER: Duration = Duration::from_secs(3);

impl Gateway {
    /// Ends every session, with an error that tells its user to try again.
    pub(crate) fn stop_sessions(&self) {
        self.core.lock().crew.dispatcher.stop_sessions();
        self.core.room.notify_waiters();
        self.private.stop();
    }

    /// Waits until every attempt has settled and the ledger has all that came of it. False in an outage.
    pub(crate) async fn is_settled(&self) -> bool {
        let (mut had_lease, mut was_drained) = (Instant::now(), false);
        while had_lease.elapsed() < OUTAGE_AFTER {
            let is_drained = self.core.lock().crew.dispatcher.is_drained();
            let is_committed = self.core.book.with(|book, _| book.next_record_ms().is_none())
                && self.ledger.batches_waiting() == 0;
            // The book hears that an answer has settled just after the dispatcher does.
            if std::mem::replace(&mut was_drained, is_drained) && is_drained && is_committed {
                return true;
            }
            if self.has_lease() {
                had_lease = Instant::now();
            }
            sleep(LOOK_EVERY).await;
        }
        false
    }
}
