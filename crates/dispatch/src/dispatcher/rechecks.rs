//! Tensors that nobody showed in time. A taint is final, so they are asked for once more first.
//!
//! Invariants:
//! - Only the taint waits. The pair is reported and put in escrow at once, the trip settles without
//!   the recheck, and its answer is unverified meanwhile.
//! - A trip is remembered until its rechecks have ended.

use hearthmesh_protocol::{Cause, Findings, Outcome, StageSet, message::Scope};

use super::{AuditOrder, Dispatcher};

/// Each holds tensors at an auditor. With this many open, a withheld tensor taints at once.
const OPEN_MAX: usize = 512;

#[derive(Debug, Default)]
pub(super) struct Rechecks {
    pub(super) waiting: Vec<AuditOrder>,
    /// The trip of each that waits or is under way.
    open: Vec<u64>,
}

impl Rechecks {
    pub(super) fn push(&mut self, order: AuditOrder) {
        self.waiting.push(order);
        self.open.push(order.serial);
    }

    pub(super) fn oldest_trip(&self) -> Option<u64> {
        self.open.iter().min().copied()
    }

    pub(super) fn count(&self) -> usize {
        self.open.len()
    }

    pub(super) fn end(&mut self, serial: u64) {
        if let Some(place) = self.open.iter().position(|open| *open == serial) {
            self.open.swap_remove(place);
        }
    }
}

impl Dispatcher {
    /// Orders a recheck of the hops that `findings` lack, if those alone stand against an answer that
    /// may be out. One that is still held can be dropped instead.
    pub(super) fn recheck(&mut self, order: &AuditOrder, findings: &Findings) -> bool {
        let unseen = findings.hops.iter().filter(|hop| hop.outcome == Outcome::Unseen);
        let hops: StageSet = unseen.map(|hop| hop.stage).collect();
        let is_wanted = order.scope.due
            && order.gate.is_empty()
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
            self.rechecks.push(AuditOrder { scope, cause: Cause::LookBack, ..*order });
        }
        is_wanted
    }
}
