//! When a volunteer's stop becomes a verdict, which blames nobody.
//!
//! Invariants:
//! - Each term is published at most once: for a tensor that stays away for good, or in `exact`. An honest
//!   volunteer now and then serves one too, for a dead disk or by chance.
//! - Silence is no proof. A volunteer's first stop for it is published only if it spoilt an answer, and every later one is.
//! - A gateway's word is enough for a quarantine, and not for this. An auditor must have signed that
//!   the volunteer kept silent, or that it served in `exact`.

use hearthmesh_protocol::Rules;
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
    due: Due,
    pub is_witnessed: bool,
}

/// Whether a stop is to be published. Up to format 3 the first two were stored as a `bool`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Due {
    /// There is none, or it has been.
    #[default]
    No,
    Yes,
    /// It is a first one for silence, and no answer is known to be spoilt.
    Spared,
    /// An earlier term for silence has had its stop, so this one's will be.
    OnSilence,
}

impl Stops {
    pub fn begin_term_in_exact(&mut self) {
        self.exact = Stop { due: Due::Yes, is_witnessed: false };
    }

    /// Maybe a tensor `was_withheld` since the last one began.
    pub fn begin_term_for_silence(&mut self, was_withheld: bool, rules: Rules) {
        let was_published = was_withheld && self.silence.is_witnessed && self.published > 0;
        let is_later = rules >= Rules::V4 && (self.silence.due != Due::No || was_published);
        let due = if is_later { Due::OnSilence } else { Due::No };
        self.silence = Stop { due, is_witnessed: false };
    }

    /// A tensor stays away for good in that term.
    pub fn handle_withheld(&mut self, is_first: bool, is_spoilt: bool) {
        self.silence.due = match self.silence.due {
            Due::No if !is_first => Due::No,
            Due::No | Due::Spared if !is_spoilt => Due::Spared,
            _ => Due::Yes,
        };
    }

    /// Whether its next stop for silence would be no first one.
    pub fn has_past(&self) -> bool {
        matches!(self.silence.due, Due::Spared | Due::OnSilence)
    }

    /// Whether one is to be published now.
    pub fn poll(&mut self) -> bool {
        let take = |it: &mut Stop| {
            let is_ready = it.is_witnessed && it.due == Due::Yes;
            if is_ready {
                it.due = Due::No;
            }
            is_ready
        };
        let is_published =
            take(&mut self.silence) | take(&mut self.exact) && self.published < PUBLISHED_MAX;
        self.published += u32::from(is_published);
        is_published
    }
}
