//! One displaced answer's share of the reference: its room, and when each of its steps is due.
//!
//! A private answer takes none of that room, and is never due. So nothing that a canary depends on counts it.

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
    /// Its number among the seats that are taken, and a copy of its session's schedule. None if it is private.
    place: Option<(u64, Schedule)>,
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
        let answer = UnderWay { user, may_be_chosen: reference.floors.may_choose(user), work: 0.0 };
        let number = reference.take_seat(Taken { answer, booked: rows });
        Self::on(reference, (kept, prefix), Some((number, schedule)))
    }

    /// For a private answer of `user`, which shares its caches with no other.
    pub fn private(reference: &Arc<Reference>, user: u64) -> Self {
        Self::on(reference, (Kept::new(reference, user, None).into(), None), None)
    }

    fn on(
        reference: &Arc<Reference>,
        (kept, prefix): (Arc<Kept>, Option<Arc<Kept>>),
        place: Option<(u64, Schedule)>,
    ) -> Self {
        let ((trace, whole_trace), reference) = (kept.begin_turn(), reference.clone());
        Self { reference, place, kept, prefix, rows: 0, tokens: 0, trace, whole_trace }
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
        let (mut fork_of, schedule) = (prefix.as_deref(), self.place.as_ref().map(|it| &it.1));
        let steps = costs.parts(self.rows..prompt.len()).map(|(chunk, time)| Rows {
            position: chunk.start,
            fork_of: fork_of.take(),
            due: self.deadline(chunk.clone(), schedule.map(|it| it.part_of_prompt_s(time))),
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
        let terms = &self.reference.floors.terms;
        let due_s = self.place.as_mut().map(|(_, it)| it.token_s(&terms.load(), self.tokens));
        let output = self.step(token, due_s).await?;
        self.trace.tokens.push(token);
        self.trace.output.add(&output);
        Some(output)
    }

    /// The output for one more `token`, which is due then.
    pub(super) async fn step(&mut self, token: u32, due_s: Option<f64>) -> Option<Tensor> {
        let (tokens, position) = (&[token], self.rows);
        self.rows += 1;
        let due = self.deadline(position..self.rows, due_s);
        let rows = Rows { tokens, position, fork_of: None, due, wants_all: false };
        self.kept.compute([rows].into_iter()).await?.pop()
    }

    /// For these `rows`, which are due then, and now count as under way.
    fn deadline(&self, rows: Range<usize>, due_s: Option<f64>) -> Option<Instant> {
        let (number, due_s) = (self.place.as_ref()?.0, due_s?);
        let (floors, mut seats) = (&self.reference.floors, self.reference.seats.lock());
        let work = floors.terms.load().costs.in_a_batch(rows);
        seats.entry(number).and_modify(|it| it.answer.work = work);
        let (own, all) = (seats[&number].answer, seats.values().map(|it| it.answer));
        let is_oldest = seats.range(..number).all(|(_, it)| it.answer.user != own.user);
        Some(Instant::now() + deadline_in(due_s - floors.now_s(), (own, is_oldest), all))
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        _ = self.whole_trace.set(std::mem::take(&mut self.trace));
        if let Some((number, _)) = &self.place {
            self.reference.seats.lock().remove(number);
        }
    }
}
