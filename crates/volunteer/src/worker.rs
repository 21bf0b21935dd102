//! The compute thread: runs steps in batches, signs each batch and passes it on.
//!
//! Invariants:
//! - Nothing is signed for an input that the stage before did not sign for.
//! - A step can be opened before its signed hop has left.
//! - A session's steps are run, and leave, in order. After one fails, none is.
//! - Jobs hold their share of the backlog until they are passed on, so waiting for a dial cannot
//!   pile up outputs either.

mod only_steps;
mod waiting;

use std::{
    io,
    sync::{Arc, OnceLock, Weak, atomic::Ordering::Relaxed, mpsc},
    time::{Duration, Instant},
};

use hearthmesh_audit::Dither;
use hearthmesh_engine::{Backend, BackendError, Computed, Step};
use hearthmesh_model::{Class, Tensor};
use hearthmesh_protocol::{
    GUESSES_MAX, Hop, MacTicket, Pool, SignedHop, Stage, Ticket, encode,
    message::{Failure, Job, ToVolunteer},
};
use hearthmesh_transport::Link;
use itertools::Itertools;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore},
};

use self::{
    only_steps::OnlySteps,
    waiting::{Kind, Waiting},
};
use super::{
    Arrival, Node,
    segments::{Found, KeptStep, Times},
    sessions::Session,
    upload,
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
/// Seconds of work for the busiest volunteer, so more than pass before a step is late.
const TRACEABLE_STEPS: usize = 16_384;
/// The share of the time between a session's tokens for which one waits for company at the first stage.
/// The batch stays together from there on. A pool that slows down under load thus gets larger, cheaper batches.
const LINGER_SHARE: f32 = 0.05;
const LINGER_GAP_MAX: Duration = Duration::from_millis(800);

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
    arrival: Arc<Arrival>,
    session: Arc<Session>,
    /// Whether the input is the one that was signed for. Set by the handler while the backend runs.
    vouched: Arc<OnceLock<bool>>,
    backlog: OwnedSemaphorePermit,
}

/// The steps that backends are computing, by their sessions' numbers.
type Begun = FxHashMap<u64, Task>;

/// A step, and what the backend made of it unless its input was not finite.
type Ended = (Task, Option<Computed>);

/// A step that is kept, and has only to be signed and passed on.
struct Concluded {
    task: Task,
    /// None with verification off.
    hop: Option<Hop>,
    output: Tensor,
}

impl Task {
    fn ticket(&self) -> &Ticket {
        &self.arrival.job.ticket.ticket
    }

    /// Whether it is one token's row and its guesses, for which a user is waiting in mid-stream.
    fn is_token(&self) -> bool {
        self.ticket().position > 0 && self.arrival.job.input.rows() <= 1 + GUESSES_MAX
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
            let mut only_steps = OnlySteps::default();
            loop {
                let is_idle =
                    waiting.is_empty() && begun.is_empty() && only_steps.oldest().is_none();
                let first = if is_idle { self.0.recv().unwrap_or_default() } else { Vec::new() };
                let Some(node) = node.upgrade() else { return };
                let worker = Worker { node, runtime: &runtime };
                if matches!(first.first(), Some(Work::Step(task)) if task.is_token()) {
                    worker.linger();
                }
                for work in first.into_iter().chain(self.0.try_iter().flatten()) {
                    match work {
                        Work::Step(task) if task.ticket().is_only_step => {
                            only_steps.push(task.arrival.at, task);
                        }
                        Work::Step(task) => {
                            waiting.push(task.session.number, worker.kind(&task), task)
                        }
                        Work::Free(session) => worker.free(&session),
                    }
                }
                worker.serve_one_of(&mut only_steps);
                waiting.retain(|task| !task.session.is_closed());
                let new =
                    waiting.pop_next(worker.share_of_sessions(), begun.keys().copied().collect());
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

    /// False if the backlog is full. Otherwise the caller must set `vouched` without delay.
    pub fn push(
        &self,
        arrival: Arc<Arrival>,
        session: Arc<Session>,
        vouched: Arc<OnceLock<bool>>,
    ) -> bool {
        let units = TICKET_AND_HOPS_UNITS + arrival.job.input.bytes().len() / UNIT_BYTES;
        self.backlog.clone().try_acquire_many_owned(units as u32).is_ok_and(|backlog| {
            self.send(Work::Step(Task { arrival, session, vouched, backlog }));
            true
        })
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

struct Worker<'a> {
    node: Arc<Node>,
    runtime: &'a Handle,
}

impl Worker<'_> {
    /// Over long links, each token would come alone and pay for a whole pass and its wake-ups.
    fn linger(&self) {
        if self.node.config.stage() == Stage::FIRST
            && let Some(gap) = self.node.sessions.crowded_gap()
        {
            std::thread::sleep(gap.min(LINGER_GAP_MAX).mul_f32(LINGER_SHARE));
        }
    }

    /// The most tokens in a batch. Tokens that are computed together travel on together, so if a batch
    /// held all sessions, one stage would work while the others waited.
    fn share_of_sessions(&self) -> usize {
        self.node.sessions.count().div_ceil(self.node.config.pool.stages).max(BATCH_TOKENS_MIN)
    }

    fn serve_one_of(&self, only_steps: &mut OnlySteps<Task>) {
        let now = Instant::now();
        while let Some(expired) = only_steps.pop_expired(now) {
            self.node.membership.report(expired.ticket(), Failure::Unable);
        }
        if let Some(task) = only_steps.pop_next(now) {
            let came = only_steps.oldest().map_or(task.arrival.at, |it| it.min(task.arrival.at));
            self.timed(came, || {
                let run = || self.backend(task.session.class).run_steps(&[task.step()]).remove(0);
                let computed = task.is_finite().then(run);
                vec![(task, computed)]
            });
        }
    }

    /// Adds `new` steps to those that have `begun`, and has each backend that has any compute one batch.
    fn serve_sessions(&self, mut new: Vec<Task>, begun: &mut Begun) {
        let tasks = new.iter().chain(begun.values());
        let Some(came) = tasks.clone().map(|task| task.arrival.at).min() else { return };
        for class in tasks.map(|task| task.session.class).unique().collect_vec() {
            self.timed(came, || {
                let own = new.extract_if(.., |task| task.session.class == class);
                let (finite, broken): (Vec<_>, Vec<_>) = own.partition(Task::is_finite);
                let steps = finite.iter().map(Task::step).collect_vec();
                begun.extend(finite.into_iter().map(|task| (task.session.number, task)));
                let mut ended = broken.into_iter().map(|task| (task, None)).collect_vec();
                if begun.values().any(|task| task.session.class == class) {
                    for (session, computed) in self.backend(class).advance(&steps) {
                        let task = begun.remove(&session).filter(|it| !it.session.is_closed());
                        ended.extend(task.map(|task| (task, Some(computed))));
                    }
                }
                ended
            });
        }
    }

    /// Finishes the steps that `compute` ends. The volunteer is as far behind as a step that `came` then.
    fn timed(&self, came: Instant, compute: impl FnOnce() -> Vec<Ended>) {
        let began = Instant::now();
        self.node.backlog.lock().handle_start(began - self.node.started, came - self.node.started);
        let ended = compute();
        let has_first = ended.iter().any(|(task, _)| task.ticket().position == task.session.reused);
        self.finish(ended);
        self.node.backlog.lock().handle_end(began.elapsed(), has_first);
    }

    fn finish(&self, ended: Vec<Ended>) {
        let mut concluded = Vec::new();
        for (task, computed) in ended {
            let (session, is_only_step) = (task.session.clone(), task.ticket().is_only_step);
            match self.conclude(&task, computed) {
                Some((hop, output)) => concluded.push(Concluded { task, hop, output }),
                None => {
                    // By now its name may be another session's.
                    session.close();
                    self.node.close(session.request);
                }
            }
            if is_only_step {
                self.node.config.conduct.closed(session.request);
            }
        }
        self.node.store.write_kept();
        let signed = self.sign(concluded);
        // What was computed together arrives together, and so is one batch at the next stage too.
        let links = signed.iter().filter(|_| signed.len() > 1).flat_map(|it| self.next_link(&it.0));
        let _corks = links.map(Link::cork).collect_vec();
        for (task, signed_hops, output) in signed {
            let Ticket { request, rows, position, .. } = *task.ticket();
            let is_first = position == task.session.reused;
            self.pass_on(task, signed_hops, output);
            let mut passed_on = self.node.passed_on.lock();
            passed_on.truncate(TRACEABLE_STEPS - 1);
            passed_on.push_front((request, rows));
            self.node.hops_served.fetch_add(u64::from(is_first), Relaxed);
        }
    }

    /// The link on which `task` is passed on, if that is up.
    fn next_link(&self, task: &Task) -> Option<Link> {
        match task.ticket().route.get(self.node.config.stage().position() + 1) {
            Some(next) => self.node.endpoint.connected(&next.key),
            None => self.node.membership.link(task.ticket()),
        }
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
        if !task.vouched.wait() || config.pool.verification && signed_rows != ticket.position {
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

    /// Gives each of `steps` with all its signed hops so far.
    fn sign(&self, mut steps: Vec<Concluded>) -> Vec<(Task, Vec<SignedHop>, Tensor)> {
        let config = &self.node.config;
        // So that each gateway has few signatures to check.
        steps.sort_by_key(|it| it.task.ticket().gateway);
        let hops = steps.iter().flat_map(|it| it.hop).collect_vec();
        let mut signed = Hop::sign_all(&hops, &config.identity).into_iter();
        let add_own = |Concluded { task, hop, output }| {
            let mut signed_hops = task.arrival.job.signed_hops.clone();
            if let Some(hop) = hop
                && let Some(own) = signed.next()
                && let Some(own) = config.conduct.signed_hop(&hop, own, &config.identity)
            {
                let mac = task.session.mac_key.mac(&hop, &own, &signed_hops);
                signed_hops.push(SignedHop { mac, ..own });
            }
            (task, signed_hops, output)
        };
        steps.into_iter().map(add_own).collect()
    }

    fn free(&self, session: &Session) {
        self.node.config.backend(session.class).inspect(|backend| backend.close(session.number));
        self.node.config.conduct.closed(session.request);
    }

    /// Sends back an input that is not finite, or too large for its class. Whether that is overflow or cheating is for an auditor
    /// to say. All rows so far go with it, since only those together match the signed hash.
    fn refuse(&self, arrival: Arc<Arrival>) {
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

    fn pass_on(&self, task: Task, signed_hops: Vec<SignedHop>, output: Tensor) {
        let Some(next) = task.ticket().route.get(self.node.config.stage().position() + 1).cloned()
        else {
            return self.node.give_back(task.ticket(), signed_hops, output);
        };
        let (whole, stages) = (&task.arrival.job.ticket, task.ticket().route.len());
        let is_first = task.ticket().position == task.session.reused;
        let knows_route = self.node.config.stage().next(stages).filter(|_| !is_first);
        let ticket = knows_route.map_or_else(|| whole.clone(), |stage| whole.abridged_for(stage));
        let (flow, priority) = (task.session.request.0, upload::priority(task.ticket(), &output));
        let onward = Job { ticket, signed_hops, input: output };
        let message = encode(&ToVolunteer::Job(Box::new(onward)));
        let (node, session) = (self.node.clone(), task.session.clone());
        let mut dialling = session.dialling.lock();
        let earlier = dialling.take().filter(|earlier| !earlier.is_finished());
        let link = node.endpoint.connected(&next.key).filter(|_| earlier.is_none());
        if link.is_some_and(|link| {
            node.upload.pacer.send(&link, message.clone(), flow, priority).is_ok()
        }) {
            return;
        }
        *dialling = Some(self.runtime.spawn(async move {
            if let Some(earlier) = earlier {
                _ = earlier.await;
            }
            let link = node.endpoint.connect(next.key, &next.address).await;
            if !link
                .is_ok_and(|link| node.upload.pacer.send(&link, message, flow, priority).is_ok())
            {
                node.membership.report(task.ticket(), Failure::NextUnreachable);
                node.close(task.session.request);
            }
            drop(task.backlog);
        }));
    }
}
