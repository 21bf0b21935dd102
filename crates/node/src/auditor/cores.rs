//! Where an audit's arithmetic runs.
//!
//! Handing it to another thread costs two wake-ups, and moves the tensors to another core's cache.
//! So small audits stay on the thread that serves the links.
//!
//! Invariants:
//! - That thread spends at most half of its time on arithmetic, so that pings are answered and a busy
//!   auditor uses all its cores.
//! - A few long audits keep no short one waiting: after a moment each gives up its turn, and shares a core.
//! - What users ask for waits apart from the audits that settlement waits for, and takes none of their turns.

use std::{
    thread::available_parallelism,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{sync::Semaphore, task::spawn_blocking, time::timeout};

/// In hops × rows × width²: a few milliseconds.
const SMALL_WORK: u64 = 1 << 24;
const TURN: Duration = Duration::from_millis(500);
/// Each audit under way holds a session's KV caches.
const THREADS_PER_CORE: usize = 4;

pub(super) struct Cores {
    turns: Semaphore,
    threads: Semaphore,
    /// For work that is not due.
    spare: Semaphore,
    /// After arithmetic, the links' thread does none for as long again.
    links_only_until: Mutex<Instant>,
}

impl Cores {
    pub(super) fn new() -> Self {
        let cores = available_parallelism().map_or(1, usize::from);
        Self {
            turns: Semaphore::new(cores),
            threads: Semaphore::new(THREADS_PER_CORE * cores),
            spare: Semaphore::new(cores.div_ceil(2)),
            links_only_until: Mutex::new(Instant::now()),
        }
    }

    /// None if the runtime is ending.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        work: u64,
        is_due: bool,
        arithmetic: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let started = Instant::now();
        if work == 0 || (work <= SMALL_WORK && started >= *self.links_only_until.lock()) {
            let (result, ended) = (arithmetic(), Instant::now());
            let mut until = self.links_only_until.lock();
            *until = ended.max(*until) + (ended - started);
            return Some(result);
        }
        if !is_due {
            let _thread = self.spare.acquire().await.ok()?;
            return spawn_blocking(arithmetic).await.ok();
        }
        let _thread = self.threads.acquire().await.ok()?;
        let turn = self.turns.acquire().await.ok()?;
        let mut running = spawn_blocking(arithmetic);
        if let Ok(result) = timeout(TURN, &mut running).await {
            return result.ok();
        }
        drop(turn);
        running.await.ok()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[tokio::test]
    async fn no_number_of_long_checks_keeps_a_due_audit_waiting() {
        let (cores, gate) = (Arc::new(Cores::new()), Arc::new(parking_lot::RwLock::new(())));
        let (open, opened) = std::sync::mpsc::channel::<()>();
        let (shut, is_shut) = std::sync::mpsc::channel();
        let keeper = gate.clone();
        std::thread::spawn(move || (keeper.write(), shut.send(()), opened.recv()).2);
        is_shut.recv().unwrap();
        for _ in 0..2 * cores.threads.available_permits() {
            let (cores, gate) = (cores.clone(), gate.clone());
            tokio::spawn(
                async move { cores.run(u64::MAX, false, move || drop(gate.read())).await },
            );
        }
        tokio::task::yield_now().await;
        let due = timeout(Duration::from_secs(20), cores.run(u64::MAX, true, || ())).await;
        drop(open);
        assert!(due.is_ok());
    }
}
