//! A volunteer's recent hops: the very latest in memory, a few hundred on disk.
//!
//! Invariants:
//! - A hop can be found from the moment `remember` returns: in memory at first, and by the time it
//!   leaves memory, in the disk thread's queue ahead of any later search.
//! - No caller waits for the disk. A disk that is full, gone or too slow loses hops and nothing
//!   else; each tensor has a second holder.

use std::{
    collections::VecDeque,
    io,
    path::PathBuf,
    sync::{Arc, mpsc},
};

use hearthmesh_model::Tensor;
use hearthmesh_protocol::{Digest, RequestId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::segments::{HOPS_MAX, Segments};

/// Most openings come within moments of the hop, and this much answers them from memory.
const RECENT_BYTES: u64 = 1 << 20;
/// Writes and searches that may wait for the disk.
const DISK_QUEUE: usize = 256;

/// Both tensors of a hop.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeptHop {
    pub request: RequestId,
    /// Of the input and the output, to notice a disk that returns other bytes.
    pub digests: [Digest; 2],
    pub input: Tensor,
    pub output: Tensor,
}

impl KeptHop {
    fn size_bytes(&self) -> u64 {
        (self.input.bytes().len() + self.output.bytes().len()) as u64
    }
}

pub struct Store {
    recent: Mutex<Recent>,
    disk: Option<mpsc::SyncSender<DiskWork>>,
}

struct Recent {
    hops: VecDeque<Arc<KeptHop>>,
    bytes: u64,
    limit_bytes: u64,
}

enum DiskWork {
    Write(Arc<KeptHop>),
    Find(RequestId, Box<dyn FnOnce(Option<KeptHop>) + Send>),
    Flush(oneshot::Sender<()>),
}

impl Store {
    /// Keeps hops in `dir`, beside those that are there, or else in memory alone.
    pub fn open(dir: Option<PathBuf>, kept_bytes: u64) -> io::Result<Self> {
        let disk = dir.map(|dir| spawn_disk(dir, kept_bytes)).transpose()?;
        let limit_bytes = if disk.is_some() { RECENT_BYTES } else { kept_bytes };
        Ok(Self {
            recent: Mutex::new(Recent { hops: VecDeque::new(), bytes: 0, limit_bytes }),
            disk,
        })
    }

    /// Makes `hop` findable. Pass the result to [`Self::write`] once the hop has been passed on.
    pub fn remember(&self, hop: KeptHop) -> Arc<KeptHop> {
        let hop = Arc::new(hop);
        let recent = &mut *self.recent.lock();
        while (recent.bytes + hop.size_bytes() > recent.limit_bytes
            || recent.hops.len() >= HOPS_MAX)
            && let Some(oldest) = recent.hops.pop_front()
        {
            recent.bytes -= oldest.size_bytes();
        }
        recent.bytes += hop.size_bytes();
        recent.hops.push_back(hop.clone());
        hop
    }

    pub fn write(&self, hop: Arc<KeptHop>) {
        if let Some(disk) = &self.disk {
            let _ = disk.try_send(DiskWork::Write(hop));
        }
    }

    /// Calls `found`, now or on the disk thread.
    pub fn find(&self, request: RequestId, found: impl FnOnce(Option<KeptHop>) + Send + 'static) {
        let recent = self.recent.lock().hops.iter().rfind(|hop| hop.request == request).cloned();
        match (recent, &self.disk) {
            (None, Some(disk)) => {
                use mpsc::TrySendError::{Disconnected, Full};
                let queued = disk.try_send(DiskWork::Find(request, Box::new(found)));
                if let Err(Full(work) | Disconnected(work)) = queued
                    && let DiskWork::Find(_, found) = work
                {
                    found(None);
                }
            }
            (recent, _) => found(recent.map(Arc::unwrap_or_clone)),
        }
    }

    /// Waits until all earlier writes have reached the operating system.
    pub async fn flush(&self) {
        let (done, flushed) = oneshot::channel();
        if let Some(disk) = self.disk.clone() {
            tokio::task::spawn_blocking(move || disk.send(DiskWork::Flush(done)).is_ok());
            let _ = flushed.await;
        }
    }
}

fn spawn_disk(dir: PathBuf, kept_bytes: u64) -> io::Result<mpsc::SyncSender<DiskWork>> {
    let (sender, queue) = mpsc::sync_channel(DISK_QUEUE);
    std::thread::Builder::new().name("disk".into()).spawn(move || {
        let mut segments = Segments::open(dir, kept_bytes);
        let mut failing = false;
        for work in queue {
            match work {
                DiskWork::Write(hop) => {
                    let written = segments.append(&hop);
                    if let (Err(error), false) = (&written, failing) {
                        tracing::warn!(
                            "cannot keep hops on disk, so audits may slow work: {error}"
                        );
                    }
                    failing = written.is_err();
                }
                DiskWork::Find(request, found) => found(segments.find(request)),
                DiskWork::Flush(done) => drop(done.send(())),
            }
        }
    })?;
    Ok(sender)
}
