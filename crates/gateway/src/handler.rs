//! What a gateway does with the messages of volunteers and of other gateways.
//!
//! Invariant: a stranger can say hello and goodbye and nothing else, and costs the ledger nothing
//! unless it holds an invitation. Nobody is welcomed before the gateway has caught up.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::BoxFuture;
use hearthmesh_host::{Trusted, courier, operator::Role};
use hearthmesh_model::Class;
use hearthmesh_protocol::{
    Binding, Enrolment, PublicKey, Report, decode, encode,
    message::{Failure, Hello, Refusal, Return, ToGateway, Welcome},
};
use hearthmesh_transport::{Admission, Handler, Link, Reply};
use tokio::time::sleep;

use crate::{
    answers::AnswerBook,
    caches::moves::Moves,
    ledger::Ledger,
    members::{Crew, Members, liveness},
    shard::flights::Flights,
    strands::start_now,
};

/// Enough for a hello with many addresses; tickets repeat those, so this bounds them too.
const HELLO_BYTES_MAX: usize = 1_024;
/// No volunteer takes more jobs than this into its backlog. Only those that it is dealt fill it.
const VOLUNTEER_QUEUE_BYTES: usize = 1 << 30;
/// A link carries replies too, and one may be a whole roster. A parked turn's tensor comes on top.
const QUESTION_BYTES_MAX: usize = 16 << 20;
/// So long a hello waits for a gateway that has just started. With an enrolment, less than its volunteer waits.
const CATCH_UP_WAIT: Duration = Duration::from_secs(4);
/// How long a leaver waits for its audits without a majority, when none can finish.
const DRAIN_IN_OUTAGE_MS: u64 = 10_000;

/// Replies to another gateway's question about an answer.
pub(super) type Replier = Box<dyn Fn(Bytes) -> BoxFuture<'static, Bytes> + Send + Sync>;

pub(super) struct GatewayHandler {
    pub(super) node: Arc<Trusted>,
    pub(super) book: Arc<AnswerBook>,
    pub(super) members: Members,
    pub(super) flights: Arc<Flights>,
    pub(super) ledger: Arc<Ledger>,
    pub(super) moves: Arc<Moves>,
    pub(super) replier: Replier,
}

impl Handler for GatewayHandler {
    fn admit(&self, peer: &PublicKey) -> Admission {
        match self.is_gateway(*peer) {
            true => Admission::Member {
                frame_limit_bytes: QUESTION_BYTES_MAX + self.node.pool.max_message_bytes(1),
            },
            false if self.is_trusted(*peer) => {
                Admission::Member { frame_limit_bytes: courier::CALL_BYTES_MAX }
            }
            false => Admission::Stranger { frame_limit_bytes: HELLO_BYTES_MAX },
        }
    }

    fn on_message(&self, link: &Link, body: Bytes, reply: Option<Reply>) {
        match (decode(&body), reply) {
            (Ok(ToGateway::Return(returned)), None) => self.hand_in(link, returned),
            (Ok(ToGateway::Returns(convoy)), None) => match convoy.into_returns() {
                Some(all) => all.into_iter().for_each(|it| self.hand_in(link, it)),
                None => link.close(),
            },
            (Ok(word), None) => self.hear(link, word),
            // Each costs a signature's check, and only strangers' work is held to a share of the thread.
            (Ok(ToGateway::Hello(hello)), Some(reply))
                if body.len() <= HELLO_BYTES_MAX && link.is_stranger() =>
            {
                self.greet(link, hello, reply);
            }
            (Ok(ToGateway::Probe(_)), Some(reply)) if !link.is_stranger() => {
                reply.send(Bytes::new())
            }
            (Ok(ToGateway::Leave), Some(reply)) => self.see_off(link, reply),
            (Ok(ToGateway::Question(question)), Some(reply)) if self.is_gateway(link.peer()) => {
                let answer = (self.replier)(question);
                tokio::spawn(async move { reply.send(answer.await) });
            }
            (Ok(ToGateway::Turns(call)), Some(reply))
                if let Some(from) = self.node.keyring.seat(Role::Gateway, link.peer()) =>
            {
                reply.send(self.moves.reply(from, &call).unwrap_or_default());
            }
            (Ok(ToGateway::Outbox(call)), Some(reply)) if self.is_trusted(link.peer()) => {
                let gateway = self.node.keyring.seat(Role::Gateway, link.peer());
                self.ledger.courier.answer(gateway, call, reply);
            }
            (Ok(ToGateway::Members), Some(reply))
                if self.is_trusted(link.peer()) || self.is_relay(link.peer()) =>
            {
                reply.send(encode(&self.node.keyring.members()));
            }
            (Ok(ToGateway::Binding(shown)), Some(reply)) if link.is_stranger() => {
                let (invitation, binding) = *shown;
                if binding.key == link.peer() && self.members.is_lost(&invitation, &binding) {
                    self.members.give_back(binding);
                }
                reply.send(Bytes::new());
            }
            _ => link.close(),
        }
    }

    fn on_close(&self, link: &Link) {
        let mut state = self.members.lock();
        if state.presences.remove(link) {
            liveness::lose(&mut state, link.peer(), self.members.now_ms());
        }
    }
}

impl GatewayHandler {
    /// One that is added to this cell counts after a start, and one in another cell at once.
    fn is_gateway(&self, key: PublicKey) -> bool {
        let node = &self.node;
        node.keyring.seat(Role::Gateway, key).is_some()
            || node.keyring.pool().gateways.iter().any(|it| it.key == key && it.cell != node.cell())
    }

    fn is_trusted(&self, key: PublicKey) -> bool {
        let roles = [Role::Gateway, Role::Auditor, Role::Verifier];
        roles.into_iter().any(|role| self.node.keyring.seat(role, key).is_some())
    }

    fn is_relay(&self, key: PublicKey) -> bool {
        self.node.keyring.pool().relay.as_ref().is_some_and(|it| it.key == key)
    }

    /// Takes a step that has come back. As a rule that needs nothing under the dispatcher's lock.
    fn hand_in(&self, link: &Link, returned: Return) {
        let (members, key) = (&self.members, link.peer());
        let by = self.flights.last_of(returned.request, key);
        let Some(by) = by.or_else(|| members.lock().presences.id_of(&key)) else {
            return link.close();
        };
        if self.flights.heard(returned.request) == Some(0)
            && let Some(route) = self.flights.route(returned.request)
            && route.last() == Some(&by)
        {
            liveness::note_reached(&mut members.lock(), &route);
        }
        if let Some(passage) = self.flights.hand_in(members.now_ms(), by, returned) {
            members.lock().dispatcher.handle_passage(passage.back_ms, passage.sent_ms);
        }
    }

    /// Takes a volunteer's other word of its work.
    fn hear(&self, link: &Link, word: ToGateway) {
        let (Crew { dispatcher, presences, flights, .. }, now_ms) =
            (&mut *self.members.lock(), self.members.now_ms());
        match (presences.id_of(&link.peer()), word) {
            (Some(by), ToGateway::Failure(request, why)) => {
                let route = flights.route(request).filter(|_| why == Failure::NextUnreachable);
                let next = route.iter().flatten().skip_while(|id| **id != by).nth(1);
                if let Some(next) = next.and_then(|id| presences.of(dispatcher.roster(), *id)) {
                    next.note_miss();
                }
                flights.fail(by, request, why);
            }
            (Some(by), ToGateway::Behind(cost_us)) => dispatcher.handle_behind(now_ms, by, cost_us),
            (Some(_), ToGateway::Line(line)) => {
                presences.on(link).into_iter().for_each(|presence| presence.contact.line = line);
                presences.review(dispatcher, link.peer());
            }
            // The line that follows has it reviewed.
            (Some(_), ToGateway::NeedsExact(is_so)) => {
                presences.on(link).into_iter().for_each(|presence| presence.needs_exact = is_so);
            }
            _ => link.close(),
        }
    }

    fn greet(&self, link: &Link, hello: Hello, reply: Reply) {
        let (enrolment, is_new) = match self.vet(link, &hello) {
            Ok(vetted) => vetted,
            Err(refusal) => {
                reply.send(encode(&Err::<Welcome, _>(refusal)));
                // Another try should cost a stranger a handshake, as it costs us a signature.
                return if refusal == Refusal::ForeignInvitation {
                    link.close()
                };
            }
        };
        let (members, ledger, link) = (self.members.clone(), self.ledger.clone(), link.clone());
        let (node, book) = (self.node.clone(), self.book.clone());
        start_now(Box::pin(async move {
            if !ledger.is_believed_within(CATCH_UP_WAIT).await {
                return reply.send(encode(&Err::<Welcome, _>(Refusal::NotYet)));
            }
            // That goes first, so that it has its old name back.
            if is_new
                && let Some(lost) = lost_binding(&members, &link, &hello)
                && ledger.submit(Report::Bindings(vec![lost])).await.is_err()
            {
                return reply.send(encode(&Err::<Welcome, _>(Refusal::NotYet)));
            }
            // Catching up may have shown it to be a member.
            let is_new = is_new && is_newcomer(&members.lock(), &enrolment);
            let is_saved = is_new && ledger.submit(Report::Enrol(enrolment.clone())).await.is_ok();
            let is_turned_down =
                is_saved && members.lock().presences.id_of(&enrolment.key).is_none();
            if is_turned_down {
                // The invitation may have expired by a date that this gateway had not heard.
                ledger.hear_date().await;
            }
            let state = &mut *members.lock();
            let Crew { dispatcher, presences, .. } = state;
            // Under the lock, so a revocation is either seen here or finds it present.
            let (register, terms) = (&dispatcher.roster().register, enrolment.invitation.terms);
            let is_revoked = node.keyring.revocations.put_out(register, terms);
            let answer = match presences.answer(dispatcher.roster(), &enrolment) {
                Ok(_) if is_revoked => Err(Refusal::Revoked),
                Err(Refusal::NotYet) if is_turned_down => {
                    let why = node.keyring.admit(&enrolment.invitation, Some(enrolment.key));
                    why.and(Err(terms
                        .formerly
                        .map_or(Refusal::SpentInvitation, |_| Refusal::NoReturn)))
                }
                answer => answer,
            };
            reply.send(encode(&answer));
            // Checked under the lock, since `on_close` may have come and gone.
            if answer.is_ok() && !link.is_closed() {
                link.confine(VOLUNTEER_QUEUE_BYTES);
                link.accept(node.pool.max_message_bytes(1));
                node.keyring.tell([&link]);
                let id = presences.id_of(&enrolment.key);
                if let Some(member) = id.and_then(|id| dispatcher.roster().members.get(&id)) {
                    book.with(|book, _| book.numbering.handle_link(member.holder()));
                }
                // Tickets from the time of an older link are good no longer, as if it had hung up.
                if presences.arrive(dispatcher, &link, enrolment, hello) {
                    liveness::lose(state, link.peer(), members.now_ms());
                }
                members.room.notify_waiters();
            }
        }));
    }

    /// Gives what a volunteer asks to be enrolled as, and whether the ledger has to be told of that.
    fn vet(&self, link: &Link, hello: &Hello) -> Result<(Enrolment, bool), Refusal> {
        let (pool, class) = (&self.node.pool, hello.class);
        let invitation = hello.invitation;
        let has_lease = self.members.lock().dispatcher.has_lease(self.members.now_ms());
        let lost = lost_binding(&self.members, link, hello);
        let terms = match self.node.keyring.admit(&invitation, Some(link.peer())) {
            Err(_) if let Some(lost) = lost => {
                self.members.give_back(lost);
                Err(Refusal::NotYet)
            }
            // It may be bound to this key by now, and a refusal is final.
            Err(Refusal::Expired | Refusal::ForeignInvitation)
                if invitation.root == pool.root && !has_lease =>
            {
                Err(Refusal::NotYet)
            }
            terms => terms,
        }?;
        if terms.cell() != self.node.cell() {
            return Err(Refusal::OtherCell(terms.cell()));
        }
        if hello.model != pool.model || terms.stage.position() >= pool.stages {
            return Err(Refusal::OtherModel);
        }
        let is_allowed = !(pool.exact || terms.is_exact_only()) || class == Class::Exact;
        if !(is_allowed && self.node.model.admits(terms.stage.position(), class)) {
            return Err(Refusal::OtherClass);
        }
        let enrolment =
            Enrolment { invitation, key: link.peer(), class, address: hello.address.clone() };
        let is_new = lost.is_some() || is_newcomer(&self.members.lock(), &enrolment);
        if is_new && !self.members.lock().presences.may_write(terms) {
            return Err(Refusal::NotYet);
        }
        Ok((enrolment, is_new))
    }

    /// Replies at once, so that a leaver can tell a gateway that needs it from one that hangs.
    fn see_off(&self, link: &Link, reply: Reply) {
        let members = &self.members;
        match members.decide(|it, now_ms| it.presences.leave(&mut it.dispatcher, link, now_ms)) {
            Err(refusal) => return reply.send(encode(&refusal)),
            Ok(None) => {}
            Ok(Some(id)) => {
                let (members, link) = (members.clone(), link.clone());
                tokio::spawn(async move {
                    while can_drain(&members, &link) == Some(true) && !link.is_closed() {
                        sleep(Duration::from_millis(100)).await;
                    }
                    members.decide(|it, now_ms| it.dispatcher.report(now_ms, Report::Leave(id)));
                });
            }
        }
        match can_drain(members, link) {
            Some(true) => reply.send(encode(&Refusal::NotYet)),
            Some(false) => drop(reply),
            None => reply.send(Bytes::new()),
        }
    }
}

/// If the leaver on `link` is still needed: whether waiting can end that.
fn can_drain(members: &Members, link: &Link) -> Option<bool> {
    let Crew { dispatcher, presences, .. } = &mut *members.lock();
    let id = presences.id_of(&link.peer()).filter(|id| dispatcher.is_needed(*id))?;
    let now_ms = members.now_ms();
    // Attempts need no majority.
    let is_draining = dispatcher.has_lease(now_ms) || dispatcher.volunteers().is_at_work(id);
    // One whose link broke while it was leaving asks again, with no hello.
    let Some(drained_ms) = presences.on(link).map(|it| &mut it.drained_ms) else {
        return Some(is_draining);
    };
    if is_draining {
        *drained_ms = Some(now_ms);
    }
    Some(now_ms < *drained_ms.get_or_insert(now_ms) + DRAIN_IN_OUTAGE_MS)
}

/// Whether the ledger has yet to take `enrolment`.
fn is_newcomer(state: &Crew, enrolment: &Enrolment) -> bool {
    state.presences.answer(state.dispatcher.roster(), enrolment).err() == Some(Refusal::NotYet)
}

/// The binding that a volunteer carries in its `hello`, if that is its own and the ledger has lost it in a restore.
fn lost_binding(members: &Members, link: &Link, hello: &Hello) -> Option<Binding> {
    let own = hello.binding.as_deref().filter(|it| it.key == link.peer());
    own.filter(|it| members.is_lost(&hello.invitation, it)).copied()
}
