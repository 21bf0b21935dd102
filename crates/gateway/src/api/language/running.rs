//! A request's sessions under way, as its user sees them.

use std::{sync::Arc, time::Instant};

use futures::FutureExt;
use hearthmesh_dispatch::CheckError;
use hearthmesh_host::http::{Problem, keep_open};
use serde_json::{Value, json};
use tokio::sync::oneshot;

use super::{
    Service,
    answer::{Answer, CACHED, Token},
    endpoint::Writer,
    prepare::{CHECK_PRICE, Prepared, finish},
    request::Fitted,
};
use crate::{
    api::{
        admission::{Resource, Slot},
        receipts::await_check,
        shown::{explain_check, failure},
        state::{About, EXACT_PRICE},
    },
    language::{Completion, Reader},
    served::{Caller, Served},
};

pub(super) struct Running {
    pub answer: Answer,
    pub writer: Box<dyn Writer>,
    pub streams: bool,
    pub slot: Arc<Slot>,
    pub service: Service,
    reader: Reader,
    sessions: Option<oneshot::Receiver<Result<Made, Problem>>>,
    /// The choices that have no token yet.
    prefilling: Vec<usize>,
    /// How many of the likeliest tokens go with each of a prompt's scores.
    likeliest: usize,
}

/// An answer whose sessions have ended.
struct Made {
    served: Served,
    /// What the response's `hearthmesh` object has beside its [`About`].
    more: Value,
}

pub(super) enum Update {
    Token(Token),
    /// With the response's `hearthmesh` object.
    End(Result<Value, Problem>),
}

impl Running {
    pub fn start(service: Service, slot: Arc<Slot>, prepared: Prepared) -> Self {
        let Prepared { fitted, rows, grammars, prepaid, routes, at_once, asked } = prepared;
        let Fitted { settings, manner, form, .. } = fitted;
        let answer = Answer::new(service.completions.model.clone(), &settings, manner.created);
        let sampling = settings[0].sampling;
        let seed = settings[0].seeds.as_deref().map_or(json!(sampling.seed), |it| json!(it));
        let prompts =
            answer.choices.iter().map(|it| (rows[it.prompt_index].clone(), it.prompt.clone()));
        let prompts = Vec::from_iter(prompts);
        let (mut choices, reader) = Completion::several(service.completions.clone(), settings);
        choices.iter_mut().zip(grammars).for_each(|(it, grammar)| it.grammar = Some(grammar));
        let (api, held, started) = (service.api.clone(), slot.clone(), Instant::now());
        let run = async move {
            let (exact, check) = (manner.assurance.is_exact(), manner.assurance.check);
            let caller = Caller {
                user: held.user,
                exact,
                streams: manner.streams,
                check,
                cache_key: manner.cache_key,
                declared: manner.declared,
                asked: Some(asked),
            };
            let served = api.core.generate(caller, &prompts, &mut choices, at_once).await;
            let was_cancelled = choices.iter().any(Completion::was_cancelled);
            let picked: usize = choices.iter().map(Completion::picked).sum();
            let taken_back: usize = choices.iter().map(|it| it.rows_taken_back).sum();
            let (grammars_cost, kept) =
                finish(choices.into_iter().filter_map(|it| it.grammar).collect()).await;
            let served = kept.and(served.map_err(Problem::from));

            // A pool that gave no token charges for none, unless it was the user who broke off.
            let is_read = picked > 0 || was_cancelled;
            let read = if is_read { prompts.iter().map(|it| it.1.len()).sum() } else { 0 };
            let checks = check && served.is_ok() && !was_cancelled;
            let price = if exact { EXACT_PRICE } else { 1 };
            held.settle(prepaid, price * (read + picked + taken_back) + grammars_cost);
            api.tally.prompt_tokens.inc_by(read as u64);
            api.tally.answer_tokens.inc_by(picked as u64);
            // A failed answer's routes are not known here, but each gave a token.
            let further = |it: &Served| {
                it.route
                    .len()
                    .saturating_sub(it.entry.receipt.first_route.len())
                    .div_ceil(api.node.pool.stages)
            };
            routes.settle(&api.admission, served.as_ref().map_or(picked, further));
            let served = served?;
            api.tally.answered(api.book.peek(&served.entry.receipt), started.elapsed());
            let mut more = json!({ "seed": seed, CACHED: served.cached_tokens });
            if checks {
                more["check"] = await_check(&api, served.entry.receipt).await;
                if more["check"] != failure(CheckError::Unable) {
                    held.settle(0, CHECK_PRICE * (read + picked));
                }
            }
            Ok(Made { served, more })
        };
        // Its room is held through its check, so that a user's checks wait behind that user's own.
        let held = slot.clone();
        let sessions =
            service.strands.spawn(run.inspect(move |_| held.release(&Resource::OF_SESSIONS)));
        Self {
            prefilling: (0..answer.choices.len()).collect(),
            answer,
            writer: form.writer(service.store.shelf(slot.user)),
            streams: manner.streams,
            slot,
            service,
            reader,
            sessions: Some(sessions),
            likeliest: sampling.logprobs.unwrap_or(0),
        }
    }

    /// None after the end.
    pub async fn next(&mut self) -> Option<Update> {
        // While the reader is the one behind, its connection counts as idle.
        let Some(mut piece) = keep_open(self.reader.pieces.recv()).await else {
            let end = keep_open(self.sessions.take()?).await;
            return Some(Update::End(self.hand_over(end.expect("a panic ends the process")).await));
        };
        if self.answer.receipt.is_empty() {
            self.answer.receipt = self.reader.receipt.get().cloned().unwrap_or_default();
        }
        let (outputs, mut scores) = (std::mem::take(&mut piece.prompt_outputs), Vec::new());
        if !outputs.is_empty() {
            let prompt = self.answer.choices[piece.choice].prompt.clone();
            scores =
                keep_open(self.service.completions.score(&prompt, outputs, self.likeliest)).await;
        }
        if self.prefilling == [piece.choice] {
            self.slot.release(&[Resource::Work]);
        }
        self.prefilling.retain(|choice| *choice != piece.choice);
        Some(Update::Token(Token { piece, scores }))
    }

    /// The label is taken only now, since a slow reader may get here long after the sessions' end.
    async fn hand_over(&mut self, made: Result<Made, Problem>) -> Result<Value, Problem> {
        let Made { served, mut more } = made?;
        // An answer that was made again has another receipt.
        self.answer.receipt.clone_from(&served.entry.id);
        let about = About::of(&self.service.api, &served).await;
        if let (Some(more), Value::Object(about)) = (more.as_object_mut(), json!(about)) {
            more.extend(about);
        }
        explain_check(&mut more);
        Ok(more)
    }
}
