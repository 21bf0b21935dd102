//! Tells a thread that gets through its arithmetic from one that spins.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

thread_local!(static OWN: Progress = Progress::default());

/// Counts the pieces of work that one thread has ended: a kernel's tasks, and an engine's batches.
#[derive(Clone, Debug, Default)]
pub struct Progress(Arc<AtomicU64>);

impl Progress {
    /// That of the calling thread.
    pub fn of_this_thread() -> Self {
        OWN.with(Self::clone)
    }

    /// The calling thread has ended one.
    pub fn note() {
        OWN.with(|own| own.0.store(own.count() + 1, Relaxed));
    }

    /// How many so far.
    pub fn count(&self) -> u64 {
        self.0.load(Relaxed)
    }
}
