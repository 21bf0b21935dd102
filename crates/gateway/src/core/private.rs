//! Private answers. Auditors compute them as they do displaced ones, but with no deadline, and no canary goes out.
//!
//! Invariants:
//! - Nothing here has a way to a volunteer: it starts no session, and leaves no turn, prefix or attempt behind.
//! - It tosses no coin, and bears on no floor.
//! - If auditors fail, the answer fails.

use std::{
    sync::{Arc, Once},
    time::Duration,
};

use hearthmesh_dispatch::{CheckError, SessionError};
use hearthmesh_trust::Fact;
use tokio::{sync::SetOnce, time::sleep};

use super::{Gateway, state::Core};
use crate::{
    audits::{records::Draft, second_computing::Displaced},
    generator::Generator,
    language::Completion,
    reference::{Reference, Seat},
    served::{Caller, Prompt, Served},
};

/// A choice is begun so many times at most, each time from the tokens that it has.
const TRIES_MAX: usize = 4;
/// By then a roll call has missed an auditor that has gone, and the next try passes it over.
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(300);

pub(super) struct Private {
    /// None if the pool has no language model, or no auditors.
    reference: Option<Arc<Reference>>,
    /// Without canaries, nobody calls the roll until the first private answer.
    roll_calls: Option<Once>,
    stopped: SetOnce<()>,
}

impl Private {
    /// On the reference `of_canaries`, if there is one. Blocks.
    pub(super) fn new(core: &Arc<Core>, of_canaries: Option<Arc<Reference>>) -> Self {
        let (pool, roll_calls) = (&core.node.pool, of_canaries.is_none().then(Once::new));
        let language = core.node.model.language().filter(|_| pool.verification);
        let own = || Some(Reference::new(core.clone(), language?, pool.max_rows, 0.0));
        Self { reference: of_canaries.or_else(own), roll_calls, stopped: SetOnce::new() }
    }

    /// Ends every answer, with an error that tells its user to try again.
    pub(super) fn stop(&self) {
        _ = self.stopped.set(());
    }

    fn reference(&self) -> Option<&Arc<Reference>> {
        let reference = self.reference.as_ref()?;
        if let Some(once) = &self.roll_calls {
            let reference = reference.clone();
            once.call_once(|| drop(tokio::spawn(async move { reference.keep_calling().await })));
        }
        Some(reference)
    }

    /// Writes one choice, and goes on at another auditor if one fails.
    async fn write(
        &self,
        (user, prompt): (u64, &[u32]),
        draft: &Draft<'_>,
        answer: &mut Completion,
    ) -> Result<(), SessionError> {
        let reference = self.reference().ok_or(SessionError::NoAuditor)?;
        for earlier in 0..TRIES_MAX {
            if earlier > 0 {
                sleep(TRY_AGAIN_AFTER).await;
            }
            let seat = Seat::private(reference, user);
            if draft.is_to_be_checked {
                let trace = seat.keep().trace();
                draft.displaced.lock().push(Displaced::of_language(trace, (user, 0)));
            }
            match self.write_at(seat, prompt, draft, answer).await {
                Err(SessionError::NoAuditor) => {}
                ended => return ended,
            }
        }
        Err(SessionError::NoAuditor)
    }

    async fn write_at(
        &self,
        mut seat: Seat,
        prompt: &[u32],
        draft: &Draft<'_>,
        answer: &mut Completion,
    ) -> Result<(), SessionError> {
        let (had, rows) = (answer.picked(), [prompt, answer.answer()].concat());
        loop {
            let outputs = async {
                match answer.answer()[had..].last() {
                    Some(token) => Some(vec![seat.go_on(*token).await?]),
                    None => seat.begin(&rows, 0, had == 0 && answer.scores_prompt()).await,
                }
            };
            let mut outputs = tokio::select! {
                biased;
                _ = self.stopped.wait() => return Err(SessionError::Stopping),
                () = answer.cancelled() => return Err(SessionError::Cancelled),
                outputs = outputs => outputs.unwrap_or_default(),
            };
            answer.hear_outputs(&outputs);
            let next = answer.pick(outputs.pop().ok_or(SessionError::NoAuditor)?).await;
            draft.enter_displaced(0);
            let parts = draft.parts.lock();
            answer.release(answer.picked(), parts.as_ref().map(|it| &it.served.entry));
            if next.is_none() {
                return Ok(());
            }
        }
    }
}

impl Gateway {
    /// [`Self::generate`], for a private answer. Its choices take turns.
    pub(super) async fn generate_privately(
        &self,
        caller: Caller,
        prompts: &[Prompt],
        choices: &mut [Completion],
    ) -> Result<Served, SessionError> {
        let (book, mut ended) = (&self.core.book, Ok(()));
        let mut draft = Draft::new(caller.user, book);
        (draft.streams, draft.is_to_be_checked) = (caller.streams, caller.check);
        for (answer, prompt) in choices.iter_mut().zip(prompts) {
            ended = self.private.write((caller.user.0, &prompt.tokens), &draft, answer).await;
            if ended.is_err() {
                break;
            }
        }
        let number = draft.parts.lock().as_ref().map(|it| it.served.entry.number());
        if let Some(number) = number {
            if caller.check && ended.is_ok() {
                match self.compute_again(&draft).await {
                    Some(true) => book.mark(number, Fact::Checked),
                    Some(false) => book.mark(number, Fact::Tainted),
                    None => book.with(|book, now_ms| {
                        book.note_check(now_ms, number, Some(CheckError::Unable));
                    }),
                }
            }
            // No audit is to come.
            book.mark(number, Fact::Settled);
        }
        self.close(&draft, [ended])
    }

    /// Whether all that auditors computed of `draft` comes out the same again. None if they cannot say.
    async fn compute_again(&self, draft: &Draft<'_>) -> Option<bool> {
        let parts = std::mem::take(&mut *draft.displaced.lock());
        for part in parts {
            if !part.is_right((&self.core.node.model, &self.core.auditors)).await? {
                return Some(false);
            }
        }
        Some(true)
    }
}
