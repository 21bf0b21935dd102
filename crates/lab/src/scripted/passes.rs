//! Gives a volunteer's passes the time that they would take on a card.
//!
//! Invariant: a machine has one card, so the passes of its stages never overlap.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use hearthmesh_engine::{Backend, Computed, Step};
use hearthmesh_exact::{Chunk, Device, DeviceError, Head, HeadKernel, Rows, Stage, StageKernel};
use parking_lot::Mutex;

/// The least time of a pass on one machine.
#[derive(Clone)]
pub struct Passes(Arc<Mutex<Duration>>);

/// A device, a kernel or a backend that keeps to it.
struct Timed<Inner> {
    inner: Inner,
    passes: Passes,
}

impl Passes {
    /// None if passes are as quick as they can be.
    pub fn of(least_ms: f64) -> Option<Self> {
        (least_ms > 0.0).then(|| Self(Arc::new(Duration::from_secs_f64(least_ms / 1e3).into())))
    }

    /// For a converted model. It goes beneath the guard, each of whose passes then counts.
    pub fn on_device(&self, inner: Arc<dyn Device>) -> Arc<dyn Device> {
        Arc::new(Timed { inner, passes: self.clone() })
    }

    /// For a backend that computes on no device. It goes beneath the check, likewise.
    pub fn on_backend(&self, inner: Arc<dyn Backend>) -> Arc<dyn Backend> {
        Arc::new(Timed { inner, passes: self.clone() })
    }

    fn make<T>(&self, pass: impl FnOnce() -> T) -> T {
        let least = self.0.lock();
        let (began, output) = (Instant::now(), pass());
        std::thread::sleep(least.saturating_sub(began.elapsed()));
        output
    }
}

impl Device for Timed<Arc<dyn Device>> {
    fn name(&self) -> String {
        format!("{} at a card's pace", self.inner.name())
    }

    fn has_lazy_caches(&self) -> bool {
        self.inner.has_lazy_caches()
    }

    fn load_stage(&self, stage: &Stage, pages: usize) -> Result<Box<dyn StageKernel>, DeviceError> {
        let inner = self.inner.load_stage(stage, pages)?;
        Ok(Box::new(Timed { inner, passes: self.passes.clone() }))
    }

    fn load_head(&self, head: &Head) -> Result<Box<dyn HeadKernel>, DeviceError> {
        self.inner.load_head(head)
    }
}

impl StageKernel for Timed<Box<dyn StageKernel>> {
    fn run(&mut self, chunks: &[Chunk<'_>], input: &Rows) -> Result<Rows, DeviceError> {
        self.passes.make(|| self.inner.run(chunks, input))
    }

    fn positions_max(&self) -> usize {
        self.inner.positions_max()
    }
}

impl Backend for Timed<Arc<dyn Backend>> {
    fn run_steps(&self, steps: &[Step]) -> Vec<Computed> {
        self.passes.make(|| self.inner.run_steps(steps))
    }

    fn close(&self, session: u64) {
        self.inner.close(session);
    }

    fn sessions_max(&self) -> u32 {
        self.inner.sessions_max()
    }
}

#[cfg(test)]
mod tests {
    use hearthmesh_model::{Model, Tensor};

    use super::*;

    #[test]
    fn the_passes_of_one_machine_take_their_time_one_after_the_other() {
        let (passes, x) = (Passes::of(20.0).unwrap(), Model::generate(1, 64).known_input());
        let stage = || passes.on_backend(Arc::new(|x: &Tensor| Ok(x.clone())));
        let (began, x) = (Instant::now(), &Tensor::pack(&x));
        std::thread::scope(|scope| {
            for stage in [stage(), stage()] {
                scope.spawn(move || stage.run(x).unwrap());
            }
        });
        assert!(began.elapsed() >= Duration::from_millis(40));
    }
}
