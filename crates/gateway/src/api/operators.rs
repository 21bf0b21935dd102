//! What takes an operator's token, or the issuer's signature.

use std::sync::Arc;

use axum::{
    Json, Router,
    body::Body,
    extract::DefaultBodyLimit,
    http::HeaderMap,
    response::Response,
    routing::{get, put},
};
use bytes::Bytes;
use hearthmesh_host::{
    http::{Path, Problem, operator_only, take_edition},
    operator::Rights,
};
use hearthmesh_protocol::Name;

use super::{
    admission::Meter,
    state::{Api, Shared},
    usage::Report,
    verdicts::relay,
};

const REVOCATION_BYTES_MAX: usize = 256;

pub fn routes() -> Router<Arc<Api>> {
    Router::new()
        .route("/v1/cases", get(cases))
        .route("/v1/cases/{name}", get(profile))
        .route("/v1/usage", get(usage))
        .route("/v1/pool.toml", put(publish))
        .route("/v1/register", put(revoke).layer(DefaultBodyLimit::max(REVOCATION_BYTES_MAX)))
}

/// For `hearthmesh revoke` alone, so it is no part of the public API. Gives the id of this run, which
/// refuses what was revoked from now on.
async fn revoke(api: Shared, body: Bytes) -> Result<String, Problem> {
    let signed = api.node.keyring.check_revocation(&body).map_err(Problem::bad_request)?;
    api.node.keyring.revocations.extend(&[signed].into());
    api.peers.core.ledger.adopt(None);
    // In an outage these copies are what brings it to the ledger later. No confirmation rests on them.
    let copied = api.core.ledger.spread_revocations();
    tokio::join!(api.node.keyring.revocations.are_saved(), copied);
    Ok(api.peers.run.to_string())
}

/// For `hearthmesh publish` alone.
async fn publish(api: Shared, body: Body) -> Result<(), Problem> {
    take_edition(&api.node.keyring, body).await.map(drop)
}

/// Any other token reads only its own user's.
async fn usage(api: Shared, headers: HeaderMap) -> Result<Json<Report>, Problem> {
    let grant = api.caller(&headers)?;
    let only = (grant.rights != Rights::Operator).then(|| grant.user_id());
    if let Some(user) = only {
        api.admission.pace(Meter::Lookups, user, grant.requests_per_s)?;
    }
    api.admission.usage.loaded().await;
    Ok(Json(api.admission.usage.report(only)))
}

async fn cases(api: Shared, headers: HeaderMap) -> Result<Response, Problem> {
    operator_only(api.caller(&headers)?)?;
    api.feed.clone().read("/v1/cases".into()).await.map(relay)
}

async fn profile(api: Shared, name: Path<Name>, headers: HeaderMap) -> Result<Response, Problem> {
    operator_only(api.caller(&headers)?)?;
    api.feed.clone().read(format!("/v1/cases/{}", name.0)).await.map(relay)
}
