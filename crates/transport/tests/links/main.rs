//! Links over real loopback sockets.

mod delivery;
mod hostile;
mod pacer;
mod relay;
mod scope;
mod versions;
mod wire;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use hearthmesh_protocol::{Address, Identity, PublicKey};
use hearthmesh_transport::{Admission, Config, Endpoint, Handler, Link, Listen, Reply};
use tokio::sync::mpsc;

/// Longer than anything here takes, even on a busy machine.
const LONG: Duration = Duration::from_secs(30);
const MEMBER: Admission = Admission::Member { frame_limit_bytes: 8 << 20 };

/// Echoes calls that have a body, accepts strangers that say `hello`, and reports messages.
struct Echo {
    admission: Admission,
    heard: mpsc::UnboundedSender<(Link, Bytes)>,
}

impl Handler for Echo {
    fn admit(&self, _: &PublicKey) -> Admission {
        self.admission
    }

    fn on_message(&self, link: &Link, body: Bytes, reply: Option<Reply>) {
        if body == "hello" {
            link.accept(1 << 20);
        }
        match reply {
            Some(reply) if !body.is_empty() => reply.send(body),
            Some(_) => {}
            None => drop(self.heard.send((link.clone(), body))),
        }
    }
}

struct Node {
    key: PublicKey,
    endpoint: Endpoint,
    heard: mpsc::UnboundedReceiver<(Link, Bytes)>,
}

fn tcp() -> Config {
    let listen = Listen::Tcp(([127, 0, 0, 1], 0).into());
    Config { dial_timeout: LONG, ..Config::new(Identity::generate(), listen) }
}

fn quic() -> Config {
    Config { listen: Listen::Quic(([127, 0, 0, 1], 0).into()), ..tcp() }
}

impl Node {
    async fn start(config: Config, admission: Admission) -> Self {
        let key = config.identity.public_key();
        let endpoint = Endpoint::bind(config).await.unwrap();
        let (sender, heard) = mpsc::unbounded_channel();
        endpoint.serve(Arc::new(Echo { admission, heard: sender }));
        Self { key, endpoint, heard }
    }

    fn address(&self) -> Address {
        self.endpoint.address().unwrap()
    }

    async fn dial(&self, other: &Node) -> Link {
        self.endpoint.dial(other.key, &other.address()).await.unwrap()
    }

    async fn hear(&mut self) -> (Link, Bytes) {
        tokio::time::timeout(LONG, self.heard.recv()).await.expect("nothing came").unwrap()
    }
}
