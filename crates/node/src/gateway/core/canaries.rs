//! Injects canaries when the secret timetable says so.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    FutureExt,
    future::{OptionFuture, join_all},
};
use hearthmesh_dispatch::{
    Cargo, Steps,
    canary::{Injection, Injector, Plan, Schedule},
};
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{
    Digest, encode,
    message::{Gossip, ToGateway},
};
use parking_lot::Mutex;
use tokio::{runtime::Handle, task::JoinHandle, time::sleep};

use super::{
    Gateway,
    alarm::Alarm,
    driver::{Output, Request},
    start_now,
};
use crate::gateway::language::{self, Completions};

/// The gateway stays awake this long for a canary that joins a clump. If it rested, then on a busy
/// machine it would lose its core, and the canary would come well after the clump.
const AWAKE_MAX: Duration = Duration::from_micros(250);

const GOSSIP_EVERY: Duration = Duration::from_secs(1);

pub(super) struct Canaries {
    injector: Mutex<Injector>,
    alarm: Alarm,
    /// What `rests` gave at the last arrival.
    rests: AtomicU64,
    /// With these, only the injector's schedule is used.
    language: Option<Arc<Completions>>,
    /// A language model's next canary. It is made ahead, as a user's prompt is before it arrives here.
    upcoming: Mutex<Option<(Plan, JoinHandle<Option<language::Canary>>)>>,
}

impl Canaries {
    pub(super) fn new(width: usize, language: Option<Arc<Completions>>) -> io::Result<Self> {
        let injector = Mutex::new(Injector::new(rand::random(), width));
        Ok(Self {
            injector,
            alarm: Alarm::new()?,
            rests: 0.into(),
            language,
            upcoming: None.into(),
        })
    }
}

impl Gateway {
    /// Learns from a user's request. True if its input has come before.
    pub(super) fn note_arrival(&self, input: &Tensor, digest: &Digest) -> bool {
        let (mut injector, now_us, rests) = (self.canaries.injector.lock(), self.now_us(), rests());
        let queued = self.canaries.rests.swap(rests, Relaxed) == rests;
        let (ahead, sighting) = injector.handle_arrival(now_us, queued, input, &digest.hash);
        self.set_alarm(&injector.schedule, now_us);
        if injector.is_unready() {
            self.canaries.alarm.ring();
        }
        drop(injector);
        if let Some(plan) = ahead {
            self.launch(plan);
        }
        sighting.is_repeat()
    }

    /// Learns from a user's session with a language model, whose prompt has so many `rows`.
    pub(super) fn note_session(&self, rows: usize) {
        let language = self.canaries.language.as_ref();
        let Some(language) = language.filter(|_| self.node.pool.verification) else { return };
        let (mut injector, now_us, rests) = (self.canaries.injector.lock(), self.now_us(), rests());
        let queued = self.canaries.rests.swap(rests, Relaxed) == rests;
        let ahead = injector.schedule.handle_arrival(now_us, queued, rows as u32);
        self.set_alarm(&injector.schedule, now_us);
        let next = injector.schedule.upcoming();
        drop(injector);
        language.note_arrival(rows);
        ahead.into_iter().for_each(|plan| self.launch(plan));
        let mut upcoming = self.canaries.upcoming.lock();
        if let Some(plan) = next.filter(|plan| upcoming.as_ref().is_none_or(|it| it.0 != *plan)) {
            *upcoming = Some((plan, tokio::spawn(language.clone().make_canary(plan))));
        }
    }

    /// Follows the timetable, for ever.
    pub(super) async fn send_canaries(&self) {
        loop {
            self.canaries.alarm.rung().await;
            let mut injector = self.canaries.injector.lock();
            if self.canaries.language.is_none() {
                injector.prepare();
            }
            let now_us = self.now_us();
            let due = injector.schedule.poll(now_us);
            self.set_alarm(&injector.schedule, now_us);
            drop(injector);
            if let Some(plan) = due {
                self.launch(plan);
            }
        }
    }

    /// Tells the other gateways what has come and gone here, for ever. What one misses is lost.
    pub(super) async fn gossip(&self) {
        let others = self.gateways.iter().enumerate().filter(|it| it.0 != usize::from(self.index));
        loop {
            sleep(GOSSIP_EVERY).await;
            let untold = self.canaries.injector.lock().poll_gossip();
            let untold: Vec<_> =
                untold.into_iter().map(|it| encode(&ToGateway::Gossip(it))).collect();
            let calls = others.clone().map(async |(_, other)| {
                for message in &untold {
                    other.call(message.clone(), GOSSIP_EVERY).await?;
                }
                Some(())
            });
            join_all(calls).await;
        }
    }

    pub(super) fn hear_gossip(&self, gossip: Gossip) {
        self.canaries.injector.lock().handle_gossip(gossip);
    }

    fn set_alarm(&self, schedule: &Schedule, now_us: u64) {
        if let Some(due_us) = schedule.next_due_us() {
            let wait = Duration::from_micros(due_us.saturating_sub(now_us));
            if schedule.next_joins_clump() && wait < AWAKE_MAX {
                self.canaries.alarm.ring();
            } else {
                self.canaries.alarm.set(wait);
            }
        }
    }

    /// Takes the canary's place in line here and now. A new task would wait behind all the requests
    /// that have come, so that canaries would be the last of each batch.
    fn launch(&self, plan: Plan) {
        start_now(match self.canaries.language.clone() {
            Some(language) => self.handle().converse(language, plan).boxed(),
            None => self.handle().inject(plan).boxed(),
        });
    }

    /// Has a session with the language model.
    async fn converse(self: Arc<Self>, language: Arc<Completions>, plan: Plan) {
        let made = self.canaries.upcoming.lock().take().filter(|it| it.0 == plan);
        let made = OptionFuture::from(made.map(|it| it.1)).await;
        let canary = match made.and_then(Result::ok).flatten() {
            None => language.clone().make_canary(plan).await,
            made => made,
        };
        let Some(canary) = canary else {
            return self.canaries.injector.lock().schedule.handle_unspent();
        };
        let (prompt, mut completion) = canary.start(language);
        let Ok(_admitted) = self.admit(&prompt) else { return };
        self.state.lock().counters.canaries += 1;
        let cargo = Cargo { canary: true, ..Cargo::default() };
        let request = Request { user: None, cargo, steps: Steps::Many, prompt };
        _ = self.carry(request, &mut completion).await;
    }

    /// The output goes nowhere but to the auditor.
    async fn inject(self: Arc<Self>, plan: Plan) {
        let Injection { input, is_repeat, is_decoy } = self.canaries.injector.lock().make(plan);
        let cargo = Cargo { canary: !is_decoy, repeat: is_repeat, ..Cargo::default() };
        let Ok(_admitted) = self.admit(&input) else { return };
        self.state.lock().counters.canaries += u64::from(!is_decoy);
        let request = Request { user: None, cargo, steps: Steps::One, prompt: input };
        _ = self.carry(request, &mut Output::default()).await;
    }

    fn now_us(&self) -> u64 {
        self.started.elapsed().as_micros() as u64
    }
}

/// How often the runtime has run out of work. Only then does it look at its timers.
fn rests() -> u64 {
    let metrics = Handle::current().metrics();
    (0..metrics.num_workers()).map(|worker| metrics.worker_park_count(worker)).sum()
}
