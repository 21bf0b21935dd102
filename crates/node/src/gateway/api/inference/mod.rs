//! The Open Inference Protocol (KServe v2), with its binary tensor extension.

mod numbers;
// Public only for the fuzzer.
#[doc(hidden)]
pub mod request;
mod response;

use std::{sync::Arc, time::Instant};

use axum::{
    Json, Router,
    extract::Request,
    http::HeaderName,
    response::{IntoResponse, Response},
    routing::{get, post},
};
use serde_json::{Value, json};

use super::{Api, Caller, EXACT_PRICE, InferError, RECEIPT, Shared, body};
use crate::http::{Excess, Monitored, Problem, keep_open};

const MODEL: &str = "hearthmesh";
const VERSION: &str = "1";
/// How much of a body is JSON; a tensor's bytes follow.
const JSON_LENGTH: HeaderName = HeaderName::from_static("inference-header-content-length");

pub fn routes() -> Router<Arc<Api>> {
    let mut routes = Router::new()
        .route("/v2", get(server_metadata))
        .route("/v2/", get(server_metadata))
        .route("/v2/health/live", get(async || Json(json!({ "live": true }))))
        .route("/v2/health/ready", get(ready));
    for model in [format!("/v2/models/{MODEL}"), format!("/v2/models/{MODEL}/versions/{VERSION}")] {
        routes = routes
            .route(&model, get(model_metadata))
            .route(&format!("{model}/ready"), get(ready))
            .route(&format!("{model}/infer"), post(infer));
    }
    routes.route("/v2/models/{*other}", axum::routing::any(no_such_model))
}

async fn infer(api: Shared, request: Request) -> Result<Response, Problem> {
    answer(&api, request).await.inspect_err(|problem| api.tally.refused(problem.status))
}

async fn answer(api: &Api, request: Request) -> Result<Response, Problem> {
    let (head, body) = request.into_parts();
    if head.extensions.get::<Excess>().is_some() {
        body::discard(body).await;
        return Err(Problem::unavailable(InferError::Overloaded));
    }
    if api.node.model.language().is_some() {
        body::discard(body).await;
        return Err(Problem::not_found(
            "this pool serves a language model: POST /v1/chat/completions",
        ));
    }
    let grant = api.caller(&head.headers)?;
    let user = grant.user_id();
    api.limits.requests.pace(&grant, user)?;

    let shape = request::Shape { max_rows: api.pool().max_rows, width: api.pool().width };
    let upload = api.limits.upload(user);
    let body = body::read(&head.headers, body, shape.max_body_bytes(), upload).await?;
    let json_length = head.headers.get(JSON_LENGTH).map(|value| value.as_bytes());
    let (input, form) = request::decode(body, json_length, shape).map_err(Problem::bad_request)?;
    // The head pins the connection's read buffer, which the wait for the pool has no use for.
    drop(head);

    let started = Instant::now();
    let work = input.rows() * if form.exact { EXACT_PRICE } else { 1 };
    let (share, pipelines) = (work as f64 / shape.max_rows as f64, api.core.roster().pipelines());
    let _claim = api.windows.claim(user, share, pipelines).await.map_err(Problem::unavailable)?;
    let caller = Caller { user, exact: form.exact, streams: false };
    let answer = keep_open(api.core.infer(caller, input)).await.map_err(Problem::unavailable)?;
    api.tally.answered(answer.served.audited, started.elapsed());
    Ok(([(RECEIPT, &answer.served.entry.receipt)], response::encode(&answer, &form))
        .into_response())
}

async fn ready(api: Shared) -> Result<Json<Value>, Problem> {
    match api.trouble() {
        None => Ok(Json(json!({ "name": MODEL, "ready": true }))),
        Some(trouble) => Err(Problem::unavailable(trouble)),
    }
}

async fn server_metadata() -> Json<Value> {
    let version = env!("CARGO_PKG_VERSION");
    Json(json!({ "name": "hearthmesh", "version": version, "extensions": ["binary_tensor_data"] }))
}

async fn model_metadata(api: Shared) -> Json<Value> {
    let tensor =
        |name| json!({ "name": name, "datatype": "FP32", "shape": [-1, api.pool().width] });
    Json(json!({
        "name": MODEL,
        "versions": [VERSION],
        "platform": "hearthmesh",
        "inputs": [tensor("x")],
        "outputs": [tensor("y")],
    }))
}

async fn no_such_model() -> Problem {
    Problem::not_found(format_args!(
        "the one model here is `{MODEL}`, version {VERSION}: POST /v2/models/{MODEL}/infer"
    ))
}
