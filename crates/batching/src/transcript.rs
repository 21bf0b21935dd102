//! A trusted node's session, which can be computed again if its pages were needed elsewhere.

use std::{ops::Range, slice, sync::Arc, time::Instant};

use hearthmesh_exact::{BLOCK, Rows};

use crate::{Engine, Keeping, Step, StepError};

/// A [spare](Keeping::Spare) session that keeps its input, and so outlives the loss of its pages.
pub struct Transcript {
    engine: Arc<Engine>,
    session: u64,
    input: Rows,
    deadline: Option<Instant>,
    is_guarded: bool,
}

impl Transcript {
    /// With no rows yet.
    pub fn new(engine: Arc<Engine>) -> Self {
        let (session, input) = (engine.new_session(), Rows::new(engine.width()));
        Self { engine, session, input, deadline: None, is_guarded: true }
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

    /// It and its forks go without the device's guard from now on. That is for outputs that are only compared.
    pub fn drop_guard(&mut self) {
        self.is_guarded = false;
    }

    /// Another with its first `rows` rows, and no deadline. They share the whole pages among those, and the
    /// fork's first step computes the rest again. Either may go on, rewind or end without the other.
    pub fn fork(&self, rows: usize) -> Self {
        let mut fork = Self::new(self.engine.clone());
        (fork.input, fork.is_guarded) = (self.input.slice(0..rows), self.is_guarded);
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
        self.follow(slice::from_ref(&(position..position + input.count())), &input)
    }

    /// The output for `input`, whose rows have these `runs` of positions. Each run replaces all rows from its start
    /// on. They share their passes over the weights, as a prompt's rows do. Blocks.
    pub fn follow(&mut self, mut runs: &[Range<usize>], input: &Rows) -> Result<Rows, StepError> {
        let mut output = Rows::new(input.width);
        while let [first, ..] = runs {
            let own;
            (own, runs) =
                runs.split_at(runs.iter().take_while(|it| it.start >= first.start).count());
            let rows = output.count()..output.count() + own.iter().map(Range::len).sum::<usize>();
            let input = input.slice(rows);
            let ended = self.engine.run(vec![self.step_for(own, &input)]).remove(0);
            output.append(&self.take_in(own, &input, ended)?);
        }
        Ok(output)
    }

    /// The output for each one's input, which follows its rows. They are of one engine, and share its batches. Blocks.
    pub fn forward_together(all: Vec<(&mut Self, Rows)>) -> Vec<Result<Rows, StepError>> {
        let Some(engine) = all.first().map(|it| it.0.engine.clone()) else { return Vec::new() };
        assert!(all.iter().all(|it| Arc::ptr_eq(&it.0.engine, &engine)), "several engines");
        let run = |it: &Self, input: &Rows| {
            let run = it.rows()..it.rows() + input.count();
            [run]
        };
        let steps = all.iter().map(|(it, input)| it.step_for(&run(it, input), input)).collect();
        let ended = engine.run(steps).into_iter().zip(all);
        ended.map(|(ended, (it, input))| it.take_in(&run(it, &input), &input, ended)).collect()
    }

    /// The step that computes `input`, with any earlier rows that the cache lacks. No run starts before the first.
    fn step_for(&self, runs: &[Range<usize>], input: &Rows) -> Step {
        assert!(runs[0].start <= self.rows(), "a gap in a transcript");
        self.step_from(self.engine.resumes_at(self.session, runs[0].start), runs, input)
    }

    fn step_from(&self, position: usize, runs: &[Range<usize>], input: &Rows) -> Step {
        let mut all = self.input.slice(position..runs[0].start);
        let (mut row, mut rewinds) = (all.count(), Vec::new());
        all.append(input);
        for (run, next) in runs.iter().zip(&runs[1..]) {
            row += run.len();
            rewinds.extend((next.start != run.end).then_some((row, next.start)));
        }
        let step = Step::new(self.session, position, all, Keeping::Spare);
        Step { deadline: self.deadline, rewinds, is_guarded: self.is_guarded, ..step }
    }

    /// Keeps `input`, whose step has `ended`, and gives its output.
    fn take_in(
        &mut self,
        runs: &[Range<usize>],
        input: &Rows,
        ended: Result<Rows, StepError>,
    ) -> Result<Rows, StepError> {
        let output = match ended {
            // Its pages went while it waited.
            Err(StepError::MissingRows) => {
                self.engine.run(vec![self.step_from(0, runs, input)]).remove(0)
            }
            ended => ended,
        }?;
        let (earlier, mut end) = (output.count() - input.count(), 0);
        for run in runs {
            self.truncate(run.start);
            self.input.append_some(input, end..end + run.len());
            end += run.len();
        }
        Ok(if earlier == 0 { output } else { output.slice(earlier..output.count()) })
    }
}

impl Drop for Transcript {
    fn drop(&mut self) {
        self.engine.close(self.session);
    }
}
