//! The [prefixes](Prefix) that have been declared, and which of them a prompt may use.
//!
//! Invariants:
//! - Users share only what the operator has declared. What a user declares is its own, like its earlier turns.
//! - One user has at most [`OWN_MAX`] prefixes computed in [`OWN_LIFE_MIN`].

use std::{collections::HashMap, sync::Arc, time::Duration};

use hearthmesh_dialects::{Declared, reach::Reach};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{
    Handles,
    prefix::{Prefix, ROWS_MIN},
    turns::Owner,
};
use crate::{
    language::{Completions, openings},
    reference::Kept,
};

/// A user has so many, and none makes way for another before it is this old.
const OWN_MAX: usize = 8;
const OWN_LIFE_MIN: Duration = Duration::from_secs(120);
/// A user's prefix is forgotten once it has not been used for so long.
const UNUSED_MAX: Duration = Duration::from_secs(600);
/// Of the memory that is spare at the start, for the tensors of users' prefixes; and of that, for one user's.
const MEMORY_PART: usize = 8;
const OWN_PART: usize = 2;
/// If the spare memory is not known.
const BYTES_MAX_DEFAULT: usize = 512 << 20;
/// A chat template may write the date, so the operator's texts are rendered again so often.
const RENDER_EVERY: Duration = Duration::from_secs(600);

pub(crate) struct Prefixes {
    handles: Arc<Handles>,
    /// None unless the pool computes in integers, and has auditors.
    language: Option<Arc<Completions>>,
    operators: Mutex<Vec<Arc<Prefix>>>,
    /// Each user's, with the key of its caches.
    users: Mutex<HashMap<u64, Vec<Own>>>,
    bytes_max: usize,
}

struct Own {
    cache_key: u128,
    prefix: Arc<Prefix>,
    created: Instant,
    used: Instant,
}

/// The prefixes of one prompt, each list with the shortest first.
#[derive(Default)]
pub(crate) struct Found {
    known: Vec<Arc<Prefix>>,
    /// Those that volunteers held when it came.
    ready: Vec<Arc<Prefix>>,
}

impl Found {
    /// Those of the longest, which a canary begins with too.
    pub(crate) fn tokens(&self) -> &[u32] {
        self.known.last().map_or(&[], |prefix| &prefix.tokens)
    }

    /// How many tokens of the prompt are declared, whether or not they fill a page.
    pub(crate) fn declared(&self) -> usize {
        self.known.last().map_or(0, |prefix| prefix.declared)
    }

    /// The rows that all users share.
    pub(crate) fn shared_rows(&self) -> u32 {
        self.known.iter().rfind(|it| it.is_operators()).map_or(0, |it| it.tokens.len() as u32)
    }

    /// The longest that volunteers hold.
    pub(crate) fn ready(&self) -> Option<Arc<Prefix>> {
        self.ready.last().cloned()
    }

    /// The auditors' caches of that one, for a displaced answer, and their rows.
    pub(crate) fn kept(&self) -> Option<(Arc<Kept>, usize)> {
        let prefix = self.ready.last()?;
        Some((prefix.kept()?, prefix.tokens.len()))
    }

    /// Keeps those of at most so many `rows`.
    pub(crate) fn limit(&mut self, rows: usize) {
        self.known.retain(|prefix| prefix.tokens.len() <= rows);
        self.ready.retain(|prefix| prefix.tokens.len() <= rows);
    }
}

impl Prefixes {
    pub(crate) fn new(handles: Arc<Handles>, language: Option<Arc<Completions>>) -> Arc<Self> {
        let can_share = handles.node.model.is_converted() && handles.node.pool.verification;
        let spare_bytes = hearthmesh_system::spare_memory_bytes();
        Arc::new(Self {
            handles,
            language: language.filter(|_| can_share),
            operators: Mutex::default(),
            users: Mutex::default(),
            bytes_max: spare_bytes.map_or(BYTES_MAX_DEFAULT, |spare| spare / MEMORY_PART),
        })
    }

    /// Gives auditors a moment to finish the longest of the operator's that `prompt` begins with.
    pub(crate) async fn wait_for(&self, prompt: &[u32]) {
        let all = self.operators.lock().clone();
        let longest = all.iter().filter(|it| it.begins(prompt)).max_by_key(|it| it.tokens.len());
        if let Some(prefix) = longest {
            prefix.wait_for_auditors().await;
        }
    }

    /// The prefixes of `prompt` that `owner` may use, the one that it has `declared` among them. Those that are
    /// not ready are made so for later prompts.
    pub(crate) fn find(
        &self,
        owner: Owner,
        (prompt, reach): (&[u32], &Reach),
        declared: Option<Declared>,
    ) -> Found {
        let Some(language) = &self.language else { return Found::default() };
        let mut known = self.operators.lock().clone();
        known.retain(|prefix| prefix.begins(prompt));
        for own in self.users.lock().get_mut(&owner.0).into_iter().flatten() {
            if own.cache_key == owner.1 && own.prefix.begins(prompt) {
                own.used = Instant::now();
                known.push(own.prefix.clone());
            }
        }
        known.sort_by_key(|prefix| prefix.tokens.len());
        let ready = known.iter().filter(|prefix| prefix.is_ready()).cloned().collect();
        // The later turns of one conversation need no prefix.
        let is_first_turn = || self.handles.turns.lock().find(owner, prompt, reach).is_none();
        let wanted = known.iter().filter(|it| !it.is_operators() && is_first_turn());
        wanted.for_each(|prefix| prefix.want(language));
        if let Some(Declared { tokens, is_urgent }) = declared
            && let Some(new) =
                Prefix::new(&self.handles, &prompt[..tokens.min(prompt.len() - 1)], Some(owner))
            && known.last().is_none_or(|longest| new.tokens.len() > longest.tokens.len())
            && self.admit(owner, &new)
        {
            if is_urgent {
                new.want(language);
            }
            known.push(new);
        }
        Found { known, ready }
    }

    /// Keeps all volunteers taught what the operator has declared in these `texts`, and forgets users' old
    /// prefixes. Never returns, in a pool that can share any.
    pub(crate) async fn keep(&self, texts: Vec<String>) {
        let Some(language) = &self.language else { return };
        let mut rendered = None::<Instant>;
        loop {
            if rendered.is_none_or(|at| at.elapsed() > RENDER_EVERY) {
                self.render(language, texts.clone()).await;
                rendered = Some(Instant::now());
            }
            self.users.lock().retain(|_, own| {
                own.retain(|it| it.used.elapsed() < UNUSED_MAX);
                !own.is_empty()
            });
            sleep(UNUSED_MAX / 10).await;
        }
    }

    /// Each text may be a chat's system prompt, or begin a plain prompt. Both are made ready at once.
    async fn render(&self, language: &Arc<Completions>, texts: Vec<String>) {
        let forms = language.aside(move |model| {
            Vec::from_iter(texts.iter().map(|text| openings(&model.text, text)))
        });
        let (forms, mut all) = (forms.await, Vec::new());
        let before = self.operators.lock().clone();
        for tokens in forms.into_iter().flatten() {
            let tokens = &tokens[..tokens.len().min(language.context - 1)];
            let Some(new) = Prefix::new(&self.handles, tokens, None) else {
                tracing::warn!("a shared prefix needs {ROWS_MIN} tokens; one has {}", tokens.len());
                continue;
            };
            let prefix = before.iter().find(|it| it.tokens == new.tokens).cloned().unwrap_or(new);
            prefix.want(language);
            all.push(prefix);
        }
        *self.operators.lock() = all;
    }

    /// Whether `owner` has room for a `new` one, which it then has.
    fn admit(&self, (user, cache_key): Owner, new: &Arc<Prefix>) -> bool {
        let (pool, element) = (&self.handles.node.pool, self.handles.node.model.exact_element());
        let row_bytes = (pool.stages + 1) * element.row_bytes(pool.width);
        let bytes = |own: &[Own]| own.iter().map(|it| it.prefix.tokens.len() * row_bytes).sum();
        let (mut users, needed) = (self.users.lock(), new.tokens.len() * row_bytes);
        let all: usize = users.values().map(|own| -> usize { bytes(own) }).sum();
        let own = users.entry(user).or_default();
        // One user gets a part of what the others leave, so there is room for the next.
        let room = self.bytes_max.saturating_sub(all - bytes(own)) / OWN_PART;
        while own.len() >= OWN_MAX || bytes(own) + needed > room {
            let old = (0..own.len()).filter(|at| own[*at].created.elapsed() > OWN_LIFE_MIN);
            let stalest = old.min_by_key(|at| own[*at].used);
            let Some(at) = stalest.filter(|_| needed <= room) else { return false };
            own.remove(at);
        }
        let now = Instant::now();
        own.push(Own { cache_key, prefix: new.clone(), created: now, used: now });
        true
    }
}
