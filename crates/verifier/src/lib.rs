//! The verifier: one replica of the ledger, with the judge as its state machine.
//!
//! Its links carry the ledger's own calls (`network`) and the gateways' (`handler`). Its HTTP API shows
//! the verdicts to anyone, and a [`Reader`] checks that they never change.

mod announcing;
mod answers;
mod appender;
mod clocks;
mod dates;
mod deliveries;
mod followers;
mod handler;
mod http;
mod leading;
mod monitor;
mod network;
mod proposer;
mod published;
mod reader;
mod signer;
mod state_machine;
mod stopping;
mod witness;

use std::{sync::Arc, time::Duration};

pub use answers::Taints;
use anyhow::{Context, Result, ensure};
use hearthmesh_host::{Courier, Trusted, date_ms, http::ReservedPort, operator::Role};
use hearthmesh_judge::Budget;
use hearthmesh_ledger::{Directory, Ledger, Settings};
use hearthmesh_protocol::Peer;
use hearthmesh_transport::{Config, Endpoint};
pub use http::{evidence_file, listing};
pub use network::ToPeer;
pub use published::{Checkpoint, Decision, Listing, News, Verdict};
pub use reader::{Alarm, Reader};
pub use signer::Signer;
pub use state_machine::StateMachine;

use self::{
    appender::Appender,
    handler::LinkHandler,
    leading::Leading,
    network::{Sender, Verifiers},
    proposer::Proposer,
};

/// Short, so that a healed partition is noticed well within promise 4's 5 s.
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);

/// Runs a verifier, on the HTTP `port` that was reserved for it. Ends only if it is asked to, or cannot listen:
/// on a fault of its disk it keeps trying.
pub async fn run(node: Trusted, port: ReservedPort) -> Result<()> {
    let verifiers = &node.pool.verifiers;
    let seat = Peer::index_in(verifiers, node.identity.public_key())
        .context("the pool file does not list this key among its verifiers")?;
    let endpoint = Endpoint::bind(Config { dial_timeout: DIAL_TIMEOUT, ..node.links() }).await;
    let endpoint = endpoint.with_context(|| {
        format!("cannot take links at {}; free that port, or give --listen another", node.listen)
    })?;

    let (own, budget) = (node.clone(), Budget::of(&node.model));
    ensure!(
        Signer::new(&node).key_in(Some(&node.pool)).is_some(),
        "the key file's second line is wrong"
    );
    let peers = Arc::new(Verifiers::new(endpoint.clone(), &node));
    let (ledger, replica) = Ledger::new(
        Settings { date_ms: date_ms(), ..Settings::new(seat, verifiers.len(), rand::random()) },
        Arc::new(Directory::new(&node.data_dir, Some(node.key_file.with_extension("pin")))),
        peers.clone(),
        move || StateMachine::new(own.keyring.clone(), Signer::new(&own), budget),
    );
    let appender = Arc::new(Appender::new(ledger.clone()));
    let proposer =
        Proposer { ledger: ledger.clone(), appender, keyring: node.keyring.clone(), seat, peers };
    let leading = Arc::new(Leading::new(proposer.clone()));
    let router = http::router(&node, proposer.clone()).merge(monitor::router(
        &node.keyring,
        ledger.clone(),
        endpoint.clone(),
    ));
    let for_gateways = router.clone().merge(http::secret_router(ledger.clone()));
    let for_auditors = witness::router(&node, ledger.clone());
    let for_gateways = for_gateways.merge(for_auditors.clone());
    let for_gateways = for_gateways.merge(answers::router(ledger.clone()));
    let for_gateways = for_gateways.layer(axum::Extension(http::FromGateway));
    let courier = Courier::start(&node, Role::Verifier, &endpoint, Box::new(|_| {}))?;
    endpoint.serve(Arc::new(LinkHandler::new(
        &node,
        proposer.clone(),
        leading.clone(),
        (for_gateways, for_auditors),
        courier.clone(),
    )));
    tokio::select! {
        never = replica => match never {},
        never = courier.keep(|call| proposer.ask_leader(call, Sender::Verifier)) => never,
        never = proposer.appender.keep() => never,
        never = leading.keep_ticking() => never,
        never = announcing::keep_announcing(&node.keyring, &ledger, seat) => never,
        never = proposer.follow_pool_file() => never,
        () = stopping::handed_over(&node.stop, &ledger) => {
            courier.flush();
            Ok(())
        }
        ended = hearthmesh_host::http::serve(port, &node, router) => ended,
    }
}
