//! Silence is no proof, so an attempt whose hops are not all shown is tested by its ends: its input and its answer.
//!
//! Invariant: a silence is held to have spoilt an answer only if that was wrong, and nothing else can explain it.

use hearthmesh_protocol::{Findings, Report, StageSet, VolunteerId};
use serde::{Deserialize, Serialize};

use crate::attempts::{Ended, Ending};

/// What is known of an attempt's answer, as far as it bears on a silence. The log keeps it with a recheck.
/// Format 3 stored the first two as a `bool`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ends {
    /// A test would decide nothing.
    #[default]
    Moot,
    /// It is to be tested. If it is wrong, that may be the doing of an earlier hop.
    Open,
    /// It is to be tested. If it is wrong, the silent have spoilt it.
    Decisive,
    /// They have.
    Spoilt,
}

impl Ends {
    /// Of an `attempt` in which those were `silent`.
    pub(crate) fn of(attempt: &Ended, silent: StageSet) -> Self {
        let audits = &attempt.audits;
        let earlier = StageSet::first(silent.iter().next().map_or(0, |it| it.position()));
        let have_passed = earlier.without(audits.cleared).is_empty();
        match (audits.answer_is_wrong, have_passed) {
            _ if !audits.hits.is_empty() || matches!(attempt.ending, Ending::NotFinite { .. }) => {
                Self::Moot
            }
            (true, true) => Self::Spoilt,
            (true, false) => Self::Moot,
            (false, true) => Self::Decisive,
            (false, false) => Self::Open,
        }
    }

    /// Whether a recheck is to test the answer.
    pub fn is_to_be_tested(self) -> bool {
        matches!(self, Self::Open | Self::Decisive)
    }

    /// What is known once a recheck has these `findings`.
    pub(crate) fn after(self, findings: &Findings) -> Self {
        match self {
            _ if !findings.hits().is_empty() => Self::Moot,
            Self::Decisive if findings.moved_answer() => Self::Spoilt,
            _ => self,
        }
    }

    /// What stops a `volunteer` that withholds its hop.
    pub(crate) fn report(self, volunteer: VolunteerId) -> Report {
        if self == Self::Spoilt { Report::Spoilt(volunteer) } else { Report::Withheld(volunteer) }
    }
}
