//! What anyone may know of the pool and its volunteers.
//!
//! Invariant: nothing here depends on orders, seats or the roster's version, which moves when a
//! case opens.

use std::{
    collections::{BTreeMap, HashSet},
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
use hearthmesh_protocol::{Member, Name, Roster, Standing, VERSION, VolunteerId};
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
        "reachable": api.core.at_work(),
        "release": env!("CARGO_PKG_VERSION"),
        "oldest_version": VERSION,
        "gateway": api.book.gateway,
        "cell": api.node.cell(),
        "stages": pool.stages,
        "language_model": api.node.model.language().map(|it| &it.manifest().name),
        "manifest": hex::encode(&pool.manifest),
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
        let view = View::of(api, &roster, &Vec::from_iter(roster.members.keys().copied()));
        let mut members: Vec<_> = roster.members_in(api.node.cell()).collect();
        members.sort_unstable_by_key(|(_, member)| member.name);
        let volunteers = Vec::from_iter(members.into_iter().map(|(id, it)| view.public(id, it)));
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
    let mut standing = View::of(&api, &roster, &[*id]).public(*id, member);
    standing["cell"] = json!(roster.cell_of(member));
    standing["key"] = json!(member.key);
    standing["uptime_s"] = json!(api.core.uptime(&member.key).map(|it| it.as_secs()));
    if let Some(Value::Object(given)) = api.offers.totals.of(&member.key).map(|it| it.to_json()) {
        given.into_iter().for_each(|(name, count)| standing[name] = count);
    }
    Ok(Json(standing))
}

/// What is known of some members, beyond their entries on the roster.
#[derive(Default)]
struct View {
    online: HashSet<VolunteerId>,
    unreachable: HashSet<VolunteerId>,
    moves: BTreeMap<Name, Name>,
    flagged_as: BTreeMap<Name, Name>,
}

impl View {
    fn of(api: &Api, roster: &Roster, ids: &[VolunteerId]) -> Self {
        let has_away = ids.iter().any(|id| roster.members[id].standing == Standing::Away);
        Self {
            online: api.core.online(ids.iter().copied()),
            unreachable: api.core.unreachable(ids.iter().copied()),
            ..if has_away { Self::of_names(roster) } else { Self::default() }
        }
    }

    fn of_names(roster: &Roster) -> Self {
        Self { moves: moves(roster), flagged_as: flagged_as(roster), ..Self::default() }
    }

    fn public(&self, id: VolunteerId, member: &Member) -> Value {
        let (Member { name, class, standing, .. }, is_online) = (member, self.online.contains(&id));
        let mut public =
            json!({ "name": name, "class": class, "standing": standing, "online": is_online });
        if is_online && self.unreachable.contains(&id) {
            public["unreachable"] = json!(true);
        }
        if let Some(present) = self.moves.get(name) {
            public["moved_to"] = json!(present);
        }
        if let Some(accused) = self.flagged_as.get(name).filter(|_| *standing == Standing::Away) {
            (public["standing"], public["flagged_as"]) = (json!(Standing::Flagged), json!(accused));
        }
        public
    }
}

/// For each name of a flagged machine, the one in its verdict.
fn flagged_as(roster: &Roster) -> BTreeMap<Name, Name> {
    let flagged = roster.members.values().filter(|it| it.standing == Standing::Flagged);
    let names = flagged.filter_map(|accused| {
        let terms = roster.register.bound.get(&accused.invitation)?.terms;
        Some(roster.register.bindings_of_machine(terms).map(|it| (it.name, accused.name)))
    });
    names.flatten().collect()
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
        Address, Binding, BindingState, Change, PublicKey, Stage, placed::LinkTerms,
    };

    use super::*;

    /// How the first name of a machine that has moved is shown, if its second has this `standing`.
    fn former_name(standing: Standing) -> Value {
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
        View::of_names(&roster).public(VolunteerId(0), &roster.members[&VolunteerId(0)])
    }

    #[test]
    fn the_former_name_of_a_machine_leads_to_its_present_one_and_is_flagged_with_it() {
        let [moved, flagged] = [Standing::Serving, Standing::Flagged].map(former_name);
        assert_eq!([&moved["standing"], &moved["moved_to"]], ["away", "s2-0"]);
        assert_eq!([&flagged["standing"], &flagged["flagged_as"]], ["flagged", "s2-0"]);
    }
}
