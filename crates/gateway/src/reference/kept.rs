//! The right to one conversation's caches at its auditors.

use std::{
    collections::HashSet,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use hearthmesh_model::Tensor;
use hearthmesh_protocol::displaced::{AnswerStep, StepInput};
use parking_lot::Mutex;
use tokio::{sync::SetOnce, time::timeout};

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
    pub(super) due_in: Duration,
    pub(super) wants_all: bool,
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

    /// The last stage's output for `rows`. None if an auditor has failed, and then the caches are lost.
    pub(super) async fn step(&self, rows: Rows<'_>) -> Option<Tensor> {
        // If the step is dropped half way, the auditors may have any rows from here on.
        self.rows.store(if rows.fork_of.is_some() { 0 } else { rows.position }, Relaxed);
        let output = self.pass_on(&rows).await;
        match output {
            Some(_) => self.rows.store(rows.position + rows.tokens.len(), Relaxed),
            None => _ = self.reference.wanted.lock().numbers.remove(&self.number),
        }
        output
    }

    async fn pass_on(&self, rows: &Rows<'_>) -> Option<Tensor> {
        let (sequence, mut output) = (self.steps.fetch_add(1, Relaxed) + 1, None);
        for (seat, stages) in &self.legs {
            let step = AnswerStep {
                answer: self.number,
                sequence,
                user: self.user,
                fork_of: rows.fork_of.map(|it| it.number),
                position: rows.position,
                stages: stages.clone(),
                input: output
                    .map_or_else(|| StepInput::Tokens(rows.tokens.into()), StepInput::Rows),
                due_in: rows.due_in,
                wants_all_rows: rows.wants_all || stages.end < self.reference.stages,
            };
            output = Some(self.call(*seat, step).await?);
        }
        output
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
