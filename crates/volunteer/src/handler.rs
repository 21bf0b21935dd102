//! Takes what comes over a volunteer's links.
//!
//! Invariant: tensors are shown only on a link whose peer proved an auditor's key. Any other key
//! may dial, but stays only if it delivers a job that a gateway ordered it to deliver.

use std::{collections::VecDeque, sync::Arc, time::Instant};

use bytes::Bytes;
use hearthmesh_dispatch::Steps;
use hearthmesh_host::operator::Role;
use hearthmesh_model::Tokens;
use hearthmesh_protocol::{
    MacTicket, PublicKey, STEP_ROWS_MAX, SignedPool, SignedRoot, Ticket, Waypoints, decode, encode,
    message::{Failure, Job, Open, Opening, Resume, ToGateway, ToVolunteer},
};
use hearthmesh_transport::{Admission, Handler, Link, Reply};
use parking_lot::Mutex;

use super::{
    Arrival, Node,
    sessions::Session,
    tickets::{self, Unwanted},
};

/// A pipeline's sessions have one route for each gateway.
const ROUTES_KEPT: usize = 8;

pub struct LinkHandler {
    node: Arc<Node>,
    own_key: PublicKey,
    last_checked: Mutex<Option<SignedRoot>>,
    /// The latest, so that their sessions share one copy.
    routes: Mutex<VecDeque<Waypoints>>,
}

impl Handler for LinkHandler {
    fn admit(&self, peer: &PublicKey) -> Admission {
        let frame_limit_bytes = self.node.config.job_bytes;
        if self.is_trusted(*peer) {
            Admission::Member { frame_limit_bytes }
        } else {
            Admission::Stranger { frame_limit_bytes }
        }
    }

    fn on_message(&self, link: &Link, body: Bytes, reply: Option<Reply>) {
        let (at, peer) = (Instant::now(), link.peer());
        let gateway = || self.node.seat(Role::Gateway, peer);
        match (decode(&body), reply) {
            (Ok(ToVolunteer::Job(job)), None) => self.receive((peer, Some(link)), *job, at),
            (Ok(ToVolunteer::Jobs(convoy)), None) => match convoy.into_jobs() {
                Some(jobs) => (jobs.into_iter().take_while(|_| !link.is_closed()))
                    .for_each(|job| self.receive((peer, Some(link)), job, at)),
                None => link.close(),
            },
            (Ok(ToVolunteer::Tokens(step)), None) if gateway().is_some() => match self.embed(*step)
            {
                Some(job) => self.receive((peer, Some(link)), job, at),
                None => link.close(),
            },
            (Ok(ToVolunteer::Ping), Some(reply)) if self.is_trusted(peer) => {
                reply.send(Bytes::new());
            }
            (Ok(ToVolunteer::Echo(word)), Some(reply)) if self.is_trusted(peer) => {
                reply.send(encode(&word));
            }
            (Ok(ToVolunteer::Trace(request, rows)), Some(reply)) if self.is_trusted(peer) => {
                let passed_on = self.node.passed_on.lock().contains(&(request, rows));
                reply.send(encode(&self.node.config.conduct.passed_on(passed_on)));
            }
            (Ok(ToVolunteer::Close(request)), None) if let Some(gateway) = gateway() => {
                // Its first step may still be on its way, through the stages before.
                self.node.membership.refuse(gateway, request);
                self.node.upload.pacer.forget(request.0);
                self.node.close(request);
            }
            (Ok(ToVolunteer::Quarantine(why)), None) if let Some(gateway) = gateway() => {
                self.node.membership.note_quarantine(gateway, why);
            }
            (Ok(ToVolunteer::Unreachable(is_so)), None) if let Some(gateway) = gateway() => {
                self.node.membership.note_unreachable(gateway, is_so);
            }
            (Ok(ToVolunteer::Park(request)), None) if gateway().is_some() => {
                self.node.sessions.park(request);
                self.node.config.conduct.closed(request);
            }
            (Ok(ToVolunteer::Resume(resume)), Some(reply)) if let Some(gateway) = gateway() => {
                self.resume(gateway as u16, resume, reply);
            }
            (Ok(ToVolunteer::Prefix(call)), Some(reply)) if let Some(gateway) = gateway() => {
                self.node.clone().handle_prefix(gateway as u16, call, reply);
            }
            (Ok(ToVolunteer::Keep(begun, requests)), Some(reply))
                if let Some(gateway) = gateway() =>
            {
                let (Node { membership, store, .. }, gateway) = (&*self.node, gateway as u16);
                membership.note_begun(gateway, begun);
                if store.renew((gateway, membership.begun(gateway)), requests).is_some() {
                    reply.send(Bytes::new());
                }
            }
            (Ok(ToVolunteer::Open(open)), Some(reply)) if self.is_auditor(peer) => {
                self.open(open, reply);
            }
            (Ok(ToVolunteer::Redo(redo)), Some(reply)) if self.is_auditor(peer) => {
                tokio::spawn(self.node.clone().redo(*redo, link.clone(), reply));
            }
            (Ok(ToVolunteer::Pool(text)), None) if self.is_trusted(peer) => {
                SignedPool::try_from(text).iter().for_each(|it| self.node.keyring.adopt(it));
            }
            (Ok(ToVolunteer::SavedPool(text)), None) if self.is_trusted(peer) => {
                SignedPool::try_from(text).iter().for_each(|it| self.node.keyring.adopt_saved(it));
            }
            _ => link.close(),
        }
    }
}

impl LinkHandler {
    pub fn new(node: Arc<Node>) -> Self {
        let (last_checked, routes) = Default::default();
        Self { own_key: node.config.identity.public_key(), last_checked, routes, node }
    }

    fn is_auditor(&self, key: PublicKey) -> bool {
        self.node.seat(Role::Auditor, key).is_some()
    }

    fn is_trusted(&self, key: PublicKey) -> bool {
        self.is_auditor(key) || self.node.seat(Role::Gateway, key).is_some()
    }

    /// Asks for less work if it is behind.
    fn pace_itself(&self, ticket: &Ticket, at: Instant) {
        let steps = if ticket.is_only_step { Steps::One } else { Steps::Many };
        let cost_us = self.node.backlog.lock().handle_attempt(at - self.node.started, steps);
        if let Some(cost_us) = cost_us {
            self.node.membership.tell_gateway(ticket, &ToGateway::Behind(cost_us));
        }
    }

    /// The job that a gateway's `tokens` stand for. None if they are not one step of this model.
    fn embed(&self, (ticket, tokens): (MacTicket, Tokens)) -> Option<Job> {
        let embedding = self.node.config.embedding.as_ref()?;
        (tokens.ids.len() <= STEP_ROWS_MAX as usize).then_some(())?;
        let input = tokens.to_input(|ids| embedding.embed(ids))?;
        Some(Job { ticket, signed_hops: Vec::new(), input })
    }

    /// Takes a `job` from the node with this key: over a link, unless that is a stage of this machine.
    pub fn receive(&self, (from, link): (PublicKey, Option<&Link>), mut job: Job, at: Instant) {
        if job.ticket.is_abridged() {
            // Its gateway knows that the session has ended: it has said so, been told, or lost its link.
            let Some(session) = self.node.sessions.get(job.ticket.ticket.request) else { return };
            let Some(before) = &*session.ticket.lock() else { return };
            job.ticket.restore(before);
        }
        match self.take((from, link), job, at) {
            // An honest neighbour that was paused delivers old tickets too.
            Ok(()) | Err(Unwanted::Replayed | Unwanted::Overtaken) => {}
            Err(why) => {
                tracing::debug!(peer = ?from, "closing a link: {why}");
                link.into_iter().for_each(Link::close);
            }
        }
    }

    /// One that is equal to `route`, and that other sessions may have already.
    fn shared(&self, route: &Waypoints) -> Waypoints {
        let mut routes = self.routes.lock();
        if let Some(known) = routes.iter().find(|it| *it == route) {
            return known.clone();
        }
        routes.truncate(ROUTES_KEPT - 1);
        routes.push_front(route.clone());
        route.clone()
    }

    fn take(
        &self,
        (from, link): (PublicKey, Option<&Link>),
        mut job: Job,
        at: Instant,
    ) -> Result<(), Unwanted> {
        let Node { config, membership, endpoint, sessions, queue, .. } = &*self.node;
        let (pool, stage) = (&*config.pool, config.stage());
        let (gateway, mac_key) =
            self.node.gateway(job.ticket.ticket.gateway).ok_or(Unwanted::ForgedTicket)?;
        tickets::check_ticket(pool, (self.own_key, &mac_key, stage), (gateway, from), &job.ticket)?;
        let noted = membership.note_ticket(&job.ticket.ticket, stage);
        if noted == Err(Unwanted::Overtaken) {
            membership.report(&job.ticket.ticket, Failure::BadHop);
        }
        noted?;
        link.inspect(|it| it.accept(config.job_bytes));

        job.ticket.ticket.route = self.shared(&job.ticket.ticket.route);
        let arrival = Box::new(Arrival { job, from, at });
        let (job, ticket) = (&arrival.job, &arrival.job.ticket.ticket);
        let fail = |ticket: &Ticket, failure| {
            membership.report(ticket, failure);
            self.node.close(ticket.request);
            Ok(())
        };
        // A step out of turn was repeated or skipped by the stage before, or this volunteer restarted.
        let class = ticket.route[stage.position()].class;
        let has_rows = |it: &Session| it.reused == 0 || it.signed.lock().is_some();
        let session = sessions.take_step(ticket, class, mac_key).filter(|it| {
            tickets::is_well_formed(pool, stage, job, it.first)
                && (has_rows(it) || !pool.verification)
        });
        let Some(session) = session else {
            // A user who hangs up leaves a step on its way, which must not cost the cache.
            return if sessions.is_parked(ticket.request) {
                Ok(())
            } else {
                fail(ticket, Failure::BadHop)
            };
        };
        let room = |rows| config.booking.cache_rows(rows as usize);
        if ticket.position == 0 || room(ticket.rows) > room(ticket.position) {
            queue.free(sessions.make_room(config.backend.sessions_max()));
        }
        if ticket.position == session.reused {
            self.pace_itself(ticket, at);
        }
        session.note_ticket(ticket);
        if class != session.class || config.backend(class).is_none() {
            return fail(ticket, Failure::Unable);
        }
        // Dialling first replaces a link to an older address before the worker can use it.
        if ticket.position == session.reused
            && let Some(next) = ticket.route.get(stage.position() + 1)
            && config.machine.stage(&next.key).is_none()
        {
            drop(endpoint.connect(next.key, &next.address));
        }
        let is_vouched_for = !pool.verification
            || tickets::is_vouched_for(
                pool,
                stage,
                job,
                &mut session.input.lock(),
                &mut self.last_checked.lock(),
            );
        let pushed = queue.push(arrival, session, is_vouched_for);
        pushed.or_else(|arrival| fail(&arrival.job.ticket.ticket, Failure::Unable))
    }

    /// The rows that are taken over are kept once more, so the new hop ages and opens like any other.
    /// With verification off there are none to keep, and the cache is all that it takes.
    fn resume(&self, gateway: u16, resume: Resume, reply: Reply) -> Option<()> {
        let (node, (_, mac_key)) = (self.node.clone(), self.node.gateway(gateway)?);
        node.config.conduct.resumes(&resume).then_some(())?;
        let [earlier, session] = node.sessions.resume((gateway, mac_key), resume)?;
        let (rows, digests) = (*earlier.signed.lock())?;
        let bytes = 2 * rows as usize * node.config.pool.width * size_of::<f32>();
        node.membership.note_begun(gateway, resume.begun);
        let begun = node.membership.begun(gateway);
        self.node.store.copy((gateway, begun), (resume.earlier, rows, bytes), move |found| {
            let (input, output) = found?;
            let step = session.take_over([input, output?], digests)?;
            node.config.conduct.resumed(&resume, [&step.input, step.output.as_ref()?]);
            *session.signed.lock() = Some((resume.rows, step.digests));
            reply.send(Bytes::new());
            Some(step)
        })
    }

    fn open(&self, open: Open, reply: Reply) {
        let conduct = self.node.config.conduct.clone();
        self.node.store.find(open.request, open.rows, move |kept| {
            let (input, output) = kept.unzip();
            let kept = Opening {
                input: input.filter(|_| open.input),
                output: output.flatten().filter(|_| open.output),
            };
            if let Some(shown) = conduct.opening(&open, kept) {
                // An opening that is dropped for want of room would pass for withheld. On a new link it is asked for again.
                reply.send_or_close(encode(&shown));
            }
        });
    }
}
