//! The gateway: takes users' requests, routes them and has them audited.

pub mod answers;
pub mod api;
mod core;
mod disk;
pub mod generator;
pub mod joining;
pub mod language;

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use hearthmesh_dispatch::canary::BUILT_IN_CORPUS;
use hearthmesh_protocol::Peer;
use hearthmesh_transport::{Config, Endpoint};

use self::{
    answers::AnswerBook,
    api::Api,
    core::{Door, Gateway},
    language::Completions,
};
use crate::{Trusted, http};

/// Runs a gateway until it cannot listen. Receipts can be looked up for `retention`. A language
/// model's canaries take their words from `corpus`, or else from the built-in one.
pub async fn run(node: Trusted, retention: Duration, corpus: Option<String>) -> Result<()> {
    let corpus = corpus.as_deref().unwrap_or(BUILT_IN_CORPUS);
    let completions = Completions::open(&node.model, node.pool.max_rows, corpus)?;
    let index = Peer::index_in(&node.pool.gateways, node.identity.public_key());
    let index = index.context("the pool file lists no gateway with this key")? as u16;
    // Room for a burst of the largest audits, which all share one link.
    let queue_bytes = node.links().queue_bytes.max(256 * node.pool.max_message_bytes(2));
    // An auditor's reply may hold the tensors of a hit at every stage.
    let frame_limit_bytes = node.links().frame_limit_bytes.max(node.pool.max_findings_bytes());
    let endpoint = Endpoint::bind(Config { queue_bytes, frame_limit_bytes, ..node.links() }).await;
    let endpoint = endpoint.with_context(|| format!("cannot listen on {}", node.listen))?;

    let incarnation = rand::random();
    let book = AnswerBook::new(
        &node.data_dir,
        &node.secret,
        (index, incarnation),
        node.pool.stages,
        retention,
    );
    let gateway = Gateway::new(
        node.clone(),
        (index, incarnation),
        endpoint.clone(),
        book.clone(),
        completions.clone(),
    )?;
    let api = Api::new(&node, gateway.clone(), book.clone());
    endpoint.serve(Arc::new(Door::new(gateway.clone(), api.clone())));
    tokio::spawn(book.keep());
    tokio::spawn(async move { gateway.work().await });
    http::serve(&node, api.router(completions).merge(joining::router(&node))).await
}

/// Milliseconds since 1970.
fn date_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
