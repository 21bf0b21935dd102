//! A request's sessions under way, as its user sees them.

use std::{collections::VecDeque, sync::Arc, time::Instant};

use futures::FutureExt;
use hearthmesh_dialects::{
    Answer, Assurance, CACHED, Fitted, Listener, Settings, Stretch, Token, Writer,
    exchange::answer_digest, reach::Thread,
};
use hearthmesh_dispatch::CheckError;
use hearthmesh_grammar::Grammar;
use hearthmesh_host::http::{Problem, keep_open};
use itertools::Itertools;
use serde_json::{Value, json};
use tokio::sync::oneshot;

use super::{
    Service, checked,
    prepare::{CHECK_PRICE, Prepared, finish},
};
use crate::{
    api::{
        admission::{Resource, Slot},
        receipts::await_check,
        shown::{explain_check, failure},
        state::{About, EXACT_PRICE},
    },
    language::{Completion, Reader},
    served::{Caller, Prompt, Served},
    signed_receipt::Exchange,
};

/// So many tokens of a prompt that volunteers had kept count as one.
const REUSED_A_TOKEN: usize = 10;

pub(super) struct Running {
    pub answer: Answer,
    pub writer: Box<dyn Writer>,
    pub streams: bool,
    pub slot: Arc<Slot>,
    pub service: Service,
    /// Nothing leaves until it has been [`checked`].
    awaits_check: bool,
    /// Nor then, unless it has passed. Otherwise that holds only for calls.
    must_pass: bool,
    /// Of its request.
    digest: [u8; 32],
    /// All of an answer that may be made again, from its sessions' end until it has been read.
    gathered: Option<VecDeque<Update>>,
    /// One for each choice, if its request names nobody.
    listeners: Vec<Listener>,
    reader: Reader,
    sessions: Option<oneshot::Receiver<Result<Box<Made>, Problem>>>,
    /// The choices that have no token yet.
    prefilling: Vec<usize>,
    /// How many of the likeliest tokens go with each of a prompt's scores.
    likeliest: usize,
}

/// An answer whose sessions have ended.
pub(super) struct Made {
    served: Served,
    /// What the response's `hearthmesh` object has beside its [`About`].
    more: Value,
}

pub(super) enum Update {
    Token(Token),
    End(Result<Box<Made>, Problem>),
}

impl Running {
    pub fn start(service: Service, slot: Arc<Slot>, prepared: Prepared) -> Self {
        let Prepared { fitted, rows, grammars, prepaid, routes, at_once, asked } = prepared;
        let Fitted { settings, manner, form, history, .. } = fitted;
        let answer = Answer::new(service.completions.model.clone(), &settings, manner.created);
        let sampling = settings[0].sampling;
        let Assurance { check, must_pass, .. } = manner.assurance;
        let awaits_check = must_pass || check && !settings[0].allowed.tools.is_empty();
        let seed = settings[0].seeds.as_deref().map_or(json!(sampling.seed), |it| json!(it));
        let text = &service.completions.model.text;
        let reach = |it: &Settings| history.as_ref().map(|history| history.reach(text, &it.prompt));
        let reaches =
            Vec::from_iter(settings.iter().map(|it| Arc::new(reach(it).unwrap_or_default())));
        let prompts = Vec::from_iter(answer.choices.iter().map(|it| {
            let thread = Thread { reach: reaches[it.prompt_index].clone(), ..Thread::default() };
            Prompt { rows: rows[it.prompt_index].clone(), tokens: it.prompt.clone(), thread }
        }));
        let listeners =
            prompts.iter().filter_map(|it| history.as_ref()?.listener(&it.thread)).collect();
        let (mut choices, reader) = Completion::several(service.completions.clone(), settings);
        choices.iter_mut().zip(grammars).for_each(|(it, grammar)| it.grammar = Some(grammar));
        let (api, held, started) = (service.api.clone(), slot.clone(), Instant::now());
        let run = async move {
            let (exact, is_private) = (manner.assurance.is_exact(), manner.is_private);
            let caller = Caller {
                user: held.user,
                exact,
                streams: manner.streams && !awaits_check,
                check,
                is_private,
                cache_key: manner.cache_key,
                declared: manner.declared,
                asked: Some(asked),
            };
            let served = if awaits_check {
                // Boxed, or every stream would have room for it.
                Box::pin(checked::generate(&api, caller, &prompts, &mut choices, at_once)).await
            } else {
                let served = api.core.generate(caller, &prompts, &mut choices, at_once).await;
                served.map(|it| (it, None)).map_err(Problem::from)
            };
            let was_cancelled = choices.iter().any(Completion::was_cancelled);
            let picked: usize = choices.iter().map(Completion::picked).sum();
            let grammars = Vec::from_iter(choices.into_iter().filter_map(|it| it.grammar));
            let coerced =
                Value::from_iter(grammars.iter().flat_map(Grammar::coerced).unique().cloned());
            let (grammars_cost, kept) = finish(grammars).await;

            // A pool that gave no token charges for none, unless it was the user who broke off.
            let is_read = picked > 0 || was_cancelled;
            let read = if is_read { prompts.iter().map(|it| it.tokens.len()).sum() } else { 0 };
            let checks = check && served.is_ok() && kept.is_ok() && !was_cancelled;
            let price = match exact {
                _ if is_private => CHECK_PRICE,
                true => EXACT_PRICE,
                false => 1,
            };
            let reused = served.as_ref().map_or(0, |(it, _)| read.min(it.cached_tokens as usize));
            let charged = read - reused + reused.div_ceil(REUSED_A_TOKEN) + picked;
            held.settle(prepaid, price * charged + grammars_cost);
            api.tally.prompt_tokens.inc_by(read as u64);
            api.tally.answer_tokens.inc_by(picked as u64);
            // A failed answer's routes are not known here, but each gave a token.
            let further = |(it, _): &(Served, _)| {
                it.route
                    .len()
                    .saturating_sub(it.entry.receipt.first_route.len())
                    .div_ceil(api.node.pool.stages)
            };
            routes.settle(&api.admission, served.as_ref().map_or(picked, further));
            let (served, found) = served?;
            if let Err(mut problem) = kept {
                if awaits_check {
                    // It quotes the answer.
                    checked::vet(&api, &served, found.as_ref().unwrap_or(&Value::Null), true)?;
                }
                // It blames the model, and a cheater can bring it about.
                let (id, label) = (&served.entry.id, api.core.hand_over(&served.entry));
                problem.message += &format!(". Its receipt is {id}");
                return Err(problem.with("receipt", &**id).with("integrity", json!(label)));
            }
            api.tally.answered(api.book.peek(&served.entry.receipt), started.elapsed());
            let mut more = json!({ "seed": seed, CACHED: served.cached_tokens });
            if manner.assurance.coerce {
                more["coerced"] = coerced;
            }
            if manner.left_out > 0 {
                more["left_out"] = manner.left_out.into();
            }
            if checks {
                more["check"] = match found {
                    Some(found) => found,
                    None => Box::pin(await_check(&api, served.entry.receipt, is_private)).await,
                };
                if more["check"] != failure(CheckError::Unable) {
                    // Auditors keep what they have computed only in `exact`.
                    held.settle(0, CHECK_PRICE * if exact { charged } else { read + picked });
                }
            }
            Ok(Box::new(Made { served, more }))
        };
        // Its room is held through its check, so that a user's checks wait behind that user's own.
        let held = slot.clone();
        let sessions =
            service.strands.spawn(run.inspect(move |_| held.release(&Resource::OF_SESSIONS)));
        Self {
            prefilling: (0..answer.choices.len()).collect(),
            answer,
            writer: form.writer(service.store.shelf(slot.user).for_response(manner.is_private)),
            streams: manner.streams,
            slot,
            service,
            awaits_check,
            must_pass,
            digest: manner.digest,
            gathered: None,
            listeners,
            reader,
            sessions: Some(sessions),
            likeliest: sampling.logprobs.unwrap_or(0),
        }
    }

    /// Reads the next `tokens` of a `choice`, which its client is about to get.
    pub fn read(&mut self, choice: usize, tokens: impl IntoIterator<Item = Token>) -> Stretch {
        let stretch = self.answer.read(choice, tokens);
        if let Some(listener) = self.listeners.get_mut(choice) {
            listener.hear(
                &self.answer.model.text,
                &stretch,
                self.answer.choices[choice].ending.is_some(),
            );
        }
        stretch
    }

    /// None after the end.
    pub async fn next(&mut self) -> Option<Update> {
        if self.streams && !self.awaits_check {
            return self.receive().await;
        }
        if self.gathered.is_none() {
            self.gathered = Some(self.gather().await);
        }
        self.gathered.as_mut()?.pop_front()
    }

    /// The tokens of its last making, choice by choice, and then its end. Only the end, if that is an error.
    async fn gather(&mut self) -> VecDeque<Update> {
        let mut choices = Vec::from_iter(self.answer.choices.iter().map(|_| Vec::new()));
        let mut end = loop {
            match self.receive().await.expect("the end comes first") {
                Update::Token(token) => {
                    let tokens = &mut choices[token.piece.choice];
                    if token.piece.is_first {
                        tokens.clear();
                    }
                    tokens.push(token);
                }
                Update::End(end) => break end,
            }
        };
        if self.awaits_check {
            let must_pass = self.must_pass || choices.iter().any(|it| self.answer.calls_in(it));
            end = end.and_then(|made| {
                checked::vet(&self.service.api, &made.served, &made.more["check"], must_pass)
                    .map(|()| made)
            });
        }
        let tokens = choices.into_iter().flatten().filter(|_| end.is_ok());
        let mut updates = VecDeque::from_iter(tokens.map(Update::Token));
        updates.push_back(Update::End(end));
        updates
    }

    async fn receive(&mut self) -> Option<Update> {
        // While the reader is the one behind, its connection counts as idle.
        let Some(mut piece) = keep_open(self.reader.pieces.recv()).await.map(|it| *it) else {
            let end = keep_open(self.sessions.take()?).await.expect("a panic ends the process");
            // An answer that was made again has another receipt.
            end.iter().for_each(|it| self.answer.receipt.clone_from(&it.served.entry.id));
            return Some(Update::End(end));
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

    /// Gives the response's `hearthmesh` object, once the `choices` that are yet to be written are stored. The
    /// label is taken only now, since a slow reader may get here long after the sessions' end.
    pub async fn hand_over(
        &mut self,
        made: Made,
        choices: &mut [Stretch],
    ) -> Result<Value, Problem> {
        let Made { served, mut more } = made;
        if let Some(storing) = self.writer.store(&self.answer, choices) {
            keep_open(storing).await;
        }
        let about = About::of(&self.service.api, &served).await;
        if let (Some(more), Value::Object(about)) = (more.as_object_mut(), json!(about)) {
            more.extend(about);
        }
        explain_check(&mut more);
        let (node, answer) = (&self.service.api.node, &self.answer);
        let spoken = self.writer.spoken(answer, self.streams);
        let exchange = Exchange {
            receipt: &served.entry.id,
            request: self.digest,
            answer: answer_digest(answer.model.name(), &spoken),
        };
        more["proof"] = exchange.prove(node.pool.model, &node.identity);
        if self.awaits_check {
            // A verdict may have come since.
            checked::vet(&self.service.api, &served, &more["check"], false)?;
        }
        Ok(more)
    }
}
