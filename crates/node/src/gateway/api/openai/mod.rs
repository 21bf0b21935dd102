//! OpenAI's API, for a pool that serves a language model.
//!
//! Invariants:
//! - Nothing is sent before the first token, so whatever goes wrong until then is an HTTP error.
//! - A session runs in a task of its own, to its end. Its [`Slot`] is held until both it and its
//!   reader are done, which bounds what slow readers can pile up.

mod quota;
mod refusal;
// Public only for the fuzzer.
#[doc(hidden)]
pub mod request;
mod response;

use std::{convert::Infallible, slice, sync::Arc, time::Instant};

use axum::{
    Json, Router,
    extract::{self, State},
    http::{HeaderMap, header},
    response::{
        IntoResponse, Response, Sse,
        sse::{Event, KeepAlive},
    },
    routing::{any, get, post},
};
use futures::{StreamExt, stream};
use hearthmesh_model::Tensor;
use serde_json::{Value, json};
use tokio::task::JoinHandle;

use self::{
    quota::{Prefill, Quotas, Room, Share, Slot},
    refusal::Refusal,
    request::{Endpoint, Form, Request},
    response::Writer,
};
use super::{
    Api, Caller, EXACT_PRICE, Health, InferError, Path, RECEIPT, body, receipts::await_check,
};
use crate::{
    gateway::{
        date_ms,
        language::{Completion, Completions, Piece, Reader, Settings, TextModel},
    },
    http::{Excess, Problem, keep_open},
    operator::UserId,
};

/// Every pool's model goes by this name too.
const ALIAS: &str = "hearthmesh";
/// A body may be this large, or have this much for each token of the context.
const BODY_BYTES: usize = 4 << 20;
const BODY_BYTES_A_TOKEN: usize = 32;
/// Each token of an answer that is checked counts so many times, since an auditor runs it again.
const CHECKED_COST: usize = 4;

struct OpenAi {
    api: Arc<Api>,
    completions: Arc<Completions>,
    quotas: Arc<Quotas>,
    started_s: u64,
}

type Shared = State<Arc<OpenAi>>;

pub fn routes(api: &Arc<Api>, completions: Option<Arc<Completions>>) -> Router {
    let [models, model, chat, text] =
        ["/v1/models", "/v1/models/{*id}", "/v1/chat/completions", "/v1/completions"];
    let refuse = |why: &'static str| any(async move || Refusal::from(Problem::not_found(why)));
    let Some(completions) = completions else {
        let why = "this pool serves no language model: POST /v2/models/hearthmesh/infer";
        let paths = [models, model, chat, text].into_iter();
        return paths.fold(Router::new(), |routes, path| routes.route(path, refuse(why)));
    };
    let complete = |endpoint| {
        post(async move |this: Shared, request: extract::Request| {
            let response = this.complete(endpoint, request).await;
            response.inspect_err(|refusal| this.api.tally.refused(refusal.problem.status))
        })
    };
    let list = async |this: Shared, headers: HeaderMap| {
        let data = [this.describe(&headers, ALIAS)?];
        Ok::<_, Refusal>(Json(json!({ "object": "list", "data": data })))
    };
    let one = async |this: Shared, Path(id): Path<String>, headers: HeaderMap| {
        this.describe(&headers, &id).map(Json)
    };
    let why = "this call is not supported; use /v1/chat/completions or /v1/completions";
    let (quotas, started_s) = (Arc::default(), date_ms() / 1000);
    Router::new()
        .route(models, get(list))
        .route(model, get(one))
        .route(chat, complete(Endpoint::Chat))
        .route(text, complete(Endpoint::Text))
        .with_state(Arc::new(OpenAi { api: api.clone(), completions, quotas, started_s }))
        .route("/v1/embeddings", refuse(why))
        .route("/v1/responses", refuse(why))
}

/// A request that is paid for and ready to go.
struct Prepared {
    form: Form,
    prompt: Vec<u32>,
    settings: Settings,
    rows: Tensor,
    prepaid: usize,
    share: Share,
    user: UserId,
}

/// A session under way, as its user sees it.
struct Running {
    reader: Reader,
    session: JoinHandle<Result<Value, InferError>>,
    _slot: Arc<Slot>,
}

enum Update {
    Piece(Piece),
    /// With the response's `hearthmesh` object.
    End(Result<Value, InferError>),
}

impl OpenAi {
    fn describe(&self, headers: &HeaderMap, id: &str) -> Result<Value, Refusal> {
        self.api.caller(headers)?;
        check_model(&self.completions.model, id)?;
        Ok(json!({
            "id": self.completions.model.name(),
            "object": "model",
            "created": self.started_s,
            "owned_by": ALIAS,
            "max_model_len": self.completions.context,
        }))
    }

    async fn complete(
        &self,
        endpoint: Endpoint,
        request: extract::Request,
    ) -> Result<Response, Refusal> {
        let (prepared, prefill) = self.prepare(endpoint, request).await?;
        let (form, prompt) = (prepared.form, prepared.prompt.clone());
        let mut running = self.start(prepared);
        let first = match running.next().await {
            Update::Piece(first) => first,
            Update::End(end) => return Err(end.err().unwrap_or(InferError::Failed).into()),
        };
        drop(prefill);
        let receipt = running.reader.receipt.get().cloned().unwrap_or_default();
        let header = [(RECEIPT, receipt.clone())];
        let writer = Writer::new(self.completions.model.clone(), form, receipt, prompt);
        if form.stream {
            return Ok((header, events(first, writer, running, self.api.clone())).into_response());
        }
        let mut pieces = vec![first];
        let about = loop {
            match running.next().await {
                Update::Piece(piece) => pieces.push(piece),
                Update::End(end) => break end?,
            }
        };
        let write =
            move |_: &TextModel| (header, Json(writer.whole(&pieces, &about))).into_response();
        Ok(if form.logprobs {
            self.completions.aside(write).await
        } else {
            write(&self.completions.model)
        })
    }

    async fn prepare(
        &self,
        endpoint: Endpoint,
        request: extract::Request,
    ) -> Result<(Prepared, Prefill), Refusal> {
        let (api, (head, body)) = (&self.api, request.into_parts());
        if head.extensions.get::<Excess>().is_some() {
            body::discard(body).await;
            return Err(InferError::Overloaded.into());
        }
        let grant = api.caller(&head.headers)?;
        let (user, context) = (grant.user_id(), self.completions.context);
        api.limits.requests.pace(&grant, user)?;
        let slot = Arc::new(self.quotas.open(user, grant.tokens_per_min, Instant::now())?);

        let max_bytes = BODY_BYTES.max(BODY_BYTES_A_TOKEN * context);
        let body = body::read(&head.headers, body, max_bytes, api.limits.upload(user)).await?;
        let mut held = api.limits.upload(user);
        held.grow(body.len())?;
        let stages = api.pool().stages;
        let room = || {
            let Health { sessions_max, reachable, .. } = api.core.health();
            Room {
                sessions: sessions_max,
                volunteers: stages * reachable.into_iter().min().unwrap_or(0),
            }
        };
        let (turn, mut share) = slot.wait(room).await?;
        let prepared = self.completions.aside(move |model| {
            let _turn = turn;
            let request = Request::decode(endpoint, &body)?;
            check_model(model, request.model.as_deref().unwrap_or(ALIAS))?;
            let form = request.form;
            let (prompt, settings) = request.fit(&model.text, context)?;
            let prepaid = share.0.prepay(prompt.len(), settings.max_tokens, Instant::now())?;
            share.fit(prompt.len(), settings.max_tokens);
            let (prefill, rows) = (share.0.prefill(prompt.len(), stages), model.embed(&prompt));
            Ok::<_, Refusal>((
                Prepared { form, rows, prompt, settings, prepaid, share, user },
                prefill,
            ))
        });
        keep_open(prepared).await
    }

    fn start(&self, prepared: Prepared) -> Running {
        let Prepared { form, prompt, settings, rows, prepaid, share, user } = prepared;
        let (mut completion, reader) = Completion::new(self.completions.clone(), settings);
        let (api, slot, started) = (self.api.clone(), share.0.clone(), Instant::now());
        let session = tokio::spawn(async move {
            let caller = Caller { user, exact: form.assurance.exact, streams: form.stream };
            let served = api.core.generate(caller, rows, &mut completion).await;
            // A pool that gave no token charges for none, unless it was the user who broke off.
            let is_free = completion.picked() == 0 && !completion.was_cancelled();
            let used = if is_free { 0 } else { prompt.len() + completion.picked() };
            let charged = if form.assurance.exact { EXACT_PRICE * used } else { used };
            let checks = form.assurance.check && served.is_ok() && !completion.was_cancelled();
            share.0.settle(
                prepaid,
                if checks { charged + (CHECKED_COST - 1) * used } else { charged },
                Instant::now(),
            );
            api.tally.spent(used - completion.picked(), completion.picked());
            if let Ok(served) = &served {
                api.tally.answered(served.audited, started.elapsed());
            }
            drop(completion);
            let served = served?;
            let mut about = response::about(&served);
            if checks {
                // The share is held meanwhile, so a user's checks wait behind that user's own.
                let mut receipt = await_check(&api, served.entry.stub).await;
                about["integrity"] = receipt["status"].take();
                about["check"] = receipt["check"].take();
            }
            Ok(about)
        });
        Running { reader, session, _slot: slot }
    }
}

impl Running {
    /// Not to be called again after the end.
    async fn next(&mut self) -> Update {
        // While the reader is the one behind, its connection counts as idle.
        match keep_open(self.reader.pieces.recv()).await {
            Some(piece) => Update::Piece(piece),
            None => {
                Update::End(keep_open(&mut self.session).await.unwrap_or(Err(InferError::Failed)))
            }
        }
    }
}

/// Server-sent events: a chunk for each token. One that fails ends with an error, and no `[DONE]`.
fn events(first: Piece, mut writer: Writer, running: Running, api: Arc<Api>) -> Response {
    let first = writer.chunk(&[first]).to_string();
    let rest = stream::unfold(Some((writer, running, api)), async |state| {
        let (mut writer, mut running, api) = state?;
        Some(match running.next().await {
            Update::Piece(piece) => {
                let chunk = writer.chunk(slice::from_ref(&piece)).to_string();
                (vec![chunk], Some((writer, running, api)))
            }
            Update::End(Ok(about)) => {
                let chunks = writer.last_chunks(&about).into_iter().map(|it| it.to_string());
                (chunks.chain(["[DONE]".into()]).collect(), None)
            }
            Update::End(Err(error)) => {
                let refusal =
                    Refusal::from(Problem::unavailable(format!("the answer broke off: {error}")));
                api.tally.refused(refusal.problem.status);
                (vec![refusal.body().to_string()], None)
            }
        })
    });
    let data = stream::iter([first]).chain(rest.flat_map(stream::iter));
    let events = data.map(|data| Ok::<_, Infallible>(Event::default().data(data)));
    // Without this header, nginx holds the chunks back.
    let unbuffered = [(header::HeaderName::from_static("x-accel-buffering"), "no")];
    (unbuffered, Sse::new(events).keep_alive(KeepAlive::default())).into_response()
}

fn check_model(model: &TextModel, asked: &str) -> Result<(), Refusal> {
    let name = model.name();
    if asked == ALIAS || asked == name {
        return Ok(());
    }
    let message = format!("the model `{asked:.80}` does not exist; this pool serves `{name}`");
    let (param, code) = (Some("model".into()), Some("model_not_found"));
    Err(Refusal { param, code, ..Problem::not_found(message).into() })
}
