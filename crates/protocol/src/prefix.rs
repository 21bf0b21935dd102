//! A declared prefix: first rows that many sessions have in common, and that a volunteer holds like weights.

use hearthmesh_model::Tensor;
use serde::{Deserialize, Serialize};

use crate::{Digest, RequestId};

/// One stage's part of a prefix, as a trusted node has computed it in `exact`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixHop {
    /// Stands for the user whose own it is. Two users' are held apart, or the time that it takes to learn
    /// one would tell of the other.
    pub owner: Option<u64>,
    /// They fill whole pages of a KV cache.
    pub rows: u32,
    /// Of its input and its output.
    pub digests: [Digest; 2],
}

/// A gateway's call to a volunteer. Each reply is a `bool`: whether the volunteer holds the prefix.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PrefixCall {
    /// Asks only that.
    Holds(PrefixHop),
    /// Gives the prefix's input from this row on, in order and no more at a time than a step has. After the last
    /// rows the volunteer computes the prefix. Until then, the reply says whether to go on.
    Learn(PrefixHop, u32, Tensor),
    /// Opens an attempt with the prefix's rows, ahead of its first step. Its digests run over those too.
    Begin {
        /// The prefix.
        hop: PrefixHop,
        /// The attempt.
        request: RequestId,
        /// How many attempts the gateway has begun with this volunteer, as in a ticket.
        begun: u64,
    },
}
