//! The right to one conversation's caches at its auditors.

use std::{
    collections::{HashSet, VecDeque},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use hearthmesh_model::Tensor;
use hearthmesh_protocol::displaced::{AnswerStep, StepInput};
use parking_lot::Mutex;
use tokio::{
    sync::SetOnce,
    time::{Instant, timeout},
};

use super::{Reference, Trace};

/// A step that is so late is given up. A dead auditor is noticed sooner, by its pings.
const LATE_MAX: Duration = Duration::from_secs(5);

/// An auditor's seat, and the stages that it computes of some answer.
pub(super) type Leg = (usize, Range<usize>);

/// The answers that auditors are asked to keep.
pub(super) struct Wanted {
    pub(super) numbers: HashSet<u64>,
    pub(super) next: u64,
}

/// They are freed soon after it is dropped.
pub struct Kept {
    reference: Arc<Reference>,
    number: u64,
    user: u64,
    legs: Vec<Leg>,
    /// How often each of those auditors had been away when it began.
    absences: Vec<u64>,
    /// The first rows that all of them are known to have.
    rows: AtomicUsize,
    steps: AtomicU64,
    trace: Mutex<Arc<SetOnce<Trace>>>,
}

/// Some rows of the answer that is [`Kept`].
pub(super) struct Rows<'a> {
    pub(super) tokens: &'a [u32],
    pub(super) position: usize,
    /// Has the rows before `position`, if this is the first step after a shared prefix.
    pub(super) fork_of: Option<&'a Kept>,
    pub(super) due: Instant,
    pub(super) wants_all: bool,
}

/// Those, on their way from one auditor to the next.
struct Passing<'a> {
    rows: Rows<'a>,
    sequence: u64,
    /// The legs that they have passed, and the output of the last.
    legs: usize,
    output: Option<Tensor>,
}

impl Kept {
    /// At the auditors of a shared `prefix`, or else at any. With none, its first step fails.
    pub(super) fn new(reference: &Arc<Reference>, user: u64, prefix: Option<&Self>) -> Self {
        let number = {
            let wanted = &mut *reference.wanted.lock();
            wanted.numbers.insert(wanted.next);
            wanted.next += 1;
            wanted.next - 1
        };
        let legs = prefix.map(|it| it.legs.clone()).or_else(|| reference.legs(number as usize));
        let legs = legs.unwrap_or_default();
        let (absences, (rows, steps, trace)) = (reference.absences(&legs), Default::default());
        Self { reference: reference.clone(), number, user, legs, absences, rows, steps, trace }
    }

    /// Whether its caches had to give way, or an auditor of theirs has been away.
    pub fn is_lost(&self) -> bool {
        !self.reference.wanted.lock().numbers.contains(&self.number)
            || self.reference.absences(&self.legs) != self.absences
    }

    /// That of its latest turn. It is set once the reference has stopped working on that.
    pub fn trace(&self) -> Arc<SetOnce<Trace>> {
        self.trace.lock().clone()
    }

    /// Gives what the new turn has so far, and where that belongs in the end.
    pub(super) fn begin_turn(&self) -> (Trace, Arc<SetOnce<Trace>>) {
        *self.trace.lock() = Arc::default();
        (Trace { conversation: self.number, ..Trace::default() }, self.trace())
    }

    pub(super) fn rows(&self) -> usize {
        self.rows.load(Relaxed)
    }

    /// The last stage's output for each of the `steps`, which follow each other. None if an auditor has failed, and then
    /// the caches are lost.
    pub(super) async fn compute<'a>(
        &self,
        steps: impl Iterator<Item = Rows<'a>>,
    ) -> Option<Vec<Tensor>> {
        let outputs = self.run_pipeline(steps).await;
        if outputs.is_none() {
            self.reference.wanted.lock().numbers.remove(&self.number);
        }
        outputs
    }

    /// Each auditor works on the step that the one before it has just passed.
    async fn run_pipeline<'a>(
        &self,
        mut steps: impl Iterator<Item = Rows<'a>>,
    ) -> Option<Vec<Tensor>> {
        let (mut passing, mut outputs) = (VecDeque::new(), Vec::new());
        loop {
            if let Some(rows) = steps.next() {
                // If it is dropped half way, the auditors may have any rows from here on.
                self.rows
                    .fetch_min(if rows.fork_of.is_some() { 0 } else { rows.position }, Relaxed);
                let sequence = self.steps.fetch_add(1, Relaxed) + 1;
                passing.push_back(Passing { rows, sequence, legs: 0, output: None });
            }
            if passing.is_empty() {
                return Some(outputs);
            }
            join_all(passing.iter_mut().map(|it| self.pass_leg(it)))
                .await
                .into_iter()
                .collect::<Option<()>>()?;
            if let Some(Passing { rows, output, .. }) =
                passing.pop_front_if(|it| it.legs == self.legs.len())
            {
                self.rows.store(rows.position + rows.tokens.len(), Relaxed);
                outputs.extend(output);
            }
        }
    }

    async fn pass_leg(&self, passing: &mut Passing<'_>) -> Option<()> {
        let Passing { rows, sequence, legs, output } = passing;
        let (seat, stages) = self.legs.get(*legs)?;
        let step = AnswerStep {
            answer: self.number,
            sequence: *sequence,
            user: self.user,
            fork_of: rows.fork_of.map(|it| it.number),
            position: rows.position,
            stages: stages.clone(),
            input: output
                .take()
                .map_or_else(|| StepInput::Tokens(rows.tokens.into()), StepInput::Rows),
            due_in: rows.due - Instant::now(),
            wants_all_rows: rows.wants_all || stages.end < self.reference.stages,
        };
        (*legs, *output) = (*legs + 1, Some(self.call(*seat, step).await?));
        Some(())
    }

    async fn call(&self, seat: usize, step: AnswerStep) -> Option<Tensor> {
        let (Reference { auditors, known, .. }, due_in) = (&*self.reference, step.due_in);
        let mut call = auditors.step(seat, step, due_in + LATE_MAX);
        if let Ok(output) = timeout(due_in, &mut call).await {
            return output;
        }
        known.lock()[seat].overdue += 1;
        scopeguard::defer!(known.lock()[seat].overdue -= 1);
        call.await
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.reference.wanted.lock().numbers.remove(&self.number);
    }
}
