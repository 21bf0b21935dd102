//! Users who ask one gateway once, so that no retry hides a refusal.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::sleep;

use crate::{
    arrivals::Arrival,
    cheater::mix,
    client::{Client, Denied, question::Question},
    clock::Clock,
    inputs::Prompts,
    record::Answer,
    rules::GIVE_UP_S,
};

/// How long a user waits for a first token, if it knows that its own requests are ahead.
const BEHIND_OWN_S: f64 = 600.0;
/// The user who sends far more than the others, and is none of the scenario's.
pub const GREEDY: u32 = u32::MAX;

/// One request, and what came of it.
#[derive(Clone, Serialize)]
pub struct Asked {
    pub user: u32,
    pub gateway: usize,
    pub due_s: f64,
    /// The tokens of its prompt that are work. That is done when the first token comes.
    pub prompt_work: usize,
    /// When each token came, whatever became of the answer.
    pub times_s: Vec<f64>,
    pub done_s: f64,
    pub end: End,
}

#[derive(Clone, Serialize)]
pub enum End {
    Answered(Box<Answer>),
    /// With a 429 or a 503 that has `Retry-After`.
    Refused(String),
    /// In any other way.
    Failed(String),
    /// Its user heard nothing for too long.
    Hung,
}

/// Of one pool. Cheap to clone.
#[derive(Clone)]
pub struct Users {
    pub client: Client,
    pub prompts: Arc<Prompts>,
    pub clock: Clock,
    /// Whether a prompt's tokens are work, as an answer's are.
    pub counts_prompts: bool,
    /// All so far, whatever became of it.
    pub work: Arc<AtomicUsize>,
}

impl Asked {
    pub fn answer(&self) -> Option<&Answer> {
        if let End::Answered(answer) = &self.end { Some(answer) } else { None }
    }

    /// The work that was done for it `during` a time.
    pub fn work(&self, during: &Range<f64>) -> usize {
        let began = self.times_s.first().is_some_and(|it| during.contains(it));
        let tokens = self.times_s.iter().filter(|it| during.contains(it)).count();
        tokens + if began { self.prompt_work } else { 0 }
    }

    /// When its user first heard anything, or gave up.
    pub fn heard_s(&self) -> f64 {
        self.times_s.first().copied().unwrap_or(self.done_s)
    }
}

impl Users {
    /// Sends each of `arrivals` when it is due, and waits until all have ended.
    pub async fn offer(&self, arrivals: Vec<Arrival>) -> Vec<Asked> {
        let mut open = Vec::new();
        for arrival in arrivals {
            self.clock.reach(arrival.at_s).await;
            let users = self.clone();
            open.push(tokio::spawn(async move { users.ask(arrival).await }));
        }
        join_all(open).await.into_iter().map(|it| it.expect("a panic ends the process")).collect()
    }

    /// Sends `arrival` now, to the gateway that its seed chooses.
    pub async fn ask(&self, Arrival { at_s, user, input, .. }: Arrival) -> Asked {
        let gateway = mix(input.seed) as usize % self.client.gateways().count();
        let prompt = self.prompts.make(input.rows, input.seed);
        let prompt_work = if self.counts_prompts { prompt.tokens.len() } else { 0 };
        let question = Question::text(user, false, prompt, input.output, None, None);
        let times_s = Mutex::new(Vec::new());
        let heard = || {
            let mut times_s = times_s.lock();
            self.work.fetch_add(1 + if times_s.is_empty() { prompt_work } else { 0 }, Relaxed);
            *times_s.push_mut(self.clock.now_s())
        };
        let silence = async {
            let first_s = at_s + if user == GREEDY { BEHIND_OWN_S } else { GIVE_UP_S };
            let limit_s = || times_s.lock().last().map_or(first_s, |last_s| last_s + GIVE_UP_S);
            while let Some(left) = self.clock.until(limit_s()) {
                sleep(left.min(Duration::from_secs_f64(GIVE_UP_S))).await;
            }
        };
        let end = tokio::select! {
            () = silence => End::Hung,
            reply = question.ask(&self.client, gateway, heard) => match reply {
                Ok((answer, _)) => End::Answered(answer.into()),
                Err(why) if why.downcast_ref().is_some_and(Denied::is_refusal) => {
                    End::Refused(why.to_string())
                }
                Err(why) => End::Failed(format!("{why:#}")),
            },
        };
        let (times_s, done_s) = (times_s.into_inner(), self.clock.now_s());
        Asked { user, gateway, due_s: at_s, prompt_work, times_s, done_s, end }
    }
}
