//! What a node gives its endpoint: settings, and a handler.

use std::{net::SocketAddr, ops::RangeInclusive, sync::Arc, time::Duration};

use bytes::Bytes;
use hearthmesh_protocol::{Identity, PublicKey, VERSION};

use crate::{Link, RelayPass, Reply, Scope, Wire};

/// How to set up an [`Endpoint`](crate::Endpoint). Start from [`Config::new`].
#[derive(Clone)]
pub struct Config {
    /// The key that this node proves to its peers.
    pub identity: Identity,
    /// Where others can dial it.
    pub listen: Listen,
    /// The most private addresses that [`connect`](crate::Endpoint::connect) dials.
    pub scope: Scope,
    /// The versions that it speaks.
    pub versions: RangeInclusive<u32>,
    /// The pool's relay, for QUIC links.
    pub relay: Option<RelayPass>,
    /// Delays and cuts, for tests.
    pub wire: Option<Arc<dyn Wire>>,
    /// The largest frame that a peer whom this node dialled may send.
    pub frame_limit_bytes: usize,
    /// What each link may queue before it refuses to send.
    pub queue_bytes: usize,
    /// How many handshakes and strangers may wait at once.
    pub stranger_seats: usize,
    /// How long a dial may take.
    pub dial_timeout: Duration,
}

/// Where an endpoint takes connections.
#[derive(Clone, Debug)]
pub enum Listen {
    /// It only dials.
    Nowhere,
    /// On this TCP address; port 0 picks a free one.
    Tcp(SocketAddr),
    /// On this UDP address, which must be that of one interface, and through the relay.
    Quic(SocketAddr),
}

impl Config {
    /// Settings that suit a trusted role.
    pub fn new(identity: Identity, listen: Listen) -> Self {
        Self {
            identity,
            listen,
            scope: Scope::Machine,
            versions: VERSION..=VERSION,
            relay: None,
            wire: None,
            frame_limit_bytes: 64 << 20,
            queue_bytes: 32 << 20,
            stranger_seats: 4096,
            dial_timeout: Duration::from_secs(3),
        }
    }
}

/// What a node makes of a key that dialled it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// The connection is closed at once.
    Refuse,
    /// Closed after a few seconds, or sooner under a flood, unless [`Link::accept`] is called.
    Stranger {
        /// The largest frame that it may send until then.
        frame_limit_bytes: usize,
    },
    /// It may stay.
    Member {
        /// The largest frame that it may send.
        frame_limit_bytes: usize,
    },
}

/// A node's side of its links, dialled and answered alike. Called on the link's own task, so one
/// link's messages come in order; it must not block.
pub trait Handler: Send + Sync + 'static {
    /// Decides about a peer that dialled this node and proved its key.
    fn admit(&self, peer: &PublicKey) -> Admission;

    /// Takes a message, or a call if there is a `reply`.
    fn on_message(&self, link: &Link, body: Bytes, reply: Option<Reply>);

    /// Called once for each link, after its last message.
    fn on_close(&self, _link: &Link) {}
}
