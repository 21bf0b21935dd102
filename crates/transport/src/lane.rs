//! Shares a thread between work that anyone can cause and the work that a node is there for.
//!
//! The runtime runs its tasks in the order in which they woke. So whoever holds 4,000 connections
//! can put 4,000 tasks ahead of each message from the ledger, and a lease runs out. A *lane* runs
//! any number of tasks inside one of the runtime's, and counts the time that they take. Time is
//! counted, not requests, so it does not matter how a client makes itself expensive.
//!
//! Invariants:
//! - Each time the runtime goes round its other tasks, a lane runs for its slice, on average. With
//!   nothing else to do, it runs all the time.
//! - Within a lane, the *parties* that have work get equal time (deficit round robin), and one
//!   party's tasks run in the order in which they woke.
//! - A task is queued at most once, so a lane holds no more than there are connections.
//! - A party with many tasks can wait for as long as others keep coming, unless its lane [passes them on](Lane::passing_on).
//!
//! A task may wait long for its turn, so it must not hold a lock that other parties need.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use async_task::Runnable;
use rustc_hash::FxHashMap;
use tokio::{
    runtime::Handle,
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    task::{coop::has_budget_remaining, yield_now},
};

/// What a party may use before the next has its turn.
const QUANTUM_US: i64 = 200;
/// A poll that seems to take longer was most likely interrupted, which is not its party's doing.
const CHARGE_MAX: Duration = Duration::from_millis(20);
/// Overdue tasks are looked for so many times in the longest wait.
const SWEEPS: u32 = 32;

/// Whom a task works for: a user, or an address.
pub type Party = u64;

/// A share of the runtime's threads. Cheap to clone.
#[derive(Clone)]
pub struct Lane(Arc<[UnboundedSender<(Party, Runnable)>]>);

impl Lane {
    /// Starts a lane on the present runtime. It ends when it is dropped and its tasks have ended.
    pub fn new(slice: Duration) -> Self {
        Self::start(slice, None)
    }

    /// The same, but a task that has waited `after` so long gets that turn in the `other` lane instead.
    pub fn passing_on(slice: Duration, after: Duration, other: Self) -> Self {
        Self::start(slice, Some((after, other)))
    }

    fn start(slice: Duration, overflow: Option<(Duration, Self)>) -> Self {
        let one_thread = |_| {
            let (queue, woken) = unbounded_channel();
            tokio::spawn(run(woken, slice.as_micros() as i64, overflow.clone()));
            queue
        };
        Self((0..Handle::current().metrics().num_workers()).map(one_thread).collect())
    }

    /// Queues a task that has woken, and that works for `party`.
    pub(crate) fn push(&self, party: Party, task: Runnable) {
        // This fails only as the runtime ends. To drop the task then could deadlock: whoever woke
        // it may hold a lock that its connection takes when dropped.
        _ = self.0[party as usize % self.0.len()].send((party, task)).map_err(std::mem::forget);
    }
}

async fn run(
    mut woken: UnboundedReceiver<(Party, Runnable)>,
    slice_us: i64,
    overflow: Option<(Duration, Lane)>,
) {
    let (mut turns, mut credit_us, mut swept) = (Turns::new(), slice_us, Instant::now());
    loop {
        while credit_us <= 0 || !has_budget_remaining() {
            yield_now().await;
            credit_us = slice_us.min(credit_us + slice_us);
        }
        let now = Instant::now();
        while let Ok((party, task)) = woken.try_recv() {
            turns.push(party, (now, task));
        }
        if let Some((after, other)) = overflow.as_ref().filter(|it| now > swept + it.0 / SWEEPS) {
            swept = now;
            for (party, Account { ready, .. }) in &mut turns.accounts {
                while let Some((_, task)) = ready.pop_front_if(|(woke, _)| now > *woke + *after) {
                    other.push(*party, task);
                }
            }
        }
        match turns.serve_next(|(_, task)| timed(task)) {
            Some(took_us) => credit_us -= took_us,
            None => match woken.recv().await {
                Some((party, task)) => turns.push(party, (Instant::now(), task)),
                None => return,
            },
        }
    }
}

fn timed(task: Runnable) -> i64 {
    let began = Instant::now();
    task.run();
    1 + began.elapsed().min(CHARGE_MAX).as_micros() as i64
}

/// The parties that have work or debts, in the order of their turns.
struct Turns<T> {
    order: VecDeque<Party>,
    accounts: FxHashMap<Party, Account<T>>,
}

struct Account<T> {
    credit_us: i64,
    ready: VecDeque<T>,
}

impl<T> Turns<T> {
    fn new() -> Self {
        Self { order: VecDeque::new(), accounts: FxHashMap::default() }
    }

    fn push(&mut self, party: Party, task: T) {
        let account = self.accounts.entry(party).or_insert_with(|| {
            self.order.push_back(party);
            Account { credit_us: QUANTUM_US, ready: VecDeque::new() }
        });
        account.ready.push_back(task);
    }

    /// Runs the task whose turn it is, and gives what `run` says that it took.
    fn serve_next(&mut self, run: impl FnOnce(T) -> i64) -> Option<i64> {
        loop {
            let party = *self.order.front()?;
            let account = self.accounts.get_mut(&party)?;
            if account.credit_us <= 0 {
                account.credit_us += QUANTUM_US;
                self.order.rotate_left(1);
            } else if let Some(task) = account.ready.pop_front() {
                let took_us = run(task);
                account.credit_us -= took_us;
                return Some(took_us);
            } else {
                self.order.pop_front();
                self.accounts.remove(&party);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[test]
    fn parties_get_equal_time_however_many_and_however_dear_their_tasks() {
        let (mut turns, mut spent_us) = (Turns::new(), [0; 3]);
        for (party, (tasks, cost_us)) in [(4_000, 5_000), (4_000, 10), (1, 50)].iter().enumerate() {
            (0..*tasks).for_each(|_| turns.push(party as Party, (party, *cost_us)));
        }
        while spent_us[0] < 1_000_000 {
            let mut ran = (0, 0);
            turns.serve_next(|task| (ran = task, task.1).1);
            spent_us[ran.0] += ran.1;
            turns.push(ran.0 as Party, ran);
        }
        assert!(spent_us.iter().all(|us| us.abs_diff(1_000_000) < 10_000), "{spent_us:?}");
    }

    #[tokio::test]
    async fn a_crowd_of_tasks_does_not_get_ahead_of_the_runtimes_own() {
        const CROWD: usize = 2_000;
        let (lane, begun) = (Lane::new(Duration::from_micros(800)), Arc::new(AtomicUsize::new(0)));
        for party in 0..CROWD {
            let begun = begun.clone();
            let work = async move {
                std::thread::sleep(Duration::from_micros(50));
                begun.fetch_add(1, Relaxed);
            };
            let lane = lane.clone();
            let (runnable, task) = async_task::spawn(work, move |it| lane.push(party as Party, it));
            runnable.schedule();
            task.detach();
        }
        let link = async move {
            let mut before = 0;
            while before < CROWD {
                yield_now().await;
                let now = begun.load(Relaxed);
                assert!(now - std::mem::replace(&mut before, now) <= 2 * 16);
            }
        };
        tokio::spawn(link).await.unwrap();
    }

    /// With equal turns and no more, the others would have some 30,000 before the last of those.
    #[tokio::test]
    async fn a_partys_long_line_is_passed_on_though_a_hundred_others_never_rest() {
        let ms = Duration::from_millis(1);
        let lane = Lane::passing_on(2 * ms, 100 * ms, Lane::new(8 * ms));
        let spawn = |party: Party, turns: usize, had: Arc<AtomicUsize>| {
            let lane = lane.clone();
            let work = async move {
                for _ in 0..turns {
                    std::thread::sleep(ms / 5);
                    had.fetch_add(1, Relaxed);
                    yield_now().await;
                }
            };
            let (runnable, task) = async_task::spawn(work, move |it| lane.push(party, it));
            runnable.schedule();
            task
        };
        let had = Arc::new(AtomicUsize::new(0));
        let _others = Vec::from_iter((1..=100).map(|party| spawn(party, usize::MAX, had.clone())));
        futures::future::join_all((0..300).map(|_| spawn(0, 1, Arc::default()))).await;
        assert!(had.load(Relaxed) < 10_000, "{had:?}");
    }
}
