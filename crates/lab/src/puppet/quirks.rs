//! What happens to honest volunteers.
//!
//! `clock-skew` has nothing to act on: a volunteer never reads the time of day. It orders tickets by
//! their gateway's clock, and its links' keys do not expire.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use hearthmesh_engine::{Backend, BackendError, Step};
use hearthmesh_model::Tensor;
use hearthmesh_node::volunteer::{Arrival, Conduct};
use hearthmesh_protocol::{
    Hop, Identity, Pool, PublicKey, Receipt, RequestId,
    message::{Open, Opening},
};
use hearthmesh_transport::{Direction, Wire};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

use super::volunteer::Cue;
use crate::scenario::{Quirk, QuirkChange};

const SLOWDOWN: u32 = 10;
/// Long enough for a link to notice that it may send.
const MOMENT_MS: f64 = 60.0;
/// More hops than a volunteer keeps.
const TURNOVER_HOPS: usize = 4096;

/// Arithmetic that may turn noisier or slower.
pub struct Quirky {
    usual: Arc<dyn Backend>,
    noisiest: Arc<dyn Backend>,
    /// The open sessions that began on `noisiest`, which has their KV caches.
    noisy_sessions: Mutex<FxHashSet<u64>>,
    quirks: Vec<Quirk>,
    cue: Arc<Cue>,
}

/// A disk that dies, and takes with it what the volunteer still has in memory.
pub struct LostDisk {
    conduct: Arc<dyn Conduct>,
    cue: Arc<Cue>,
    hops_dir: PathBuf,
    state: Mutex<Losses>,
}

/// A line that holds back what goes to auditors, but for a moment now and then.
pub struct SlowToOpen {
    line: Option<Arc<dyn Wire>>,
    quirk: Quirk,
    cue: Arc<Cue>,
    auditors: Vec<PublicKey>,
}

struct Losses {
    coming_s: Vec<f64>,
    /// The hops since the last loss, for as long as the volunteer may keep one from before.
    since: Option<FxHashSet<RequestId>>,
}

impl Quirky {
    pub fn new([usual, noisiest]: [Arc<dyn Backend>; 2], quirks: &[Quirk], cue: Arc<Cue>) -> Self {
        Self { usual, noisiest, noisy_sessions: Mutex::default(), quirks: quirks.to_vec(), cue }
    }

    fn at_its_pace<T>(&self, work: impl FnOnce() -> T) -> T {
        let (began, done) = (Instant::now(), work());
        if self.has(QuirkChange::Slow) {
            let begun = self.quirks.iter().filter(|quirk| self.cue.now_s() >= quirk.at_s);
            let more = Duration::from_millis(begun.map(|quirk| u64::from(quirk.step_ms)).sum());
            std::thread::sleep(began.elapsed() * (SLOWDOWN - 1) + more);
        }
        done
    }

    fn has(&self, change: QuirkChange) -> bool {
        self.quirks.iter().any(|quirk| quirk.change == change && self.cue.now_s() >= quirk.at_s)
    }
}

impl Backend for Quirky {
    fn run(&self, input: &Tensor) -> Result<Tensor, BackendError> {
        let noisy = self.has(QuirkChange::SummationOrder);
        self.at_its_pace(|| if noisy { &self.noisiest } else { &self.usual }.run(input))
    }

    fn run_steps(&self, steps: &[Step]) -> Vec<Result<Tensor, BackendError>> {
        let mut noisy = self.noisy_sessions.lock();
        if self.has(QuirkChange::SummationOrder) {
            noisy.extend(steps.iter().filter(|it| it.position == 0).map(|it| it.session));
        }
        let run_alone = |step: &Step| {
            let backend = if noisy.contains(&step.session) { &self.noisiest } else { &self.usual };
            backend.run_steps(std::slice::from_ref(step))
        };
        self.at_its_pace(|| match noisy.is_empty() {
            true => self.usual.run_steps(steps),
            false => steps.iter().flat_map(run_alone).collect(),
        })
    }

    fn close(&self, session: u64) {
        let noisy = self.noisy_sessions.lock().remove(&session);
        if noisy { &self.noisiest } else { &self.usual }.close(session);
    }

    fn sessions_max(&self) -> u32 {
        self.usual.sessions_max()
    }
}

impl SlowToOpen {
    /// `line` itself, if no quirk delays openings.
    pub fn around(
        line: Option<Arc<dyn Wire>>,
        quirks: &[Quirk],
        cue: &Arc<Cue>,
        pool: &Pool,
    ) -> Option<Arc<dyn Wire>> {
        let Some(&quirk) = quirks.iter().find(|quirk| quirk.opening_ms > 0) else { return line };
        let auditors = pool.auditors.iter().map(|peer| peer.key).collect();
        Some(Arc::new(Self { line, quirk, cue: cue.clone(), auditors }))
    }
}

impl Wire for SlowToOpen {
    fn delay(&self) -> Duration {
        self.line.as_ref().map_or(Duration::ZERO, |line| line.delay())
    }

    fn passes(&self, peer: &PublicKey, direction: Direction) -> bool {
        let since_ms = (self.cue.now_s() - self.quirk.at_s) * 1e3;
        let is_held = direction == Direction::Outbound
            && self.auditors.contains(peer)
            && since_ms % f64::from(self.quirk.opening_ms) > MOMENT_MS;
        !is_held && self.line.as_ref().is_none_or(|line| line.passes(peer, direction))
    }
}

impl LostDisk {
    /// `conduct` itself, if no quirk loses the disk.
    pub fn around(
        conduct: Arc<dyn Conduct>,
        quirks: &[Quirk],
        cue: &Arc<Cue>,
        hops_dir: &Path,
    ) -> Arc<dyn Conduct> {
        let losses = quirks.iter().filter(|quirk| quirk.change == QuirkChange::LoseDisk);
        let coming_s: Vec<_> =
            losses.map(|it| it.at_s).filter(|at_s| *at_s > cue.now_s()).collect();
        if coming_s.is_empty() {
            return conduct;
        }
        let state = Mutex::new(Losses { coming_s, since: None });
        Arc::new(Self { conduct, cue: cue.clone(), hops_dir: hops_dir.to_owned(), state })
    }

    fn losses(&self) -> parking_lot::MutexGuard<'_, Losses> {
        let (mut losses, now_s) = (self.state.lock(), self.cue.now_s());
        if losses.coming_s.extract_if(.., |at_s| *at_s <= now_s).count() > 0 {
            fs::remove_dir_all(&self.hops_dir).ok();
            losses.since = Some(FxHashSet::default());
        }
        losses.since.take_if(|since| since.len() > TURNOVER_HOPS);
        losses
    }
}

impl Conduct for LostDisk {
    fn output(&self, arrival: &Arrival, computed: Tensor) -> Option<Tensor> {
        let ticket = &arrival.job.ticket.ticket;
        if let Some(since) = self.losses().since.as_mut().filter(|_| ticket.position == 0) {
            since.insert(ticket.request);
        }
        self.conduct.output(arrival, computed)
    }

    fn receipt(&self, hop: &Hop, identity: &Identity) -> Option<Receipt> {
        self.conduct.receipt(hop, identity)
    }

    fn closed(&self, request: RequestId) {
        self.conduct.closed(request);
    }

    fn passed_on(&self, truth: bool) -> bool {
        self.conduct.passed_on(truth)
    }

    fn opening(&self, asked: &Open, kept: Opening) -> Option<Opening> {
        let lost = self.losses().since.as_ref().is_some_and(|it| !it.contains(&asked.request));
        self.conduct.opening(asked, if lost { Opening::default() } else { kept })
    }
}
