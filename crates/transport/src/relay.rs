//! The pool's own relay. It tells volunteers their public addresses so that they can punch holes,
//! and carries their packets where that fails. It cannot read them.
//!
//! Invariant: it serves only holders of this pool's invitations, and one key at a time for each.

use std::{collections::HashMap, io, net::SocketAddr, sync::Arc};

use hearthmesh_protocol::{Identity, Invitation, PublicKey};
use iroh::EndpointId;
use iroh_relay::server::{
    Access, AccessControl, CertConfig, ClientRequest, ConnectionId, QuicConfig, RelayConfig,
    Server, ServerConfig, TlsConfig,
};
use parking_lot::Mutex;

use crate::keys;

/// What a volunteer needs to use the relay.
#[derive(Clone, Debug)]
pub struct RelayPass {
    /// Where it is, and the key that it must prove.
    pub relay: hearthmesh_protocol::Relay,
    /// Shows that the volunteer belongs to the pool.
    pub invitation: Invitation,
}

/// A running relay. Dropping it stops it.
pub struct RelayServer {
    server: Server,
    address: SocketAddr,
}

impl RelayServer {
    /// Listens on one port number, for both TCP and UDP.
    pub async fn start(
        identity: &Identity,
        listen: SocketAddr,
        authority: PublicKey,
    ) -> io::Result<Self> {
        // Turns port 0 into a number that both can be given.
        let address = crate::tcp::listen(listen)?.local_addr()?;
        let server_config = keys::for_relay(identity).map_err(io::Error::other)?;
        // iroh also serves a page for captive portal checks, which nobody here makes.
        let mut relay = RelayConfig::new(([127, 0, 0, 1], 0));
        relay.tls = Some(TlsConfig::new(address, CertConfig::Manual { server_config }));
        relay.access = Arc::new(Invited { authority, present: Mutex::default() });
        let mut config = ServerConfig::default();
        config.relay = Some(relay);
        config.quic = Some(QuicConfig::new(address));
        Ok(Self { server: Server::spawn(config).await.map_err(io::Error::other)?, address })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The bytes that it has carried between volunteers.
    pub fn carried_bytes(&self) -> u64 {
        self.server.metrics().server.bytes_sent.get()
    }
}

#[derive(Debug)]
struct Invited {
    authority: PublicKey,
    /// The key and the latest connection of each invitation in use, by serial.
    present: Mutex<HashMap<u64, (EndpointId, ConnectionId)>>,
}

impl AccessControl for Invited {
    async fn on_connect(&self, request: &ClientRequest) -> Access {
        let deny = |reason: &str| Access::Deny { reason: Some(reason.into()) };
        let invitation = request.auth_token().and_then(|token| token.parse::<Invitation>().ok());
        let Some(Ok(terms)) = invitation.map(|invitation| invitation.check(self.authority)) else {
            return deny("this relay is for one pool's volunteers");
        };
        let mut present = self.present.lock();
        if present.get(&terms.serial).is_some_and(|(key, _)| *key != request.endpoint_id()) {
            return deny("another key is using this invitation");
        }
        present.insert(terms.serial, (request.endpoint_id(), request.connection_id()));
        Access::Allow
    }

    fn on_disconnect(&self, _: EndpointId, connection: ConnectionId) {
        self.present.lock().retain(|_, (_, latest)| *latest != connection);
    }
}
