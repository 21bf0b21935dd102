//! A leader that is about to stop has another elected first, so that nobody waits for its lease to run out.
//!
//! Invariant: the heir is elected like any candidate, with every check of its log and its pin.

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use openraft::async_runtime::WatchReceiver;
use tokio::time::timeout;

use super::Replica;
use crate::{
    Machine, Seat,
    raft::{LEASE, SLOWEST_ROUND_TRIP},
    rejoin::Condition,
    wire::{Reply, Request},
};

impl<M: Machine> Replica<M> {
    /// Stands in no more elections. If it leads, gives the seat that it has handed that over to.
    pub async fn hand_over(&self) -> Option<Seat> {
        let raft = self.raft.get()?;
        raft.runtime_config().elect(false);
        raft.is_leader().then_some(())?;
        let heir = timeout(SLOWEST_ROUND_TRIP, self.find_heir()).await.ok()??;
        raft.trigger().transfer_leader(heir as u64).await.ok()?;
        let (mut role, me) = (raft.server_metrics(), self.peers.me as u64);
        let replaced = role.wait_until(|now| now.current_leader.is_some_and(|it| it != me));
        timeout(2 * LEASE, replaced).await.ok()?.ok()?;
        self.leader()
    }

    /// The first to answer of those that have all that is applied here.
    async fn find_heir(&self) -> Option<Seat> {
        let applied = self.applied.lock().meta.last_log_id;
        let ask = |seat| async move {
            let (Reply::Testimony(it), _) = self.peers.call(seat, Request::Testify).await? else {
                return None;
            };
            (it.condition == Condition::Whole && it.lacks.is_none() && it.last >= applied)
                .then_some(seat)
        };
        let others = (0..self.seats).filter(|&seat| seat != self.peers.me);
        others.map(ask).collect::<FuturesUnordered<_>>().filter_map(ready).next().await
    }
}
