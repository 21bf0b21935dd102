//! One displaced answer's share of the reference: its room, and when each of its steps is due.

use std::{ops::Range, sync::Arc};

use hearthmesh_dispatch::floor::{Schedule, UnderWay, deadline_in};
use hearthmesh_model::Tensor;
use tokio::{sync::SetOnce, time::Instant};

use super::{Kept, Reference, Taken, Trace, kept::Rows};

/// Where auditors have the first rows of a prompt.
pub(crate) enum Earlier {
    /// The turn before it, whose caches it takes over.
    Turn(Arc<Kept>),
    /// A declared prefix, whose caches it shares.
    Prefix(Arc<Kept>),
}

pub(crate) struct Seat {
    reference: Arc<Reference>,
    number: u64,
    /// A copy of its session's.
    schedule: Schedule,
    kept: Arc<Kept>,
    prefix: Option<Arc<Kept>>,
    rows: usize,
    /// Those that it has been given after its prompt.
    tokens: usize,
    trace: Trace,
    whole_trace: Arc<SetOnce<Trace>>,
}

impl Seat {
    /// For the answer of the session with this `schedule`, which may grow to so many `rows`.
    pub fn new(
        reference: &Arc<Reference>,
        schedule: Schedule,
        rows: usize,
        earlier: Option<Earlier>,
    ) -> Self {
        let user = schedule.user();
        let (kept, prefix) = match earlier {
            Some(Earlier::Turn(kept)) => (kept, None),
            Some(Earlier::Prefix(it)) => (Kept::new(reference, user, Some(&it)).into(), Some(it)),
            None => (Kept::new(reference, user, None).into(), None),
        };
        let (trace, whole_trace) = kept.begin_turn();
        let answer = UnderWay { user, may_be_chosen: reference.floors.may_choose(user), work: 0.0 };
        Self {
            trace,
            whole_trace,
            number: reference.take_seat(Taken { answer, booked: rows }),
            reference: reference.clone(),
            schedule,
            kept,
            prefix,
            rows: 0,
            tokens: 0,
        }
    }

    /// Has its caches kept when it ends, for as long as what this gives is.
    pub fn keep(&self) -> Arc<Kept> {
        self.kept.clone()
    }

    /// The last stage's output for a `prompt`, of which so many rows may be `reused`: for each chunk the last row, or
    /// all if it `wants_all`. None if an auditor has failed.
    pub async fn begin(
        &mut self,
        prompt: &[u32],
        reused: usize,
        wants_all: bool,
    ) -> Option<Vec<Tensor>> {
        self.rows = reused.min(self.prefix.as_ref().unwrap_or(&self.kept).rows());
        self.prefix.take_if(|_| self.rows == 0);
        let (costs, prefix) = (self.reference.floors.terms.load().costs, self.prefix.take());
        let mut fork_of = prefix.as_deref();
        let steps = costs.parts(self.rows..prompt.len()).map(|(chunk, time)| Rows {
            position: chunk.start,
            fork_of: fork_of.take(),
            due: self.deadline(chunk.clone(), self.schedule.part_of_prompt_s(time)),
            tokens: &prompt[chunk],
            wants_all,
        });
        let outputs = self.kept.compute(steps).await?;
        self.rows = prompt.len();
        let used = if wants_all { 0 } else { outputs.len().saturating_sub(1) };
        outputs[used..].iter().for_each(|it| self.trace.output.add(it));
        self.trace.tokens = prompt.into();
        Some(outputs)
    }

    /// The same for the answer's next `token`.
    pub async fn go_on(&mut self, token: u32) -> Option<Tensor> {
        self.tokens += 1;
        let due_s = self.schedule.token_s(&self.reference.floors.terms.load(), self.tokens);
        let output = self.step(token, due_s).await?;
        self.trace.tokens.push(token);
        self.trace.output.add(&output);
        Some(output)
    }

    /// The output for one more `token`, which is due then.
    pub(super) async fn step(&mut self, token: u32, due_s: f64) -> Option<Tensor> {
        let (tokens, position) = (&[token], self.rows);
        self.rows += 1;
        let due = self.deadline(position..self.rows, due_s);
        let rows = Rows { tokens, position, fork_of: None, due, wants_all: false };
        self.kept.compute([rows].into_iter()).await?.pop()
    }

    /// For these `rows`, which are due then, and now count as under way.
    fn deadline(&self, rows: Range<usize>, due_s: f64) -> Instant {
        let (floors, mut seats) = (&self.reference.floors, self.reference.seats.lock());
        let work = floors.terms.load().costs.in_a_batch(rows);
        seats.entry(self.number).and_modify(|it| it.answer.work = work);
        let (own, all) = (seats[&self.number].answer, seats.values().map(|it| it.answer));
        let is_oldest = seats.range(..self.number).all(|(_, it)| it.answer.user != own.user);
        Instant::now() + deadline_in(due_s - floors.now_s(), (own, is_oldest), all)
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        _ = self.whole_trace.set(std::mem::take(&mut self.trace));
        self.reference.seats.lock().remove(&self.number);
    }
}
