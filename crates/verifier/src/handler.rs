//! Calls that come over links: the other verifiers' for the ledger, and the gateways'.
//!
//! Invariants:
//! - Only keys that the pool file lists now are heard. A gateway speaks only for itself. Auditors and
//!   the relay read the register, and auditors deliver records, which prove themselves.
//! - A gateway's lease is renewed only by a leader that a majority has lately acknowledged.
//! - Each kind of call has its own bound, so a flood of public reads cannot hold up a commit.

use std::{sync::Arc, time::Duration};

use axum::{Router, body::Body, extract::Request, http::header::CONTENT_TYPE};
use bytes::Bytes;
use hearthmesh_dispatch::MAJORITY_LEASE_MS;
use hearthmesh_host::{
    Courier, Keyring, Trusted,
    courier::{self, told},
    date_ms,
    operator::Role,
};
use hearthmesh_ledger::{Ledger, Seat};
use hearthmesh_protocol::{
    LostRecheck, Progress, PublicKey, RegisterUpdate, RequestId, Settled, ToLeader, VolunteerId,
    decode, encode,
    message::{Page, ToVerifier},
};
use hearthmesh_transport::{Admission, Handler, Link, Reply};
use tokio::sync::Semaphore;
use tower_service::Service;

use super::{
    StateMachine,
    clocks::Clocks,
    followers::Followers,
    leading::Leading,
    network::{Sender, ToPeer, Verifiers},
    proposer::Proposer,
    signer::Signer,
};

/// Above any batch, verdict or piece of a snapshot, and within what a link will queue.
const FRAME_BYTES_MAX: usize = 32 << 20;

const FOLLOWER_BYTES_MAX: usize = 64;

/// Calls of one kind that may be under way. Further ones are declined.
const CALLS_MAX: usize = 512;

pub struct LinkHandler {
    keyring: Arc<Keyring>,
    seat: Seat,
    signer: Signer,
    peers: Arc<Verifiers>,
    ledger: Ledger<StateMachine>,
    proposer: Proposer,
    runs: Arc<Leading>,
    /// What each may read.
    for_gateways: Router,
    for_auditors: Router,
    courier: Arc<Courier>,
    clocks: Clocks,
    followers: Followers,
    ledger_calls: Arc<Semaphore>,
    submissions: Arc<Semaphore>,
    answers: Arc<Semaphore>,
    deliveries: Arc<Semaphore>,
    relays: Arc<Semaphore>,
    reads: Arc<Semaphore>,
}

impl LinkHandler {
    pub fn new(
        node: &Trusted,
        proposer: Proposer,
        runs: Arc<Leading>,
        (for_gateways, for_auditors): (Router, Router),
        courier: Arc<Courier>,
    ) -> Self {
        let room = || Arc::new(Semaphore::new(CALLS_MAX));
        let Proposer { ledger, keyring, seat, peers, .. } = proposer.clone();
        Self {
            followers: Followers::default(),
            clocks: Clocks::new(keyring.clone()),
            keyring,
            proposer,
            runs,
            seat,
            signer: Signer::new(node),
            peers,
            ledger,
            for_gateways: for_gateways.with_state(()),
            for_auditors: for_auditors.with_state(()),
            courier,
            ledger_calls: room(),
            submissions: room(),
            answers: room(),
            deliveries: room(),
            relays: room(),
            reads: room(),
        }
    }

    /// A gateway that cannot reach the leader still reaches a majority, so followers pass its calls on.
    fn on_gateway_call(&self, gateway: u16, body: Bytes, reply: Reply, may_relay: bool) {
        let leader = self.ledger.leader().filter(|leader| may_relay && *leader != self.seat);
        match (decode(&body), leader) {
            (Ok(ToVerifier::Read(path)), _) => self.on_read(self.for_gateways.clone(), path, reply),
            (Ok(ToVerifier::Leader(call)), _) => self.on_delivery(call, reply),
            (Ok(ToVerifier::Outbox(call)), _) => {
                self.courier.answer(Some(gateway.into()), call, reply)
            }
            (Ok(_), Some(leader)) if self.ledger.is_in_touch() => {
                let peers = self.peers.clone();
                answer_later(&self.relays, reply, async move {
                    peers
                        .relay(leader, ToPeer::Relayed(gateway, body))
                        .await
                        .unwrap_or_else(|| told(None::<()>))
                });
            }
            (Ok(ToVerifier::Ping), _) => reply.send(told(self.leading().map(|_| self.seat as u16))),
            (Ok(ToVerifier::Progress(progress)), _) if progress.gateway == gateway => {
                reply.send(told(self.settle(progress).map(|settled| (settled, self.seat as u16))));
            }
            (Ok(ToVerifier::Absent(absent)), _) => {
                let missed = self.leading().and_then(|term| {
                    self.clocks.with(term, gateway, |clock, now_ms| {
                        clock.handle_absent(now_ms, gateway, absent)
                    })
                });
                reply.send(told(missed));
            }
            (Ok(ToVerifier::LostRechecks(in_reach, after)), _) => {
                reply.send(told(self.lost_rechecks(gateway, &in_reach, after)));
            }
            (Ok(ToVerifier::HasSaved(batches)), _) => {
                let version = self.ledger.peek(|StateMachine { judge, .. }, _| {
                    batches.iter().all(|id| judge.has_applied(*id)).then(|| judge.roster().version)
                });
                reply.send(told(self.leading().and(version.ok())));
            }
            (Ok(ToVerifier::Date), _) => self.tell_date(reply),
            (Ok(ToVerifier::Answers(record)), _) => {
                let proposer = self.proposer.clone();
                answer_later(
                    &self.answers,
                    reply,
                    async move { told(proposer.commit(record).await) },
                );
            }
            (Ok(ToVerifier::Submit(batches)), _)
                if batches.iter().all(|b| b.id.gateway == gateway) =>
            {
                let proposer = self.proposer.clone();
                answer_later(&self.submissions, reply, async move {
                    told(proposer.submit(Vec::new(), batches).await.ok().flatten())
                });
            }
            (Ok(_), _) => {
                tracing::warn!(gateway, "a gateway spoke for another: do the pool files differ?")
            }
            (Err(error), _) => tracing::warn!(gateway, %error, "a gateway runs another version"),
        }
    }

    fn on_read(&self, router: Router, path: String, reply: Reply) {
        answer_later(&self.reads, reply, async move { told(read(router, &path).await) });
    }

    fn on_delivery(&self, call: ToLeader, reply: Reply) {
        let proposer = self.proposer.clone();
        answer_later(&self.deliveries, reply, async move {
            proposer.ask_leader(call, Sender::Other).await.unwrap_or_else(|| told(None::<()>))
        });
    }

    fn lost_rechecks(
        &self,
        gateway: u16,
        in_reach: &[VolunteerId],
        after: Option<RequestId>,
    ) -> Option<Vec<LostRecheck>> {
        let term = self.leading()?;
        let lost = self.ledger.peek(|StateMachine { judge, intake, .. }, _| {
            self.clocks.with(term, gateway, |clock, now_ms| {
                let is_gone = |gateway, run| clock.is_gone(now_ms, gateway, run);
                intake.lost_rechecks(judge, (in_reach, after), is_gone)
            })
        });
        lost.ok()?
    }

    fn tell_date(&self, reply: Reply) {
        let (peers, seat) = (self.peers.clone(), self.seat);
        answer_later(&self.reads, reply, async move { told(peers.date_ms(seat).await) });
    }

    fn is_follower(&self, key: PublicKey) -> bool {
        let pool = self.keyring.pool();
        pool.auditors
            .iter()
            .map(|it| it.key)
            .chain(pool.relay.iter().map(|it| it.key))
            .any(|it| it == key)
    }

    /// What a follower lacks that `has` this version, if anything. None if this replica cannot tell.
    fn register_since(&self, has: u64) -> Option<Option<RegisterUpdate>> {
        let state = self.ledger.peek(|StateMachine { judge, .. }, _| {
            (judge.roster().register.clone(), judge.register_since(has))
        });
        let (register, changes) = state.ok().filter(|_| self.ledger.is_in_touch())?;
        // An older one is the leader's after a restore, and otherwise one that is catching up.
        let is_current = register.version >= has || self.leading().is_some();
        is_current
            .then(|| (register.version != has).then(|| self.followers.update(register, changes)))
    }

    /// The term, if this replica may renew leases.
    fn leading(&self) -> Option<u64> {
        self.ledger.leading(Duration::from_millis(MAJORITY_LEASE_MS))
    }

    fn settle(&self, progress: Progress) -> Option<Settled> {
        let (majority_age, term) = (self.ledger.majority_age()?, self.leading()?);
        let (time, version) = (self.runs.admit(&progress)?, progress.roster_version);
        let settled = self.ledger.peek(|StateMachine { judge, intake, .. }, _| {
            self.clocks.with(term, progress.gateway, |clock, now_ms| {
                clock.handle(
                    now_ms,
                    progress,
                    (judge.now_ms(), judge.roster_since(version)),
                    intake.draws(),
                )
            })
        });
        let mut settled = settled.ok().flatten()??;
        (settled.ledger, settled.majority_age_ms) = (Some(time), majority_age.as_millis() as u64);
        settled.sign(&self.signer.key_in(Some(&self.keyring.pool()))?, version);
        Some(settled)
    }
}

impl Handler for LinkHandler {
    fn admit(&self, peer: &PublicKey) -> Admission {
        let sits = |role| self.keyring.seat(role, *peer).is_some();
        match sits(Role::Verifier) || sits(Role::Gateway) {
            true => Admission::Member { frame_limit_bytes: FRAME_BYTES_MAX },
            _ if sits(Role::Auditor) => {
                Admission::Member { frame_limit_bytes: courier::CALL_BYTES_MAX }
            }
            _ if self.is_follower(*peer) => {
                Admission::Member { frame_limit_bytes: FOLLOWER_BYTES_MAX }
            }
            _ => Admission::Refuse,
        }
    }

    fn on_message(&self, link: &Link, body: Bytes, reply: Option<Reply>) {
        let Some(reply) = reply else { return };
        if let Some(gateway) = self.keyring.seat(Role::Gateway, link.peer()) {
            return self.on_gateway_call(gateway as u16, body, reply, true);
        }
        if self.keyring.seat(Role::Auditor, link.peer()).is_some() {
            match decode(&body) {
                Ok(ToVerifier::Leader(call)) => return self.on_delivery(call, reply),
                Ok(ToVerifier::Read(path)) => {
                    return self.on_read(self.for_auditors.clone(), path, reply);
                }
                _ => {}
            }
        }
        if self.keyring.seat(Role::Verifier, link.peer()).is_none() {
            return match decode(&body).ok().filter(|_| self.is_follower(link.peer())) {
                Some(ToVerifier::Register(has)) => reply.send(told(self.register_since(has))),
                Some(ToVerifier::Date) => self.tell_date(reply),
                _ => link.close(),
            };
        }
        match decode(&body) {
            Ok(ToPeer::Ledger(call)) => {
                let ledger = self.ledger.clone();
                answer_later(&self.ledger_calls, reply, async move { ledger.handle(&call).await });
            }
            Ok(ToPeer::Relayed(gateway, call)) => self.on_gateway_call(gateway, call, reply, false),
            Ok(ToPeer::Leader(call, sender)) => {
                let proposer = self.proposer.clone();
                answer_later(&self.deliveries, reply, async move {
                    proposer.answer_outbox(call, sender).await
                });
            }
            Ok(ToPeer::Date) => reply.send(encode(&date_ms())),
            Ok(ToPeer::PoolAfter(edition)) => {
                let pool = self.keyring.pool();
                reply.send(encode(&(pool.edition > edition).then_some(&pool.text)));
            }
            Err(error) => tracing::warn!(%error, "a verifier runs another version"),
        }
    }
}

/// Declines the call if there is no `room`.
fn answer_later(
    room: &Arc<Semaphore>,
    reply: Reply,
    answer: impl Future<Output = Bytes> + Send + 'static,
) {
    let Ok(place) = room.clone().try_acquire_owned() else { return };
    tokio::spawn(async move {
        reply.send(answer.await);
        drop(place);
    });
}

/// `None` if this replica refuses, so that the caller tries another.
async fn read(mut router: Router, path: &str) -> Option<Page> {
    let Ok(response) = router.call(Request::get(path).body(Body::empty()).ok()?).await;
    let (head, body) = response.into_parts();
    let content_type = head.headers.get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
    let content_type = content_type.unwrap_or("text/plain").to_owned();
    let body = axum::body::to_bytes(body, FRAME_BYTES_MAX).await.ok()?;
    let page = Page { status: head.status.as_u16(), content_type, body };
    (!head.status.is_server_error()).then_some(page)
}
