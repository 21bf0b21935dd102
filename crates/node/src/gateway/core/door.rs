//! What a gateway does with the messages of volunteers and of other gateways.
//!
//! Invariant: a stranger can say hello and goodbye and nothing else, and costs the ledger nothing
//! unless it holds an invitation.

use std::{collections::HashMap, sync::Arc, time::Duration};

use bytes::Bytes;
use hearthmesh_model::Class;
use hearthmesh_protocol::{
    Enrolment, Peer, PublicKey, Report, VolunteerId, decode, encode,
    message::{Hello, Refusal, ToGateway, Welcome},
};
use hearthmesh_transport::{Admission, Handler, Link, Reply};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{Gateway, State};
use crate::gateway::api::Api;

/// Enough for a hello with many addresses; tickets repeat those, so this bounds them too.
const HELLO_BYTES_MAX: usize = 1_024;
const QUESTION_BYTES_MAX: usize = 64 << 10;
/// Each enrolment is a write to the ledger, so an invitation gets one at most this often.
const ENROL_EVERY: Duration = Duration::from_secs(2);
/// The longest that a leaver is kept waiting for the trips and audits that need it.
const DRAIN_MAX: Duration = Duration::from_secs(10);

pub(in crate::gateway) struct Door {
    gateway: Arc<Gateway>,
    api: Arc<Api>,
    /// When each invitation may next enrol. Grows only with the invitations that were issued.
    next_enrolment: Mutex<HashMap<u64, Instant>>,
}

impl Handler for Door {
    fn admit(&self, peer: &PublicKey) -> Admission {
        match Peer::index_in(&self.gateway.node.pool.gateways, *peer) {
            Some(_) => Admission::Member { frame_limit_bytes: QUESTION_BYTES_MAX },
            None => Admission::Stranger { frame_limit_bytes: HELLO_BYTES_MAX },
        }
    }

    fn on_message(&self, link: &Link, body: Bytes, reply: Option<Reply>) {
        let from_gateway =
            || Peer::index_in(&self.gateway.node.pool.gateways, link.peer()).is_some();
        match (decode(&body), reply) {
            (Ok(ToGateway::Return(returned)), None) => {
                self.hear(link, |State { dispatcher, flights, .. }, by| {
                    if let Some(sent_ms) = flights.hand_in(by, returned) {
                        dispatcher.handle_passage(self.gateway.now_ms(), sent_ms);
                    }
                });
            }
            (Ok(ToGateway::Failure(request, why)), None) => {
                self.hear(link, |state, by| _ = state.flights.fail(by, request, why));
            }
            (Ok(ToGateway::Behind(cost_us)), None) => self.hear(link, |state, by| {
                state.dispatcher.handle_behind(self.gateway.now_ms(), by, cost_us);
            }),
            (Ok(ToGateway::Hello(hello)), Some(reply)) if body.len() <= HELLO_BYTES_MAX => {
                self.greet(link, hello, reply);
            }
            (Ok(ToGateway::Leave), Some(reply)) => self.see_off(link, reply),
            (Ok(ToGateway::Question(question)), Some(reply)) if from_gateway() => {
                let api = self.api.clone();
                tokio::spawn(async move { reply.send(api.reply(question).await) });
            }
            _ => link.close(),
        }
    }

    fn on_close(&self, link: &Link) {
        self.gateway.state.lock().lose_link(link, self.gateway.now_ms());
    }
}

impl Door {
    pub(in crate::gateway) fn new(gateway: Arc<Gateway>, api: Arc<Api>) -> Self {
        Self { gateway, api, next_enrolment: Mutex::default() }
    }

    /// Takes a volunteer's word of an attempt.
    fn hear(&self, link: &Link, take: impl FnOnce(&mut State, VolunteerId)) {
        let mut state = self.gateway.state.lock();
        match state.presences.id_of(&link.peer()) {
            Some(volunteer) => take(&mut state, volunteer),
            None => link.close(),
        }
    }

    fn greet(&self, link: &Link, hello: Hello, reply: Reply) {
        let refuse = |reply: Reply, refusal| reply.send(encode(&Err::<Welcome, _>(refusal)));
        let pool = &self.gateway.node.pool;
        let Ok(terms) = hello.invitation.check(pool.authority) else {
            refuse(reply, Refusal::ForeignInvitation);
            // Another try should cost a stranger a handshake, as it costs us a signature.
            return link.close();
        };
        if hello.model != pool.model || terms.stage.position() >= pool.stages {
            return refuse(reply, Refusal::OtherModel);
        }
        let is_allowed = !(pool.exact || terms.formerly.is_some()) || hello.class == Class::Exact;
        if !(is_allowed && self.gateway.node.model.admits(terms.stage.position(), hello.class)) {
            return refuse(reply, Refusal::OtherClass);
        }
        let (class, address) = (hello.class, hello.address.clone());
        let enrolment = Enrolment { terms, key: link.peer(), class, address };
        let known = self.gateway.state.lock().answer(&enrolment);
        if !matches!(known, Err(Refusal::NotYet)) {
            return self.gateway.conclude_greeting(link, (enrolment, hello), known, reply);
        }
        let (mut next_enrolment, now) = (self.next_enrolment.lock(), Instant::now());
        let next = next_enrolment.entry(terms.serial).or_insert(now);
        if *next > now {
            return refuse(reply, Refusal::NotYet);
        }
        *next = now + ENROL_EVERY;
        let (gateway, link) = (self.gateway.clone(), link.clone());
        tokio::spawn(async move {
            let saved = gateway.save_report(Report::Enrol(enrolment.clone())).await;
            let state = gateway.state.lock();
            let answer = match state.answer(&enrolment) {
                // The ledger took the report and made no member of it.
                Err(Refusal::NotYet)
                    if saved.is_ok() && state.presences.id_of(&enrolment.key).is_none() =>
                {
                    Err(Refusal::SpentInvitation)
                }
                answer => answer,
            };
            drop(state);
            gateway.conclude_greeting(&link, (enrolment, hello), answer, reply);
        });
    }

    fn see_off(&self, link: &Link, reply: Reply) {
        if self.gateway.decide(|state, now_ms| state.asks_to_stay(link, now_ms)) {
            return reply.send(encode(&Refusal::NotYet));
        }
        let leaver = self.gateway.decide(|state, now_ms| {
            let id = state.begin_leaving(link)?;
            state.dispatcher.report(now_ms, Report::Leave(id));
            Some(id)
        });
        let Some(id) = leaver else { return reply.send(Bytes::new()) };
        let gateway = self.gateway.clone();
        tokio::spawn(tokio::time::timeout(DRAIN_MAX, async move {
            while gateway.state.lock().dispatcher.is_needed(id) {
                sleep(Duration::from_millis(100)).await;
            }
            reply.send(Bytes::new());
        }));
    }
}

impl Gateway {
    fn conclude_greeting(
        &self,
        link: &Link,
        (enrolment, hello): (Enrolment, Hello),
        answer: Result<Welcome, Refusal>,
        reply: Reply,
    ) {
        reply.send(encode(&answer));
        let mut state = self.state.lock();
        // Checked under the lock, since `on_close` may have come and gone.
        if answer.is_ok() && !link.is_closed() {
            link.accept(self.node.pool.max_message_bytes(1));
            state.arrive(link.clone(), enrolment, &hello);
            self.room.notify_waiters();
        }
    }
}
