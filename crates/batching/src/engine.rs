//! Drives a [`Scheduler`] on a device.
//!
//! It has no thread. Whichever caller finds the kernel idle runs the next batch, with everybody's rows. So
//! a lone caller pays for no wake-up, and many callers share each reading of the weights.
//!
//! Invariant: a device that finds its memory damaged ends the process, which loads it anew when it starts again.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use hearthmesh_exact::{Device, DeviceError, PAGE_ROWS, Rows, Stage, StageKernel};
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::{Keeping, RIGHT_OF_WAY, Scheduler, Step, StepError, StepId};

/// Callers name their sessions below this, and [`Engine::new_session`] from here on.
const FIRST_OWN_SESSION: u64 = 1 << 62;

/// One stage on a device, with its sessions.
pub struct Engine {
    state: Mutex<State>,
    batch_ended: Condvar,
    next_session: AtomicU64,
    width: usize,
    pages: usize,
    spare_lanes: usize,
}

struct State {
    scheduler: Scheduler,
    /// The steps of [`Engine::advance`] that have not ended, with their sessions.
    advancing: Vec<(u64, StepId)>,
    /// None while a batch is under way.
    kernel: Option<Box<dyn StageKernel>>,
}

impl Engine {
    /// Loads a [checked](Stage::check) stage, with a KV cache of so many `pages`.
    pub fn new(device: &dyn Device, stage: &Stage, pages: usize) -> Result<Self, DeviceError> {
        let (width, kernel) = (stage.shape.width, device.load_stage(stage, pages)?);
        let pages = kernel.fewer_pages().unwrap_or(pages);
        Ok(Self {
            spare_lanes: kernel.spare_lanes(),
            state: Mutex::new(State {
                scheduler: Scheduler::new(width, pages).with_positions_max(kernel.positions_max()),
                advancing: Vec::new(),
                kernel: Some(kernel),
            }),
            batch_ended: Condvar::new(),
            next_session: FIRST_OWN_SESSION.into(),
            width,
            pages,
        })
    }

    /// About what a page of `stage` takes.
    pub fn page_bytes(stage: &Stage) -> usize {
        let layers = stage.layers.iter();
        PAGE_ROWS
            * layers
                .map(|it| stage.shape_of(it).cached_row_bytes(it.recurrence.is_some()))
                .sum::<usize>()
    }

    /// The rows that all sessions together may have.
    pub fn cache_rows(&self) -> usize {
        self.pages * PAGE_ROWS
    }

    /// The values in a row.
    pub fn width(&self) -> usize {
        self.width
    }

    /// A name that no other session has.
    pub fn new_session(&self) -> u64 {
        self.next_session.fetch_add(1, Relaxed)
    }

    /// The output of each step, in order. Blocks.
    pub fn run(&self, steps: Vec<Step>) -> Vec<Result<Rows, StepError>> {
        let mut state = self.state.lock();
        let ids: Vec<_> = steps.into_iter().map(|it| state.scheduler.handle_step(it)).collect();
        ids.into_iter().map(|id| self.finish(&mut state, id)).collect()
    }

    /// Takes on `new` steps, and sees one batch through. Gives those of its steps, new or earlier, that have
    /// ended, by their sessions. Blocks.
    pub fn advance(&self, new: Vec<Step>) -> Vec<(u64, Result<Rows, StepError>)> {
        let mut state = self.state.lock();
        for step in new {
            let begun = (step.session, state.scheduler.handle_step(step));
            state.advancing.push(begun);
        }
        self.run_or_await_batch(&mut state);
        let (State { scheduler, advancing, .. }, mut ended) = (&mut *state, Vec::new());
        advancing.retain(|(session, id)| {
            scheduler.poll_result(*id).map(|output| ended.push((*session, output))).is_none()
        });
        ended
    }

    /// As [`Scheduler::handle_fork`]. Nothing is copied, and the device checks the pages at each use as ever.
    pub fn fork(&self, source: u64, new: u64, rows: usize, keeping: Keeping) -> usize {
        self.state.lock().scheduler.handle_fork(source, new, rows, keeping)
    }

    /// Whether two sessions have the same keys and values in their full pages. If they were computed apart,
    /// that shows that no bit flipped on the way into the cache. Blocks.
    pub fn caches_agree(&self, a: u64, b: u64) -> bool {
        let mut state = self.state.lock();
        self.batch_ended.wait_while(&mut state, |state| state.kernel.is_none());
        let State { scheduler, kernel, .. } = &mut *state;
        let kernel = kernel.as_mut().expect("it is idle");
        scheduler.full_pages(a).zip(scheduler.full_pages(b)).is_some_and(|(a, b)| {
            a.len() == b.len() && !a.iter().zip(b).any(|(a, b)| kernel.pages_differ([*a, *b]))
        })
    }

    /// As [`Scheduler::resumes_at`]. A spare session may lose its pages at any time after.
    pub fn resumes_at(&self, session: u64, wanted: usize) -> usize {
        self.state.lock().scheduler.resumes_at(session, wanted)
    }

    /// Frees a session's pages, if it has any.
    pub fn close(&self, session: u64) {
        self.state.lock().scheduler.handle_close(session);
    }

    fn finish(&self, state: &mut MutexGuard<State>, step: StepId) -> Result<Rows, StepError> {
        loop {
            if let Some(result) = state.scheduler.poll_result(step) {
                return result;
            }
            self.run_or_await_batch(state);
        }
    }

    fn run_or_await_batch(&self, state: &mut MutexGuard<State>) {
        hearthmesh_exact::Progress::note();
        let Some(mut kernel) = state.kernel.take() else {
            self.batch_ended.wait(state);
            return;
        };
        let (began, has_deadline) = (Instant::now(), state.scheduler.has_deadline());
        let may_begin = if has_deadline {
            RIGHT_OF_WAY.lock().claim(began, Duration::ZERO);
            Ok(None)
        } else {
            RIGHT_OF_WAY.lock().begin_other(began, self.spare_lanes).map(Some)
        };
        let lane = match may_begin {
            Ok(lane) => lane,
            Err(later) => {
                state.kernel = Some(kernel);
                self.batch_ended.wait_until(state, later);
                return;
            }
        };
        if let Some(batch) = state.scheduler.poll_batch() {
            let run = || kernel.run_guarding(&batch.chunks(), &batch.are_guarded(), &batch.input);
            let output = MutexGuard::unlocked(state, run);
            if let Err(lasting @ (DeviceError::Damaged(_) | DeviceError::Lost(_))) = &output {
                panic!("{lasting}");
            }
            state.scheduler.handle_output(batch, output);
        }
        match lane {
            None => _ = RIGHT_OF_WAY.lock().claim(Instant::now(), began.elapsed()),
            Some(lane) => RIGHT_OF_WAY.lock().end_other(Instant::now(), lane, began.elapsed()),
        }
        state.kernel = Some(kernel);
        self.batch_ended.notify_all();
    }
}
