//! Guesses a session's next tokens with a small model. It picks with the session's own settings and seed,
//! so it has the same luck as the pool's model, and agrees with it about as often at any temperature.
//!
//! Invariants:
//! - A draft has no bearing on what is picked.
//! - Only routes in `exact` get drafts. A canary's are held against the reference's answer, so they would be
//!   right more often than those of a user whose answer drifts.
//! - Drafts follow a step that is out only on an idle route, and leave half of the drafter to those that go with a token.
//! - A session waits for drafts only for a part of a round trip, and never for other sessions' turn.

#[cfg(test)]
mod tests;
mod worth;

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::FutureExt;
use hearthmesh_host::draft_model;
use hearthmesh_model::{Language, Model, Tensor, language::ExactSession};
use hearthmesh_protocol::GUESSES_MAX;
use hearthmesh_text::{Sampling, Steering};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, mpsc},
    task::spawn_blocking,
    time::timeout,
};

use self::worth::{Odds, Plan};
use super::TextModel;
use crate::generator::{Drafted, Further, Trip};

/// Sessions that draft at once, sharing each reading of the weights. Any further one goes without.
const DRAFTING_MAX: usize = 8;
/// A session has at most so many drafts out.
const OPEN_MAX: usize = 4 * GUESSES_MAX;
/// A session does not wait while the drafter reads more of its tokens than this.
const CATCH_UP_ROWS: usize = 2 * GUESSES_MAX;
/// It waits for at most this share of a round trip.
const WAIT_SHARE: f32 = 0.5;
/// The latest draft's weight in the smoothed time.
const SMOOTHING: f32 = 0.1;
/// That time fades by this whenever a session goes without, so that a drafter which was busy is tried again.
const FADING: f32 = 0.97;

/// The draft model, which all of a gateway's sessions share.
pub struct Drafter {
    model: Model,
    /// The highest that it knows. Those of the pool's model above it are padding.
    last_token: u32,
    /// The pool's model.
    served: Arc<TextModel>,
    drafting: Arc<Semaphore>,
    /// One prompt is read at a time, which leaves the drafts of others most of the device.
    reading: Arc<Semaphore>,
    /// What a draft has lately taken, with its wait for the device.
    draft_time: Mutex<Duration>,
}

/// What one session has at the [`Drafter`].
pub(super) struct Drafts {
    drafter: Arc<Drafter>,
    prompt: Vec<u32>,
    /// Locked while the drafter works on it.
    cache: Arc<tokio::sync::Mutex<Cache>>,
    odds: Odds,
    /// Those that were sent and are not yet known to be wrong, each with its probability.
    open: VecDeque<(u32, f32)>,
    /// The drafter was last asked for [`Further`] ones.
    was_following: bool,
}

/// How a session will pick its next tokens, as far as that is known.
pub(super) struct Outlook {
    pub sampling: Sampling,
    pub steering: Steering,
    /// The most rows that its answer can still need.
    pub rows_left: usize,
}

/// The draft model's KV caches, and the tokens that they hold.
struct Cache {
    stages: Vec<ExactSession>,
    tokens: Vec<u32>,
}

impl Drafter {
    /// Loads all of `model`, which drafts for the `served` one.
    pub fn load(model: Model, served: Arc<TextModel>) -> Result<Self> {
        let last_token = draft_model::check(&model, &served.model)? as u32 - 1;
        (0..model.stages()).try_for_each(|at| model.exact(at).map(drop))?;
        model.language().map(Language::load_ends).transpose()?;
        Ok(Self {
            model,
            last_token,
            served,
            drafting: Semaphore::new(DRAFTING_MAX).into(),
            reading: Semaphore::new(1).into(),
            draft_time: Mutex::default(),
        })
    }

    fn language(&self) -> &Language {
        self.model.language().expect("it has the tokenizer of the pool's model")
    }

    /// Sends drafts of what follows `text` for as long as `plan` wants them and somebody waits. Blocks.
    fn write(
        &self,
        cache: &mut Cache,
        (mut text, outlook): (Vec<u32>, Outlook),
        mut plan: Plan,
        session: &mpsc::UnboundedSender<(u32, f32)>,
    ) {
        let Outlook { sampling, mut steering, rows_left } = outlook;
        let sampling = Sampling { logprobs: Some(0), ..sampling };
        for _ in 0..rows_left.min(GUESSES_MAX) {
            let began = Instant::now();
            let output = cache.read(self, &text);
            let last = output.unpack().slice(output.rows() - 1..output.rows());
            let mut logits = self.language().logits(&last).row(0).to_vec();
            logits.resize(self.served.text.vocabulary(), f32::NEG_INFINITY);
            let pick = sampling.pick(&mut logits, &steering);
            self.note_time(began.elapsed());
            let probability = pick.logprob.expect("it was asked for").exp();
            let is_sent = !self.served.text.ends().contains(&pick.token)
                && plan.take(probability)
                && session.send((pick.token, probability)).is_ok();
            if !is_sent || !plan.wants_another() {
                break;
            }
            text.push(pick.token);
            steering.answer.push(pick.token);
        }
    }

    fn note_time(&self, took: Duration) {
        let mut time = self.draft_time.lock();
        *time = time.mul_f32(1.0 - SMOOTHING) + took.mul_f32(SMOOTHING);
    }
}

impl Cache {
    /// How many of its rows serve for `text`. The last token's is always computed, for its output.
    fn rows_of(&self, text: &[u32]) -> usize {
        self.tokens.iter().zip(&text[..text.len() - 1]).take_while(|(a, b)| a == b).count()
    }

    /// Makes it hold `text`, and gives the output for the rows that are new. Blocks.
    fn read(&mut self, drafter: &Drafter, text: &[u32]) -> Tensor {
        let kept = self.rows_of(text);
        self.tokens.truncate(kept);
        self.tokens.extend(&text[kept..]);
        let new = Vec::from_iter(text[kept..].iter().map(|it| drafter.last_token.min(*it)));
        self.stages.iter_mut().fold(drafter.language().input(&new), |rows, stage| {
            stage.truncate(kept);
            stage.step(&rows)
        })
    }
}

impl Drafts {
    /// Nothing is computed until drafts are wanted.
    pub fn new(drafter: Arc<Drafter>, prompt: &[u32]) -> Self {
        let begin = |at| drafter.model.exact(at).expect("it was loaded").begin();
        let stages = (0..drafter.model.stages()).map(begin).collect();
        let cache = Arc::new(Cache { stages, tokens: Vec::new() }.into());
        let (odds, open, was_following) = Default::default();
        Self { drafter, prompt: prompt.into(), cache, odds, open, was_following }
    }

    /// Hears the answer's next token.
    pub fn push(&mut self, token: u32) {
        let draft = self.open.pop_front().map(|(it, probability)| (probability, it == token));
        self.odds.handle_token(draft);
        if draft.is_some_and(|(_, is_right)| !is_right) {
            self.open.clear();
        }
    }

    /// Forgets the drafts that were sent, which will not be put to the test.
    pub fn forget(&mut self) {
        self.open.clear();
    }

    /// As many of the next tokens as are worth sending on `trip`.
    pub async fn guess(&mut self, trip: Trip, outlook: Outlook) -> Option<Vec<u32>> {
        self.forget();
        let plan = self.plan(trip)?;
        if !plan.wants_another() {
            let mut time = self.drafter.draft_time.lock();
            *time = time.mul_f32(FADING);
            return None;
        }
        let gathering = async {
            // Whatever was to follow the last step has been given up, and ends with its present draft.
            if std::mem::take(&mut self.was_following) {
                drop(self.cache.lock().await);
            }
            let mut drafts = self.order(plan, outlook)?;
            loop {
                self.open.push_back(drafts.recv().await?);
            }
        };
        let _: Result<Option<()>, _> = timeout(trip.time.mul_f32(WAIT_SHARE), gathering).await;
        Some(self.open_tokens().collect())
    }

    /// Drafts that are worth sending behind the `sent` ones, if it has those open.
    pub fn guess_further(
        &mut self,
        trip: Trip,
        sent: usize,
        mut outlook: Outlook,
    ) -> Option<Further> {
        let plan = self.plan(trip)?.behind(self.open.iter().map(|(_, probability)| *probability));
        let has_room = sent + GUESSES_MAX <= OPEN_MAX
            && sent < outlook.rows_left
            && 2 * self.drafter.drafting.available_permits() > DRAFTING_MAX;
        (sent == self.open.len() && has_room && plan.wants_another()).then_some(())?;
        outlook.rows_left -= sent;
        outlook.steering.answer.extend(self.open_tokens());
        let after = outlook.steering.answer.clone();
        let mut coming = self.order(plan, outlook)?;
        self.was_following = true;
        let gathering = async move {
            let mut drafts = Vec::new();
            while coming.recv_many(&mut drafts, GUESSES_MAX).await > 0 {}
            Drafted { after, drafts }
        };
        Some(gathering.boxed())
    }

    /// Opens what was `drafted`, unless the `answer` has gone another way or overtaken it. Gives how many were open
    /// before, and the new ones.
    pub fn take(&mut self, answer: &[u32], drafted: Drafted) -> Option<(usize, Vec<u32>)> {
        let (Drafted { after, drafts }, before) = (drafted, self.open.len());
        let follows = answer.iter().copied().chain(self.open_tokens()).eq(after);
        (follows && !drafts.is_empty()).then(|| {
            self.open.extend(&drafts);
            (before, drafts.into_iter().map(|(token, _)| token).collect())
        })
    }

    fn open_tokens(&self) -> impl Iterator<Item = u32> {
        self.open.iter().map(|(token, _)| *token)
    }

    fn plan(&self, trip: Trip) -> Option<Plan> {
        (!trip.is_coarse).then(|| Plan::new(trip, self.odds, *self.drafter.draft_time.lock()))
    }

    /// Sets the drafter to work, if it is free. None unless drafts will come soon.
    fn order(&self, plan: Plan, outlook: Outlook) -> Option<mpsc::UnboundedReceiver<(u32, f32)>> {
        let drafter = self.drafter.clone();
        let text = [&self.prompt[..], &outlook.steering.answer].concat();
        if text.len() + GUESSES_MAX > drafter.language().manifest().context_length {
            return None;
        }
        let mut cache = self.cache.clone().try_lock_owned().ok()?;
        // The first token is not held up for drafts.
        if cache.tokens.is_empty() || text.len() - cache.rows_of(&text) > CATCH_UP_ROWS {
            let turn = drafter.reading.clone().try_acquire_owned().ok()?;
            spawn_blocking(move || {
                cache.read(&drafter, &text);
                drop(turn);
            });
            return None;
        }
        let turn = drafter.drafting.clone().try_acquire_owned().ok()?;
        let (session, drafts) = mpsc::unbounded_channel();
        spawn_blocking(move || {
            drafter.write(&mut cache, (text, outlook), plan, &session);
            // Before the session hears that there are no more.
            drop((cache, turn));
        });
        Some(drafts)
    }
}
