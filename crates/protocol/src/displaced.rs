//! What a gateway asks of an auditor for the answers whose place a canary took, and for private ones.
//!
//! A gateway numbers its answers upwards from a random start, and a later turn keeps its conversation's number.

use std::{ops::Range, time::Duration};

use hearthmesh_model::Tensor;
use serde::{Deserialize, Serialize};

/// The [`AnswerStep::due_in`] of a private answer, which no canary waits for.
pub const NEVER_DUE: Duration = Duration::MAX;

/// Some rows of one answer, for some adjacent stages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnswerStep {
    /// Whose rows they are.
    pub answer: u64,
    /// Grows with each of its steps, so that one which was given up cannot follow a later one.
    pub sequence: u64,
    /// Stands for its user.
    pub user: u64,
    /// Whoever shows this may begin another answer with its rows.
    pub secret: u128,
    /// The answer whose first `position` rows it begins with, if this is its first step.
    pub fork_of: Option<Source>,
    /// That of the first row. Any later ones are forgotten.
    pub position: usize,
    /// Counted from 0.
    pub stages: Range<usize>,
    /// What the first of those takes.
    pub input: StepInput,
    /// When the output is needed. That only sets the order.
    pub due_in: Duration,
    /// Otherwise only the last row of the output is sent.
    pub wants_all_rows: bool,
}

/// An answer of any gateway, whose rows another is to begin with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// Its number.
    pub answer: u64,
    /// That of its steps. A gateway tells it only to the one that takes its conversation over.
    pub secret: u128,
}

/// The rows of an [`AnswerStep`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StepInput {
    /// For the first stage.
    Tokens(Vec<u32>),
    /// For any other.
    Rows(Tensor),
}

/// The answers whose caches a gateway still needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RollCall {
    /// Their numbers.
    pub wanted: Vec<u64>,
    /// The number of its next answer, whose first step may overtake this.
    pub next: u64,
}

/// The reply to a [`RollCall`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Roll {
    /// Those of the wanted answers whose caches had to give way.
    pub lost: Vec<u64>,
    /// How fast this auditor is.
    pub speed: Speed,
}

/// The seconds that one stage takes an auditor at best, on average.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Speed {
    /// For each row of many.
    pub row: f64,
    /// For one row alone.
    pub lone_row: f64,
    /// For a row's attention to each earlier one, at the speed of products with weights.
    pub attention: f64,
}

/// All the rows of a displaced answer, to be computed a second time. Like an audit from tokens, that may use the
/// auditor's cache of what it has audited, so that a check takes no longer than a real answer's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Again {
    /// The positions of the stages.
    pub stages: Range<usize>,
    /// Of the first of those.
    pub input: Tensor,
    /// The reply has the output of at least the rows from this one on, and of all unless the last stage is among them.
    pub first_row: usize,
    /// In whose share it waits.
    pub user: u64,
    /// The same for every turn of one conversation, and for no other.
    pub conversation: u64,
    /// So many first rows are a declared prefix.
    pub shared_rows: u32,
}
