//! How long a volunteer that failed to open must hand over its tensors before its answers are
//! released.

use serde::{Deserialize, Serialize};

use crate::{UNSETTLED_MAX, coverage::PROMISED_REQUESTS};

/// The first term of escrow. Audits reach the ledger out of order, so it allows for as many as can
/// be unsettled on top of what promise 2 asks.
const ESCROW_REQUESTS: u32 = PROMISED_REQUESTS + UNSETTLED_MAX;

/// One volunteer's escrow, past and present.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Escrow {
    terms: u32,
    pub requests_left: u32,
}

impl Escrow {
    /// Starts a term, longer than the last, or starts the running one over. One lost disk fails
    /// many openings, and is one offence.
    pub fn restart(&mut self) {
        if self.requests_left == 0 {
            self.terms += 1;
        }
        self.requests_left = self.terms.saturating_mul(ESCROW_REQUESTS);
    }

    /// Counts a hop that was checked in escrow. Returns whether that ends the term.
    pub fn serve(&mut self) -> bool {
        let ends = self.requests_left == 1;
        self.requests_left = self.requests_left.saturating_sub(1);
        ends
    }
}
