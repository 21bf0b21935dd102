//! Linearizable reads of the table of answers. They are served over gateways' links only.

use std::collections::BTreeSet;

use axum::{Router, extract::State, routing::get};
use bytes::Bytes;
use hearthmesh_host::http::{Path, Problem};
use hearthmesh_ledger::Ledger;
use hearthmesh_protocol::{Flag, decode, encode};
use hearthmesh_trust::{Numbers, Receipt, RunId};
use serde::{Deserialize, Serialize};

use crate::StateMachine;

/// All that taints any answer, by which a gateway picks those for a list.
#[derive(Default, Serialize, Deserialize)]
pub struct Taints {
    /// Each taints all answers through its volunteer.
    pub flags: Vec<Flag>,
    /// Those that audits have tainted.
    pub answers: Vec<(RunId, Numbers)>,
    /// The ledger's time.
    pub horizon_ms: u64,
    /// See [`StateMachine::founded_ms`].
    pub founded_ms: Option<u64>,
    /// Of the gateways that have answers in the window, even if they have left the pool since.
    pub seats: BTreeSet<u16>,
}

pub(crate) fn router(ledger: Ledger<StateMachine>) -> Router {
    Router::new()
        .route("/v1/answers/{receipts}", get(readings))
        .route("/v1/taints", get(taints))
        .with_state(ledger)
}

/// A reading for each of some `receipts`, which are encoded in hexadecimal.
async fn readings(
    ledger: State<Ledger<StateMachine>>,
    Path(receipts): Path<String>,
) -> Result<Bytes, Problem> {
    let receipts = hex::decode(receipts).map_err(Problem::bad_request)?;
    let receipts: Vec<Receipt> = decode(&receipts).map_err(Problem::bad_request)?;
    let readings = ledger.read(|StateMachine { judge, answers, .. }, _| {
        Vec::from_iter(receipts.iter().map(|it| answers.read(it, judge.roster())))
    });
    Ok(encode(&readings.await?))
}

async fn taints(ledger: State<Ledger<StateMachine>>) -> Result<Bytes, Problem> {
    let taints = ledger.read(|StateMachine { judge, answers, founded_ms, .. }, _| Taints {
        flags: judge.roster().flags.clone(),
        answers: answers.taints().collect(),
        horizon_ms: answers.horizon_ms(),
        founded_ms: *founded_ms,
        seats: answers.seats(),
    });
    Ok(encode(&taints.await?))
}
