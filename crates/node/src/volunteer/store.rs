//! A volunteer's recent hops, step by step: the very latest in memory, a few hundred on disk.
//!
//! Invariants:
//! - A step can be found from the moment `keep` returns: it is in memory, and in the disk thread's
//!   queue ahead of any later search.
//! - Each gateway's hops age by that gateway's attempts alone, so it can tell which must be held.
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
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::segments::{HOPS_MAX, Segments};

/// Most openings of short hops come within moments, and this much answers them from memory.
const RECENT_BYTES: u64 = 1 << 20;
/// What may wait for the disk, in KiB. A search counts as one.
const DISK_QUEUE_KIB: usize = 64 << 10;

/// Both tensors of one step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeptStep {
    pub request: RequestId,
    pub position: u32,
    /// Of the hop's input and output so far, to notice a disk that returns other bytes.
    pub digests: [Digest; 2],
    pub input: Tensor,
    pub output: Tensor,
}

/// A hop's input and output.
pub type Tensors = [Tensor; 2];

impl KeptStep {
    fn size_bytes(&self) -> u64 {
        (self.input.bytes().len() + self.output.bytes().len()) as u64
    }

    /// The first `rows` of a hop, if a step ends there and `steps` has all up to it, in order. With
    /// them come the digests that they should have.
    pub fn join<'a>(
        steps: impl Iterator<Item = &'a Self>,
        rows: u32,
    ) -> Option<(Tensors, [Digest; 2])> {
        let (mut parts, mut end) = ([Vec::new(), Vec::new()], 0);
        for step in steps {
            (step.position == end).then_some(())?;
            end += step.input.rows() as u32;
            parts[0].push(step.input.clone());
            parts[1].push(step.output.clone());
            if end == rows {
                let [input, output] = parts.map(|parts| Tensor::join(&parts, 0..rows as usize));
                return Some(([input?, output?], step.digests));
            }
        }
        None
    }
}

pub struct Store {
    recent: Mutex<Recent>,
    disk: Option<mpsc::Sender<(DiskWork, Option<OwnedSemaphorePermit>)>>,
    disk_queue: Arc<Semaphore>,
}

struct Recent {
    steps: VecDeque<Arc<KeptStep>>,
    /// The first steps among them.
    hops: usize,
    bytes: u64,
    limit_bytes: u64,
    limit_hops: usize,
}

enum DiskWork {
    Write(u16, Arc<KeptStep>),
    Find(RequestId, u32, Box<dyn FnOnce(Option<Tensors>) + Send>),
    Flush(oneshot::Sender<()>),
}

impl Store {
    /// Keeps hops in `dir`, beside those that are there, or else in memory alone: at most `kept_bytes`
    /// for each of so many `gateways`.
    pub fn open(dir: Option<PathBuf>, kept_bytes: u64, gateways: usize) -> io::Result<Self> {
        let disk = dir.map(|dir| spawn_disk(dir, kept_bytes, gateways)).transpose()?;
        let limit_bytes = if disk.is_some() { RECENT_BYTES } else { kept_bytes * gateways as u64 };
        let limit_hops = HOPS_MAX * gateways;
        let recent = Recent { steps: VecDeque::new(), hops: 0, bytes: 0, limit_bytes, limit_hops };
        Ok(Self { recent: recent.into(), disk, disk_queue: Semaphore::new(DISK_QUEUE_KIB).into() })
    }

    pub fn keep(&self, gateway: u16, step: KeptStep) {
        let (step, recent) = (Arc::new(step), &mut *self.recent.lock());
        while (recent.bytes + step.size_bytes() > recent.limit_bytes
            || recent.hops >= recent.limit_hops)
            && let Some(oldest) = recent.steps.pop_front()
        {
            recent.bytes -= oldest.size_bytes();
            recent.hops -= usize::from(oldest.position == 0);
        }
        recent.bytes += step.size_bytes();
        recent.hops += usize::from(step.position == 0);
        recent.steps.push_back(step.clone());
        if let Some((disk, room)) = self.disk.as_ref().zip(self.room(step.size_bytes())) {
            _ = disk.send((DiskWork::Write(gateway, step), Some(room)));
        }
    }

    /// Calls `found` with the first `rows` of a hop, now or on the disk thread.
    pub fn find(
        &self,
        request: RequestId,
        rows: u32,
        found: impl FnOnce(Option<Tensors>) + Send + 'static,
    ) {
        let recent = {
            let recent = self.recent.lock();
            let steps = recent.steps.iter().filter(|step| step.request == request);
            KeptStep::join(steps.map(|step| &**step), rows)
        };
        match (recent, self.disk.as_ref().zip(self.room(0))) {
            (None, Some((disk, room))) => {
                _ = disk.send((DiskWork::Find(request, rows, Box::new(found)), Some(room)));
            }
            (recent, _) => found(recent.map(|(tensors, _)| tensors)),
        }
    }

    /// Waits until all earlier writes have reached the operating system.
    pub async fn flush(&self) {
        let (done, flushed) = oneshot::channel();
        if let Some(disk) = &self.disk {
            _ = disk.send((DiskWork::Flush(done), None));
            _ = flushed.await;
        }
    }

    fn room(&self, bytes: u64) -> Option<OwnedSemaphorePermit> {
        let kib = (1 + bytes / 1024).min(DISK_QUEUE_KIB as u64 / 2);
        self.disk_queue.clone().try_acquire_many_owned(kib as u32).ok()
    }
}

fn spawn_disk<Room: Send + 'static>(
    dir: PathBuf,
    kept_bytes: u64,
    gateways: usize,
) -> io::Result<mpsc::Sender<(DiskWork, Room)>> {
    let (sender, queue) = mpsc::channel();
    std::thread::Builder::new().name("disk".into()).spawn(move || {
        let open = |gateway| Segments::open(dir.clone(), gateway, kept_bytes);
        let mut all: Vec<_> = (0..gateways).map(open).collect();
        let mut failing = false;
        for (work, _room) in queue {
            match work {
                DiskWork::Write(gateway, step) => {
                    let written = all[usize::from(gateway) % gateways].append(&step);
                    if let (Err(error), false) = (&written, failing) {
                        tracing::warn!(
                            "cannot keep hops on disk, so audits may slow work: {error}"
                        );
                    }
                    failing = written.is_err();
                }
                DiskWork::Find(request, rows, found) => {
                    found(all.iter().find_map(|it| it.find(request, rows)))
                }
                DiskWork::Flush(done) => drop(done.send(())),
            }
        }
    })?;
    Ok(sender)
}
