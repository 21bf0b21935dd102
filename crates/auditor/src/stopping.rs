//! How an auditor stops: it tells the gateways, and finishes the audits and displaced answers that it has.

use std::time::Duration;

use hearthmesh_host::{Stop, Unfinished};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// By then each gateway has heard, in the reply to a ping. A displaced answer is written ahead at full speed,
/// so one that has had no step for so long has ended.
const QUIET_FOR: Duration = Duration::from_millis(1_500);

pub(super) struct Calls {
    stop: Stop,
    latest: Mutex<Instant>,
}

impl Calls {
    pub(super) fn new(stop: Stop) -> Self {
        Self { stop, latest: Instant::now().into() }
    }

    /// A gateway has brought work.
    pub(super) fn begin(&self) -> Unfinished {
        *self.latest.lock() = Instant::now();
        self.stop.begin_work()
    }

    /// Returns once the auditor has been asked to stop, and no more work comes or its time is up.
    pub(super) async fn drained(&self) {
        let deadline = self.stop.asked().await;
        while self.stop.is_idle_by(deadline).await && Instant::now() < deadline {
            let idle_since = Instant::now();
            sleep(QUIET_FOR).await;
            if *self.latest.lock() < idle_since {
                return tracing::info!("stopped");
            }
        }
        tracing::warn!("--drain-s has passed, so gateways have to give the rest to others");
    }
}
