//! Checks every answer of the stand-in against the reference, on time that the pool has no use for.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
};

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};
use hearthmesh_model::{Element, Model, Tensor};
use hearthmesh_protocol::Name;
use rayon::prelude::*;

use crate::{cast, inputs::answer_error, progress::Progress, scenario::Scenario};

/// Beyond this much waiting, answers are checked at once, whatever that does to the latencies.
const BACKLOG_BYTES: usize = 8 << 30;
const LOWEST_PRIORITY: i32 = 19;

/// One answer to check.
pub struct Sample {
    /// The request's place in the record.
    pub place: usize,
    pub x: Bytes,
    pub y: Bytes,
    pub route: Vec<Name>,
    pub exact: bool,
}

pub struct Checker {
    bench: Arc<Bench>,
    samples: Sender<Sample>,
    waiting: Receiver<Sample>,
    threads: Vec<thread::JoinHandle<Vec<usize>>>,
}

struct Bench {
    scenario: Arc<Scenario>,
    model: Model,
    backlog_bytes: AtomicUsize,
}

impl Checker {
    pub fn start(scenario: Arc<Scenario>, model: Model) -> Self {
        let bench = Arc::new(Bench { scenario, model, backlog_bytes: AtomicUsize::new(0) });
        let (samples, waiting) = crossbeam_channel::unbounded::<Sample>();
        // Two threads of one core slow each other, whatever their priorities.
        let threads = (0..rayon::current_num_threads().div_ceil(4)).map(|_| {
            let (bench, waiting) = (bench.clone(), waiting.clone());
            thread::spawn(move || {
                let own = Some(rustix::thread::gettid());
                rustix::process::setpriority_process(own, LOWEST_PRIORITY).ok();
                waiting.into_iter().filter_map(|sample| bench.check(&sample)).collect()
            })
        });
        Self { threads: threads.collect(), bench, samples, waiting }
    }

    /// Gives the place of a right answer, if it had to be checked here and now.
    pub fn submit(&self, sample: Sample) -> Option<usize> {
        if self.bench.backlog_bytes.fetch_add(sample.bytes(), Relaxed) > BACKLOG_BYTES {
            return self.bench.check(&sample);
        }
        self.samples.send(sample).expect("the checker holds a receiver");
        None
    }

    /// Checks what is left with all cores, and gives the places of the other right answers.
    pub fn finish(self) -> Vec<usize> {
        drop(self.samples);
        let progress = Progress::new("Checking answers", self.waiting.len() as u64);
        let left = self.waiting.into_iter().par_bridge().inspect(|_| progress.advance(1));
        let mut right: Vec<_> = left.filter_map(|sample| self.bench.check(&sample)).collect();
        right.extend(self.threads.into_iter().flat_map(|it| it.join().unwrap_or_default()));
        right
    }
}

impl Sample {
    fn bytes(&self) -> usize {
        self.x.len() + self.y.len()
    }
}

impl Bench {
    /// The sample's place, if it is right.
    fn check(&self, sample: &Sample) -> Option<usize> {
        self.backlog_bytes.fetch_sub(sample.bytes(), Relaxed);
        let matrix = |values: &Bytes| {
            Tensor::new(Element::F32, self.model.width(), values.clone()).map(|it| it.unpack()).ok()
        };
        let classes: Vec<_> =
            sample.route.iter().map(|it| cast::class_of(&self.scenario, *it)).collect();
        let (x, y) = (matrix(&sample.x)?, matrix(&sample.y)?);
        if sample.exact {
            let stages = 0..self.model.stages();
            let right = stages.fold(x, |x, at| self.model.block(at).reference(&x));
            let is_same = *Tensor::round(&right, Element::F32).bytes() == sample.y;
            return is_same.then_some(sample.place);
        }
        (answer_error(&self.model, &classes, &x, &y) <= 1.0).then_some(sample.place)
    }
}
