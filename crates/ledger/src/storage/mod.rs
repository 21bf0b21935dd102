//! What a replica holds: in memory for reading, and on disk for the next start.
//!
//! Invariants:
//! - Changes reach the disk in the order in which they reached memory, each batch in one synced
//!   transaction. So the disk always holds some earlier state of the memory.
//! - Nothing is promised to a peer until its [`Synced`] has resolved.
//! - Every attachment that the log or the snapshot names is here.
//! - After the first fault nothing more is written: the replica starts again from its disk.

mod backup;
mod disk;
mod lineage;
mod log;
mod machine;
mod pin;
#[cfg(test)]
mod suite;
mod tables;

use std::{
    collections::{BTreeSet, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

pub use backup::{BadBackup, CheckedBackup, check_backup, export, restore_into};
use bytes::Bytes;
pub use disk::{Directory, Disk, Fault};
pub use lineage::Lineage;
pub use log::Log;
pub use machine::{Applied, Applier, Machine};
use openraft::storage::IOFlushed;
use parking_lot::{Mutex, MutexGuard, RwLock};
pub use pin::Pin;
use redb::Database;
use serde::{Deserialize, Serialize};
use tables::Change;
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{Instant, sleep},
};

use crate::{
    Hash, Head, Record,
    raft::{Entry, LogId, SnapshotMeta, Types, Vote, attachments_of},
    rejoin::{Condition, Incarnations},
};

/// Changes that may wait for the disk. Beyond this, Raft waits too.
const WAITING_CHANGES: usize = 64;

/// A write that has taken this long may never end. That is no fault, or a slow disk would never get on.
const HANGS_AFTER: Duration = Duration::from_secs(3);

/// How many writes an election may still need once a vote is saved, with some slack.
const WRITES_AFTER_A_VOTE: u32 = 3;

/// How many writes a command may wait for: its own, its verdict's, and one ahead of each.
const WRITES_FOR_A_COMMAND: u32 = 4;
const LOOK_AGAIN: Duration = Duration::from_millis(100);

/// How quick the disk is.
#[derive(Default)]
struct Writing {
    since: Option<Instant>,
    /// How long the last two writes took. One alone may have hung.
    took: [Duration; 2],
    voted_at: Option<Instant>,
}

/// Everything on a replica's disk but the evidence and its attachments.
#[derive(Default)]
pub struct Contents {
    pub standing: Standing,
    pub vote: Option<Vote>,
    /// The last entry that a snapshot has replaced.
    pub purged: Option<LogId>,
    pub entries: VecDeque<Entry>,
    pub snapshot: Option<(SnapshotMeta, Image)>,
    /// Committed, but after a start or ahead of a snapshot, not all applied yet.
    pub verdicts: Vec<Record>,
    /// Their hashes.
    pub attachments: BTreeSet<Hash>,
    /// Those that nothing named at the last snapshot, and that nobody has asked about since.
    spare: BTreeSet<Hash>,
    /// How far the chain has come, in this life or an earlier one that pinned it.
    pub pin: Pin,
    /// How far the machine has come in this life.
    pub applied: Pin,
    /// The entries that took it there.
    pub lineage: Lineage,
}

/// What rejoining has to remember.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub known: Incarnations,
    pub condition: Condition,
}

/// The machine's state at one point of the log, and the verdicts that it had reached by then.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Image {
    /// The entries that it stands for.
    pub lineage: Lineage,
    pub head: Head,
    pub state: Bytes,
    /// All that the state or those verdicts may name.
    pub attachments: Vec<Hash>,
}

impl Contents {
    /// The last entry of the log.
    pub fn last_in_log(&self) -> Option<LogId> {
        self.entries.back().map(|entry| entry.log_id).or(self.purged)
    }

    /// The last entry held in any form: a snapshot is acknowledged before the log is cut to it.
    pub fn last_held(&self) -> Option<LogId> {
        self.last_in_log().max(self.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id))
    }

    /// Those of `attachments` that are not here. The others will outlive the next snapshot.
    pub fn lacks<'a>(&mut self, attachments: impl IntoIterator<Item = &'a Hash>) -> Vec<Hash> {
        let asked = attachments.into_iter().inspect(|hash| _ = self.spare.remove(*hash));
        asked.filter(|hash| !self.attachments.contains(*hash)).copied().collect()
    }

    /// Refuses a change that names an attachment which was deleted while the change was on its way.
    fn require<'a>(&mut self, named: impl IntoIterator<Item = &'a Hash>) -> Result<(), Fault> {
        let lost = || Fault::Raft("an attachment was deleted too soon".into());
        self.lacks(named).is_empty().then_some(()).ok_or_else(lost)
    }

    /// Takes a snapshot, and deletes the attachments that two in a row have had no use for. One
    /// would not do, since an attachment comes ahead of the command that names it.
    fn take_snapshot(&mut self, meta: SnapshotMeta, image: Image) -> Result<Change, Fault> {
        self.require(&image.attachments)?;
        let mut unused = self.attachments.clone();
        for hash in self.entries.iter().flat_map(attachments_of).chain(&image.attachments) {
            unused.remove(hash);
        }
        let deleted = &unused & &self.spare;
        (self.attachments, self.spare) = (&self.attachments - &deleted, &unused - &deleted);
        self.snapshot = Some((meta.clone(), image.clone()));
        Ok(Change::Snapshot(meta, image, deleted))
    }

    /// The head of the first `count` verdicts, if that many are here.
    pub fn head_at(&self, count: u64) -> Option<Head> {
        match count.checked_sub(1) {
            None => Some(Head::default()),
            Some(last) => self.verdicts.get(last as usize).map(Record::head),
        }
    }
}

/// Who is told once a change is on disk.
enum Synced {
    Caller(oneshot::Sender<()>),
    Raft(IOFlushed<Types>),
}

/// One life's access to the disk.
pub struct Store {
    disk: Arc<dyn Disk>,
    database: Arc<RwLock<Option<Database>>>,
    contents: Mutex<Contents>,
    changes: mpsc::Sender<(Option<Change>, Synced)>,
    fault: watch::Sender<Option<Fault>>,
    writing: Arc<Mutex<Writing>>,
}

impl Store {
    /// Checks the disk and reads it.
    pub async fn open(disk: Arc<dyn Disk>) -> Result<Arc<Self>, Fault> {
        let opening = disk.clone();
        let open = move || Ok((tables::open(&*opening)?, opening.pinned()));
        let ((database, contents), pin) = disk::run(&*disk, open).await?;
        let database = Arc::new(RwLock::new(Some(database)));
        let (changes, queue) = mpsc::channel(WAITING_CHANGES);
        let fault = watch::Sender::new(None);
        let (contents, writing) = (Mutex::new(Contents { pin, ..contents }), Arc::default());
        let timed = Arc::clone(&writing);
        tokio::spawn(write_behind(disk.clone(), database.clone(), queue, fault.clone(), timed));
        Ok(Arc::new(Self { disk, database, contents, changes, fault, writing }))
    }

    /// Whether the disk has been at one write for too long. A write that syncs twice takes a slow disk twice its usual time.
    pub fn hangs(&self) -> bool {
        let usual = self.write_time();
        self.writing.lock().since.is_some_and(|since| since.elapsed() > HANGS_AFTER + usual)
    }

    /// Whether no write is under way.
    pub fn is_idle(&self) -> bool {
        self.writing.lock().since.is_none()
    }

    /// How long a write takes at present.
    pub fn write_time(&self) -> Duration {
        self.writing.lock().took.into_iter().fold(HANGS_AFTER, Duration::min)
    }

    /// Whether the election in which it last voted may be going on still, on disks as slow as this.
    pub fn has_just_voted(&self) -> bool {
        let voted_at = self.writing.lock().voted_at;
        voted_at.is_some_and(|at| at.elapsed() < self.write_time() * WRITES_AFTER_A_VOTE)
    }

    /// Waits for `work` until `limit`, or for as long as a command takes on disks as slow as this is.
    pub async fn patiently<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        let began = Instant::now();
        let patience = async {
            sleep(limit).await;
            while began.elapsed() < self.write_time() * WRITES_FOR_A_COMMAND {
                sleep(LOOK_AGAIN).await;
            }
        };
        tokio::select! { biased; done = work => Some(done), () = patience => None }
    }

    /// Releases the disk for the next life, whoever still holds this store.
    pub async fn close(&self) {
        let database = self.database.clone();
        let close = move || {
            database.write().take();
            Ok(())
        };
        disk::run(&*self.disk, close).await.ok();
    }

    /// The state in memory, which may be ahead of the disk.
    pub fn contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock()
    }

    /// Ends this life. Returns the fault, for the caller to pass on.
    pub fn fail(&self, fault: Fault) -> Fault {
        report(&self.fault, &fault);
        fault
    }

    /// Waits for the fault that ends this life.
    pub async fn failed(&self) -> Fault {
        self.fault.subscribe().wait_for(Option::is_some).await.ok();
        self.first_fault()
    }

    /// Changes the standing, and waits until that and all before it are on disk.
    pub async fn save_standing(&self, edit: impl FnOnce(&mut Standing)) -> Result<(), Fault> {
        self.write(|contents| {
            edit(&mut contents.standing);
            Ok(Some(Change::Standing(contents.standing.clone())))
        })
        .await
    }

    /// Moves the pin on, for this life and later ones.
    pub async fn pin(&self, next: Pin) -> Result<(), Fault> {
        self.contents().pin = next;
        let disk = self.disk.clone();
        let pin = move || {
            disk.pin(next);
            Ok(())
        };
        disk::run(&*self.disk, pin).await
    }

    /// Replaces the vote, and waits until it is on disk.
    pub async fn save_vote(&self, vote: Vote) -> Result<(), Fault> {
        self.write(|contents| Ok(Some(Change::Vote(*contents.vote.insert(vote))))).await?;
        self.writing.lock().voted_at = Some(Instant::now());
        Ok(())
    }

    /// Adds verdicts, and waits until they are on disk. Those that are here already must match.
    pub async fn save_verdicts(&self, mut verdicts: Vec<(Record, Bytes)>) -> Result<(), Fault> {
        self.write(|contents| {
            verdicts.retain(|(record, _)| contents.head_at(record.index) != Some(record.head()));
            let mut last = contents.verdicts.last().map(Record::head).unwrap_or_default();
            for (record, _) in &verdicts {
                if !last.leads_to(record) {
                    return Err(Fault::Forked(record.index));
                }
                last = record.head();
            }
            contents.verdicts.extend(verdicts.iter().map(|(record, _)| record.clone()));
            Ok((!verdicts.is_empty()).then_some(Change::Verdicts(verdicts)))
        })
        .await
    }

    /// Reads verdicts back with their evidence, checked against the chain: the first of `indices`,
    /// and further ones until there are `enough_bytes`.
    pub async fn evidence(
        &self,
        indices: RangeInclusive<u64>,
        enough_bytes: usize,
    ) -> Result<Vec<(Record, Bytes)>, Fault> {
        let database = self.database.clone();
        let read = move || {
            tables::evidence(database.read().as_ref().ok_or(Fault::Closed)?, indices, enough_bytes)
        };
        disk::run(&*self.disk, read).await.map_err(|fault| self.fail(fault))
    }

    /// Adds an attachment, and waits until it is on disk.
    pub async fn save_attachment(&self, bytes: Bytes) -> Result<(), Fault> {
        let hash = blake3::hash(&bytes).into();
        self.write(|held| {
            Ok(held.attachments.insert(hash).then_some(Change::Attachment(hash, bytes)))
        })
        .await
    }

    /// Reads an attachment back, checked against its hash. None if it has not reached the disk.
    pub async fn attachment(&self, hash: Hash) -> Result<Option<Bytes>, Fault> {
        let database = self.database.clone();
        let read = move || tables::attachment(database.read().as_ref().ok_or(Fault::Closed)?, hash);
        disk::run(&*self.disk, read).await.map_err(|fault| self.fail(fault))
    }

    fn first_fault(&self) -> Fault {
        self.fault.borrow().clone().unwrap_or(Fault::Closed)
    }

    async fn write(
        &self,
        edit: impl FnOnce(&mut Contents) -> Result<Option<Change>, Fault>,
    ) -> Result<(), Fault> {
        let (synced, wait) = oneshot::channel();
        self.submit(edit, Synced::Caller(synced)).await?;
        wait.await.map_err(|_| self.first_fault())
    }

    async fn submit(
        &self,
        edit: impl FnOnce(&mut Contents) -> Result<Option<Change>, Fault>,
        synced: Synced,
    ) -> Result<(), Fault> {
        let place = self.changes.reserve().await.map_err(|_| self.first_fault())?;
        // Queued under the lock, so that the disk sees the order that memory saw.
        let mut contents = self.contents.lock();
        place.send((edit(&mut contents).map_err(|fault| self.fail(fault))?, synced));
        Ok(())
    }
}

/// Writes whatever has queued up in one transaction, so a slow disk makes batches, not delays.
async fn write_behind(
    disk: Arc<dyn Disk>,
    database: Arc<RwLock<Option<Database>>>,
    mut queue: mpsc::Receiver<(Option<Change>, Synced)>,
    faults: watch::Sender<Option<Fault>>,
    writing: Arc<Mutex<Writing>>,
) {
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, WAITING_CHANGES).await > 0 {
        let changes: Vec<_> = batch.iter_mut().filter_map(|(change, _)| change.take()).collect();
        if !changes.is_empty() {
            let database = database.clone();
            let commit =
                move || tables::commit(database.read().as_ref().ok_or(Fault::Closed)?, &changes);
            let began = *writing.lock().since.insert(Instant::now());
            let written = disk::run(&*disk, commit).await;
            let mut writing = writing.lock();
            (writing.since, writing.took) = (None, [writing.took[1], began.elapsed()]);
            if let Err(fault) = written {
                return report(&faults, &fault);
            }
        }
        for (_, synced) in batch.drain(..) {
            match synced {
                Synced::Caller(caller) => caller.send(()).unwrap_or_default(),
                Synced::Raft(raft) => raft.io_completed(Ok(())),
            }
        }
    }
}

/// Keeps the first fault: the later ones only follow from it.
fn report(faults: &watch::Sender<Option<Fault>>, fault: &Fault) {
    faults.send_modify(|first| {
        first.get_or_insert_with(|| fault.clone());
    });
}
