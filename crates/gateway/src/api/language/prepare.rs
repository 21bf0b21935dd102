//! From a request's arrival until it is paid for, and has room for its sessions.

use std::time::{Duration, Instant};

use axum::{extract, http::StatusCode};
use bytes::Bytes;
use hearthmesh_dialects::{
    BODY_BYTES, Endpoint, Extent, Fitted, ONE_PERSON, Request, Settings, TextModel,
};
use hearthmesh_grammar::{Failure, Grammar, Rules, Unfit, Wishes};
use hearthmesh_host::http::{Problem, keep_open};
use hearthmesh_model::Tensor;
use hearthmesh_protocol::STEP_ROWS_MAX;

use super::{
    BODY_BYTES_A_TOKEN, Service, check_model, check_privacy, earlier_responses,
    further_routes::FurtherRoutes, streams::Streams,
};
use crate::api::{
    admission::{Growth, Needs, Resource, Slot, Turn},
    kept_responses::Shelf,
    state::MODEL,
};

/// Each token of an answer that is checked costs so many more, since an auditor runs it again. That is
/// also the price of a private one.
pub(super) const CHECK_PRICE: usize = 3;
/// So much of a processor's time for a grammar counts as a token, which takes the head about as long.
const CPU_A_TOKEN: Duration = Duration::from_millis(2);
/// A request that is read and then refused costs a token for so many bytes, up to a whole context.
const REFUSED_BYTES_A_TOKEN: usize = 4;
/// So many of an answer's tokens are paid for ahead. With all of them, a chat that gives no
/// `max_tokens` would cost the whole context; with none, a burst of requests would be free.
const PREPAID_MAX: usize = 1024;
/// What a token of an answer takes until it has been read, and what each further number about it does.
const TOKEN_BYTES: usize = 320;
const NUMBER_BYTES: usize = 16;
/// Schemas are kept as a tree, and in less than as much again as text.
const SCHEMA_COPIES: usize = 2;
/// Clients ban a token with this bias.
const BANNING_BIAS: f32 = -100.0;

/// Each API has this key in several places. Inside a text, its quotes would be escaped.
const CACHE_CONTROL: &str = r#""cache_control""#;

/// What a request is sent for.
pub(super) enum Purpose {
    /// This is told whether it is to be streamed, once that has been read.
    Answer(Streams),
    Comparison,
}

/// A request that is paid for and ready to go.
pub(super) struct Prepared {
    pub fitted: Fitted,
    /// What the first stage takes, for each prompt.
    pub rows: Vec<Tensor>,
    /// One for each choice, or none.
    pub grammars: Vec<Grammar>,
    pub prepaid: usize,
    pub routes: FurtherRoutes,
    /// How many of its choices there is room for at a time.
    pub at_once: usize,
    /// When it began to wait for that.
    pub asked: Instant,
}

/// A request for this `model`, and the bytes that its `body` takes as a tree.
pub(super) fn read(
    endpoint: Endpoint,
    body: &[u8],
    (model, context): (&TextModel, usize),
    shelf: &Shelf,
) -> Result<(Request, usize), Problem> {
    let tree_bytes = Extent::default().and(body).check("the body", context)?;
    let mut request = endpoint.read(body, &|id| shelf.recall(id))?;
    request.manner.asks_to_cache = str::from_utf8(body).is_ok_and(|it| it.contains(CACHE_CONTROL));
    check_model(model, request.model.as_deref().unwrap_or(MODEL))?;
    Ok((request, tree_bytes))
}

impl Service {
    pub(super) async fn receive(
        &self,
        request: extract::Request,
    ) -> Result<(Slot, Bytes), Problem> {
        let limit = BODY_BYTES.max(BODY_BYTES_A_TOKEN * self.completions.context);
        self.api.receive(request, limit).await
    }

    /// Does `work` on a request's body, once it is its turn among its user's. That runs in a task of
    /// its own, so that a user who hangs up keeps the turn, and pays all the same.
    pub(super) async fn in_turn<T, F>(
        &self,
        (slot, body): (Slot, Bytes),
        work: impl FnOnce(Self, Slot, Turn, Bytes) -> F,
    ) -> Result<T, Problem>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Problem>> + Send + 'static,
    {
        let turn = slot.turn(body.len()).await?;
        // A user who is in debt gets no more work done.
        slot.prepay(0)?;
        let task = tokio::spawn(work(self.clone(), slot, turn, body));
        keep_open(task).await.expect("a panic ends the process")
    }

    /// Reads a request, has it paid for, and waits for room for its sessions.
    pub(super) async fn prepare(
        &self,
        (endpoint, purpose): (Endpoint, Purpose),
        (slot, turn): (&Slot, &Turn),
        body: Bytes,
    ) -> Result<Prepared, Problem> {
        let (completions, shelf) = (&self.completions, self.store.shelf(slot.user));
        let (context, compares) = (completions.context, matches!(purpose, Purpose::Comparison));
        let fine = context.min(body.len() / REFUSED_BYTES_A_TOKEN);
        if endpoint == Endpoint::Responses {
            earlier_responses::fetch((&self.api, completions), &shelf, body.clone(), BODY_BYTES)
                .await?;
        }
        let Slot { is_one_person, may_be_private, .. } = *slot;
        let fitted = completions.aside(move |model| -> Result<_, Problem> {
            let (mut request, tree_bytes) = read(endpoint, &body, (model, context), &shelf)?;
            check_privacy(request.manner.is_private, may_be_private)?;
            if is_one_person {
                request.manner.cache_key = ONE_PERSON;
            }
            if request.answer.is_some() != compares {
                return Err(Problem::invalid("answer", "a comparison has one, and no other call"));
            }
            if let Purpose::Answer(streams) = purpose {
                streams.learn(request.manner.streams);
            }
            let fitted = request.fit(&model.text, context)?;
            let Settings { allowed, biases, .. } = &fitted.settings[0];
            let is_banned = |end: &u32| biases.contains(&(*end, BANNING_BIAS));
            let bans_ends = model.text.ends().iter().all(is_banned);
            let wishes = Wishes { coerces: fitted.manner.assurance.coerce, bans_ends };
            let rules = Rules::new(&model.text, allowed, wishes);
            Ok((fitted, rules, tree_bytes))
        });
        let (fitted, rules, tree_bytes) = fitted.await.inspect_err(|_| slot.settle(0, fine))?;
        let all = |count: fn(&Settings) -> usize| -> usize {
            fitted.settings.iter().map(|it| it.choices * count(it)).sum()
        };
        let prepaid = all(|it| it.prompt.len()) + PREPAID_MAX.min(all(|it| it.max_tokens));
        let choices = all(|_| 1);
        slot.prepay(prepaid)?;

        let given = fitted.answer.as_ref().map_or(&[][..], |it| &it.token_ids);
        // No token was picked from the row of the last.
        let given = &given[..given.len().saturating_sub(1)];
        let inputs = Vec::from_iter(fitted.settings.iter().map(|it| [&it.prompt, given].concat()));
        let admitted =
            self.wait_for_room((slot, turn), &fitted, &inputs, rules.is_some(), tree_bytes);
        let due = |why: &Problem| if why.status == StatusCode::BAD_REQUEST { fine } else { 0 };
        let at_once = admitted.await.inspect_err(|why| slot.settle(prepaid, due(why)))?;
        let embed = move |model: &TextModel| inputs.iter().map(|it| model.embed(it)).collect();
        let rows = completions.aside(embed).await;
        let mut grammars = Vec::new();
        for rules in rules.iter().cycle().take(choices) {
            let grammar = completions.grammars.start(rules.clone()).await;
            let grammar = grammars.push_mut(grammar.map_err(Problem::unavailable)?);
            let is_usable = grammar.failure().await.is_none();
            let more = [(Resource::GrammarBytes, grammar.bytes - Grammar::USUAL_BYTES)];
            let booked = if is_usable { slot.wait_for(turn, &more).await } else { Ok(()) };
            if !is_usable || booked.is_err() {
                let (cost, kept) = finish(std::mem::take(&mut grammars)).await;
                slot.settle(prepaid, fine + cost);
                kept.and(booked)?;
            }
        }
        let gateways = usize::from(self.api.peers.gateways());
        let further = if compares || fitted.manner.is_private { 0 } else { choices - 1 };
        let routes = FurtherRoutes::charge(&self.api.admission, gateways, slot.user, further)
            .inspect_err(|_| slot.settle(prepaid, fine))?;
        Ok(Prepared {
            fitted,
            rows,
            grammars,
            prepaid,
            routes,
            at_once,
            asked: turn.since().into_std(),
        })
    }

    /// Books what a request with these `inputs` needs. Gives how many sessions may run at once.
    async fn wait_for_room(
        &self,
        (slot, turn): (&Slot, &Turn),
        fitted: &Fitted,
        inputs: &[Vec<u32>],
        has_schemas: bool,
        tree_bytes: usize,
    ) -> Result<usize, Problem> {
        let (pool, settings) = (&self.api.node.pool, &fitted.settings);
        let (row_bytes, schemas) = (pool.width * size_of::<f32>(), usize::from(has_schemas));
        let choices = settings.iter().map(|it| it.choices).sum();
        let answer_bytes: usize = settings.iter().map(|it| answer_bytes(it, row_bytes)).sum();
        let request_bytes = schemas * SCHEMA_COPIES * tree_bytes + fitted.form.bytes(tree_bytes);
        let mut whole = vec![
            (Resource::AnswerBytes, answer_bytes + request_bytes),
            (Resource::GrammarBytes, schemas * choices * Grammar::USUAL_BYTES),
        ];
        let mut input_bytes = inputs.iter().map(Vec::len).sum::<usize>() * row_bytes;
        if fitted.answer.is_some() {
            whole.push((Resource::InputBytes, input_bytes));
            return slot.wait_for(turn, &whole).await.map(|()| 0);
        }
        if fitted.manner.is_private {
            // Its choices take turns.
            whole.extend([(Resource::InputBytes, input_bytes), (Resource::PrivateAnswers, 1)]);
            return slot.wait_for(turn, &whole).await.map(|()| 1);
        }
        // The rows of a list are all there from the start, however few of its sessions run at once.
        if inputs.len() > 1 {
            whole.push((
                Resource::InputBytes,
                std::mem::take(&mut input_bytes) * settings[0].choices,
            ));
        }
        let longest = inputs.iter().map(Vec::len).max().unwrap_or(0);
        let most = settings.iter().map(|it| it.prompt.len() + it.max_tokens).max();
        let needs = Needs {
            // Each stage has at most one step of a prompt at a time.
            work: longest.min(pool.stages * STEP_ROWS_MAX as usize),
            rows: most.map(|most| Growth { prompt: longest, most }),
            input_bytes,
        };
        slot.start(turn, &whole, (choices, needs)).await
    }
}

/// What the choices for one prompt may take until they have been read.
fn answer_bytes(settings: &Settings, row_bytes: usize) -> usize {
    let Settings { choices, max_tokens, prompt, scores_prompt, sampling, .. } = settings;
    let token_bytes = TOKEN_BYTES + sampling.logprobs.unwrap_or(0) * NUMBER_BYTES;
    let prompt_token_bytes = if *scores_prompt { token_bytes + row_bytes } else { NUMBER_BYTES };
    choices * (max_tokens * token_bytes + prompt.len() * prompt_token_bytes)
}

/// What so much of a processor's time costs.
pub(super) fn in_tokens(cpu: Duration) -> usize {
    cpu.div_duration_f32(CPU_A_TOKEN) as usize
}

/// What `grammars` have cost, in tokens, and whether their answers may be given.
pub(super) async fn finish(grammars: Vec<Grammar>) -> (usize, Result<(), Problem>) {
    let (mut cpu, mut kept) = (Duration::ZERO, Ok(()));
    for mut grammar in grammars {
        if let Some(failure) = grammar.failure().await {
            kept = Err(invalid_schema(failure));
        }
        cpu += grammar.cpu;
    }
    (in_tokens(cpu), kept)
}

fn invalid_schema(Failure { why, unfit }: &Failure) -> Problem {
    let refuse = |why| Problem { code: Some("invalid_schema"), ..Problem::bad_request(why) };
    let Some(Unfit { path, value }) = unfit else {
        return refuse(format!("the answer cannot be held to its schema or its tools: {why:.400}"));
    };
    let advice = "To have a mask choose values that fit, set `hearthmesh.coerce`";
    refuse(format!("the model's answer does not fit its schema: {why:.400}. {advice}"))
        .with("path", &**path)
        .with("value", serde_json::from_str::<serde_json::Value>(value).unwrap_or_default())
}
