//! When a volunteer's stop becomes a verdict, which blames nobody.
//!
//! Invariants:
//! - Each term is published once: for a tensor that stays away for good, or in `exact`. An honest
//!   volunteer now and then serves one too, for a dead disk or by chance.
//! - A gateway's word is enough for a quarantine, and not for this. An auditor must have signed that
//!   the volunteer kept silent, or that it served in `exact`.

use serde::{Deserialize, Serialize};

/// Terms double about as often. A gateway's thief can bring stops about, and must not fill the ledger.
const PUBLISHED_MAX: u32 = 16;

/// One volunteer's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stops {
    /// Of its latest term for failing to open, and of its latest in `exact`.
    pub silence: Stop,
    pub exact: Stop,
    published: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stop {
    /// It is to be published, and has not been.
    pub is_due: bool,
    pub is_witnessed: bool,
}

impl Stops {
    /// Whether one is to be published now.
    pub fn poll(&mut self) -> bool {
        let take = |it: &mut Stop| it.is_witnessed && std::mem::take(&mut it.is_due);
        let is_published =
            take(&mut self.silence) | take(&mut self.exact) && self.published < PUBLISHED_MAX;
        self.published += u32::from(is_published);
        is_published
    }
}
