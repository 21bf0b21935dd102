//! A gateway that starts refuses until it has the roster and the bans from a majority, or from a peer that is serving.

use hearthmesh_protocol::RosterUpdate;

use super::state::{Gateway, Gateways};
use crate::{
    bugs::Bug,
    history::{Event, NodeId},
    world::sleep_ms,
};

const ASK_EVERY_MS: u64 = 300;
const CALL_LIMIT_MS: u64 = 1_000;

impl Gateway {
    pub(super) async fn catch_up(&'static self, gateways: &'static Gateways) {
        let started_ms = self.world.observer.now_ms();
        let briefed = tokio::select! {
            biased;
            () = async {}, if self.world.has(Bug::StartFromDisk) => false,
            () = self.hear_majority() => false,
            () = self.hear_a_peer(gateways) => true,
        };
        self.is_serving.set(true);
        let (node, majority_ms) = (self.node.id, self.node.majority_ms.get());
        self.world.log(Event::Serving { node, started_ms, majority_ms, briefed });
        self.log_tokens();
    }

    async fn hear_majority(&self) {
        self.node.until(|| self.state.borrow().dispatcher.has_lease(self.node.now_ms())).await;
        // A leader still gives leases for a moment after it has lost its majority, but no reads.
        while !self.world.has(Bug::StartFromLease)
            && self.verifiers.read(self.node, |_| ()).await.is_none()
        {
            sleep_ms(ASK_EVERY_MS).await;
        }
    }

    async fn hear_a_peer(&'static self, gateways: &'static Gateways) {
        loop {
            sleep_ms(ASK_EVERY_MS).await;
            for peer in self.world.plan.gateways.clone().filter(|id| *id != self.node.id) {
                if self.take_briefing(gateways, peer).await.is_some() {
                    return;
                }
            }
        }
    }

    async fn take_briefing(&'static self, gateways: &'static Gateways, peer: NodeId) -> Option<()> {
        let brief = async |node| {
            let peer = Some(gateways.of(node)).filter(|it| it.is_serving.get())?;
            let state = peer.state.borrow();
            let bans = (state.book.flags().to_vec(), peer.node.keyring.revocations.all());
            Some((
                state.dispatcher.roster().clone(),
                state.book.ledger_time(peer.node.now_ms()),
                bans,
            ))
        };
        let (roster, time, (flags, revoked)) =
            self.world.call((self.node, peer), CALL_LIMIT_MS, brief).await?;
        self.node.keyring.revocations.extend(&revoked.into_iter().collect());
        self.decide(|state, now_ms| {
            state.book.add_flags(&flags);
            if !state.has_ledgers_roster {
                time.into_iter().for_each(|time| state.book.handle_peers_time(now_ms, time));
                state.dispatcher.handle_roster(RosterUpdate::Whole(Box::new((*roster).clone())));
            }
            self.follow_roster(state);
        });
        Some(())
    }
}
