//! Counters on the testbed's replicas, and the history of what their clients were told.

use std::{ops::Deref, sync::Arc, time::Duration};

use hearthmesh_ledger::{Network, Pin, Seat};
use hearthmesh_testbed::{Cluster, Drive, File, Program};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Bug, Variant, bugs::Falsifier, history::Event, machine::Counter};

pub struct Counting {
    /// What the state has beside its counts.
    ballast_bytes: usize,
    bug: Option<Bug>,
}

impl Program for Counting {
    type Machine = Counter;

    fn start(&self, _: Seat) -> Box<dyn Fn() -> Counter + Send + Sync> {
        let Self { ballast_bytes, bug } = *self;
        Box::new(move || Counter::new(ballast_bytes, bug))
    }

    fn network(&self, network: Arc<dyn Network>) -> Arc<dyn Network> {
        Arc::new(Falsifier { network, bug: self.bug })
    }
}

/// Everything in one simulation.
pub struct Pool {
    pub cluster: Arc<Cluster<Counting>>,
    pub bug: Option<Bug>,
    /// What each command has beside its number.
    pub bulk_bytes: usize,
    pub history: Mutex<Vec<Event>>,
}

impl Deref for Pool {
    type Target = Arc<Cluster<Counting>>;

    fn deref(&self) -> &Self::Target {
        &self.cluster
    }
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
            Drive { late_sync, lag, pin: has_pins.then(Pin::default), ..Drive::default() }
        };
        let drives = (0..seats).map(drive).collect();
        let bulk_bytes = if is_bulky { 8_000 } else { 0 };
        // Now and then a state that takes several pieces to send.
        let ballast_bytes = 4 * bulk_bytes + if rng.random_ratio(1, 32) { 600_000 } else { 0 };
        let cluster = Cluster::new(Counting { ballast_bytes, bug }, drives, rng);
        let pool = Arc::new(Self { cluster, bug, bulk_bytes, history: Mutex::default() });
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
}
