//! Injects canaries when the secret timetable says so.

use std::{sync::Arc, time::Duration};

use hearthmesh_dispatch::{
    Cargo,
    canary::{Canary, Content, Plan, RecentInputs, Schedule},
};
use hearthmesh_model::Tensor;
use hearthmesh_protocol::Digest;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout_at};

use super::Gateway;

pub(super) struct Canaries {
    injector: Mutex<Injector>,
    rescheduled: Notify,
}

struct Injector {
    recent: RecentInputs,
    schedule: Schedule,
    content: Content,
}

impl Canaries {
    pub(super) fn new(width: usize) -> Self {
        let (schedule, content) =
            (Schedule::new(rand::random()), Content::new(rand::random(), width));
        let injector = Injector { recent: RecentInputs::default(), schedule, content };
        Self { injector: Mutex::new(injector), rescheduled: Notify::new() }
    }
}

impl Gateway {
    /// Learns from a user's request. True if its input has come before.
    pub(super) fn note_arrival(&self, input: &Tensor, digest: &Digest) -> bool {
        let (mut injector, now_us) = (self.canaries.injector.lock(), self.now_us());
        if let Some(plan) = injector.schedule.poll(now_us) {
            tokio::spawn(self.handle().inject(plan));
        }
        let sighting = injector.recent.note(&digest.hash);
        injector.schedule.handle_arrival(now_us, input.rows() as u32, sighting);
        injector.content.observe(input, sighting);
        if injector.schedule.next_due_us().is_some() {
            self.canaries.rescheduled.notify_one();
        }
        sighting.is_repeat()
    }

    /// Follows the timetable, for ever.
    pub(super) async fn send_canaries(&self) {
        loop {
            let rescheduled = self.canaries.rescheduled.notified();
            let due_us = {
                let schedule = &mut self.canaries.injector.lock().schedule;
                if let Some(plan) = schedule.poll(self.now_us()) {
                    tokio::spawn(self.handle().inject(plan));
                }
                schedule.next_due_us()
            };
            match due_us.map(Duration::from_micros) {
                Some(due) => drop(timeout_at(self.started + due, rescheduled).await),
                None => rescheduled.await,
            }
        }
    }

    /// The output goes nowhere but to the auditor.
    async fn inject(self: Arc<Self>, plan: Plan) {
        let Canary { input, fresh } = self.canaries.injector.lock().content.make(plan);
        let Ok(_admitted) = self.admit(&input) else { return };
        self.state.lock().counters.canaries += 1;
        _ = self
            .carry(&input, Some(Digest::of(&input)), Cargo { canary: true, repeat: !fresh })
            .await;
    }

    fn now_us(&self) -> u64 {
        self.started.elapsed().as_micros() as u64
    }
}
