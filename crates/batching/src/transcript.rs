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
        assert!(position <= self.rows(), "a gap in a transcript");
        self.truncate(position);
        let cached = self.cached_rows();
        self.input.append(&input);
        match self.compute(cached, position) {
            // Its pages went while it waited.
            Err(StepError::MissingRows) => self.compute(0, position),
            output => output,
        }
    }

    /// Computes its rows from `position` on, and gives the output from `wanted` on.
    fn compute(&self, position: usize, wanted: usize) -> Result<Rows, StepError> {
        let step = Step {
            session: self.session,
            position,
            input: self.input.slice(position..self.rows()),
            keeping: Keeping::Spare,
            deadline: self.deadline,
        };
        let output = self.engine.run(vec![step]).remove(0)?;
        Ok(if wanted == position {
            output
        } else {
            output.slice(wanted - position..output.count())
        })
    }
}

impl Drop for Transcript {
    fn drop(&mut self) {
        self.engine.close(self.session);
    }
}
