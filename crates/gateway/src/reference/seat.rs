//! One displaced answer's share of the reference: its room, and when each of its steps is due.

use std::sync::Arc;

use hearthmesh_model::Tensor;
use tokio::sync::SetOnce;

use super::{Kept, Reference, Taken, Trace, kept::Rows};
use crate::pace::{Costs, Places};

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
    places: Places,
    costs: Costs,
    kept: Arc<Kept>,
    prefix: Option<Arc<Kept>>,
    rows: usize,
    /// When its last step was due, on the clock of its prompt and then on that of its tokens.
    due: f64,
    has_prompt: bool,
    trace: Trace,
    whole_trace: Arc<SetOnce<Trace>>,
}

impl Seat {
    /// For the answer of the session in these `places`, which may grow to so many `rows`.
    pub fn new(
        reference: &Arc<Reference>,
        places: Places,
        rows: usize,
        earlier: Option<Earlier>,
    ) -> Self {
        let user = places.prompt.user;
        let (kept, prefix) = match earlier {
            Some(Earlier::Turn(kept)) => (kept, None),
            Some(Earlier::Prefix(it)) => (Kept::new(reference, user, Some(&it)).into(), Some(it)),
            None => (Kept::new(reference, user, None).into(), None),
        };
        let (trace, whole_trace) = kept.begin_turn();
        Self {
            trace,
            whole_trace,
            number: reference.take_seat(Taken { user, booked: rows, has_prompt: false }),
            costs: reference.costs().unwrap_or_default(),
            reference: reference.clone(),
            due: places.prompt.began,
            places,
            kept,
            prefix,
            rows: 0,
            has_prompt: false,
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
        let mut outputs = Vec::new();
        for chunk in self.costs.chunks(self.rows..prompt.len()) {
            outputs.push(self.step(&prompt[chunk], wants_all).await?);
        }
        let used = if wants_all { 0 } else { outputs.len().saturating_sub(1) };
        outputs[used..].iter().for_each(|it| self.trace.output.add(it));
        self.trace.tokens = prompt.into();
        (self.has_prompt, self.due) = (true, self.places.tokens.now());
        self.reference.seats.lock().entry(self.number).and_modify(|it| it.has_prompt = true);
        Some(outputs)
    }

    /// The same for the answer's next `token`.
    pub async fn go_on(&mut self, token: u32) -> Option<Tensor> {
        // Its floor does the same.
        if let Some(lower) = self.reference.tokens.costs_in_place_of(self.costs) {
            (self.costs, self.due) = (lower, self.due.min(self.places.tokens.now()));
        }
        self.due += self.costs.pick();
        let output = self.step(&[token], false).await?;
        self.trace.tokens.push(token);
        self.trace.output.add(&output);
        Some(output)
    }

    async fn step(&mut self, tokens: &[u32], wants_all: bool) -> Option<Tensor> {
        let place = if self.has_prompt { &self.places.tokens } else { &self.places.prompt };
        let stretch = {
            let seats = self.reference.seats.lock();
            let rivals = || seats.iter().rev().filter(|it| it.1.has_prompt == self.has_prompt);
            let newer = rivals().take_while(|it| *it.0 > self.number).count();
            place.pace().stretch(rivals().map(|it| it.1.user), newer)
        };
        self.due += stretch * self.costs.step(self.rows, tokens.len());
        let (prefix, due_in, position) =
            (self.prefix.take(), place.time_until(self.due), self.rows);
        self.rows += tokens.len();
        self.kept
            .step(Rows { tokens, position, fork_of: prefix.as_deref(), due_in, wants_all })
            .await
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        _ = self.whole_trace.set(std::mem::take(&mut self.trace));
        self.reference.seats.lock().remove(&self.number);
        self.reference.freed.notify_waiters();
    }
}
