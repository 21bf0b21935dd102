//! The gateway: takes users' requests, routes them and has them audited.

pub mod answers;
pub mod api;
mod audits;
mod bookkeeping;
mod caches;
mod core;
mod editions;
pub mod floor;
mod generator;
mod handler;
pub mod language;
mod ledger;
mod members;
mod reference;
mod served;
mod shard;
pub mod signed_receipt;
mod strands;
mod trips;

use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use hearthmesh_dispatch::canary::BUILT_IN_CORPUS;
pub use hearthmesh_dispatch::canary::SHARE as CANARY_SHARE;
use hearthmesh_host::{Trusted, date_ms, draft_model, http};
use hearthmesh_model::Model;
use hearthmesh_protocol::Peer;
use hearthmesh_transport::{Config, Endpoint};

use self::{
    answers::AnswerBook,
    core::Gateway,
    language::{Completions, Drafter, Guessing},
};

/// Runs a gateway, on the HTTP `port` that was reserved for it, until it has been asked to stop and has drained.
/// Receipts can be looked up for `retention`. Its lists of answers and its stored responses have `history_bytes` of disk. Canaries take the
/// place of a `canary_share` of sessions, and a language model's take their words from `corpus`, or
/// else from the built-in one. Its next tokens are guessed on routes whose links take at least `guess_above`,
/// by the `draft` model if there is one. All users share the caches of the `shared_prefixes`.
pub async fn run(
    (node, port): (Trusted, http::ReservedPort),
    (retention, history_bytes): (Duration, u64),
    (canary_share, corpus): (f64, Option<String>),
    (guess_above, draft): (Option<Duration>, Option<Model>),
    shared_prefixes: Vec<String>,
) -> Result<()> {
    let corpus = corpus.as_deref().unwrap_or(BUILT_IN_CORPUS);
    let completions = Completions::open(&node.model, node.pool.max_rows, corpus)?;
    if let Some(completions) = &completions {
        let drafter = draft.map(|it| Drafter::load(it, completions.model.clone())).transpose();
        let drafter = drafter.context(draft_model::UNUSABLE)?;
        if let Some(guessing) = Guessing::new(guess_above, drafter) {
            completions.guessing.get_or_init(|| guessing);
        }
    }
    let index = Peer::index_in(&node.pool.gateways, node.identity.public_key());
    let index = index.context("the pool file lists no gateway with this key")? as u16;
    // Room for a burst of the largest audits, which all share one link.
    let queue_bytes = node.links().queue_bytes.max(256 * node.pool.max_message_bytes(2));
    // An auditor's reply may hold the tensors of a hit at every stage.
    let frame_limit_bytes = node.links().frame_limit_bytes.max(node.pool.max_findings_bytes());
    let endpoint = Endpoint::bind(Config { queue_bytes, frame_limit_bytes, ..node.links() }).await;
    let endpoint = endpoint.with_context(|| format!("cannot listen on {}", node.listen))?;

    let book = AnswerBook::new(&node, index, retention);
    let gateway = Gateway::new(
        node.clone(),
        (index, book.run.0),
        endpoint,
        book.clone(),
        (canary_share, completions.clone()),
    )?;
    // Each has half, and a file can take twice what its rows do.
    let bytes_each = history_bytes / 4;
    bookkeeping::start(node.clone(), gateway.clone(), book.clone(), bytes_each).await;
    let api = api::Api::new(&node, gateway.clone(), book.clone(), bytes_each);
    let peers = api.peers.clone();
    gateway.start(Box::new(move |question| peers.clone().reply(question).boxed()))?;
    gateway.share_prefixes(shared_prefixes);
    tokio::spawn(api.peers.clone().keep());
    tokio::spawn(api.peers.clone().keep_regions(node.clone()));
    tokio::spawn(api.feed.clone().keep());
    tokio::spawn(api.relays.clone().keep(node.keyring.clone()));
    tokio::spawn(editions::keep_to_the_ledgers(gateway.clone(), node.keyring.clone()));
    scopeguard::defer!({
        gateway.ledger.flush();
        book.index.save_before_exit();
    });

    tokio::select! {
        ended = http::serve(port, &node, api::router(api.clone(), completions)) => ended,
        () = api.drained() => Ok(()),
    }
}
