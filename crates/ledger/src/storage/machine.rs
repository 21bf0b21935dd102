//! Applying committed commands, and snapshots of the result.
//!
//! Invariants:
//! - The machine lives in memory. After a start it is rebuilt from the last snapshot and the log,
//!   so each command takes effect exactly once, whatever crashed in between.
//! - A verdict is shown only once its evidence is on this disk.
//! - A snapshot names its verdicts by their head and is saved after them, so it stays small and
//!   yet never outlives the evidence that the purged log held.

use std::{error::Error, io, sync::Arc, time::Instant};

use futures::{Stream, TryStreamExt};
use openraft::{
    EntryPayload, RaftSnapshotBuilder, StoredMembership,
    alias::{SnapshotOf, StoredMembershipOf},
    storage::{EntryResponder, RaftStateMachine},
};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{Contents, Fault, Image, Pin, Store};
use crate::{
    Draft, Hash, Head,
    raft::{LogId, SnapshotMeta, Types},
};

/// What one entry costs to keep, beside its command.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// A restored replica's term leaps to the date, and so by a thousand for each second since any earlier restore.
const TERMS_OF_A_RESTORE: u64 = 1_000;

/// The replicated state. Given the same commands, every replica must compute the same bits.
pub trait Machine: Send + 'static {
    /// Applies one committed command and returns the verdicts that follow from it, which take the
    /// next places in the chain. A proposer that saw no answer sends its command again, so the
    /// machine has to recognise repeats. An error stops the replica: to skip a command that it
    /// cannot read would leave it quietly different from the others.
    fn apply(&mut self, command: &[u8]) -> Result<Vec<Draft>, Box<dyn Error + Send + Sync>>;

    /// Fails if a command that was found on the disk at a start shows that to be another ledger's.
    fn recognise(&self, _command: &[u8]) -> Result<(), Box<dyn Error + Send + Sync>> {
        Ok(())
    }

    /// Entries may have been lost here, in a restore from a backup. The log itself shows this, so every
    /// replica is told at the same place.
    fn handle_loss(&mut self) {}

    /// The whole state.
    fn snapshot(&self) -> Vec<u8>;

    /// The attachments that the state or any verdict so far names. All others are deleted in time.
    fn attachments(&self) -> Vec<Hash> {
        Vec::new()
    }

    /// Replaces the whole state with a snapshot.
    fn restore(&mut self, snapshot: &[u8]) -> Result<(), Box<dyn Error + Send + Sync>>;
}

/// A machine, and how far along the log it is.
pub struct Applied<M> {
    pub machine: M,
    pub head: Head,
    pub meta: SnapshotMeta,
}

/// The machine, as openraft sees it.
pub struct Applier<M> {
    store: Arc<Store>,
    applied: Arc<Mutex<Applied<M>>>,
    progress: watch::Sender<()>,
    compact_after_bytes: usize,
    bytes_since_snapshot: usize,
}

impl<M: Machine> Applier<M> {
    /// Brings a blank `machine` to the store's snapshot. `progress` is told of every change.
    pub fn new(
        store: Arc<Store>,
        machine: M,
        progress: watch::Sender<()>,
        compact_after_bytes: usize,
    ) -> Result<Self, Fault> {
        // Before any peer hears of this log: it might win an election, and take the place of theirs.
        for entry in &store.contents().entries {
            if let EntryPayload::Normal(command) = &entry.payload {
                let recognised = machine.recognise(&command.bytes);
                recognised.map_err(|why| Fault::Unreadable(why.to_string()))?;
            }
        }
        let applied = Applied { machine, head: Head::default(), meta: SnapshotMeta::default() };
        let applied = Arc::new(Mutex::new(applied));
        let snapshot = store.contents().snapshot.clone();
        let applier =
            Self { store, applied, progress, compact_after_bytes, bytes_since_snapshot: 0 };
        if let Some((meta, image)) = snapshot {
            applier.restore(meta, &image)?;
        }
        Ok(applier)
    }

    /// The state, for reading.
    pub fn applied(&self) -> Arc<Mutex<Applied<M>>> {
        self.applied.clone()
    }

    /// A snapshot of the state. Whoever holds the applier is between two entries.
    pub fn capture(&self) -> (SnapshotMeta, Image) {
        let applied = self.applied.lock();
        let (head, state) = (applied.head, applied.machine.snapshot().into());
        let attachments = applied.machine.attachments();
        let lineage = self.store.contents().lineage.clone();
        (applied.meta.clone(), Image { head, state, attachments, lineage })
    }

    fn restore(&self, meta: SnapshotMeta, image: &Image) -> Result<(), Fault> {
        let mut applied = self.applied.lock();
        let restored = applied.machine.restore(&image.state);
        restored.map_err(|why| Fault::Unreadable(why.to_string()))?;
        let mut contents = self.store.contents();
        contents.applied = Pin { head: image.head, entry: meta.last_log_id };
        contents.lineage = image.lineage.clone();
        (applied.head, applied.meta) = (image.head, meta);
        self.progress.send_replace(());
        Ok(())
    }

    async fn apply_command(&mut self, command: &[u8]) -> Result<(), Fault> {
        self.bytes_since_snapshot += command.len();
        let (drafts, mut head) = {
            let mut applied = self.applied.lock();
            (applied.machine.apply(command), applied.head)
        };
        let drafts = drafts.map_err(|why| self.store.fail(Fault::Unreadable(why.to_string())))?;
        let link = |Draft { body, evidence }| {
            let record = head.link(body, blake3::hash(&evidence).into());
            head = record.head();
            (record, evidence)
        };
        let verdicts: Vec<_> = drafts.into_iter().map(link).collect();
        if !verdicts.is_empty() {
            self.store.save_verdicts(verdicts).await?;
            self.applied.lock().head = head;
        }
        Ok(())
    }
}

impl<M: Machine> RaftStateMachine<Types> for Applier<M> {
    type SnapshotData = Image;
    type SnapshotBuilder = Unsaved;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        let meta = self.applied.lock().meta.clone();
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, proposer)) = entries.try_next().await? {
            {
                let Applied { machine, meta, .. } = &mut *self.applied.lock();
                let last_term = meta.last_log_id.map_or(u64::MAX, |it| it.leader_id.term);
                if entry.log_id.leader_id.term.saturating_sub(last_term) >= TERMS_OF_A_RESTORE {
                    machine.handle_loss();
                }
            }
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(command) => self.apply_command(&command.bytes).await?,
                EntryPayload::Membership(seats) => {
                    self.applied.lock().meta.last_membership =
                        StoredMembership::new(Some(entry.log_id), seats);
                }
            }
            self.bytes_since_snapshot += ENTRY_OVERHEAD_BYTES;
            {
                let mut applied = self.applied.lock();
                applied.meta.last_log_id = Some(entry.log_id);
                let mut contents = self.store.contents();
                contents.applied = Pin { head: applied.head, entry: Some(entry.log_id) };
                contents.lineage.extend(entry.log_id);
            }
            if let Some(proposer) = proposer {
                proposer.send(());
            }
        }
        self.progress.send_replace(());
        Ok(())
    }

    async fn try_create_snapshot_builder(&mut self, force: bool) -> Option<Unsaved> {
        // Waiting for as much log as there is state keeps snapshots under half of all writing.
        let state_bytes = self.store.contents().snapshot.as_ref().map_or(0, |(_, i)| i.state.len());
        if !force && self.bytes_since_snapshot < self.compact_after_bytes.max(state_bytes) {
            return None;
        }
        self.bytes_since_snapshot = 0;
        let began = Instant::now();
        let (meta, image) = self.capture();
        // Nothing else runs meanwhile, so this has to stay far below a lease.
        let (bytes, stalled_ms) = (image.state.len(), began.elapsed().as_millis() as u64);
        tracing::info!(bytes, stalled_ms, "took a snapshot");
        Some(Unsaved { store: self.store.clone(), meta, image })
    }

    async fn get_snapshot_builder(&mut self) -> Unsaved {
        self.try_create_snapshot_builder(true).await.expect("a forced snapshot is never put off")
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, image: Image) -> io::Result<()> {
        let mut unsaved = Unsaved { store: self.store.clone(), meta: meta.clone(), image };
        if self.store.contents().head_at(unsaved.image.head.count) != Some(unsaved.image.head) {
            return Err(self.store.fail(Fault::Forked(unsaved.image.head.count)).into());
        }
        unsaved.build_snapshot().await?;
        self.bytes_since_snapshot = 0;
        Ok(self.restore(unsaved.meta, &unsaved.image).map_err(|fault| self.store.fail(fault))?)
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Image>>> {
        let snapshot = self.store.contents().snapshot.clone();
        Ok(snapshot.map(|(meta, snapshot)| openraft::Snapshot { meta, snapshot }))
    }
}

/// A snapshot that has been taken but not yet written.
pub struct Unsaved {
    store: Arc<Store>,
    meta: SnapshotMeta,
    image: Image,
}

impl RaftSnapshotBuilder<Types> for Unsaved {
    type SnapshotData = Image;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Image>> {
        let (meta, image) = (self.meta.clone(), self.image.clone());
        let edit = |contents: &mut Contents| {
            // A leader's later snapshot may have been installed since this one was taken.
            let held = contents.snapshot.as_ref().and_then(|(held, _)| held.last_log_id);
            (held <= meta.last_log_id).then(|| contents.take_snapshot(meta, image)).transpose()
        };
        self.store.write(edit).await?;
        Ok(openraft::Snapshot { meta: self.meta.clone(), snapshot: self.image.clone() })
    }
}
