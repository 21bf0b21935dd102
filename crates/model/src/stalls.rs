//! Tells a disk that hangs from one that is slow. A model's files are read in small steps, each of which is timed.

use std::{
    sync::{Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

/// A sound disk gives this much in a fraction of a second.
pub(crate) const STEP_BYTES: usize = 1 << 20;

/// When each step began that is under way in this process.
static UNDER_WAY: Mutex<Vec<Instant>> = Mutex::new(Vec::new());

fn under_way() -> MutexGuard<'static, Vec<Instant>> {
    UNDER_WAY.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Takes one `step` on the disk.
pub(crate) fn timed<T>(step: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    under_way().push(began);
    let outcome = step();
    let mut all = under_way();
    if let Some(own) = all.iter().position(|it| *it == began) {
        all.swap_remove(own);
    }
    outcome
}

/// How long this process has now been waiting for the disk to give any more of some model's file.
pub fn disk_stall() -> Duration {
    under_way().iter().min().map_or(Duration::ZERO, Instant::elapsed)
}
