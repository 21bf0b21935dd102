//! "What should I redo?": the look-ups of many receipts in one call.
//!
//! Invariants:
//! - Each label is one that a single look-up would give. An id that gets none fails only its own entry, unless the
//!   ledger has no majority.
//! - A user has one such call under way, so that it cannot crowd out others' look-ups.

use std::{sync::Arc, time::Duration};

use axum::{
    Json, Router,
    body::{Body, to_bytes},
    http::{HeaderMap, StatusCode, header::RETRY_AFTER},
    response::{IntoResponse, Response},
    routing::post,
};
use futures::future::join_all;
use hearthmesh_host::{http::Problem, operator::Rights};
use hearthmesh_trust::{Label, Reading, Receipt, label};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{task::spawn_blocking, time::timeout};

use super::{
    admission::Meter,
    look_up::{Obstacle, Unsure},
    one_by_one::OneByOne,
    receipts::read_id,
    shown::signed,
    state::{Api, Shared},
};

const IDS_MAX: usize = 1_000;
const BODY_BYTES_MAX: usize = 1 << 20;
const BODY_WAIT_MAX: Duration = Duration::from_secs(20);

#[derive(Deserialize)]
struct Asked {
    ids: Vec<String>,
}

/// None if no answer of the caller's has the id.
type Found = Option<(Receipt, Result<Reading, Unsure>)>;

pub fn routes() -> Router<Arc<Api>> {
    let lines = Arc::<OneByOne>::default();
    let call = async move |api: Shared, headers: HeaderMap, body| {
        look_up(api.0, &lines, &headers, body).await
    };
    Router::new().route("/v1/receipts", post(call))
}

async fn look_up(
    api: Arc<Api>,
    lines: &OneByOne,
    headers: &HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    let grant = api.caller(headers)?;
    let user = grant.user_id();
    api.admission.pace(Meter::Lookups, user, grant.requests_per_s)?;
    let place = lines.enter(user, "look-ups").await?;
    let ids = read_ids(body).await?;
    // Only the ledger can say that there is no later secret, and it need not be asked for each id.
    let strangers = ids.iter().filter(|it| api.book.key.decrypt(it).is_none());
    if let Some(longest) = strangers.max_by_key(|it| it.len()) {
        _ = read_id(&api, longest).await;
    }
    let is_own = |it: &Receipt| it.user == user.0 || grant.rights == Rights::Operator;
    let found: Vec<Found> = join_all(ids.iter().map(async |id| {
        let receipt = api.book.key.decrypt(id).filter(is_own)?;
        Some((receipt, api.peers.look_ups.look_up(&receipt).await))
    }))
    .await;
    let write = move || {
        let _place = place;
        respond(&api, &ids, &found)
    };
    Ok(spawn_blocking(write).await.expect("a panic ends the process"))
}

async fn read_ids(body: Body) -> Result<Vec<String>, Problem> {
    let late = |_| Problem::new(StatusCode::REQUEST_TIMEOUT, "the body took too long to come");
    let body = timeout(BODY_WAIT_MAX, to_bytes(body, BODY_BYTES_MAX)).await.map_err(late)?;
    let body = body.map_err(|_| {
        let why = format!("the body may have {BODY_BYTES_MAX} bytes, and {IDS_MAX} ids");
        Problem::new(StatusCode::PAYLOAD_TOO_LARGE, why)
    })?;
    // Windows' tools begin a file with a byte order mark.
    let json = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body);
    let Asked { ids } = serde_json::from_slice(json).map_err(|why| {
        let why = why.to_string();
        Problem::bad_request(format!(r#"the body must be {{"ids": ["RECEIPT", ...]}}: {why:.200}"#))
    })?;
    if ids.len() > IDS_MAX {
        let why = format!("give at most {IDS_MAX} `ids` at a time, not {}", ids.len());
        return Err(Problem::bad_request(why));
    }
    Ok(ids.iter().map(|it| it.trim().to_owned()).collect())
}

fn respond(api: &Api, ids: &[String], found: &[Found]) -> Response {
    let is_cut_off = |it: &Found| match it {
        Some((_, reading)) => reading.as_ref().is_err_and(|it| it.cause == Obstacle::NoMajority),
        None => !api.core.has_lease(),
    };
    if !found.iter().any(is_cut_off) {
        let entries = ids.iter().zip(found).map(|(id, found)| entry(api, id, found));
        return Json(json!({ "receipts": Value::from_iter(entries) })).into_response();
    }
    let is_tainted = |found: &Found| match found {
        Some((receipt, Ok(reading))) => label(receipt, reading) == Label::Tainted,
        Some((_, Err(unsure))) => unsure.is_tainted,
        None => false,
    };
    let tainted =
        Vec::from_iter(ids.iter().zip(found).filter(|it| is_tainted(it.1)).map(|it| it.0));
    let unsure = Unsure { cause: Obstacle::NoMajority, is_tainted: !tainted.is_empty() };
    let mut body = refusal(unsure, "the answers in `tainted`");
    if unsure.is_tainted {
        body["tainted"] = json!(tainted);
    }
    (StatusCode::SERVICE_UNAVAILABLE, [(RETRY_AFTER, 1)], Json(body)).into_response()
}

fn entry(api: &Api, id: &str, found: &Found) -> Value {
    let mut entry = match found {
        Some((receipt, Ok(reading))) => return signed(api, receipt, reading),
        Some((_, Err(unsure))) => refusal(*unsure, "this answer"),
        None => json!({ "error": "no answer of yours has this receipt; paste all of it" }),
    };
    entry["receipt"] = id.into();
    entry
}

fn refusal(Unsure { cause, is_tainted }: Unsure, what: &str) -> Value {
    match is_tainted {
        true => {
            let error = format!(
                "Do not trust {what}: a taint is known. No label can be shown yet, since {cause}"
            );
            json!({ "error": error, "warning": Label::Tainted })
        }
        false => {
            json!({ "error": format!("{cause}; rely on no answer that has no label, and ask again") })
        }
    }
}
