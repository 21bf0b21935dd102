//! What is known of one answer, and how that changes. No I/O.
//!
//! Invariant: knowledge only grows. Two copies of an answer, from memory, disk or the ledger, can be
//! [merged](Answer::merge) in any order, and any copy alone reads as no better than the answer then was.

use hearthmesh_dispatch::CheckError;
use hearthmesh_protocol::{Holder, PassedCheck};
use serde::{Deserialize, Serialize};

use super::{receipt_id::Stub, stops::Stop};

/// What audits say of an answer. It only ever moves down this list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Trust {
    /// Sampling is live, and audits that bear on it are still to finish. They die with the gateway.
    #[default]
    Unsettled,
    /// Those audits have ended, so it stays `audited` through a crash.
    Settled,
    /// Sampling was not live, or an audit that it was due can no longer be made.
    Unverified,
    /// Every hop was recomputed, and passed, so it needs no sampling.
    Checked,
    /// A hop failed, or both holders of a tensor withheld it.
    Tainted,
}

/// What a receipt says. Those from `Checked` on need no word from the answer's own gateway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    /// Sampling was not live, or nobody can now say that it was.
    #[default]
    Unverified,
    /// It came back under live secret sampling.
    Audited,
    /// Every hop was recomputed, and passed.
    Checked,
    /// It is older than the retention window, and no verdict taints it.
    Expired,
    /// A hop failed, or a verdict on somebody on its route taints it.
    Tainted,
}

/// How a full check stands that has not ended in a mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Check {
    /// An auditor is at it.
    Running,
    /// It came to nothing.
    Failed(CheckError),
}

/// An answer's row in the book, or a part of it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    /// What its receipt id holds.
    pub stub: Option<Stub>,
    /// Who served it beside its first route, in the order in which they joined.
    pub later: Vec<Holder>,
    /// The stops that its volunteers had behind them as they joined it.
    pub after_stops: Vec<Stop>,
    /// Once it has been shown as `checked`, its gateway's signature on that. Only the ledger's copy counts.
    pub passed: Vec<PassedCheck>,
    /// Once this is known, so are all who served it.
    pub ended_ms: Option<u64>,
    /// What audits say of it.
    pub trust: Trust,
    /// Only format 1 used this byte.
    pub unused_flag: bool,
    /// It has turned `unverified` since a disk could vouch for it, and that is news.
    pub is_doubted: bool,
    /// Only format 1 used this byte.
    pub unused_trust: Trust,
    /// Whether every hop of it was in `exact`.
    pub is_exact: bool,
    /// Whether the gateway computed some or all of it.
    pub by_gateway: bool,
    /// Its latest full check. Alone of all fields this is replaced, so the later copy is merged last.
    pub check: Option<Check>,
    /// It was made again, and its user never saw it.
    pub is_withdrawn: bool,
}

impl Answer {
    /// Adds what `other` knows of the same answer.
    pub fn merge(&mut self, other: &Self) {
        self.stub = self.stub.or(other.stub);
        self.ended_ms = self.ended_ms.or(other.ended_ms);
        self.trust = self.trust.max(other.trust);
        self.is_doubted |= other.is_doubted;
        self.is_exact |= other.is_exact;
        self.by_gateway |= other.by_gateway;
        self.check = other.check.or(self.check);
        self.is_withdrawn |= other.is_withdrawn;
        unite(&mut self.later, &other.later);
        unite(&mut self.after_stops, &other.after_stops);
        PassedCheck::unite(&mut self.passed, &other.passed);
    }

    /// Whether it has what no receipt id holds, and nobody could work out again: a taint, a doubt, a later
    /// route or a passed check.
    pub fn has_news(&self) -> bool {
        !Self::default().has_news_of(self)
    }

    /// Whether it has all such news that `other` has.
    pub fn has_news_of(&self, other: &Self) -> bool {
        (self.trust == Trust::Tainted || other.trust != Trust::Tainted)
            && (self.is_doubted || !other.is_doubted)
            && PassedCheck::lacking(&self.passed, &other.passed).next().is_none()
            && other.later.iter().all(|name| self.later.contains(name))
    }

    /// What another node keeps of it. That vouches for nothing.
    pub fn to_copy(&self) -> Self {
        let Self { stub, later, passed, ended_ms, is_doubted, trust, .. } = self.clone();
        Self {
            stub,
            later,
            passed,
            ended_ms,
            ..Self::bad_news(trust == Trust::Tainted, is_doubted)
        }
    }

    /// With no more than that.
    pub fn bad_news(is_tainted: bool, is_doubted: bool) -> Self {
        let trust = match (is_tainted, is_doubted) {
            (true, _) => Trust::Tainted,
            (false, true) => Trust::Unverified,
            (false, false) => Trust::Unsettled,
        };
        Self { trust, is_doubted, ..Self::default() }
    }

    /// Whether it was still being given when this was known.
    pub fn is_open(&self) -> bool {
        self.stub.is_some() && self.ended_ms.is_none()
    }

    /// What it reads as, verdicts and age aside. `is_live` if the gateway has not restarted since.
    pub fn status(&self, is_live: bool) -> Status {
        match self.trust {
            Trust::Tainted => Status::Tainted,
            _ if self.ended_ms.is_none() => Status::Unverified,
            Trust::Checked => Status::Checked,
            Trust::Settled => Status::Audited,
            Trust::Unsettled if is_live => Status::Audited,
            Trust::Unsettled | Trust::Unverified => Status::Unverified,
        }
    }
}

fn unite<T: Copy + PartialEq>(own: &mut Vec<T>, more: &[T]) {
    for item in more {
        if !own.contains(item) {
            own.push(*item);
        }
    }
}
