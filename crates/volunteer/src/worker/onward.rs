//! Signs a batch and passes it on: with one signature, and in one frame for each receiver, as far as its rows allow.
//!
//! Invariant: a step joins a convoy only if no earlier one of its session is still here, waiting for a dial or for the line.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use hearthmesh_model::Tensor;
use hearthmesh_protocol::{
    CONVOY_MAX, Convoy, Hop, MacTicket, PublicKey, SignedHop, Stage, encode,
    message::{Failure, Job, ToGateway, ToVolunteer},
};
use hearthmesh_transport::{Link, Priority};
use itertools::Itertools;

use super::{Task, Worker};
use crate::upload;

/// Seconds of work for the busiest volunteer, so more than pass before a step is late.
const TRACEABLE_STEPS: usize = 16_384;
/// The rows of a convoy take at most so much of a line. The next stage can begin on none before it has them all.
const CONVOY_ROWS_BYTES: f64 = 16_384.0;
/// Wide rows are signed so many at a time, though they travel apart and each takes its whole path along.
const TREE_MIN: usize = 8;

/// A step that is kept, and has only to be signed and passed on.
pub(super) struct Concluded {
    pub task: Task,
    /// None with verification off.
    pub hop: Option<Hop>,
    pub output: Tensor,
}

/// Who takes a step.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Receiver {
    Stage(PublicKey),
    Gateway(u16),
}

impl Concluded {
    fn receiver(&self, stage: Stage) -> Receiver {
        let ticket = self.task.ticket();
        let next = ticket.route.get(stage.position() + 1);
        next.map_or(Receiver::Gateway(ticket.gateway), |it| Receiver::Stage(it.key))
    }

    /// As the stage after `stage` needs it.
    fn next_ticket(&self, stage: Stage) -> MacTicket {
        let whole = &self.task.arrival.job.ticket;
        let knows_route = stage.next(whole.ticket.route.len()).filter(|_| !self.task.is_first());
        knows_route.map_or_else(|| whole.clone(), |next| whole.abridged_for(next))
    }

    fn signed_hops(&self) -> &[SignedHop] {
        &self.task.arrival.job.signed_hops
    }

    /// What the stage after `stage` is given, once it is signed.
    fn to_job(&self, stage: Stage) -> Job {
        let (ticket, signed_hops) = (self.next_ticket(stage), self.signed_hops().to_vec());
        Job { ticket, signed_hops, input: self.output.clone() }
    }
}

impl Worker<'_> {
    /// At most one of the `steps` is any session's.
    pub(super) fn sign_and_pass_on(&self, mut steps: Vec<Concluded>) {
        let (node, stage) = (&*self.node, self.node.config.stage());
        // So that whoever gets some of them has few signatures to check, and their paths have much in common.
        steps.sort_by_key(|it| (it.receiver(stage), it.task.ticket().gateway));
        self.sign(&mut steps);
        for group in steps.chunk_by(|one, other| one.receiver(stage) == other.receiver(stage)) {
            self.pass_on(group);
        }
        let mut passed_on = node.passed_on.lock();
        for Concluded { task, .. } in &steps {
            passed_on.truncate(TRACEABLE_STEPS - 1);
            passed_on.push_front((task.ticket().request, task.ticket().rows));
            node.hops_served.fetch_add(u64::from(task.is_first()), Relaxed);
        }
    }

    /// How many steps of this size fit in a convoy.
    fn convoy_size(&self, step: &Concluded) -> usize {
        let bytes = step.output.bytes().len() as f64 * upload::padding(&self.node.config);
        ((CONVOY_ROWS_BYTES / bytes) as usize).clamp(1, CONVOY_MAX)
    }

    /// Adds its own signed hop to those of each job.
    fn sign(&self, steps: &mut [Concluded]) {
        let config = &self.node.config;
        let tree = steps.iter().map(|it| self.convoy_size(it)).fold(TREE_MIN, usize::max);
        let hops = steps.iter().flat_map(|it| it.hop).collect_vec();
        let signed = hops.chunks(tree).flat_map(|it| Hop::sign_all(it, &config.identity));
        let steps = steps.iter_mut().filter_map(|it| Some((it.hop.as_ref()?, &mut it.task)));
        for ((hop, task), own) in steps.zip(signed) {
            if let Some(own) = config.conduct.signed_hop(hop, own, &config.identity) {
                let earlier = &mut task.arrival.job.signed_hops;
                let mac = task.session.mac_key.mac(hop, &own, earlier);
                earlier.push(SignedHop { mac, ..own });
            }
        }
    }

    /// All of the `group` have the same receiver.
    fn pass_on(&self, group: &[Concluded]) {
        let (config, stage) = (&self.node.config, self.node.config.stage());
        let link = match group[0].receiver(stage) {
            Receiver::Stage(key) if let Some(next) = config.machine.stage(&key) => {
                let jobs = group.iter().map(|it| it.to_job(stage)).collect();
                return next.hand_over(config.identity.public_key(), jobs);
            }
            Receiver::Stage(key) => self.node.endpoint.connected(&key),
            Receiver::Gateway(_) => self.node.membership.link(group[0].task.ticket()),
        };
        let Some(link) = link.filter(|_| group.len() > 1) else {
            return group.iter().for_each(|it| self.send_alone(it));
        };
        // What was computed together arrives together, and so is one batch at the next stage too.
        let _cork = link.clone().cork();
        let (together, alone): (Vec<_>, Vec<_>) = group.iter().partition(|it| self.may_join(it));
        let size = together.iter().map(|it| self.convoy_size(it)).min().unwrap_or(1);
        together.chunks(size).for_each(|convoy| self.send_together(&link, convoy));
        alone.into_iter().for_each(|it| self.send_alone(it));
    }

    fn may_join(&self, Concluded { task, output, .. }: &Concluded) -> bool {
        upload::priority(task.ticket(), output) == Priority::Urgent
            && task.session.dialling.lock().as_ref().is_none_or(|it| it.is_finished())
            && !self.node.upload.pacer.holds_back(task.session.request.0)
    }

    fn send_together(&self, link: &Link, steps: &[&Concluded]) {
        let [first, others @ ..] = steps else { return };
        if others.is_empty() {
            return self.send_alone(first);
        }
        let (config, message) = (&self.node.config, self.pack(steps));
        if message.len() > config.job_bytes.min(config.pool.max_message_bytes(1)) {
            return steps
                .chunks(steps.len().div_ceil(2))
                .for_each(|it| self.send_together(link, it));
        }
        let flow = |it: &&Concluded| it.task.session.request.0;
        let flows = (flow(first), others.iter().map(flow).collect());
        if self.node.upload.pacer.send_shared(link, message, flows).is_err() {
            steps.iter().for_each(|it| self.send_alone(it));
        }
    }

    fn pack(&self, steps: &[&Concluded]) -> Bytes {
        let stage = self.node.config.stage();
        match steps[0].receiver(stage) {
            Receiver::Stage(_) => encode(&ToVolunteer::Jobs(Convoy::new(
                steps.iter().map(|it| (it.next_ticket(stage), it.signed_hops(), it.output.clone())),
            ))),
            Receiver::Gateway(_) => encode(&ToGateway::Returns(Convoy::new(
                steps
                    .iter()
                    .map(|it| (it.task.session.request, it.signed_hops(), it.output.clone())),
            ))),
        }
    }

    fn send_alone(&self, step: &Concluded) {
        let (Concluded { task, output, .. }, stage) = (step, self.node.config.stage());
        let Some(next) = task.ticket().route.get(stage.position() + 1) else {
            return self.node.give_back(task.ticket(), step.signed_hops().to_vec(), output.clone());
        };
        let (flow, priority) = (task.session.request.0, upload::priority(task.ticket(), output));
        let message = encode(&ToVolunteer::Job(step.to_job(stage).into()));
        let (node, mut dialling) = (&self.node, task.session.dialling.lock());
        let earlier = dialling.take().filter(|earlier| !earlier.is_finished());
        let link = node.endpoint.connected(&next.key).filter(|_| earlier.is_none());
        if link
            .is_some_and(|it| node.upload.pacer.send(&it, message.clone(), flow, priority).is_ok())
        {
            return;
        }
        let (node, next, ticket) = (node.clone(), next.clone(), task.ticket().clone());
        let backlog = task.backlog.take();
        *dialling = Some(self.runtime.spawn(async move {
            if let Some(earlier) = earlier {
                _ = earlier.await;
            }
            let link = node.endpoint.connect(next.key, &next.address).await;
            if !link.is_ok_and(|it| node.upload.pacer.send(&it, message, flow, priority).is_ok()) {
                node.membership.report(&ticket, Failure::NextUnreachable);
                node.close(ticket.request);
            }
            drop(backlog);
        }));
    }
}
