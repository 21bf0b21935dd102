//! Injects canaries when the secret timetable says so.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, future::join_all};
use hearthmesh_dispatch::{
    Cargo, Steps,
    canary::{self, Injector, Shape},
};
use hearthmesh_model::{Element, Tensor};
use parking_lot::Mutex;
use tokio::{runtime::Handle, task::JoinHandle};

use super::{
    Gateway,
    alarm::Alarm,
    driver::{Output, Request},
    start_now,
};
use crate::{
    Trusted,
    gateway::{
        api::{InferError, Served},
        generator::Generator,
        language::{Completions, ShortPrompts},
    },
};

/// The gateway stays awake this long for a canary that joins a clump. If it rested, then on a busy
/// machine it would lose its core, and the canary would come well after the clump.
const AWAKE_MAX: Duration = Duration::from_micros(250);

pub(super) struct Canaries {
    injector: Mutex<Injector>,
    alarm: Alarm,
    /// What `rests` gave at the last arrival.
    rests: AtomicU64,
    language: Option<Arc<Completions>>,
    short_prompts: Arc<Mutex<ShortPrompts>>,
    /// The next canary's prompts. They are made ahead, as a user's is before it arrives here.
    upcoming: Mutex<Option<(Shape, JoinHandle<Vec<Tensor>>)>>,
}

impl Canaries {
    pub(super) fn new(
        node: &Trusted,
        gateway: u16,
        language: Option<Arc<Completions>>,
    ) -> io::Result<Self> {
        let short_prompts = ShortPrompts::open(&node.data_dir, gateway, node.pool.gateways.len())?;
        Ok(Self {
            injector: Injector::new(rand::random()).into(),
            alarm: Alarm::new()?,
            rests: 0.into(),
            language,
            short_prompts: Arc::new(short_prompts.into()),
            upcoming: None.into(),
        })
    }
}

impl Gateway {
    /// Carries a user's request, and learns from it what canaries are to be like.
    pub(super) async fn carry_and_learn(
        &self,
        request: Request,
        generator: &mut dyn Generator,
    ) -> Result<Option<Served>, InferError> {
        if !self.node.pool.verification {
            return self.carry(request, generator).await;
        }
        let (prompt, cargo) = (request.prompt.rows() as u32, request.cargo);
        let number = self.note_arrival(prompt);
        let served = self.carry(request, generator).await;
        let shape =
            Shape { prompt, exact: cargo.exact, streams: cargo.streams, ..generator.shape() };
        let has_failed = served.as_ref().is_err_and(|why| *why != InferError::Cancelled);
        self.canaries.injector.lock().handle_end(number, (!has_failed).then_some(shape));
        served
    }

    fn note_arrival(&self, prompt: u32) -> u64 {
        let (mut injector, now_us, rests) = (self.canaries.injector.lock(), self.now_us(), rests());
        let queued = self.canaries.rests.swap(rests, Relaxed) == rests;
        let (number, ahead) = injector.handle_arrival(now_us, queued, prompt);
        self.set_alarm(&injector, now_us);
        let next = injector.upcoming();
        drop(injector);
        ahead.into_iter().for_each(|shape| self.launch(shape));
        let mut upcoming = self.canaries.upcoming.lock();
        if let Some(shape) = next.filter(|next| upcoming.as_ref().is_none_or(|it| it.0 != *next)) {
            *upcoming = Some((shape, tokio::spawn(self.handle().make_prompts(shape))));
        }
        number
    }

    /// Follows the timetable, for ever.
    pub(super) async fn send_canaries(&self) {
        loop {
            self.canaries.alarm.rung().await;
            let (mut injector, now_us) = (self.canaries.injector.lock(), self.now_us());
            let due = injector.poll(now_us);
            self.set_alarm(&injector, now_us);
            drop(injector);
            due.into_iter().for_each(|shape| self.launch(shape));
        }
    }

    fn set_alarm(&self, injector: &Injector, now_us: u64) {
        if let Some(due_us) = injector.next_due_us() {
            let wait = Duration::from_micros(due_us.saturating_sub(now_us));
            if injector.next_joins_clump() && wait < AWAKE_MAX {
                self.canaries.alarm.ring();
            } else {
                self.canaries.alarm.set(wait);
            }
        }
    }

    /// Takes the canary's place in line here and now. A new task would wait behind all the requests
    /// that have come, so that canaries would be the last of each batch.
    fn launch(&self, shape: Shape) {
        start_now(self.handle().inject(shape).boxed());
    }

    async fn inject(self: Arc<Self>, shape: Shape) {
        let made = self.canaries.upcoming.lock().take_if(|it| it.0 == shape);
        // On a busy gateway that task may wait behind a whole clump, and the canary would come last.
        // The stand-in's rows can be made here and now.
        let made = made.filter(|it| it.1.is_finished() || self.canaries.language.is_some());
        let prompts = match made {
            Some((_, made)) => made.await.unwrap_or_default(),
            None => self.clone().make_prompts(shape).await,
        };
        let shapes = self.canaries.injector.lock().sessions(shape);
        join_all(
            shapes.into_iter().zip(prompts).map(|(shape, prompt)| self.converse(shape, prompt)),
        )
        .await;
    }

    /// The answer goes nowhere but to the auditor.
    async fn converse(&self, shape: Shape, prompt: Tensor) {
        let Ok(_admitted) = self.admit(&prompt) else { return };
        let (steps, mut generator): (_, Box<dyn Generator>) = match &self.canaries.language {
            Some(language) => (Steps::Many, Box::new(language.imitate(shape, prompt.rows()))),
            None => (Steps::One, Box::new(Output::default())),
        };
        self.state.lock().counters.canaries += 1;
        let cargo =
            Cargo { canary: true, exact: shape.exact, streams: shape.streams, ..Cargo::default() };
        let request = Request { user: None, cargo, steps, prompt, draft: Arc::default() };
        _ = self.carry(request, &mut *generator).await;
    }

    /// Each choice has its own, since the audit of one that ends early would give away its twins.
    async fn make_prompts(self: Arc<Self>, shape: Shape) -> Vec<Tensor> {
        let (rows, Canaries { language, short_prompts, .. }) =
            (shape.prompt as usize, &self.canaries);
        let Some(language) = language else {
            let rows = canary::rows(rows, self.node.pool.width, &mut rand::rng());
            return vec![Tensor::round(&rows, Element::F32)];
        };
        let prompts = (0..shape.choices).map(|_| language.make_canary(rows, short_prompts.clone()));
        join_all(prompts).await.into_iter().flatten().collect()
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
