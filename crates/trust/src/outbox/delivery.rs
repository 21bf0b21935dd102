//! What an outbox offers the leader, and what it makes of the answer.

use std::sync::Arc;

use hearthmesh_protocol::{Delivered, Parcel, Record};

use super::{
    Outbox,
    held::{Content, Held, Step, signed_anew},
    one_call,
};

/// A node that keeps records asks this often whether the ledger has been restored.
const ASK_EPOCH_EVERY_MS: u64 = 1_000;
/// Time to exchange pool files with a leader that has another edition.
const OTHER_EDITION_WAIT_MS: u64 = 250;
/// A node whose new key the ledger does not list yet asks this often.
const UNLISTED_WAIT_MS: u64 = 1_000;
/// Of later volunteers whose answers have expired, some ten thousand records. All go again at each start.
const EXPIRED_BYTES_MAX: usize = 4 << 20;
const TIDY_EVERY_MS: u64 = 10_000;

impl Outbox {
    /// When [`poll_delivery`](Self::poll_delivery) next has something, unless more is added.
    pub fn next_delivery_ms(&self) -> Option<u64> {
        let due = self.waiting.values().filter_map(|held| match held.step {
            Step::Delivery(due_ms) => Some(due_ms),
            Step::Repair(_) => None,
        });
        due.chain((!self.kept.is_empty()).then_some(self.ask_epoch_ms)).min()
    }

    /// What to offer the leader now, one call at a time. With no record, the call only asks for the epoch.
    /// Its answer goes to [`handle_delivered`](Self::handle_delivered) before the next is made, or not at all.
    pub fn poll_delivery(&mut self, now_ms: u64) -> Option<Vec<Arc<Parcel>>> {
        let is_due = |held: &&Held| matches!(held.step, Step::Delivery(due_ms) if due_ms <= now_ms);
        let parcels;
        (self.delivering, parcels) = one_call(self.waiting.values().filter(is_due));
        let asks_epoch = !self.kept.is_empty() && now_ms >= self.ask_epoch_ms;
        (!parcels.is_empty() || asks_epoch).then_some(parcels)
    }

    /// Takes the leader's answer. If this node's pool file has another `edition`, the two have to exchange theirs.
    pub fn handle_delivered(&mut self, now_ms: u64, answer: &Delivered, edition: u64) {
        let epoch = answer.ledger.map(|it| it.epoch);
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.waiting.append(&mut self.kept);
        }
        self.roster_version = answer.roster_version;
        self.ask_epoch_ms = now_ms + ASK_EPOCH_EVERY_MS;
        for id in std::mem::take(&mut self.delivering) {
            let Some(&place) = self.places.get(&id) else { continue };
            let Some(held) = self.waiting.remove(&place) else { continue };
            if answer.refused.contains(&id) {
                self.handle_refusal(now_ms, (place, held), answer.edition == edition);
            } else {
                self.keep_or_delete(place, held);
            }
        }
        if let Some(ledger) = answer.ledger.filter(|_| now_ms >= self.tidy_ms) {
            self.tidy_ms = now_ms + TIDY_EVERY_MS;
            self.forget_oldest_expired(ledger.horizon_ms);
        }
    }

    fn handle_refusal(
        &mut self,
        now_ms: u64,
        (place, mut held): (u64, Held),
        is_same_edition: bool,
    ) {
        let (id, record) = (held.id, held.record());
        let is_own_word = record.ban().is_none() && signed_anew(record, &self.key) == *record;
        if !is_same_edition {
            held.step = Step::Delivery(now_ms + OTHER_EDITION_WAIT_MS);
        } else if held.has_hit() {
            held.step = Step::Repair(now_ms);
            held.holders.clear();
        } else if is_own_word || matches!(record, Record::Answers(_)) {
            held.step = Step::Delivery(now_ms + UNLISTED_WAIT_MS);
        } else {
            // Its key has been replaced, and no other can say it.
            return self.keep_or_delete(place, held);
        }
        self.waiting.insert(place, held);
        if is_same_edition {
            self.adopt(id);
        }
    }

    /// For a record of which this ledger needs no more.
    fn keep_or_delete(&mut self, place: u64, held: Held) {
        if held.content.is_kept() {
            self.kept.insert(place, held);
        } else {
            self.delete(&held);
        }
    }

    /// Deletes the later volunteers of expired answers that there is no room for, unless one of them is flagged.
    fn forget_oldest_expired(&mut self, horizon_ms: u64) {
        let (mut bytes, mut surplus) = (0, Vec::new());
        for held in self.kept.values().rev() {
            if matches!(held.content, Content::LaterVolunteers { expires_ms } if expires_ms < horizon_ms)
            {
                bytes += held.bytes();
                if bytes > EXPIRED_BYTES_MAX && !held.is_blamed {
                    surplus.push(held.id);
                }
            }
        }
        for id in surplus {
            self.remove(id);
        }
    }
}
