//! An operator's wish that a node should stop, and the work that it has to finish first.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::{SetOnce, watch},
    time::{Instant, timeout_at},
};

/// Shared by all parts of one node.
#[derive(Clone, Default)]
pub struct Stop {
    drain_time: Duration,
    /// When its work has to be finished.
    deadline: Arc<SetOnce<Instant>>,
    /// Whether it has finished, once it has begun to retire.
    retirement: Arc<Mutex<Option<bool>>>,
    /// Each piece of that has a receiver.
    work: watch::Sender<()>,
}

/// A piece of work. The node does not exit in good order until this is dropped.
#[derive(Clone)]
pub struct Unfinished {
    _held: watch::Receiver<()>,
}

impl Stop {
    /// Once its work is finished or out of time, a node has so long for audits and for its disk.
    pub const CLOSING_TIME: Duration = Duration::from_secs(20);

    /// For a node that has so much `drain_time` to finish its work.
    pub fn new(drain_time: Duration) -> Self {
        Self { drain_time, ..Self::default() }
    }

    /// Asks the node to stop. Gives the time by which it has to have exited.
    pub fn ask(&self) -> Instant {
        let deadline = Instant::now() + self.drain_time;
        _ = self.deadline.set(deadline);
        deadline + Self::CLOSING_TIME
    }

    /// Has the node take no more work, as if it were to stop, though it stays up. The first call gives the
    /// time by which its work has to be finished.
    pub fn begin_retiring(&self) -> Option<Instant> {
        let mut retirement = self.retirement.lock();
        let is_first = retirement.is_none();
        retirement.get_or_insert(false);
        is_first.then(|| Instant::now() + self.drain_time)
    }

    /// That work is finished.
    pub fn end_retiring(&self) {
        *self.retirement.lock() = Some(true);
    }

    /// Whether it is.
    pub fn is_retired(&self) -> bool {
        *self.retirement.lock() == Some(true)
    }

    /// Whether it has been asked to stop, or to retire.
    pub fn is_asked(&self) -> bool {
        self.deadline.initialized() || self.retirement.lock().is_some()
    }

    /// Returns once it has been asked to stop, with the time by which its work has to be finished.
    pub async fn asked(&self) -> Instant {
        *self.deadline.wait().await
    }

    /// Some work begins.
    pub fn begin_work(&self) -> Unfinished {
        Unfinished { _held: self.work.subscribe() }
    }

    /// Whether a moment comes with no work, by `deadline`.
    pub async fn is_idle_by(&self, deadline: Instant) -> bool {
        timeout_at(deadline, self.work.closed()).await.is_ok()
    }
}
