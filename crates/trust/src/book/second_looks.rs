//! What a book does so that no other gateway calls an answer `audited` once this one may have warned of it.

use std::collections::BTreeSet;

use super::{Book, LINGER_MS};
use crate::{AnswerId, Fact, RunId};

impl Book {
    /// Names one of its own answers.
    pub fn id_of(&self, number: u64) -> AnswerId {
        AnswerId { run: self.options.run, number, expires_ms: self.latest_expiry_ms }
    }

    /// An audit that settlement does not wait for may taint these `answers`. Says whether it may begin. If not, ask
    /// again once a record is committed.
    pub fn reopen(&mut self, now_ms: u64, answers: &[AnswerId]) -> bool {
        let mut are_open = true;
        for id in answers {
            if id.run == self.options.run && !self.vouched_for.contains(id.number) {
                self.looked_at.insert(id.number);
            } else if !self.is_tainted(*id) {
                are_open &= self.reopenings.add(*id);
            }
        }
        if !are_open {
            self.note_due(now_ms);
        }
        are_open
    }

    /// Such audits may still taint these `answers`, and no others. Call it before any answer is marked as settled.
    pub fn keep_open(&mut self, now_ms: u64, answers: &[AnswerId]) {
        self.looked_at.clear();
        self.reopen(now_ms, answers);
        for number in &self.settling - &self.looked_at - &self.open {
            self.settling.remove(number);
            self.mark(now_ms, number, Fact::Settled);
        }
        let wanted = BTreeSet::from_iter(answers.iter().map(|it| (it.run, it.number)));
        let horizon_ms = self.ledger.map_or(0, |(time, _)| time.horizon_ms);
        let mut reopenings = std::mem::take(&mut self.reopenings);
        // A taint may reach the ledger later than the list that would close its answer.
        let stays = |id: AnswerId| {
            wanted.contains(&(id.run, id.number))
                || self.is_tainted(id) && id.expires_ms >= horizon_ms
        };
        if reopenings.retain(stays) {
            self.note_due(now_ms + LINGER_MS);
        }
        self.reopenings = reopenings;
    }

    /// The reply to a look-up whose reading has an answer [open at](crate::Reading::open_at) this `run`: whether it may
    /// still be called `audited`. Whatever has been written off by now has to be marked first.
    pub fn vouches_for(&self, run: RunId, id: AnswerId) -> bool {
        let row = self.row(id);
        run == self.options.run && !row.has(Fact::Tainted) && !row.has(Fact::Doubted)
    }

    fn is_tainted(&self, id: AnswerId) -> bool {
        self.row(id).has(Fact::Tainted)
    }
}
