//! The ledger's network: a link to each of the other verifiers.

use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use hearthmesh_ledger::{Network, Seat, call_timeout};
use hearthmesh_protocol::{Peer, encode};
use hearthmesh_transport::Endpoint;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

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
}

pub struct Seats {
    endpoint: Endpoint,
    /// Each verifier, and when its link counts as stalled unless something is answered first.
    verifiers: Vec<(Peer, Mutex<Option<Instant>>)>,
}

impl Seats {
    pub fn new(endpoint: Endpoint, verifiers: &[Peer]) -> Self {
        let verifiers = verifiers.iter().map(|peer| (peer.clone(), Mutex::new(None))).collect();
        Self { endpoint, verifiers }
    }

    /// Passes a gateway's call on to `leader`, and gives its reply.
    pub async fn relay(&self, leader: Seat, gateway: u16, call: Bytes) -> Option<Bytes> {
        let link = self.endpoint.connected(&self.verifiers.get(leader)?.0.key)?;
        link.call(encode(&ToPeer::Relayed(gateway, call)), RELAY_TIMEOUT).await.ok()
    }
}

impl Network for Seats {
    fn call(&self, seat: Seat, request: Bytes) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(async move {
            let (peer, stalls_at) = self.verifiers.get(seat)?;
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
            let reply = link.call(encode(&ToPeer::Ledger(request)), limit).await.ok()?;
            *stalls_at.lock() = None;
            Some(reply)
        })
    }
}
