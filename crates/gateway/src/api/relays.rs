//! Watches the pool's relays from outside, where volunteers see them. A dead one can say nothing itself.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use hearthmesh_host::{Keyring, http::Registry};
use hearthmesh_protocol::Relay;
use hearthmesh_transport::probe_relay;
use parking_lot::Mutex;
use prometheus_client::metrics::{family::Family, gauge::Gauge};
use tokio::time::{sleep, timeout};

const PROBE_EVERY: Duration = Duration::from_secs(5);

/// By their addresses, whether they answered last time.
#[derive(Default)]
pub struct Relays(Mutex<BTreeMap<String, bool>>);

impl Relays {
    /// Never ends.
    pub async fn keep(self: Arc<Self>, keyring: Arc<Keyring>) {
        loop {
            sleep(PROBE_EVERY).await;
            let pool = keyring.pool();
            let probes =
                pool.relay.iter().flat_map(|it| it.addresses().map(|at| self.probe(it, at)));
            let found = join_all(Vec::from_iter(probes)).await;
            *self.0.lock() = found.into_iter().collect();
        }
    }

    async fn probe(&self, relay: &Relay, address: &str) -> (String, bool) {
        let probed = timeout(PROBE_EVERY, probe_relay(relay.key, address)).await;
        let probed = probed.unwrap_or_else(|late| Err(late.into()));
        match (self.0.lock().get(address), &probed) {
            (None | Some(true), Err(error)) => {
                tracing::warn!("the relay at {address} is down: {error}")
            }
            (Some(false), Ok(())) => tracing::info!("the relay at {address} is up again"),
            _ => {}
        }
        (address.into(), probed.is_ok())
    }

    pub fn register(&self, registry: &mut Registry) {
        let (all, up) = (self.0.lock(), Family::<[(&str, String); 1], Gauge>::default());
        for (address, is_up) in &*all {
            up.get_or_create(&[("relay", address.clone())]).set(i64::from(*is_up));
        }
        let down = Gauge::<i64>::default();
        down.set(all.values().filter(|is_up| !**is_up).count() as i64);
        registry.register("relay_up", "1 if the relay at that address answers", up);
        registry.register("relays_down", "The pool's relays that do not answer", down);
    }
}
