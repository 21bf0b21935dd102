//! The leader's side of the outboxes: it takes records from any trusted node, and logs those that are news.

use std::time::Duration;

use bytes::Bytes;
use hearthmesh_dispatch::MAJORITY_LEASE_MS;
use hearthmesh_host::courier::told;
use hearthmesh_protocol::{Ban, Delivered, LedgerTime, Notice, Offered, Record, ToLeader};
use hearthmesh_trust::Entry;

use super::{
    StateMachine,
    network::{Sender, ToPeer},
    proposer::Proposer,
};

impl Proposer {
    /// The leader's reply to an outbox's `call`. A follower passes it on.
    pub async fn ask_leader(&self, call: ToLeader, sender: Sender) -> Option<Bytes> {
        match self.ledger.leader().filter(|_| self.ledger.is_in_touch())? {
            leader if leader == self.seat => Some(self.answer_outbox(call, sender).await),
            leader => self.peers.relay(leader, ToPeer::Leader(call, sender)).await,
        }
    }

    /// On the leader: the reply to an outbox's `call`.
    pub async fn answer_outbox(&self, call: ToLeader, sender: Sender) -> Bytes {
        match call {
            ToLeader::Deliver(records, edition) => told(self.take(records, edition, sender).await),
            ToLeader::Piece(piece) => told(self.ledger.attach(piece).await.ok()),
            ToLeader::Pool(theirs) => told(Some(self.keyring.swap_pool(theirs))),
        }
    }

    async fn take(
        &self,
        mut records: Vec<Record>,
        senders_edition: u64,
        sender: Sender,
    ) -> Option<Offered<Delivered>> {
        self.ledger.leading(Duration::from_millis(MAJORITY_LEASE_MS))?;
        let drop_known = |StateMachine { judge, intake, answers, .. }: &StateMachine, _: &_| {
            records.retain(|it| intake.is_news(judge, answers, it));
        };
        self.ledger.peek(drop_known).ok()?;
        let hashes = Vec::from_iter(records.iter().flat_map(Record::attachments).map(|it| it.hash));
        let lacking = self.ledger.lacks(&hashes).ok()?;
        if !lacking.is_empty() {
            return Some(Offered::Lacks(lacking));
        }
        // A refusal must not be put down to a pool file that has come only afterwards.
        let edition = self.keyring.register().pool.as_ref().map_or(0, |it| it.edition);
        if !records.is_empty() {
            let (mut entry, mut notices) = (Entry::default(), Vec::new());
            for record in records.clone() {
                match record {
                    Record::Answers(signed) => entry.answers.push(signed),
                    Record::Ban(Ban::Revocation(serial, by)) if sender == Sender::Verifier => {
                        notices.push(Notice::Revoke(serial, by));
                    }
                    // The sender's later pool file may have replaced a key that signed it.
                    Record::Finding(_) if senders_edition > self.keyring.pool().edition => {}
                    record => entry.records.push(record),
                }
            }
            entry.batches.extend(self.batch_of(notices, None));
            if entry != Entry::default() {
                self.propose(entry, |_| ()).await.ok()?;
            }
        }
        let answer = self.ledger.peek(|StateMachine { judge, intake, answers, .. }, _| {
            let time =
                answers.epoch().map(|epoch| LedgerTime { epoch, horizon_ms: answers.horizon_ms() });
            Some(Delivered { edition, ..intake.answer((judge, answers), &records, time) })
        });
        answer.ok()?.map(Offered::Taken)
    }
}
