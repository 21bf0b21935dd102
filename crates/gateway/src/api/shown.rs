//! Receipts and lists of them, as look-ups and streams show them.

use std::cmp::Reverse;

use hearthmesh_dispatch::CheckError;
use hearthmesh_host::{date_ms, operator::UserId};
use hearthmesh_protocol::Holder;
use hearthmesh_trust::{Fact, Label, Reading, Receipt, label};
use serde_json::{Value, json};

use super::{
    look_up::{List, Listed},
    peers::{ANSWERS_PER_LIST, Question},
    state::{Api, BY_GATEWAY},
};
use crate::signed_receipt;

/// Some of a user's tainted answers.
pub(super) struct Page {
    /// Oldest first.
    pub answers: Vec<Listed>,
    /// Where the next page begins, if there is one.
    pub next_from_ms: Option<u64>,
    /// None that began from this time on is missing. None if there is no telling.
    pub complete_from_ms: Option<u64>,
}

impl Page {
    /// From all gateways.
    pub async fn read(api: &Api, user: UserId, from_ms: u64) -> Self {
        Self::of(api.peers.ask_all(Question::Tainted(user, from_ms)).await, from_ms)
    }

    /// From what each of some gateways has replied, when asked for its list `from_ms` on.
    pub fn of(lists: Vec<Option<List>>, from_ms: u64) -> Self {
        let current = Vec::from_iter(lists.iter().flatten().filter(|it| it.is_current));
        let are_all = current.len() == lists.len();
        let latest_ms = current.iter().map(|it| it.complete_from_ms).max();
        let complete_from_ms = latest_ms.filter(|it| are_all && *it < u64::MAX);
        let mut answers = Vec::from_iter(lists.into_iter().flatten().flat_map(|it| it.answers));
        // Two gateways have each answer. The one that knows more comes first.
        answers.sort_by_key(|Listed { receipt, reading, is_committed }| {
            (receipt.time_ms, receipt.id, Reverse((*is_committed, label(receipt, reading))))
        });
        answers.dedup_by_key(|it| it.receipt.id);

        // A list ends between two milliseconds, so that the next neither repeats nor skips an answer.
        let first_left_out = answers.get(ANSWERS_PER_LIST);
        let next_from_ms =
            first_left_out.map(|it| it.receipt.time_ms.max(from_ms.saturating_add(1)));
        answers.retain(|it| next_from_ms.is_none_or(|next_ms| it.receipt.time_ms < next_ms));
        Self { answers, next_from_ms, complete_from_ms }
    }
}

pub(super) fn failure(why: CheckError) -> Value {
    json!({ "state": "failed", "reason": why.to_string() })
}

/// A receipt, as a look-up gives it.
pub(super) fn signed(api: &Api, receipt: &Receipt, reading: &Reading) -> Value {
    signed_receipt::sign(describe(api, receipt, reading), &api.node.identity, date_ms())
}

pub(super) fn describe(api: &Api, receipt: &Receipt, reading: &Reading) -> Value {
    let (status, row) = (label(receipt, reading), &reading.row);
    let check = row.check.filter(|_| !matches!(status, Label::Checked | Label::Tainted));
    let check = check.map(|it| it.failure.map_or_else(|| json!({ "state": "running" }), failure));
    let names = |holders: &[Holder]| Vec::from_iter(holders.iter().map(|it| it.name));
    let by_gateway = row.has(Fact::ByGateway) || receipt.first_route.is_empty();
    json!({
        "receipt": api.book.key.encrypt(receipt),
        "status": status,
        "ended": row.is_route_complete() || status == Label::Expired,
        "exact": row.has(Fact::Exact),
        "check": check,
        "current": true,
        "time_ms": receipt.time_ms,
        "route": names(&receipt.route(&row.later)),
        "served_by": by_gateway.then_some(BY_GATEWAY),
        "route_complete": row.is_route_complete(),
        "flagged": names(&reading.flagged),
        "retention_s": api.book.retention.as_secs(),
    })
}

/// Gives the reason in a response's `about`, if its check has passed and yet it is `unverified`. Its
/// label is taken after its check, and the lease may be lacking just then.
pub(super) fn explain_check(about: &mut Value) {
    if about.get("check") == Some(&Value::Null) && about["integrity"] == json!(Label::Unverified) {
        about["check"] = failure(CheckError::Unsaved);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checked_request_that_is_handed_over_unverified_says_why() {
        let explained = |mut about: Value| {
            explain_check(&mut about);
            about.get("check").cloned()
        };
        let lowered = json!({ "integrity": "unverified", "check": null });
        assert_eq!(explained(lowered), Some(failure(CheckError::Unsaved)));

        let own_reason = failure(CheckError::TooOld);
        let failed = json!({ "integrity": "unverified", "check": own_reason });
        assert_eq!(explained(failed), Some(own_reason));
        assert_eq!(explained(json!({ "integrity": "checked", "check": null })), Some(Value::Null));
        assert_eq!(explained(json!({ "integrity": "unverified" })), None);
    }
}
