//! The questions themselves.

use std::{collections::BTreeMap, time::Duration};

use hearthmesh_host::{copies, operator::UserId};
use hearthmesh_trust::{AnswerId, Receipt, RunId};
use serde::{Deserialize, Serialize};

/// What one gateway asks another.
#[derive(Clone, Serialize, Deserialize)]
pub enum Question {
    /// The reply is a [`List`](crate::api::List) of the user's tainted answers from that time on.
    Tainted(UserId, u64),
    /// For the gateway that gave the answer. The reply is a `Result<(), CheckRefusal>`.
    Check(Box<Receipt>),
    /// The reply is a number that changes whenever those lists may have grown.
    TaintCount,
    /// From one that is catching up, and whose roster has this version. The reply is a
    /// [`Briefing`](super::Briefing).
    Roster(u64),
    /// The same from one that has lost the ledger. The reply is a list of
    /// [`SignedUpdate`](hearthmesh_protocol::SignedUpdate)s.
    Updates(u64),
    /// The reply is the JSON list of items that this id of the user's stands for, as an `Option<String>`.
    Response(UserId, String),
    /// For the first keeper of this response of the user's. The reply says whether it was there, as a `bool`.
    Delete(UserId, String),
    /// For its table of this kind. The reply is a [`copies::Reply`].
    Copies(copies::Kind, copies::Call),
    /// As [`Tainted`](Self::Tainted), for a stream of taints.
    Followed(UserId, u64),
    /// For the gateway of a run that may still taint this answer. The reply is whether it may be called `audited`.
    Vouch(RunId, AnswerId),
    /// From one of the same cell, which has these versions of its gateways' surveys. The reply is the
    /// [`news`](hearthmesh_dispatch::Nearness::news).
    Nearness(BTreeMap<u16, u64>),
}

impl Question {
    pub(in crate::api) fn max_wait(&self) -> Duration {
        match self {
            Self::TaintCount | Self::Vouch(..) | Self::Nearness(_) => Duration::from_millis(1_500),
            // It may have to wait out an election, or to scan its index.
            Self::Tainted(..)
            | Self::Followed(..)
            | Self::Check(_)
            | Self::Roster(_)
            | Self::Response(..)
            | Self::Delete(..)
            | Self::Copies(..)
            | Self::Updates(_) => Duration::from_secs(8),
        }
    }
}
