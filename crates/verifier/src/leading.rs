//! Drives the [`Leader`] while this replica leads: leases for runs, and the entries that it appends by itself.

use std::time::Duration;

use hearthmesh_dispatch::{GIVE_UP_MS, LEASE_MS, MAJORITY_LEASE_MS};
use hearthmesh_host::date_ms;
use hearthmesh_protocol::{Epoch, LedgerTime, Progress};
use hearthmesh_trust::{Entry, Leader, LeaderOptions, RunId, Table};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use crate::proposer::Proposer;

/// A new or restored ledger gives no lease until its first tick.
const POLL_EVERY: Duration = Duration::from_millis(50);

pub struct Leading {
    proposer: Proposer,
    started: Instant,
    /// That of the latest term in which this replica led.
    leader: Mutex<Option<(u64, Leader)>>,
    reported: Notify,
}

impl Leading {
    pub fn new(proposer: Proposer) -> Self {
        Self {
            proposer,
            started: Instant::now(),
            leader: Mutex::default(),
            reported: Notify::new(),
        }
    }

    /// The time to answer `progress` with, unless it wants a lease that it cannot have.
    pub fn admit(&self, progress: &Progress) -> Option<LedgerTime> {
        self.reported.notify_one();
        self.with_leader(|leader, now_ms, table| {
            let (time, run) = (leader.time(now_ms, table)?, RunId(progress.incarnation));
            if progress.wants_lease {
                leader.grant_lease(now_ms, progress.gateway, run).then_some(())?;
                leader.note_auditors(progress.gateway, progress.has_auditor);
            }
            Some(time)
        })
    }

    /// Appends the ticks that are due, for ever.
    pub async fn keep_ticking(&self) -> ! {
        // Until a gateway comes no label is asked for, and a ledger of format 1 stays as it is.
        self.reported.notified().await;
        loop {
            if let Some(tick) =
                self.with_leader(|leader, now_ms, table| leader.poll_tick(now_ms, table))
            {
                _ = self
                    .proposer
                    .propose(Entry { ticks: vec![tick], ..Entry::default() }, |_| ())
                    .await;
            }
            sleep(POLL_EVERY).await;
        }
    }

    fn with_leader<T>(
        &self,
        decide: impl FnOnce(&mut Leader, u64, &Table) -> Option<T>,
    ) -> Option<T> {
        let ledger = &self.proposer.ledger;
        let term = ledger.leading(Duration::from_millis(MAJORITY_LEASE_MS))?;
        let decided = ledger.peek(|state, _| {
            let (mut latest, now_ms) =
                (self.leader.lock(), self.started.elapsed().as_millis() as u64);
            latest.take_if(|(its_term, _)| *its_term != term);
            let (_, leader) = latest.get_or_insert_with(|| {
                let options = LeaderOptions {
                    lease_ms: LEASE_MS,
                    give_up_ms: GIVE_UP_MS,
                    date_ms: date_ms(),
                    fresh_epoch: Epoch(rand::random()),
                };
                (term, Leader::new(now_ms, &state.answers, options))
            });
            decide(leader, now_ms, &state.answers)
        });
        decided.ok()?
    }
}
