//! What a book does so that no other gateway calls an answer good once this one may have warned of it.

use std::collections::BTreeSet;

use super::{Book, LINGER_MS};
use crate::{AnswerId, Answers, Fact, Rows, RunId};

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
        self.left_to_ledger.retain(|_, expires_ms| *expires_ms >= horizon_ms);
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
        run == self.options.run && !self.is_tainted(id) && !self.row(id).has(Fact::Doubted)
    }

    /// Taints an answer of any run, because an earlier turn has spoilt the caches that it stands on.
    ///
    /// No doubt lowers `checked`, so nobody may warn of such an answer before the ledger has its taint. One that is
    /// checked, or may be since it is another run's, is therefore only said to stand on caches that are spoilt. None but
    /// the ledger puts those two together.
    pub fn taint_later_turn(&mut self, now_ms: u64, id: AnswerId) {
        // A real run's numbers begin with a leap.
        let stands_for_caches = id.number == 0;
        if stands_for_caches || id.run == self.options.run && !self.row(id).has(Fact::Checked) {
            return self.taint(now_ms, id);
        }
        if !self.is_tainted(id) {
            let (caches, mut rows) = (RunId::of_caches_under(id), Rows::default());
            rows.add_caches(id.number, caches);
            self.others_taints.push(Answers::new(id.run, id.expires_ms, rows));
            self.taint(now_ms, AnswerId { run: caches, number: 0, ..id });
            self.left_to_ledger.insert((id.run, id.number), id.expires_ms);
        }
    }

    /// Whether all who have given away caches that one of its answers stands on know of it. Each then reopens it before
    /// any audit that may taint it.
    pub fn is_known_to_givers(&self, number: u64) -> bool {
        let own = (number, RunId(0))..=(number, RunId(u64::MAX));
        self.unknown_to_givers.range(own).next().is_none()
            && self.own.rows.on_caches().all(|it| it.0 != number)
    }

    pub(super) fn is_left_to_ledger(&self, id: AnswerId) -> bool {
        self.left_to_ledger.contains_key(&(id.run, id.number))
    }

    fn is_tainted(&self, id: AnswerId) -> bool {
        self.row(id).has(Fact::Tainted) || self.is_left_to_ledger(id)
    }
}
