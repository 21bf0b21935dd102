//! Takes displaced steps through their stages in batches, [the most urgent first](Deadlines).
//!
//! It has no thread. Whichever caller finds no batch under way runs the next ones, until its own step has ended.

use std::{collections::HashMap, time::Instant};

use hearthmesh_dispatch::floor::{Deadlines, Waiting};
use hearthmesh_model::{ExactSession, Tensor};
use parking_lot::{Condvar, Mutex, MutexGuard};

pub(super) struct Batches {
    epoch: Instant,
    state: Mutex<State>,
    step_ended: Condvar,
}

#[derive(Default)]
struct State {
    deadlines: Deadlines<(u64, Step)>,
    ended: HashMap<u64, Step>,
    is_running: bool,
    next: u64,
}

/// Some rows on their way through adjacent stages.
pub(super) struct Step {
    /// One for each of those, and at least one.
    pub caches: Vec<ExactSession>,
    pub first_stage: usize,
    /// The input of the next, and in the end the output.
    pub rows: Tensor,
}

impl Batches {
    pub(super) fn new() -> Self {
        Self { epoch: Instant::now(), state: Mutex::default(), step_ended: Condvar::new() }
    }

    /// Gives `step` back once it has passed its stages. It adds so many seconds of `work` to batches, in which so many
    /// are `free`. Blocks.
    pub(super) fn run(&self, step: Step, deadline: Instant, (work, free): (f64, f64)) -> Step {
        let (mut state, due_s) = (self.state.lock(), (deadline - self.epoch).as_secs_f64());
        let own = state.next;
        state.next += 1;
        state.deadlines.push(Waiting { due_s, work, stage: step.first_stage, step: (own, step) });
        loop {
            if let Some(step) = state.ended.remove(&own) {
                return step;
            }
            if std::mem::replace(&mut state.is_running, true) {
                self.step_ended.wait(&mut state);
                continue;
            }
            let mut batch = state.deadlines.poll_batch(free);
            MutexGuard::unlocked(&mut state, || pass_stage(&mut batch));
            state.is_running = false;
            for it in batch {
                let (number, step) = &it.step;
                if it.stage < step.first_stage + step.caches.len() {
                    state.deadlines.push(it);
                } else {
                    state.ended.insert(*number, it.step.1);
                    self.step_ended.notify_all();
                }
            }
        }
    }
}

fn pass_stage(batch: &mut [Waiting<(u64, Step)>]) {
    let steps = batch.iter_mut().map(|Waiting { stage, step: (_, step), .. }| {
        *stage += 1;
        (&mut step.caches[*stage - 1 - step.first_stage], &mut step.rows)
    });
    ExactSession::step_together(steps);
}
