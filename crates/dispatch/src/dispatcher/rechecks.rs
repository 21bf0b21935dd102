//! Tensors that nobody showed in time. A taint is final, so they are asked for once more first.
//!
//! Invariants:
//! - Only the taint waits. The pair is reported and put in escrow at once, the trip settles without
//!   the recheck, and its answer is unverified meanwhile.
//! - If the tensors turn up and pass, the judge is told, and that ends the pair's quarantine.
//! - A trip is remembered until its rechecks have ended.

use hearthmesh_protocol::{Cause, Findings, Outcome, Report, StageSet, message::Scope};

use super::{AuditOrder, Dispatcher};

/// Each holds tensors at an auditor. With this many open, a withheld tensor taints at once.
const OPEN_MAX: usize = 512;

#[derive(Debug, Default)]
pub(super) struct Rechecks {
    pub(super) waiting: Vec<AuditOrder>,
    /// Of each that waits or is under way: its trip and its hops, and who was reported for them.
    open: Vec<((u64, StageSet), StageSet)>,
}

impl Rechecks {
    pub(super) fn oldest_trip(&self) -> Option<u64> {
        self.open.iter().map(|((serial, _), _)| *serial).min()
    }

    pub(super) fn count(&self) -> usize {
        self.open.len()
    }
}

impl Dispatcher {
    /// Orders a recheck of the hops that `findings` lack, if those alone stand against the answer. True
    /// if its status has to wait for that: one that is still held can be dropped instead.
    pub(super) fn recheck(&mut self, order: &AuditOrder, findings: &Findings) -> bool {
        let unseen = findings.hops.iter().filter(|hop| hop.outcome == Outcome::Unseen);
        let hops: StageSet = unseen.map(|hop| hop.stage).collect();
        let is_wanted = order.scope.due
            && findings.hits().union(findings.far()).is_empty()
            && !findings.withheld.is_empty()
            && !hops.is_empty()
            && self.rechecks.count() < OPEN_MAX;
        if is_wanted {
            let scope = Scope {
                patient: true,
                answer: order.scope.answer,
                ..Scope::new(hops, hops, false)
            };
            self.rechecks.waiting.push(AuditOrder {
                scope,
                cause: Cause::LookBack,
                gate: StageSet::NONE,
                ..*order
            });
            self.rechecks.open.push(((order.serial, hops), findings.unopened));
        }
        is_wanted && order.gate.is_empty()
    }

    pub(super) fn end_recheck(
        &mut self,
        now_ms: u64,
        order: &AuditOrder,
        findings: Option<&Findings>,
    ) {
        let (open, hops) = (&mut self.rechecks.open, order.scope.hops);
        let Some(place) = open.iter().position(|(it, _)| *it == (order.serial, hops)) else {
            return;
        };
        let (_, reported) = open.swap_remove(place);
        let has_passed = findings.is_some_and(|it| hops.without(it.cleared()).is_empty());
        if let Some(trip) = self.trips.get(order.serial).filter(|_| has_passed) {
            for stage in reported.iter() {
                self.outbox.push(now_ms, Report::Shown(trip.route[stage.position()], trip.request));
            }
        }
    }
}
