//! When and where an audit's arithmetic runs.
//!
//! A small audit that comes alone spends most of its time fetching the weights from memory. So those
//! that can wait run back to back, in rounds. Handing one to another thread costs two wake-ups, and
//! moves the tensors to another core's cache, so they stay on the thread that serves the links.
//!
//! Invariant: but for one [`STINT`], that thread spends at most half of its time on arithmetic, so
//! that pings are answered and a busy auditor uses all its cores.

use std::{thread::available_parallelism, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    task::spawn_blocking,
    time::{Instant, sleep_until},
};

/// In hops × rows × width²: a few milliseconds.
const SMALL_WORK: u64 = 1 << 24;
/// Less than the time between a gateway's progress reports, when it is in no hurry.
const ROUND_EVERY: Duration = Duration::from_millis(200);
/// The longest that the links wait for a round.
const STINT: Duration = Duration::from_millis(15);

pub(super) struct Cores {
    free: Semaphore,
    next_round: Mutex<Instant>,
    /// When the links will have had as much time as the arithmetic.
    even_at: Mutex<Instant>,
}

impl Cores {
    pub(super) fn new() -> Self {
        let (cores, now) = (available_parallelism().map_or(1, usize::from), Instant::now());
        Self { free: Semaphore::new(cores), next_round: now.into(), even_at: now.into() }
    }

    /// None if the runtime is ending.
    pub(super) async fn run<T: Send + 'static>(
        &self,
        work: u64,
        can_wait: bool,
        arithmetic: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let is_small = work <= SMALL_WORK;
        if is_small && can_wait {
            sleep_until(self.next_round()).await;
        }
        let started = Instant::now();
        if work == 0 || (is_small && *self.even_at.lock() <= started + STINT) {
            let (result, took) = (arithmetic(), started.elapsed());
            let mut even_at = self.even_at.lock();
            *even_at = started.max(*even_at) + 2 * took;
            return Some(result);
        }
        let _core = self.free.acquire().await.ok()?;
        spawn_blocking(arithmetic).await.ok()
    }

    fn next_round(&self) -> Instant {
        let (mut next, now) = (self.next_round.lock(), Instant::now());
        if *next <= now {
            *next = now + ROUND_EVERY;
        }
        *next
    }
}
