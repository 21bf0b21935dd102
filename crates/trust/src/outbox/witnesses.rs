//! Who can say that no taint of an answer waits for the ledger.
//!
//! - An auditor can, since one of them finds each taint, but only of answers that are younger than its disk.
//! - An old copy of a gateway's disk looks just like its own. So a gateway can only once an auditor has said so to it,
//!   and then of its own run's answers and of those that the auditor spoke for.
//! - All trusted nodes together can of any answer.

use hearthmesh_protocol::{Carried, Epoch, NodeStart, RecordId};

use super::{NodeKind, Outbox, copies::Word, held::Step};

/// The time that is `age_ms` before `now_ms`.
fn before(now_ms: u64, age_ms: u64) -> i64 {
    (now_ms as i64).saturating_sub_unsigned(age_ms)
}

impl Outbox {
    /// The disk has had this outbox for so long. Until that is known it counts as new.
    pub fn handle_disk_age(&mut self, now_ms: u64, age_ms: u64) {
        if self.kind != NodeKind::Gateway {
            self.witness_from_ms = self.witness_from_ms.min(before(now_ms, age_ms));
        }
    }

    /// What this `start` of the node replies to an offer of which it has `declined` some.
    pub fn reply(&self, now_ms: u64, start: NodeStart, declined: Vec<RecordId>) -> Carried {
        let delivered_in = self.epoch.filter(|_| !self.kept.is_empty());
        // A restored ledger has no epoch at first.
        let is_clear = self.is_clear(now_ms) && (self.kept.is_empty() || self.epoch.is_some());
        let witness_for_ms = (now_ms as i64).abs_diff(self.witness_from_ms);
        Carried { start, declined, is_clear, delivered_in, witness_for_ms }
    }

    /// Whether the ledger is known to have all that taints an answer, and has been due.
    fn is_clear(&self, now_ms: u64) -> bool {
        let mut taints = self.waiting.values().filter(|it| it.taints());
        (self.kind != NodeKind::Gateway || self.has_heard_auditor)
            && taints.all(|it| {
                it.is_spread_by_giver
                    && matches!(it.step, Step::Delivery(due_ms) if now_ms < due_ms)
            })
    }

    pub(super) fn hear_word(&mut self, now_ms: u64, peer: usize, reply: &Carried) {
        let Carried { is_clear, delivered_in, witness_for_ms, .. } = *reply;
        let witness_from_ms = before(now_ms, witness_for_ms);
        self.carriers[peer].word =
            Some(Word { said_ms: now_ms, is_clear, delivered_in, witness_from_ms });
        if is_clear && self.carriers[peer].kind == NodeKind::Other {
            self.has_heard_auditor = true;
            self.witness_from_ms = self.witness_from_ms.min(witness_from_ms);
        }
        if self.kind == NodeKind::Gateway && self.are_all_peers_clear() {
            self.witness_from_ms = i64::MIN;
        }
    }

    /// Whether a gateway's disk may lack a taint that it once had, of an earlier run's answer that is `age_ms` old.
    pub fn may_have_lost_taints(&self, now_ms: u64, age_ms: u64) -> bool {
        !self.has_heard_auditor || before(now_ms, age_ms) < self.witness_from_ms
    }

    /// Whether `peer`'s last word since any outage is that it [is clear](Carried::is_clear), and that holds for an answer
    /// which is `age_ms` old.
    pub fn is_peer_clear(&self, now_ms: u64, peer: usize, age_ms: u64) -> bool {
        let word = self.carriers[peer].word;
        word.is_some_and(|it| it.is_clear && it.witness_from_ms <= before(now_ms, age_ms))
            || self.are_all_peers_clear()
    }

    fn are_all_peers_clear(&self) -> bool {
        self.carriers.iter().all(|it| it.is_retired || it.word.is_some_and(|it| it.is_clear))
    }

    /// Whether the pool file still has `peer`'s seat. If not, nobody waits for its word.
    pub fn handle_seat(&mut self, peer: usize, is_listed: bool) {
        self.carriers[peer].is_retired = !is_listed;
    }

    /// Whether some auditor has given the ledger of this `epoch` all the taints that it keeps.
    pub fn is_an_auditor_clear_in(&self, epoch: Option<Epoch>) -> bool {
        let auditors = self.carriers.iter().filter(|it| it.kind == NodeKind::Other);
        auditors
            .filter_map(|it| it.word)
            .any(|it| it.is_clear && it.delivered_in.or(epoch) == epoch)
    }
}
