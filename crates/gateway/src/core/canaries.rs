//! Puts a canary in the place of a user's session, when the secret coin says so.
//!
//! Invariants:
//! - When a session leaves does not depend on the coin. Whether it is refused was decided before it came here.
//! - An answer that is made again keeps its coin.
//! - Nothing that volunteers made of a canary reaches its user, whose answer is the reference's. If that
//!   fails, the canary ends and volunteers compute the rest.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use async_trait::async_trait;
use hearthmesh_dispatch::{
    Payload, Release, SessionError,
    canary::{self, Coin},
};
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{
    StageSet,
    displaced::{AnswerStep, Roll, RollCall},
    message::ToAuditor,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{
    Gateway,
    driver::{Output, Request, carry},
    held::StandIn,
    state::{Core, State},
};
use crate::{
    audits::second_computing,
    language::{Completion, Completions, Displaced, Paced, ShortPrompts},
    members::Crew,
    reference::{Earlier, Reference, Seat, Stages},
};

/// A session that its floor has kept this long from leaving has all the usual time for its first step.
const LONG_WAIT: Duration = Duration::from_secs(10);

pub(super) struct Canaries {
    core: Arc<Core>,
    coin: Mutex<Coin>,
    /// A pool with canaries has one of these two.
    pub(super) reference: Option<Arc<Reference>>,
    stand_in: Option<StandIn>,
    language: Option<Arc<Completions>>,
    short_prompts: Arc<Mutex<ShortPrompts>>,
}

#[async_trait]
impl Stages for Core {
    fn held(&self) -> Vec<StageSet> {
        self.auditors.held()
    }

    fn gateways(&self) -> usize {
        self.node.pool.gateways_in(self.node.cell()).count()
    }

    async fn step(&self, seat: usize, step: AnswerStep, limit: Duration) -> Option<Tensor> {
        let output: Tensor = self.auditors.call_one(seat, ToAuditor::Step(step), limit).await?;
        (output.width() == self.node.pool.width && output.rows() > 0).then_some(output)
    }

    async fn call_roll(&self, seat: usize, call: RollCall, limit: Duration) -> Option<Roll> {
        self.auditors.call_one(seat, ToAuditor::RollCall(call), limit).await
    }
}

impl Canaries {
    /// They take the place of this `share` of sessions. Blocks.
    pub(super) fn new(
        core: Arc<Core>,
        share: f64,
        language: Option<Arc<Completions>>,
    ) -> Result<Self> {
        let (model, pool) = (&core.node.model, &core.node.pool);
        let (mut reference, mut stand_in) = (None, None);
        match model.language() {
            _ if !pool.verification || share == 0.0 => {}
            Some(it) => reference = Some(Reference::new(core.clone(), it, pool.max_rows, share)),
            None => {
                let known = (0..pool.stages).try_for_each(|at| pool.reference.check(model, at));
                known.context("for its canaries, a gateway has to run every stage")?;
                stand_in = Some(StandIn::new(model));
            }
        }
        let short_prompts =
            ShortPrompts::open(&core.node.data_dir, core.index, pool.gateways.len())?;
        let (coin, short_prompts) =
            (Coin::new(rand::random(), share).into(), Arc::new(short_prompts.into()));
        Ok(Self { core, coin, reference, stand_in, language, short_prompts })
    }

    /// Never returns, in a pool that has a floor.
    pub(super) async fn keep(&self) {
        if let Some(reference) = &self.reference {
            reference.keep().await;
        }
    }

    /// The stand-in's answer to `request`.
    pub(super) async fn infer(
        &self,
        mut request: Request<'_>,
        output: &mut Output,
    ) -> Result<(), SessionError> {
        let Some(stand_in) = &self.stand_in else {
            return carry(&self.core, request, output).await;
        };
        // Every request takes the time that this does.
        let prompt = &request.prompt;
        let made_up = canary::rows(prompt.rows(), prompt.width(), &mut rand::rng());
        let made_up = Tensor::round(&made_up, prompt.element());
        let (rows, is_chosen) = (prompt.rows(), self.coin.lock().toss(None));
        let displaced = is_chosen.then(|| self.displace(&mut request, made_up));
        let (draft, input) = (request.draft, displaced.clone());
        let ended = carry(&self.core, request, &mut stand_in.hold(output, rows, displaced)).await;
        if let (Some(input), Some(answer)) = (input, &output.0) {
            draft.displaced.lock().push(second_computing::Displaced::of_stand_in(input, answer));
        }
        ended
    }

    /// Runs the session of one `answer`, as a later turn if it can be one.
    pub(super) async fn generate(
        &self,
        mut request: Request<'_>,
        answer: &mut Completion,
    ) -> Result<(), SessionError> {
        let ((owner, tokens), user) = (request.turn, request.payload.user.unwrap_or_default());
        let (thread, reach) = (request.thread, &*request.thread.reach);
        request.payload.answer_rows = answer.tokens_left() as u32;
        // While some stage has no auditor nothing is being checked, so there is no canary to hide.
        let reference = self.reference.as_ref().filter(|it| it.costs().is_some());
        let (Some(reference), Some(language)) = (reference, &self.language) else {
            let earlier = self.core.turns.lock().take(owner, tokens, reach);
            request.earlier = earlier.filter(|(it, _)| it.made_up.is_none());
            return carry(&self.core, request, answer).await;
        };
        self.core.turns.lock().note_auditors_failures(reference.failures());
        let (draft, payload, scores_prompt) =
            (request.draft, request.payload, answer.scores_prompt());
        let new_rows = |reused: usize| if scores_prompt { 0 } else { reused }..tokens.len();
        if draft.waited().is_some() && reference.floors.prompts.lock().is_overrun() {
            return Err(SessionError::Overloaded);
        }
        let reused;
        (request.earlier, reused) =
            self.core.turns.lock().take_with_caches(owner, (tokens, reach), reference.losses());
        let caches = request.earlier.as_mut().and_then(|(it, _)| it.kept.take());
        let (earlier, most) = (request.earlier.as_ref(), tokens.len() + answer.tokens_left());
        // A canary's conversation begins with no prefix that was declared after it.
        earlier.into_iter().for_each(|(it, _)| request.prefixes.limit(it.prefix_rows));
        let (caches, reused) = match request.prefixes.kept() {
            Some((prefix, rows)) if rows > reused => (Some(Earlier::Prefix(prefix)), rows),
            _ => (caches.map(Earlier::Turn), reused),
        };
        let (floor, entered) = (reference.floors.enter(user, new_rows(reused)), Instant::now());
        let mut paced = Paced::new(answer, &floor, draft.waited());
        let as_before = earlier.map(|(it, _)| it.made_up.is_some()).or(thread.coin.get().copied());
        let is_chosen = self.coin.lock().toss(as_before);
        if is_chosen && earlier.is_some() {
            floor.note_choosing();
        }
        thread.coin.get_or_init(|| is_chosen);
        let kept = earlier.and_then(|(it, rows)| {
            let own =
                || Some((&it.tokens, Tensor::join(std::slice::from_ref(&request.prompt), 0..1)?));
            let made_up = it.made_up.as_ref().map(|(tokens, first)| (tokens, first.clone()));
            let (tokens, first) = made_up.or_else(own)?;
            Some((tokens.get(..*rows as usize)?.to_vec(), first))
        });
        let kept_rows = kept.as_ref().map_or(request.prefixes.tokens().len(), |it| it.0.len());
        let seat = is_chosen.then(|| Seat::new(reference, floor.schedule(), most, caches));
        if let Some(seat) = &seat {
            let whose = (user, request.prefixes.shared_rows());
            let displaced = second_computing::Displaced::of_language(seat.keep().trace(), whose);
            if draft.is_to_be_checked {
                let (displaced, core) = (displaced.clone(), self.core.clone());
                tokio::spawn(async move {
                    displaced.is_right((&core.node.model, &core.auditors)).await
                });
            }
            draft.displaced.lock().push(displaced);
        }
        let session = async {
            let displaced = async {
                // Every session has a prompt made up, so that a canary leaves no later.
                let short_prompts = is_chosen.then(|| self.short_prompts.clone());
                let made_up = language
                    .make_up((kept, tokens.len()), request.prefixes.tokens().into(), short_prompts)
                    .await;
                let seat = seat?;
                self.displace(&mut request, made_up.rows.clone());
                Some(Displaced { prompt: tokens.into(), made_up, seat })
            };
            paced.wait_to_leave(tokens.len() - kept_rows, displaced).await?;
            request.is_hurried = entered.elapsed() < LONG_WAIT;
            carry(&self.core, request, &mut paced).await
        };
        let ended = session.await.map_err(|why| paced.explain(why));
        let is_stranded = paced.is_stranded();
        if paced.end().await {
            self.core.lock().counters.late_canaries += 1;
        }
        if is_stranded {
            let ((tokens, prompt), (earlier, prefixes, is_hurried)) =
                (answer.resume(), Default::default());
            let turn = (owner, &tokens[..]);
            let payload = Payload { answer_rows: answer.tokens_left() as u32, ..payload };
            let request =
                Request { payload, prompt, turn, thread, earlier, prefixes, draft, is_hurried };
            return carry(&self.core, request, answer).await;
        }
        ended
    }

    /// Gives the user's prompt. The canary keeps that user, who chose its size and its moment.
    fn displace(&self, request: &mut Request<'_>, made_up: Tensor) -> Tensor {
        self.core.lock().counters.canaries += 1;
        request.payload = Payload { canary: true, repeat: false, ..request.payload };
        std::mem::replace(&mut request.prompt, made_up)
    }
}

impl Gateway {
    /// Whether a canary that took the place of this checked `answer` would have been made again, were it real.
    pub(crate) fn has_spoilt_canary(&self, answer: u64) -> bool {
        let State { crew: Crew { dispatcher, .. }, records, .. } = &*self.core.lock();
        records.canaries_of(answer).iter().any(|it| dispatcher.release_of(*it) == Release::Never)
    }
}
