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

use super::{Gateway, alarm::Alarm};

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
        let injector = Injector { recent: RecentInputs::default(), schedule, content, rests: 0 };
        Ok(Self { injector: Mutex::new(injector), alarm: Alarm::new()? })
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
            let (mut injector, now_us) = (self.canaries.injector.lock(), self.now_us());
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
            self.canaries.alarm.set(Duration::from_micros(due_us.saturating_sub(now_us)));
        }
    }

    /// Takes the canary's place in line here and now. A new task would wait behind all the requests
    /// that have come, so that canaries would be the last of each batch.
    fn launch(&self, plan: Plan) {
        let mut canary = self.handle().inject(plan).boxed();
        if (&mut canary).now_or_never().is_none() {
            tokio::spawn(canary);
        }
    }

    /// The output goes nowhere but to the auditor.
    async fn inject(self: Arc<Self>, plan: Plan) {
        let probes_wanted = self.state.lock().dispatcher.wants_probes();
        let canary = self.canaries.injector.lock().content.make(plan, probes_wanted);
        let cargo = Cargo { canary: true, repeat: !canary.may_probe() };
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
