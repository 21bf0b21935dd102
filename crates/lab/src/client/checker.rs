//! Keeps the requests that have ended, and checks every answer of the stand-in against the reference,
//! on time that the pool has no use for.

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
use rayon::prelude::*;

use crate::{
    inputs::answer_error,
    machines,
    progress::Progress,
    record::{Answer, Exchange},
    scenario::Scenario,
};

/// Beyond this much waiting, answers are checked at the usual priority, whatever that does to the latencies.
const BACKLOG_BYTES: usize = 8 << 30;
const LOWEST_PRIORITY: i32 = 19;

/// A request that has ended, with the values that went into the stand-in and came out.
pub(super) type Ending = (Exchange, Option<[Bytes; 2]>);

/// All requests so far, some of whose answers have yet to be checked.
pub struct Checker {
    bench: Arc<Bench>,
    queue: (Sender<Ending>, Receiver<Ending>),
    /// For what comes while over so many bytes wait.
    urgent: (Sender<Ending>, usize),
    threads: Vec<thread::JoinHandle<Vec<Exchange>>>,
}

struct Bench {
    scenario: Arc<Scenario>,
    model: Model,
    backlog_bytes: AtomicUsize,
}

impl Checker {
    pub(super) fn start(scenario: Arc<Scenario>, model: Model) -> Self {
        Self::with_backlog(scenario, model, BACKLOG_BYTES)
    }

    fn with_backlog(scenario: Arc<Scenario>, model: Model, most_bytes: usize) -> Self {
        let bench = Arc::new(Bench { scenario, model, backlog_bytes: AtomicUsize::new(0) });
        let [queue, urgent] = [(); 2].map(|()| crossbeam_channel::unbounded());
        let start = |waiting: &Receiver<Ending>, priority: Option<i32>| {
            let (bench, waiting) = (bench.clone(), waiting.clone());
            thread::spawn(move || {
                let own = Some(rustix::thread::gettid());
                priority.map(|it| rustix::process::setpriority_process(own, it));
                waiting.into_iter().map(|ending| bench.check(ending)).collect()
            })
        };
        // Two threads of one core slow each other, whatever their priorities.
        let cores = rayon::current_num_threads();
        let idle = (0..cores.div_ceil(4)).map(|_| start(&queue.1, Some(LOWEST_PRIORITY)));
        let threads = idle.chain((0..cores).map(|_| start(&urgent.1, None))).collect();
        Self { threads, bench, queue, urgent: (urgent.0, most_bytes) }
    }

    /// Never waits. Requests hold their seats until they are taken here, and the next would find none.
    pub(super) fn submit(&self, ending: Ending) {
        let is_urgent = self.bench.backlog_bytes.fetch_add(size(&ending), Relaxed) >= self.urgent.1;
        let queue = if is_urgent { &self.urgent.0 } else { &self.queue.0 };
        queue.send(ending).expect("the checker's threads hold receivers");
    }

    /// Checks what is left with all cores. Gives the requests in the order in which they were due.
    pub fn finish(self) -> Vec<Exchange> {
        let (sender, waiting) = self.queue;
        drop((sender, self.urgent));
        let progress = Progress::new("Checking answers", waiting.len() as u64);
        let left = waiting.into_iter().par_bridge().inspect(|_| progress.advance(1));
        let mut all: Vec<_> = left.map(|ending| self.bench.check(ending)).collect();
        all.extend(
            self.threads.into_iter().flat_map(|it| it.join().expect("a panic ends the process")),
        );
        all.sort_by(|a, b| a.due_s.total_cmp(&b.due_s));
        all
    }
}

fn size((_, values): &Ending) -> usize {
    values.iter().flatten().map(Bytes::len).sum()
}

impl Bench {
    fn check(&self, mut ending: Ending) -> Exchange {
        self.backlog_bytes.fetch_sub(size(&ending), Relaxed);
        if let (Ok(answer), Some(values)) = (&mut ending.0.outcome, ending.1) {
            answer.right = Some(self.is_right(answer, values));
        }
        ending.0
    }

    fn is_right(&self, answer: &Answer, values: [Bytes; 2]) -> bool {
        let [Ok(x), Ok(y)] = values.map(|it| Tensor::new(Element::F32, self.model.width(), it))
        else {
            return false;
        };
        if answer.exact || x.unpack().has_tiny_row() {
            let right =
                (0..self.model.stages()).fold(x.unpack(), |x, at| self.model.reference(at, &x));
            return Tensor::round(&right, Element::F32).bytes() == y.bytes();
        }
        let classes = machines::noisiest_classes(&self.scenario, &answer.route);
        answer_error(&self.model, &classes, &x.unpack(), &y.unpack()) <= 1.0
    }
}

#[cfg(test)]
mod tests {
    use rustix::time::{ClockId, clock_gettime};

    use super::*;

    #[test]
    fn a_full_backlog_costs_whoever_collects_the_answers_no_time() {
        let (model, scenario) = (Model::generate(1, 256), Arc::new(Scenario::default()));
        let rows = Tensor::round(&model.known_input(), Element::F32).bytes().clone();
        let checker = Checker::with_backlog(scenario, model, 0);
        let ending = || {
            let exchange = Exchange {
                due_s: 0.0,
                sent_s: 0.0,
                done_s: 0.0,
                gateway: 0,
                user: 0,
                input: 0,
                rows: 0,
                refusals: Vec::new(),
                outcome: Ok(Answer::default()),
            };
            (exchange, Some([rows.clone(), rows.clone()]))
        };
        let spent_ns = |clock| {
            Some(clock_gettime(clock)).map_or(0, |it| it.tv_sec * 1_000_000_000 + it.tv_nsec)
        };
        let clocks = [ClockId::ThreadCPUTime, ClockId::ProcessCPUTime];
        let before = clocks.map(spent_ns);
        (0..100).for_each(|_| checker.submit(ending()));
        let own = spent_ns(clocks[0]) - before[0];
        let all = checker.finish();
        assert!(
            all.len() == 100
                && all.iter().all(|it| it.outcome.as_ref().unwrap().right == Some(false))
        );
        assert!(10 * own < spent_ns(clocks[1]) - before[1]);
    }
}
