//! A trusted node that the gateway calls.

use std::time::Duration;

use bytes::Bytes;
use hearthmesh_protocol::Peer;
use hearthmesh_transport::Endpoint;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// A link that answers nothing for this long is replaced. TCP doubles its wait with every loss, so
/// after a partition the old one would stay silent for about as long again.
const STALLED_AFTER: Duration = Duration::from_secs(2);

pub(super) struct Callee {
    endpoint: Endpoint,
    peer: Peer,
    /// When the first call was made that has timed out since the last answer.
    silent_since: Mutex<Option<Instant>>,
}

impl Callee {
    pub(super) fn all(endpoint: &Endpoint, peers: &[Peer]) -> Vec<Self> {
        let one = |peer: &Peer| Self {
            endpoint: endpoint.clone(),
            peer: peer.clone(),
            silent_since: None.into(),
        };
        peers.iter().map(one).collect()
    }

    /// Dials if need be, within the same `limit`.
    pub(super) async fn call(&self, message: Bytes, limit: Duration) -> Option<Bytes> {
        let (Peer { key, .. }, started) = (&self.peer, Instant::now());
        let link = match self.endpoint.connected(key) {
            Some(link) => link,
            None => timeout(limit, self.endpoint.connect(*key, &self.peer.link_address()))
                .await
                .ok()?
                .ok()?,
        };
        let reply = link.call(message, limit.saturating_sub(started.elapsed())).await.ok();
        let mut silent_since = self.silent_since.lock();
        if reply.is_some() || link.is_closed() {
            *silent_since = None;
        } else if silent_since.get_or_insert(started).elapsed() > STALLED_AFTER {
            link.close();
            *silent_since = None;
        }
        reply
    }
}
