//! Makes a language model's answer: a session for each choice, and all of them again if they are spoilt.

use std::sync::OnceLock;

use futures::{FutureExt, StreamExt, stream};
use hearthmesh_dispatch::SessionError;

use super::{Gateway, MAKINGS_MAX, driver::Request};
use crate::{
    audits::records::Draft,
    generator::Generator,
    language::Completion,
    members::Crew,
    served::{Caller, Prompt, Served},
};

impl Gateway {
    /// Runs a session for each of `generators`, with its own of the `prompts`, `at_once` at a time.
    /// They make one answer. One that nobody reads until it is whole waits for its hops in
    /// quarantine, and is made again if it fails.
    pub(crate) async fn generate(
        &self,
        caller: Caller,
        prompts: &[Prompt],
        generators: &mut [Completion],
        at_once: usize,
    ) -> Result<Served, SessionError> {
        if caller.is_private {
            // Boxed, or every answer would have room for it.
            return Box::pin(self.generate_privately(caller, prompts, generators)).await;
        }
        let keep = |it: &Crew| it.presences.keep_for_choices(&it.dispatcher);
        let kept = (generators.len() > 1).then(|| keep(&self.members.lock()));
        let _kept = kept.map(|it| it.ok_or(SessionError::NoRoute)).transpose()?;
        let (book, mut cached_tokens) = (&self.core.book, None);
        for making in 0..MAKINGS_MAX {
            let mut draft = Draft::new(caller.user, book);
            draft.asked = caller.asked.filter(|_| making == 0);
            (draft.streams, draft.is_to_be_checked) = (caller.streams, caller.check);
            let ended = self.make(caller, prompts, &draft, generators, at_once).await;
            let is_held = !caller.streams && !caller.check && ended.iter().all(Result::is_ok);
            let is_fit = !is_held || self.await_fitness(&draft, &generators[0]).await;
            let mut served = self.close(&draft, ended)?;
            // What a later making takes over from the first, the user had not sent before.
            let at_first = *cached_tokens.get_or_insert(served.cached_tokens);
            served.cached_tokens = served.cached_tokens.min(at_first);
            let is_awaited = is_held && generators[0].cancelled().now_or_never().is_none();
            if !is_awaited || self.accept(&mut served.entry, is_fit) {
                return Ok(served);
            }
            generators.iter_mut().for_each(|generator| generator.restart());
        }
        Err(SessionError::Failed)
    }

    async fn make(
        &self,
        caller: Caller,
        prompts: &[Prompt],
        draft: &Draft<'_>,
        generators: &mut [Completion],
        at_once: usize,
    ) -> Vec<Result<(), SessionError>> {
        let user = (caller.user.0, caller.cache_key);
        // One failure fails the whole answer, so no session begins after it.
        let failure = &OnceLock::new();
        let sessions = generators.iter_mut().zip(prompts).map(|(generator, prompt)| async move {
            failure.get().copied().map_or(Ok(()), Err)?;
            self.prefixes.wait_for(&prompt.tokens).await;
            self.moves.bring(user, &prompt.tokens, &prompt.thread.reach).await;
            // Boxed, or the stream below would have room for it three times.
            let ended = Box::pin(self.make_choice(caller, prompt, draft, generator)).await;
            self.moves.announce_answer(user, &prompt.tokens, generator.answer());
            ended.inspect_err(|why| {
                if *why != SessionError::Cancelled {
                    failure.get_or_init(|| *why);
                }
            })
        });
        stream::iter(Vec::from_iter(sessions)).buffer_unordered(at_once).collect().await
    }

    /// Runs a choice's session.
    async fn make_choice(
        &self,
        caller: Caller,
        Prompt { rows, tokens, thread }: &Prompt,
        draft: &Draft<'_>,
        generator: &mut Completion,
    ) -> Result<(), SessionError> {
        let user = (caller.user.0, caller.cache_key);
        let prefixes = self.prefixes.find(user, (tokens, &thread.reach), caller.declared);
        self.moves.announce(user, tokens, prefixes.declared());
        let request = Request {
            payload: caller.into(),
            prompt: rows.clone(),
            turn: (user, tokens),
            thread,
            earlier: None,
            prefixes,
            draft,
            is_hurried: true,
        };
        self.canaries.generate(request, generator).await
    }
}
