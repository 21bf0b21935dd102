//! `/healthz`, `/readyz` and `/metrics`, alike on every trusted role.
//!
//! Invariant: metrics are for operators only. Someone who watched a counter of canaries or of
//! audits move could tell which request had moved it.

use std::{fmt::Write, sync::Arc};

use axum::{
    Json, Router,
    http::{HeaderMap, header},
    routing::get,
};
use hearthmesh_protocol::PoolSecret;
use serde_json::json;

use super::{Problem, bearer, operator_only};
use crate::operator::TokenKey;

/// A role, as its operator's monitoring sees it.
pub trait Monitored: Send + Sync + 'static {
    /// Why it cannot do its job now, if so. Public.
    fn trouble(&self) -> Option<&'static str>;

    /// Samples of one name must be adjacent.
    fn metrics(&self) -> Vec<Metric>;

    /// A role that follows the roster knows which tokens were withdrawn.
    fn is_revoked(&self, _token_serial: u64) -> bool {
        false
    }
}

/// One sample. A name that ends in `_total` is a counter, and any other a gauge.
#[derive(Clone, Debug)]
pub struct Metric {
    name: &'static str,
    help: &'static str,
    label: String,
    value: f64,
}

impl Metric {
    /// Published as `hearthmesh_<name>`.
    pub fn new(name: &'static str, help: &'static str, value: f64) -> Self {
        Self { name, help, label: String::new(), value }
    }

    /// What a role's links have carried.
    pub fn of_links(sent_bytes: u64, received_bytes: u64) -> [Self; 2] {
        [
            Self::new("link_bytes_sent_total", "Bytes sent over links.", sent_bytes as f64),
            Self::new(
                "link_bytes_received_total",
                "Bytes received over links.",
                received_bytes as f64,
            ),
        ]
    }

    /// Gives it its one label, whose value must need no escaping.
    pub fn by(self, label: &str, value: impl std::fmt::Display) -> Self {
        Self { label: format!("{{{label}=\"{value}\"}}"), ..self }
    }
}

/// The routes, to merge into a role's own.
pub fn monitoring(secret: &PoolSecret, role: Arc<dyn Monitored>) -> Router {
    let (key, watched) = (TokenKey::new(secret), role.clone());
    let ready = async move || match watched.trouble() {
        None => Ok(Json(json!({ "ready": true }))),
        Some(trouble) => Err(Problem::unavailable(trouble)),
    };
    let metrics = async move |headers: HeaderMap| {
        operator_only(bearer(&headers, &key, |serial| role.is_revoked(serial))?)?;
        let ready = f64::from(role.trouble().is_none());
        let mut metrics = role.metrics();
        metrics.push(Metric::new("ready", "1 if this node can do its job.", ready));
        let media_type = [(header::CONTENT_TYPE, "text/plain; version=0.0.4")];
        Ok::<_, Problem>((media_type, exposition(&metrics)))
    };
    Router::new()
        .route("/healthz", get(async || Json(json!({ "live": true }))))
        .route("/readyz", get(ready.clone()))
        // Tools that were made for vLLM ask here before they start.
        .route("/health", get(ready))
        .route("/metrics", get(metrics))
}

fn exposition(metrics: &[Metric]) -> String {
    let mut text = String::new();
    for family in metrics.chunk_by(|a, b| a.name == b.name) {
        let Metric { name, help, .. } = family[0];
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        _ = writeln!(text, "# HELP hearthmesh_{name} {help}\n# TYPE hearthmesh_{name} {kind}");
        for Metric { label, value, .. } in family {
            _ = writeln!(text, "hearthmesh_{name}{label} {value}");
        }
    }
    text
}
