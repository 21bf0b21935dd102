//! A gateway's dealings with the auditors.

use hearthmesh_dispatch::AuditOrder;
use hearthmesh_protocol::{Attestation, Finding, Findings, Outcome};
use hearthmesh_trust::{Fact, outbox::Repair};
use rand::seq::IndexedRandom;

use super::state::{Gateway, State};
use crate::{
    auditor::{self, Trail},
    bugs::Bug,
    history::{Event, NodeId},
    world::sleep_ms,
};

const CALL_LIMIT_MS: u64 = 2_500;
const LOOK_EVERY_MS: u64 = 250;

impl Gateway {
    /// Sees one audit through, from the dispatcher's order to its findings.
    pub(super) async fn audit(&'static self, order: AuditOrder, trail: Trail) {
        let may_ask = || self.state.borrow_mut().dispatcher.may_ask(self.node.now_ms(), &order);
        self.node.until(|| may_ask() || self.world.has(Bug::DrawNotCommitted)).await;
        let hops = || order.scope.hops.iter().map(|stage| trail.hop(stage));
        if !self.state.borrow_mut().dispatcher.is_audited(self.node.now_ms(), order.serial) {
            hops().for_each(|hop| self.world.log(Event::WrittenOff(hop)));
        }
        let findings = self.findings_of(order, trail).await;
        if findings.is_some() {
            hops().for_each(|hop| self.world.log(Event::AuditEnded(hop)));
        }
        self.decide(|State { dispatcher, book, links, .. }, now_ms| {
            // A real gateway drops a held attempt whose hop is not shown, and makes its answer again. This one holds none.
            let is_only_held = !order.gate.is_empty() && !findings.iter().any(Findings::taints);
            let conclusion = dispatcher.handle_findings(now_ms, &order, findings);
            if conclusion.tainted && is_only_held {
                links.mark(now_ms, book, order.serial, Fact::Doubted);
            } else if conclusion.tainted {
                links.mark(now_ms, book, order.serial, Fact::Tainted);
            } else if conclusion.checked {
                links.mark(now_ms, book, order.serial, Fact::Checked);
            }
        });
    }

    /// None if no auditor could make the audit, or a second one has to sign a hit and did not.
    async fn findings_of(&self, order: AuditOrder, trail: Trail) -> Option<Findings> {
        let world = self.world;
        let first = *self.ready_auditors.borrow().choose(&mut *world.rng())?;
        let examine = async move |it| Some(auditor::examine(world, it, trail, order.scope).await);
        let mut findings = world.call((self.node, first), CALL_LIMIT_MS, examine).await?;
        for hit in findings.hops.iter().filter(|it| matches!(it.outcome, Outcome::Beyond { .. })) {
            if self.node.keyring.pool().two_auditors {
                findings.attestations.push(self.have_signed(hit, &[first]).await?.1);
            }
        }
        Some(findings)
    }

    /// Has an auditor besides those that have `signed` already sign a `hit`.
    async fn have_signed(&self, hit: &Finding, signed: &[NodeId]) -> Option<(NodeId, Attestation)> {
        let (id, hit) =
            (*self.ready_auditors.borrow().iter().find(|id| !signed.contains(id))?, hit.clone());
        let confirm = async move |it| auditor::confirm(it, &hit);
        Some((id, self.world.call((self.node, id), CALL_LIMIT_MS, confirm).await?))
    }

    /// Notices which auditors are ready, and asks them about the draws of runs that have gone.
    pub(super) async fn keep_watching_auditors(&'static self) {
        let world = self.world;
        loop {
            let ready = Vec::from_iter(
                world.plan.auditors.clone().filter(|id| world.is_in_reach(self.node, *id)),
            );
            if self.ready_auditors.replace(ready.clone()) != ready {
                self.decide(|_, _| {});
            }
            let requests = self.state.borrow().dispatcher.unvouched();
            for id in ready.into_iter().filter(|_| !requests.is_empty()) {
                let requests = requests.clone();
                let call = world.call((self.node, id), CALL_LIMIT_MS, async move |it| {
                    Some(it.passes.borrow().of(&requests))
                });
                self.node.spawn(async {
                    let passed = call.await.unwrap_or_default();
                    self.decide(|state, _| state.dispatcher.handle_passed(&passed));
                });
            }
            sleep_ms(LOOK_EVERY_MS).await;
        }
    }

    /// Has the hits that the ledger refuses signed again.
    pub(super) async fn keep_repairing(&'static self) {
        let node = self.node;
        loop {
            let repair =
                node.outbox.borrow().poll_repair(node.now_ms(), self.seat, &node.keyring.pool());
            match repair {
                Some(repair) if self.repair(&repair).await.is_some() => {}
                _ => sleep_ms(LOOK_EVERY_MS).await,
            }
        }
    }

    /// None if it has to wait for an auditor.
    async fn repair(&'static self, repair: &Repair) -> Option<()> {
        let (pool, mut attestations) = (self.node.keyring.pool(), Vec::new());
        for (hit, signed) in repair.hits(&pool) {
            let mut signers = Vec::from_iter(
                signed.iter().map(|(seat, _)| self.world.plan.auditors.start + seat),
            );
            attestations.extend(signed.into_iter().map(|(_, attestation)| attestation));
            while signers.len() < pool.auditors_needed() {
                let (signer, attestation) = self.have_signed(&hit, &signers).await?;
                signers.push(signer);
                attestations.push(attestation);
            }
        }
        (self.node.keyring.pool().edition == pool.edition).then_some(())?;
        self.world.log(Event::Repaired { is_own: repair.is_own });
        let (reporter, date_ms) = (&mut self.state.borrow_mut().reporter, self.world.date_ms());
        self.node.change_outbox(|outbox, _| {
            reporter.handle_repair(date_ms, (repair, &attestations), &pool, outbox)
        });
        Some(())
    }
}
