//! The compute thread: runs steps in batches, signs each batch and passes it on.
//!
//! Invariants:
//! - Nothing is signed for an input that the stage before did not sign for.
//! - A step can be opened before its signed hop has left.
//! - A session's steps are run, and leave, in order. After one fails, none is.
//! - Jobs hold their share of the backlog until they are passed on, so waiting for a dial cannot
//!   pile up outputs either.

mod company;
mod only_steps;
mod onward;
mod waiting;

use std::{
    cell::Cell,
    io,
    sync::{Arc, Weak, atomic::Ordering::Relaxed, mpsc},
    time::{Duration, Instant},
};

use hearthmesh_audit::Dither;
use hearthmesh_engine::{Backend, BackendError, Computed, Step};
use hearthmesh_model::{Class, Tensor};
use hearthmesh_protocol::{
    GUESSES_MAX, Hop, MacTicket, Pool, Stage, Ticket,
    message::{Failure, Job},
};
use itertools::Itertools;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore},
};

pub use self::company::Traveller;
use self::{
    company::{Company, WAIT_SHARE},
    only_steps::OnlySteps,
    onward::Concluded,
    waiting::{Kind, Waiting},
};
use super::{
    Arrival, Node,
    segments::{Found, KeptStep, Times},
    sessions::Session,
};

/// The backlog is counted in these.
const UNIT_BYTES: usize = 1 << 10;
/// What a job takes beside its input.
const TICKET_AND_HOPS_UNITS: usize = 2;
/// The backlog holds this many inputs of the largest size.
const BACKLOG_INPUTS: usize = 64;
/// Arithmetic gives way to pings and openings, to the machine's owner, and to any trusted node on
/// the same machine, which would otherwise lose its lease just when the pool is busiest.
pub const NICENESS: i32 = 5;
/// A batch always has room for so many tokens. Fewer cost nearly as much, since the weights are read once.
const BATCH_TOKENS_MIN: usize = 12;
/// More make a trip so much longer on home lines that gateways take the pool for full. See journal/convoys.md.
const QUICK_TOKENS_MAX: usize = 32;

/// The most that may wait for the backend, and again for each link.
pub fn backlog_bytes(pool: &Pool) -> usize {
    (BACKLOG_INPUTS * pool.max_message_bytes(1)).min(1 << 30)
}

/// The way to the compute thread, which ends when this is dropped.
pub struct Queue {
    work: mpsc::Sender<Vec<Work>>,
    /// What the compute thread has not been told of yet.
    gathered: Arc<Mutex<Vec<Work>>>,
    runtime: Handle,
    backlog: Arc<Semaphore>,
}

enum Work {
    Step(Task),
    Free(Arc<Session>),
}

struct Task {
    arrival: Box<Arrival>,
    session: Arc<Session>,
    /// Whether the input is the one that was signed for.
    is_vouched_for: bool,
    /// Taken by whatever has it wait for a dial.
    backlog: Cell<Option<OwnedSemaphorePermit>>,
}

/// The steps that backends are computing, by their sessions' numbers.
type Begun = FxHashMap<u64, Task>;

/// A step, and what the backend made of it unless its input was not finite.
type Ended = (Task, Option<Computed>);

impl Task {
    fn ticket(&self) -> &Ticket {
        &self.arrival.job.ticket.ticket
    }

    /// Whether it is one token's row and its guesses, for which a user is waiting in mid-stream.
    fn is_token(&self) -> bool {
        self.ticket().position > 0 && self.arrival.job.input.rows() <= 1 + GUESSES_MAX
    }

    /// Whether it is the first of its attempt.
    fn is_first(&self) -> bool {
        self.ticket().position == self.session.reused
    }

    fn is_finite(&self) -> bool {
        self.arrival.job.input.is_finite()
    }

    fn step(&self) -> Step {
        Step {
            dither: Dither::seed_after(self.session.dither, self.ticket().rewinds.0.len()),
            session: if self.ticket().is_only_step { Step::ALONE } else { self.session.number },
            position: self.ticket().rewinds.position(self.ticket().position as usize),
            input: self.arrival.job.input.clone(),
        }
    }
}

/// The other end of a [`Queue`].
pub struct Inbox(mpsc::Receiver<Vec<Work>>);

impl Inbox {
    /// Starts the compute thread.
    pub fn serve(self, node: Weak<Node>) -> io::Result<()> {
        let runtime = Handle::current();
        let serve = move || {
            hearthmesh_system::give_way(NICENESS);
            let (mut waiting, mut begun) = (Waiting::default(), Begun::default());
            let (mut only_steps, mut batching) = (OnlySteps::default(), Batching::default());
            loop {
                let is_idle =
                    waiting.is_empty() && begun.is_empty() && only_steps.oldest().is_none();
                let first = match batching.held_until {
                    _ if !is_idle => None,
                    Some(until) => self.0.recv_timeout(until - Instant::now()).ok(),
                    None => self.0.recv().ok(),
                };
                let Some(node) = node.upgrade() else { return };
                let mut worker = Worker { node, runtime: &runtime, batching: &mut batching };
                for work in first.into_iter().chain(self.0.try_iter()).flatten() {
                    match work {
                        Work::Step(task) if task.ticket().is_only_step => {
                            only_steps.push(task.arrival.at, task);
                        }
                        Work::Step(task) => worker.take(task, &mut waiting),
                        Work::Free(session) => worker.free(&session),
                    }
                }
                worker.serve_one_of(&mut only_steps);
                worker.review_held(&mut waiting);
                waiting.retain(|task| !task.session.is_closed());
                let new = waiting.pop_next(worker.tokens_max(), begun.keys().copied().collect());
                worker.serve_sessions(new, &mut begun);
            }
        };
        std::thread::Builder::new().name("compute".into()).spawn(serve).map(drop)
    }
}

impl Queue {
    pub fn new(pool: &Pool) -> (Self, Inbox) {
        let backlog = Arc::new(Semaphore::new(backlog_bytes(pool) / UNIT_BYTES));
        let (work, inbox) = mpsc::channel();
        (Self { work, gathered: Arc::default(), runtime: Handle::current(), backlog }, Inbox(inbox))
    }

    /// Gives the `arrival` back if the backlog is full.
    pub fn push(
        &self,
        arrival: Box<Arrival>,
        session: Arc<Session>,
        is_vouched_for: bool,
    ) -> Result<(), Box<Arrival>> {
        let units = TICKET_AND_HOPS_UNITS + arrival.job.input.bytes().len() / UNIT_BYTES;
        let Ok(room) = self.backlog.clone().try_acquire_many_owned(units as u32) else {
            return Err(arrival);
        };
        self.send(Work::Step(Task {
            arrival,
            session,
            is_vouched_for,
            backlog: Some(room).into(),
        }));
        Ok(())
    }

    /// Frees the KV caches of sessions that were closed.
    pub fn free(&self, closed: impl IntoIterator<Item = Arc<Session>>) {
        closed.into_iter().for_each(|session| self.send(Work::Free(session)));
    }

    /// The compute thread is woken once the links have delivered all that has come. Else it would start on
    /// the first step of a batch alone, and read the weights a second time for the rest.
    fn send(&self, work: Work) {
        let mut gathered = self.gathered.lock();
        if gathered.is_empty() {
            let (gathered, inbox) = (self.gathered.clone(), self.work.clone());
            self.runtime
                .spawn(async move { _ = inbox.send(std::mem::take(&mut *gathered.lock())) });
        }
        gathered.push(work);
    }
}

/// What decides the sizes of batches.
#[derive(Default)]
struct Batching {
    /// Only a first stage's is used. Its batches stay together from there on.
    company: Company,
    held: Vec<Task>,
    held_until: Option<Instant>,
    /// The least that a pass has taken for each of its steps.
    step_time: Option<Duration>,
}

struct Worker<'a> {
    node: Arc<Node>,
    runtime: &'a Handle,
    batching: &'a mut Batching,
}

impl Worker<'_> {
    /// Has a session's step wait for company, if it is a token, or else for its turn.
    fn take(&mut self, task: Task, waiting: &mut Waiting<Task>) {
        let is_held = task.session.traveller.lock().as_mut().is_some_and(|it| {
            self.batching.company.handle_arrival(task.arrival.at, it, task.is_token());
            task.is_token()
        });
        if is_held {
            return self.batching.held.push(task);
        }
        if self.batching.held.iter().any(|it| it.session.number == task.session.number) {
            self.let_go(waiting);
        }
        waiting.push(task.session.number, self.kind(&task), task);
    }

    fn review_held(&mut self, waiting: &mut Waiting<Task>) {
        if self.batching.held.is_empty() && self.batching.held_until.is_none() {
            return;
        }
        let crowd = (self.node.sessions.count() as f32 * WAIT_SHARE) as usize;
        let wanted = crowd.max(self.tokens_that_cost_no_time() / 2);
        self.batching.held_until = self.batching.company.poll(Instant::now(), wanted);
        if self.batching.held_until.is_none() {
            self.let_go(waiting);
        }
    }

    fn let_go(&mut self, waiting: &mut Waiting<Task>) {
        for task in self.batching.held.drain(..) {
            task.session
                .traveller
                .lock()
                .iter_mut()
                .for_each(|it| it.spend(task.arrival.at.elapsed()));
            waiting.push(task.session.number, Kind::Token, task);
        }
    }

    /// How many can go through all stages together, and make their trip hardly longer. On home lines that is
    /// dozens of a small model's.
    fn tokens_that_cost_no_time(&self) -> usize {
        let Node { config, upload, sessions, .. } = &*self.node;
        let Some(step_time) = self.batching.step_time else { return 0 };
        let each = (step_time + upload.row_time(config)) * config.pool.stages as u32;
        ((2.0 * WAIT_SHARE * sessions.gap().div_duration_f32(each)) as usize).min(QUICK_TOKENS_MAX)
    }

    /// The most tokens in a batch. Tokens that are computed together travel on together, so if a batch
    /// held all sessions, one stage would work while the others waited.
    fn tokens_max(&self) -> usize {
        let share = self.node.sessions.count().div_ceil(self.node.config.pool.stages);
        share.max(BATCH_TOKENS_MIN).max(self.tokens_that_cost_no_time())
    }

    fn serve_one_of(&mut self, only_steps: &mut OnlySteps<Task>) {
        let now = Instant::now();
        while let Some(expired) = only_steps.pop_expired(now) {
            self.node.membership.report(expired.ticket(), Failure::Unable);
        }
        if let Some(task) = only_steps.pop_next(now) {
            let came = only_steps.oldest().map_or(task.arrival.at, |it| it.min(task.arrival.at));
            self.timed(came, |this| {
                let run = || this.backend(task.session.class).run_steps(&[task.step()]).remove(0);
                let computed = task.is_finite().then(run);
                vec![(task, computed)]
            });
        }
    }

    /// Adds `new` steps to those that have `begun`, and has each backend that has any compute one batch.
    fn serve_sessions(&mut self, mut new: Vec<Task>, begun: &mut Begun) {
        let tasks = new.iter().chain(begun.values());
        let Some(came) = tasks.clone().map(|task| task.arrival.at).min() else { return };
        for class in tasks.map(|task| task.session.class).dedup().unique().collect_vec() {
            self.timed(came, |this| {
                let own = new.extract_if(.., |task| task.session.class == class);
                let (finite, broken): (Vec<_>, Vec<_>) = own.partition(Task::is_finite);
                let steps = finite.iter().map(Task::step).collect_vec();
                begun.extend(finite.into_iter().map(|task| (task.session.number, task)));
                let mut ended = broken.into_iter().map(|task| (task, None)).collect_vec();
                if begun.values().any(|task| task.session.class == class) {
                    for (session, computed) in this.backend(class).advance(&steps) {
                        let task = begun.remove(&session).filter(|it| !it.session.is_closed());
                        ended.extend(task.map(|task| (task, Some(computed))));
                    }
                }
                ended
            });
        }
    }

    /// Finishes the steps that `compute` ends. The volunteer is as far behind as a step that `came` then.
    fn timed(&mut self, came: Instant, compute: impl FnOnce(&Self) -> Vec<Ended>) {
        let began = Instant::now();
        self.node.backlog.lock().handle_start(began - self.node.started, came - self.node.started);
        let ended = compute(self);
        let has_first = ended.iter().any(|(task, _)| task.is_first());
        let computed = ended.iter().filter(|(_, it)| matches!(it, Some(Ok(_)))).count();
        let step_time = began.elapsed().checked_div(computed as u32);
        self.batching.step_time = self.batching.step_time.into_iter().chain(step_time).min();
        self.finish(ended);
        self.node.backlog.lock().handle_end(began.elapsed(), has_first);
    }

    fn finish(&mut self, ended: Vec<Ended>) {
        let mut concluded = Vec::with_capacity(ended.len());
        for (task, computed) in ended {
            let (request, is_only_step) = (task.session.request, task.ticket().is_only_step);
            match self.conclude(&task, computed) {
                Some((hop, output)) => concluded.push(Concluded { task, hop, output }),
                None => {
                    // By now its name may be another session's.
                    task.session.close();
                    self.node.close(request);
                }
            }
            if is_only_step {
                self.node.config.conduct.closed(request);
            }
        }
        self.node.store.write_kept();
        if self.node.config.stage() == Stage::FIRST && !concluded.is_empty() {
            let new = self.batching.company.handle_departure(Instant::now(), concluded.len());
            for Concluded { task, .. } in &concluded {
                let mut traveller = task.session.traveller.lock();
                *traveller = Some(new.with_savings_of(*traveller));
            }
        }
        self.sign_and_pass_on(concluded);
    }

    fn backend(&self, class: Class) -> &dyn Backend {
        self.node.config.backend(class).expect("other classes are not queued")
    }

    fn kind(&self, task: &Task) -> Kind {
        match (task.is_token(), self.backend(task.session.class).slices_steps()) {
            (true, _) => Kind::Token,
            (false, true) => Kind::SlicedChunk,
            (false, false) => Kind::WholeChunk,
        }
    }

    /// Keeps what was `computed`, or says why not. None if the session cannot go on.
    fn conclude(
        &self,
        task: &Task,
        mut computed: Option<Computed>,
    ) -> Option<(Option<Hop>, Tensor)> {
        let Node { config, membership, .. } = &*self.node;
        let ticket = task.ticket();
        // The digests run over every row, so one that was passed over would shift all after it.
        let signed_rows = task.session.signed.lock().map_or(0, |(rows, _)| rows);
        if !task.is_vouched_for || config.pool.verification && signed_rows != ticket.position {
            membership.report(ticket, Failure::BadHop);
            return None;
        }
        let is_too_large = |computed: &mut Computed| {
            config.pool.verification
                && matches!(computed, Err(BackendError::Declined(_)))
                && task.session.class.may_overflow_on(&task.arrival.job.input)
        };
        computed.take_if(is_too_large);
        let Some(computed) = computed else {
            self.refuse(task.arrival.clone());
            return None;
        };
        let misshapen = BackendError::BadAnswer("`y` has another shape than `x`");
        let computed = match computed
            .and_then(|y| ticket.fits_step(&y).then_some(y).ok_or(misshapen))
        {
            Ok(computed) => computed,
            Err(error) => {
                tracing::warn!("{error}");
                let is_full = matches!(error, BackendError::Full);
                membership.report(ticket, if is_full { Failure::Full } else { Failure::Unable });
                return None;
            }
        };
        let mut output = config.conduct.output(&task.arrival, computed)?;
        if !ticket.is_only_step {
            output = config.stored(task.session.class, output);
        }
        self.node.rows_served.fetch_add(output.rows() as u64, Relaxed);
        Some((self.keep(task, &output), output))
    }

    /// Keeps the step, and gives the hop to sign for it. With verification off it does neither.
    fn keep(&self, task: &Task, output: &Tensor) -> Option<Hop> {
        let (Node { config, store, membership, .. }, ticket) = (&*self.node, task.ticket());
        let digest = config.pool.verification.then(|| task.session.output.lock().add(output))??;
        let hop =
            ticket.hop(config.pool.model, config.stage(), &task.arrival.job.signed_hops, digest)?;
        let Ticket { gateway, issued_ms, needed_ms, .. } = *ticket;
        let step = KeptStep {
            request: hop.request,
            position: ticket.position,
            digests: [hop.input, hop.output],
            input: task.arrival.job.input.clone(),
            output: Some(output.clone()),
        };
        let times = Times { begun: membership.begun(gateway), issued_ms, needed_ms };
        store.keep((gateway, times), step);
        *task.session.signed.lock() = Some((ticket.rows, [hop.input, hop.output]));
        Some(hop)
    }

    fn free(&self, session: &Session) {
        self.node.config.backend(session.class).inspect(|backend| backend.close(session.number));
        self.node.config.conduct.closed(session.request);
    }

    /// Sends back an input that is not finite, or too large for its class. Whether that is overflow or cheating is for an auditor
    /// to say. All rows so far go with it, since only those together match the signed hash.
    fn refuse(&self, arrival: Box<Arrival>) {
        let Ticket { request, position, .. } = arrival.job.ticket.ticket;
        let node = self.node.clone();
        let give_back = move |earlier: Option<Found>| {
            let Job { ticket: MacTicket { ticket, .. }, signed_hops, input } = &arrival.job;
            let parts: Vec<_> =
                earlier.map(|(input, _)| input).into_iter().chain([input.clone()]).collect();
            match Tensor::join(&parts, 0..ticket.rows as usize) {
                Some(whole) => node.give_back(ticket, signed_hops.clone(), whole),
                None => node.membership.report(ticket, Failure::BadHop),
            }
        };
        if position == 0 {
            give_back(None)
        } else {
            self.node.store.find(request, position, give_back)
        }
    }
}
