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

/// The rows from which the time for one of many is learnt.
const MANY_ROWS: usize = 48;
/// Each timing at the start is the least of so many, or of as many as fit in this time. But never of one
/// alone, which may have met a pause.
const TIMINGS: usize = 3;
const TIMING_MAX: Duration = Duration::from_millis(300);
/// A probe is steps of one row: about this much work, but no more than so many. In a shorter one, a single
/// hold-up would pass for a machine that is many times slower.
const PROBE_S: f64 = 0.004;
const PROBE_STEPS_MAX: usize = 64;
/// So many of them are also timed apart.
const FIRST_STEPS: usize = 8;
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
        let mut this = Self { stages, width, speed, is_wanted, was_asked, machine };
        let least = |rows| {
            let began = Instant::now();
            let timings =
                (0..TIMINGS).take_while(|count| *count < 2 || began.elapsed() < TIMING_MAX);
            timings.map(|_| this.time(rows)).fold(f64::MAX, f64::min)
        };
        let (lone_row, row) = (least(1), least(MANY_ROWS) / MANY_ROWS as f64);
        let shapes = this.stages.iter().map(ExactStage::architecture);
        let products: usize = shapes.map(|it| 2 * it.layers.len() * it.heads * it.head_size).sum();
        let weights: usize = this.stages.iter().map(ExactStage::weights).sum();
        *this.speed.get_mut() = this.complete(Speed {
            row,
            lone_row,
            attention: row * products as f64 / weights.max(1) as f64,
            slowness: 1.0,
            first_slowness: 1.0,
            ..Speed::default()
        });
        this
    }

    /// Fills in what follows from the times for rows.
    fn complete(&self, speed: Speed) -> Speed {
        let tokens_at_once = match self.stages[0] {
            ExactStage::Integers(_) => (speed.lone_row / speed.row) as usize,
            ExactStage::Floats(_) => {
                (available_parallelism().map_or(1, usize::from) / 2).clamp(THREADS.0, THREADS.1)
            }
        };
        Speed { probe: speed.lone_row * self.probe_steps(speed) as f64, tokens_at_once, ..speed }
    }

    fn probe_steps(&self, speed: Speed) -> usize {
        ((PROBE_S / speed.lone_row) as usize / self.stages.len()).clamp(1, PROBE_STEPS_MAX)
    }

    /// What the last probe found. Probes go on while it `is_wanted` now and then.
    pub(super) fn speed(&self, is_wanted: bool) -> Speed {
        self.was_asked.store(true, Relaxed);
        self.is_wanted.fetch_or(is_wanted, Relaxed);
        *self.speed.lock()
    }

    /// A probe may have had to wait for a displaced answer's step, so what it found is told only when the next is due.
    pub(crate) async fn keep_probing(self: Arc<Self>) {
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
                found = spawn_blocking(move || this.probe(probes)).await.ok();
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
        let times = Vec::from_iter((0..self.probe_steps(speed)).map(|_| self.time(1)));
        let mean = |times: &[f64]| times.iter().sum::<f64>() / times.len() as f64;
        // The machine may have been busier at the start than it is now.
        speed.lone_row = speed.lone_row.min(mean(&times));
        speed.slowness = mean(&times) / speed.lone_row;
        speed.first_slowness = mean(&times[..times.len().min(FIRST_STEPS)]) / speed.lone_row;
        if number.is_power_of_two() && number > 1 {
            let gain = (self.time(MANY_ROWS) / MANY_ROWS as f64 / speed.row).min(1.0);
            (speed.row, speed.attention) = (gain * speed.row, gain * speed.attention);
        }
        self.complete(speed)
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

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use hearthmesh_audit::Form;
    use hearthmesh_exact::cpu::{Cpu, CpuOptions};
    use hearthmesh_model::language::Compute;

    use super::*;

    /// Prints a table of journal/the-whole-load.md.
    #[test]
    #[ignore = "a measurement"]
    fn probes_beside_audits_and_a_displaced_answer() {
        const PROBES: usize = 40;
        let model = Form::open(None, "tiny".as_ref(), 8).unwrap().0;
        let device = Arc::new(Cpu::new(CpuOptions::default()).unwrap());
        model.compute_on(Compute { device, cache_bytes: Compute::CACHE_BYTES, cache_rows_min: 0 });
        let stages = Vec::from_iter((0..8).map(|at| model.exact(at).unwrap()));
        let timing = Timing::measure(stages.clone(), model.width());
        (1..9).for_each(|number| *timing.speed.lock() = timing.probe(number));
        for (audits, rows) in [(0, 0), (1, 2_000), (8, 2_000), (16, 250)] {
            let (is_over, done, began) =
                (AtomicBool::new(false), AtomicUsize::new(0), Instant::now());
            let pass = |rows: u32, deadline| {
                let x =
                    model.language().unwrap().input(&Vec::from_iter((0..rows).map(|it| it % 99)));
                stages.iter().fold(x, |x, stage| {
                    let mut cache = stage.begin();
                    cache.set_deadline(deadline);
                    cache.step(&x)
                })
            };
            let audit = || {
                while !is_over.load(Relaxed) {
                    done.fetch_add(pass(rows, None).rows(), Relaxed);
                }
            };
            let write = || {
                while !is_over.load(Relaxed) {
                    drop((timing.machine.blocking_read(), pass(1, Some(Instant::now()))));
                    thread::sleep(Duration::from_millis(4));
                }
            };
            let probe = |_| {
                thread::sleep(Duration::from_millis(100));
                (timing.machine.blocking_write(), timing.probe(3)).1.slowness
            };
            let mut read = thread::scope(|scope| {
                (0..audits).for_each(|_| _ = scope.spawn(audit));
                scope.spawn(write);
                (Vec::from_iter((0..PROBES).map(probe)), is_over.store(true, Relaxed)).0
            });
            read.sort_by(f64::total_cmp);
            let rate = done.into_inner() as f64 / began.elapsed().as_secs_f64();
            let (p50, p90) = (read[PROBES / 2], read[PROBES * 9 / 10]);
            println!("| {audits} of {rows} rows | {p50:.1}, {p90:.1} | {rate:.0} |");
        }
    }
}
