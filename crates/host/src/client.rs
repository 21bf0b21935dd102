//! A trusted node that this one calls.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use hearthmesh_protocol::{Cell, Peer, encode, message::ToAuditor};
use hearthmesh_transport::Endpoint;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{Keyring, Trusted, operator::Role};

/// A link that answers nothing for this long is replaced. TCP doubles its wait with every loss, so
/// after a partition the old one would stay silent for about as long again.
const STALLED_AFTER: Duration = Duration::from_secs(2);

static DIALS: AtomicU64 = AtomicU64::new(0);

/// The way to whoever has one seat of the pool file.
pub struct Client {
    endpoint: Endpoint,
    keyring: Arc<Keyring>,
    /// That node's.
    pub role: Role,
    /// Its place among the nodes of that role.
    pub seat: usize,
    /// At this node's start it was an auditor of another cell.
    pub is_foreign: bool,
    own_cell: Cell,
    /// The model that each call names, as [`ToAuditor::Of`] asks.
    later_model: Option<[u8; 32]>,
    /// When the first call was made that has timed out since the last answer, or is large. Later by the
    /// time that large ones take.
    silent_since: Mutex<Option<Instant>>,
}

impl Client {
    /// The way to a `seat` of `role`, which need not be taken yet.
    pub fn new(endpoint: &Endpoint, node: &Trusted, role: Role, seat: usize) -> Self {
        let auditor = node.pool.auditors.get(seat).filter(|_| role == Role::Auditor);
        Self {
            endpoint: endpoint.clone(),
            keyring: node.keyring.clone(),
            role,
            seat,
            is_foreign: auditor.is_some_and(|it| it.cell != node.cell()),
            own_cell: node.cell(),
            later_model: Some(node.pool.model)
                .filter(|it| role == Role::Auditor && *it != node.pool.first_model()),
            silent_since: None.into(),
        }
    }

    /// One for each seat that `role` had at the node's start.
    pub fn all(endpoint: &Endpoint, node: &Trusted, role: Role) -> Vec<Self> {
        let seats = 0..role.peers(&node.pool).len();
        seats.map(|seat| Self::new(endpoint, node, role, seat)).collect()
    }

    /// How often this process has dialled a trusted node and got a link.
    pub fn dials() -> u64 {
        DIALS.load(Relaxed)
    }

    /// Who has the seat now. No volunteer of this cell dials another cell's auditor, so that is never called.
    pub(crate) fn peer(&self) -> Option<Peer> {
        let peer = self.keyring.peer(self.role, self.seat)?;
        let has_turned_foreign = self.role == Role::Auditor && peer.cell != self.own_cell;
        (!self.is_foreign && !has_turned_foreign).then_some(peer)
    }

    fn with_model(&self, message: Bytes) -> Bytes {
        match self.later_model {
            Some(model) => encode(&ToAuditor::Of(model, message)),
            None => message,
        }
    }

    /// A large message is about to keep the link busy for so long, which is no stall.
    pub fn expect_silence(&self, time: Duration) {
        *self.silent_since.lock().get_or_insert_with(Instant::now) += time;
    }

    /// A call on the link that is there, which fails only once its reply stops coming.
    pub async fn fetch(&self, message: Bytes) -> Option<Bytes> {
        let link = self.endpoint.connected(&self.peer()?.key)?;
        let stalled = async {
            let mut pieces = None;
            while pieces.replace(link.pieces_received()) < pieces {
                sleep(STALLED_AFTER).await;
            }
        };
        tokio::select! {
            biased;
            reply = link.call(self.with_model(message), Duration::MAX) => reply.ok(),
            () = stalled => None,
        }
    }

    /// Dials if need be, within the same `limit`.
    pub async fn call(&self, message: Bytes, limit: Duration) -> Option<Bytes> {
        let (peer, started) = (self.peer()?, Instant::now());
        let link = match self.endpoint.connected(&peer.key) {
            Some(link) => link,
            None => timeout(limit, self.endpoint.connect(peer.key, &peer.link_address()))
                .await
                .ok()?
                .inspect(|_| _ = DIALS.fetch_add(1, Relaxed))
                .ok()?,
        };
        let pieces = link.pieces_received();
        let reply =
            link.call(self.with_model(message), limit.saturating_sub(started.elapsed())).await.ok();
        let mut silent_since = self.silent_since.lock();
        if reply.is_some() || link.is_closed() || link.pieces_received() > pieces {
            *silent_since = None;
        } else if silent_since.get_or_insert(started).elapsed() > STALLED_AFTER {
            link.close();
            *silent_since = None;
        }
        reply
    }
}
