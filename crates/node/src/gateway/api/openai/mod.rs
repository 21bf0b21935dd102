//! OpenAI's API, for a pool that serves a language model.
//!
//! Invariants:
//! - Nothing is sent before the first token, so whatever goes wrong until then is an HTTP error.
//! - A session runs in a task of its own, to its end. Its [`Slot`] is held until both it and its
//!   reader are done, which bounds what slow readers can pile up.

mod chat;
mod quota;
mod refusal;
// Public only for the fuzzer.
#[doc(hidden)]
pub mod request;
mod response;

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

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
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use hearthmesh_model::Tensor;
use serde_json::{Value, json};
use tokio::{sync::OwnedMutexGuard, task::JoinHandle};

use self::{
    quota::{Quotas, Room, Share, Slot},
    refusal::Refusal,
    request::{Assurance, Endpoint, Form, Request},
    response::Writer,
};
use super::{
    Api, Caller, EXACT_PRICE, Health, InferError, Path, RECEIPT, body, receipts::await_check,
};
use crate::{
    gateway::{
        date_ms,
        generator::Generator,
        language::{Completion, Completions, Given, Grammar, Piece, Reader, Settings, TextModel},
    },
    http::{Excess, Problem, keep_open},
};

/// Every pool's model goes by this name too.
const ALIAS: &str = "hearthmesh";
/// A body may be this large, or have this much for each token of the context.
const BODY_BYTES: usize = 4 << 20;
const BODY_BYTES_A_TOKEN: usize = 32;
/// Each token of an answer that is checked costs so many more, since an auditor runs it again.
const CHECK_PRICE: usize = 3;
/// So much of a processor's time for a grammar counts as a token, which takes the head about as long.
const CPU_A_TOKEN: Duration = Duration::from_millis(2);
/// A request that is read and then refused costs a token for so many bytes, up to a whole context.
const REFUSED_BYTES_A_TOKEN: usize = 4;

struct OpenAi {
    api: Arc<Api>,
    completions: Arc<Completions>,
    quotas: Arc<Quotas>,
    started_s: u64,
}

type Turn = OwnedMutexGuard<()>;
type Shared = State<Arc<OpenAi>>;

pub fn routes(api: &Arc<Api>, completions: Option<Arc<Completions>>) -> Router {
    let [chat_comparison, text_comparison] = ["/v1/chat/comparisons", "/v1/comparisons"];
    let [models, model, chat, text] =
        ["/v1/models", "/v1/models/{*id}", "/v1/chat/completions", "/v1/completions"];
    let refuse = |why: &'static str| any(async move || Refusal::from(Problem::not_found(why)));
    let Some(completions) = completions else {
        let why = "this pool serves no language model: POST /v2/models/hearthmesh/infer";
        let paths = [models, model, chat, text, chat_comparison, text_comparison].into_iter();
        return paths.fold(Router::new(), |routes, path| routes.route(path, refuse(why)));
    };
    let complete = |endpoint| {
        post(async move |this: Shared, request: extract::Request| {
            let response = this.complete(endpoint, request).await;
            response.inspect_err(|refusal| this.api.tally.refused(refusal.problem.status))
        })
    };
    let compare = |endpoint| {
        post(async move |this: Shared, request: extract::Request| {
            this.compare(endpoint, request).await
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
        .route(chat_comparison, compare(Endpoint::Chat))
        .route(text_comparison, compare(Endpoint::Text))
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
    /// One for each choice, or none.
    grammars: Vec<Grammar>,
    answer: Option<Given>,
    prepaid: usize,
    share: Share,
}

/// A request's sessions under way, as its user sees them.
struct Running {
    reader: Reader,
    session: JoinHandle<Result<Value, Refusal>>,
    _slot: Arc<Slot>,
}

enum Update {
    Piece(Piece),
    /// With the response's `hearthmesh` object.
    End(Result<Value, Refusal>),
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
        let (body, turn, share) = self.admit(request).await?;
        let completions = self.completions.clone();
        let prepared = in_turn(turn, prepare(completions, endpoint, false, body, share)).await?;
        let Prepared { form, ref prompt, ref settings, ref share, .. } = prepared;
        let (choices, stages) = (settings.choices, self.api.pool().stages);
        let prefill = share.0.prefill(choices * prompt.len(), choices * stages);
        let mut writer =
            Writer::new(self.completions.model.clone(), form, prompt.clone(), settings);
        let mut running = self.start(prepared);
        let first = match running.next().await {
            Update::Piece(first) => first,
            Update::End(end) => return Err(end.err().unwrap_or(InferError::Failed.into())),
        };
        drop(prefill);
        writer.receipt = running.reader.receipt.get().cloned().unwrap_or_default();
        let header = [(RECEIPT, writer.receipt.clone())];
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
            move |_: &TextModel| (header, Json(writer.whole(&pieces, about))).into_response();
        Ok(if form.logprobs {
            self.completions.aside(write).await
        } else {
            write(&self.completions.model)
        })
    }

    /// Compares the request's `answer` with the reference.
    async fn compare(
        &self,
        endpoint: Endpoint,
        request: extract::Request,
    ) -> Result<Json<Value>, Refusal> {
        let (body, turn, share) = self.admit(request).await?;
        let (api, completions) = (self.api.clone(), self.completions.clone());
        let compared = async move {
            let Prepared { settings, rows, mut grammars, answer, prepaid, share, .. } =
                prepare(completions.clone(), endpoint, true, body, share).await?;
            let (given, count) = (answer.expect("it was required"), rows.rows());
            let Some(output) = api.core.reference(rows).await else {
                share.0.settle(prepaid, 0, Instant::now());
                return Err(Problem::unavailable("no auditor is there to run the reference").into());
            };
            let output = completions.aside(move |_| output.unpack()).await;
            let (mut completion, _) = Completion::new(completions, settings);
            completion.grammar = grammars.pop();
            let found = completion.compare(output, &given).await;
            // A grammar that fails here allows no more tokens, so they differ.
            let (grammar_cost, _) = finish(Vec::from_iter(completion.grammar)).await;
            share.0.settle(prepaid, CHECK_PRICE * count + grammar_cost, Instant::now());
            let first_difference = found.iter().position(|(_, agrees)| !agrees);
            Ok(Json(json!({
                "object": "comparison",
                "status": if first_difference.is_some() { "differs" } else { "matches" },
                "first_difference": first_difference,
                "tolerance": given.tolerance(),
                "reference_logprobs": found.iter().map(|it| it.0).collect::<Value>(),
            })))
        };
        in_turn(turn, compared).await
    }

    /// Gives a request's body, once it is its turn among its user's.
    async fn admit(&self, request: extract::Request) -> Result<(Bytes, Turn, Share), Refusal> {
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
        let (turn, share) = slot.wait(room).await?;
        // A user who is in debt gets no more work done.
        slot.prepay(0, 0, Instant::now())?;
        Ok((body, turn, share))
    }

    fn start(&self, prepared: Prepared) -> Running {
        let Prepared { form, prompt, settings, rows, grammars, prepaid, share, .. } = prepared;
        let (count, seed) = (settings.choices, settings.sampling.seed);
        let (first, reader) = Completion::new(self.completions.clone(), settings);
        let mut choices: Vec<_> = (0..count).map(|choice| first.sibling(choice)).collect();
        choices.iter_mut().zip(grammars).for_each(|(it, grammar)| it.grammar = Some(grammar));
        let (api, slot, started) = (self.api.clone(), share.0.clone(), Instant::now());
        let session = tokio::spawn(async move {
            let Assurance { exact, check } = form.assurance;
            let caller = Caller { user: share.0.user, exact, streams: form.stream };
            let generators = choices.iter_mut().map(|it| it as &mut dyn Generator).collect();
            let served = api.core.generate(caller, rows, generators).await;
            let was_cancelled = choices.iter().any(Completion::was_cancelled);
            let picked = choices.iter().map(Completion::picked).sum();
            let (grammars_cost, kept) =
                finish(choices.into_iter().filter_map(|it| it.grammar).collect()).await;
            let served = kept.and(served.map_err(Refusal::from));

            // A pool that gave no token charges for none, unless it was the user who broke off.
            let read = if picked == 0 && !was_cancelled { 0 } else { count * prompt.len() };
            let checks = check && served.is_ok() && !was_cancelled;
            let price = if exact { EXACT_PRICE } else { 1 } + if checks { CHECK_PRICE } else { 0 };
            share.0.settle(prepaid, price * (read + picked) + grammars_cost, Instant::now());
            api.tally.spent(read, picked);
            let served = served?;
            api.tally.answered(served.audited, started.elapsed());
            let mut about = response::about(&served);
            about["seed"] = seed.into();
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

/// Does `work` in a task of its own, so that a user who hangs up keeps the `turn`, and pays all the same.
async fn in_turn<T: Send + 'static>(
    turn: Turn,
    work: impl Future<Output = T> + Send + 'static,
) -> T {
    keep_open(tokio::spawn(work.inspect(|_| drop(turn)))).await.expect("a panic ends the process")
}

/// Reads a request, which has an `answer` if and only if it `compares`, and has it paid for.
async fn prepare(
    completions: Arc<Completions>,
    endpoint: Endpoint,
    compares: bool,
    body: Bytes,
    mut share: Share,
) -> Result<Prepared, Refusal> {
    let context = completions.context;
    let fine = context.min(body.len() / REFUSED_BYTES_A_TOKEN);
    let fitted = completions.aside(move |model| {
        let mut request = Request::decode(endpoint, &body)?;
        check_model(model, request.model.as_deref().unwrap_or(ALIAS))?;
        let (form, answer) = (request.form, request.answer.take());
        if answer.is_some() != compares {
            return Err(Refusal::invalid("answer", "a comparison has one, and no other call"));
        }
        let (prompt, settings) = request.fit(&model.text, context)?;
        let given = answer.as_ref().map_or(&[][..], |it| &it.token_ids);
        request::check_ids(&model.text, "answer", given.iter().copied())?;
        // No token was picked from the row of the last.
        let rows = model.embed(&[&prompt, &given[..given.len().saturating_sub(1)]].concat());
        let lark = model.text.calls().grammar(&settings.allowed).map(Arc::<str>::from);
        Ok((form, rows, prompt, settings, answer, lark))
    });
    let fitted = fitted.await.inspect_err(|_| share.0.settle(0, fine, Instant::now()));
    let (form, rows, prompt, settings, answer, lark) = fitted?;
    let Settings { choices, max_tokens, .. } = settings;
    let prepaid = share.0.prepay(choices * prompt.len(), choices * max_tokens, Instant::now())?;
    share.fit(choices, prompt.len(), max_tokens);

    let mut grammars = Vec::new();
    for lark in lark.iter().cycle().take(choices) {
        let grammar = completions.clone().grammar(lark.clone()).await;
        if grammars.push_mut(grammar.map_err(Problem::unavailable)?).reply().await.is_err() {
            let (cost, kept) = finish(std::mem::take(&mut grammars)).await;
            share.0.settle(prepaid, fine + cost, Instant::now());
            kept?;
        }
    }
    Ok(Prepared { form, rows, prompt, settings, grammars, answer, prepaid, share })
}

/// What `grammars` have cost, in tokens, and whether each could be followed.
async fn finish(grammars: Vec<Grammar>) -> (usize, Result<(), Refusal>) {
    let (mut cpu, mut kept) = (Duration::ZERO, Ok(()));
    for mut grammar in grammars {
        if let Err(why) = grammar.reply().await {
            let message =
                format!("the schema of `response_format` or of a tool cannot be used: {why:.300}");
            kept = Err(Refusal {
                code: Some("invalid_schema"),
                ..Problem::bad_request(message).into()
            });
        }
        cpu += grammar.cpu;
    }
    (cpu.div_duration_f32(CPU_A_TOKEN) as usize, kept)
}

impl Running {
    /// Not to be called again after the end.
    async fn next(&mut self) -> Update {
        // While the reader is the one behind, its connection counts as idle.
        match keep_open(self.reader.pieces.recv()).await {
            Some(piece) => Update::Piece(piece),
            None => {
                Update::End(keep_open(&mut self.session).await.expect("a panic ends the process"))
            }
        }
    }
}

/// Server-sent events: a chunk for each token. One that fails ends with an error, and no `[DONE]`.
fn events(first: Piece, mut writer: Writer, running: Running, api: Arc<Api>) -> Response {
    let first = writer.first_chunks(&first).into_iter().map(|it| it.to_string());
    let rest = stream::unfold(Some((writer, running, api)), async |state| {
        let (mut writer, mut running, api) = state?;
        Some(match running.next().await {
            Update::Piece(piece) => {
                let chunk = writer.chunk(&piece).to_string();
                (vec![chunk], Some((writer, running, api)))
            }
            Update::End(Ok(about)) => {
                let chunks = writer.last_chunks(&about).into_iter().map(|it| it.to_string());
                (chunks.chain(["[DONE]".into()]).collect(), None)
            }
            Update::End(Err(mut refusal)) => {
                refusal.problem.message.insert_str(0, "the answer broke off: ");
                api.tally.refused(refusal.problem.status);
                (vec![refusal.body().to_string()], None)
            }
        })
    });
    let data = stream::iter(first).chain(rest.flat_map(stream::iter));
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
