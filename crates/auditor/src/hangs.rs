//! Tells audits whose threads hang from those that are long, or short of cores.
//!
//! Invariant: they hang only if some audit wants a thread, and for over a second none has run or been ready to.
//! A thread that waits for a GPU runs between any two batches.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use hearthmesh_system::ThreadWatch;
use parking_lot::Mutex;

/// How often [`Hangs::look`] is to be called.
pub(super) const LOOK_EVERY: Duration = Duration::from_millis(250);
/// With a ping's delay, gateways then stop calling answers `audited` within 2 s. A pause of the process is one look.
const IDLE_LOOKS_MAX: u32 = 6;

/// An audit's thread, once it has one.
type Job = Mutex<Option<ThreadWatch>>;

#[derive(Clone, Default)]
pub(super) struct Hangs(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    jobs: Vec<Weak<Job>>,
    idle_looks: u32,
}

impl Hangs {
    /// The same `arithmetic`, watched from now until it ends or is dropped.
    pub(super) fn watch<T, F: FnOnce() -> T>(
        &self,
        arithmetic: F,
    ) -> impl FnOnce() -> T + use<T, F> {
        let (job, state) = (Arc::new(Job::default()), self.0.clone());
        state.lock().jobs.push(Arc::downgrade(&job));
        move || {
            *job.lock() = Some(ThreadWatch::of_this_thread());
            let result = arithmetic();
            let mut state = state.lock();
            // Threads work again. One that is lost for good must not keep the auditor out.
            if std::mem::take(&mut state.idle_looks) >= IDLE_LOOKS_MAX {
                state.jobs.clear();
            }
            result
        }
    }

    pub(super) fn look(&self) {
        let State { jobs, idle_looks } = &mut *self.0.lock();
        jobs.retain(|job| job.strong_count() > 0);
        let has_worked = |job: Arc<Job>| job.lock().as_mut().is_some_and(ThreadWatch::has_worked);
        let is_well = jobs.iter().filter_map(Weak::upgrade).map(has_worked).max().unwrap_or(true);
        *idle_looks = if is_well { 0 } else { idle_looks.saturating_add(1) };
    }

    pub(super) fn is_hung(&self) -> bool {
        self.0.lock().idle_looks >= IDLE_LOOKS_MAX
    }
}
