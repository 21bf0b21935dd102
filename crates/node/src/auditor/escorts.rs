//! Escorts: trusted volunteers that stand in front of suspects. Each is the ordinary volunteer role
//! with a new key and a dithering backend, and lives for as long as a gateway asks for it.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use hearthmesh_engine::{Backend, BackendError};
use hearthmesh_judge::dithered;
use hearthmesh_model::{Block, Class, Tensor};
use hearthmesh_protocol::{Identity, Invitation, Peer, Terms, message::EscortOrder};
use hearthmesh_transport::Listen;
use parking_lot::Mutex;
use tokio::{
    net::lookup_host,
    sync::Notify,
    time::{Instant, timeout},
};

use crate::{
    Trusted,
    volunteer::{Config, Volunteer},
};

/// Long enough for its last hops to be audited.
const LINGER: Duration = Duration::from_secs(10);

pub(super) struct Escorts {
    node: Trusted,
    /// When each was last asked for. The judge bounds the cases that are open at once.
    wanted: Mutex<HashMap<EscortOrder, Instant>>,
    changed: Notify,
}

impl Escorts {
    pub(super) fn new(node: Trusted) -> Self {
        Self { node, wanted: Mutex::default(), changed: Notify::new() }
    }

    pub(super) fn want(&self, orders: Vec<EscortOrder>) {
        for order in orders {
            if self.wanted.lock().insert(order, Instant::now()).is_none() {
                self.changed.notify_one();
            }
        }
    }

    /// Starts and stops escorts, for ever.
    pub(super) async fn keep(&self) -> Result<()> {
        let mut running = HashMap::new();
        loop {
            _ = timeout(LINGER, self.changed.notified()).await;
            let missing: Vec<_> = {
                let mut wanted = self.wanted.lock();
                wanted.retain(|_, asked| asked.elapsed() < LINGER);
                running.retain(|order, _| wanted.contains_key(order));
                wanted.keys().filter(|order| !running.contains_key(order)).copied().collect()
            };
            for order in missing {
                match self.start(order).await {
                    Ok(escort) => drop(running.insert(order, escort)),
                    Err(error) => tracing::error!("cannot start an escort: {error:#}"),
                }
            }
        }
    }

    async fn start(&self, order: EscortOrder) -> Result<Volunteer> {
        let Trusted { pool, secret, identity, model, wire, .. } = &self.node;
        let index = Peer::index_in(&pool.auditors, identity.public_key());
        let own = &pool.auditors[index.context("this key is not an auditor's")?].address;
        let mut address = lookup_host(own).await?.next().context("its own name has no address")?;
        address.set_port(0);

        let EscortOrder { suspect, stage, class, quic, .. } = order;
        let terms = Terms { serial: rand::random(), stage, index: None, escorts: Some(suspect) };
        let invitation = Invitation::issue(&secret.authority(), terms);
        let backend = Arc::new(Dither { block: model.block(stage.position()), class });
        let config = Config {
            listen: if quic { Listen::Quic(address) } else { Listen::Tcp(address) },
            wire: wire.clone(),
            ..Config::new(Identity::generate(), pool.clone(), invitation, class, backend)
        };
        Ok(Volunteer::start(config).await?)
    }
}

struct Dither {
    block: Arc<dyn Block>,
    class: Class,
}

impl Backend for Dither {
    fn run(&self, input: &Tensor) -> Result<Tensor, BackendError> {
        let output = dithered(&*self.block, self.class, &input.unpack(), &mut rand::rng());
        Ok(Tensor::round(&output, self.class.element()))
    }
}
