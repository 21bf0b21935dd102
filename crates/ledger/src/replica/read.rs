//! Linearizable reads, from any replica.
//!
//! Invariant: a read that succeeds shows everything that any read or proposal, on any replica,
//! had shown before it began. A majority confirms the leader anew for it: no clock is trusted.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use futures::FutureExt;
use openraft::{LogIdOptionExt, ReadPolicy, async_runtime::WatchReceiver};
use tokio::{
    sync::Mutex,
    time::{sleep, timeout},
};

use super::Replica;
use crate::{
    Fault, Head, Machine, Refusal,
    wire::{Reply, Request},
};

/// How long a read looks for a leader with a majority before it refuses.
const READ_TIMEOUT: Duration = Duration::from_secs(1);
const READ_RETRY: Duration = Duration::from_millis(50);

/// Rounds of asking the leader for a read point.
#[derive(Default)]
pub struct Rounds {
    begun: AtomicU64,
    /// The latest that succeeded, and its point. Locked by whoever is asking.
    latest: Mutex<(u64, (u64, Head))>,
}

impl<M: Machine> Replica<M> {
    /// Waits until this replica has applied all that was committed when the call began.
    pub async fn become_current(&self) -> Result<(), Refusal> {
        self.ready()?;
        let mut progress = self.progress.subscribe();
        let reach_read_point = async {
            let (entries, head) = self.find_read_point().await;
            let is_there = || {
                let applied = self.applied.lock();
                applied.meta.last_log_id.next_index() >= entries && applied.head.count >= head.count
            };
            while !is_there() {
                progress.changed().await.ok()?;
            }
            Some(head)
        };
        let head = timeout(READ_TIMEOUT, reach_read_point).await.ok().flatten();
        let (head, store) = (head.ok_or(Refusal::NoMajority)?, &self.peers.store);
        // A machine that is not deterministic must stop a replica, not show readers two chains.
        if store.contents().head_at(head.count) != Some(head) {
            return Err(store.fail(Fault::Forked(head.count)).into());
        }
        Ok(())
    }

    /// If a majority still follows this replica: how many entries it has applied, and their chain.
    /// They include every entry that was committed when the call began.
    pub(super) async fn read_point(&self) -> Option<(u64, Head)> {
        self.ready().ok()?.ensure_linearizable(ReadPolicy::ReadIndex).await.ok()?;
        let applied = self.applied.lock();
        Some((applied.meta.last_log_id.next_index(), applied.head))
    }

    /// Readers who arrive while one is asking share the next round, so a flood of them costs the
    /// leader one round at a time from each replica.
    async fn find_read_point(&self) -> (u64, Head) {
        let arrived_after = self.rounds.begun.load(Ordering::SeqCst);
        let mut latest = self.rounds.latest.lock().await;
        while latest.0 <= arrived_after {
            let round = self.rounds.begun.fetch_add(1, Ordering::SeqCst) + 1;
            // Boxed, because openraft's futures nest deeply enough to reach the compiler's limit.
            match self.ask_leader().boxed().await {
                Some(point) => *latest = (round, point),
                None => sleep(READ_RETRY).await,
            }
        }
        latest.1
    }

    async fn ask_leader(&self) -> Option<(u64, Head)> {
        let seat = self.leader()?;
        if seat == self.peers.me {
            return self.read_point().await;
        }
        // A leader that is cut off would keep the read waiting after the next has been elected.
        let mut role = self.raft.get()?.server_metrics();
        let replaced = role.wait_until(|now| now.current_leader != Some(seat as u64));
        tokio::select! {
            biased;
            reply = self.peers.call(seat, Request::ReadPoint) => match reply? {
                (Reply::ReadPoint(entries, head), _) => Some((entries, head)),
                _ => None,
            },
            _ = replaced => None,
        }
    }
}
