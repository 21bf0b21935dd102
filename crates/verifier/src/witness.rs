//! Gateways and auditors as witnesses of the ledger. Each keeps the newest [`Sighting`] and keeps showing it to the
//! verifiers, so a verdict cannot vanish unseen even if every verifier that held it has gone back.
//!
//! Invariant: only what a verifier signed after a linearizable read can stop a replica.

use std::sync::Arc;

use axum::{Router, routing::get};
use hearthmesh_host::{
    Sighting, Trusted,
    http::{Path, Problem},
};
use hearthmesh_ledger::{Ledger, Record};
use hearthmesh_protocol::{decode, encode};

use super::StateMachine;

/// Served over gateways' and auditors' links only.
pub fn router(node: &Trusted, ledger: Ledger<StateMachine>) -> Router {
    let (keyring, identity) = (node.keyring.clone(), Arc::new(node.identity.clone()));
    let witness = async move |Path(shown): Path<String>| {
        let shown = hex::decode(shown).map_err(Problem::bad_request)?;
        let shown: Option<Sighting> = decode(&shown).map_err(Problem::bad_request)?;
        let pool = keyring.pool();
        let shown = shown.filter(|it| it.is_from(&pool));
        let head = match shown {
            Some(shown) => ledger.hear_witness(shown.head, shown.date_ms).await?,
            None => ledger.read(|_, all| all.last().map(Record::head).unwrap_or_default()).await?,
        };
        // The same one again spares the witness a write. An empty chain needs no witness.
        let same = shown.filter(|it| it.head == head && it.is_by_present_key(&pool));
        let newest =
            same.or_else(|| (head.count > 0).then(|| Sighting::sign(head, &pool, &identity)));
        Ok::<_, Problem>(encode(&newest))
    };
    Router::new().route("/v1/witness/{shown}", get(witness))
}
