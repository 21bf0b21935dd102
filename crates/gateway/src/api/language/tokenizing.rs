//! vLLM's calls for a client that has no tokenizer of its own. Its user pays for the time that they take.

use std::time::Instant;

use axum::{
    Json, Router,
    extract::{Request, State},
    http::HeaderMap,
    response::{IntoResponse, Response},
    routing::{get, post},
};
use bytes::Bytes;
use hearthmesh_dialects::{
    BODY_BYTES, Extent,
    tokens::{self, Call},
};
use hearthmesh_host::http::{Problem, hold_until_read};
use serde_json::{Value, json};

use super::{Service, check_model, prepare::in_tokens, reply};
use crate::api::{
    admission::{Meter, Slot, Turn},
    state::MODEL,
};

pub(super) const PATHS: [&str; 3] = ["/tokenize", "/detokenize", "/tokenizer_info"];
/// So many count as one request. An evaluation makes one for each of its texts, and does not wait after a 429.
const CALLS_A_REQUEST: u32 = 100;

pub(super) fn routes() -> Router<Service> {
    let [tokenize, detokenize, info] = PATHS;
    let route = |path, call| {
        post(async move |this: State<Service>, request| {
            reply(path, this.convert(call, request).await)
        })
    };
    let describe = async move |this: State<Service>, headers: HeaderMap| {
        reply(info, this.tokenizer_info(&headers).map(Json))
    };
    Router::new()
        .route(tokenize, route(tokenize, Call::Tokenize))
        .route(detokenize, route(detokenize, Call::Detokenize))
        .route(info, get(describe))
}

impl Service {
    async fn convert(&self, call: Call, request: Request) -> Result<Response, Problem> {
        let convert = async move |this: Self, slot: Slot, _turn: Turn, body: Bytes| {
            let context = this.completions.context;
            let converting = this.completions.aside(move |model| {
                let began = Instant::now();
                let response = (|| {
                    // That allows for two values a token.
                    Extent::default().and(&body).check("the body", tokens::most(context) / 2)?;
                    let (name, response) = call.answer(&body, &model.text, context)?;
                    check_model(model, name.as_deref().unwrap_or(MODEL))?;
                    Ok(Json(response).into_response())
                })();
                (response, began.elapsed())
            });
            let (response, took) = converting.await;
            slot.settle(0, in_tokens(took));
            response.map(|it| hold_until_read(it, slot))
        };
        let received = self.api.receive_light(request, BODY_BYTES, CALLS_A_REQUEST).await?;
        self.in_turn(received, convert).await
    }

    fn tokenizer_info(&self, headers: &HeaderMap) -> Result<Value, Problem> {
        let grant = self.api.caller(headers)?;
        self.api.admission.pace(Meter::Lookups, grant.user_id(), grant.requests_per_s)?;
        let mut info = json!(self.completions.model.text.config());
        info["tokenizer_class"] = "PreTrainedTokenizerFast".into();
        info["model_max_length"] = self.completions.context.into();
        Ok(info)
    }
}
