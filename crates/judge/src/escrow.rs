//! How long a volunteer that failed to open, or had a hit, has its hops recomputed before its answers
//! are released.

use serde::{Deserialize, Serialize};

use crate::{UNSETTLED_MAX, coverage::PROMISED_REQUESTS};

/// The first term of escrow. Audits reach the ledger out of order, so it allows for as many as can
/// be unsettled on top of what promise 2 asks.
const ESCROW_REQUESTS: u32 = PROMISED_REQUESTS + UNSETTLED_MAX;

/// One volunteer's escrow, past and present.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Escrow {
    terms: u32,
    /// Of the term for failing to open.
    unopened_left: u32,
    /// Of the term since its last hit.
    hit_left: u32,
}

impl Escrow {
    /// Starts a term, longer than the last, or starts the running one over. One lost disk fails
    /// many openings, and is one offence.
    pub fn restart(&mut self) {
        if self.unopened_left == 0 {
            self.terms += 1;
        }
        self.unopened_left = self.terms.saturating_mul(ESCROW_REQUESTS);
    }

    /// Starts a term that outlasts every window of promise 2 that has begun. It is no longer for the
    /// hundredth hit than for the first, or stray hits would add up to a life in quarantine.
    pub fn restart_after_hit(&mut self) {
        self.hit_left = ESCROW_REQUESTS;
    }

    pub fn requests_left(&self) -> u32 {
        self.unopened_left.max(self.hit_left)
    }

    /// Counts a hop that was checked in escrow. Returns whether that ends the term.
    pub fn serve(&mut self) -> bool {
        let ends = self.requests_left() == 1;
        self.unopened_left = self.unopened_left.saturating_sub(1);
        self.hit_left = self.hit_left.saturating_sub(1);
        ends
    }
}
