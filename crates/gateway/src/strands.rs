//! Runs the sessions of one pipeline one after another, and different pipelines' on all threads.
//!
//! A pipeline's steps come back in batches. As tasks of the runtime, their sessions would wake a thread each, check
//! the same signatures side by side, and then queue at the same link to write one step each. A *strand* is one task
//! that polls them in turn, so the signatures are checked once, and the next steps leave in one write.
//!
//! Invariants:
//! - A strand holds a message back for at most [`TURNS_MAX`] polls, and never while it is idle.
//! - Sessions that wake together keep their order until one has to wait. So a canary keeps its place in a convoy.

use std::{
    cell::RefCell,
    hash::{BuildHasher, RandomState},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use async_task::Runnable;
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use hearthmesh_protocol::CONVOY_MAX;
use hearthmesh_transport::{Cork, Link, LinkError};
use tokio::{
    sync::{
        mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
        oneshot,
    },
    task::{coop::unconstrained, yield_now},
};

/// Far more than threads, so that no strand has much of the work.
const STRANDS: usize = 256;
/// A few milliseconds of work, after which the runtime's other tasks have their turn.
const TURNS_MAX: usize = CONVOY_MAX;

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct Strands {
    queues: Arc<[UnboundedSender<Runnable>]>,
    /// Keyed, since volunteers choose their keys.
    hasher: RandomState,
}

/// Where one task is queued when it wakes.
struct Place {
    strands: Strands,
    index: AtomicUsize,
}

tokio::task_local! {
    static PLACE: Arc<Place>;
    /// On the links to which the strand's present turns have sent.
    static CORKS: RefCell<Vec<Cork>>;
    /// What is to be done once those turns are over.
    static AFTERWARDS: RefCell<Vec<Box<dyn FnOnce() + Send>>>;
}

impl Strands {
    /// Starts them on the present runtime.
    pub fn start() -> Self {
        let start_one = |_| {
            let (queue, woken) = unbounded_channel();
            tokio::spawn(run(woken));
            queue
        };
        Self { queues: (0..STRANDS).map(start_one).collect(), hasher: RandomState::new() }
    }

    /// Runs `work` to its end, whether or not its outcome is awaited.
    pub fn spawn<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (done, outcome) = oneshot::channel();
        let index = rand::random_range(0..STRANDS).into();
        let place = Arc::new(Place { strands: self.clone(), index });
        let work = PLACE.scope(place.clone(), async move { _ = done.send(work.await) });
        let (runnable, task) = async_task::spawn(work, move |runnable| {
            // This fails only as the runtime ends, and whoever woke the task may hold a lock that dropping it takes.
            let queue = &place.strands.queues[place.index.load(Relaxed)];
            _ = queue.send(runnable).map_err(std::mem::forget);
        });
        runnable.schedule();
        task.detach();
        outcome
    }
}

/// Sends a step on the `link` to its first stage, together with others. A caller that runs on a strand goes on
/// on that of this link.
pub(crate) fn send_step(link: &Link, step: Bytes) -> Result<(), LinkError> {
    let move_here = |it: &Arc<Place>| {
        it.index.store(it.strands.hasher.hash_one(link.peer()) as usize % STRANDS, Relaxed);
    };
    if PLACE.try_with(move_here).is_err() {
        return link.send_in_company(step);
    }
    CORKS.with(|corks| corks.borrow_mut().push(link.clone().cork()));
    link.send(step)
}

/// Does `work` once the other sessions that are ready on the caller's strand have had their turns. Elsewhere, now.
pub(crate) fn after_turns(work: impl FnOnce() + Send + 'static) {
    match AFTERWARDS.try_with(|_| ()) {
        Ok(()) => AFTERWARDS.with(|it| it.borrow_mut().push(Box::new(work))),
        Err(_) => work(),
    }
}

async fn run(mut woken: UnboundedReceiver<Runnable>) {
    let mut turns = Vec::new();
    while woken.recv_many(&mut turns, TURNS_MAX).await > 0 {
        let is_long = turns.len() > 1;
        let take_turns = || {
            CORKS.sync_scope(RefCell::default(), || turns.drain(..).for_each(|it| _ = it.run()));
            AFTERWARDS.with(RefCell::take)
        };
        // The runtime's budget for one task would put off whichever session spends the last of it, and a canary spends more.
        let afterwards =
            unconstrained(async { AFTERWARDS.sync_scope(RefCell::default(), take_turns) });
        afterwards.await.into_iter().for_each(|work| work());
        // To yield wakes another thread, which a stream that is alone would have to wait for.
        if is_long && !woken.is_empty() {
            yield_now().await;
        }
    }
}

/// Something that runs to its end by itself.
pub(super) type Work = BoxFuture<'static, ()>;

/// Does `work` up to its first wait here and now, and the rest in a task of its own.
pub(super) fn start_now(mut work: Work) {
    if (&mut work).now_or_never().is_none() {
        tokio::spawn(work);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_session_that_does_more_without_waiting_keeps_its_place_and_its_company() {
        let (strands, done) = (Strands::start(), Arc::new(parking_lot::Mutex::new(Vec::new())));
        let (wakers, all): (Vec<_>, Vec<_>) = (0..TURNS_MAX)
            .map(|place| {
                let ((wake, woken), done) = (oneshot::channel(), done.clone());
                let ended = strands.spawn(async move {
                    PLACE.with(|it| it.index.store(0, Relaxed));
                    woken.await.unwrap();
                    for _ in 0..if place % 5 == 0 { 20 } else { 1 } {
                        tokio::task::coop::consume_budget().await;
                    }
                    done.lock().push(place);
                    let (tell, company) = oneshot::channel();
                    after_turns(move || _ = tell.send(done.lock().len()));
                    company.await.unwrap()
                });
                (wake, ended)
            })
            .unzip();
        // Until every strand has polled its sessions once.
        for _ in 0..STRANDS {
            yield_now().await;
        }
        wakers.into_iter().for_each(|it| it.send(()).unwrap());
        assert!(join_all(all).await.into_iter().all(|company| company == Ok(TURNS_MAX)));
        assert_eq!(*done.lock(), Vec::from_iter(0..TURNS_MAX));
    }

    /// Far more is ready at once than one of the runtime's tasks may do in a turn.
    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn all_work_ends_though_it_changes_strands_and_nobody_awaits_half_of_it() {
        let (strands, steps) = (Strands::start(), Arc::new(AtomicUsize::new(0)));
        let (alive, mut all_ended) = unbounded_channel::<()>();
        let start = |number: usize| {
            let (steps, alive) = (steps.clone(), alive.clone());
            strands.spawn(async move {
                for step in 0..300 {
                    PLACE.with(|it| it.index.store(step % 3, Relaxed));
                    yield_now().await;
                    steps.fetch_add(1, Relaxed);
                }
                drop(alive);
                number
            })
        };
        let awaited = Vec::from_iter((0..200).map(start)).into_iter().step_by(2);
        assert!(join_all(awaited).await.into_iter().flatten().eq((0..200).step_by(2)));
        drop(alive);
        all_ended.recv().await;
        assert_eq!(steps.load(Relaxed), 200 * 300);
    }
}
