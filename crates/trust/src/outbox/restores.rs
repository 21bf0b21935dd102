//! Whether a restored ledger has been given back the taints that an auditor keeps.

use hearthmesh_protocol::{Carried, Epoch, NodeStart, RecordId};

use super::{NodeKind, Outbox, held::Step};

impl Outbox {
    /// What this `start` of the node replies to an offer of which it has `declined` some.
    pub fn reply(&self, now_ms: u64, start: NodeStart, declined: Vec<RecordId>) -> Carried {
        let delivered_in = self.epoch.filter(|_| !self.kept.is_empty());
        // A restored ledger has no epoch at first.
        let is_clear = self.is_clear(now_ms) && (self.kept.is_empty() || self.epoch.is_some());
        Carried { start, declined, is_clear, delivered_in }
    }

    /// Whether the ledger is known to have all that taints an answer, and has been due.
    fn is_clear(&self, now_ms: u64) -> bool {
        self.waiting.values().filter(|it| it.taints()).all(|it| {
            it.is_spread_by_giver && matches!(it.step, Step::Delivery(due_ms) if now_ms < due_ms)
        })
    }

    /// Whether some auditor has given the ledger of this `epoch` all the taints that it keeps.
    pub fn is_an_auditor_clear_in(&self, epoch: Option<Epoch>) -> bool {
        let auditors = self.carriers.iter().filter(|it| it.kind == NodeKind::Other);
        auditors
            .filter_map(|it| it.word)
            .any(|it| it.is_clear && it.delivered_in.or(epoch) == epoch)
    }
}
