//! What takes an operator's token.

use std::{sync::Arc, time::Duration};

use axum::{
    Json, Router,
    http::HeaderMap,
    response::Response,
    routing::{get, put},
};
use hearthmesh_protocol::{Name, Report};
use serde_json::{Value, json};
use tokio::time::timeout;

use super::{Api, Path, Shared, verdicts::relay};
use crate::{
    http::{Problem, operator_only},
    operator::Credential,
};

const MAX_SAVE_WAIT: Duration = Duration::from_secs(5);

pub fn routes() -> Router<Arc<Api>> {
    let revoke = |kind| {
        put(async move |api: Shared, Path(serial), headers: HeaderMap| {
            revoke(&api, &headers, kind, serial).await
        })
    };
    Router::new()
        .route("/v1/cases", get(cases))
        .route("/v1/cases/{name}", get(profile))
        .route("/v1/revoked/tokens/{serial}", revoke(Credential::Token))
        .route("/v1/revoked/invitations/{serial}", revoke(Credential::Invitation))
}

async fn cases(api: Shared, headers: HeaderMap) -> Result<Response, Problem> {
    operator_only(api.caller(&headers)?)?;
    api.0.read("/v1/cases".into()).await.map(relay)
}

async fn profile(api: Shared, name: Path<Name>, headers: HeaderMap) -> Result<Response, Problem> {
    operator_only(api.caller(&headers)?)?;
    api.0.read(format!("/v1/cases/{}", name.0)).await.map(relay)
}

async fn revoke(
    api: &Api,
    headers: &HeaderMap,
    kind: Credential,
    serial: u64,
) -> Result<Json<Value>, Problem> {
    let grant = api.caller(headers)?;
    operator_only(grant)?;
    kind.check_serial(&api.node.secret, serial).map_err(Problem::not_found)?;
    let report = match kind {
        Credential::Token => Report::RevokeToken(serial),
        Credential::Invitation => Report::RevokeInvitation(serial),
    };
    tracing::info!(operator = grant.user, ?report, "revoking");
    let late = |_| Problem::unavailable("the ledger has not saved this yet; it is safe to repeat");
    timeout(MAX_SAVE_WAIT, api.core.submit(report)).await.map_err(late)??;
    Ok(Json(json!({ "revoked": true })))
}
