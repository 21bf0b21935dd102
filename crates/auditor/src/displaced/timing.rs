//! How fast this auditor would compute a displaced answer if it were idle. Gateways set every session's floor by that.
//!
//! Invariant: it is the best of timings that are due at fixed times, and no displaced answer is among them.

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use hearthmesh_batching::RIGHT_OF_WAY;
use hearthmesh_model::{ExactStage, Matrix};
use hearthmesh_protocol::displaced::Speed;
use parking_lot::Mutex;
use tokio::{sync::SetOnce, task::spawn_blocking, time::sleep};

use crate::hangs::{Arithmetic, Hangs};

/// The rows from which the time for one of many is learnt.
const MANY_ROWS: usize = 48;
/// Each timing is the least of so many, or of as many as fit in this time.
const TIMINGS: usize = 3;
const TIMING_MAX: Duration = Duration::from_millis(300);
/// The first may have met other nodes' start. So it is repeated after the first of these pauses, which doubles
/// until it is the second.
const PAUSES: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(600));

pub(crate) struct Timing {
    stages: Vec<ExactStage>,
    width: usize,
    speed: Mutex<Speed>,
    /// Nobody asks in a pool that has no canaries.
    asked: SetOnce<()>,
}

impl Timing {
    /// Blocks.
    pub(super) fn measure(stages: Vec<ExactStage>, width: usize) -> Self {
        let speed = Speed { row: f64::MAX, lone_row: f64::MAX, attention: 0.0 }.into();
        let this = Self { stages, width, speed, asked: SetOnce::new() };
        this.measure_again();
        this
    }

    pub(super) fn speed(&self) -> Speed {
        _ = self.asked.set(());
        *self.speed.lock()
    }

    /// Never returns.
    pub(super) async fn keep_timing(self: Arc<Self>, hangs: &Hangs, arithmetic: Arithmetic) {
        self.asked.wait().await;
        let mut pause = PAUSES.0;
        loop {
            sleep(pause).await;
            let this = self.clone();
            _ = spawn_blocking(hangs.watch(arithmetic, move || this.measure_again())).await;
            pause = PAUSES.1.min(2 * pause);
        }
    }

    /// Blocks.
    fn measure_again(&self) {
        let least = |rows| {
            let began = Instant::now();
            let timings =
                (0..TIMINGS).take_while(|count| *count == 0 || began.elapsed() < TIMING_MAX);
            timings.map(|_| self.time(rows)).fold(f64::MAX, f64::min)
        };
        let (lone_row, row) = (least(1), least(MANY_ROWS) / MANY_ROWS as f64);
        let shapes = self.stages.iter().map(ExactStage::architecture);
        let products: usize = shapes.map(|it| 2 * it.layers.len() * it.heads * it.head_size).sum();
        let weights: usize = self.stages.iter().map(ExactStage::weights).sum();
        let speed = &mut *self.speed.lock();
        (speed.lone_row, speed.row) = (speed.lone_row.min(lone_row), speed.row.min(row));
        speed.attention = speed.row * products as f64 / weights.max(1) as f64;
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
