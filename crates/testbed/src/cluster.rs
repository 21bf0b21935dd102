//! The replicas of one simulation, and the calls between them.

use std::{
    ops::Deref,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::{TryStreamExt, future::BoxFuture};
use hearthmesh_ledger::{Ledger, Machine, Network, Phase, Seat, Settings};
use parking_lot::Mutex;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use tokio::{
    task::AbortHandle,
    time::{Instant, sleep},
};

use crate::{
    disk::{Drive, File, Mount},
    network::Links,
    process::Process,
};

/// What the replicas run.
pub trait Program: Send + Sync + 'static {
    /// The state that they replicate.
    type Machine: Machine;

    /// A process starts at `seat`. Gives what makes it a machine that has applied nothing.
    fn start(&self, seat: Seat) -> Box<dyn Fn() -> Self::Machine + Send + Sync>;

    /// Stands between a process and the `network`, so that a bug can be planted there.
    fn network(&self, network: Arc<dyn Network>) -> Arc<dyn Network> {
        network
    }
}

type Running<M> = (Ledger<M>, Arc<Process>, AbortHandle);

/// A replica for each drive, and the [`Links`] between them.
pub struct Cluster<P: Program> {
    /// What they run.
    pub program: P,
    /// How many there are.
    pub seats: usize,
    /// By seat.
    pub drives: Vec<Arc<Mutex<Drive>>>,
    /// When narrating: the start, and what was said last.
    pub narration: Mutex<Option<(Instant, String)>>,
    links: Links,
    began: OnceLock<Instant>,
    running: Mutex<Vec<Option<Running<P::Machine>>>>,
}

impl<P: Program> Deref for Cluster<P> {
    type Target = Links;

    fn deref(&self) -> &Links {
        &self.links
    }
}

impl<P: Program> Cluster<P> {
    /// With every replica down.
    pub fn new(program: P, drives: Vec<Drive>, rng: ChaCha8Rng) -> Arc<Self> {
        Arc::new(Self {
            program,
            seats: drives.len(),
            running: Mutex::new(drives.iter().map(|_| None).collect()),
            drives: drives.into_iter().map(|drive| Arc::new(Mutex::new(drive))).collect(),
            narration: Mutex::default(),
            links: Links::new(rng),
            began: OnceLock::new(),
        })
    }

    /// The bytes of a backup, unless the replica at `seat` cannot give one.
    pub async fn take_backup(&self, seat: Seat) -> Option<Vec<u8>> {
        let pieces = self.running(seat)?.0.backup().await.ok()?;
        Some(pieces.try_collect::<Vec<_>>().await.ok()?.concat())
    }

    async fn exchange(self: Arc<Self>, from: Seat, to: Seat, request: Bytes) -> Option<Bytes> {
        self.narrate();
        self.carry(from, to).await;
        let (ledger, process) = self.running(to)?;
        process.scheduled().await;
        let reply = ledger.handle(&request).await;
        process.scheduled().await;
        self.narrate();
        self.carry(to, from).await;
        Some(reply)
    }

    /// The virtual time since the first replica started.
    pub fn date_ms(&self) -> u64 {
        self.began.get_or_init(Instant::now).elapsed().as_millis() as u64
    }

    /// Starts the replica at `seat`, unless it is running.
    pub fn start(self: &Arc<Self>, seat: Seat) {
        if self.running(seat).is_some() {
            return;
        }
        let process = Arc::new(Process::default());
        let disk = Mount { drive: self.drives[seat].clone(), process: process.clone() };
        let socket = Socket { cluster: Arc::downgrade(self), seat, process: process.clone() };
        // Compacts every dozen entries, so that most returns from a fault take a snapshot.
        let settings = Settings {
            compact_after_bytes: 3000,
            lagging_entries: 4,
            date_ms: self.date_ms(),
            ..Settings::new(seat, self.seats, self.rng().random())
        };
        let (network, blank) = (self.program.network(Arc::new(socket)), self.program.start(seat));
        let (ledger, task) = Ledger::new(settings, Arc::new(disk), network, blank);
        self.running.lock()[seat] = Some((ledger, process, tokio::spawn(task).abort_handle()));
    }

    /// Kills the replica at `seat`, if it is running.
    pub fn kill(&self, seat: Seat) {
        let running = self.running.lock()[seat].take();
        if let Some((_, process, task)) = running {
            process.kill();
            task.abort();
        }
    }

    /// Kills the replica at `seat`, and leaves `file` in place of its database.
    pub fn swap_disk(&self, seat: Seat, file: File) {
        self.kill(seat);
        self.drives[seat].lock().replace(file);
    }

    /// The database at `seat`, as it is now.
    pub fn copy_disk(&self, seat: Seat) -> File {
        self.drives[seat].lock().cached.clone()
    }

    /// The replica at `seat`, unless it is down. It may be paused.
    pub fn running(&self, seat: Seat) -> Option<(Ledger<P::Machine>, Arc<Process>)> {
        let running = self.running.lock();
        running[seat].as_ref().map(|(ledger, process, _)| (ledger.clone(), process.clone()))
    }

    /// Whether the replica at `seat` is a full member.
    pub fn has_caught_up(&self, seat: Seat) -> bool {
        self.running(seat).is_some_and(|(ledger, _)| {
            matches!(ledger.status().phase, Phase::Leading | Phase::Following(_))
        })
    }

    /// The replica that a majority has lately acknowledged.
    pub fn leader(&self) -> Option<Seat> {
        let lately = Duration::from_millis(800);
        (0..self.seats).find(|&s| self.running(s).is_some_and(|(l, _)| l.leading(lately).is_some()))
    }

    /// Prints each replica's phase, term and verdicts if they have changed. It has no timer of its
    /// own, which would change the order of events.
    fn narrate(&self) {
        let Some((began, before)) = &mut *self.narration.lock() else { return };
        let describe = |seat| match self.running(seat).map(|(ledger, _)| ledger.status()) {
            Some(status) => format!("{:?} t{} v{}", status.phase, status.term, status.head.count),
            None => "down".into(),
        };
        let seats: Vec<_> = (0..self.seats).map(describe).collect();
        let now = format!("{} | {} cuts", seats.join(" | "), self.weather.lock().cuts.len());
        if now != *before {
            println!("{:6.2} s  {now}", began.elapsed().as_secs_f64());
            *before = now;
        }
    }

    /// The directed links between the seats in `side` and all others, outward first.
    pub fn links_around(&self, side: &[Seat]) -> Vec<(Seat, Seat)> {
        let others = (0..self.seats).filter(|seat| !side.contains(seat));
        let outward: Vec<_> = others.flat_map(|to| side.iter().map(move |&at| (at, to))).collect();
        outward.iter().copied().chain(outward.iter().map(|&(from, to)| (to, from))).collect()
    }
}

/// Tries again and again. Returns how long it took to succeed, unless that is over `limit`.
pub async fn within(limit: Duration, attempt: impl AsyncFn() -> bool) -> Option<Duration> {
    let began = Instant::now();
    let succeed = async {
        while !attempt().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(limit, succeed).await.ok().map(|()| began.elapsed())
}

/// The network, as one process sees it.
struct Socket<P: Program> {
    cluster: Weak<Cluster<P>>,
    seat: Seat,
    process: Arc<Process>,
}

impl<P: Program> Network for Socket<P> {
    fn call(&self, to: Seat, request: Bytes) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(async move {
            self.process.scheduled().await;
            let cluster = self.cluster.upgrade()?;
            if cluster.mishap() {
                tokio::spawn(cluster.clone().exchange(self.seat, to, request.clone()));
            }
            // A task of its own: the peer carries on even if the caller gives up or dies.
            let reply = tokio::spawn(cluster.exchange(self.seat, to, request)).await.ok()?;
            self.process.scheduled().await;
            reply
        })
    }
}
