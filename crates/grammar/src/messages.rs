//! What a gateway and an answer's process tell each other.

use std::{fmt::Display, time::Duration};

use serde::{Deserialize, Serialize};

/// The memory that all but very large grammars are held to.
pub(crate) const USUAL_BYTES: usize = 64 << 20;

/// An answer's grammar may use so much of a processor, and a second more for so many tokens, and for so many
/// tools up to the most that clients send.
const CPU_S: u64 = 2;
const TOKENS_A_SECOND: usize = 50;
const TOOLS_A_SECOND: usize = 16;
const TOOLS_COUNTED_MAX: usize = 128;

pub(crate) fn allowance_s(tools: usize, tokens: usize) -> u64 {
    CPU_S + (tools.min(TOOLS_COUNTED_MAX) / TOOLS_A_SECOND + tokens / TOKENS_A_SECOND) as u64
}

/// What was picked for one place in an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Choice {
    /// With no mask.
    pub own: u32,
    /// Under the mask, once that has been [banned](Verdict::Banned).
    pub instead: Option<u32>,
}

/// What comes of a [`Choice`].
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// It is the answer's next token.
    Taken(Step),
    /// The model has to pick again, under this mask. It has a bit for each token.
    Banned(Vec<u8>),
}

/// What a token adds to its answer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    /// What may now be shown, which may be nothing or more than the token's own bytes.
    pub text: Vec<u8>,
    /// The paths at which a mask chose, in an answer that is coerced.
    pub coerced: Vec<String>,
    /// It ends the answer, which is to be refused.
    pub failure: Option<Failure>,
}

/// Why an answer cannot be given.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// For a person.
    pub why: String,
    /// If the model wrote what its schema forbids.
    pub unfit: Option<Unfit>,
}

/// A value of the model's that breaks its schema.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unfit {
    /// A JSON Pointer into the answer, or into the call's arguments.
    pub path: String,
    /// As JSON. What the model wrote is in a string, if it was no JSON.
    pub value: String,
}

impl Failure {
    /// The rest of llguidance's errors quotes the grammar.
    pub(crate) fn of(why: impl Display) -> Self {
        Self { why: format!("{why:#}").lines().next().unwrap_or_default().into(), unfit: None }
    }
}

/// So many of the answer's tokens stay, and these follow them. The reply is about the last.
#[derive(Serialize, Deserialize)]
pub(crate) struct Question {
    pub kept: usize,
    pub more: Vec<Choice>,
    /// The answer is cut short after it, so nothing is held back any longer.
    pub is_last: bool,
}

/// The first is not asked for, and says whether the rules can be followed.
#[derive(Serialize, Deserialize)]
pub(crate) struct Reply {
    /// The processor time used so far.
    pub cpu: Duration,
    /// The memory that the process may take.
    pub bytes: usize,
    pub verdict: Verdict,
}

impl From<Failure> for Verdict {
    fn from(failure: Failure) -> Self {
        Self::Taken(Step { failure: Some(failure), ..Step::default() })
    }
}
