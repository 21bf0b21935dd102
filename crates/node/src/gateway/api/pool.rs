//! What anyone may know of the pool and its volunteers.
//!
//! Invariant: nothing here depends on orders, seats or the roster's version, which moves when a
//! case opens.

use std::sync::Arc;

use axum::{
    Json, Router,
    http::{HeaderMap, StatusCode, header},
    response::{IntoResponse, Response},
    routing::get,
};
use bytes::Bytes;
use hearthmesh_protocol::{Member, Name, Roster, VERSIONS};
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::state::{Api, Shared};
use crate::http::{Path, Problem};

pub fn routes() -> Router<Arc<Api>> {
    let latest = Arc::new(Mutex::new(None));
    let volunteers = async move |api: Shared, headers: HeaderMap| {
        let (roster, mut latest) = (api.core.roster(), latest.lock());
        latest.take_if(|list: &mut List| list.version != roster.version);
        latest.get_or_insert_with(|| List::of(&roster)).respond(&headers)
    };
    Router::new()
        .route("/v1/status", get(status))
        .route("/v1/pool.toml", get(async |api: Shared| api.node.keyring.pool().text.clone()))
        .route("/v1/volunteers", get(volunteers))
        .route("/v1/volunteers/{name}", get(volunteer))
}

async fn status(api: Shared) -> Json<Value> {
    let (health, pool) = (api.core.health(), &api.node.pool);
    Json(json!({
        "auditing": pool.verification && health.lease && health.auditors >= pool.auditors_needed() && !health.is_held_up,
        "verification": pool.verification,
        "majority": health.lease,
        "disk_failing": api.is_disk_failing(),
        "auditors": health.auditors,
        "reachable": health.reachable,
        "release": env!("CARGO_PKG_VERSION"),
        "oldest_version": VERSIONS.start(),
        "gateway": api.book.gateway,
        "stages": pool.stages,
        "language_model": api.node.model.language().map(|it| &it.manifest().name),
        "width": pool.width,
        "max_rows": pool.max_rows,
        "retention_s": api.book.retention.as_secs(),
    }))
}

/// The list of volunteers, which is made again only when the roster has changed.
struct List {
    version: u64,
    tag: String,
    body: Bytes,
}

impl List {
    fn of(roster: &Roster) -> Self {
        let mut members: Vec<_> = roster.members.values().collect();
        members.sort_unstable_by_key(|member| member.name);
        let volunteers: Vec<_> = members.into_iter().map(public).collect();
        let body = Bytes::from(json!({ "volunteers": volunteers }).to_string());
        let tag = format!("\"{:.16}\"", blake3::hash(&body).to_hex().as_str());
        Self { version: roster.version, tag, body }
    }

    fn respond(&self, headers: &HeaderMap) -> Response {
        let caching = [(header::ETAG, self.tag.as_str()), (header::CACHE_CONTROL, "no-cache")];
        if headers.get(header::IF_NONE_MATCH).is_some_and(|held| *held == self.tag) {
            return (StatusCode::NOT_MODIFIED, caching).into_response();
        }
        (caching, [(header::CONTENT_TYPE, "application/json")], self.body.clone()).into_response()
    }
}

async fn volunteer(api: Shared, Path(name): Path<Name>) -> Result<Json<Value>, Problem> {
    let roster = api.core.roster();
    let member = roster.members.values().find(|member| member.name == name);
    let member =
        member.ok_or_else(|| Problem::not_found(format!("no volunteer is named {name}")))?;
    let mut standing = public(member);
    standing["key"] = json!(member.key);
    standing["uptime_s"] = json!(api.core.uptime(&member.key).map(|it| it.as_secs()));
    Ok(Json(standing))
}

fn public(member: &Member) -> Value {
    json!({ "name": member.name, "class": member.class, "standing": member.standing })
}
