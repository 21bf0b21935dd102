//! Puts a canary in the place of a user's session, when the secret coin says so.
//!
//! Invariants:
//! - Whether a session is refused, and when it leaves, do not depend on the coin.
//! - Nothing that volunteers made of a canary reaches its user, whose answer is the reference's.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use hearthmesh_dispatch::{
    Payload, SessionError,
    canary::{self, Coin},
};
use hearthmesh_model::Tensor;
use parking_lot::Mutex;

use super::{
    driver::{Output, Request, carry},
    state::Core,
};
use crate::gateway::{
    generator::Generator,
    language::{Completion, Completions, Pace, Paced, ShortPrompts},
    reference::{Reference, chunks},
};

pub(super) struct Canaries {
    core: Arc<Core>,
    coin: Mutex<Coin>,
    /// None in a pool without canaries.
    reference: Option<Arc<Reference>>,
    language: Option<(Arc<Completions>, Pace)>,
    short_prompts: Arc<Mutex<ShortPrompts>>,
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
            Reference::open(model, pool.max_rows)
        };
        let reference = (pool.verification && share > 0.0).then(open).transpose();
        let reference = reference.context("for its canaries, a gateway has to run every stage")?;
        let pace = |(it, reference): (Arc<Completions>, &Arc<Reference>)| {
            let pace = Pace::measure(reference, &it.model);
            (it, pace)
        };
        let language = language.zip(reference.as_ref()).map(pace);
        let short_prompts =
            ShortPrompts::open(&core.node.data_dir, core.index, pool.gateways.len())?;
        let (coin, short_prompts) =
            (Coin::new(rand::random(), share).into(), Arc::new(short_prompts.into()));
        Ok(Self { core, coin, reference, language, short_prompts })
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
        if !self.coin.lock().toss(None) {
            return carry(&self.core, request, output).await;
        }
        let (user, prompt) = self.displace(&mut request, made_up);
        carry(&self.core, request, &mut Output::default()).await?;
        let (rows, mut parts) = (prompt.rows(), Vec::new());
        let mut seat = reference.seat(user, rows);
        for chunk in chunks(prompt) {
            parts.push(seat.forward(chunk).await);
        }
        output.0 = Tensor::join(&parts, 0..rows);
        Ok(())
    }

    /// Runs the session of one `answer`, as a later turn if it can be one.
    pub(super) async fn generate(
        &self,
        mut request: Request<'_>,
        answer: &mut Completion,
    ) -> Result<(), SessionError> {
        let ((owner, tokens), user) = (request.turn, request.payload.user.unwrap_or_default());
        let Some((reference, (language, pace))) =
            self.reference.as_ref().zip(self.language.as_ref())
        else {
            request.earlier = self.core.turns.lock().take(owner, tokens);
            return carry(&self.core, request, answer).await;
        };
        let waited = request.draft.waited().unwrap_or_default();
        tokio::select! {
            biased;
            () = answer.cancelled() => return Err(SessionError::Cancelled),
            admitted = admit(reference, (user, waited), &request.draft.is_admitted) => admitted?,
        }
        request.earlier = self.core.turns.lock().take(owner, tokens);
        let (earlier, most) = (request.earlier.as_ref(), tokens.len() + answer.max_tokens());
        let mut paced = Paced::new(answer, *pace, tokens.len());
        let is_chosen = self.coin.lock().toss(earlier.map(|(it, _)| it.made_up.is_some()));
        if is_chosen && reference.is_overbooked() {
            // A canary's rows are not this prompt's.
            request.earlier = None;
        } else if is_chosen {
            let kept = earlier.and_then(|(it, rows)| it.made_up.as_ref()?.get(..*rows as usize));
            let (kept, seat) = (kept.unwrap_or_default().into(), reference.seat(user, most));
            match language.make_up((kept, tokens.len()), self.short_prompts.clone()).await {
                Some(made_up) => {
                    let (_, prompt) = self.displace(&mut request, made_up.rows.clone());
                    paced.displace(prompt, made_up, seat);
                }
                None => request.earlier = None,
            }
        }
        let ended = match paced.wait_to_leave().await {
            Ok(()) => carry(&self.core, request, &mut paced).await,
            hung_up => hung_up,
        };
        if paced.end().await {
            self.core.lock().counters.late_canaries += 1;
        }
        ended
    }

    /// Gives the user and its prompt. The canary keeps that user, who chose its size and its moment.
    fn displace(&self, request: &mut Request<'_>, made_up: Tensor) -> (u64, Tensor) {
        self.core.lock().counters.canaries += 1;
        request.payload = Payload { canary: true, repeat: false, ..request.payload };
        (request.payload.user.unwrap_or_default(), std::mem::replace(&mut request.prompt, made_up))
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
        let reference = Reference::open(&Model::tiny(2), context).unwrap();
        let ([request, other], mut seats) = ([false; 2].map(AtomicBool::new), Vec::new());
        for _ in 0..2 {
            admit(&reference, asker, &request).await.unwrap();
            seats.push(reference.seat(1, context));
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
