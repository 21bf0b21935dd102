//! The ledger, which is public, but for its evidence.
//!
//! Invariants:
//! - Every answer rests on a read of a verifier that began after the request, so a gateway is never
//!   behind one.
//! - However many ask, one read of each kind is under way. They share a link with the lease.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Router,
    extract::{Request, State},
    http::{HeaderMap, StatusCode, header},
    response::{
        IntoResponse, Response, Sse,
        sse::{Event, KeepAlive},
    },
    routing::get,
};
use bytes::Bytes;
use futures::stream;
use hearthmesh_host::http::{
    Path, Problem, Query, SharedReads, hold_until_read, operator_only, pass_holder,
};
use hearthmesh_judge::{Evidence, Summary};
use hearthmesh_ledger::Hash;
use hearthmesh_protocol::{
    PublicKey, Stage,
    message::{Page, Unavailable},
};
use hearthmesh_verifier::{evidence_file, listing};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::Deserialize;
use serde_json::Value;
use tokio::time::sleep;

use super::{feed::Feed, files::Files, state::Api};

/// More than one, since a download that broke off may take a while to end.
const DOWNLOADS_MAX: usize = 4;
/// All streams together read the ledger about this often.
const STREAM_PERIOD: Duration = Duration::from_millis(250);

struct Verdicts {
    api: Arc<Api>,
    files: Arc<Files>,
    checkpoints: SharedReads<(), Result<Page, Problem>>,
    evidence: SharedReads<u64, Result<Page, Problem>>,
    attachments: SharedReads<Hash, Result<Page, Problem>>,
    /// Each accused volunteer's download of its evidence, which may be very large, holds a copy.
    downloads: Mutex<FxHashMap<PublicKey, Arc<()>>>,
    /// By the hash of their evidence, which is far larger.
    summaries: Mutex<FxHashMap<Hash, Bytes>>,
}

type Shared = State<Arc<Verdicts>>;

pub fn routes(api: Arc<Api>, files: Arc<Files>) -> Router {
    let list = async |this: Shared, Query(After { after })| {
        this.be_current().await?;
        let feed = this.api.feed.clone();
        Ok::<_, Problem>(listing((after..u64::MAX).map_while(move |last| feed.verdict(last + 1))))
    };
    let checkpoint = async |this: Shared| {
        let read = this.api.feed.clone().read("/v1/checkpoint".into());
        this.checkpoints.share((), read).await.map(relay)
    };
    let pool = async |this: Shared, Path(index), headers: HeaderMap| {
        this.for_recheck(index, &headers).await.and_then(|_| this.files.pool())
    };
    let model =
        async |this: Shared, Path(index), Query(wanted): Query<Wanted>, request: Request| {
            let (_, stages) = this.for_recheck(index, request.headers()).await?;
            this.files.stage(wanted.among(&stages)?, request).await
        };
    let former = async |this: Shared,
                        Path((index, id, file)): Path<(u64, String, String)>,
                        Query(wanted): Query<Wanted>,
                        request: Request| {
        let (_, stages) = this.for_recheck(index, request.headers()).await?;
        this.files.of_former_model((&id, &file), wanted.among(&stages)?, request).await
    };
    let (checkpoints, summaries, shared, attachments, downloads) = Default::default();
    Router::new()
        .route("/v1/verdicts", get(list))
        .route("/v1/verdicts/stream", get(follow))
        .route("/v1/verdicts/{index}", get(summary))
        .route("/v1/verdicts/{index}/evidence", get(evidence))
        .route("/v1/verdicts/{index}/pool", get(pool))
        .route("/v1/verdicts/{index}/model", get(model))
        .route("/v1/verdicts/{index}/former/{id}/{file}", get(former))
        .route("/v1/checkpoint", get(checkpoint))
        .with_state(Arc::new(Verdicts {
            api,
            files,
            checkpoints,
            summaries,
            evidence: shared,
            attachments,
            downloads,
        }))
}

#[derive(Deserialize)]
struct After {
    #[serde(default)]
    after: u64,
}

impl Verdicts {
    async fn be_current(&self) -> Result<(), Unavailable> {
        self.api.feed.catch_up(Instant::now()).await.then_some(()).ok_or(Unavailable)
    }

    /// The signed part of a verdict's evidence.
    async fn signed(&self, index: u64) -> Result<Bytes, Problem> {
        let feed = &self.api.feed;
        if feed.verdict(index).is_none() {
            self.be_current().await?;
        }
        let unknown = || Problem::not_found(format_args!("there is no verdict {index}"));
        feed.verdict(index).ok_or_else(unknown)?;
        let read = feed.clone().read(format!("/v1/verdicts/{index}/evidence"));
        Ok(body_of(self.evidence.share(index, read).await?).ok_or(Unavailable)?)
    }

    fn open(&self, signed: &[u8]) -> Result<Evidence, Problem> {
        let evidence = Evidence::open_in(signed, &self.api.node.keyring.pool());
        evidence.map_err(|why| Problem::new(StatusCode::BAD_GATEWAY, why))
    }

    fn summary_of(&self, signed: &[u8]) -> Result<Summary, Problem> {
        Ok(self.open(signed)?.summary())
    }

    /// Whether `key` is or was a volunteer's. The accused keeps its right though its invitation is revoked or contested.
    fn has_joined(&self, key: PublicKey) -> bool {
        self.api.book.flags().iter().any(|it| it.key == key)
            || self.api.node.keyring.register().bound.values().any(|it| it.key == key)
    }

    /// The signed part and the accused's stages, for one who may recheck the verdict. Its rows are
    /// users' inputs, or can be turned back into those. So that is an operator, or the accused, who has
    /// seen them already.
    async fn for_recheck(
        &self,
        index: u64,
        headers: &HeaderMap,
    ) -> Result<(Bytes, Vec<Stage>), Problem> {
        let volunteer = pass_holder(headers).filter(|key| self.has_joined(*key));
        if volunteer.is_none() {
            operator_only(self.api.caller(headers)?)?;
        }
        let signed = self.signed(index).await?;
        let accused = self.open(&signed)?.accused();
        if volunteer.is_some_and(|key| accused.iter().all(|(_, own)| *own != key)) {
            return Err(Problem::new(
                StatusCode::FORBIDDEN,
                "this verdict is about another volunteer",
            ));
        }
        Ok((signed, accused.iter().map(|(name, _)| name.stage).collect()))
    }
}

/// Which of the accused's stages, if not the one that the verdict names.
#[derive(serde::Deserialize)]
struct Wanted {
    stage: Option<u8>,
}

impl Wanted {
    fn among(self, stages: &[Stage]) -> Result<Stage, Problem> {
        let is_wanted =
            |it: &&Stage| self.stage.is_none_or(|own| it.position() + 1 == usize::from(own));
        let found = stages.iter().find(is_wanted).copied();
        found.ok_or(Problem::not_found("this verdict rests on no row of that stage"))
    }
}

fn body_of(page: Page) -> Option<Bytes> {
    (page.status == StatusCode::OK).then_some(page.body)
}

/// A verifier's answer, as it is.
pub fn relay(page: Page) -> Response {
    let status = StatusCode::from_u16(page.status).unwrap_or(StatusCode::BAD_GATEWAY);
    (status, [(header::CONTENT_TYPE, page.content_type)], page.body).into_response()
}

async fn evidence(this: Shared, index: Path<u64>, headers: HeaderMap) -> Result<Response, Problem> {
    let (State(this), (signed, _)) = (this.clone(), this.for_recheck(index.0, &headers).await?);
    let accused = pass_holder(&headers).filter(|key| this.has_joined(*key));
    let download = accused.map(|key| this.downloads.lock().entry(key).or_default().clone());
    if download.as_ref().is_some_and(|it| Arc::strong_count(it) - 1 > DOWNLOADS_MAX) {
        let why = format_args!("you may download {DOWNLOADS_MAX} files of evidence at a time");
        return Err(Problem::too_many(why));
    }
    let file = evidence_file(signed, &this.api.node.keyring.pool(), move |hash| {
        let read = this.api.feed.clone().read(format!("/v1/attachments/{}", hex::encode(hash)));
        let this = this.clone();
        async move { body_of(this.attachments.share(hash, read).await.ok()?) }
    });
    Ok(hold_until_read(file?, download))
}

/// Leaves out what would tell which attempts were canaries, and whose hops were audited.
fn for_the_public(mut summary: Summary) -> serde_json::Result<Vec<u8>> {
    summary.steps.iter_mut().flat_map(|it| &mut it.route).for_each(|hop| hop.level = None);
    // By way of text, which keeps each `f32` short.
    let mut shown: Value = serde_json::from_slice(&serde_json::to_vec(&summary)?)?;
    for step in shown["steps"].as_array_mut().into_iter().flatten().filter_map(Value::as_object_mut)
    {
        step.retain(|field, _| field != "request" && field != "is_canary");
    }
    serde_json::to_vec(&shown)
}

/// The evidence without its tensors: what a verdict's page says and plots.
async fn summary(
    this: Shared,
    Path(index): Path<u64>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    if this.api.caller(&headers).and_then(operator_only).is_ok() {
        let whole = this.summary_of(&this.signed(index).await?)?;
        return Ok(axum::Json(whole).into_response());
    }
    let verdict = this.api.feed.verdict(index);
    let kept = verdict.and_then(|it| this.summaries.lock().get(&it.evidence_hash).cloned());
    let summary = match kept {
        Some(summary) => summary,
        None => {
            let signed = this.signed(index).await?;
            let json = for_the_public(this.summary_of(&signed)?);
            let summary = Bytes::from(json.map_err(Problem::unavailable)?);
            this.summaries.lock().insert(blake3::hash(&signed).into(), summary.clone());
            summary
        }
    };
    Ok(([(header::CONTENT_TYPE, "application/json")], summary).into_response())
}

/// Server-sent events: each verdict once and in order, with its index as the event's id. Without a
/// majority the stream stays open, and waits. It ends if a restore gives up a verdict that it has sent.
async fn follow(this: Shared, query: Query<After>, headers: HeaderMap) -> Response {
    let resumed = headers.get("last-event-id").and_then(|id| id.to_str().ok()?.parse().ok());
    let start = (this.api.feed.clone(), resumed.unwrap_or(query.0.after), None);
    let verdicts =
        stream::unfold(start, async |(feed, after, sent): (Arc<Feed>, u64, Option<Hash>)| {
            let index = after.saturating_add(1);
            loop {
                let next = feed.verdict(index);
                if sent.is_some() && feed.verdict(after).map(|it| it.hash) != sent {
                    return None;
                }
                if let Some(verdict) = next {
                    let event = Event::default().id(index.to_string()).event("verdict");
                    return Some((event.json_data(&verdict), (feed, index, Some(verdict.hash))));
                }
                let since = Instant::now();
                sleep(STREAM_PERIOD).await;
                feed.catch_up(since).await;
            }
        });
    Sse::new(verdicts).keep_alive(KeepAlive::default()).into_response()
}
