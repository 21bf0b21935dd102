//! The stand-in's answers in a pool that has canaries. Its stages are small, so the gateway computes a displaced one itself.
//!
//! Every answer takes as long as a displaced one, or a user who waits for each would send the request after a canary later.

use std::time::{Duration, Instant};

use async_trait::async_trait;
use hearthmesh_model::{Matrix, Model, Tensor};
use tokio::{
    task::{JoinHandle, spawn_blocking},
    time::sleep,
};

use super::driver::Output;
use crate::{answers::Entry, audits::second_computing::run_stand_in, generator::Generator};

/// An answer is held back for so many times what the reference needs for it, and so much more.
const HELD_FOR: (u32, Duration) = (3, Duration::from_millis(1));
const TIMED_ROWS: usize = 48;
const TIMINGS: usize = 3;

/// The stand-in's reference, and what it takes at best.
pub(super) struct StandIn {
    model: Model,
    lone_row: Duration,
    row: Duration,
}

/// The generator of one answer.
pub(super) struct Held<'a> {
    output: &'a mut Output,
    time: Duration,
    /// Gives the displaced answer. It is computed while the canary is out.
    displaced: Option<JoinHandle<Option<Tensor>>>,
}

impl StandIn {
    /// Blocks.
    pub(super) fn new(model: &Model) -> Self {
        let least = |rows| {
            let time = |_| {
                (Instant::now(), run_stand_in(model, Matrix::zeros(rows, model.width())))
                    .0
                    .elapsed()
            };
            (0..TIMINGS).map(time).min().unwrap_or_default()
        };
        Self {
            model: model.clone(),
            lone_row: least(1),
            row: least(TIMED_ROWS) / TIMED_ROWS as u32,
        }
    }

    /// For a request of so many `rows`, whose user's prompt may have been `displaced`.
    pub(super) fn hold<'a>(
        &self,
        output: &'a mut Output,
        rows: usize,
        displaced: Option<Tensor>,
    ) -> Held<'a> {
        let model = self.model.clone();
        // Every request wakes a thread, or on a busy core a canary would leave later than others.
        let is_displaced = displaced.is_some();
        let answer =
            spawn_blocking(move || displaced.map(|x| run_stand_in(&model, x.unpack()).into()));
        let displaced = is_displaced.then_some(answer);
        let time = HELD_FOR.0 * self.lone_row.max(self.row * rows as u32) + HELD_FOR.1;
        Held { output, time, displaced }
    }
}

#[async_trait]
impl Generator for Held<'_> {
    async fn pick(&mut self, output: Tensor) -> Option<Tensor> {
        let held = sleep(self.time);
        match &mut self.displaced {
            None => self.output.0 = Some(output),
            Some(answer) if self.output.0.is_none() => self.output.0 = answer.await.ok().flatten(),
            Some(_) => {}
        }
        held.await;
        None
    }

    fn release(&mut self, _: usize, _: Option<&Entry>) {}

    fn rewind(&mut self, _: usize) {}

    async fn cancelled(&self) {
        self.output.cancelled().await;
    }
}
