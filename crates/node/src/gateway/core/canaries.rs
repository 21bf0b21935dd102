//! Puts a canary in the place of a user's session, when the secret coin says so.
//!
//! Invariants:
//! - Whether a session is refused, and when it leaves, do not depend on the coin.
//! - In an overload, a request is refused if its [`Floor`] has allowed no token in [its time](pace::wait_max),
//!   or if it has none [soon after](pace::TRIP_MIN). It stays in an overload that it has met.
//! - Nothing that volunteers made of a canary reaches its user, whose answer is the reference's.

use std::{
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use async_trait::async_trait;
use hearthmesh_dispatch::{
    Payload, SessionError,
    canary::{self, Coin},
};
use hearthmesh_model::Tensor;
use parking_lot::Mutex;
use tokio::{
    sync::SetOnce,
    time::{Instant, sleep, sleep_until},
};

use super::{
    driver::{Output, Request, carry},
    state::Core,
    turns::{Owner, Parked},
};
use crate::gateway::{
    answers::Entry,
    generator::Generator,
    language::{Completion, Completions, Displaced, Paced, ShortPrompts},
    pace::{self, Floor},
    reference::{Kept, Reference},
};

/// The stand-in's answer is held back for so many times what the reference needs for it, and so much more.
const HELD_FOR: (f64, f64) = (3.0, 0.001);

pub(super) struct Canaries {
    core: Arc<Core>,
    coin: Mutex<Coin>,
    /// None in a pool without canaries.
    reference: Option<Arc<Reference>>,
    language: Option<Arc<Completions>>,
    short_prompts: Arc<Mutex<ShortPrompts>>,
}

/// The stand-in's generator in a pool that has canaries. Every answer takes as long as a displaced one,
/// or a user who waits for each would send the request after a canary later.
struct Held<'a> {
    output: &'a mut Output,
    time: Duration,
    /// With its user and that user's prompt.
    displaced: Option<(&'a Arc<Reference>, u64, Tensor)>,
}

#[async_trait]
impl Generator for Held<'_> {
    async fn pick(&mut self, output: Tensor) -> Option<Tensor> {
        let held = sleep(self.time);
        match &self.displaced {
            None => self.output.0 = Some(output),
            Some((reference, user, prompt)) if self.output.0.is_none() => {
                let mut seat = reference.seat(reference.pace.enter(*user), prompt.rows());
                self.output.0 = Tensor::join(&seat.forward(prompt.clone()).await, 0..prompt.rows());
            }
            Some(_) => {}
        }
        held.await;
        None
    }

    fn release(&mut self, _: usize, _: Option<&Entry>) {}

    fn rewind(&mut self, _: usize) {}

    async fn cancelled(&self) {
        self.output.cancelled().await;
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
        let open = || {
            (0..pool.stages).try_for_each(|position| pool.reference.check(model, position))?;
            Reference::open(model, pool.max_rows, share)
        };
        let reference = (pool.verification && share > 0.0).then(open).transpose();
        let reference = reference.context("for its canaries, a gateway has to run every stage")?;
        let short_prompts =
            ShortPrompts::open(&core.node.data_dir, core.index, pool.gateways.len())?;
        let (coin, short_prompts) =
            (Coin::new(rand::random(), share).into(), Arc::new(short_prompts.into()));
        Ok(Self { core, coin, reference, language, short_prompts })
    }

    /// Never returns, in a pool that has a pace.
    pub(super) async fn keep_probing(&self) {
        if let Some(reference) = self.reference.as_ref().filter(|_| self.language.is_some()) {
            reference.keep_probing().await;
        }
    }

    /// The stand-in's answer to `request`.
    pub(super) async fn infer(
        &self,
        mut request: Request<'_>,
        output: &mut Output,
    ) -> Result<(), SessionError> {
        let Some(reference) = &self.reference else {
            return carry(&self.core, request, output).await;
        };
        // Every request takes the time that this does.
        let prompt = &request.prompt;
        let made_up = canary::rows(prompt.rows(), prompt.width(), &mut rand::rng());
        let made_up = Tensor::round(&made_up, prompt.element());
        let held_s = HELD_FOR.0 * reference.costs.prompt(0..prompt.rows()) + HELD_FOR.1;
        let user = request.payload.user.unwrap_or_default();
        let is_chosen = self.coin.lock().toss(None);
        let displaced = is_chosen.then(|| (reference, user, self.displace(&mut request, made_up)));
        let mut held = Held { output, time: Duration::from_secs_f64(held_s), displaced };
        carry(&self.core, request, &mut held).await
    }

    /// Runs the session of one `answer`, as a later turn if it can be one.
    pub(super) async fn generate(
        &self,
        mut request: Request<'_>,
        answer: &mut Completion,
    ) -> Result<(), SessionError> {
        let ((owner, tokens), user) = (request.turn, request.payload.user.unwrap_or_default());
        let Some((reference, language)) = self.reference.as_ref().zip(self.language.as_ref())
        else {
            request.earlier = self.core.turns.lock().take(owner, tokens);
            return carry(&self.core, request, answer).await;
        };
        let (draft, costs, scores_prompt) =
            (request.draft, reference.costs, answer.scores_prompt());
        let new_rows = |reused: usize| if scores_prompt { 0 } else { reused }..tokens.len();
        let (wait_max, waited) = (pace::wait_max(costs.prompt(0..tokens.len())), draft.waited());
        let deadline = Instant::now() + wait_max.saturating_sub(waited.unwrap_or_default());
        let has_met_overload = AtomicBool::new(false);
        let is_overloaded = || {
            let is_now = reference.pace.is_overloaded(user);
            has_met_overload.fetch_or(is_now, Relaxed) || is_now
        };
        let refused = async |floor: Option<&Floor>| {
            let within = deadline - Instant::now();
            while !draft.is_refused.load(Relaxed) {
                let left = deadline - Instant::now();
                let gives_way = |it: &Floor| it.place.gives_way(it.work(), (left, within));
                // Once one choice may have a token, the others take their time.
                if is_overloaded()
                    && waited.is_some()
                    && !draft.is_allowed.load(Relaxed)
                    && (left.is_zero() || floor.is_some_and(gives_way))
                {
                    break;
                }
                sleep(if left.is_zero() { pace::LOOK_EVERY } else { left.min(pace::LOOK_EVERY) })
                    .await;
            }
            draft.is_refused.store(true, Relaxed);
        };
        let has_room = async {
            let work = costs.prompt(new_rows(self.core.turns.lock().reusable_rows(owner, tokens)));
            admit(reference, (user, waited.unwrap_or_default()), &draft.is_admitted).await?;
            while let left = deadline - Instant::now()
                && !left.is_zero()
                && !reference.pace.has_room(user, work, left)
            {
                sleep(pace::LOOK_EVERY).await;
                admit(reference, (user, Duration::ZERO), &draft.is_admitted).await?;
            }
            Ok(())
        };
        tokio::select! {
            biased;
            () = answer.cancelled() => return Err(SessionError::Cancelled),
            () = refused(None) => return Err(SessionError::Overloaded),
            has_room = has_room => has_room?,
        }
        let reused;
        (request.earlier, reused) = self.take_earlier(owner, tokens);
        let caches = request.earlier.as_mut().and_then(|(it, _)| it.kept.take());
        let (earlier, most) = (request.earlier.as_ref(), tokens.len() + answer.max_tokens());
        let (place, entered) = (reference.pace.enter(user), Instant::now());
        let floor = Floor::new(place.clone(), costs, new_rows(reused));
        let refusal = SetOnce::new();
        let mut paced = Paced::new(answer, &floor, &refusal);
        let is_chosen = self.coin.lock().toss(earlier.map(|(it, _)| it.made_up.is_some()));
        let kept = earlier.and_then(|(it, rows)| {
            let (tokens, first) = it.made_up.as_ref()?;
            Some((tokens.get(..*rows as usize)?.into(), first.clone()))
        });
        let chosen = is_chosen.then(|| (kept, reference.seat(place.clone(), most)));
        // Opens the floor, and returns only if the session is to be refused.
        let opening = async {
            tokio::select! {
                biased;
                () = refused(Some(&floor)) => return,
                () = floor.wait_for_prompt() => {}
            }
            if draft.is_refused.load(Relaxed) {
                return;
            }
            draft.is_allowed.store(true, Relaxed);
            floor.open();
            if wait_max == pace::WAIT_MAX && is_overloaded() {
                sleep_until(deadline + pace::TRIP_MIN).await;
                if draft.waited().is_some() {
                    return;
                }
            }
            pending().await
        };
        let refusing = async {
            opening.await;
            _ = refusal.set(());
            pending().await
        };
        let session = async {
            let displaced = async {
                let (kept, seat) = chosen?;
                let short_prompts = self.short_prompts.clone();
                let made_up = language
                    .make_up((kept, tokens.len()), request.prefixes.tokens().into(), short_prompts)
                    .await;
                let prompt = self.displace(&mut request, made_up.rows.clone());
                Some(Displaced { prompt, made_up, seat, earlier: caches })
            };
            paced.wait_to_leave(displaced).await?;
            request.is_hurried = entered.elapsed() < pace::LONG_WAIT
                || wait_max == pace::WAIT_MAX && is_overloaded();
            carry(&self.core, request, &mut paced).await
        };
        let ended = tokio::select! {
            biased;
            never = refusing => never,
            ended = session => ended,
        };
        let ended = ended.map_err(|why| paced.explain(why));
        let has_failed = ended == Err(SessionError::Overloaded) && draft.waited().is_some();
        draft.is_refused.fetch_or(has_failed, Relaxed);
        if paced.end(&ended).await {
            self.core.lock().counters.late_canaries += 1;
        }
        ended
    }

    /// The turn that a prompt of these `tokens` follows, and the rows that the reference would have from it.
    /// A displaced conversation whose caches are lost begins anew, with a new coin, since it could not keep
    /// to a later turn's floor. Volunteers see one that ends early, so that counts as a late canary.
    fn take_earlier(&self, owner: Owner, tokens: &[u32]) -> (Option<(Parked, u32)>, usize) {
        let mut turns = self.core.turns.lock();
        let (reused, earlier) = (turns.reusable_rows(owner, tokens), turns.take(owner, tokens));
        drop(turns);
        if earlier.as_ref().and_then(|(it, _)| it.kept.as_ref()).is_some_and(Kept::is_lost) {
            self.core.lock().counters.late_canaries += 1;
            return (None, 0);
        }
        (earlier, reused)
    }

    /// Gives the user's prompt. The canary keeps that user, who chose its size and its moment.
    fn displace(&self, request: &mut Request<'_>, made_up: Tensor) -> Tensor {
        self.core.lock().counters.canaries += 1;
        request.payload = Payload { canary: true, repeat: false, ..request.payload };
        std::mem::replace(&mut request.prompt, made_up)
    }
}

/// A request is refused only until one of its choices `is_admitted`. The others then take turns, since
/// it may be their own siblings who fill the user's share, and a refusal would throw those away.
async fn admit(
    reference: &Reference,
    (user, mut waited): (u64, Duration),
    is_admitted: &AtomicBool,
) -> Result<(), SessionError> {
    while let Err(refusal) = reference.admit(user, std::mem::take(&mut waited)).await {
        if !is_admitted.load(Relaxed) {
            return Err(refusal);
        }
    }
    is_admitted.store(true, Relaxed);
    Ok(())
}

#[cfg(test)]
mod tests {
    use hearthmesh_audit::Calibrated;
    use hearthmesh_model::Model;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_choice_outwaits_its_displaced_siblings_and_another_request_is_refused() {
        let (context, asker) = (1 << 30, (1, Duration::ZERO));
        let reference = Reference::open(&Model::tiny(2), context, 1.0).unwrap();
        let ([request, other], mut seats) = ([false; 2].map(AtomicBool::new), Vec::new());
        for _ in 0..2 {
            admit(&reference, asker, &request).await.unwrap();
            seats.push(reference.seat(reference.pace.enter(1), context));
        }
        let siblings = async {
            tokio::time::sleep(Duration::from_secs(600)).await;
            seats.clear();
        };
        let (third, other, ()) = tokio::join!(
            admit(&reference, asker, &request),
            admit(&reference, asker, &other),
            siblings
        );
        assert_eq!((third, other), (Ok(()), Err(SessionError::Overloaded)));
    }
}
