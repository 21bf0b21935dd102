//! The earliest times at which a language session may leave, and may pick each of its tokens.
//!
//! A canary needs each token of the answer that it displaced, and would be the one session that waits
//! if its volunteers were quicker than the reference. So no session picks a token before the reference
//! would have written it. Volunteers work meanwhile, and a route that is slower never meets the floor.
//!
//! Invariants:
//! - Nothing here knows of the coin, or of a displaced answer.
//! - Each time is counted from the session's start, and not from a step's return. So volunteers cannot
//!   move the floor, however early or late they answer.

use std::ops::Range;

use parking_lot::Mutex;
use tokio::sync::SetOnce;

use super::Costs;
use super::Places;

/// One session's.
pub(crate) struct Floor {
    pub places: Places,
    costs: Costs,
    /// Those of its prompt that the reference would have to compute. On a later turn, the new ones.
    rows: Range<usize>,
    /// Set once its first token is allowed.
    schedule: SetOnce<Mutex<Schedule>>,
}

/// When tokens are allowed, on their user's clock for tokens.
struct Schedule {
    costs: Costs,
    /// The furthest that has been asked for: how many came before it, and its time.
    earlier: usize,
    due: f64,
}

impl Floor {
    pub fn new(places: Places, costs: Costs, rows: Range<usize>) -> Self {
        Self { places, costs, rows, schedule: SetOnce::new() }
    }

    /// The rows of its whole prompt.
    pub fn rows(&self) -> usize {
        self.rows.end
    }

    /// The first of those, which the reference would have from an earlier turn.
    pub fn reused_rows(&self) -> usize {
        self.rows.start
    }

    /// What the reference would do for its first token.
    pub fn work(&self) -> f64 {
        self.costs.prompt(self.rows.clone())
    }

    /// Waits until its prompt may go to the volunteers.
    pub async fn wait_to_leave(&self) {
        self.places.prompt.wait_to_leave(self.work()).await;
    }

    /// Waits until the reference would have its first token. The caller then [opens](Self::open) it,
    /// unless the request has been refused.
    pub async fn wait_for_prompt(&self) {
        self.places
            .prompt
            .wait_for_prompt(self.work(), self.costs.hold_up, self.costs.chunk())
            .await;
    }

    /// Allows the first token now, and the others at the reference's speed from now on.
    pub fn open(&self) {
        let schedule = Schedule { costs: self.costs, earlier: 0, due: self.places.tokens.now() };
        _ = self.schedule.set(schedule.into());
    }

    /// Waits until a token may be picked, after so many `earlier` ones.
    pub async fn wait_for_token(&self, earlier: usize) {
        let schedule = self.schedule.wait().await;
        let due = self.time_of_token(&mut schedule.lock(), earlier);
        self.places.tokens.wait_until(due).await;
    }

    /// Lower costs hold only for the tokens to come, since the reference may have needed its time for the others.
    fn time_of_token(&self, schedule: &mut Schedule, earlier: usize) -> f64 {
        if let Some(lower) = self.places.tokens.pace().costs_in_place_of(schedule.costs) {
            schedule.costs = lower;
        }
        let work = |tokens| schedule.costs.tokens(self.rows(), tokens);
        let due = schedule.due + (work(earlier) - work(schedule.earlier));
        if earlier > schedule.earlier {
            (schedule.earlier, schedule.due) = (earlier, due);
        }
        due
    }
}
