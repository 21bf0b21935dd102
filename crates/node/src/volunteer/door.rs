//! Takes what comes over a volunteer's links.
//!
//! Invariant: tensors are shown only on a link whose peer proved an auditor's key. Any other key
//! may dial, but stays only if it delivers a job that a gateway ordered it to deliver.

use std::{
    sync::{Arc, OnceLock},
    time::Instant,
};

use bytes::Bytes;
use hearthmesh_dispatch::Steps;
use hearthmesh_protocol::{
    Peer, PublicKey, SealKey, Ticket, decode, encode,
    message::{Failure, Job, Open, Opening, ToGateway, ToVolunteer},
};
use hearthmesh_transport::{Admission, Handler, Link, Reply};

use super::{
    Arrival, Node,
    gate::{self, Unwanted},
};

pub struct Door {
    node: Arc<Node>,
    own_key: PublicKey,
    seal_key: SealKey,
}

impl Handler for Door {
    fn admit(&self, peer: &PublicKey) -> Admission {
        let frame_limit_bytes = self.node.config.pool.max_message_bytes(1);
        if self.is_trusted(*peer) {
            Admission::Member { frame_limit_bytes }
        } else {
            Admission::Stranger { frame_limit_bytes }
        }
    }

    fn on_message(&self, link: &Link, body: Bytes, reply: Option<Reply>) {
        let (at, peer) = (Instant::now(), link.peer());
        match (decode(&body), reply) {
            (Ok(ToVolunteer::Job(job)), None) => match self.take(link, *job, at) {
                // An honest neighbour that was paused delivers old tickets too.
                Ok(()) | Err(Unwanted::Replayed) => {}
                Err(why) => {
                    tracing::debug!(?peer, "closing a link: {why}");
                    link.close();
                }
            },
            (Ok(ToVolunteer::Ping), Some(reply)) if self.is_trusted(peer) => {
                reply.send(Bytes::new());
            }
            (Ok(ToVolunteer::Trace(request, rows)), Some(reply)) if self.is_trusted(peer) => {
                let passed_on = self.node.passed_on.lock().contains(&(request, rows));
                reply.send(encode(&self.node.config.conduct.passed_on(passed_on)));
            }
            (Ok(ToVolunteer::Close(request)), None) => {
                let gateways = &self.node.config.pool.gateways;
                let Some(gateway) = Peer::index_in(gateways, peer) else { return link.close() };
                // Its first step may still be on its way, through the stages before.
                self.node.membership.refuse(gateway, request);
                self.node.close(request);
            }
            (Ok(ToVolunteer::Open(open)), Some(reply)) if self.is_auditor(peer) => {
                self.open(open, reply);
            }
            _ => link.close(),
        }
    }
}

impl Door {
    pub fn new(node: Arc<Node>) -> Self {
        Self {
            own_key: node.config.identity.public_key(),
            seal_key: SealKey::of(&node.config.identity),
            node,
        }
    }

    fn is_auditor(&self, key: PublicKey) -> bool {
        Peer::index_in(&self.node.config.pool.auditors, key).is_some()
    }

    fn is_trusted(&self, key: PublicKey) -> bool {
        self.is_auditor(key) || Peer::index_in(&self.node.config.pool.gateways, key).is_some()
    }

    fn own_up_if_behind(&self, ticket: &Ticket, at: Instant) {
        let steps = if ticket.is_only_step { Steps::One } else { Steps::Many };
        let cost_us = self.node.backlog.lock().handle_attempt(at - self.node.started, steps);
        if let Some(cost_us) = cost_us {
            self.node.membership.tell_gateway(ticket, &ToGateway::Behind(cost_us));
        }
    }

    fn take(&self, link: &Link, job: Job, at: Instant) -> Result<(), Unwanted> {
        let Node { config, membership, endpoint, sessions, queue, .. } = &*self.node;
        let (pool, stage, from) = (&*config.pool, config.stage(), link.peer());
        gate::check_ticket(pool, (self.own_key, &self.seal_key, stage), from, &job.ticket)?;
        if job.ticket.ticket.position == 0 {
            membership.note_trip(&job.ticket.ticket)?;
            self.own_up_if_behind(&job.ticket.ticket, at);
        }
        link.accept(pool.max_message_bytes(1));

        let arrival = Arc::new(Arrival { job, from, at });
        let (job, ticket) = (&arrival.job, &arrival.job.ticket.ticket);
        let vouched = Arc::new(OnceLock::new());
        let fail = |failure| {
            membership.report(ticket, failure);
            self.node.close(ticket.request);
            Ok(())
        };
        // A step out of turn was repeated or skipped by the stage before, or this volunteer restarted.
        let class = ticket.route[stage.position()].class;
        let session =
            sessions.take_step(ticket, class).filter(|_| gate::is_well_formed(pool, stage, job));
        let Some(session) = session else { return fail(Failure::BadReceipt) };
        let able = class == session.class && config.backend(class).is_some();
        if !(able && queue.push(arrival.clone(), session.clone(), vouched.clone())) {
            return fail(Failure::Unable);
        }

        // What follows overlaps with the arithmetic, and so adds nothing to the hop's time.
        // Dialling first replaces a link to an older address before the worker can use it.
        if let Some(next) =
            stage.next(ticket.route.len()).map(|next| &ticket.route[next.position()])
        {
            drop(endpoint.connect(next.key, &next.address));
        }
        let is_vouched_for = || gate::is_vouched_for(pool, stage, job, &mut session.input.lock());
        vouched.get_or_init(|| !pool.verification || is_vouched_for());
        Ok(())
    }

    fn open(&self, open: Open, reply: Reply) {
        let conduct = self.node.config.conduct.clone();
        self.node.store.find(open.request, open.rows, move |kept| {
            let (input, output) = kept.map(|[input, output]| (input, output)).unzip();
            let kept = Opening {
                input: input.filter(|_| open.input),
                output: output.filter(|_| open.output),
            };
            if let Some(shown) = conduct.opening(&open, kept) {
                reply.send(encode(&shown));
            }
        });
    }
}
