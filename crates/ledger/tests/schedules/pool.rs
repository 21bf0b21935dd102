//! Real replicas on simulated disks and a simulated network, in virtual time.

use std::{
    future::{Future, pending},
    sync::{Arc, OnceLock},
    time::Duration,
};

use hearthmesh_ledger::{Ledger, Phase, Pin, Seat, Settings};
use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::{
    sync::watch,
    task::AbortHandle,
    time::{Instant, sleep},
};

use crate::{
    Bug, Variant,
    disk::{Drive, File, Mount},
    history::Event,
    machine::Counter,
    network::{Socket, Weather},
};

/// One run of a verifier's program.
#[derive(Debug)]
pub struct Process(watch::Sender<State>);

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    Running,
    Paused,
    Killed,
}

impl Process {
    pub fn is_alive(&self) -> bool {
        *self.0.borrow() != State::Killed
    }

    /// Returns when the process can do I/O: at once, after a pause, or never.
    pub async fn scheduled(&self) {
        let state = self.0.subscribe().wait_for(|state| *state != State::Paused).await.map(|s| *s);
        if state.ok() != Some(State::Running) {
            pending().await
        }
    }

    pub fn pause(&self, paused: bool) {
        if self.is_alive() {
            self.0.send_replace(if paused { State::Paused } else { State::Running });
        }
    }
}

type Running = (Ledger<Counter>, Arc<Process>, AbortHandle);

/// Everything in one simulation.
pub struct Pool {
    pub seats: usize,
    pub bug: Option<Bug>,
    /// What each command has beside its number.
    pub bulk_bytes: usize,
    pub drives: Vec<Arc<Mutex<Drive>>>,
    pub weather: Mutex<Weather>,
    pub history: Mutex<Vec<Event>>,
    /// When narrating: the start, and what was said last.
    pub narration: Mutex<Option<(Instant, String)>>,
    began: OnceLock<Instant>,
    ballast_bytes: usize,
    running: Mutex<Vec<Option<Running>>>,
    rng: Mutex<ChaCha8Rng>,
}

impl Pool {
    /// Starts `seats` replicas on empty disks, and runs `script` against them.
    pub fn simulate<T, F: Future<Output = T>>(
        seed: u64,
        seats: usize,
        Variant { bug, is_bulky, has_pins }: Variant,
        script: impl FnOnce(Arc<Self>) -> F,
    ) -> T {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let drive = |_| {
            let late_sync = (bug == Some(Bug::AnswerBeforeSync)).then(File::default);
            let lag = Duration::from_millis(rng.random_range(0..8));
            Arc::new(Mutex::new(Drive {
                late_sync,
                lag,
                pin: has_pins.then(Pin::default),
                ..Drive::default()
            }))
        };
        let pool = Arc::new(Self {
            seats,
            bug,
            bulk_bytes: if is_bulky { 8_000 } else { 0 },
            drives: (0..seats).map(drive).collect(),
            weather: Mutex::new(Weather { delay_ms: 2, ..Weather::default() }),
            history: Mutex::default(),
            narration: Mutex::default(),
            began: OnceLock::new(),
            // Now and then a state that takes several pieces to send.
            ballast_bytes: if rng.random_ratio(1, 32) { 600_000 } else { 0 },
            running: Mutex::new((0..seats).map(|_| None).collect()),
            rng: Mutex::new(rng),
        });
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        #[cfg(tokio_unstable)]
        runtime.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
        runtime.enable_time().start_paused(true).build().expect("a runtime").block_on(async {
            (0..seats).for_each(|seat| pool.start(seat));
            let result = script(pool.clone()).await;
            (0..seats).for_each(|seat| pool.kill(seat));
            result
        })
    }

    pub fn rng(&self) -> MutexGuard<'_, ChaCha8Rng> {
        self.rng.lock()
    }

    pub fn date_ms(&self) -> u64 {
        self.began.get_or_init(Instant::now).elapsed().as_millis() as u64
    }

    /// Starts the replica at `seat`, unless it is running.
    pub fn start(self: &Arc<Self>, seat: Seat) {
        if self.running(seat).is_some() {
            return;
        }
        let process = Arc::new(Process(watch::Sender::new(State::Running)));
        let disk = Mount { drive: self.drives[seat].clone(), process: process.clone() };
        let socket = Socket { pool: Arc::downgrade(self), seat, process: process.clone() };
        // Compacts every dozen entries, so that most returns from a fault take a snapshot.
        let settings = Settings {
            compact_after_bytes: 3000,
            lagging_entries: 4,
            date_ms: self.date_ms(),
            ..Settings::new(seat, self.seats, self.rng().random())
        };
        let (ballast_bytes, bug) = (self.ballast_bytes + 4 * self.bulk_bytes, self.bug);
        let blank = move || Counter::new(ballast_bytes, bug);
        let (ledger, task) = Ledger::new(settings, Arc::new(disk), Arc::new(socket), blank);
        self.running.lock()[seat] = Some((ledger, process, tokio::spawn(task).abort_handle()));
    }

    pub fn kill(&self, seat: Seat) {
        let running = self.running.lock()[seat].take();
        if let Some((_, process, task)) = running {
            process.0.send_replace(State::Killed);
            task.abort();
        }
    }

    /// Kills the replica at `seat`, and leaves `file` in place of its database.
    pub fn swap_disk(&self, seat: Seat, file: File) {
        self.kill(seat);
        self.drives[seat].lock().replace(file);
    }

    pub fn copy_disk(&self, seat: Seat) -> File {
        self.drives[seat].lock().cached.clone()
    }

    pub fn running(&self, seat: Seat) -> Option<(Ledger<Counter>, Arc<Process>)> {
        let running = self.running.lock();
        running[seat].as_ref().map(|(ledger, process, _)| (ledger.clone(), process.clone()))
    }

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
    pub fn narrate(&self) {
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
