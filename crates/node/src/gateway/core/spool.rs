//! Batches that the ledger has not saved yet, in order.
//!
//! Invariants:
//! - Once the ledger has failed to take a batch, every waiting one that could lead to a verdict is
//!   synced to disk, disk permitting, and is sent again after a restart.
//! - The spool is bounded. Batches of clean findings are given up first: they only teach baselines.

use std::{
    collections::VecDeque,
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use bytes::Bytes;
use hearthmesh_protocol::{Batch, BatchId, Report, decode, encode, message::ToVerifier};
use serde::de::DeserializeOwned;
use tokio::task::spawn_blocking;

/// Clean batches are kept only for a short outage, so that catching up takes well under a second.
const CLEAN_MAX: usize = 32;
/// Some 30,000 hits, where a verdict takes a handful. Past this the newest are given up.
const BYTES_MAX: usize = 128 << 20;

pub(super) struct Spool {
    dir: PathBuf,
    waiting: VecDeque<Waiting>,
    next_file: u64,
    disk_failing: bool,
}

struct Waiting {
    id: BatchId,
    /// A whole [`ToVerifier::Submit`].
    message: Bytes,
    urgent: bool,
    file: Option<PathBuf>,
}

impl Spool {
    /// Picks up what an earlier start left in `dir`.
    pub(super) fn open(dir: PathBuf) -> Self {
        let files = fs::read_dir(&dir).into_iter().flatten().flatten();
        let numbered =
            files.filter_map(|file| Some((file.file_name().to_str()?.parse().ok()?, file.path())));
        let mut numbered: Vec<(u64, PathBuf)> = numbered.collect();
        numbered.sort();
        let next_file = numbered.last().map_or(0, |(last, _)| last + 1);
        let waiting = numbered.into_iter().filter_map(|(_, path)| {
            let Some(ToVerifier::Submit(batch)) = read_checked(&path) else {
                tracing::warn!(path = %path.display(), "dropping a damaged batch");
                _ = fs::remove_file(path);
                return None;
            };
            Some(Waiting { file: Some(path), ..Waiting::new(batch) })
        });
        Self { waiting: waiting.collect(), dir, next_file, disk_failing: false }
    }

    pub(super) fn len(&self) -> usize {
        self.waiting.len()
    }

    pub(super) fn extend(&mut self, batch: Option<Batch>) {
        let Some(new) = batch.map(Waiting::new) else { return };
        if self.waiting.iter().map(|old| old.message.len()).sum::<usize>() > BYTES_MAX {
            return tracing::error!(
                "the spool is full; findings are lost until a majority is back"
            );
        }
        self.waiting.push_back(new);
        let mut clean = self.waiting.iter().enumerate().filter(|(_, waiting)| !waiting.urgent);
        if let (Some((oldest, _)), Some(_)) = (clean.next(), clean.nth(CLEAN_MAX)) {
            self.waiting.remove(oldest);
        }
    }

    pub(super) fn front(&self) -> Option<(BatchId, Bytes)> {
        self.waiting.front().map(|waiting| (waiting.id, waiting.message.clone()))
    }

    /// The ledger has saved the first batch. A file that outlives this is ignored as a repeat.
    pub(super) fn pop_front(&mut self) {
        if let Some(file) = self.waiting.pop_front().and_then(|waiting| waiting.file) {
            _ = fs::remove_file(file);
        }
    }

    pub(super) async fn keep_on_disk(&mut self) {
        for waiting in self.waiting.iter_mut().filter(|w| w.urgent && w.file.is_none()) {
            let path = self.dir.join(self.next_file.to_string());
            let (target, message) = (path.clone(), waiting.message.clone());
            let written = spawn_blocking(move || write_checked(&target, &message)).await;
            if let Err(error) = written.unwrap_or_else(|error| Err(error.into())) {
                if !std::mem::replace(&mut self.disk_failing, true) {
                    tracing::error!(%error, "cannot spool findings; a crash now would lose them");
                }
                return;
            }
            (waiting.file, self.disk_failing) = (Some(path), false);
            self.next_file += 1;
        }
    }
}

impl Waiting {
    fn new(batch: Batch) -> Self {
        let (id, urgent) = (batch.id, batch.reports.iter().any(Report::is_urgent));
        Self { id, urgent, message: encode(&ToVerifier::Submit(batch)), file: None }
    }
}

/// Replaces the file at `path`, whole or not at all, with `bytes` behind their hash.
pub(super) fn write_checked(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let (dir, draft) = (path.parent().unwrap_or(path), path.with_extension("draft"));
    fs::create_dir_all(dir)?;
    let mut file = fs::File::create(&draft)?;
    file.write_all(blake3::hash(bytes).as_bytes())?;
    file.write_all(bytes)?;
    file.sync_data()?;
    fs::rename(draft, path)?;
    fs::File::open(dir)?.sync_all()
}

/// None if the file is missing or damaged.
pub(super) fn read_checked<T: DeserializeOwned>(path: &Path) -> Option<T> {
    let file = fs::read(path).ok()?;
    let (hash, bytes) = file.split_first_chunk()?;
    (blake3::hash(bytes) == *hash).then(|| decode(bytes).ok())?
}
