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
    canary::{Canary, Injection, Injector, Plan, Schedule},
};
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{
    Digest, encode,
    message::{Gossip, ToGateway},
};
use parking_lot::Mutex;
use tokio::{runtime::Handle, time::sleep};

use super::{
    Gateway,
    alarm::Alarm,
    driver::{Output, Request},
    start_now,
};

/// The gateway stays awake this long for a canary that joins a clump. If it rested, then on a busy
/// machine it would lose its core, and the canary would come well after the clump.
const AWAKE_MAX: Duration = Duration::from_micros(250);

const GOSSIP_EVERY: Duration = Duration::from_secs(1);

pub(super) struct Canaries {
    injector: Mutex<Injector>,
    alarm: Alarm,
    /// What `rests` gave at the last arrival.
    rests: AtomicU64,
}

impl Canaries {
    pub(super) fn new(width: usize) -> io::Result<Self> {
        let injector = Mutex::new(Injector::new(rand::random(), width));
        Ok(Self { injector, alarm: Alarm::new()?, rests: 0.into() })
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

    /// Follows the timetable, for ever.
    pub(super) async fn send_canaries(&self) {
        loop {
            self.canaries.alarm.rung().await;
            let probes_wanted = self.state.lock().dispatcher.wants_probes();
            let mut injector = self.canaries.injector.lock();
            injector.prepare(probes_wanted);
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
        start_now(self.handle().inject(plan).boxed());
    }

    /// The output goes nowhere but to the auditor.
    async fn inject(self: Arc<Self>, plan: Plan) {
        let probes_wanted = self.state.lock().dispatcher.wants_probes();
        let Injection { canary, is_decoy } =
            self.canaries.injector.lock().make(plan, probes_wanted);
        let cargo = Cargo { canary: !is_decoy, repeat: !canary.may_probe(), ..Cargo::default() };
        let Canary { input, for_probe, .. } = canary;
        let Ok(_admitted) = self.admit(&input) else { return };
        self.state.lock().counters.canaries += u64::from(!is_decoy);
        let request = Request { user: None, cargo, steps: Steps::One, prompt: input, for_probe };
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
