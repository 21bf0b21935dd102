//! The threads that turn the last stage's rows into tokens, away from the thread that serves links.
//!
//! The head's weights are read once for a whole batch, so a row costs far less in company. A row
//! therefore waits a little for others, one thread takes all that waits, and another joins in only
//! for a batch of its own. A very quick head is run by each strand, for all that has come back together.
//!
//! Invariant: a session has at most one row here, so the queue is no longer than there are sessions.

use std::{
    cell::RefCell,
    collections::VecDeque,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use hearthmesh_model::{Matrix, Tensor};
use hearthmesh_text::{Pick, Sampling, Steering};
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::oneshot;

use super::TextModel;
use crate::strands::after_turns;

/// With 262,144 tokens, the logits of so many rows take 32 MiB.
const BATCH_MAX: usize = 32;
/// More rows than this hardly make each cheaper, so these wait for nothing.
const BATCH_ENOUGH: usize = 16;
/// Company saves one pass over the weights at most. So a row waits no longer than so many take.
const WAITED_PASSES: u32 = 8;
/// About what it costs to wake one of these threads, and to be woken by it. A quicker head is run by its caller.
const HAND_OVER: Duration = Duration::from_micros(20);

/// One token to pick.
pub(super) struct Order {
    /// Its last row counts.
    pub output: Tensor,
    pub sampling: Sampling,
    pub steering: Steering,
    /// It waits for company until then at most.
    pub due: Instant,
    /// A grammar may ban the pick, and another is then made from the same logits.
    pub keeps_logits: bool,
}

/// What comes of an [`Order`].
pub(super) struct Picked {
    pub pick: Pick,
    /// Its row for the first stage.
    pub next: Tensor,
    /// Empty unless they were to be kept.
    pub logits: Vec<f32>,
}

type Waiting = (Order, oneshot::Sender<Picked>);

thread_local! {
    /// The rows for a quick head, of the turns that this thread's strand is taking. A strand serves one gateway.
    static OF_STRAND: RefCell<Vec<Waiting>> = RefCell::default();
}

#[derive(Default)]
pub(super) struct Head {
    is_quick: AtomicBool,
    queue: Mutex<Queue>,
    wanted: Condvar,
    /// Each session holds a copy, so that they can be counted.
    pub sessions: Arc<()>,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Waiting>,
    threads_at_work: usize,
    quickest_pass: Option<Duration>,
}

impl Queue {
    /// When a thread should take what waits, unless more comes.
    fn due(&self, sessions: usize, now: Instant) -> Option<Instant> {
        match (self.waiting.len(), self.threads_at_work) {
            (BATCH_ENOUGH.., _) => Some(now),
            (0, _) | (_, 1..) => None,
            (rows, 0) if rows >= sessions => Some(now),
            _ => self.waiting.iter().map(|(order, _)| order.due).min(),
        }
    }
}

impl Head {
    /// Its threads last as long as the process.
    pub(super) fn start(model: &Arc<TextModel>, threads: usize) -> io::Result<Arc<Self>> {
        let head = Arc::new(Self::default());
        for _ in 0..threads {
            let (head, model) = (head.clone(), model.clone());
            thread::Builder::new().name("head".into()).spawn(move || head.work(&model))?;
        }
        Ok(head)
    }

    pub(super) async fn pick(&self, model: &Arc<TextModel>, order: Order) -> Picked {
        self.begin(model, order).await.expect("the head's threads never end")
    }

    fn begin(&self, model: &Arc<TextModel>, mut order: Order) -> oneshot::Receiver<Picked> {
        let (reply, picked) = oneshot::channel();
        if self.is_quick.load(Relaxed) {
            let is_first = OF_STRAND.with_borrow(Vec::is_empty);
            OF_STRAND.with_borrow_mut(|it| it.push((order, reply)));
            if is_first {
                let model = model.clone();
                after_turns(move || pick_all(&model, OF_STRAND.take()));
            }
            return picked;
        }
        let mut queue = self.queue.lock();
        let (sessions, now) = (Arc::strong_count(&self.sessions) - 1, Instant::now());
        let before = queue.due(sessions, now);
        order.due = order.due.min(now + WAITED_PASSES * queue.quickest_pass.unwrap_or_default());
        queue.waiting.push_back((order, reply));
        // Else a thread already sleeps until it is due, or is at work and will see it.
        if queue.due(sessions, now) != before || queue.waiting.len() >= BATCH_ENOUGH {
            self.wanted.notify_one();
        }
        picked
    }

    fn work(&self, model: &TextModel) {
        let mut queue = self.queue.lock();
        loop {
            let now = Instant::now();
            match queue.due(Arc::strong_count(&self.sessions) - 1, now) {
                None => self.wanted.wait(&mut queue),
                Some(due) if due > now => _ = self.wanted.wait_until(&mut queue, due),
                Some(_) => {
                    let rows = queue.waiting.len().min(BATCH_MAX);
                    let batch = queue.waiting.drain(..rows).collect();
                    queue.threads_at_work += 1;
                    if queue.waiting.len() >= BATCH_ENOUGH {
                        self.wanted.notify_one();
                    }
                    MutexGuard::unlocked(&mut queue, || pick_all(model, batch));
                    queue.threads_at_work -= 1;
                    queue.quickest_pass =
                        Some(now.elapsed().min(queue.quickest_pass.unwrap_or(Duration::MAX)));
                    self.is_quick.store(queue.quickest_pass < Some(HAND_OVER), Relaxed);
                }
            }
        }
    }
}

fn pick_all(model: &TextModel, batch: Vec<Waiting>) {
    let mut rows = Matrix::zeros(batch.len(), batch[0].0.output.width());
    for (row, (order, _)) in batch.iter().enumerate() {
        rows.row_mut(row).copy_from_slice(order.output.unpack().row(order.output.rows() - 1));
    }
    let mut logits = model.language().logits(&rows);
    let pick = |(row, (order, _)): (usize, &Waiting)| {
        let kept = if order.keeps_logits { logits.row(row).to_vec() } else { Vec::new() };
        let pick = order.sampling.pick(logits.row_mut(row), &order.steering);
        Picked { next: model.embed(&[pick.token]), pick, logits: kept }
    };
    // All are picked before any is told, so that they reach the first stage as one batch.
    let picked = Vec::from_iter(batch.iter().enumerate().map(pick));
    batch.into_iter().zip(picked).for_each(|((_, reply), picked)| _ = reply.send(picked));
}
