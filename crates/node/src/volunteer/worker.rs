//! The compute thread: runs steps in batches, signs each and passes it on.
//!
//! Invariants:
//! - Nothing is signed for an input that the stage before did not sign for.
//! - A step can be opened before its signed hop has left.
//! - A session's steps are run, and leave, in order. After one fails, none is.
//! - Jobs hold their share of the backlog until they are passed on, so waiting for a dial cannot
//!   pile up outputs either.

use std::{
    collections::{HashSet, VecDeque},
    io,
    sync::{Arc, OnceLock, Weak, atomic::Ordering::Relaxed, mpsc},
    time::Instant,
};

use hearthmesh_engine::{BackendError, Step};
use hearthmesh_model::{Class, Tensor};
use hearthmesh_protocol::{
    Pool, Receipt, SealKey, SealedTicket, Ticket, encode,
    message::{Failure, Job, ToVolunteer},
};
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore},
};

use super::{
    Arrival, Node,
    sessions::Session,
    store::{KeptStep, Tensors},
};

/// The backlog is counted in these.
const UNIT_BYTES: usize = 1 << 10;
/// What a job takes beside its input.
const TICKET_AND_RECEIPTS_UNITS: usize = 2;
/// The backlog holds this many inputs of the largest size.
const BACKLOG_INPUTS: usize = 64;
/// Arithmetic gives way to pings and openings, to the machine's owner, and to any trusted node on
/// the same machine, which would otherwise lose its lease just when the pool is busiest.
const NICENESS: i32 = 5;
/// Seconds of work for the busiest volunteer, so more than pass before a step is late.
const TRACEABLE_STEPS: usize = 16_384;

/// The most that may wait for the backend, and again for each link.
pub fn backlog_bytes(pool: &Pool) -> usize {
    (BACKLOG_INPUTS * pool.max_message_bytes(1)).min(1 << 30)
}

/// The way to the compute thread, which ends when this is dropped.
pub struct Queue {
    work: mpsc::Sender<Work>,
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

impl Task {
    fn ticket(&self) -> &Ticket {
        &self.arrival.job.ticket.ticket
    }

    /// Whether it is one token's row, for which a user is waiting in mid-stream.
    fn is_token(&self) -> bool {
        self.ticket().position > 0 && self.arrival.job.input.rows() == 1
    }
}

/// The other end of a [`Queue`].
pub struct Inbox(mpsc::Receiver<Work>);

impl Inbox {
    /// Starts the compute thread.
    pub fn serve(self, node: Weak<Node>) -> io::Result<()> {
        let runtime = Handle::current();
        let serve = move || {
            rustix::process::nice(NICENESS).ok();
            let mut tasks = Tasks::default();
            loop {
                let first = if tasks.waiting.is_empty() { self.0.recv().ok() } else { None };
                let Some(node) = node.upgrade() else { return };
                let worker = Worker { node, runtime: &runtime };
                for work in first.into_iter().chain(self.0.try_iter()) {
                    match work {
                        Work::Step(task) => tasks.waiting.push_back(task),
                        Work::Free(session) => worker.free(&session),
                    }
                }
                worker.serve_timed(tasks.next_batch());
            }
        };
        std::thread::Builder::new().name("compute".into()).spawn(serve).map(drop)
    }
}

impl Queue {
    pub fn new(pool: &Pool) -> (Self, Inbox) {
        let backlog = Arc::new(Semaphore::new(backlog_bytes(pool) / UNIT_BYTES));
        let (work, inbox) = mpsc::channel();
        (Self { work, backlog }, Inbox(inbox))
    }

    /// False if the backlog is full. Otherwise the caller must set `vouched` without delay.
    pub fn push(
        &self,
        arrival: Arc<Arrival>,
        session: Arc<Session>,
        vouched: Arc<OnceLock<bool>>,
    ) -> bool {
        let units = TICKET_AND_RECEIPTS_UNITS + arrival.job.input.bytes().len() / UNIT_BYTES;
        self.backlog.clone().try_acquire_many_owned(units as u32).is_ok_and(|backlog| {
            self.work.send(Work::Step(Task { arrival, session, vouched, backlog })).is_ok()
        })
    }

    /// Frees the KV caches of sessions that were closed.
    pub fn free(&self, closed: impl IntoIterator<Item = Arc<Session>>) {
        closed.into_iter().for_each(|session| _ = self.work.send(Work::Free(session)));
    }
}

/// Steps that wait for the backend.
#[derive(Default)]
struct Tasks {
    waiting: VecDeque<Task>,
    served_tokens_last: bool,
}

impl Tasks {
    /// All tokens' rows together, and then one chunk of a prompt, in turn. So a stream waits for one
    /// chunk at most, and no number of streams keeps a prompt waiting.
    fn next_batch(&mut self) -> Vec<Task> {
        if let Some(task) = self.waiting.pop_front_if(|task| task.ticket().is_only_step) {
            return vec![task];
        }
        self.waiting.retain(|task| !task.session.is_closed());
        let has_chunk = self.waiting.iter().any(|task| !task.is_token());
        if !(has_chunk && std::mem::take(&mut self.served_tokens_last)) {
            // A prompt's last row may look like a token's, and must not overtake its chunks.
            let mut seen = HashSet::new();
            let is_ready = |task: &Task| seen.insert(task.session.number) && task.is_token();
            let (tokens, rest): (Vec<_>, Vec<_>) = self.waiting.drain(..).partition(is_ready);
            (self.waiting, self.served_tokens_last) = (rest.into(), !tokens.is_empty());
            if self.served_tokens_last {
                return tokens;
            }
        }
        let first = self.waiting.iter().position(|task| !task.is_token());
        let Some(chunk) = first.and_then(|at| self.waiting.remove(at)) else { return Vec::new() };
        // Prompts take turns too, or a short one would wait for every chunk of a long one.
        let is_own = |task: &Task| task.session.number == chunk.session.number;
        self.waiting.make_contiguous().sort_by_key(is_own);
        vec![chunk]
    }
}

struct Worker<'a> {
    node: Arc<Node>,
    runtime: &'a Handle,
}

impl Worker<'_> {
    fn serve_timed(&self, batch: Vec<Task>) {
        let Some(came) = batch.iter().map(|task| task.arrival.at).min() else { return };
        let (began, has_first) =
            (Instant::now(), batch.iter().any(|task| task.ticket().position == 0));
        self.node.backlog.lock().handle_start(came - self.node.started);
        self.serve(batch);
        self.node.backlog.lock().handle_end(began.elapsed(), has_first);
    }

    fn serve(&self, batch: Vec<Task>) {
        let class = batch[0].session.class;
        let (batch, others): (Vec<_>, Vec<_>) =
            batch.into_iter().partition(|task| task.session.class == class);
        let (finite, broken): (Vec<_>, Vec<_>) =
            batch.into_iter().partition(|task| task.arrival.job.input.is_finite());
        let computed = self.compute(class, &finite).into_iter().map(Some);
        let nothing = broken.into_iter().map(|task| (task, None));
        for (task, computed) in finite.into_iter().zip(computed).chain(nothing) {
            let (session, is_only_step) = (task.session.clone(), task.ticket().is_only_step);
            if !self.conclude(task, computed) {
                self.node.close(session.request);
            }
            if is_only_step {
                self.node.config.conduct.closed(session.request);
            }
        }
        if !others.is_empty() {
            self.serve(others);
        }
    }

    fn compute(&self, class: Class, batch: &[Task]) -> Vec<Result<Tensor, BackendError>> {
        let step = |task: &Task| Step {
            session: task.session.number,
            position: task.ticket().position as usize,
            input: task.arrival.job.input.clone(),
        };
        let backend = self.node.config.backend(class).expect("other classes are not queued");
        match batch {
            [] => Vec::new(),
            [task] if task.ticket().is_only_step => vec![backend.run(&task.arrival.job.input)],
            _ => backend.run_steps(&batch.iter().map(step).collect::<Vec<_>>()),
        }
    }

    /// Passes on what was `computed`, or says why not. False if the session cannot go on.
    fn conclude(&self, task: Task, computed: Option<Result<Tensor, BackendError>>) -> bool {
        let Node { config, membership, hops_served, .. } = &*self.node;
        let (job, ticket) = (&task.arrival.job, task.ticket());
        if !task.vouched.wait() {
            membership.report(ticket, Failure::BadReceipt);
            return false;
        }
        let Some(computed) = computed else {
            self.refuse(task.arrival.clone());
            return false;
        };
        let misshapen = BackendError::BadAnswer("`y` has another shape than `x`");
        let computed =
            match computed.and_then(|y| ticket.fits_step(&y).then_some(y).ok_or(misshapen)) {
                Ok(computed) => computed,
                Err(error) => {
                    tracing::warn!("{error}");
                    membership.report(ticket, Failure::Unable);
                    return false;
                }
            };
        let Some(mut output) = config.conduct.output(&task.arrival, computed) else { return false };
        // One hash runs over all steps, so all are stored alike.
        let element = task.session.class.element();
        if !ticket.is_only_step && output.element() != element {
            output = Tensor::round(&output.unpack(), element);
        }
        let mut receipts = job.receipts.clone();
        self.sign_and_keep(&task, &output, &mut receipts);
        let (step, is_first) = ((ticket.request, ticket.rows), ticket.position == 0);
        self.pass_on(task, receipts, output);
        let mut passed_on = self.node.passed_on.lock();
        passed_on.truncate(TRACEABLE_STEPS - 1);
        passed_on.push_front(step);
        hops_served.fetch_add(u64::from(is_first), Relaxed);
        true
    }

    /// Adds this hop, signed, to `receipts`, and keeps the step. With verification off it does neither.
    fn sign_and_keep(
        &self,
        task: &Task,
        output: &Tensor,
        receipts: &mut Vec<Receipt>,
    ) -> Option<()> {
        let (Node { config, store, .. }, ticket) = (&*self.node, task.ticket());
        let digest = config.pool.verification.then(|| task.session.output.lock().add(output))??;
        let hop = ticket.hop(config.pool.model, config.stage(), receipts, digest)?;
        if let Some(receipt) = config.conduct.receipt(&hop, &config.identity) {
            let seal = SealKey::of(&config.identity).seal(&hop, &receipt, receipts);
            receipts.push(Receipt { seal, ..receipt });
        }
        store.keep(
            ticket.gateway,
            KeptStep {
                request: hop.request,
                position: ticket.position,
                digests: [hop.input, hop.output],
                input: task.arrival.job.input.clone(),
                output: output.clone(),
            },
        );
        Some(())
    }

    fn free(&self, session: &Session) {
        self.node.config.backend(session.class).inspect(|backend| backend.close(session.number));
        self.node.config.conduct.closed(session.request);
    }

    /// Sends back an input that is not finite. Whether that is overflow or cheating is for an auditor
    /// to say. All rows so far go with it, since only those together match the signed hash.
    fn refuse(&self, arrival: Arc<Arrival>) {
        let Ticket { request, position, .. } = arrival.job.ticket.ticket;
        let node = self.node.clone();
        let give_back = move |earlier: Option<Tensors>| {
            let Job { ticket: SealedTicket { ticket, .. }, receipts, input } = &arrival.job;
            let parts: Vec<_> =
                earlier.map(|[input, _]| input).into_iter().chain([input.clone()]).collect();
            match Tensor::join(&parts, 0..ticket.rows as usize) {
                Some(whole) => node.membership.give_back(ticket, receipts.clone(), whole),
                None => node.membership.report(ticket, Failure::BadReceipt),
            }
        };
        if position == 0 {
            give_back(None)
        } else {
            self.node.store.find(request, position, give_back)
        }
    }

    fn pass_on(&self, task: Task, receipts: Vec<Receipt>, output: Tensor) {
        let Some(next) = task.ticket().route.get(self.node.config.stage().position() + 1).cloned()
        else {
            return self.node.membership.give_back(task.ticket(), receipts, output);
        };
        let onward = Job { ticket: task.arrival.job.ticket.clone(), receipts, input: output };
        let message = encode(&ToVolunteer::Job(Box::new(onward)));
        let (node, session) = (self.node.clone(), task.session.clone());
        let mut dialling = session.dialling.lock();
        let earlier = dialling.take().filter(|earlier| !earlier.is_finished());
        let link = node.endpoint.connected(&next.key).filter(|_| earlier.is_none());
        if link.is_some_and(|link| link.send(message.clone()).is_ok()) {
            return;
        }
        *dialling = Some(self.runtime.spawn(async move {
            if let Some(earlier) = earlier {
                _ = earlier.await;
            }
            let link = node.endpoint.connect(next.key, &next.address).await;
            if !link.is_ok_and(|link| link.send(message).is_ok()) {
                node.membership.report(task.ticket(), Failure::NextUnreachable);
                node.close(task.session.request);
            }
            drop(task.backlog);
        }));
    }
}
