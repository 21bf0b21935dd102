//! The outbox: the records that one trusted node holds for the ledger. Every gateway, auditor and verifier has one.
//!
//! Invariants:
//! - A record is written, delivered and copied at once, and none of the three waits for another.
//! - It is deleted only once the ledger has it, will never take it, or a later one covers it.
//! - Bans stay for ever and taints until they expire. Those are delivered again in each new epoch or edition.
//!   Findings are not: a restored ledger lacks the other runs' counts, so their volunteer would look worse than it was.
//! - A record that the ledger refuses holds up no other.
//! - It is bounded. What it carries for others never crowds out its own.

mod copies;
mod pieces;
mod repair;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use hearthmesh_protocol::{
    Ban, Delivered, Epoch, FromRun, Identity, Offered, Parcel, Peer, Pool, Record, RecordId, encode,
};
use serde::{Deserialize, Serialize};

use self::{copies::Carrier, pieces::Pieces};
pub use self::{
    copies::{Consignment, NodeKind},
    repair::Repair,
};
use crate::Answers;

/// No call holds more, unless a single record does. Much more would hold up the lease on a slow link.
pub(crate) const CALL_BYTES: usize = 64 << 10;
/// A few hits for each cheater wait here, and one in a long session takes many megabytes.
const OWN_BYTES_MAX: usize = 2 << 30;
const CARRIED_BYTES_MAX: usize = 256 << 20;
/// A carrier leaves this long to a record's owner, so that the leader is seldom sent a proof twice.
const OWNER_FIRST_MS: u64 = 1_000;
/// A node that keeps bans or taints asks this often whether the ledger has been restored.
const ASK_EPOCH_EVERY_MS: u64 = 1_000;
/// Time to exchange pool files with a leader that has another edition.
const OTHER_EDITION_WAIT_MS: u64 = 250;

/// One node's records.
#[derive(Debug)]
pub struct Outbox {
    kind: NodeKind,
    carriers: Vec<Carrier>,
    /// Their indices, best first.
    preferred: Vec<usize>,
    /// What the ledger is not known to have, by place: oldest first.
    waiting: BTreeMap<u64, Held>,
    /// The bans and taints that it has in the present epoch, by expiry and place.
    kept: BTreeMap<(u64, u64), Held>,
    /// The ids of both.
    ids: BTreeSet<RecordId>,
    next_place: u64,
    /// In the order in which they came.
    bans: Vec<Ban>,
    /// Of own records, and of carried ones.
    bytes: [usize; 2],
    arrived: Pieces,
    /// What the disk has yet to be given, and what it is being given.
    unwritten: Changes,
    writing: Changes,
    /// The places of the records that are on their way to the leader.
    delivering: Vec<u64>,
    /// When the first of the calls was made that the leader has not answered.
    unanswered_since_ms: Option<u64>,
    /// The ledger's epoch and the edition of its pool file, as last heard.
    ledger: (Option<Epoch>, u64),
    ask_epoch_ms: u64,
    roster_version: u64,
}

/// What the disk has of one record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stored {
    /// The record.
    pub parcel: Arc<Parcel>,
    /// Why this node has it.
    pub origin: Origin,
}

/// Why a node has a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// It made the record, or learnt of it first hand.
    Own,
    /// Another node has given it a copy.
    Carried,
}

/// One transaction of the disk: each record to save, and none for each to delete.
pub type Changes = BTreeMap<RecordId, Option<Stored>>;

#[derive(Debug)]
struct Held {
    id: RecordId,
    stored: Stored,
    /// Without its pieces.
    record_bytes: usize,
    content: Content,
    step: Step,
    /// The carriers that have it on their disks.
    copied_to: BTreeSet<usize>,
    /// How often it has been given to a gateway for repair.
    repairs_asked: u32,
}

/// What a record tells of, as far as that decides who gets a copy and how long it is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Content {
    Finding,
    Ban,
    /// Of answers that have all expired by this time of the ledger.
    Taints {
        expires_ms: u64,
    },
    /// Volunteers who joined such answers half way, and no taint.
    LaterVolunteers {
        expires_ms: u64,
    },
    /// Counts of hops, or other news of answers.
    Other,
}

/// What a waiting record needs next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    /// To be sent to the leader, from this time on.
    Delivery(u64),
    /// A gateway's [`Repair`], from this time on.
    Repair(u64),
}

impl Outbox {
    /// For a node of this `kind`. Its `peers` are the other trusted nodes, best carriers first.
    pub fn new(kind: NodeKind, peers: impl IntoIterator<Item = NodeKind>) -> Self {
        let carriers = Vec::from_iter(peers.into_iter().map(Carrier::new));
        Self {
            kind,
            preferred: (0..carriers.len()).collect(),
            carriers,
            waiting: BTreeMap::new(),
            kept: BTreeMap::new(),
            ids: BTreeSet::new(),
            next_place: 0,
            bans: Vec::new(),
            bytes: [0; 2],
            arrived: Pieces::default(),
            unwritten: Changes::new(),
            writing: Changes::new(),
            delivering: Vec::new(),
            unanswered_since_ms: None,
            ledger: (None, 0),
            ask_epoch_ms: 0,
            roster_version: 0,
        }
    }

    /// Takes a record that this node has made or checked. False if there is no room, so that it is lost.
    pub fn add(&mut self, parcel: impl Into<Parcel>) -> bool {
        self.hold(Stored { parcel: Arc::new(parcel.into()), origin: Origin::Own }, 0)
    }

    /// Deletes a record that waits, since a later one covers it or it has been repaired.
    pub fn withdraw(&mut self, id: RecordId) {
        let place = self.waiting.iter().find(|(_, held)| held.id == id).map(|(place, _)| *place);
        if let Some(held) = place.and_then(|place| self.waiting.remove(&place)) {
            self.delete(&held);
        }
    }

    /// Takes a piece of proof, ahead of the record that names it.
    pub fn handle_piece(&mut self, piece: Bytes) {
        self.arrived.add(piece);
    }

    /// Takes the `records` that another node offers, once they are known to be [worth carrying](is_worth_carrying).
    /// That node is to be told so once those with the ids given [are written](Self::is_written). None without room.
    pub fn handle_offer(
        &mut self,
        now_ms: u64,
        records: Vec<Record>,
    ) -> Option<Offered<Vec<RecordId>>> {
        let ids = Vec::from_iter(records.iter().map(Record::id));
        let new = records.into_iter().zip(&ids).filter(|(_, id)| !self.ids.contains(id));
        let new = Vec::from_iter(new.map(|(record, _)| record));
        match self.arrived.assemble(new) {
            Err(lacking) => Some(Offered::Lacks(lacking)),
            Ok(parcels) => {
                let carry = |parcel| {
                    let stored = Stored { parcel: Arc::new(parcel), origin: Origin::Carried };
                    self.hold(stored, now_ms + OWNER_FIRST_MS)
                };
                parcels.into_iter().all(carry).then_some(Offered::Taken(ids))
            }
        }
    }

    fn hold(&mut self, stored: Stored, due_ms: u64) -> bool {
        let record = &stored.parcel.record;
        let (id, record_bytes) = (record.id(), encode(record).len());
        if self.ids.contains(&id) {
            return true;
        }
        let bytes_max = match stored.origin {
            Origin::Own => OWN_BYTES_MAX,
            Origin::Carried => CARRIED_BYTES_MAX,
        };
        if self.bytes[stored.origin as usize] > bytes_max {
            return false;
        }
        if let Record::Ban(ban) = record {
            self.bans.push(*ban);
        }
        self.ids.insert(id);
        self.unwritten.insert(id, Some(stored.clone()));
        let (content, step) = (Content::of(record), Step::Delivery(due_ms));
        let held = Held {
            id,
            stored,
            record_bytes,
            content,
            step,
            copied_to: [].into(),
            repairs_asked: 0,
        };
        self.bytes[held.stored.origin as usize] += held.bytes();
        self.waiting.insert(self.next_place, held);
        self.next_place += 1;
        true
    }

    fn delete(&mut self, held: &Held) {
        self.ids.remove(&held.id);
        self.bytes[held.stored.origin as usize] -= held.bytes();
        self.unwritten.insert(held.id, None);
    }
}

// What it holds.
impl Outbox {
    /// All of its records.
    pub fn records(&self) -> impl Iterator<Item = &Record> {
        self.waiting().chain(self.kept.values().map(Held::record))
    }

    /// Those that the ledger is not known to have, oldest first.
    pub fn waiting(&self) -> impl Iterator<Item = &Record> {
        self.waiting.values().map(Held::record)
    }

    /// Every ban that it has ever held. The list only grows at its end.
    pub fn bans(&self) -> &[Ban] {
        &self.bans
    }

    /// How many findings are on its disk, and not known to be in the ledger.
    pub fn findings_on_disk(&self) -> usize {
        let findings = self.waiting.values().filter(|it| it.record().finding().is_some());
        findings.filter(|it| self.is_written(it.id)).count()
    }

    /// The lowest number among the findings that this node has made in `run`, and that still wait.
    pub(crate) fn first_waiting(&self, run: u64) -> Option<u64> {
        let own = self.waiting.values().filter(|it| it.stored.origin == Origin::Own);
        let findings = own.filter_map(|it| it.record().finding());
        findings.filter(|it| it.author.run == run).map(|it| it.body.number).min()
    }

    /// Of a roster that shows all that came of the records delivered so far.
    pub(crate) fn roster_version(&self) -> u64 {
        self.roster_version
    }
}

// The disk.
impl Outbox {
    /// Takes what an earlier start left there. Records may have been added meanwhile. The node's own are signed
    /// anew with its present `key`, since the log takes nothing from one that has been replaced.
    pub fn handle_read(&mut self, mut all: Vec<Stored>, key: &Identity) {
        all.sort_by_key(|it| it.parcel.record.finding().map(|it| (it.author.run, it.body.number)));
        for mut stored in all {
            let on_disk = stored.parcel.record.id();
            if stored.origin == Origin::Own {
                sign_anew(&mut Arc::make_mut(&mut stored.parcel).record, key);
            }
            let id = stored.parcel.record.id();
            self.hold(stored, 0);
            if id == on_disk {
                self.unwritten.remove(&id);
            } else {
                self.unwritten.insert(on_disk, None);
            }
        }
    }

    /// The next transaction, if one is needed. It has to come to [`handle_written`](Self::handle_written).
    pub fn poll_write(&mut self) -> Option<Changes> {
        self.writing.append(&mut self.unwritten);
        (!self.writing.is_empty()).then(|| self.writing.clone())
    }

    /// That transaction is synced. After a failure, the next one has all of its changes again.
    pub fn handle_written(&mut self) {
        self.writing.clear();
    }

    /// Whether the disk has all that it should of the record with this `id`.
    pub fn is_written(&self, id: RecordId) -> bool {
        [&self.unwritten, &self.writing].iter().all(|it| !matches!(it.get(&id), Some(Some(_))))
    }

    /// Whether the disk has just what it should.
    pub fn is_all_written(&self) -> bool {
        self.unwritten.is_empty() && self.writing.is_empty()
    }
}

// The ledger.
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
        let is_due = |held: &Held| matches!(held.step, Step::Delivery(due_ms) if due_ms <= now_ms);
        let parcels;
        (self.delivering, parcels) = one_call(self.waiting.iter().filter(|(_, it)| is_due(it)));
        let asks_epoch = !self.kept.is_empty() && now_ms >= self.ask_epoch_ms;
        if parcels.is_empty() && !asks_epoch {
            return None;
        }
        self.unanswered_since_ms.get_or_insert(now_ms);
        Some(parcels)
    }

    /// Takes the leader's answer. If this node's pool file has another `edition`, the two have to exchange theirs.
    pub fn handle_delivered(&mut self, now_ms: u64, answer: &Delivered, edition: u64) {
        self.unanswered_since_ms = None;
        // Under an earlier edition, the ledger has passed over any news of answers that a newer key had signed.
        let ledger = (answer.ledger.map(|it| it.epoch), answer.edition);
        let has_changed = std::mem::replace(&mut self.ledger, ledger) != ledger;
        if has_changed {
            for held in std::mem::take(&mut self.kept).into_values() {
                self.waiting.insert(self.next_place, held);
                self.next_place += 1;
            }
        }
        (self.roster_version, self.ask_epoch_ms) =
            (answer.roster_version, now_ms + ASK_EPOCH_EVERY_MS);
        for place in std::mem::take(&mut self.delivering) {
            let Some(mut held) = self.waiting.remove(&place) else { continue };
            let is_refused = answer.refused.contains(&held.id);
            if is_refused && answer.edition != edition {
                held.step = Step::Delivery(now_ms + OTHER_EDITION_WAIT_MS);
                self.waiting.insert(place, held);
            } else if is_refused && held.has_hit() {
                held.step = Step::Repair(now_ms);
                held.copied_to.clear();
                self.waiting.insert(place, held);
            } else if has_changed && matches!(held.record(), Record::Answers(_)) {
                // The log may have had this record just ahead of the edition that lists its key.
                self.waiting.insert(place, held);
            } else if let Some(until_ms) = held.content.kept_until_ms(is_refused) {
                self.kept.insert((until_ms, place), held);
            } else {
                self.delete(&held);
            }
        }
        let unexpired = self.kept.split_off(&(answer.ledger.map_or(0, |it| it.horizon_ms), 0));
        for held in std::mem::replace(&mut self.kept, unexpired).values() {
            self.delete(held);
        }
    }
}

impl Held {
    fn record(&self) -> &Record {
        &self.stored.parcel.record
    }

    fn has_hit(&self) -> bool {
        self.record().finding().is_some_and(|it| it.body.hits().next().is_some())
    }

    fn bytes(&self) -> usize {
        self.record_bytes + self.stored.parcel.pieces.iter().map(Bytes::len).sum::<usize>()
    }
}

impl Content {
    fn of(record: &Record) -> Self {
        match record {
            Record::Finding(_) => Self::Finding,
            Record::Ban(_) => Self::Ban,
            Record::Counts(_) => Self::Other,
            Record::Answers(signed) => match Answers::open(signed) {
                Some(it) if it.has_taint() => Self::Taints { expires_ms: it.expires_ms },
                Some(it) if it.rows.moved().next().is_some() => {
                    Self::LaterVolunteers { expires_ms: it.expires_ms }
                }
                _ => Self::Other,
            },
        }
    }

    /// The ledger's horizon until which it is kept after its delivery, if it is. News of answers
    /// `is_refused` until the ledger lists its signer.
    fn kept_until_ms(self, is_refused: bool) -> Option<u64> {
        match self {
            Self::Ban => Some(u64::MAX),
            Self::Taints { expires_ms } => Some(expires_ms),
            Self::LaterVolunteers { expires_ms } => is_refused.then_some(expires_ms),
            Self::Finding | Self::Other => None,
        }
    }
}

/// Whether a node of `pool` should take this `record` from another. A finding needs no good signature, since a true
/// hit can be [repaired](Repair). What is kept for long does.
pub fn is_worth_carrying(record: &Record, pool: &Pool) -> bool {
    let is_trusted = |key| Peer::index_in(&pool.gateways, key).is_some();
    match record {
        Record::Finding(_) => record.fits(pool),
        Record::Counts(_) => false,
        Record::Ban(ban) => ban.is_from(pool),
        Record::Answers(signed) => {
            record.fits(pool) && is_trusted(signed.key) && Answers::open(signed).is_some()
        }
    }
}

/// Changes nothing if `key` has signed the `record` already.
fn sign_anew(record: &mut Record, key: &Identity) {
    match record {
        Record::Finding(it) => **it = FromRun::sign(it.author, it.body.clone(), key),
        Record::Counts(it) => *it = FromRun::sign(it.author, it.body.clone(), key),
        Record::Answers(signed) => {
            if signed.key != key.public_key()
                && let Some(answers) = Answers::open(signed)
            {
                // The old key may have been stolen, so the new one vouches for none of its answers.
                *signed = Answers { rows: answers.rows.bad_news(), ..answers }.sign(key);
            }
        }
        Record::Ban(_) => {}
    }
}

/// The places and parcels of as many of the first `candidates` as go in one call.
fn one_call<'a>(
    candidates: impl Iterator<Item = (&'a u64, &'a Held)>,
) -> (Vec<u64>, Vec<Arc<Parcel>>) {
    let mut bytes = 0;
    let fitting = candidates.take_while(|(_, held)| {
        let is_first = bytes == 0;
        bytes += held.bytes();
        is_first || bytes <= CALL_BYTES
    });
    fitting.map(|(place, held)| (*place, held.stored.parcel.clone())).unzip()
}
