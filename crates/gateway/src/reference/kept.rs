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
use hearthmesh_protocol::displaced::{AnswerStep, NEVER_DUE, Source, StepInput};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::SetOnce,
    time::{Instant, sleep, timeout},
};

use super::{COUNTED, Reference, Trace, is_near};

/// A step that is so late is given up. A dead auditor is noticed sooner, by its pings.
const LATE_MAX: Duration = Duration::from_secs(5);
/// So is one with no deadline that takes so long. It may have waited behind audits.
const UNHURRIED_MAX: Duration = Duration::from_secs(60);

/// Caches that have gone to another gateway are counted on there for so long. They are kept for three times that.
pub(crate) const MOVED_FOR: Duration = Duration::from_secs(10);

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
    secret: u128,
    /// Another gateway's answer, whose rows it begins with. None once a step has.
    moved_from: Mutex<Option<Source>>,
    user: u64,
    legs: Vec<Leg>,
    /// How often each of those auditors had been away when it began.
    absences: Vec<u64>,
    /// The first rows that all of them are known to have.
    rows: AtomicUsize,
    steps: AtomicU64,
    trace: Mutex<Arc<SetOnce<Trace>>>,
}

/// What another gateway needs to go on from some that are [`Kept`].
#[derive(Serialize, Deserialize)]
pub(crate) struct MovedCaches {
    source: Source,
    legs: Vec<Leg>,
    rows: usize,
}

/// Some rows of the answer that is [`Kept`].
pub(super) struct Rows<'a> {
    pub(super) tokens: &'a [u32],
    pub(super) position: usize,
    /// Has the rows before `position`, if this is the first step after a shared prefix.
    pub(super) fork_of: Option<&'a Kept>,
    /// None for a private answer.
    pub(super) due: Option<Instant>,
    pub(super) wants_all: bool,
}

/// Those, on their way from one auditor to the next.
struct Passing<'a> {
    rows: Rows<'a>,
    fork_of: Option<Source>,
    sequence: u64,
    /// The legs that they have passed, and the output of the last.
    legs: usize,
    output: Option<Tensor>,
}

impl Reference {
    /// The seats of the auditors whose trips its floors allow for. Caches at any other would make a canary late.
    pub(crate) fn near_seats(&self) -> Vec<usize> {
        let (held, known) = (self.auditors.held(), self.known.lock());
        let counts = |seat: &usize| {
            held[*seat].iter().any(|it| is_near((&held, &known), *seat, it, COUNTED))
        };
        (0..held.len()).filter(counts).collect()
    }
}

impl Kept {
    /// At the auditors of a shared `prefix`, or else at any. With none, its first step fails.
    pub(super) fn new(reference: &Arc<Reference>, user: u64, prefix: Option<&Self>) -> Self {
        Self::at(reference, user, prefix.map(|it| it.legs.clone()))
    }

    fn at(reference: &Arc<Reference>, user: u64, legs: Option<Vec<Leg>>) -> Self {
        let number = {
            let wanted = &mut *reference.wanted.lock();
            wanted.numbers.insert(wanted.next);
            wanted.next += 1;
            wanted.next - 1
        };
        let legs = legs.or_else(|| reference.legs(number as usize)).unwrap_or_default();
        let (absences, (moved_from, rows, steps, trace)) =
            (reference.absences(&legs), Default::default());
        let (reference, secret) = (reference.clone(), rand::random());
        Self { reference, number, secret, moved_from, user, legs, absences, rows, steps, trace }
    }

    /// For another gateway, whose first step on them has to come within [`MOVED_FOR`].
    pub(crate) fn give_away(self: Arc<Self>) -> MovedCaches {
        let moved =
            MovedCaches { source: self.source(), legs: self.legs.clone(), rows: self.rows() };
        tokio::spawn(async move {
            sleep(3 * MOVED_FOR).await;
            drop(self);
        });
        moved
    }

    /// None if it names an auditor that this gateway does not have.
    pub(crate) fn adopt(reference: &Arc<Reference>, user: u64, moved: MovedCaches) -> Option<Self> {
        let seats = reference.known.lock().len();
        moved.legs.iter().all(|(seat, _)| *seat < seats).then_some(())?;
        let kept = Self::at(reference, user, Some(moved.legs));
        kept.rows.store(moved.rows, Relaxed);
        *kept.moved_from.lock() = Some(moved.source);
        Some(kept)
    }

    fn source(&self) -> Source {
        Source { answer: self.number, secret: self.secret }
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
                let moved_from = self.moved_from.lock().take().filter(|_| rows.position > 0);
                let fork_of = rows.fork_of.map(Self::source).or(moved_from);
                // If it is dropped half way, the auditors may have any rows from here on.
                self.rows.fetch_min(if fork_of.is_some() { 0 } else { rows.position }, Relaxed);
                let sequence = self.steps.fetch_add(1, Relaxed) + 1;
                passing.push_back(Passing { rows, fork_of, sequence, legs: 0, output: None });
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
        let Passing { rows, fork_of, sequence, legs, output } = passing;
        let (seat, stages) = self.legs.get(*legs)?;
        let step = AnswerStep {
            answer: self.number,
            sequence: *sequence,
            user: self.user,
            secret: self.secret,
            fork_of: *fork_of,
            position: rows.position,
            stages: stages.clone(),
            input: output
                .take()
                .map_or_else(|| StepInput::Tokens(rows.tokens.into()), StepInput::Rows),
            due_in: rows.due.map_or(NEVER_DUE, |it| it - Instant::now()),
            wants_all_rows: rows.wants_all || stages.end < self.reference.stages,
        };
        (*legs, *output) = (*legs + 1, Some(self.call(*seat, step).await?));
        Some(())
    }

    async fn call(&self, seat: usize, step: AnswerStep) -> Option<Tensor> {
        let (Reference { auditors, known, .. }, due_in) = (&*self.reference, step.due_in);
        if due_in == NEVER_DUE {
            return auditors.step(seat, step, UNHURRIED_MAX).await;
        }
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
