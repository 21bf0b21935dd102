//! Injects canaries when the secret timetable says so.

use std::{io, mem, sync::Arc, time::Duration};

use futures::FutureExt;
use hearthmesh_dispatch::{
    Cargo,
    canary::{Canary, Content, Plan, RecentInputs, Schedule},
};
use hearthmesh_model::Tensor;
use hearthmesh_protocol::Digest;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::{Gateway, alarm::Alarm, start_now};

/// The gateway stays awake this long for a canary that joins a clump. If it rested, then on a busy
/// machine it would lose its core, and the canary would come well after the clump.
const AWAKE_MAX: Duration = Duration::from_micros(250);

pub(super) struct Canaries {
    injector: Mutex<Injector>,
    alarm: Alarm,
}

struct Injector {
    recent: RecentInputs,
    schedule: Schedule,
    content: Content,
    /// What `rests` gave at the last arrival.
    rests: u64,
}

impl Canaries {
    pub(super) fn new(width: usize) -> io::Result<Self> {
        let (schedule, content) =
            (Schedule::new(rand::random()), Content::new(rand::random(), width));
        let recent = RecentInputs::default();
        let injector = Injector { recent, schedule, content, rests: 0 };
        Ok(Self { injector: Mutex::new(injector), alarm: Alarm::new()? })
    }
}

impl Injector {
    fn unmade(&self) -> Option<Plan> {
        self.schedule.upcoming().filter(|plan| self.content.is_unready_for(*plan))
    }
}

impl Gateway {
    /// Learns from a user's request. True if its input has come before.
    pub(super) fn note_arrival(&self, input: &Tensor, digest: &Digest) -> bool {
        let (mut injector, now_us) = (self.canaries.injector.lock(), self.now_us());
        let sighting = injector.recent.note(&digest.hash);
        let queued = mem::replace(&mut injector.rests, rests()) == injector.rests;
        let ahead = injector.schedule.handle_arrival(now_us, queued, input.rows() as u32, sighting);
        injector.content.observe(input, sighting);
        self.set_alarm(&injector.schedule, now_us);
        if injector.unmade().is_some() {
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
            if let Some(plan) = injector.unmade() {
                injector.content.prepare(plan, probes_wanted);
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
        let canary = self.canaries.injector.lock().content.make(plan, probes_wanted);
        let cargo = Cargo { canary: true, repeat: !canary.may_probe(), ..Cargo::default() };
        let Canary { input, for_probe, .. } = canary;
        let Ok(_admitted) = self.admit(&input) else { return };
        self.state.lock().counters.canaries += 1;
        let for_probe = for_probe.as_ref().map(|input| (input, Digest::of(input)));
        _ = self.carry(&input, Some(Digest::of(&input)), cargo, for_probe).await;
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
