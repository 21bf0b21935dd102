//! Backups: a snapshot and its verdicts, as one stream of bytes.
//!
//! After [`MAGIC`] come frames, each a length, a hash and that many bytes: first the snapshot, then
//! verdicts with their evidence, until the chain has reached the snapshot's head, and then each
//! attachment that the snapshot names.

use std::{
    io::{self, Read},
    sync::Arc,
};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use redb::Database;
use serde::{Serialize, de::DeserializeOwned};

use super::{Change, Directory, Fault, Image, Lineage, Standing, Store, tables};
use crate::{
    Head, Record,
    raft::{LogId, SnapshotMeta, Vote},
    rejoin::{Condition, Incarnations},
    wire::PIECE_BYTES,
};

const MAGIC: &[u8; 20] = b"hearthmesh backup 4\n";

/// Why a backup cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum BadBackup {
    /// It is something else, or is cut short or changed.
    #[error("it is not a whole backup of a ledger, or a later release made it")]
    Damaged,
    /// Restoring would destroy a ledger.
    #[error("the directory holds a ledger, which may be newer; to replace it, move it away first")]
    Occupied,
    /// The host will not have it, for this reason.
    #[error("{0}")]
    Refused(String),
    /// A disk failed.
    #[error(transparent)]
    Disk(#[from] Fault),
}

/// The bytes of a backup that holds this snapshot.
pub fn export(
    store: Arc<Store>,
    meta: SnapshotMeta,
    image: Image,
) -> impl Stream<Item = Result<Bytes, Fault>> + Send + 'static {
    let count = image.head.count;
    let holder = store.clone();
    let attachments = stream::iter(image.attachments.clone()).map(Ok).and_then(move |hash| {
        let store = holder.clone();
        async move { Ok(frame(&store.attachment(hash).await?.ok_or(Fault::Closed)?)) }
    });
    let verdicts = stream::try_unfold((store, 0), move |(store, sent)| async move {
        if sent == count {
            return Ok(None);
        }
        let verdicts = store.evidence(sent + 1..=count, PIECE_BYTES).await?;
        Ok(Some((frame(&verdicts), (store, sent + verdicts.len() as u64))))
    });
    stream::iter([Ok(Bytes::from_static(MAGIC)), Ok(frame(&(meta, image)))])
        .chain(verdicts)
        .chain(attachments)
}

/// What a whole backup holds.
pub struct CheckedBackup {
    /// The head of its chain after each verdict.
    pub chain: Vec<Head>,
    /// The machine's snapshot.
    pub state: Bytes,
    last: Option<LogId>,
    lineage: Lineage,
}

impl CheckedBackup {
    /// Whether its log is known to lack entries that `other` has.
    pub fn lacks_entries_of(&self, other: &Self) -> bool {
        self.last < other.last || self.lineage.parts_from(&other.lineage)
    }
}

/// Reads a whole backup.
pub fn check_backup(mut backup: impl Read) -> Result<CheckedBackup, BadBackup> {
    let mut chain = Vec::new();
    let (meta, image) = read_snapshot(&mut backup)?;
    unpack(&image, backup, |change| {
        if let Change::Verdicts(verdicts) = change {
            chain.extend(verdicts.iter().map(|(record, _)| record.head()));
        }
        Ok(())
    })?;
    Ok(CheckedBackup { chain, state: image.state, last: meta.last_log_id, lineage: image.lineage })
}

impl Directory {
    /// Fills an empty directory from a backup, and returns the head of its chain. That is the
    /// operator's word that the pool may go on from there, if no other replica has more.
    /// Nothing is touched unless the machine's snapshot passes `vet`.
    pub fn restore(
        &self,
        mut backup: impl Read,
        vet: impl FnOnce(&[u8]) -> Result<(), String>,
    ) -> Result<Head, BadBackup> {
        let snapshot = read_snapshot(&mut backup)?;
        vet(&snapshot.1.state).map_err(BadBackup::Refused)?;
        // Stays open, and so locked, to keep a verifier from running here meanwhile.
        let (_present, contents) = tables::open(self)?;
        if contents.last_held().is_some_and(|last| last.index > 0) {
            return Err(BadBackup::Occupied);
        }
        self.replace(|database| fill(database, snapshot, backup))
    }
}

/// Fills an empty `database` from a backup, and returns the head of its chain.
pub fn restore_into(database: &Database, mut backup: impl Read) -> Result<Head, BadBackup> {
    fill(database, read_snapshot(&mut backup)?, backup)
}

fn fill(
    database: &Database,
    (meta, image): (SnapshotMeta, Image),
    rest: impl Read,
) -> Result<Head, BadBackup> {
    unpack(&image, rest, |change| tables::commit(database, &[change]))?;
    let (last, head) = (meta.last_log_id.ok_or(BadBackup::Damaged)?, image.head);
    let known = Incarnations::new(meta.last_membership.voter_ids().count());
    let changes = [
        Change::Standing(Standing { known, condition: Condition::Restored }),
        Change::Vote(Vote::new(last.leader_id.term + 1, 0)),
        Change::Snapshot(meta, image, Default::default()),
        Change::Purge(last),
    ];
    tables::commit(database, &changes)?;
    Ok(head)
}

fn read_snapshot(backup: &mut impl Read) -> Result<(SnapshotMeta, Image), BadBackup> {
    if read_array(backup).ok().as_ref() != Some(MAGIC) {
        return Err(BadBackup::Damaged);
    }
    unframe(backup).ok_or(BadBackup::Damaged)
}

/// Reads what follows the snapshot that has this `image`.
fn unpack(
    image: &Image,
    mut backup: impl Read,
    mut keep: impl FnMut(Change) -> Result<(), Fault>,
) -> Result<(), BadBackup> {
    let mut head = Head::default();
    while head != image.head {
        let verdicts: Vec<(Record, Bytes)> = unframe(&mut backup).ok_or(BadBackup::Damaged)?;
        for (record, evidence) in &verdicts {
            if !head.leads_to(record) || !record.covers(evidence) {
                return Err(BadBackup::Damaged);
            }
            head = record.head();
        }
        keep(Change::Verdicts(verdicts))?;
    }
    for hash in &image.attachments {
        let bytes = unframe(&mut backup).filter(|bytes: &Bytes| blake3::hash(bytes) == *hash);
        keep(Change::Attachment(*hash, bytes.ok_or(BadBackup::Damaged)?))?;
    }
    Ok(())
}

fn frame(value: &impl Serialize) -> Bytes {
    let bytes = tables::encode(value);
    let length = (bytes.len() as u64).to_le_bytes();
    [&length[..], blake3::hash(&bytes).as_bytes(), &bytes].concat().into()
}

fn unframe<T: DeserializeOwned>(backup: &mut impl Read) -> Option<T> {
    let length = u64::from_le_bytes(read_array(backup).ok()?);
    let hash: [u8; 32] = read_array(backup).ok()?;
    let mut bytes = Vec::new();
    backup.take(length).read_to_end(&mut bytes).ok()?;
    (blake3::hash(&bytes) == hash).then(|| postcard::from_bytes(&bytes).ok())?
}

fn read_array<const BYTES: usize>(from: &mut impl Read) -> io::Result<[u8; BYTES]> {
    let mut array = [0; BYTES];
    from.read_exact(&mut array).map(|()| array)
}
