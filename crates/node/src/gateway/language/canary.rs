//! A canary on a language model: a session whose user is the gateway itself.
//!
//! Invariant: it has the same [`Completion`] and the same head as a user's session, so its tokens
//! take as long. Its reader drops what it reads.

use std::sync::Arc;

use hearthmesh_dispatch::canary::{Plan, Shape};
use hearthmesh_model::Tensor;
use tokio::time::sleep;

use super::{Completion, Completions, Settings};

/// A canary that is ready to go.
pub struct Canary {
    shape: Shape,
    prompt: Tensor,
}

impl Completions {
    /// A user's session with a prompt of so many tokens is about to begin.
    pub fn note_arrival(&self, tokens: usize) {
        self.shapes.lock().handle_arrival(tokens as u32);
    }

    /// A user's session has ended, and not by a failure.
    pub fn note_end(&self, completion: &Completion, tokens: usize, is_chat: bool) {
        self.shapes.lock().handle_end(completion.shape(tokens, is_chat));
    }

    /// None until a user's session has ended, since there is nothing to look like.
    pub async fn make_canary(self: Arc<Self>, plan: Plan) -> Option<Canary> {
        let context = self.context as u32;
        let shape = self.shapes.lock().draw(plan, context, &mut rand::rng())?;
        let prompts = self.prompts.clone();
        let prompt = self.aside(move |model| {
            let tokens = prompts.compose(
                &model.text,
                shape.prompt as usize,
                shape.is_chat,
                &mut rand::rng(),
            );
            tokens.map(|tokens| model.embed(&tokens))
        });
        let prompt =
            prompt.await.inspect_err(|error| tracing::warn!(%error, "cannot use the corpus"));
        Some(Canary { shape, prompt: prompt.ok()? })
    }
}

impl Canary {
    /// Its prompt's rows, and its generator, whose reader is a task of its own as a user's is.
    pub fn start(self, shared: Arc<Completions>) -> (Tensor, Completion) {
        let Shape { prompt, answer, hung_up, ignore_eos, sampling, .. } = self.shape;
        let room = shared.context - prompt as usize;
        let max_tokens = if hung_up.is_some() { room } else { answer as usize };
        let settings = Settings {
            sampling,
            max_tokens,
            min_tokens: max_tokens,
            ignore_eos,
            stops: Vec::new(),
        };
        let (completion, mut reader) = Completion::new(shared, settings);
        tokio::spawn(async move {
            for _ in 0..hung_up.map_or(u32::MAX, |_| answer) {
                reader.pieces.recv().await?;
            }
            sleep(hung_up?).await;
            Some(())
        });
        (self.prompt, completion)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;
    use hearthmesh_model::{Model, text::Sampling};

    use super::*;
    use crate::gateway::generator::Generator;

    /// Drives `completion` as a session would, until it ends or its reader has gone.
    async fn drive(prompt: Tensor, completion: &mut Completion) {
        let mut next = Some(prompt);
        while let Some(row) = next.filter(|_| completion.cancelled().now_or_never().is_none()) {
            next = completion.pick(row).await;
            completion.release(completion.picked(), None);
            sleep(Duration::from_secs(1)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_canary_ends_as_users_did_whether_they_read_to_the_end_or_hung_up() {
        // So hot that the model would often end an answer sooner.
        let sampling = Sampling { temperature: 2.0, top_p: 1.0, seed: 0, logprobs: None };
        for (answer, hung_up) in [(900, None), (7, Some(Duration::from_millis(500)))] {
            let shared = Completions::open(&Model::tiny(2), 4096, "Hello").unwrap().unwrap();
            let plan = Plan { rows: 40 };
            assert!(shared.clone().make_canary(plan).await.is_none());
            let shape =
                Shape { prompt: 40, answer, hung_up, is_chat: true, ignore_eos: false, sampling };
            (0..2).for_each(|_| shared.shapes.lock().handle_end(shape));

            let (prompt, mut canary) =
                shared.clone().make_canary(plan).await.unwrap().start(shared);
            assert_eq!(prompt.rows(), 40);
            drive(prompt, &mut canary).await;
            let seen = canary.shape(40, true);
            assert_eq!((seen.answer, seen.hung_up.is_some()), (answer, hung_up.is_some()));
        }
    }
}
