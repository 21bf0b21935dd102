//! A leader that has lost its place to nobody stands again at once.
//!
//! Its followers would wait out its lease and an election timeout, but they let their own leader
//! campaign sooner. Left to Raft, one that had missed a lease would be silent for two more, though
//! it could hear again, and one that a hopeless challenger had unseated would wait with the rest.
//!
//! Invariant: this only takes higher votes and calls elections, which is always safe.

use std::{convert::Infallible, future::pending, time::Duration};

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use openraft::{Instant, Raft, async_runtime::WatchReceiver, raft::VoteRequest};
use tokio::time::{sleep, timeout};

use super::Replica;
use crate::{
    Fault, Machine,
    raft::{LEASE, LeaderId, SLOWEST_ROUND_TRIP, Types, Vote},
    storage::Applier,
    wire::{Reply, Request},
};

const LOOK_EVERY: Duration = Duration::from_millis(100);
const RETIME_EVERY: Duration = Duration::from_secs(1);

impl<M: Machine> Replica<M> {
    /// Campaigns each time that the tally has made it resign.
    pub(super) async fn stand_again(&self, raft: &Raft<Types, Applier<M>>) -> Infallible {
        loop {
            self.peers.resigned.notified().await;
            let wait = raft.wait(Some(LEASE));
            if wait.metrics(|now| !now.state.is_leader(), "to have resigned").await.is_ok() {
                raft.trigger().elect(false).await.ok();
            }
        }
    }

    /// Campaigns each time that its leadership has lapsed, and a majority has turned to nobody else.
    pub(super) async fn reclaim(&self, raft: &Raft<Types, Applier<M>>) -> Infallible {
        let mut role = raft.server_metrics();
        while self.seats > 1
            && let Ok(elected) = role.wait_until(|now| now.state.is_leader()).await
        {
            let ballot = elected.vote.leader_id;
            loop {
                sleep(LOOK_EVERY).await;
                // On a slow disk the lease lapses at every write, and a campaign takes longer than waiting.
                let is_quick = || self.peers.store.write_time() < SLOWEST_ROUND_TRIP;
                let is_due =
                    || has_lapsed(raft, ballot) && self.peers.is_fit_to_lead() && is_quick();
                if is_due() && self.is_followed(ballot).await && is_due() {
                    self.step_down(raft).await;
                    raft.trigger().elect(false).await.ok();
                }
                let now = role.borrow_watched();
                if now.vote.committed && now.vote.leader_id != ballot {
                    break;
                }
            }
        }
        pending().await
    }

    /// Times an idle disk again while a vote is waited out, so that the wait ends once the disk is quick.
    pub(super) async fn retime_disk(&self) -> Fault {
        let store = &self.peers.store;
        loop {
            sleep(RETIME_EVERY).await;
            if store.has_just_voted()
                && store.is_idle()
                && let Err(fault) = store.save_standing(|_| {}).await
            {
                return fault;
            }
        }
    }

    /// Whether a majority answers, and has voted for nobody since `ballot`. Unlike a heartbeat, the
    /// question keeps none of them from electing another.
    async fn is_followed(&self, ballot: LeaderId) -> bool {
        let others = (0..self.seats).filter(|&seat| seat != self.peers.me);
        let calls: FuturesUnordered<_> =
            others.map(|seat| self.peers.call(seat, Request::Testify)).collect();
        let loyal = calls.filter(|reply| {
            ready(matches!(reply, Some((Reply::Testimony(theirs), _)) if theirs.vote <= ballot))
        });
        let needed = self.seats / 2;
        timeout(SLOWEST_ROUND_TRIP, loyal.take(needed).count()).await == Ok(needed)
    }

    /// Raft lets no leader campaign. It refuses this vote if the lease is whole again.
    async fn step_down(&self, raft: &Raft<Types, Applier<M>>) {
        let own = self.testimony();
        let vote = Vote::new(own.vote.term + 1, ((self.peers.me + 1) % self.seats) as u64);
        if raft.is_leader() {
            raft.vote(VoteRequest::new(vote, own.last)).await.ok();
        }
    }
}

/// Whether it has led for a lease without a majority's answer, or now follows nobody. Until something
/// is committed under `ballot`, its followers' disks may just be slow, and would be so again.
fn has_lapsed<M: Machine>(raft: &Raft<Types, Applier<M>>, ballot: LeaderId) -> bool {
    let metrics = raft.metrics();
    let now = metrics.borrow_watched();
    match now.state.is_leader() {
        _ if now.last_applied.is_none_or(|it| it.leader_id != ballot) => false,
        true => now.last_quorum_acked.is_some_and(|at| at.elapsed() > LEASE),
        false => now.state.is_follower() && now.current_leader.is_none(),
    }
}
