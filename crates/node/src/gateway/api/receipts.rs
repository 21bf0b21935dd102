//! What a user can learn about their own answers.

use std::{sync::Arc, time::Duration};

use axum::{
    Json, Router,
    http::{HeaderMap, StatusCode},
    routing::{get, post},
};
use hearthmesh_dispatch::CheckError;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{
    admission::{FULL_CHECKS, LISTS, Meter},
    peers::{ANSWERS_PER_LIST, CheckRefusal, Question, View},
    state::{Api, BY_GATEWAY, Shared},
};
use crate::{
    gateway::answers::{Check, Known, Status, Stub},
    http::{Path, Problem, Query},
    operator::Rights,
};

const CHECK_POLL: Duration = Duration::from_millis(25);

pub fn routes() -> Router<Arc<Api>> {
    Router::new()
        .route("/v1/receipts/{id}", get(receipt))
        .route("/v1/receipts/{id}/check", post(check_in_full))
        .route("/v1/tainted", get(tainted))
}

async fn receipt(
    api: Shared,
    id: Path<String>,
    headers: HeaderMap,
) -> Result<Json<Value>, Problem> {
    let stub = own_stub(&api, &id.0, &headers)?;
    let view = api.peers.status(stub).await.ok_or_else(|| silent(&stub))?;
    Ok(Json(describe(&api, &stub, &view)))
}

/// Accepts the wish; the receipt turns `checked` or `tainted` once an auditor is done, or says why not.
async fn check_in_full(
    api: Shared,
    id: Path<String>,
    headers: HeaderMap,
) -> Result<(StatusCode, Json<Value>), Problem> {
    let stub = own_stub(&api, &id.0, &headers)?;
    let mut view = api.peers.status(stub).await.ok_or_else(|| silent(&stub))?;
    view.value.check = Some(Check::Running);
    let body = Json(describe(&api, &stub, &view));
    if matches!(view.value.status, Status::Checked | Status::Tainted) {
        return Ok((StatusCode::OK, body));
    }
    match api.peers.ask(stub.gateway, Question::Check(stub)).await.ok_or_else(|| silent(&stub))? {
        Ok(()) => Ok((StatusCode::ACCEPTED, body)),
        Err(CheckRefusal::OverQuota) => Err(Problem::too_many(format!(
            "your quota of full checks is spent; it grows by one every {} s, up to {}",
            FULL_CHECKS.every.as_secs(),
            FULL_CHECKS.burst,
        ))),
        Err(CheckRefusal::Core(why @ CheckError::TooOld)) => {
            Err(Problem::new(StatusCode::GONE, why))
        }
        Err(CheckRefusal::Core(why)) => Err(Problem::unavailable(why)),
    }
}

/// Checks an answer that this gateway has just given, and gives its receipt's `check`. The
/// caller charges for that.
pub(super) async fn await_check(api: &Arc<Api>, stub: Stub) -> Value {
    if let Err(why) = api.core.check_in_full(stub.serial).await {
        api.book.note_check(stub.serial, Check::Failed(why));
    }
    while api.book.progress(&stub).1 == Some(Check::Running) {
        sleep(CHECK_POLL).await;
    }
    // The ledger may hold a verdict that this gateway has yet to hear of.
    let view = api.peers.status(stub).await;
    view.map_or_else(
        || failure(CheckError::Unsaved),
        |view| describe(api, &stub, &view)["check"].take(),
    )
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
) -> Result<Json<Value>, Problem> {
    let user = api.caller(&headers)?.user_id();
    if api.admission.spend(user, LISTS, 1).is_err() {
        return Err(Problem::too_many("ask for this list at most once a second"));
    }
    let question = Question::Tainted(user, from_ms);
    let lists = api.peers.ask_all::<View<(Vec<(Stub, Known)>, u64)>>(question).await;
    let complete_from_ms = lists.iter().try_fold(0, |latest_ms: u64, list| {
        list.as_ref()
            .filter(|it| it.current && it.value.1 < u64::MAX)
            .map(|it| latest_ms.max(it.value.1))
    });
    // A gateway that was added since this one's start has not been asked.
    let are_all = api.peers.keyring.pool().gateways.len() <= lists.len();
    let complete_from_ms = complete_from_ms.filter(|_| are_all);
    let each = |View { value: (list, _), current }: View<(Vec<_>, _)>| {
        list.into_iter().map(move |(stub, value)| (stub, View { value, current }))
    };
    let mut stubs: Vec<(Stub, View<Known>)> = lists.into_iter().flatten().flat_map(each).collect();
    stubs.sort_by_key(|(stub, _)| stub.time_ms());

    // A list ends between two milliseconds, so that the next neither repeats nor skips an answer.
    let next_from_ms =
        stubs.get(ANSWERS_PER_LIST).map(|(stub, _)| stub.time_ms().max(from_ms.saturating_add(1)));
    stubs.retain(|(stub, _)| next_from_ms.is_none_or(|next_ms| stub.time_ms() < next_ms));
    let answers = stubs.iter().map(|(stub, view)| describe(&api, stub, view));
    Ok(Json(json!({
        "answers": answers.collect::<Vec<_>>(),
        "next_from_ms": next_from_ms,
        "complete": complete_from_ms.is_some_and(|whole_ms| whole_ms <= from_ms),
        "complete_from_ms": complete_from_ms,
        "retention_s": api.book.retention.as_secs(),
    })))
}

/// Another user's receipt gets the same refusal as one that never existed.
fn own_stub(api: &Api, id: &str, headers: &HeaderMap) -> Result<Stub, Problem> {
    let grant = api.caller(headers)?;
    let user = grant.user_id();
    api.admission.pace(Meter::Lookups, user, grant.requests_per_s)?;
    let stub = api
        .book
        .key
        .decrypt(id)
        .filter(|stub| stub.user == user || grant.rights == Rights::Operator);
    stub.ok_or_else(|| Problem::not_found("no answer of yours has this receipt; paste all of it"))
}

fn silent(stub: &Stub) -> Problem {
    Problem::unavailable(format!(
        "gateway {} gave this answer and cannot be reached, or cannot yet be sure of it; do not \
         rely on the answer for now",
        stub.gateway,
    ))
}

fn failure(why: CheckError) -> Value {
    json!({ "state": "failed", "reason": why.to_string() })
}

fn describe(api: &Api, stub: &Stub, view: &View<Known>) -> Value {
    let route = view.value.route(stub);
    let check = match view.value.check {
        _ if matches!(view.value.status, Status::Checked | Status::Tainted) => None,
        None => None,
        Some(Check::Running) => Some(json!({ "state": "running" })),
        Some(Check::Failed(why)) => Some(failure(why)),
    };
    let flagged = route.iter().filter(|it| !api.book.flags_of(&[**it]).is_empty());
    let flagged = Vec::from_iter(flagged.map(|it| it.name));
    json!({
        "receipt": api.book.key.encrypt(stub),
        "status": view.value.status,
        "exact": view.value.exact,
        "check": check,
        "current": view.current,
        "time_ms": stub.time_ms(),
        "route": Vec::from_iter(route.iter().map(|it| it.name)),
        "served_by": view.value.by_gateway.then_some(BY_GATEWAY),
        "route_complete": view.value.route_complete,
        "flagged": flagged,
        "retention_s": api.book.retention.as_secs(),
    })
}
