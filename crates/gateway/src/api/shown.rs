//! Receipts and lists of them, as look-ups and streams show them.

use hearthmesh_dispatch::CheckError;
use hearthmesh_host::{date_ms, operator::UserId};
use serde_json::{Value, json};

use super::{
    peers::{ANSWERS_PER_LIST, List, Question},
    state::{Api, BY_GATEWAY},
};
use crate::{
    answers::{Check, Known, Listed, Status, Stub},
    signed_receipt,
};

/// Some of a user's tainted answers, from all gateways.
pub(super) struct Page {
    /// Oldest first.
    pub answers: Vec<Listed>,
    /// Where the next page begins, if there is one.
    pub next_from_ms: Option<u64>,
    /// None that began from this time on is missing. None if there is no telling.
    pub complete_from_ms: Option<u64>,
    /// How many gave a list that takes in every verdict.
    pub current_gateways: usize,
}

impl Page {
    pub async fn read(api: &Api, user: UserId, from_ms: u64) -> Self {
        let lists = api.peers.ask_all::<List>(Question::Tainted(user, from_ms)).await;
        let current = Vec::from_iter(lists.iter().flatten().filter(|it| it.is_current));
        let current_gateways = current.len();
        // A gateway that was added since this one's start has not been asked.
        let are_all = current_gateways >= api.peers.keyring.pool().gateways.len();
        let latest_ms = current.iter().map(|it| it.complete_from_ms).max();
        let complete_from_ms = latest_ms.filter(|it| are_all && *it < u64::MAX);
        let mut answers = Vec::from_iter(lists.into_iter().flatten().flat_map(|it| it.answers));
        answers.sort_by_key(|it| it.stub.time_ms());

        // A list ends between two milliseconds, so that the next neither repeats nor skips an answer.
        let first_left_out = answers.get(ANSWERS_PER_LIST);
        let next_from_ms =
            first_left_out.map(|it| it.stub.time_ms().max(from_ms.saturating_add(1)));
        answers.retain(|it| next_from_ms.is_none_or(|next_ms| it.stub.time_ms() < next_ms));
        Self { answers, next_from_ms, complete_from_ms, current_gateways }
    }
}

pub(super) fn failure(why: CheckError) -> Value {
    json!({ "state": "failed", "reason": why.to_string() })
}

/// A receipt, as a look-up gives it.
pub(super) fn signed(api: &Api, stub: &Stub, known: &Known) -> Value {
    signed_receipt::sign(describe(api, stub, known), &api.node.identity, date_ms())
}

pub(super) fn describe(api: &Api, stub: &Stub, known: &Known) -> Value {
    let route = known.route(stub);
    let check = match known.check {
        _ if matches!(known.status, Status::Checked | Status::Tainted) => None,
        None => None,
        Some(Check::Running) => Some(json!({ "state": "running" })),
        Some(Check::Failed(why)) => Some(failure(why)),
    };
    let flagged = route.iter().filter(|it| !api.book.flags_of(&[**it]).is_empty());
    let flagged = Vec::from_iter(flagged.map(|it| it.name));
    json!({
        "receipt": api.book.key.encrypt(stub),
        "status": known.status,
        "exact": known.exact,
        "check": check,
        "current": true,
        "time_ms": stub.time_ms(),
        "route": Vec::from_iter(route.iter().map(|it| it.name)),
        "served_by": known.by_gateway.then_some(BY_GATEWAY),
        "route_complete": known.route_complete,
        "flagged": flagged,
        "retention_s": api.book.retention.as_secs(),
    })
}

/// Gives the reason in a response's `about`, if its check has passed and yet it is `unverified`. Its
/// label is taken after its check, and the lease may be lacking just then.
pub(super) fn explain_check(about: &mut Value) {
    if about.get("check") == Some(&Value::Null) && about["integrity"] == json!(Status::Unverified) {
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
