//! OpenAI's API, for a pool that serves a language model.
//!
//! Invariants:
//! - Nothing is sent before the first token, so whatever goes wrong until then is an HTTP error.
//! - A request's sessions run in a task of their own, to their end. Its [`Slot`] is held until both
//!   they and their reader are done, which bounds what slow readers can pile up.
//! - Every token of a prompt or an answer is paid for, however the request ends.

mod chat;
mod extent;
mod fields;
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
    http::{HeaderMap, StatusCode},
    response::{
        IntoResponse, Response, Sse,
        sse::{Event, KeepAlive},
    },
    routing::{any, get, post},
};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use hearthmesh_dispatch::SessionError;
use hearthmesh_model::Tensor;
use hearthmesh_protocol::STEP_ROWS_MAX;
use serde_json::{Value, json};
use tokio::task::JoinHandle;

pub(super) use self::response::Refusal;
use self::{
    extent::Extent,
    request::{Endpoint, Form, Request},
    response::{CACHED, Writer},
};
use super::{
    admission::{Needs, Resource, Slot, Turn},
    receipts::await_check,
    state::{About, Api, EXACT_PRICE, MODEL, RECEIPT},
};
use crate::{
    gateway::{
        language::{Completion, Completions, Given, Grammar, Piece, Reader, Settings, TextModel},
        served::{Caller, Served},
    },
    http::{Path, Problem, hold_until_read, keep_open},
};

/// A body may be this large, or have this much for each token of the context.
const BODY_BYTES: usize = 4 << 20;
const BODY_BYTES_A_TOKEN: usize = 32;
/// Each token of an answer that is checked costs so many more, since an auditor runs it again.
const CHECK_PRICE: usize = 3;
/// So much of a processor's time for a grammar counts as a token, which takes the head about as long.
const CPU_A_TOKEN: Duration = Duration::from_millis(2);
/// A request that is read and then refused costs a token for so many bytes, up to a whole context.
const REFUSED_BYTES_A_TOKEN: usize = 4;
/// So many of an answer's tokens are paid for ahead. With all of them, a chat that gives no
/// `max_tokens` would cost the whole context; with none, a burst of requests would be free.
const PREPAID_MAX: usize = 1024;
/// What a token of an answer takes until it has been read, and what each further number about it does.
const TOKEN_BYTES: usize = 256;
const NUMBER_BYTES: usize = 16;
/// Schemas are kept as a tree, and in less than as much again as text.
const SCHEMA_COPIES: usize = 2;

#[derive(Clone)]
struct OpenAi {
    api: Arc<Api>,
    completions: Arc<Completions>,
    started_s: u64,
}

pub fn routes(api: Arc<Api>, completions: Option<Arc<Completions>>) -> Router {
    let [chat_comparison, text_comparison] = ["/v1/chat/comparisons", "/v1/comparisons"];
    let [models, model, chat, text] =
        ["/v1/models", "/v1/models/{*id}", "/v1/chat/completions", "/v1/completions"];
    let refuse = |why: &'static str| any(async move || Refusal(Problem::not_found(why)));
    let Some(completions) = completions else {
        let why = "this pool serves no language model: POST /v2/models/hearthmesh/infer";
        let paths = [models, model, chat, text, chat_comparison, text_comparison].into_iter();
        return paths.fold(Router::new(), |routes, path| routes.route(path, refuse(why)));
    };
    let complete = |endpoint| {
        post(async move |this: State<OpenAi>, request| {
            let response = this.complete(endpoint, request).await;
            response.inspect_err(|problem| this.api.tally.refused(problem)).map_err(Refusal)
        })
    };
    let compare = |endpoint| {
        post(async move |this: State<OpenAi>, request| {
            this.compare(endpoint, request).await.map_err(Refusal)
        })
    };
    let list = async |this: State<OpenAi>, headers: HeaderMap| {
        let listed = |model| Json(json!({ "object": "list", "data": [model] }));
        this.describe(&headers, MODEL).map(listed).map_err(Refusal)
    };
    let one = async |this: State<OpenAi>, Path(id): Path<String>, headers: HeaderMap| {
        this.describe(&headers, &id).map(Json).map_err(Refusal)
    };
    let why = "this call is not supported; use /v1/chat/completions or /v1/completions";
    Router::new()
        .route(models, get(list))
        .route(model, get(one))
        .route(chat, complete(Endpoint::Chat))
        .route(text, complete(Endpoint::Text))
        .route(chat_comparison, compare(Endpoint::Chat))
        .route(text_comparison, compare(Endpoint::Text))
        .with_state(OpenAi { api, completions, started_s: request::now_s() })
        .route("/v1/embeddings", refuse(why))
        .route("/v1/responses", refuse(why))
}

/// A request that is paid for and ready to go.
struct Prepared {
    form: Form,
    prompt: Vec<u32>,
    settings: Settings,
    rows: Tensor,
    answer: Option<Given>,
    /// One for each choice, or none.
    grammars: Vec<Grammar>,
    prepaid: usize,
    /// How many of its choices there is room for at a time.
    at_once: usize,
    /// When it began to wait for that.
    asked: Instant,
}

/// A request's sessions under way, as its user sees them.
struct Running {
    reader: Reader,
    sessions: Option<JoinHandle<Result<Made, Problem>>>,
    api: Arc<Api>,
    /// The choices that have no token yet.
    prefilling: Vec<usize>,
    slot: Arc<Slot>,
}

/// An answer whose sessions have ended.
struct Made {
    served: Served,
    /// What the response's `hearthmesh` object has beside its [`About`].
    more: Value,
}

enum Update {
    Piece(Piece),
    /// With the response's `hearthmesh` object.
    End(Result<Value, Problem>),
}

impl OpenAi {
    fn describe(&self, headers: &HeaderMap, id: &str) -> Result<Value, Problem> {
        self.api.caller(headers)?;
        check_model(&self.completions.model, id)?;
        Ok(json!({
            "id": self.completions.model.name(),
            "object": "model",
            "created": self.started_s,
            "owned_by": MODEL,
            "max_model_len": self.completions.context,
        }))
    }

    async fn complete(
        &self,
        endpoint: Endpoint,
        request: extract::Request,
    ) -> Result<Response, Problem> {
        let (slot, prepared) = self
            .in_turn(request, async move |this, slot, turn, body| {
                let prepared = this.prepare(endpoint, false, &slot, &turn, body).await?;
                Ok((slot, prepared))
            })
            .await?;
        let Prepared { form, ref prompt, ref settings, .. } = prepared;
        let mut writer =
            Writer::new(self.completions.model.clone(), form, prompt.clone(), settings);
        let mut running = self.start(slot.into(), prepared);
        let first = match running.next().await {
            Some(Update::Piece(first)) => first,
            Some(Update::End(Err(problem))) => return Err(problem),
            _ => return Err(SessionError::Failed.into()),
        };
        writer.receipt = running.reader.receipt.get().cloned().unwrap_or_default();
        if form.stream {
            let header = [(RECEIPT, writer.receipt.clone())];
            return Ok((header, events(first, writer, running, self.api.clone())).into_response());
        }
        let (mut pieces, mut about) = (vec![first], Value::Null);
        while let Some(update) = running.next().await {
            match update {
                Update::Piece(piece) => {
                    if piece.is_first {
                        pieces.retain(|it| it.choice != piece.choice);
                    }
                    pieces.push(piece);
                }
                Update::End(end) => about = end?,
            }
        }
        // An answer that was made again has another receipt.
        writer.receipt = about["receipt"].as_str().unwrap_or_default().into();
        let header = [(RECEIPT, writer.receipt.clone())];
        let write = move || (header, writer.whole(pieces, about)).into_response();
        let whole =
            if form.token_ids { self.completions.aside(|_| write()).await } else { write() };
        Ok(hold_until_read(whole, running.slot))
    }

    /// Compares the request's `answer` with the reference.
    async fn compare(
        &self,
        endpoint: Endpoint,
        request: extract::Request,
    ) -> Result<Json<Value>, Problem> {
        let compare = async move |this: Self, slot: Slot, turn: Turn, body| {
            let Prepared { settings, rows, mut grammars, answer, prepaid, .. } =
                this.prepare(endpoint, true, &slot, &turn, body).await?;
            let (mut given, count) = (answer.expect("it was required"), rows.rows());
            given.exact.get_or_insert(this.api.node.pool.exact);
            let Some(output) = this.api.core.reference(slot.user, rows).await else {
                slot.settle(prepaid, 0);
                return Err(Problem::unavailable("no auditor is there to run the reference"));
            };
            let output = this.completions.aside(move |_| output.unpack()).await;
            let (mut completion, _) = Completion::new(this.completions, settings);
            completion.grammar = grammars.pop();
            let found = completion.compare(output, &given).await;
            // A grammar that fails here allows no more tokens, so they differ.
            let (grammar_cost, _) = finish(Vec::from_iter(completion.grammar)).await;
            slot.settle(prepaid, CHECK_PRICE * count + grammar_cost);
            let first_difference = found.iter().position(|(_, agrees)| !agrees);
            Ok(Json(json!({
                "object": "comparison",
                "status": if first_difference.is_some() { "differs" } else { "matches" },
                "first_difference": first_difference,
                "tolerance": given.tolerance(),
                "reference_logprobs": found.iter().map(|it| it.0).collect::<Value>(),
            })))
        };
        self.in_turn(request, compare).await
    }

    /// Does `work` on a request's body, once it is its turn among its user's. That runs in a task of
    /// its own, so that a user who hangs up keeps the turn, and pays all the same.
    async fn in_turn<T: Send + 'static, F: Future<Output = Result<T, Problem>> + Send + 'static>(
        &self,
        request: extract::Request,
        work: impl FnOnce(Self, Slot, Turn, Bytes) -> F,
    ) -> Result<T, Problem> {
        let limit = BODY_BYTES.max(BODY_BYTES_A_TOKEN * self.completions.context);
        let (slot, body) = self.api.receive(request, limit).await?;
        let turn = slot.turn(body.len()).await?;
        // A user who is in debt gets no more work done.
        slot.prepay(0)?;
        let task = tokio::spawn(work(self.clone(), slot, turn, body));
        keep_open(task).await.expect("a panic ends the process")
    }

    /// Reads a request, which has an `answer` if and only if it `compares`. Has it paid for, and
    /// waits for room for its sessions.
    async fn prepare(
        &self,
        endpoint: Endpoint,
        compares: bool,
        slot: &Slot,
        turn: &Turn,
        body: Bytes,
    ) -> Result<Prepared, Problem> {
        let Self { api, completions, .. } = self;
        let context = completions.context;
        let fine = context.min(body.len() / REFUSED_BYTES_A_TOKEN);
        let fitted = completions.aside(move |model| -> Result<_, Problem> {
            let tree_bytes = Extent::default().and(&body).check("the body", context)?;
            let mut request = Request::decode(endpoint, &body)?;
            check_model(model, request.model.as_deref().unwrap_or(MODEL))?;
            let (form, answer) = (request.form, request.answer.take());
            if answer.is_some() != compares {
                return Err(Problem::invalid("answer", "a comparison has one, and no other call"));
            }
            let (prompt, settings) = request.fit(&model.text, context)?;
            let given = answer.as_ref().map_or(&[][..], |it| &it.token_ids);
            request::check_ids(&model.text, "answer", given.iter().copied())?;
            // No token was picked from the row of the last.
            let input = [&prompt, &given[..given.len().saturating_sub(1)]].concat();
            let rules = Grammar::rules(&model.text, &settings.allowed);
            Ok((form, input, prompt, settings, answer, rules, tree_bytes))
        });
        let (form, input, prompt, settings, answer, rules, tree_bytes) =
            fitted.await.inspect_err(|_| slot.settle(0, fine))?;
        let Settings { choices, max_tokens, .. } = settings;
        let prepaid = choices * prompt.len() + PREPAID_MAX.min(choices * max_tokens);
        slot.prepay(prepaid)?;

        let (pool, logprobs) = (&api.node.pool, settings.sampling.logprobs.unwrap_or(0));
        let numbers = max_tokens * logprobs + prompt.len();
        let answer_bytes = choices * (max_tokens * TOKEN_BYTES + numbers * NUMBER_BYTES);
        let schemas = usize::from(rules.is_some());
        let input_bytes = input.len() * pool.width * size_of::<f32>();
        let whole = [
            (Resource::AnswerBytes, answer_bytes + schemas * SCHEMA_COPIES * tree_bytes),
            (Resource::GrammarBytes, schemas * choices * Grammar::USUAL_BYTES),
        ];
        let admitted = if compares {
            let wanted = [whole[0], whole[1], (Resource::InputBytes, input_bytes)];
            slot.wait_for(turn, &wanted).await.map(|()| 0)
        } else {
            // Each stage has at most one step of a prompt at a time.
            let work = prompt.len().min(pool.stages * STEP_ROWS_MAX as usize);
            let needs = Needs { work, rows: Some(prompt.len() + max_tokens), input_bytes };
            slot.start(turn, &whole, (choices, needs)).await
        };
        let due = |why: &Problem| if why.status == StatusCode::BAD_REQUEST { fine } else { 0 };
        let at_once = admitted.inspect_err(|why| slot.settle(prepaid, due(why)))?;
        let rows = completions.aside(move |model| model.embed(&input)).await;
        let mut grammars = Vec::new();
        for rules in rules.iter().cycle().take(choices) {
            let grammar = completions.clone().grammar(rules.clone()).await;
            let grammar = grammars.push_mut(grammar.map_err(Problem::unavailable)?);
            let is_usable = grammar.reply().await.is_ok();
            let more = [(Resource::GrammarBytes, grammar.bytes - Grammar::USUAL_BYTES)];
            let booked = if is_usable { slot.wait_for(turn, &more).await } else { Ok(()) };
            if !is_usable || booked.is_err() {
                let (cost, kept) = finish(std::mem::take(&mut grammars)).await;
                slot.settle(prepaid, fine + cost);
                kept.and(booked)?;
            }
        }
        let asked = turn.since.into_std();
        Ok(Prepared { form, rows, prompt, settings, grammars, answer, prepaid, at_once, asked })
    }

    fn start(&self, slot: Arc<Slot>, prepared: Prepared) -> Running {
        let Prepared { form, prompt, settings, rows, grammars, prepaid, at_once, asked, .. } =
            prepared;
        let (count, seed) = (settings.choices, settings.sampling.seed);
        let (mut choices, reader) = Completion::several(self.completions.clone(), settings, count);
        choices.iter_mut().zip(grammars).for_each(|(it, grammar)| it.grammar = Some(grammar));
        let (api, held, started) = (self.api.clone(), slot.clone(), Instant::now());
        let run = async move {
            let (exact, check) = (form.assurance.is_exact(), form.assurance.check);
            let caller = Caller {
                user: held.user,
                exact,
                streams: form.stream,
                check,
                cache_key: form.cache_key,
                asked: Some(asked),
            };
            let served = api.core.generate(caller, (rows, &prompt), &mut choices, at_once).await;
            let was_cancelled = choices.iter().any(Completion::was_cancelled);
            let picked: usize = choices.iter().map(Completion::picked).sum();
            let (grammars_cost, kept) =
                finish(choices.into_iter().filter_map(|it| it.grammar).collect()).await;
            let served = kept.and(served.map_err(Problem::from));

            // A pool that gave no token charges for none, unless it was the user who broke off.
            let read = if picked == 0 && !was_cancelled { 0 } else { count * prompt.len() };
            let checks = check && served.is_ok() && !was_cancelled;
            let price = if exact { EXACT_PRICE } else { 1 } + if checks { CHECK_PRICE } else { 0 };
            held.settle(prepaid, price * (read + picked) + grammars_cost);
            api.tally.prompt_tokens.inc_by(read as u64);
            api.tally.answer_tokens.inc_by(picked as u64);
            let served = served?;
            api.tally.answered(api.book.peek(&served.entry.stub), started.elapsed());
            let mut more = json!({ "seed": seed, CACHED: served.cached_tokens });
            if checks {
                more["check"] = await_check(&api, served.entry.stub).await;
            }
            Ok(Made { served, more })
        };
        // Its room is held through its check, so that a user's checks wait behind that user's own.
        let held = slot.clone();
        let sessions = tokio::spawn(run.inspect(move |_| held.release(&Resource::OF_SESSIONS)));
        let (sessions, api) = (Some(sessions), self.api.clone());
        Running { reader, sessions, api, prefilling: (0..count).collect(), slot }
    }
}

/// What `grammars` have cost, in tokens, and whether each could be followed.
async fn finish(grammars: Vec<Grammar>) -> (usize, Result<(), Problem>) {
    let (mut cpu, mut kept) = (Duration::ZERO, Ok(()));
    for mut grammar in grammars {
        if let Err(why) = grammar.reply().await {
            let why =
                format!("the schema of `response_format` or of a tool cannot be used: {why:.300}");
            kept = Err(Problem { code: Some("invalid_schema"), ..Problem::bad_request(why) });
        }
        cpu += grammar.cpu;
    }
    (cpu.div_duration_f32(CPU_A_TOKEN) as usize, kept)
}

impl Running {
    async fn next(&mut self) -> Option<Update> {
        // While the reader is the one behind, its connection counts as idle.
        let Some(piece) = keep_open(self.reader.pieces.recv()).await else {
            let end = keep_open(self.sessions.take()?).await;
            return Some(Update::End(self.hand_over(end.expect("a panic ends the process")).await));
        };
        if self.prefilling == [piece.choice] {
            self.slot.release(&[Resource::Work]);
        }
        self.prefilling.retain(|choice| *choice != piece.choice);
        Some(Update::Piece(piece))
    }

    /// The label is taken only now, since a slow reader may get here long after the sessions' end.
    async fn hand_over(&self, made: Result<Made, Problem>) -> Result<Value, Problem> {
        let Made { served, mut more } = made?;
        let about = About::of(&self.api, &served).await;
        if let (Some(more), Value::Object(about)) = (more.as_object_mut(), json!(about)) {
            more.extend(about);
        }
        Ok(more)
    }
}

/// Server-sent events: a chunk for each token. One that fails ends with an error, and no `[DONE]`.
fn events(first: Piece, mut writer: Writer, running: Running, api: Arc<Api>) -> Response {
    let rest = stream::unfold(running, async |mut running| Some((running.next().await?, running)));
    let data = stream::iter([Update::Piece(first)]).chain(rest).flat_map(move |update| {
        let (chunks, is_done) = match update {
            Update::Piece(piece) => (writer.chunks(&piece), false),
            Update::End(Ok(about)) => (writer.last_chunks(&about), true),
            Update::End(Err(mut problem)) => {
                problem.message.insert_str(0, "the answer broke off: ");
                api.tally.refused(&problem);
                (vec![Refusal(problem).body()], false)
            }
        };
        // All at once, since a slow reader would keep their trees.
        let chunks = Vec::from_iter(chunks.iter().map(Value::to_string));
        stream::iter(chunks.into_iter().chain(is_done.then(|| "[DONE]".into())))
    });
    let events = data.map(|data| Ok::<_, Infallible>(Event::default().data(data)));
    // Without this header, nginx holds the chunks back.
    ([("x-accel-buffering", "no")], Sse::new(events).keep_alive(KeepAlive::default()))
        .into_response()
}

fn check_model(model: &TextModel, asked: &str) -> Result<(), Problem> {
    let name = model.name();
    let why = format_args!("the model `{asked:.80}` does not exist; this pool serves `{name}`");
    match asked == MODEL || asked == name {
        true => Ok(()),
        false => Err(Problem::not_found(why).of("model", "model_not_found")),
    }
}
