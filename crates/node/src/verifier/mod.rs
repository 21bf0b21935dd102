//! The verifier: one replica of the ledger, with the judge as its state machine.
//!
//! Its links carry the ledger's own calls (`seats`) and the gateways' (`door`). Its HTTP API shows
//! the verdicts to anyone, and a [`Reader`] checks that they never change.

mod court;
mod door;
mod http;
mod monitor;
mod published;
mod reader;
mod seats;

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
pub use court::Court;
use hearthmesh_judge::Budget;
use hearthmesh_ledger::{Directory, Ledger, Settings};
use hearthmesh_protocol::Peer;
use hearthmesh_transport::{Config, Endpoint};
pub(crate) use http::evidence_file;
pub use published::{Checkpoint, Decision, Listing, Verdict};
pub use reader::{Alarm, Reader};
pub use seats::ToPeer;

use self::{door::Door, seats::Seats};
use crate::Trusted;

/// Short, so that a healed partition is noticed well within promise 4's 5 s.
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);

/// Runs a verifier. Ends only if it cannot listen: on a fault of its disk it keeps trying.
pub async fn run(node: Trusted) -> Result<()> {
    let verifiers = &node.pool.verifiers;
    let seat = Peer::index_in(verifiers, node.identity.public_key())
        .context("the pool file does not list this key among its verifiers")?;
    let endpoint = Endpoint::bind(Config { dial_timeout: DIAL_TIMEOUT, ..node.links() }).await;
    let endpoint = endpoint.with_context(|| {
        format!("cannot take links at {}; free that port, or give --listen another", node.listen)
    })?;

    let (authority, budget) = (node.secret.authority(), Budget::of(&node.model));
    let seats = Arc::new(Seats::new(endpoint.clone(), verifiers));
    let (ledger, replica) = Ledger::new(
        Settings::new(seat, verifiers.len(), rand::random()),
        Arc::new(Directory::new(&node.data_dir, Some(node.key_file.with_extension("pin")))),
        seats.clone(),
        move || Court::new(authority.clone(), budget),
    );
    let router = http::router(&node, ledger.clone()).merge(monitor::router(
        &node.secret,
        ledger.clone(),
        endpoint.clone(),
    ));
    let for_gateways = router.clone().merge(http::secret_router(ledger.clone()));
    let for_gateways = for_gateways.layer(axum::Extension(http::FromGateway));
    endpoint.serve(Arc::new(Door::new(node.pool.clone(), (seat, seats), ledger, for_gateways)));
    tokio::select! {
        never = replica => match never {},
        ended = crate::http::serve(&node, router) => ended,
    }
}
