//! The gateway's share of a language model: from text to the first stage's rows, and from the last
//! stage's rows to text. Users' sessions and canaries both go through it.
//!
//! Invariant: no arithmetic beyond some microseconds, and no work that grows with a prompt, runs on the caller's thread.

mod canary;
mod comparison;
mod completion;
mod drafts;
mod guessing;
mod head;
mod look_up;
mod openings;
mod scores;
mod short_prompts;
mod template;

use std::{
    sync::{Arc, OnceLock},
    thread::available_parallelism,
};

use anyhow::Result;
use hearthmesh_dialects::TextModel;
use hearthmesh_dispatch::canary::Prompts;
use hearthmesh_grammar::Grammars;
pub use hearthmesh_grammar::serve_grammars;
use hearthmesh_model::Model;
use tokio::{sync::Semaphore, task::spawn_blocking};

pub(super) use self::canary::Displaced;
use self::head::Head;
pub use self::{
    canary::Paced,
    completion::{Completion, Reader},
    drafts::Drafter,
    guessing::Guessing,
    openings::openings,
    short_prompts::ShortPrompts,
    template::{run_template, serve_templates},
};

/// The fewest and the most prompts that are turned into rows at once, and else one for each core. A user has one at
/// a time, so users take turns.
const PREPARING_MIN: usize = 4;
const PREPARING_MAX: usize = 16;

/// What all of a gateway's completions share.
pub struct Completions {
    /// The parts of the model that the gateway runs.
    pub model: Arc<TextModel>,
    /// The most tokens in a prompt and its answer together.
    pub context: usize,
    /// Unless no rows are guessed.
    pub guessing: OnceLock<Guessing>,
    /// Gives each answer that has a schema or tools its process.
    pub grammars: Grammars,
    head: Arc<Head>,
    preparing: Arc<Semaphore>,
    prompts: Arc<Prompts>,
}

impl Completions {
    /// Canaries' words come from `corpus`. None for the stand-in.
    pub fn open(model: &Model, context: usize, corpus: &str) -> Result<Option<Arc<Self>>> {
        let Some(model) = TextModel::open(model)?.map(Arc::new) else { return Ok(None) };
        // One core is left to the links.
        let cores = available_parallelism()?.get();
        let head = Head::start(&model, (cores - 1).max(1))?;
        let prompts = Prompts::new(corpus, &model.text)?.into();
        let preparing = Semaphore::new(cores.clamp(PREPARING_MIN, PREPARING_MAX)).into();
        Ok(Some(Arc::new(Self {
            grammars: Grammars::new(model.clone()),
            model,
            context,
            guessing: OnceLock::new(),
            head,
            preparing,
            prompts,
        })))
    }

    /// Does `work` on another thread, first come first served.
    pub async fn aside<T: Send + 'static>(
        &self,
        work: impl FnOnce(&TextModel) -> T + Send + 'static,
    ) -> T {
        let (model, turns) = (self.model.clone(), self.preparing.clone());
        // In a task of its own, since the caller may be slow to be polled while others wait.
        let done = tokio::spawn(async move {
            let _turn = turns.acquire().await;
            spawn_blocking(move || work(&model)).await
        });
        done.await.flatten().expect("a panic ends the process")
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;
    use hearthmesh_audit::Calibrated;

    use super::*;

    #[tokio::test]
    #[should_panic(expected = "everybody is held up")]
    async fn known_issue_k44_enough_users_whose_templates_do_not_end_hold_up_all_chats() {
        let shared = Completions::open(&Model::tiny(2), 4096, "Hello").unwrap().unwrap();
        let _until_the_end = Vec::from_iter((0..PREPARING_MAX).map(|_| {
            let (kept, end) = std::sync::mpsc::channel::<()>();
            shared.aside(move |_| end.recv()).now_or_never();
            kept
        }));
        let another = tokio::time::timeout(Duration::from_secs(1), shared.aside(|_| ()));
        assert!(another.await.is_ok(), "everybody is held up");
    }
}
