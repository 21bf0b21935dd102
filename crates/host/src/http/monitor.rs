//! `/healthz`, `/readyz` and `/metrics`, alike on every trusted role.
//!
//! Invariant: metrics are for operators only. Someone who watched a counter of canaries or of
//! audits move could tell which request had moved it.

use std::{future::ready, sync::Arc};

use axum::{
    Json, Router,
    http::{HeaderMap, header},
    routing::get,
};
use futures::{FutureExt, future::BoxFuture};
use hearthmesh_transport::Traffic;
pub use prometheus_client::registry::Registry;
use prometheus_client::{
    encoding::prometheus_text,
    metrics::{counter::ConstCounter, gauge::ConstGauge},
};
use serde_json::json;

use super::problem::{Problem, may_read_metrics};
use crate::Keyring;

/// A role, as its operator's monitoring sees it.
pub trait Monitored: Send + Sync + 'static {
    /// Why it cannot do its job now, if so. Public.
    fn trouble(&self) -> Option<&'static str>;

    /// The same for trouble that shows only on trying.
    fn probe(&self) -> BoxFuture<'_, Option<&'static str>> {
        ready(None).boxed()
    }

    /// Registers its metrics, as they are now.
    fn metrics(&self, registry: &mut Registry);
}

/// Registers the bytes that a role's `links` have carried, and its `own` numbers: each with a name
/// and a sentence of help. A name that ends in `_total` is a counter, and any other a gauge.
pub fn publish(registry: &mut Registry, links: Traffic, own: &[(&str, &str, u64)]) {
    let links = [
        ("link_bytes_sent_total", "Bytes sent over links", links.sent_bytes),
        ("link_bytes_received_total", "Bytes received over links", links.received_bytes),
    ];
    for &(name, help, value) in own.iter().chain(&links) {
        match name.strip_suffix("_total") {
            Some(name) => registry.register(name, help, ConstCounter::new(value)),
            None => registry.register(name, help, ConstGauge::new(value)),
        }
    }
}

/// The routes, to merge into a role's own.
pub fn monitoring(keyring: &Arc<Keyring>, role: Arc<dyn Monitored>) -> Router {
    let (keyring, watched) = (keyring.clone(), role.clone());
    let ready = async move || match trouble(&*watched).await {
        None => Ok(Json(json!({ "ready": true }))),
        Some(trouble) => Err(Problem::unavailable(trouble)),
    };
    let metrics = async move |headers: HeaderMap| {
        may_read_metrics(&headers, &keyring)?;
        let ready = ConstGauge::new(u64::from(trouble(&*role).await.is_none()));
        let (mut registry, mut text) = (Registry::with_prefix("hearthmesh"), String::new());
        registry.register("ready", "1 if this node can do its job", ready);
        role.metrics(&mut registry);
        prometheus_text::encode(&mut text, &registry).map_err(Problem::unavailable)?;
        let media_type = [(header::CONTENT_TYPE, "text/plain; version=0.0.4")];
        Ok::<_, Problem>((media_type, text))
    };
    Router::new()
        .route("/healthz", get(async || Json(json!({ "live": true }))))
        .route("/readyz", get(ready.clone()))
        // Tools that were made for vLLM ask here before they start.
        .route("/health", get(ready))
        .route("/metrics", get(metrics))
}

async fn trouble(role: &dyn Monitored) -> Option<&'static str> {
    match role.trouble() {
        None => role.probe().await,
        trouble => trouble,
    }
}
