//! The outbox: the records that one trusted node holds for the ledger. Every gateway, auditor and verifier has one.
//!
//! Invariants:
//! - A record is written, delivered and copied at once, and none of the three waits for another.
//! - It is deleted only once the ledger's state shows it, the ledger will never take it, or a later one covers it.
//! - Bans and taints stay for ever, and answers' later volunteers until they have expired and their room is needed.
//!   Those are delivered again in each new epoch. Findings are not: a restored ledger lacks the other runs' counts,
//!   so their volunteer would look worse than it was.
//! - Bad news of answers outlives the key that signed it. A node took it while that key was good, and signs it as its
//!   own once it is refused.
//! - A record that the ledger refuses holds up no other.
//! - It is bounded. What it carries for others never crowds out its own, nor later volunteers a hit.

mod copies;
mod delivery;
mod held;
mod pieces;
mod repair;
mod restores;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use hearthmesh_protocol::{
    Ban, Epoch, Flag, Identity, NodeStart, Offered, Parcel, Pool, Record, RecordId,
};
use serde::{Deserialize, Serialize};

pub(crate) use self::repair::{bare_hit, of_stage};
use self::{
    copies::Carrier,
    held::{Held, Room, signed_anew},
    pieces::Pieces,
};
pub use self::{
    copies::{Consignment, NodeKind},
    repair::Repair,
};
use crate::{Answers, table::is_heard};

/// No call holds more, unless a single record does. Much more would hold up the lease on a slow link.
pub(crate) const CALL_BYTES: usize = 64 << 10;
/// A carrier leaves this long to a record's owner, so that the leader is seldom sent a proof twice.
const OWNER_FIRST_MS: u64 = 1_000;
/// One node's records.
#[derive(Debug)]
pub struct Outbox {
    kind: NodeKind,
    /// This node's present one.
    key: Identity,
    carriers: Vec<Carrier>,
    /// Their indices, best first.
    preferred: Vec<usize>,
    /// What the ledger is not known to have, by place: oldest first.
    waiting: BTreeMap<u64, Held>,
    /// What it has in the present epoch, and would need again after a restore, by place.
    kept: BTreeMap<u64, Held>,
    /// The places of both.
    places: BTreeMap<RecordId, u64>,
    next_place: u64,
    /// In the order in which they came.
    bans: Vec<Ban>,
    /// Those among them.
    flags: Vec<Flag>,
    /// What each room holds.
    bytes: BTreeMap<Room, usize>,
    arrived: Pieces,
    /// What the disk has yet to be given, and what it is being given.
    unwritten: Changes,
    writing: Changes,
    /// The records that are on their way to the leader.
    delivering: Vec<RecordId>,
    epoch: Option<Epoch>,
    ask_epoch_ms: u64,
    /// When expired records are next looked for.
    tidy_ms: u64,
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

impl Outbox {
    /// For a node of this `kind`, with this `key`. Its `peers` are the other trusted nodes, best carriers first.
    pub fn new(kind: NodeKind, key: Identity, peers: impl IntoIterator<Item = NodeKind>) -> Self {
        let carriers = Vec::from_iter(peers.into_iter().map(Carrier::new));
        Self {
            kind,
            key,
            preferred: (0..carriers.len()).collect(),
            carriers,
            waiting: BTreeMap::new(),
            kept: BTreeMap::new(),
            places: BTreeMap::new(),
            next_place: 0,
            bans: Vec::new(),
            flags: Vec::new(),
            bytes: BTreeMap::new(),
            arrived: Pieces::default(),
            unwritten: Changes::new(),
            writing: Changes::new(),
            delivering: Vec::new(),
            epoch: None,
            ask_epoch_ms: 0,
            tidy_ms: 0,
            roster_version: 0,
        }
    }

    /// Takes a record that this node has made or checked. False if there is no room, so that it is lost.
    pub fn add(&mut self, parcel: impl Into<Parcel>) -> bool {
        self.hold(Held::new(Stored { parcel: Arc::new(parcel.into()), origin: Origin::Own }, 0))
    }

    /// Deletes a record that waits, since a later one covers it or it has been repaired.
    pub fn withdraw(&mut self, id: RecordId) {
        if let Some(held) = self.places.get(&id).and_then(|place| self.waiting.remove(place)) {
            self.delete(&held);
        }
    }

    /// Takes a piece of proof, ahead of the record that names it.
    pub fn handle_piece(&mut self, piece: Bytes) {
        self.arrived.add(piece);
    }

    /// Takes the `records` that another node offers, once they are known to be [worth carrying](is_worth_carrying).
    /// That node is to be told so once those with the ids given [are written](Self::is_written). None without room.
    /// If a gateway offers them, the `giver` is its index among the peers, with its start.
    pub fn handle_offer(
        &mut self,
        now_ms: u64,
        giver: Option<(usize, NodeStart)>,
        records: Vec<Record>,
    ) -> Option<Offered<Vec<RecordId>>> {
        let ids = Vec::from_iter(records.iter().map(Record::id));
        let new = records.into_iter().zip(&ids).filter(|(_, id)| !self.places.contains_key(id));
        let parcels = match self.arrived.assemble(new.map(|(record, _)| record).collect()) {
            Ok(parcels) => parcels,
            Err(lacking) => return Some(Offered::Lacks(lacking)),
        };
        let has_room = parcels.into_iter().all(|parcel| {
            let stored = Stored { parcel: Arc::new(parcel), origin: Origin::Carried };
            let held = Held::new(stored, now_ms + OWNER_FIRST_MS);
            self.hold(Held { is_spread_by_giver: giver.is_some(), ..held })
        });
        if let Some((peer, start)) = giver {
            self.note_holder(now_ms, (peer, start), &ids);
        }
        has_room.then_some(Offered::Taken(ids))
    }

    fn hold(&mut self, mut held: Held) -> bool {
        if self.places.contains_key(&held.id) {
            return true;
        }
        let bytes = self.bytes.entry(held.room()).or_default();
        if *bytes > held.room().bytes_max() {
            return false;
        }
        *bytes += held.bytes();
        self.bans.extend(held.record().ban());
        if let Record::Ban(Ban::Flag(flag)) = held.record() {
            self.flags.push(*flag);
            self.waiting.values_mut().chain(self.kept.values_mut()).for_each(|it| it.heed(flag));
        }
        self.flags.iter().for_each(|flag| held.heed(flag));
        self.places.insert(held.id, self.next_place);
        self.unwritten.insert(held.id, Some(held.stored.clone()));
        self.waiting.insert(self.next_place, held);
        self.next_place += 1;
        true
    }

    fn held_mut(&mut self, id: RecordId) -> Option<&mut Held> {
        let place = self.places.get(&id)?;
        self.waiting.get_mut(place).or(self.kept.get_mut(place))
    }

    /// Deletes a record, whether it waits or is kept.
    fn remove(&mut self, id: RecordId) -> Option<()> {
        let place = self.places.get(&id)?;
        let held = self.waiting.remove(place).or(self.kept.remove(place))?;
        self.delete(&held);
        Some(())
    }

    fn delete(&mut self, held: &Held) {
        self.places.remove(&held.id);
        *self.bytes.entry(held.room()).or_default() -= held.bytes();
        self.unwritten.insert(held.id, None);
    }

    /// Replaces news of answers that another key has signed with the same bad news under this node's.
    fn adopt(&mut self, id: RecordId) -> Option<()> {
        let parcel = self.held_mut(id)?.stored.parcel.clone();
        let Record::Answers(signed) = &parcel.record else { return None };
        if signed.key == self.key.public_key() || !self.add(signed_anew(&parcel.record, &self.key))
        {
            return None;
        }
        self.remove(id)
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
    /// anew with its present key, since the log takes nothing from one that has been replaced.
    pub fn handle_read(&mut self, mut all: Vec<Stored>) {
        all.sort_by_key(|it| it.parcel.record.finding().map(|it| (it.author.run, it.body.number)));
        for mut stored in all {
            let on_disk = stored.parcel.record.id();
            if stored.origin == Origin::Own {
                let record = signed_anew(&stored.parcel.record, &self.key);
                // A carrier may have given it back before the disk was read.
                let is_carried = self
                    .held_mut(record.id())
                    .is_some_and(|it| it.stored.origin == Origin::Carried);
                if is_carried && record.ban().is_none() {
                    self.remove(record.id());
                }
                Arc::make_mut(&mut stored.parcel).record = record;
            }
            let id = stored.parcel.record.id();
            self.hold(Held::new(stored, 0));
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

    /// The disk was opened again after a fault, and has only the records with these `ids`.
    pub fn handle_reopened(&mut self, ids: &BTreeSet<RecordId>) {
        for held in self.waiting.values().chain(self.kept.values()) {
            if !ids.contains(&held.id) {
                self.unwritten.insert(held.id, Some(held.stored.clone()));
            }
        }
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

/// Whether a node of `pool` should take this `record` from another. A finding needs no good signature, since a true
/// hit can be [repaired](Repair). What is kept for long does.
pub fn is_worth_carrying(record: &Record, pool: &Pool) -> bool {
    match record {
        Record::Finding(_) => record.fits(pool),
        Record::Counts(_) => false,
        Record::Ban(ban) => ban.is_from(pool),
        Record::Answers(signed) => {
            record.fits(pool) && is_heard(signed.key, pool) && Answers::open(signed).is_some()
        }
    }
}

/// The ids and parcels of as many of the first `candidates` as go in one call.
fn one_call<'a>(candidates: impl Iterator<Item = &'a Held>) -> (Vec<RecordId>, Vec<Arc<Parcel>>) {
    let mut bytes = 0;
    let fitting = candidates.take_while(|held| {
        let is_first = bytes == 0;
        bytes += held.bytes();
        is_first || bytes <= CALL_BYTES
    });
    fitting.map(|held| (held.id, held.stored.parcel.clone())).unzip()
}
