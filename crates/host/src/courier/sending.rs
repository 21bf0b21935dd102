//! Takes the outbox's records to the leader, and copies of them to other trusted nodes.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use hearthmesh_ledger::call_timeout;
use hearthmesh_protocol::{
    Ban, Delivered, Offered, Parcel, Record, ToLeader, ToOutbox, decode, encode,
    message::{ToAuditor, ToGateway, ToVerifier, Unavailable},
};
use hearthmesh_trust::outbox::Consignment;
use serde::de::DeserializeOwned;
use tokio::time::{sleep, timeout};

use super::{Courier, told};
use crate::{Client, operator::Role};

const DELIVER_TIMEOUT: Duration = Duration::from_secs(2);
const COPY_TIMEOUT: Duration = Duration::from_millis(1_500);
const DELIVER_AGAIN_AFTER: Duration = Duration::from_millis(50);
const LOOK_EVERY: Duration = Duration::from_millis(250);

impl Courier {
    /// Delivers and copies, for ever. It reaches the leader by `ask_leader`.
    pub async fn keep<Reply: Future<Output = Option<Bytes>>>(
        &self,
        ask_leader: impl Fn(ToLeader) -> Reply,
    ) -> ! {
        tokio::join!(self.keep_delivering(&ask_leader), self.keep_copying()).1
    }

    /// The same for a node that does not follow who leads. It calls one verifier until that fails, and then the next.
    pub async fn keep_through_any_verifier(&self) -> ! {
        let verifiers = &Vec::from_iter(self.peers.iter().filter(|it| it.role == Role::Verifier));
        let failures = &AtomicUsize::new(0);
        let ask = |call| async move {
            let verifier = verifiers[failures.load(Relaxed) % verifiers.len()];
            let reply = verifier.upload(encode(&ToVerifier::Leader(call)), DELIVER_TIMEOUT).await;
            let reply = reply.filter(|it| *it != told(None::<()>));
            failures.fetch_add(reply.is_none().into(), Relaxed);
            reply
        };
        self.keep(ask).await
    }

    /// Puts in the outbox every revocation that this node has heard of.
    pub fn add_revocations(&self) {
        let all = self.node.keyring.revocations.all().into_iter();
        self.add_bans(all.map(|(serial, signature)| Ban::Revocation(serial, signature)));
    }

    /// Adds those of `bans` that are new. Their signatures have been checked.
    pub fn add_bans(&self, bans: impl IntoIterator<Item = Ban>) {
        self.change(|outbox, _| bans.into_iter().for_each(|it| _ = outbox.add(Record::Ban(it))));
    }

    /// The other trusted nodes.
    pub fn peers(&self) -> &[Client] {
        &self.peers
    }

    async fn keep_delivering<Reply: Future<Output = Option<Bytes>>>(
        &self,
        ask: &impl Fn(ToLeader) -> Reply,
    ) {
        let mut changes = self.changes();
        loop {
            let (parcels, due_ms) = {
                let mut outbox = self.outbox.lock();
                (outbox.poll_delivery(self.now_ms()), outbox.next_delivery_ms())
            };
            let Some(parcels) = parcels else {
                let wait = due_ms.map(|it| Duration::from_millis(it.saturating_sub(self.now_ms())));
                _ = timeout(wait.unwrap_or(Duration::MAX), changes.changed()).await;
                continue;
            };
            let mut is_there = self.deliver(&parcels, ask).await.is_some();
            // Records are large, so they are offered again only once there is a leader.
            while !is_there {
                sleep(DELIVER_AGAIN_AFTER).await;
                let probe = heard::<Offered<Delivered>>(ask(ToLeader::Deliver(Vec::new(), 0)));
                is_there = probe.await.is_some();
            }
        }
    }

    async fn deliver<Reply: Future<Output = Option<Bytes>>>(
        &self,
        parcels: &[Arc<Parcel>],
        ask: &impl Fn(ToLeader) -> Reply,
    ) -> Option<()> {
        let (keyring, pool) = (&self.node.keyring, self.node.keyring.pool());
        let answer: Delivered = offer(
            parcels,
            |records| heard(ask(ToLeader::Deliver(records, pool.edition))),
            |piece| heard(ask(ToLeader::Piece(piece))),
        )
        .await?;
        self.change(|outbox, now_ms| outbox.handle_delivered(now_ms, &answer, pool.edition));
        if answer.edition != pool.edition && !answer.refused.is_empty() {
            let later: Option<String> = heard(ask(ToLeader::Pool(pool.text.clone()))).await?;
            later.and_then(|it| keyring.swap_pool(it));
        }
        Some(())
    }

    async fn keep_copying(&self) -> ! {
        let (mut changes, mut under_way) = (self.changes(), FuturesUnordered::new());
        let mut revocations = 0;
        loop {
            let known = self.node.keyring.revocations.count();
            if std::mem::replace(&mut revocations, known) != known {
                self.add_revocations();
            }
            let due = std::iter::from_fn(|| self.outbox.lock().poll_copy(self.now_ms()));
            under_way.extend(due.map(|it| self.copy(it)));
            tokio::select! {
                Some(()) = under_way.next() => {}
                _ = timeout(LOOK_EVERY, changes.changed()) => {}
            }
        }
    }

    async fn copy(&self, Consignment { peer, parcels }: Consignment) {
        let client = &self.peers[peer];
        let reply = offer(
            &parcels,
            |records| client.call_outbox(ToOutbox::Carry(self.start, records)),
            |piece| client.call_outbox(ToOutbox::Piece(piece)),
        )
        .await;
        self.change(|outbox, now_ms| outbox.handle_copied(now_ms, peer, reply));
    }
}

impl Client {
    /// Calls that node's outbox. None if it declines or is silent.
    pub async fn call_outbox<T: DeserializeOwned>(&self, call: ToOutbox) -> Option<T> {
        let message = match self.role {
            Role::Gateway => encode(&ToGateway::Outbox(call)),
            Role::Auditor => encode(&ToAuditor::Outbox(call)),
            Role::Verifier => encode(&ToVerifier::Outbox(call)),
        };
        heard(self.upload(message, COPY_TIMEOUT)).await
    }

    /// A call with time on top for `message` to cross the slowest link that the ledger allows for.
    async fn upload(&self, message: Bytes, limit: Duration) -> Option<Bytes> {
        let crossing = call_timeout(message.len()) - call_timeout(0);
        self.expect_silence(crossing);
        self.call(message, limit + crossing).await
    }
}

/// What a `reply` says, unless that is that its node cannot.
async fn heard<T: DeserializeOwned>(reply: impl Future<Output = Option<Bytes>>) -> Option<T> {
    decode::<Result<T, Unavailable>>(&reply.await?).ok()?.ok()
}

/// Offers the records of `parcels`, and again after the pieces that their taker lacks.
async fn offer<T, Offer, Piece>(
    parcels: &[Arc<Parcel>],
    send_records: impl Fn(Vec<Record>) -> Offer,
    send_piece: impl Fn(Bytes) -> Piece,
) -> Option<T>
where
    Offer: Future<Output = Option<Offered<T>>>,
    Piece: Future<Output = Option<()>>,
{
    let records = Vec::from_iter(parcels.iter().map(|it| it.record.clone()));
    let lacking = match send_records(records.clone()).await? {
        Offered::Taken(answer) => return Some(answer),
        Offered::Lacks(hashes) => hashes,
    };
    let pieces = parcels.iter().flat_map(|it| it.named_pieces());
    let pieces = pieces.filter(|(hash, _)| lacking.contains(hash)).map(|(_, it)| it.clone());
    for piece in Vec::from_iter(pieces) {
        send_piece(piece).await?;
    }
    match send_records(records).await? {
        Offered::Taken(answer) => Some(answer),
        Offered::Lacks(_) => None,
    }
}
