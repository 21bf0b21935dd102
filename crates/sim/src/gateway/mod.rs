//! Stands in for a gateway's shell. It drives the real dispatcher, book, links, reporter and outbox.

mod auditing;
mod catching_up;
mod looking_up;
mod progress;
mod reporting;
mod requests;
mod state;

pub use self::state::{Gateway, Gateways};
use crate::{courier, history::NodeId, verifier::Verifiers};

/// Starts the gateway that is node `id`, as a new run.
pub fn start(verifiers: &'static Verifiers, gateways: &'static Gateways, id: NodeId) {
    let gateway = Gateway::boot(verifiers, gateways, id);
    let node = gateway.node;
    node.listener.get_or_init(|| Box::new(|record| gateway.heed(record)));
    courier::start(verifiers, node);
    node.spawn(gateway.catch_up(gateways));
    node.spawn(gateway.keep_reporting_progress());
    node.spawn(gateway.keep_gathering());
    node.spawn(gateway.keep_submitting());
    node.spawn(gateway.keep_committing_answers());
    node.spawn(gateway.keep_repairing());
    node.spawn(gateway.keep_watching_auditors());
}
