//! What happens to an honest volunteer's arithmetic.
//!
//! `clock-skew` has nothing to act on: a volunteer never reads the time of day. It orders tickets by
//! their gateway's clock, and its links' keys do not expire.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use hearthmesh_engine::{Backend, BackendError, Step};
use hearthmesh_model::Tensor;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

use super::script::Script;
use crate::scenario::QuirkChange;

const SLOWDOWN: u32 = 10;

/// Arithmetic that may turn noisier or slower.
pub struct Quirky {
    usual: Arc<dyn Backend>,
    noisiest: Arc<dyn Backend>,
    /// The open sessions that began on `noisiest`, which has their KV caches.
    noisy_sessions: Mutex<FxHashSet<u64>>,
    script: Arc<Script>,
}

impl Quirky {
    pub fn new([usual, noisiest]: [Arc<dyn Backend>; 2], script: Arc<Script>) -> Self {
        Self { usual, noisiest, noisy_sessions: Mutex::default(), script }
    }

    fn at_its_pace<T>(&self, work: impl FnOnce() -> T) -> T {
        let (began, done) = (Instant::now(), work());
        if self.has(QuirkChange::Slow) {
            let more_ms =
                self.script.begun(QuirkChange::Slow).map(|it| u64::from(it.step_ms)).sum();
            std::thread::sleep(began.elapsed() * (SLOWDOWN - 1) + Duration::from_millis(more_ms));
        }
        done
    }

    fn has(&self, change: QuirkChange) -> bool {
        self.script.begun(change).next().is_some()
    }
}

impl Backend for Quirky {
    fn run_steps(&self, steps: &[Step]) -> Vec<Result<Tensor, BackendError>> {
        let mut noisy = self.noisy_sessions.lock();
        if self.has(QuirkChange::SummationOrder) {
            noisy.extend(steps.iter().filter(|it| it.position == 0).map(|it| it.session));
        }
        let run_alone = |step: &Step| {
            let backend = if noisy.contains(&step.session) { &self.noisiest } else { &self.usual };
            backend.run_steps(std::slice::from_ref(step))
        };
        self.at_its_pace(|| match noisy.is_empty() {
            true => self.usual.run_steps(steps),
            false => steps.iter().flat_map(run_alone).collect(),
        })
    }

    /// A backend that slices steps is in integers, where the order of sums changes nothing.
    fn advance(&self, new: &[Step]) -> Vec<(u64, Result<Tensor, BackendError>)> {
        match self.slices_steps() {
            true => self.at_its_pace(|| self.usual.advance(new)),
            false => new.iter().map(|step| step.session).zip(self.run_steps(new)).collect(),
        }
    }

    fn slices_steps(&self) -> bool {
        self.usual.slices_steps()
    }

    fn close(&self, session: u64) {
        let noisy = self.noisy_sessions.lock().remove(&session);
        if noisy { &self.noisiest } else { &self.usual }.close(session);
    }

    fn fork(&self, source: u64, new: u64, rows: usize) -> bool {
        self.usual.fork(source, new, rows)
    }

    fn caches_agree(&self, one: u64, other: u64) -> bool {
        self.usual.caches_agree(one, other)
    }

    fn sessions_max(&self) -> u32 {
        self.usual.sessions_max()
    }
}
