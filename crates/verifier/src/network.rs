//! The ledger's network: a link to each of the other verifiers.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::BoxFuture;
use hearthmesh_host::{Keyring, Trusted, operator::Role};
use hearthmesh_ledger::{Network, Seat, call_timeout};
use hearthmesh_protocol::{ToLeader, decode, encode};
use hearthmesh_transport::Endpoint;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::dates::Dates;

/// A link that has answered nothing for this much longer than its calls could take is replaced.
/// TCP doubles its wait with every loss, so after a long partition the old one stays silent for
/// about as long again.
const STALL: Duration = Duration::from_secs(1);

/// No gateway waits longer than this for a call that is passed on.
const RELAY_TIMEOUT: Duration = Duration::from_secs(8);

/// What one verifier asks of another.
#[derive(Serialize, Deserialize)]
pub enum ToPeer {
    /// One of the ledger's own calls.
    Ledger(Bytes),
    /// The call of the gateway at this index, for the leader.
    Relayed(u16, Bytes),
    /// An outbox's call, for the leader.
    Leader(ToLeader, Sender),
    /// Asks for the pool file, if it is later than this edition.
    PoolAfter(u64),
    /// Asks for its date, in milliseconds since 1970.
    Date,
}

/// Whose outbox a call comes from.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Sender {
    /// A verifier checks a revocation as it comes, so its own count even if their issuer has been replaced since.
    Verifier,
    /// A gateway or an auditor.
    Other,
}

pub struct Verifiers {
    endpoint: Endpoint,
    keyring: Arc<Keyring>,
    /// When each verifier's link counts as stalled unless something is answered first.
    stalls_at: Vec<Mutex<Option<Instant>>>,
    dates: Dates,
}

impl Verifiers {
    pub fn new(endpoint: Endpoint, node: &Trusted) -> Self {
        let stalls_at = node.pool.verifiers.iter().map(|_| Mutex::new(None)).collect();
        let dates = Dates::new(node.pool.verifiers.len());
        Self { endpoint, keyring: node.keyring.clone(), stalls_at, dates }
    }

    /// The median of all their dates, if the one at `seat` has heard a majority's.
    pub async fn date_ms(&self, seat: Seat) -> Option<u64> {
        let date_of = |other| async move { decode(&self.relay(other, ToPeer::Date).await?).ok() };
        self.dates.median_ms(seat, date_of).await
    }

    /// Calls `seat`, if there is a link to it, and gives its reply.
    pub async fn relay(&self, seat: Seat, call: ToPeer) -> Option<Bytes> {
        let link = self.endpoint.connected(&self.keyring.peer(Role::Verifier, seat)?.key)?;
        link.call(encode(&call), RELAY_TIMEOUT).await.ok()
    }
}

impl Network for Verifiers {
    fn call(&self, seat: Seat, request: Bytes) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(async move {
            let (peer, stalls_at) =
                (self.keyring.peer(Role::Verifier, seat)?, self.stalls_at.get(seat)?);
            if stalls_at.lock().take_if(|at| *at < Instant::now()).is_some() {
                self.endpoint.connected(&peer.key).inspect(|link| link.close());
            }
            let link = match self.endpoint.connected(&peer.key) {
                Some(link) => link,
                None => {
                    *stalls_at.lock() = None;
                    self.endpoint.connect(peer.key, &peer.link_address()).await.ok()?
                }
            };
            let (limit, shortest) = (call_timeout(request.len()), call_timeout(0));
            *stalls_at.lock().get_or_insert(Instant::now() + shortest + STALL) += limit - shortest;
            // The ledger drops the call when it has waited enough, which is later on a slow disk.
            let reply = link.call(encode(&ToPeer::Ledger(request)), Duration::MAX).await.ok()?;
            *stalls_at.lock() = None;
            Some(reply)
        })
    }
}
