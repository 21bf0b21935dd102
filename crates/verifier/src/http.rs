//! A verifier's HTTP API. Gateways pass on its answers as they are.
//!
//! Invariant: whatever is said of verdicts comes from a linearizable read; otherwise it is a 503.

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    body::Body,
    extract::State,
    http::{
        HeaderMap,
        header::{CONTENT_LENGTH, CONTENT_TYPE},
    },
    response::{IntoResponse, Response},
    routing::get,
};
use bytes::Bytes;
use futures::{StreamExt, stream};
use hearthmesh_host::{
    Keyring, Trusted,
    http::{
        LazyJson, Path, Problem, Query, SharedReads, bearer, operator_only, take_edition, unproved,
    },
};
use hearthmesh_judge::{Evidence, Profile, Watched};
use hearthmesh_ledger::{Hash, Ledger, Phase, Record, Refusal};
use hearthmesh_protocol::{Identity, Notice, Pool, encode};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Checkpoint, News, StateMachine, Verdict, proposer::Proposer};

struct Api {
    ledger: Ledger<StateMachine>,
    proposer: Proposer,
    pool: Arc<Pool>,
    identity: Identity,
    keyring: Arc<Keyring>,
    records: SharedReads<(), Result<Arc<[Record]>, Refusal>>,
    evidence: SharedReads<u64, Result<Option<Bytes>, Refusal>>,
}

/// Marks a request that came over a gateway's link. The gateway has checked who is asking.
#[derive(Clone, Copy)]
pub struct FromGateway;

impl Api {
    async fn operator_only(&self, headers: &HeaderMap) -> Result<(), Problem> {
        // Before the read, which is not for strangers to queue at.
        operator_only(bearer(headers, &self.keyring)?)?;
        self.ledger.read(|_, _| ()).await?;
        operator_only(bearer(headers, &self.keyring)?)
    }

    /// Every saved verdict.
    async fn records(&self) -> Result<Arc<[Record]>, Refusal> {
        let ledger = self.ledger.clone();
        self.records.share((), async move { ledger.read(|_, all| all.into()).await }).await
    }
}

pub fn router(node: &Trusted, proposer: Proposer) -> Router {
    let (pool, identity) = (node.pool.clone(), node.identity.clone());
    Router::new()
        .route("/v1/verdicts", get(verdicts))
        .route("/v1/verdicts/{index}/evidence", get(evidence))
        .route("/v1/checkpoint", get(checkpoint))
        .route("/v1/replica", get(replica))
        .route("/v1/backup", get(backup))
        .route("/v1/register", get(register).put(revoke))
        .route("/v1/pool.toml", get(pool_file).put(publish))
        .with_state(Arc::new(Api {
            ledger: proposer.ledger.clone(),
            proposer,
            pool,
            identity,
            keyring: node.keyring.clone(),
            records: SharedReads::default(),
            evidence: SharedReads::default(),
        }))
}

/// Served over gateways' links only; a gateway shows it to operators.
pub fn secret_router(ledger: Ledger<StateMachine>) -> Router {
    let holder = ledger.clone();
    let attachment = async move |Path(hash): Path<String>| {
        let hash = hex::FromHex::from_hex(hash).map_err(Problem::bad_request)?;
        Ok::<_, Problem>(holder.attachment(hash).await?)
    };
    let teller = ledger.clone();
    let feed = async move |Path(after): Path<usize>| {
        let news = move |state: &StateMachine, all: &[Record]| {
            let verdicts = Vec::from_iter(all.iter().skip(after).map(Verdict::of));
            // A verdict names one volunteer, and flags all names of its machine.
            let flags =
                if verdicts.is_empty() { Vec::new() } else { state.judge.roster().flags.clone() };
            let last_known = after.checked_sub(1).and_then(|at| all.get(at));
            let taint_count = state.answers.taint_count();
            News { follows: last_known.map(|it| it.hash), verdicts, flags, taint_count }
        };
        Ok::<_, Problem>(Json(teller.read(news).await?))
    };
    let keeper = ledger.clone();
    let saved_pool = async move || {
        let saved = keeper.read(|state, _| state.judge.roster().register.pool.clone()).await?;
        saved.map(String::from).ok_or_else(|| Problem::not_found("the ledger has saved none yet"))
    };
    let reader = ledger.clone();
    let profile = async move |Path(name)| {
        Ok::<_, Problem>(Json(reader.read(move |state, _| Profile::of(&state.judge, name)).await?))
    };
    let cases = async move || {
        let cases = ledger.read(|state, _| Watched::all(&state.judge)).await?;
        Ok::<_, Problem>(Json(json!({ "cases": cases })))
    };
    Router::new()
        .route("/v1/cases", get(cases))
        .route("/v1/cases/{name}", get(profile))
        .route("/v1/saved-pool", get(saved_pool))
        .route("/v1/feed/{after}", get(feed))
        .route("/v1/attachments/{hash}", get(attachment))
}

#[derive(Deserialize)]
struct After {
    #[serde(default)]
    after: usize,
}

async fn verdicts(
    State(api): State<Arc<Api>>,
    Query(After { after }): Query<After>,
) -> Result<LazyJson, Problem> {
    let records = api.records().await?;
    Ok(listing((after..records.len()).map(move |at| Verdict::of(&records[at]))))
}

/// A [`Listing`](super::Listing), of which a slow reader holds no copy.
pub fn listing(verdicts: impl Iterator<Item = Verdict> + Send + 'static) -> LazyJson {
    LazyJson::object([("verdicts".into(), LazyJson::list(verdicts.map(LazyJson::of)))])
}

async fn evidence(
    State(api): State<Arc<Api>>,
    Path(index): Path<u64>,
    from_gateway: Option<Extension<FromGateway>>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    // Its rows are users' inputs, or can be turned back into those.
    if from_gateway.is_none() {
        api.operator_only(&headers).await?;
    }
    let ledger = api.ledger.clone();
    let evidence = match index <= api.records().await?.len() as u64 {
        true => api.evidence.share(index, async move { ledger.evidence(index).await }).await?,
        false => None,
    };
    let signed =
        evidence.ok_or_else(|| Problem::not_found(format_args!("there is no verdict {index}")))?;
    // A gateway fetches the attachments one by one, since they share a link with its lease.
    if from_gateway.is_some() {
        return Ok(signed.into_response());
    }
    evidence_file(signed, &api.keyring.pool(), move |hash| {
        let api = api.clone();
        async move { api.ledger.attachment(hash).await.ok() }
    })
}

/// The whole evidence file whose `signed` part this is, sent as its attachments are fetched.
pub fn evidence_file<F: Future<Output = Option<Bytes>> + Send + 'static>(
    signed: Bytes,
    pool: &Pool,
    mut fetch: impl FnMut(Hash) -> F + Send + 'static,
) -> Result<Response, Problem> {
    let attachments = Evidence::open_in(&signed, pool).map_err(Problem::unavailable)?.attachments();
    let length = signed.len() + attachments.iter().map(|it| it.bytes as usize).sum::<usize>();
    let pieces = stream::iter(attachments).then(move |attachment| fetch(attachment.hash));
    let pieces = pieces.map(|piece| piece.ok_or(Refusal::LacksAttachment));
    let head =
        [(CONTENT_TYPE, "application/octet-stream".into()), (CONTENT_LENGTH, length.to_string())];
    Ok((head, Body::from_stream(stream::iter([Ok(signed)]).chain(pieces))).into_response())
}

async fn checkpoint(State(api): State<Arc<Api>>) -> Result<Json<Checkpoint>, Problem> {
    let head = api.records().await?.last().map(Record::head).unwrap_or_default();
    Ok(Json(Checkpoint::sign(head, &api.pool, &api.identity)))
}

/// Its own view of itself. The length of its log is left out: that would show when hits are made.
async fn replica(State(api): State<Arc<Api>>) -> Json<Value> {
    let status = api.ledger.status();
    let (phase, fault) = match status.phase {
        Phase::Surveying => ("surveying", None),
        Phase::CatchingUp => ("catching-up", None),
        Phase::Following(_) => ("following", None),
        Phase::Leading => ("leading", None),
        Phase::Failed(fault) => ("failed", Some(fault)),
    };
    let (leader, term, verdicts) = (api.ledger.leader(), status.term, status.head.count);
    let version = api.ledger.peek(|state, _| state.version).ok();
    Json(json!({
        "phase": phase, "fault": fault, "leader": leader, "term": term, "verdicts": verdicts,
        "version": version,
    }))
}

async fn register(State(api): State<Arc<Api>>, headers: HeaderMap) -> Result<Bytes, Problem> {
    api.operator_only(&headers).await?;
    Ok(encode(&api.keyring.register()))
}

/// This and the next take no token, since what they take is signed.
async fn revoke(State(api): State<Arc<Api>>, body: Body) -> Result<(), Problem> {
    let body = unproved(&api.keyring, body).await?;
    let (serial, signature) = api.keyring.check_revocation(&body).map_err(Problem::bad_request)?;
    if !api.keyring.register().revoked.contains_key(&serial) {
        api.proposer.submit(vec![Notice::Revoke(serial, signature)], Vec::new()).await?;
    }
    Ok(())
}

async fn pool_file(State(api): State<Arc<Api>>) -> String {
    api.keyring.pool().text.clone()
}

/// A new pool file holds here at once, saved or not.
async fn publish(State(api): State<Arc<Api>>, body: Body) -> Result<(), Problem> {
    let next = take_edition(&api.keyring, body).await?;
    if api.keyring.register().pool.as_ref() != Some(&next) {
        api.proposer.submit(Vec::new(), Vec::new()).await?;
    }
    Ok(())
}

async fn backup(State(api): State<Arc<Api>>, headers: HeaderMap) -> Result<Body, Problem> {
    api.operator_only(&headers).await?;
    Ok(Body::from_stream(api.ledger.backup().await?))
}
