//! A trusted node's session, which can be computed again if its pages were needed elsewhere.

use std::{sync::Arc, time::Instant};

use hearthmesh_exact::{BLOCK, Rows};

use crate::{Engine, Keeping, Step, StepError};

/// A [spare](Keeping::Spare) session that keeps its input, and so outlives the loss of its pages.
pub struct Transcript {
    engine: Arc<Engine>,
    session: u64,
    input: Rows,
    deadline: Option<Instant>,
}

impl Transcript {
    /// With no rows yet.
    pub fn new(engine: Arc<Engine>) -> Self {
        let (session, input) = (engine.new_session(), Rows::new(engine.width()));
        Self { engine, session, input, deadline: None }
    }

    /// Its rows so far, which is the position of the next.
    pub fn rows(&self) -> usize {
        self.input.count()
    }

    /// How many of its rows the next step would not have to compute again.
    pub fn cached_rows(&self) -> usize {
        self.engine.resumes_at(self.session, self.rows())
    }

    /// Sets the [deadline](Step::deadline) of its further steps.
    pub fn set_deadline(&mut self, deadline: Option<Instant>) {
        self.deadline = deadline;
    }

    /// Another with its first `rows` rows, and no deadline. They share the whole pages among those, and the
    /// fork's first step computes the rest again. Either may go on, rewind or end without the other.
    pub fn fork(&self, rows: usize) -> Self {
        let mut fork = Self::new(self.engine.clone());
        fork.input = self.input.slice(0..rows);
        self.engine.fork(self.session, fork.session, rows, Keeping::Spare);
        fork
    }

    /// Forgets all but the first `rows` rows. Its next step gives their pages back.
    pub fn truncate(&mut self, rows: usize) {
        self.input.values.truncate(rows * self.input.width);
        self.input.scales.truncate(rows * self.input.width / BLOCK);
    }

    /// The output for `input`, which replaces all rows from `position` on. Blocks.
    pub fn forward(&mut self, position: usize, input: Rows) -> Result<Rows, StepError> {
        let step = self.take_in(position, &input);
        let output = self.engine.run(vec![step]).remove(0);
        self.give_out(output, position)
    }

    /// The output for each one's input, which follows its rows. They are of one engine, and share its batches. Blocks.
    pub fn forward_together(mut all: Vec<(&mut Self, Rows)>) -> Vec<Result<Rows, StepError>> {
        let Some(engine) = all.first().map(|it| it.0.engine.clone()) else { return Vec::new() };
        assert!(all.iter().all(|it| Arc::ptr_eq(&it.0.engine, &engine)), "several engines");
        let steps = all.iter_mut().map(|(it, input)| it.take_in(it.rows(), input)).collect();
        let outputs = engine.run(steps).into_iter().zip(all);
        outputs
            .map(|(output, (it, input))| it.give_out(output, it.rows() - input.count()))
            .collect()
    }

    /// Puts `input` at `position`. Gives the step that computes it, with any earlier rows that have lost their pages.
    fn take_in(&mut self, position: usize, input: &Rows) -> Step {
        assert!(position <= self.rows(), "a gap in a transcript");
        self.truncate(position);
        let cached = self.cached_rows();
        self.input.append(input);
        self.step_from(cached)
    }

    /// That step's `output`, for the rows from `wanted` on.
    fn give_out(&self, output: Result<Rows, StepError>, wanted: usize) -> Result<Rows, StepError> {
        let output = match output {
            // Its pages went while it waited.
            Err(StepError::MissingRows) => self.engine.run(vec![self.step_from(0)]).remove(0),
            output => output,
        }?;
        let extra = output.count() - (self.rows() - wanted);
        Ok(if extra == 0 { output } else { output.slice(extra..output.count()) })
    }

    fn step_from(&self, position: usize) -> Step {
        Step {
            session: self.session,
            position,
            input: self.input.slice(position..self.rows()),
            keeping: Keeping::Spare,
            deadline: self.deadline,
        }
    }
}

impl Drop for Transcript {
    fn drop(&mut self) {
        self.engine.close(self.session);
    }
}
