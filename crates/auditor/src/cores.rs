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
//! - However much one user has asked for, another's next call gets a thread at once.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    thread::available_parallelism,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{sync::Semaphore, task::spawn_blocking, time::timeout};

use crate::hangs::{Arithmetic, Hangs};

/// In hops × rows × width²: a few milliseconds.
const SMALL_WORK: u64 = 1 << 24;
const TURN: Duration = Duration::from_millis(500);
/// Each audit under way holds a session's KV caches.
const THREADS_PER_CORE: usize = 4;

/// Where work waits for a thread.
#[derive(Clone, Copy)]
pub(super) enum Lane {
    /// Settlement waits for it.
    Due,
    /// In the share of a user, or else in that of look-backs and rechecks.
    Of(Option<u64>),
}

pub(super) struct Cores {
    pub(super) hangs: Hangs,
    turns: Semaphore,
    threads: Semaphore,
    /// For work that is not due: one thread for each share, of so many, and spare ones for anybody.
    shares: Shares,
    own: Semaphore,
    spare: Semaphore,
    /// After arithmetic, the links' thread does none for as long again.
    links_only_until: Mutex<Instant>,
}

impl Cores {
    pub(super) fn new() -> Self {
        let cores = available_parallelism().map_or(1, usize::from);
        Self {
            hangs: Hangs::default(),
            turns: Semaphore::new(cores),
            threads: Semaphore::new(THREADS_PER_CORE * cores),
            shares: Shares::default(),
            own: Semaphore::new(THREADS_PER_CORE * cores),
            spare: Semaphore::new(cores.div_ceil(2)),
            links_only_until: Mutex::new(Instant::now()),
        }
    }

    /// None if the runtime is ending.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        work: u64,
        lane: Lane,
        arithmetic: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        self.run_as(Arithmetic::Uncounted, (work, lane), arithmetic).await
    }

    /// The same for any `kind` of arithmetic.
    pub(super) async fn run_as<T: Send + 'static>(
        &self,
        kind: Arithmetic,
        (work, lane): (u64, Lane),
        arithmetic: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let started = Instant::now();
        if work == 0 || (work <= SMALL_WORK && started >= *self.links_only_until.lock()) {
            let (result, ended) = (arithmetic(), Instant::now());
            let mut until = self.links_only_until.lock();
            *until = ended.max(*until) + (ended - started);
            return Some(result);
        }
        let arithmetic = self.hangs.watch(kind, arithmetic);
        if let Lane::Of(user) = lane {
            let share = self.shares.of(user, 1);
            let _thread = tokio::select! {
                biased;
                own = async { (share.acquire().await, self.own.acquire().await) } => (own.0, Some(own.1)),
                spare = self.spare.acquire() => (spare, None),
            };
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

/// A semaphore for each user that is using one.
#[derive(Default)]
pub(super) struct Shares(Mutex<HashMap<Option<u64>, Weak<Semaphore>>>);

impl Shares {
    pub(super) fn of(&self, user: Option<u64>, size: usize) -> Arc<Semaphore> {
        let mut shares = self.0.lock();
        shares.retain(|_, share| share.strong_count() > 0);
        let share =
            shares.get(&user).and_then(Weak::upgrade).unwrap_or(Semaphore::new(size).into());
        shares.insert(user, Arc::downgrade(&share));
        share
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether work in `lane` is done while one user has ever so many long checks.
    async fn overtakes_long_checks(lane: Lane) -> bool {
        let (cores, gate) = (Arc::new(Cores::new()), Arc::new(parking_lot::RwLock::new(())));
        let (open, opened) = std::sync::mpsc::channel::<()>();
        let (shut, is_shut) = std::sync::mpsc::channel();
        let keeper = gate.clone();
        std::thread::spawn(move || (keeper.write(), shut.send(()), opened.recv()).2);
        is_shut.recv().unwrap();
        for _ in 0..2 * cores.threads.available_permits() {
            let (cores, gate) = (cores.clone(), gate.clone());
            tokio::spawn(async move {
                cores.run(u64::MAX, Lane::Of(Some(1)), move || drop(gate.read())).await
            });
        }
        tokio::task::yield_now().await;
        let due = timeout(Duration::from_secs(20), cores.run(u64::MAX, lane, || ())).await;
        drop(open);
        due.is_ok()
    }

    #[tokio::test]
    async fn no_number_of_long_checks_keeps_a_due_audit_waiting() {
        assert!(overtakes_long_checks(Lane::Due).await);
    }

    #[tokio::test]
    async fn nor_another_user_s_check_nor_a_look_back() {
        assert!(overtakes_long_checks(Lane::Of(Some(2))).await);
        assert!(overtakes_long_checks(Lane::Of(None)).await);
    }
}
