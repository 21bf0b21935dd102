//! How fast this auditor would compute a displaced answer. Gateways set every session's floor by that.
//!
//! Invariant: it is learnt from probes alone. Those are due at fixed times, and no displaced answer is worked on
//! beside one. So no coin moves a floor.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, available_parallelism},
    time::{Duration, Instant},
};

use hearthmesh_batching::RIGHT_OF_WAY;
use hearthmesh_model::{ExactStage, Matrix};
use hearthmesh_protocol::displaced::Speed;
use parking_lot::Mutex;
use tokio::{sync::RwLock, task::spawn_blocking, time::sleep_until};

use crate::hangs::{Arithmetic, Hangs};

/// The rows from which the time for one of many is learnt.
const MANY_ROWS: usize = 48;
/// Each timing at the start is the least of so many, or of as many as fit in this time.
const TIMINGS: usize = 3;
const TIMING_MAX: Duration = Duration::from_millis(300);
/// A probe is steps of one row: about this much work, but no more than so many.
const PROBE_S: f64 = 0.002;
const PROBE_STEPS_MAX: usize = 8;
/// Probes come after so many times what one takes, within these seconds, but never take over one part in so many.
const PROBE_EVERY_TIMES: f64 = 100.0;
const PROBE_EVERY_S: (f64, f64) = (0.5, 3.0);
const PROBE_REST_MIN: f64 = 8.0;
/// So many are made though no gateway is busy, since the first timings may have met other nodes' start.
const FIRST_PROBES: usize = 8;
/// In floats each answer takes a thread. They count on half of the cores, within these.
const THREADS: (usize, usize) = (2, 4);

pub(crate) struct Timing {
    stages: Vec<ExactStage>,
    width: usize,
    probe_steps: usize,
    speed: Mutex<Speed>,
    is_wanted: AtomicBool,
    /// Nobody asks in a pool that has no canaries.
    was_asked: AtomicBool,
    /// Each step of a displaced answer has a share of it, and a probe all of it.
    pub(super) machine: RwLock<()>,
}

impl Timing {
    /// Blocks.
    pub(super) fn measure(stages: Vec<ExactStage>, width: usize) -> Self {
        let (speed, is_wanted, was_asked, machine) = Default::default();
        let mut this = Self { stages, width, probe_steps: 1, speed, is_wanted, was_asked, machine };
        let least = |rows| {
            let began = Instant::now();
            let timings =
                (0..TIMINGS).take_while(|count| *count == 0 || began.elapsed() < TIMING_MAX);
            timings.map(|_| this.time(rows)).fold(f64::MAX, f64::min)
        };
        let (lone_row, row) = (least(1), least(MANY_ROWS) / MANY_ROWS as f64);
        let shapes = this.stages.iter().map(ExactStage::architecture);
        let products: usize = shapes.map(|it| 2 * it.layers.len() * it.heads * it.head_size).sum();
        let weights: usize = this.stages.iter().map(ExactStage::weights).sum();
        let threads = available_parallelism().map_or(1, usize::from) / 2;
        this.probe_steps =
            ((PROBE_S / lone_row) as usize / this.stages.len()).clamp(1, PROBE_STEPS_MAX);
        *this.speed.get_mut() = Speed {
            row,
            lone_row,
            attention: row * products as f64 / weights.max(1) as f64,
            probe: lone_row * this.probe_steps as f64,
            slowness: 1.0,
            steady_slowness: 1.0,
            tokens_at_once: match this.stages[0] {
                ExactStage::Integers(_) => (lone_row / row) as usize,
                ExactStage::Floats(_) => threads.clamp(THREADS.0, THREADS.1),
            },
        };
        this
    }

    /// What the last probe found. Probes go on while it `is_wanted` now and then.
    pub(super) fn speed(&self, is_wanted: bool) -> Speed {
        self.was_asked.store(true, Relaxed);
        self.is_wanted.fetch_or(is_wanted, Relaxed);
        *self.speed.lock()
    }

    /// A probe may have had to wait for a displaced answer's step, so what it found is told only when the next is due.
    pub(super) async fn keep_probing(self: Arc<Self>, hangs: &Hangs, arithmetic: Arithmetic) {
        let (mut due, mut probes) = (Instant::now(), 0);
        loop {
            let probe_s = self.speed.lock().probe * self.stages.len() as f64;
            let every = Duration::from_secs_f64(
                (PROBE_EVERY_TIMES * probe_s)
                    .clamp(PROBE_EVERY_S.0, PROBE_EVERY_S.1)
                    .max(PROBE_REST_MIN * probe_s),
            );
            let mut found = None;
            let is_early = probes < FIRST_PROBES && self.was_asked.load(Relaxed);
            if self.is_wanted.swap(false, Relaxed) || is_early {
                let (this, _alone) = (self.clone(), self.machine.write().await);
                probes += 1;
                found =
                    spawn_blocking(hangs.watch(arithmetic, move || this.probe(probes))).await.ok();
            }
            while due <= Instant::now() {
                due += every;
            }
            sleep_until(due.into()).await;
            found.inspect(|speed| *self.speed.lock() = *speed);
        }
    }

    /// Its speed, after the probe with this `number`. Blocks.
    fn probe(&self, number: usize) -> Speed {
        let mut speed = *self.speed.lock();
        let steps_s = Vec::from_iter((0..self.probe_steps).map(|_| self.time(1)));
        let took_s: f64 = steps_s.iter().sum();
        // The machine may have been busier at the start than it is now.
        speed.probe = speed.probe.min(took_s);
        (speed.lone_row, speed.slowness) =
            (speed.probe / self.probe_steps as f64, took_s / speed.probe);
        speed.steady_slowness = steps_s.into_iter().fold(took_s, f64::min) / speed.lone_row;
        if number.is_power_of_two() && number > 1 {
            let gain = (self.time(MANY_ROWS) / MANY_ROWS as f64 / speed.row).min(1.0);
            (speed.row, speed.attention) = (gain * speed.row, gain * speed.attention);
        }
        speed
    }

    /// The seconds that a stage takes for so many `rows`, after no others. Blocks.
    fn time(&self, rows: usize) -> f64 {
        let mut x = Matrix::zeros(rows, self.width);
        x.values_mut().iter_mut().zip(0..).for_each(|(it, at)| *it = (at % 7 - 3) as f32);
        // The floor has a margin for the batch of an audit that is under way.
        while !RIGHT_OF_WAY.lock().claim(Instant::now(), Duration::ZERO) {
            thread::sleep(Duration::from_millis(1));
        }
        let began = Instant::now();
        self.stages.iter().fold(x.into(), |x, stage| {
            let mut cache = stage.begin();
            cache.set_deadline(Some(began));
            cache.step(&x)
        });
        began.elapsed().as_secs_f64() / self.stages.len() as f64
    }
}
