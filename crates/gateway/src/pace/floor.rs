//! The earliest times at which a language session may leave, and may pick each of its tokens.
//!
//! A canary needs each token of the answer that it displaced, and would be the one session that waits
//! if its volunteers were quicker than the reference. So no session picks a token before the reference
//! would have written it. Volunteers work meanwhile, and a route that is slower never meets the floor.
//!
//! Invariants:
//! - Nothing here knows of the coin, or of a displaced answer.
//! - Each time is counted on the session's clock, and not from a step's return. So volunteers cannot
//!   lower the floor, however early they answer.
//! - That clock runs only while the session has a share of the reference. It rests while the floor is far ahead
//!   of the route, so a stream costs the others what its tokens take the reference, however long it lasts.

use std::ops::Range;

use tokio::{sync::SetOnce, time::sleep};

use super::{LOOK_EVERY, Places};
use crate::reference::Costs;

/// A session's clock rests once the floor has allowed the last of these numbers of tokens ahead, until the first are left.
const LEAD_TOKENS: Range<usize> = 32..96;

/// A prompt takes up later costs by which its work is at most this share of what it was.
const MUCH_CHEAPER: f64 = 0.8;

/// One session's.
pub(crate) struct Floor {
    pub places: Places,
    costs: Costs,
    /// Those of its prompt that the reference would have to compute. On a later turn, the new ones.
    rows: Range<usize>,
    max_tokens: usize,
    /// When its first token was allowed, on its clock for tokens.
    first: SetOnce<f64>,
}

impl Floor {
    pub fn new(places: Places, costs: Costs, rows: Range<usize>, max_tokens: usize) -> Self {
        Self { places, costs, rows, max_tokens, first: SetOnce::new() }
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
    /// unless the request has been refused. An auditor's first timings may be far too slow, so it follows the
    /// `latest` costs down.
    pub async fn wait_for_prompt(&self, latest: impl Fn() -> Option<Costs>) {
        let (mut costs, rows) = (self.costs, || self.rows.clone());
        loop {
            let (work, delays) = (costs.prompt(rows()), costs.hold_up + costs.trips_for(rows()));
            let lower = async {
                loop {
                    sleep(LOOK_EVERY).await;
                    if let Some(it) = latest().filter(|it| it.prompt(rows()) <= MUCH_CHEAPER * work)
                    {
                        break it;
                    }
                }
            };
            tokio::select! {
                biased;
                () = self.places.prompt.wait_for_prompt(work, delays, costs.chunk()) => return,
                lower = lower => costs = lower,
            }
        }
    }

    /// Allows the first token now, and the others at the reference's speed from now on.
    pub fn open(&self) {
        _ = self.first.set(self.places.tokens.now());
    }

    /// Waits until a token may be picked, after so many `earlier` ones.
    pub async fn wait_for_token(&self, earlier: usize) {
        let (first, place) = (*self.first.wait().await, &self.places.tokens);
        let due = |tokens| first + self.costs.tokens(self.rows(), tokens);
        let now = place.now();
        let has_allowed =
            |ahead: usize| now >= due(self.max_tokens.min(earlier + ahead).max(earlier));
        if has_allowed(LEAD_TOKENS.end) {
            place.rest();
        } else if !has_allowed(LEAD_TOKENS.start) {
            place.resume();
            place.wait_until(due(earlier)).await;
        }
    }
}
