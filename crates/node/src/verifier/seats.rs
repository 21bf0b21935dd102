//! The ledger's network: a link to each of the other verifiers.

use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use hearthmesh_ledger::{Network, Seat, call_timeout};
use hearthmesh_protocol::Peer;
use hearthmesh_transport::Endpoint;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A link that has answered nothing for this much longer than its calls could take is replaced.
/// TCP doubles its wait with every loss, so after a long partition the old one stays silent for
/// about as long again.
const STALL: Duration = Duration::from_secs(1);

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
            let reply = link.call(request, limit).await.ok()?;
            *stalls_at.lock() = None;
            Some(reply)
        })
    }
}
