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

use tokio::sync::SetOnce;

use super::Places;
use crate::reference::Costs;

/// One session's.
pub(crate) struct Floor {
    pub places: Places,
    costs: Costs,
    /// Those of its prompt that the reference would have to compute. On a later turn, the new ones.
    rows: Range<usize>,
    /// When its first token was allowed, on its user's clock for tokens.
    first: SetOnce<f64>,
}

impl Floor {
    pub fn new(places: Places, costs: Costs, rows: Range<usize>) -> Self {
        Self { places, costs, rows, first: SetOnce::new() }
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
        _ = self.first.set(self.places.tokens.now());
    }

    /// Waits until a token may be picked, after so many `earlier` ones.
    pub async fn wait_for_token(&self, earlier: usize) {
        let first = *self.first.wait().await;
        self.places.tokens.wait_until(first + self.costs.tokens(self.rows(), earlier)).await;
    }
}
