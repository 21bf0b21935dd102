//! Tells an auditor that makes no progress from one whose jobs are long, or short of cores.
//!
//! It hangs if a job has stood still for over a second, and no other has been at work that it could be waiting for.
//! - A job stands still if it gets no thread while none ends, or if its thread neither runs nor is ready to. One that
//!   waits for a GPU or for the engine runs between any two batches.
//! - A job that has only just begun shows nothing: a new thread runs for a moment before it meets the same fault.
//! - In integers, work is counted. Jobs that use seconds of processor time and end no piece of it spin, and so stand
//!   still too. A slow or crowded machine uses no more of that time.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use hearthmesh_exact::Progress;
use hearthmesh_model::Model;
use hearthmesh_system::ThreadWatch;
use parking_lot::Mutex;

/// How often [`Hangs::look`] is to be called.
pub(super) const LOOK_EVERY: Duration = Duration::from_millis(250);
/// With a ping's delay, gateways then stop calling answers `audited` within some 2 s. A pause of the process is one look.
const IDLE_LOOKS_MAX: u32 = 6;
/// Of processor time. A kernel's task takes milliseconds.
const FRUITLESS_MAX: Duration = Duration::from_secs(2);
/// Beside that, for what is not counted: to embed, copy and hash a job's input.
const UNCOUNTED_PER_BYTE: Duration = Duration::from_nanos(20);

/// What a job computes with.
#[derive(Clone, Copy)]
pub(super) enum Arithmetic {
    /// The engine in integers, which counts its [`Progress`], on an input of so many bytes.
    Counted(usize),
    Uncounted,
}

impl Arithmetic {
    /// That of the class `exact`, on so many `rows`.
    pub(super) fn of_exact(model: &Model, rows: usize) -> Self {
        let bytes = rows * model.width() * size_of::<i16>();
        if model.is_converted() { Self::Counted(bytes) } else { Self::Uncounted }
    }
}

struct Job {
    arithmetic: Arithmetic,
    /// Once it has one.
    thread: Option<(ThreadWatch, Progress)>,
    /// Its count of progress at the last look, if it had a thread then.
    count: Option<u64>,
    still_looks: u32,
}

#[derive(Clone, Default)]
pub(super) struct Hangs(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    jobs: Vec<Weak<Mutex<Job>>>,
    /// Whether a job has ended since the last look.
    has_any_ended: bool,
    /// The processor time that counted jobs have used since any of them made progress.
    fruitless: Duration,
    looks_without_worker: u32,
    is_hung: bool,
}

impl Hangs {
    /// The same `work`, watched from now until it ends or is dropped.
    pub(super) fn watch<T, F: FnOnce() -> T>(
        &self,
        arithmetic: Arithmetic,
        work: F,
    ) -> impl FnOnce() -> T + use<T, F> {
        let job =
            Arc::new(Mutex::new(Job { arithmetic, thread: None, count: None, still_looks: 0 }));
        let state = self.0.clone();
        state.lock().jobs.push(Arc::downgrade(&job));
        move || {
            job.lock().thread = Some((ThreadWatch::of_this_thread(), Progress::of_this_thread()));
            let result = work();
            state.lock().has_any_ended = true;
            result
        }
    }

    pub(super) fn look(&self) {
        let state = &mut *self.0.lock();
        state.jobs.retain(|job| job.strong_count() > 0);
        let jobs = Vec::from_iter(state.jobs.iter().filter_map(Weak::upgrade));
        let (mut has_worker, mut is_counted_at_work, mut has_progressed) = (false, false, false);
        let (mut allowed, has_any_ended) =
            (FRUITLESS_MAX, std::mem::take(&mut state.has_any_ended));
        let mut stillest = 0;
        for job in &jobs {
            let Job { arithmetic, thread, count, still_looks } = &mut *job.lock();
            let mut has_moved = has_any_ended;
            if let Some((thread, progress)) = thread {
                let (used, before) = (thread.work(), count.replace(progress.count()));
                let is_at_work = used.is_some() && before.is_some();
                has_moved = used.is_some();
                if let Arithmetic::Counted(bytes) = *arithmetic {
                    allowed += UNCOUNTED_PER_BYTE.mul_f64(bytes as f64);
                    state.fruitless += used.unwrap_or_default();
                    has_progressed |= before.is_some() && before != *count;
                    is_counted_at_work |= is_at_work;
                } else {
                    has_worker |= is_at_work;
                }
            }
            *still_looks = if has_moved { 0 } else { *still_looks + 1 };
            stillest = stillest.max(*still_looks);
        }
        if has_progressed || !is_counted_at_work {
            state.fruitless = Duration::ZERO;
        }
        let spins = state.fruitless > allowed;
        state.looks_without_worker =
            if has_worker || is_counted_at_work { 0 } else { state.looks_without_worker + 1 };
        state.is_hung =
            spins && !has_worker || stillest.min(state.looks_without_worker) >= IDLE_LOOKS_MAX;
    }

    pub(super) fn is_hung(&self) -> bool {
        self.0.lock().is_hung
    }

    /// New threads have been seen to work. One that is lost for good must not keep the auditor out.
    pub(super) fn give_up_jobs(&self) {
        *self.0.lock() = State::default();
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{
        sync::atomic::{AtomicBool, Ordering::Relaxed},
        thread,
    };

    use super::*;

    #[test]
    fn threads_that_begin_and_then_block_hang_though_new_ones_come_and_empty_jobs_end() {
        let hangs = Hangs::default();
        let (gate, mut looks) = (parking_lot::RwLock::new(()), 0);
        let shut = gate.write();
        thread::scope(|scope| {
            while !hangs.is_hung() && looks < 100 {
                scope.spawn(hangs.watch(Arithmetic::Counted(0), || drop(gate.read())));
                hangs.watch(Arithmetic::Uncounted, || ())();
                thread::sleep(LOOK_EVERY);
                hangs.look();
                looks += 1;
            }
            drop(shut);
        });
        assert!(hangs.is_hung());
        hangs.look();
        assert!(!hangs.is_hung(), "they have gone on");
    }

    /// Whether it hangs before two jobs that repeat this `work` have used twice the time that is allowed.
    fn hangs_on(arithmetic: Arithmetic, work: fn()) -> bool {
        let (hangs, is_over) = (Hangs::default(), AtomicBool::new(false));
        let (watches, mut used) = (Mutex::new(Vec::new()), Duration::ZERO);
        thread::scope(|scope| {
            for _ in 0..2 {
                scope.spawn(hangs.watch(arithmetic, || {
                    watches.lock().push(ThreadWatch::of_this_thread());
                    while !is_over.load(Relaxed) {
                        work();
                    }
                }));
            }
            while !hangs.is_hung() && used < 2 * FRUITLESS_MAX {
                thread::sleep(LOOK_EVERY);
                hangs.look();
                used += watches.lock().iter_mut().filter_map(ThreadWatch::work).sum::<Duration>();
            }
            is_over.store(true, Relaxed);
        });
        hangs.is_hung()
    }

    #[test]
    fn threads_that_spin_hang() {
        assert!(hangs_on(Arithmetic::Counted(0), std::hint::spin_loop));
    }

    #[test]
    fn long_jobs_do_not_whether_or_not_their_work_is_counted() {
        assert!(!hangs_on(Arithmetic::Counted(0), Progress::note));
        assert!(!hangs_on(Arithmetic::Uncounted, std::hint::spin_loop));
    }
}
