//! What anyone may know of the pool and its volunteers.
//!
//! Invariant: nothing here depends on orders, seats or the roster's version, which moves when a
//! case opens.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Json, Router,
    http::{HeaderMap, StatusCode, header},
    response::{IntoResponse, Response},
    routing::get,
};
use bytes::Bytes;
use hearthmesh_host::http::{Path, Problem, Query};
use hearthmesh_protocol::{Member, Name, Roster, Standing, VERSION};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};

use super::state::{Api, Shared};

/// Anybody may ask for the list, so it is made no more often than this while the roster stands still.
const LIST_LASTS: Duration = Duration::from_secs(1);

pub fn routes() -> Router<Arc<Api>> {
    let latest = Arc::new(Mutex::new(None));
    let volunteers = async move |api: Shared, headers: HeaderMap| {
        let (version, mut latest) = (api.core.roster().version, latest.lock());
        latest
            .take_if(|list: &mut List| list.version != version || list.made.elapsed() > LIST_LASTS);
        latest.get_or_insert_with(|| List::of(&api)).respond(&headers)
    };
    Router::new()
        .route("/v1/status", get(status))
        .route("/v1/pool.toml", get(pool_file))
        .route("/v1/volunteers", get(volunteers))
        .route("/v1/volunteers/{name}", get(volunteer))
}

#[derive(Deserialize)]
struct Asker {
    #[serde(default)]
    for_node: bool,
}

/// The operator gets the latest in any case, since a restored ledger can lack an edition that was published.
async fn pool_file(api: Shared, Query(Asker { for_node }): Query<Asker>) -> String {
    if !for_node {
        return api.node.keyring.pool().text.clone();
    }
    api.core.ledger.heard_or_missed().await;
    api.node.keyring.pool_to_pass_on().text.clone()
}

async fn status(api: Shared) -> Json<Value> {
    let (health, pool) = (api.core.health(), &api.node.pool);
    let auditors_needed = hearthmesh_host::stage_files::auditors_needed(&api.node.keyring.pool());
    Json(json!({
        "auditing": pool.verification && health.lease && health.auditors >= auditors_needed && !health.is_held_up,
        "verification": pool.verification,
        "majority": health.lease,
        "disk_failing": api.is_disk_failing(),
        "auditors": health.auditors,
        "reachable": health.reachable,
        "release": env!("CARGO_PKG_VERSION"),
        "oldest_version": VERSION,
        "gateway": api.book.gateway,
        "cell": api.node.cell(),
        "stages": pool.stages,
        "language_model": api.node.model.language().map(|it| &it.manifest().name),
        "width": pool.width,
        "max_rows": pool.max_rows,
        "retention_s": api.book.retention.as_secs(),
    }))
}

/// The list of this cell's volunteers, ready to send.
struct List {
    /// Of the roster that it was made from.
    version: u64,
    made: Instant,
    tag: String,
    body: Bytes,
}

impl List {
    fn of(api: &Api) -> Self {
        let roster = api.core.roster();
        let online = api.core.online(roster.members.keys().copied());
        let mut members: Vec<_> = roster.members_in(api.node.cell()).collect();
        members.sort_unstable_by_key(|(_, member)| member.name);
        let moves = moves(&roster);
        let volunteers: Vec<_> = members
            .into_iter()
            .map(|(id, member)| public(member, online.contains(&id), &moves))
            .collect();
        let body = Bytes::from(json!({ "volunteers": volunteers }).to_string());
        let tag = format!("\"{:.16}\"", blake3::hash(&body).to_hex().as_str());
        Self { version: roster.version, made: Instant::now(), tag, body }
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
    let member = roster.members.iter().find(|(_, member)| member.name == name);
    let (id, member) =
        member.ok_or_else(|| Problem::not_found(format!("no volunteer is named {name}")))?;
    let moves = if member.standing == Standing::Away { moves(&roster) } else { BTreeMap::new() };
    let mut standing = public(member, api.core.online([*id]).contains(id), &moves);
    standing["cell"] = json!(roster.cell_of(member));
    standing["key"] = json!(member.key);
    standing["uptime_s"] = json!(api.core.uptime(&member.key).map(|it| it.as_secs()));
    if let Some(Value::Object(given)) = api.offers.totals.of(&member.key).map(|it| it.to_json()) {
        given.into_iter().for_each(|(name, count)| standing[name] = count);
    }
    Ok(Json(standing))
}

fn public(member: &Member, is_online: bool, moves: &BTreeMap<Name, Name>) -> Value {
    let Member { name, class, standing, .. } = member;
    let mut public =
        json!({ "name": name, "class": class, "standing": standing, "online": is_online });
    if let Some(present) = moves.get(name) {
        public["moved_to"] = json!(present);
    }
    public
}

/// For each name that is away while its machine serves another stage, the name that it has there.
fn moves(roster: &Roster) -> BTreeMap<Name, Name> {
    let names = |standing| {
        let members = roster.members.values().filter(move |it| it.standing == standing);
        members.filter_map(|it| {
            Some((roster.register.bound.get(&it.invitation)?.terms.link_use()?, it.name))
        })
    };
    let serving = BTreeMap::from_iter(names(Standing::Serving));
    names(Standing::Away).filter_map(|(own, name)| Some((name, *serving.get(&own)?))).collect()
}

#[cfg(test)]
mod tests {
    use hearthmesh_model::Class;
    use hearthmesh_protocol::{
        Address, Binding, BindingState, Change, PublicKey, Stage, VolunteerId, placed::LinkTerms,
    };

    use super::*;

    /// Whether the first name of a machine that has moved leads to its second, which has this `standing`.
    fn leads_on(standing: Standing) -> bool {
        let (mut roster, own) =
            (Roster::default(), LinkTerms::new(7, 1).claim([1; 32]).numbered(1));
        for ((stage, standing), at) in Stage::all(2).zip([Standing::Away, standing]).zip(0..) {
            let (terms, name) = (own.terms(stage), Name { stage, index: 0 });
            let (id, key, class) = (VolunteerId(at.into()), PublicKey([at; 32]), Class::Exact);
            let state = BindingState::Unsigned;
            roster.apply(Change::Bind(Binding { terms, key, member: id, name, class, state }));
            let (invitation, address, orders) =
                (terms.serial, Address::Tcp(String::new()), Default::default());
            roster.apply(Change::Member(
                id,
                Member { name, key, invitation, class, address, standing, orders },
            ));
        }
        !moves(&roster).is_empty()
    }

    #[test]
    #[should_panic(expected = "it only seems to be away")]
    fn known_issue_2843_the_former_name_of_a_flagged_machine_leads_nowhere() {
        assert!(leads_on(Standing::Serving));
        assert!(leads_on(Standing::Flagged), "it only seems to be away");
    }
}
