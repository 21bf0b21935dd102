//! Linearizable reads, from any replica.
//!
//! Invariant: a read that succeeds shows everything that any read or proposal, on any replica,
//! had shown before it began. A majority confirms the leader anew for it: no clock is trusted.

use std::time::Duration;

use futures::FutureExt;
use openraft::{LogIdOptionExt, ReadPolicy};
use tokio::{
    sync::watch,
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

impl<M: Machine> Replica<M> {
    /// Waits until this replica has applied all that was committed when the call began.
    pub async fn become_current(&self, mut progress: watch::Receiver<()>) -> Result<(), Refusal> {
        self.caught_up().ok_or(Refusal::Rejoining)?;
        // Boxed, because openraft's futures nest deeply enough to reach the compiler's limit.
        let reach_read_point = async {
            let (entries, head) = loop {
                match self.ask_leader().boxed().await {
                    Some(point) => break point,
                    None => sleep(READ_RETRY).await,
                }
            };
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
        self.caught_up()?.ensure_linearizable(ReadPolicy::ReadIndex).await.ok()?;
        let applied = self.applied.lock();
        Some((applied.meta.last_log_id.next_index(), applied.head))
    }

    async fn ask_leader(&self) -> Option<(u64, Head)> {
        match self.leader()? {
            seat if seat == self.peers.me => self.read_point().await,
            seat => match self.peers.call(seat, Request::ReadPoint).await? {
                (Reply::ReadPoint(entries, head), _) => Some((entries, head)),
                _ => None,
            },
        }
    }
}
