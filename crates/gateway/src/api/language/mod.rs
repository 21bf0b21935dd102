//! OpenAI's and Anthropic's APIs, for a pool that serves a language model.
//!
//! Their readers and writers are in [`hearthmesh_dialects`]. Everything between the two is shared: `prepare` has
//! a request paid for, `running` runs its sessions, and `delivery` hands its answer over.
//!
//! Invariants:
//! - A request's sessions run in a task of their own, to their end. Its [`Slot`] is held until both
//!   they and their reader are done, which bounds what slow readers can pile up.
//! - Every token of a prompt or an answer is paid for, however the request ends.

mod checked;
mod delivery;
mod earlier_responses;
mod further_routes;
mod prepare;
mod running;
mod streams;
mod tokenizing;

use std::{sync::Arc, time::Instant};

use axum::{
    Json, Router,
    extract::{Request, State},
    http::{HeaderMap, StatusCode},
    response::{IntoResponse, Response},
    routing::{any, delete, get, post},
};
use hearthmesh_dialects::{BODY_BYTES, CHECKED, Endpoint, Name, PRIVATE, TextModel, now_s};
use hearthmesh_host::http::{Path, Problem};
use serde_json::{Value, json};

pub(super) use self::delivery::note_arrival;
use self::prepare::{CHECK_PRICE, Prepared, Purpose, finish, in_tokens};
use super::{
    admission::{Slot, Turn},
    kept_responses::Store,
    one_by_one::OneByOne,
    state::{Api, MODEL},
};
use crate::{
    language::{Completion, Completions},
    strands::Strands,
};

/// A body may have [`BODY_BYTES`], or this much for each token of the context.
const BODY_BYTES_A_TOKEN: usize = 32;

const ANSWERS: [(&str, Endpoint); 4] = [
    ("/v1/chat/completions", Endpoint::Chat),
    ("/v1/completions", Endpoint::Text),
    ("/v1/responses", Endpoint::Responses),
    ("/v1/messages", Endpoint::Messages),
];
const COMPARISONS: [(&str, Endpoint); 2] =
    [("/v1/chat/comparisons", Endpoint::Chat), ("/v1/comparisons", Endpoint::Text)];
const COUNTS: [(&str, Endpoint); 2] = [
    ("/v1/messages/count_tokens", Endpoint::Messages),
    ("/v1/responses/input_tokens", Endpoint::Responses),
];
const MODELS: &str = "/v1/models";
const ONE_RESPONSE: &str = "/v1/responses/{*id}";
const ONE_MODEL: &str = "/v1/models/{*id}";

#[derive(Clone)]
struct Service {
    api: Arc<Api>,
    completions: Arc<Completions>,
    store: Arc<Store>,
    comparers: Arc<OneByOne>,
    strands: Strands,
    started_s: u64,
}

pub fn routes(api: Arc<Api>, completions: Option<Arc<Completions>>) -> Router {
    let absent = |why: &'static str| {
        any(async move |request: Request| refuse(request.uri().path(), Problem::not_found(why)))
    };
    let Some(completions) = completions else {
        let why = "this pool serves no language model: POST /v2/models/hearthmesh/infer";
        let paths = ANSWERS.into_iter().chain(COMPARISONS).chain(COUNTS).map(|(path, _)| path);
        let paths = paths.chain([MODELS, ONE_MODEL]).chain(tokenizing::PATHS);
        return paths.fold(Router::new(), |routes, path| routes.route(path, absent(why)));
    };
    let mut routes = tokenizing::routes();
    for (path, endpoint) in ANSWERS {
        let answer = async move |this: State<Service>, request| {
            let response = this.answer(endpoint, request).await;
            reply(path, response.inspect_err(|problem| this.api.tally.refused(problem)))
        };
        routes = routes.route(path, post(answer));
    }
    for (path, endpoint) in COMPARISONS {
        let compare = async move |this: State<Service>, request| {
            reply(path, this.compare(endpoint, request).await.map(Json))
        };
        routes = routes.route(path, post(compare));
    }
    for (path, endpoint) in COUNTS {
        let count = async move |this: State<Service>, request| {
            reply(path, this.count(endpoint, request).await.map(Json))
        };
        routes = routes.route(path, post(count));
    }
    let list = async |this: State<Service>, headers: HeaderMap| {
        let listed = |all: Value| Json(json!({ "object": "list", "data": all, "has_more": false }));
        let may_be_private = this.api.caller(&headers).is_ok_and(|it| it.may_be_private);
        let all = this.names(may_be_private).into_iter().map(|name| this.describe(&headers, &name));
        reply(MODELS, all.collect::<Result<_, _>>().map(listed))
    };
    let one = async |this: State<Service>, Path(id): Path<String>, headers: HeaderMap| {
        reply(MODELS, this.describe(&headers, &id).map(Json))
    };
    let forget = async |this: State<Service>, Path(id): Path<String>, headers: HeaderMap| {
        reply(ONE_RESPONSE, earlier_responses::delete(&this.api, &headers, &id).await)
    };
    let why = "this call is not supported; /v1/chat/completions and /v1/responses give text";
    let not_kept = "a response cannot be fetched again, changed or compacted; GET /v1/receipts/{id} gives its label";
    routes
        .route(MODELS, get(list))
        .route(ONE_MODEL, get(one))
        .route(
            ONE_RESPONSE,
            delete(forget)
                .fallback(async move || refuse(ONE_RESPONSE, Problem::not_found(not_kept))),
        )
        .with_state(Service {
            store: api.peers.responses.clone(),
            api,
            completions,
            comparers: Arc::default(),
            strands: Strands::start(),
            started_s: now_s(),
        })
        .route("/v1/embeddings", absent(why))
}

/// A refusal in the form that clients of this `path` read.
pub(super) fn refuse(path: &str, problem: Problem) -> Response {
    let mut paths = ANSWERS.into_iter().chain(COMPARISONS);
    match paths.find(|(start, _)| path.starts_with(start)) {
        Some((_, endpoint)) => endpoint.refuse(problem),
        None if path.starts_with(MODELS)
            || path == "/v1/embeddings"
            || tokenizing::PATHS.contains(&path) =>
        {
            Endpoint::Chat.refuse(problem)
        }
        None => problem.into_response(),
    }
}

fn reply(path: &str, outcome: Result<impl IntoResponse, Problem>) -> Response {
    outcome.map_or_else(|problem| refuse(path, problem), IntoResponse::into_response)
}

impl Service {
    /// One for each way in which its model can be asked, with a token that `may_be_private` or may not.
    fn names(&self, may_be_private: bool) -> Vec<String> {
        let endings = [CHECKED].into_iter().chain(may_be_private.then_some(PRIVATE));
        let endings = endings.filter(|_| self.api.node.pool.verification);
        let own = [self.completions.model.name().into()];
        own.into_iter().chain(endings.map(|it| format!("{MODEL}{it}"))).collect()
    }

    /// With the fields of both OpenAI's API and Anthropic's.
    fn describe(&self, headers: &HeaderMap, id: &str) -> Result<Value, Problem> {
        let Completions { model, context, .. } = &*self.completions;
        let (grant, asked) = (self.api.caller(headers)?, Name::of(id));
        check_model(model, asked.model)?;
        check_privacy(asked.is_private, grant.may_be_private)?;
        let name = if asked.model == id { model.name() } else { id };
        Ok(json!({
            "id": name,
            "object": "model",
            "created": self.started_s,
            "owned_by": MODEL,
            "max_model_len": context,
            "type": "model",
            "display_name": name,
            "max_input_tokens": context,
        }))
    }

    /// Counts the tokens of a request's prompt. Its user pays for the time that this takes.
    async fn count(&self, endpoint: Endpoint, request: Request) -> Result<Value, Problem> {
        let count = async move |this: Self, slot: Slot, _turn: Turn, body: bytes::Bytes| {
            let (context, shelf) = (this.completions.context, this.store.shelf(slot.user));
            if endpoint == Endpoint::Responses {
                earlier_responses::fetch(
                    (&this.api, &this.completions),
                    &shelf,
                    body.clone(),
                    BODY_BYTES,
                )
                .await?;
            }
            let (count, took) = this
                .completions
                .aside(move |model| {
                    let began = Instant::now();
                    let read = prepare::read(endpoint, &body, (model, context), &shelf);
                    (read.and_then(|(it, _)| it.count(&model.text, context)), began.elapsed())
                })
                .await;
            slot.settle(0, in_tokens(took));
            Ok(match endpoint {
                Endpoint::Responses => {
                    json!({ "object": "response.input_tokens", "input_tokens": count? })
                }
                _ => json!({ "input_tokens": count? }),
            })
        };
        self.in_turn(self.receive(request).await?, count).await
    }

    /// Compares the request's `answer` with the reference.
    async fn compare(&self, endpoint: Endpoint, request: Request) -> Result<Value, Problem> {
        let compare = async move |this: Self, slot: Slot, turn: Turn, body| {
            let Prepared { fitted, mut rows, mut grammars, prepaid, .. } =
                this.prepare((endpoint, Purpose::Comparison), (&slot, &turn), body).await?;
            drop(turn);
            let _place = this
                .comparers
                .enter(slot.user, "comparisons")
                .await
                .inspect_err(|_| slot.settle(prepaid, 0))?;
            let (mut given, rows) = (fitted.answer.expect("it was required"), rows.remove(0));
            given.exact.get_or_insert(this.api.node.pool.exact);
            let count = rows.rows();
            let inputs = given.inputs(rows, &this.api.core.roster());
            let count = count * inputs.len();
            let runs = inputs.into_iter().map(|rows| this.api.core.reference(slot.user, rows));
            let Some(outputs) = Option::<Vec<_>>::from_iter(futures::future::join_all(runs).await)
            else {
                slot.settle(prepaid, 0);
                return Err(Problem::unavailable("no auditor is there to run the reference"));
            };
            let outputs = this
                .completions
                .aside(move |_| outputs.iter().map(|it| it.unpack()).collect())
                .await;
            let mut completion = Completion::several(this.completions, fitted.settings).0.remove(0);
            completion.grammar = grammars.pop();
            let found = completion.compare(outputs, &given).await;
            // An answer that broke its schema may be compared like any other.
            let (grammar_cost, _) = finish(Vec::from_iter(completion.grammar)).await;
            slot.settle(prepaid, CHECK_PRICE * count + grammar_cost);
            let first_difference = found.iter().position(|(_, agrees)| !agrees);
            // A gateway starts anew for each model, and nothing tells when an earlier one was served.
            let may_be_of_another_model = !this.api.node.pool.former_models.is_empty()
                && given.created.is_some_and(|it| u64::from(it) < this.started_s);
            if first_difference.is_some() && may_be_of_another_model {
                let why = "this answer is not the present model's, but may be that of one which the \
                           pool served before; to compare it all the same, leave out `created`";
                return Err(Problem::bad_request(why).of("answer", "model_changed"));
            }
            Ok(json!({
                "object": "comparison",
                "status": if first_difference.is_some() { "differs" } else { "matches" },
                "first_difference": first_difference,
                "tolerance": given.tolerance(),
                "reference_logprobs": found.iter().map(|it| it.0).collect::<Value>(),
            }))
        };
        self.in_turn(self.receive(request).await?, compare).await
    }
}

fn check_privacy(is_asked_for: bool, is_granted: bool) -> Result<(), Problem> {
    let why = "this token may not ask for private answers; the pool's operator can make one that \
               may, with `token --private`";
    match is_asked_for && !is_granted {
        true => Err(Problem::new(StatusCode::FORBIDDEN, why).of("model", "private_not_allowed")),
        false => Ok(()),
    }
}

fn check_model(model: &TextModel, asked: &str) -> Result<(), Problem> {
    let name = model.name();
    let why = format_args!("the model `{asked:.80}` does not exist; this pool serves `{name}`");
    match asked == MODEL || asked == name {
        true => Ok(()),
        false => Err(Problem::not_found(why).of("model", "model_not_found")),
    }
}
