//! The compute thread: runs each hop, signs it and passes it on.
//!
//! Invariants:
//! - Nothing is signed for an input that the stage before did not sign for.
//! - A hop can be opened before its receipt has left.
//! - Jobs hold their share of the backlog until they are passed on, so waiting for a dial cannot
//!   pile up outputs either.

use std::{
    io,
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed, mpsc},
};

use hearthmesh_engine::BackendError;
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{
    Digest, Pool, Receipt, RequestId, SealKey, encode,
    message::{Failure, Job, Return, ToGateway, ToVolunteer},
};
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore},
};

use super::{Arrival, Node, store::KeptHop};

/// The backlog is counted in these.
const UNIT_BYTES: usize = 1 << 10;
/// What a job takes beside its input.
const TICKET_AND_RECEIPTS_UNITS: usize = 2;
/// The backlog holds this many jobs of the largest size.
const BACKLOG_JOBS: usize = 64;
/// Arithmetic gives way to pings and openings, to the machine's owner, and to any trusted node on
/// the same machine, which would otherwise lose its lease just when the pool is busiest.
const NICENESS: i32 = 5;
/// Seconds of work for the busiest volunteer, so more than pass before a trip is late.
const TRACEABLE_TRIPS: usize = 2_048;

/// The most that may wait for the backend, and again for each link.
pub fn backlog_bytes(pool: &Pool) -> usize {
    BACKLOG_JOBS * pool.max_message_bytes(1)
}

/// The way to the compute thread, which ends when this is dropped.
pub struct Queue {
    tasks: mpsc::Sender<Task>,
    backlog: Arc<Semaphore>,
}

struct Task {
    arrival: Arc<Arrival>,
    /// Whether the input is the one that was signed for. Set by the door while the backend runs.
    vouched: Arc<OnceLock<bool>>,
    backlog: OwnedSemaphorePermit,
}

pub fn spawn(node: Arc<Node>) -> io::Result<Queue> {
    let backlog = Arc::new(Semaphore::new(backlog_bytes(&node.config.pool) / UNIT_BYTES));
    let (tasks, waiting) = mpsc::channel();
    let worker =
        Worker { seal_key: SealKey::of(&node.config.identity), node, runtime: Handle::current() };
    let serve = move || {
        rustix::process::nice(NICENESS).ok();
        waiting.iter().for_each(|task| worker.serve(task));
    };
    std::thread::Builder::new().name("compute".into()).spawn(serve)?;
    Ok(Queue { tasks, backlog })
}

impl Queue {
    /// False if the backlog is full. Otherwise the caller must set `vouched` without delay.
    pub fn push(&self, arrival: Arc<Arrival>, vouched: Arc<OnceLock<bool>>) -> bool {
        let units = TICKET_AND_RECEIPTS_UNITS + arrival.job.input.bytes().len() / UNIT_BYTES;
        let backlog = self.backlog.clone().try_acquire_many_owned(units as u32);
        backlog.is_ok_and(|backlog| self.tasks.send(Task { arrival, vouched, backlog }).is_ok())
    }
}

struct Worker {
    node: Arc<Node>,
    seal_key: SealKey,
    runtime: Handle,
}

impl Worker {
    fn serve(&self, Task { arrival, vouched, backlog }: Task) {
        let Node { config, membership, store, hops_served, .. } = &*self.node;
        let (job, ticket) = (&arrival.job, &arrival.job.ticket.ticket);
        let computed = job.input.is_finite().then(|| self.compute(job));
        if !vouched.wait() {
            return membership.report(ticket, Failure::BadReceipt);
        }
        let computed = match computed {
            // Whether that is overflow or cheating is for an auditor to say.
            None => return self.give_back(job, job.receipts.clone(), job.input.clone()),
            Some(Ok(computed)) => computed,
            Some(Err(error)) => {
                tracing::warn!("{error}");
                return membership.report(ticket, Failure::Unable);
            }
        };
        let Some(output) = config.conduct.output(&arrival, computed) else { return };

        let mut receipts = job.receipts.clone();
        let kept = self.sign_and_remember(job, &output, &mut receipts);
        self.pass_on(job, receipts, output, backlog);
        self.note_passed_on(ticket.request);
        hops_served.fetch_add(1, Relaxed);
        if let Some(kept) = kept {
            store.write(kept);
        }
    }

    /// Adds this hop's receipt to `receipts`, and makes the hop findable. With verification off it
    /// does neither.
    fn sign_and_remember(
        &self,
        job: &Job,
        output: &Tensor,
        receipts: &mut Vec<Receipt>,
    ) -> Option<Arc<KeptHop>> {
        let Node { config, store, .. } = &*self.node;
        let digest = config.pool.verification.then(|| Digest::of(output))?;
        let hop = job.ticket.ticket.hop(config.pool.model, config.stage(), receipts, digest)?;
        if let Some(receipt) = config.conduct.receipt(&hop, &config.identity) {
            let seal = self.seal_key.seal(&hop, &receipt, receipts);
            receipts.push(Receipt { seal, ..receipt });
        }
        Some(store.remember(KeptHop {
            request: hop.request,
            digests: [hop.input, hop.output],
            input: job.input.clone(),
            output: output.clone(),
        }))
    }

    fn note_passed_on(&self, request: RequestId) {
        let mut passed_on = self.node.passed_on.lock();
        passed_on.truncate(TRACEABLE_TRIPS - 1);
        passed_on.push_front(request);
    }

    fn compute(&self, job: &Job) -> Result<Tensor, BackendError> {
        let output = self.node.config.backend.run(&job.input)?;
        let fits = job.ticket.ticket.fits(&output);
        fits.then_some(output).ok_or(BackendError::BadAnswer("`y` has another shape than `x`"))
    }

    fn give_back(&self, job: &Job, receipts: Vec<Receipt>, output: Tensor) {
        let ticket = &job.ticket.ticket;
        let trip = Return { request: ticket.request, receipts, output };
        self.node.membership.tell_gateway(ticket, &ToGateway::Return(trip));
    }

    fn pass_on(
        &self,
        job: &Job,
        receipts: Vec<Receipt>,
        output: Tensor,
        backlog: OwnedSemaphorePermit,
    ) {
        let Some(next) = self.node.config.stage().next(self.node.config.pool.stages) else {
            return self.give_back(job, receipts, output);
        };
        let ticket = &job.ticket.ticket;
        let next = &ticket.route[next.position()];
        let onward = Job { ticket: job.ticket.clone(), receipts, input: output };
        let message = encode(&ToVolunteer::Job(Box::new(onward)));
        let link = self.node.endpoint.connected(&next.key);
        if link.is_some_and(|link| link.send(message.clone()).is_ok()) {
            return;
        }
        let (node, ticket, next) = (self.node.clone(), ticket.clone(), next.clone());
        self.runtime.spawn(async move {
            let link = node.endpoint.connect(next.key, &next.address).await;
            if !link.is_ok_and(|link| link.send(message).is_ok()) {
                node.membership.report(&ticket, Failure::NextUnreachable);
            }
            drop(backlog);
        });
    }
}
