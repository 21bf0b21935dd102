//! What a user can learn about their own answers.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Json, Router,
    http::{
        HeaderMap, StatusCode,
        header::{ACCEPT, RETRY_AFTER},
    },
    response::{IntoResponse, Response},
    routing::{get, post},
};
use hearthmesh_dispatch::CheckError;
use hearthmesh_host::{
    Trusted,
    http::{Path, Problem, Query},
    operator::Rights,
};
use hearthmesh_trust::{Check, Label, Receipt, label};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{
    admission::{FULL_CHECKS, LISTS, Meter},
    look_up::{Listed, Obstacle, TRY_AGAIN_AFTER, Unsure},
    peers::{CheckRefusal, Question},
    shown::{Page, describe, failure, signed},
    state::{Api, Shared},
    taint_stream,
};
use crate::{answers::KEPT_FOR, editions};

const CHECK_POLL: Duration = Duration::from_millis(25);

pub fn routes() -> Router<Arc<Api>> {
    Router::new()
        .route("/v1/receipts/{id}", get(look_up))
        .route("/v1/receipts/{id}/check", post(check_in_full))
        .route("/v1/tainted", get(tainted))
}

/// Why a look-up shows no label.
enum Refusal {
    Plain(Problem),
    /// A 503 that warns of a taint which it cannot show.
    Tainted(Obstacle),
}

impl From<Problem> for Refusal {
    fn from(problem: Problem) -> Self {
        Self::Plain(problem)
    }
}

impl From<Unsure> for Refusal {
    fn from(Unsure { cause, is_tainted }: Unsure) -> Self {
        if is_tainted {
            return Self::Tainted(cause);
        }
        Problem::unavailable(format!("{cause}; do not rely on the answer for now, and ask again"))
            .into()
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        match self {
            Self::Plain(problem) => problem.into_response(),
            Self::Tainted(cause) => {
                let error = format!(
                    "Do not trust this answer: it is known to be tainted. Its receipt cannot be shown yet, since {cause}"
                );
                let body = Json(json!({ "error": error, "warning": Label::Tainted }));
                (StatusCode::SERVICE_UNAVAILABLE, [(RETRY_AFTER, 1)], body).into_response()
            }
        }
    }
}

async fn look_up(
    api: Shared,
    id: Path<String>,
    headers: HeaderMap,
) -> Result<Json<Value>, Refusal> {
    let receipt = own_receipt(&api, &id.0, &headers).await?;
    Ok(Json(signed(&api, &receipt, &api.peers.look_ups.look_up(&receipt).await?)))
}

/// Accepts the wish; the receipt turns `checked` or `tainted` once an auditor is done, or says why not.
async fn check_in_full(
    api: Shared,
    id: Path<String>,
    headers: HeaderMap,
) -> Result<(StatusCode, Json<Value>), Refusal> {
    let receipt = own_receipt(&api, &id.0, &headers).await?;
    let body = match api.peers.look_ups.look_up(&receipt).await {
        Ok(mut reading) => {
            let is_decided = matches!(label(&receipt, &reading), Label::Checked | Label::Tainted);
            reading.row.check = Some(Check { earlier: 0, failure: None });
            let body = signed(&api, &receipt, &reading);
            if is_decided {
                return Ok((StatusCode::OK, Json(body)));
            }
            body
        }
        // Volunteers will not keep its hops until the outage ends, so the check goes ahead, with no label.
        Err(Unsure { cause: Obstacle::NoMajority, is_tainted: false }) => {
            json!({ "receipt": id.0, "check": { "state": "running" } })
        }
        Err(unsure) => return Err(unsure.into()),
    };
    let silence = || {
        Problem::unavailable(
            "only the gateway that gave this answer can check it, and it cannot be reached",
        )
    };
    let refusal = match api
        .peers
        .ask(receipt.gateway, Question::Check(receipt.into()))
        .await
        .ok_or_else(silence)?
    {
        Ok(()) => return Ok((StatusCode::ACCEPTED, Json(body))),
        Err(CheckRefusal::OverQuota) => Problem::too_many(format!(
            "your quota of full checks is spent; it grows by one every {} s, up to {}",
            FULL_CHECKS.every.as_secs(),
            FULL_CHECKS.burst,
        )),
        Err(CheckRefusal::Core(why @ CheckError::TooOld)) => Problem::new(StatusCode::GONE, why),
        Err(CheckRefusal::Core(why)) => Problem::unavailable(why),
    };
    Err(refusal.into())
}

/// Checks an answer that this gateway has just given, and gives its receipt's `check`. The
/// caller charges for that. One that `is_private` was checked as it was made.
pub(super) async fn await_check(api: &Arc<Api>, receipt: Receipt, is_private: bool) -> Value {
    if !is_private {
        _ = api.core.check_in_full(receipt.id.number);
    }
    let check = || api.book.with(|book, _| book.row(receipt.id).check);
    while check().is_some_and(|it| it.failure.is_none()) {
        sleep(CHECK_POLL).await;
    }
    // This commits what the check has found, and brings any verdict that this gateway has yet to hear of.
    match api.peers.look_ups.look_up(&receipt).await {
        Ok(reading) => describe(api, &receipt, &reading)["check"].take(),
        Err(Unsure { is_tainted: true, .. }) => Value::Null,
        Err(_) => failure(check().and_then(|it| it.failure).unwrap_or(CheckError::Unsaved)),
    }
}

#[derive(Deserialize)]
struct Window {
    #[serde(default)]
    from_ms: u64,
}

async fn tainted(
    api: Shared,
    Query(Window { from_ms }): Query<Window>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let user = api.caller(&headers)?.user_id();
    if api.admission.spend(user, LISTS, 1).is_err() {
        return Err(Problem::too_many("ask for this list at most once a second"));
    }
    let mut accepted = headers.get_all(ACCEPT).iter().filter_map(|it| it.to_str().ok());
    if accepted.any(|it| it.to_ascii_lowercase().contains("text/event-stream")) {
        return Ok(taint_stream::open(api.0.clone(), headers, user, from_ms));
    }
    let Page { answers, next_from_ms, complete_from_ms, .. } =
        Page::read(&api, user, from_ms).await;
    let answers = answers.iter().map(|Listed { receipt, reading, is_committed }| {
        let mut answer = describe(&api, receipt, reading);
        answer["current"] = json!(is_committed);
        answer
    });
    Ok(Json(json!({
        "answers": answers.collect::<Vec<_>>(),
        "next_from_ms": next_from_ms,
        "complete": complete_from_ms.is_some_and(|whole_ms| whole_ms <= from_ms),
        "complete_from_ms": complete_from_ms,
        "retention_s": api.book.retention.max(KEPT_FOR).as_secs(),
    }))
    .into_response())
}

/// No receipt's id is shorter.
const ID_CHARS_MIN: usize = 40;

/// The receipt, if this pool made `id`. Fails if another gateway may have, with a secret that this one lacks.
pub(super) async fn read_id(api: &Api, id: &str) -> Result<Option<Receipt>, Problem> {
    let receipt = api.book.key.decrypt(id);
    if receipt.is_some() || id.len() < ID_CHARS_MIN {
        return Ok(receipt);
    }
    let Trusted { keyring, identity, .. } = &api.node;
    let (key, asked) = (identity.public_key(), Instant::now());
    while !(api.core.has_lease() && editions::catch_up(&api.core, keyring, key).await) {
        if !api.feed.may_be_an_election(asked) {
            return Err(Problem::unavailable(
                "this receipt is unknown here, and no majority of verifiers can be reached",
            ));
        }
        sleep(TRY_AGAIN_AFTER).await;
    }
    Ok(api.book.key.decrypt(id))
}

/// Another user's receipt gets the same refusal as one that never existed.
async fn own_receipt(api: &Api, id: &str, headers: &HeaderMap) -> Result<Receipt, Problem> {
    let grant = api.caller(headers)?;
    let user = grant.user_id();
    api.admission.pace(Meter::Lookups, user, grant.requests_per_s)?;
    let receipt = read_id(api, id).await?;
    let receipt =
        receipt.filter(|receipt| receipt.user == user.0 || grant.rights == Rights::Operator);
    receipt
        .ok_or_else(|| Problem::not_found("no answer of yours has this receipt; paste all of it"))
}
