//! The threads that share a kernel's work.
//!
//! A token takes a stage some tens of short *jobs*, and many nodes may share few cores. So the calling
//! thread *leads*: it works on its own job, and waits only for tasks that a *helper* has begun, never for a
//! helper that is asleep or has lost its core. Helpers spin between the jobs of one call, and no longer.

use std::{
    cell::RefCell,
    panic::{self, AssertUnwindSafe},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    thread::{self, Thread},
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex, RwLock};

use super::memory::Buffer;
use crate::{DeviceError, Progress};

/// The longest that a thread spins before it sleeps, which is about what waking it would take.
const SPIN: Duration = Duration::from_micros(50);

/// Each thread's own room for intermediate values.
pub type Scratch = [Buffer; 7];

thread_local!(static SCRATCH: RefCell<Scratch> = RefCell::default());

/// What a job does for each of its numbers.
type Task<'a> = dyn Fn(usize, &mut Scratch) + Sync + 'a;

/// Whether a job is worth waking helpers for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Effort {
    Small,
    Large,
}

impl Effort {
    /// For a job that takes as long as reading so many `bytes`.
    pub fn of(bytes: usize) -> Self {
        if bytes < 128 << 10 { Self::Small } else { Self::Large }
    }
}

/// Some threads. They end when it is dropped.
pub struct Team {
    board: Arc<Board>,
    helpers: Vec<Thread>,
    queue: Mutex<Queue>,
    queue_moved: Condvar,
}

/// Callers lead in the order in which they came.
#[derive(Default)]
struct Queue {
    came: usize,
    left: usize,
}

/// What leaders tell helpers.
#[derive(Default)]
struct Board {
    jobs: RwLock<Vec<Arc<Job>>>,
    /// Rises whenever helpers should look at the jobs again.
    news: AtomicUsize,
    /// Each beyond the first takes a helper's place.
    leaders: AtomicUsize,
    is_closed: AtomicBool,
}

struct Job {
    /// It dangles once all tasks are done.
    task: *const Task<'static>,
    /// Each thread starts on a share of its own, so that it reads memory in order.
    shares: Vec<Share>,
    undone: AtomicUsize,
    has_panicked: AtomicBool,
    leader: Thread,
}

// SAFETY: the task is `Sync`, and the pointer is followed only while the leader keeps it alive.
unsafe impl Send for Job {}
// SAFETY: likewise.
unsafe impl Sync for Job {}

/// Tasks that nobody has begun.
#[repr(align(128))]
struct Share {
    next: AtomicUsize,
    end: usize,
}

impl Team {
    pub fn new(threads: usize) -> Result<Self, DeviceError> {
        let (board, queue, queue_moved) = Default::default();
        let mut team = Self { board, helpers: Vec::new(), queue, queue_moved };
        for rank in 1..threads {
            let (board, builder) =
                (team.board.clone(), thread::Builder::new().name(format!("exact-{rank}")));
            let helper = builder.spawn(move || board.help(rank));
            team.helpers.push(
                helper.map_err(|error| DeviceError::Failed(error.to_string()))?.thread().clone(),
            );
        }
        Ok(team)
    }

    pub fn threads(&self) -> usize {
        self.helpers.len() + 1
    }

    /// Runs `work`, which may call [`Self::for_each`], as soon as fewer callers lead than there are threads.
    pub fn lead<T>(&self, work: impl FnOnce() -> T) -> T {
        let mut queue = self.queue.lock();
        let ticket = queue.came;
        queue.came += 1;
        self.queue_moved.wait_while(&mut queue, |queue| ticket >= queue.left + self.threads());
        drop(queue);

        self.board.leaders.fetch_add(1, SeqCst);
        let result = panic::catch_unwind(AssertUnwindSafe(work));
        if self.board.leaders.fetch_sub(1, SeqCst) > 1 {
            self.wake(self.threads());
        }
        self.queue.lock().left += 1;
        self.queue_moved.notify_all();
        result.unwrap_or_else(|payload| panic::resume_unwind(payload))
    }

    /// Calls `task` with each number below `count`. A thread mostly gets consecutive ones.
    pub fn for_each(&self, count: usize, effort: Effort, task: &Task<'_>) {
        let threads = self.threads().min(count);
        if threads <= 1 || effort == Effort::Small {
            return SCRATCH.with_borrow_mut(|scratch| {
                for index in 0..count {
                    task(index, scratch);
                    Progress::note();
                }
            });
        }
        let share = |rank: usize| Share {
            next: (rank * count / threads).into(),
            end: (rank + 1) * count / threads,
        };
        let job = Arc::new(Job {
            // SAFETY: this changes only the lifetime, and all tasks are done before this function returns.
            task: unsafe { std::mem::transmute::<&Task<'_>, &Task<'static>>(task) },
            shares: (0..threads).map(share).collect(),
            undone: count.into(),
            has_panicked: false.into(),
            leader: thread::current(),
        });
        self.board.jobs.write().push(job.clone());
        self.wake(threads);
        job.work(0);
        self.board.jobs.write().retain(|other| !Arc::ptr_eq(other, &job));
        wait_until(|| job.undone.load(SeqCst) == 0, || true, std::hint::spin_loop);
        assert!(!job.has_panicked.load(SeqCst), "a task panicked");
    }

    /// Has helpers look at the board, so that so many `threads` work in all.
    fn wake(&self, threads: usize) {
        self.board.news.fetch_add(1, SeqCst);
        let resting = self.board.leaders.load(SeqCst).saturating_sub(1);
        self.helpers.iter().skip(resting).take(threads - 1).for_each(Thread::unpark);
    }
}

impl Drop for Team {
    fn drop(&mut self) {
        self.board.is_closed.store(true, SeqCst);
        self.wake(self.threads());
    }
}

impl Board {
    /// A helper's whole life. Ranks start at 1.
    fn help(&self, rank: usize) {
        let is_needed = || (1..=rank).contains(&self.leaders.load(SeqCst));
        loop {
            let seen = self.news.load(SeqCst);
            if self.is_closed.load(SeqCst) {
                return;
            }
            let open = self.jobs.read().iter().find(|job| job.is_open()).cloned();
            match open {
                Some(job) if is_needed() => job.work(rank),
                // Another node of this machine may have work for this core.
                _ => wait_until(|| self.news.load(SeqCst) != seen, is_needed, thread::yield_now),
            }
        }
    }
}

impl Job {
    fn is_open(&self) -> bool {
        self.shares.iter().any(|share| share.next.load(SeqCst) < share.end)
    }

    /// Does the tasks of one thread's own share, and then what is left of the others'.
    fn work(&self, rank: usize) {
        let mut done = 0;
        for share in self.shares.iter().cycle().skip(rank).take(self.shares.len()) {
            while let index = share.next.fetch_add(1, SeqCst)
                && index < share.end
            {
                // SAFETY: this task is not counted as done, so the leader has not returned.
                let task = unsafe { &*self.task };
                let call = || SCRATCH.with_borrow_mut(|scratch| task(index, scratch));
                if panic::catch_unwind(AssertUnwindSafe(call)).is_err() {
                    self.has_panicked.store(true, SeqCst);
                }
                Progress::note();
                done += 1;
            }
        }
        if done > 0 && self.undone.fetch_sub(done, SeqCst) == done && rank > 0 {
            self.leader.unpark();
        }
    }
}

/// Repeats `pause` for a moment if `may_spin`, and then sleeps. Whoever makes `is_over` true has to unpark this thread.
fn wait_until(is_over: impl Fn() -> bool, may_spin: impl Fn() -> bool, pause: fn()) {
    let start = Instant::now();
    while !is_over() {
        if may_spin() && start.elapsed() < SPIN {
            pause();
        } else {
            thread::park();
        }
    }
}
