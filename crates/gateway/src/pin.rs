//! A gateway's pin: a small file beside its key, which shows whether its disk has gone back.
//!
//! Invariant: the pin moves after the disk has been written, or has failed to be in time. So a crash
//! leaves a sound disk level with it or ahead, and a disk that is behind it may lack something. With
//! no pin, no disk is believed.

use std::{
    collections::{BTreeMap, HashSet},
    fs,
    path::PathBuf,
    sync::Arc,
};

use hearthmesh_host::{
    checksum::{pack, unpack},
    disk,
};
use hearthmesh_protocol::{AnswerUpdate, Flag, Serial, Signature};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// What a pin says.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pinned {
    /// The answer book's edition, which grows whenever it takes bad news.
    pub edition: Option<u64>,
    /// All of the book's news that the ledger may lack. None if that is too much.
    pub untold: Option<Vec<AnswerUpdate>>,
    /// Only format 1 used this.
    pub covers_peers: bool,
    /// Where `untold` is None, the earliest taints that no other node has.
    pub unshared: Vec<AnswerUpdate>,
    /// Only format 1 used this.
    pub roster: Option<u64>,
    /// Those that format 1 pinned.
    pub flags: HashSet<Flag>,
    /// Those that format 1 pinned, which may be more than the ledger has.
    pub revocations: BTreeMap<Serial, Signature>,
    /// About when the book was last written, by the calendar that is slowest to believe a step.
    pub date_ms: Option<u64>,
}

/// One gateway's.
pub struct Pin {
    /// What it said when the gateway started.
    pub at_start: Pinned,
    path: PathBuf,
    /// With whether the file says the same.
    latest: Mutex<(Pinned, bool)>,
}

impl Pin {
    /// A file that is missing or damaged says nothing. Blocks.
    pub fn open(path: PathBuf) -> Arc<Self> {
        let at_start =
            fs::read(&path).ok().and_then(|it| unpack(&hex::decode(it.trim_ascii()).ok()?));
        let at_start: Pinned = at_start.unwrap_or_default();
        Arc::new(Self { latest: Mutex::new((at_start.clone(), true)), at_start, path })
    }

    /// Changes it, and syncs that. One that cannot be written is removed. False if that fails too,
    /// so that a start may find an earlier one. Blocks.
    pub fn update(&self, change: impl FnOnce(&mut Pinned)) -> bool {
        let (pinned, is_written) = &mut *self.latest.lock();
        let before = pinned.clone();
        change(pinned);
        if *pinned == before && *is_written {
            return true;
        }
        let written = disk::replace(&self.path, &[hex::encode(pack(pinned)).as_bytes(), b"\n"]);
        let was_written = std::mem::replace(is_written, written.is_ok());
        let Err(error) = written else { return true };
        if was_written {
            let path = self.path.display();
            tracing::error!(%error, %path, "cannot save the pin, so a restart will not believe the disk");
        }
        _ = fs::remove_file(&self.path);
        matches!(fs::exists(&self.path), Ok(false)) && disk::sync_name(&self.path).is_ok()
    }
}
