//! The threads that turn the last stage's rows into tokens, away from the thread that serves links.
//!
//! The head's weights are read once for a whole batch, so a row costs far less in company. One
//! thread therefore takes all that waits, and another joins in only for a batch of its own.
//!
//! Invariant: a session has at most one row here, so the queue is no longer than there are sessions.

use std::{collections::VecDeque, io, sync::Arc, thread};

use hearthmesh_model::{
    Matrix, Tensor,
    text::{Pick, Sampling},
};
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::oneshot;

use super::TextModel;

/// With 262,144 tokens, the logits of so many rows take 32 MiB.
const BATCH_MAX: usize = 32;
/// Fewer rows than this wait for a thread that is already at work.
const BATCH_WORTH_A_THREAD: usize = 8;

/// One token to pick.
pub(super) struct Order {
    /// Its last row counts.
    pub output: Tensor,
    pub sampling: Sampling,
    pub place: usize,
    pub may_end: bool,
}

type Waiting = (Order, oneshot::Sender<(Pick, Tensor)>);

#[derive(Default)]
pub(super) struct Head {
    queue: Mutex<Queue>,
    wanted: Condvar,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<Waiting>,
    threads_at_work: usize,
}

impl Queue {
    fn wants_a_thread(&self) -> bool {
        self.waiting.len() >= if self.threads_at_work == 0 { 1 } else { BATCH_WORTH_A_THREAD }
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

    /// The token, and its row for the first stage.
    pub(super) async fn pick(&self, order: Order) -> (Pick, Tensor) {
        let (reply, picked) = oneshot::channel();
        {
            let mut queue = self.queue.lock();
            queue.waiting.push_back((order, reply));
            if queue.wants_a_thread() {
                self.wanted.notify_one();
            }
        }
        picked.await.expect("the head's threads never end")
    }

    fn work(&self, model: &TextModel) {
        let mut queue = self.queue.lock();
        loop {
            self.wanted.wait_while(&mut queue, |queue| !queue.wants_a_thread());
            let rows = queue.waiting.len().min(BATCH_MAX);
            let batch = queue.waiting.drain(..rows).collect();
            queue.threads_at_work += 1;
            if queue.wants_a_thread() {
                self.wanted.notify_one();
            }
            MutexGuard::unlocked(&mut queue, || pick_all(model, batch));
            queue.threads_at_work -= 1;
        }
    }
}

fn pick_all(model: &TextModel, batch: Vec<Waiting>) {
    let mut rows = Matrix::zeros(batch.len(), batch[0].0.output.width());
    for (row, (order, _)) in batch.iter().enumerate() {
        rows.row_mut(row).copy_from_slice(order.output.unpack().row(order.output.rows() - 1));
    }
    let mut logits = model.language().logits(&rows);
    for (row, (order, reply)) in batch.into_iter().enumerate() {
        let banned = if order.may_end { &[] } else { model.text.ends() };
        let pick = order.sampling.pick(logits.row_mut(row), order.place, banned);
        let next = model.embed(&[pick.token]);
        _ = reply.send((pick, next));
    }
}
