//! The gateway: takes users' requests, routes them and has them audited.

pub mod answers;
pub mod api;
mod core;
mod disk;
pub mod generator;
pub mod joining;

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use hearthmesh_protocol::Peer;
use hearthmesh_transport::{Config, Endpoint};

use self::{
    answers::AnswerBook,
    api::Api,
    core::{Door, Gateway},
};
use crate::{Trusted, http};

/// Runs a gateway until it cannot listen. Receipts can be looked up for `retention`.
pub async fn run(node: Trusted, retention: Duration) -> Result<()> {
    let index = Peer::index_in(&node.pool.gateways, node.identity.public_key());
    let index = index.context("the pool file lists no gateway with this key")? as u16;
    // Room for a burst of the largest audits, which all share one link.
    let queue_bytes = node.links().queue_bytes.max(256 * node.pool.max_message_bytes(2));
    let endpoint = Endpoint::bind(Config { queue_bytes, ..node.links() }).await;
    let endpoint = endpoint.with_context(|| format!("cannot listen on {}", node.listen))?;

    let incarnation = rand::random();
    let book = AnswerBook::new(
        &node.data_dir,
        &node.secret,
        (index, incarnation),
        node.pool.stages,
        retention,
    );
    let gateway = Gateway::new(node.clone(), (index, incarnation), endpoint.clone(), book.clone())?;
    let api = Api::new(&node, gateway.clone(), book.clone());
    endpoint.serve(Arc::new(Door::new(gateway.clone(), api.clone())));
    tokio::spawn(book.keep());
    tokio::spawn(async move { gateway.work().await });
    http::serve(&node, api.router().merge(joining::router(&node))).await
}

/// Milliseconds since 1970.
fn date_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
