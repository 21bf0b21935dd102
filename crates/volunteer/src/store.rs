//! A volunteer's recent hops, step by step: the very latest in memory, a few hundred on disk.
//!
//! Invariants:
//! - A step can be found from the moment the next `write_kept` returns: it is in memory, and in the disk
//!   thread's queue ahead of any later search.
//! - Each gateway's hops age by that gateway's own count of attempts alone, so it can tell which must be held.
//! - No caller waits for the disk. A disk that is full, gone or too slow loses hops and nothing
//!   else; each tensor has a second holder, or can be recomputed.

use std::{
    collections::VecDeque,
    io,
    path::PathBuf,
    sync::{Arc, mpsc},
    time::Duration,
};

use hearthmesh_protocol::RequestId;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::segments::{Found, HOPS_MAX, KeptStep, Segments, Times};

/// Most openings of short hops come within moments, and this much answers them from memory.
const RECENT_BYTES: u64 = 1 << 20;
/// What may wait for the disk, in KiB. A search counts as one.
const DISK_QUEUE_KIB: usize = 64 << 10;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Store {
    recent: Mutex<Recent>,
    /// What the disk thread has not been told of yet.
    unwritten: Mutex<Vec<Unwritten>>,
    disk: Option<mpsc::Sender<(DiskWork, Option<OwnedSemaphorePermit>)>>,
    disk_queue: Arc<Semaphore>,
    /// As much again for copies, so that they crowd out no write, and delay an opening by little.
    copies: Arc<Semaphore>,
}

struct Recent {
    steps: VecDeque<Arc<KeptStep>>,
    /// The first steps among them.
    hops: usize,
    bytes: u64,
    limit_bytes: u64,
    limit_hops: usize,
}

struct Unwritten {
    gateway: u16,
    times: Times,
    step: Arc<KeptStep>,
}

type Copier = Box<dyn FnOnce(Option<Found>) -> Option<KeptStep> + Send>;

enum DiskWork {
    /// Sorted by gateway.
    Write(Vec<Unwritten>),
    Find(RequestId, u32, Box<dyn FnOnce(Option<Found>) + Send>),
    Copy((u16, u64), RequestId, u32, Copier),
    First((u16, u64), Box<dyn FnOnce() -> Option<KeptStep> + Send>),
    Renew((u16, u64), Vec<RequestId>),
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
        let [disk_queue, copies] = [(); 2].map(|()| Semaphore::new(DISK_QUEUE_KIB).into());
        Ok(Self { recent: recent.into(), unwritten: Mutex::default(), disk, disk_queue, copies })
    }

    /// Must be followed by [`Self::write_kept`].
    pub fn keep(&self, (gateway, times): (u16, Times), step: KeptStep) {
        let (step, recent) = (Arc::new(step), &mut *self.recent.lock());
        while (recent.bytes + memory_bytes(&step) > recent.limit_bytes
            || recent.hops >= recent.limit_hops)
            && let Some(oldest) = recent.steps.pop_front()
        {
            recent.bytes -= memory_bytes(&oldest);
            recent.hops -= usize::from(oldest.position == 0);
        }
        recent.bytes += memory_bytes(&step);
        recent.hops += usize::from(step.position == 0);
        recent.steps.push_back(step.clone());
        self.unwritten.lock().push(Unwritten { gateway, times, step });
    }

    /// Hands the disk thread all that was kept since the last call, so that a batch wakes it once.
    pub fn write_kept(&self) {
        let mut steps = Vec::from_iter(self.unwritten.lock().drain(..));
        let Some(disk) = self.disk.as_ref().filter(|_| !steps.is_empty()) else { return };
        steps.sort_by_key(|it| it.gateway);
        if let Some(room) = self.room(steps.iter().map(|it| memory_bytes(&it.step)).sum()) {
            _ = disk.send((DiskWork::Write(steps), Some(room)));
        }
    }

    /// Calls `found` with the first `rows` of a hop, now or on the disk thread.
    pub fn find(
        &self,
        request: RequestId,
        rows: u32,
        found: impl FnOnce(Option<Found>) + Send + 'static,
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

    /// Keeps what `copy` makes of the first `rows` of a hop, which have about so many `bytes`. It is
    /// not called unless there is room. With the `gateway` comes its [`Times::begun`].
    pub fn copy(
        &self,
        gateway: (u16, u64),
        (request, rows, bytes): (RequestId, u32, usize),
        copy: impl FnOnce(Option<Found>) -> Option<KeptStep> + Send + 'static,
    ) -> Option<()> {
        self.queue_copy(bytes, DiskWork::Copy(gateway, request, rows, Box::new(copy)))
    }

    /// The same for a hop's first rows that `make` has in memory.
    pub fn keep_first(
        &self,
        gateway: (u16, u64),
        bytes: usize,
        make: impl FnOnce() -> Option<KeptStep> + Send + 'static,
    ) -> Option<()> {
        self.queue_copy(bytes, DiskWork::First(gateway, Box::new(make)))
    }

    fn queue_copy(&self, bytes: usize, work: DiskWork) -> Option<()> {
        let kib = (1 + bytes / 1024).min(DISK_QUEUE_KIB) as u32;
        let room = self.copies.clone().try_acquire_many_owned(kib).ok()?;
        self.disk.as_ref()?.send((work, Some(room))).ok()
    }

    /// Has these hops age from now on. With the `gateway` comes its [`Times::begun`]. None if they will not.
    pub fn renew(&self, gateway: (u16, u64), requests: Vec<RequestId>) -> Option<()> {
        let room = self.room(size_of_val(&requests[..]) as u64)?;
        self.disk.as_ref()?.send((DiskWork::Renew(gateway, requests), Some(room))).ok()
    }

    /// Waits until all earlier writes have reached the operating system, unless the disk hangs.
    pub async fn flush(&self) {
        let (done, flushed) = oneshot::channel();
        if let Some(disk) = &self.disk {
            _ = disk.send((DiskWork::Flush(done), None));
            _ = tokio::time::timeout(FLUSH_TIMEOUT, flushed).await;
        }
    }

    fn room(&self, bytes: u64) -> Option<OwnedSemaphorePermit> {
        let kib = (1 + bytes / 1024).min(DISK_QUEUE_KIB as u64 / 2);
        self.disk_queue.clone().try_acquire_many_owned(kib as u32).ok()
    }
}

/// A small model's row is the lesser part of its step.
fn memory_bytes(step: &KeptStep) -> u64 {
    step.size_bytes() + size_of::<KeptStep>() as u64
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
                DiskWork::Write(steps) => {
                    let mut written = Ok(());
                    for own in steps.chunk_by(|a, b| a.gateway == b.gateway) {
                        let segments = &mut all[usize::from(own[0].gateway) % gateways];
                        written = written
                            .and(segments.append(own.iter().map(|it| (&*it.step, it.times))));
                    }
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
                DiskWork::Copy((gateway, begun), request, rows, copy) => {
                    // Its conversation may have moved from another gateway.
                    let found = all.iter().find_map(|it| it.find(request, rows));
                    let own = &mut all[usize::from(gateway) % gateways];
                    _ = copy(found).map(|step| own.append([(&step, Times::without_ticket(begun))]));
                }
                DiskWork::First((gateway, begun), make) => {
                    let own = &mut all[usize::from(gateway) % gateways];
                    _ = make().map(|step| own.append([(&step, Times::without_ticket(begun))]));
                }
                DiskWork::Renew((gateway, begun), requests) => {
                    let own = &mut all[usize::from(gateway) % gateways];
                    requests.into_iter().for_each(|request| _ = own.renew(request, begun));
                }
                DiskWork::Flush(done) => drop(done.send(())),
            }
        }
    })?;
    Ok(sender)
}

#[cfg(test)]
mod tests {
    use hearthmesh_model::{Element, Matrix, Tensor};
    use hearthmesh_protocol::Digest;

    use super::*;

    fn step(name: u8, rows: usize) -> KeptStep {
        let input = Tensor::round(&Matrix::zeros(rows, 1 << 10), Element::F32);
        let (request, digests) = (RequestId([name; _]), [Digest::of(&input); 2]);
        KeptStep { request, position: 0, digests, output: Some(input.clone()), input }
    }

    /// A user can have several long conversations go on at once, at no cost in arithmetic.
    #[tokio::test]
    async fn a_large_copy_is_kept_or_refused_and_crowds_out_no_step() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(Some(dir.path().into()), 1 << 30, 1).unwrap();
        let ((go_on, held), rows) = (mpsc::channel::<()>(), 5 << 10);
        store.keep((0, Times::default()), step(1, 1));
        store.write_kept();
        let earlier = (RequestId([1; _]), 1, 40 << 20);
        store.copy((0, 0), earlier, move |_| held.recv().ok().map(|()| step(2, rows))).unwrap();
        assert!(store.copy((0, 0), earlier, |_| None).is_none());
        store.keep((0, Times::default()), step(3, rows));
        store.keep((0, Times::default()), step(4, 1));
        store.write_kept();
        go_on.send(()).unwrap();
        for name in [2, 3] {
            let (tell, found) = oneshot::channel();
            store.find(RequestId([name; _]), rows as u32, |it| _ = tell.send(it.is_some()));
            assert!(found.await.unwrap(), "{name}");
        }
    }
}
