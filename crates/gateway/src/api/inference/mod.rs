//! The Open Inference Protocol (KServe v2), with its binary tensor extension.

mod numbers;
// Public only for the fuzzer.
#[doc(hidden)]
pub mod request;

use std::{io::Write, sync::Arc, time::Instant};

use axum::{
    Json, Router,
    extract::Request,
    http::{HeaderName, HeaderValue, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
    routing::{any, get, post},
};
use hearthmesh_dialects::RECEIPT;
use hearthmesh_host::http::{Monitored, Problem, hold_until_read, keep_open};
use hearthmesh_model::Tensor;
use serde_json::{Value, json};

use self::request::{Form, Shape};
use super::{
    admission::{LARGEST_WORK, Needs, Resource},
    state::{About, Api, EXACT_PRICE, MODEL, Shared},
};
use crate::served::Caller;

const VERSION: &str = "1";
/// How much of a body is JSON; a tensor's bytes follow.
const JSON_LENGTH: HeaderName = HeaderName::from_static("inference-header-content-length");
const ENVELOPE_BYTES: usize = 512;
/// As in `-0.012345678,`; the buffer grows if that is too few.
const BYTES_A_NUMBER: usize = 13;

pub fn routes() -> Router<Arc<Api>> {
    let version = env!("CARGO_PKG_VERSION");
    let server =
        Json(json!({ "name": MODEL, "version": version, "extensions": ["binary_tensor_data"] }));
    let infer = async |api: Shared, request: Request| {
        infer(&api, request).await.inspect_err(|problem| api.tally.refused(problem))
    };
    let mut routes = Router::new()
        .route("/v2", get(server.clone()))
        .route("/v2/", get(server))
        .route("/v2/health/live", get(Json(json!({ "live": true }))))
        .route("/v2/health/ready", get(ready));
    for model in [format!("/v2/models/{MODEL}"), format!("/v2/models/{MODEL}/versions/{VERSION}")] {
        routes = routes
            .route(&model, get(model_metadata))
            .route(&format!("{model}/ready"), get(ready))
            .route(&format!("{model}/infer"), post(infer));
    }
    let why = "the one model here is `hearthmesh`, version 1: POST /v2/models/hearthmesh/infer";
    routes.route("/v2/models/{*other}", any(Problem::not_found(why)))
}

async fn infer(api: &Api, request: Request) -> Result<Response, Problem> {
    if api.node.model.language().is_some() {
        let why = "this pool serves a language model: POST /v1/chat/completions";
        return Err(Problem::not_found(why));
    }
    let shape = Shape { max_rows: api.node.pool.max_rows, width: api.node.pool.width };
    // Copied, since a header pins the connection's read buffer.
    let json_length = request.headers().get(JSON_LENGTH).map(|value| value.as_bytes().to_vec());
    let (slot, body) = api.receive(request, shape.max_body_bytes()).await?;
    let decoded = request::decode(body, json_length.as_deref(), shape);
    let (input, form) = decoded.map_err(Problem::bad_request)?;

    let (started, bytes) = (Instant::now(), input.bytes().len());
    // Later stages enlarge a tiny row, and with it what an honest `fp16` hop has lost of it.
    let exact = form.exact || input.unpack().has_tiny_row();
    let rows = input.rows() * if exact { EXACT_PRICE } else { 1 };
    let work = (rows * LARGEST_WORK / shape.max_rows).clamp(1, LARGEST_WORK);
    let answer = [(Resource::AnswerBytes, bytes / size_of::<f32>() * BYTES_A_NUMBER)];
    let needs = Needs { work, rows: None, input_bytes: bytes };
    slot.start(&slot.turn(bytes).await?, &answer, (1, needs)).await?;
    let caller = Caller {
        is_private: false,
        user: slot.user,
        exact,
        streams: false,
        check: false,
        cache_key: 0,
        declared: None,
        asked: None,
    };
    let (output, served) = keep_open(api.core.infer(caller, input)).await?;
    let about = About::of(api, &served).await;
    api.tally.answered(api.book.peek(&served.entry.receipt), started.elapsed());
    slot.release(&Resource::OF_SESSIONS);
    Ok(hold_until_read(encode(&output, &about, &form).map_err(Problem::unavailable)?, slot))
}

/// Written in pieces, since a tree of JSON values would cost more than all the rest of the call.
fn encode(output: &Tensor, about: &About<'_>, form: &Form) -> std::io::Result<Response> {
    let output = output.unpack();
    let (rows, width, values) = (output.rows(), output.width(), output.values());
    let bytes_each = if form.binary { size_of::<f32>() } else { BYTES_A_NUMBER };
    let mut body = Vec::with_capacity(ENVELOPE_BYTES + values.len() * bytes_each);

    write!(body, r#"{{"model_name":"{MODEL}","model_version":"{VERSION}","parameters":"#)?;
    serde_json::to_writer(&mut body, about)?;
    if let Some(id) = &form.id {
        write!(body, r#","id":{}"#, json!(id))?;
    }
    write!(body, r#","outputs":[{{"name":"y","datatype":"FP32","shape":[{rows},{width}],"#)?;
    let receipt = [(RECEIPT, about.receipt)];
    if form.binary {
        write!(body, r#""parameters":{{"binary_data_size":{}}}}}]}}"#, size_of_val(values))?;
        let json_length = [(JSON_LENGTH, HeaderValue::from(body.len()))];
        body.extend(values.iter().flat_map(|value| value.to_le_bytes()));
        return Ok((receipt, json_length, body).into_response());
    }
    write!(body, r#""data":"#)?;
    serde_json::to_writer(&mut body, values)?;
    write!(body, "}}]}}")?;
    Ok((receipt, [(CONTENT_TYPE, "application/json")], body).into_response())
}

async fn ready(api: Shared) -> Result<Json<Value>, Problem> {
    match api.trouble() {
        None => Ok(Json(json!({ "name": MODEL, "ready": true }))),
        Some(trouble) => Err(Problem::unavailable(trouble)),
    }
}

async fn model_metadata(api: Shared) -> Json<Value> {
    let [x, y] = ["x", "y"].map(
        |name| json!([{ "name": name, "datatype": "FP32", "shape": [-1, api.node.pool.width] }]),
    );
    Json(
        json!({ "name": MODEL, "versions": [VERSION], "platform": MODEL, "inputs": x, "outputs": y }),
    )
}
