//! One displaced answer's share of the reference: its room, and when each of its steps is due.

use std::{sync::Arc, time::Duration};

use hearthmesh_model::Tensor;

use super::{Costs, Kept, Reference, Taken, kept::Rows};
use crate::pace::Places;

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
        let place = places.tokens.clone();
        Self {
            number: reference.take_seat(Taken { user, booked: rows, has_prompt: false, place }),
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
            let trip = Duration::from_secs_f64(self.reference.prompts.slack() * self.costs.trips);
            // Its floor follows the costs down.
            let work = |costs: Costs| costs.step(chunk.start, chunk.len());
            let latest = self.reference.costs().unwrap_or(self.costs);
            let due_in = self.allow(work(self.costs).min(work(latest))) + trip;
            outputs.push(self.step(&prompt[chunk], due_in, wants_all).await?);
        }
        (self.has_prompt, self.due) = (true, self.places.tokens.now());
        self.reference.seats.lock().entry(self.number).and_modify(|it| it.has_prompt = true);
        Some(outputs)
    }

    /// The same for the answer's next `token`.
    pub async fn go_on(&mut self, token: u32) -> Option<Tensor> {
        let due_in = self.allow(self.costs.tokens(self.rows, 1));
        self.step(&[token], due_in, false).await
    }

    /// The time until its next step is due, which is so much `work`.
    fn allow(&mut self, work: f64) -> Duration {
        let place = if self.has_prompt { &self.places.tokens } else { &self.places.prompt };
        let stretch = {
            let seats = self.reference.seats.lock();
            // One whose clock rests is written further ahead only in time that the others leave.
            let is_rival = |it: &Taken| it.has_prompt == self.has_prompt && !it.place.is_resting();
            let rivals = seats.iter().rev().filter(|it| *it.0 == self.number || is_rival(it.1));
            let rivals = Vec::from_iter(rivals);
            let newer = rivals.partition_point(|it| *it.0 > self.number);
            place.pace().stretch(rivals.iter().map(|it| it.1.user), newer)
        };
        self.due += if place.is_resting() { work } else { stretch * work };
        place.time_until(self.due)
    }

    async fn step(&mut self, tokens: &[u32], due_in: Duration, wants_all: bool) -> Option<Tensor> {
        let (prefix, position) = (self.prefix.take(), self.rows);
        self.rows += tokens.len();
        self.kept
            .step(Rows { tokens, position, fork_of: prefix.as_deref(), due_in, wants_all })
            .await
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.reference.seats.lock().remove(&self.number);
        self.reference.freed.notify_waiters();
    }
}
