//! The ledger, which is public, but for a language model's evidence.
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
    Json, Router,
    http::{HeaderMap, StatusCode, header},
    response::{
        IntoResponse, Response, Sse,
        sse::{Event, KeepAlive},
    },
    routing::get,
};
use bytes::Bytes;
use futures::stream;
use hearthmesh_judge::Evidence;
use hearthmesh_protocol::message::{Page, Unavailable};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::Deserialize;
use tokio::time::{sleep, timeout};

use super::{Api, Path, Query, Shared};
use crate::{
    http::{Problem, SharedReads, operator_only},
    verifier::{Listing, evidence_file},
};

const MAX_READ_WAIT: Duration = Duration::from_secs(5);
/// All streams together read the ledger about this often.
const STREAM_PERIOD: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct PublicReads {
    checkpoints: SharedReads<(), Result<Page, Problem>>,
    evidence: SharedReads<u64, Result<Page, Problem>>,
    /// A summary never changes, and is far smaller than its evidence.
    summaries: Mutex<FxHashMap<u64, Bytes>>,
}

pub fn routes() -> Router<Arc<Api>> {
    let list = async |api: Shared, Query(After { after })| {
        api.be_current().await?;
        Ok::<_, Problem>(Json(Listing { verdicts: api.feed.after(after as usize) }))
    };
    let evidence = async |api: Shared, Path(index), headers: HeaderMap| {
        // A language model's rows can be turned back into a user's conversation.
        if api.node.model.language().is_some() {
            operator_only(api.caller(&headers)?)?;
        }
        let page = api.evidence(index).await?;
        if page.status != StatusCode::OK {
            return Ok(relay(page));
        }
        evidence_file(page.body, api.pool().authority, move |hash| {
            let read = api.0.clone().read(format!("/v1/attachments/{}", hex::encode(hash)));
            async { read.await.ok().filter(|it| it.status == StatusCode::OK).map(|it| it.body) }
        })
    };
    let checkpoint = async |api: Shared| {
        api.public_reads
            .checkpoints
            .share((), api.0.clone().read("/v1/checkpoint".into()))
            .await
            .map(relay)
    };
    Router::new()
        .route("/v1/verdicts", get(list))
        .route("/v1/verdicts/stream", get(follow))
        .route("/v1/verdicts/{index}", get(summary))
        .route("/v1/verdicts/{index}/evidence", get(evidence))
        .route("/v1/checkpoint", get(checkpoint))
}

#[derive(Deserialize)]
struct After {
    #[serde(default)]
    after: u64,
}

impl Api {
    async fn be_current(self: &Arc<Self>) -> Result<(), Problem> {
        let is_current = self.catch_up(Instant::now()).await;
        Ok(is_current.then_some(()).ok_or(Unavailable)?)
    }

    async fn evidence(self: &Arc<Self>, index: u64) -> Result<Page, Problem> {
        if self.feed.verdict(index).is_none() {
            self.be_current().await?;
        }
        self.feed
            .verdict(index)
            .ok_or_else(|| Problem::not_found(format_args!("there is no verdict {index}")))?;
        let read = self.clone().read(format!("/v1/verdicts/{index}/evidence"));
        self.public_reads.evidence.share(index, read).await
    }

    pub(super) async fn read(self: Arc<Self>, path: String) -> Result<Page, Problem> {
        let late = |_| Problem::unavailable("no majority of verifiers answered in time");
        Ok(timeout(MAX_READ_WAIT, self.core.read(path)).await.map_err(late)??)
    }
}

/// A verifier's answer, as it is.
pub fn relay(page: Page) -> Response {
    let status = StatusCode::from_u16(page.status).unwrap_or(StatusCode::BAD_GATEWAY);
    (status, [(header::CONTENT_TYPE, page.content_type)], page.body).into_response()
}

/// The evidence without its tensors: what a verdict's page says and plots.
async fn summary(api: Shared, Path(index): Path<u64>) -> Result<Response, Problem> {
    let as_json =
        |body: Bytes| ([(header::CONTENT_TYPE, "application/json")], body).into_response();
    if let Some(known) = api.public_reads.summaries.lock().get(&index) {
        return Ok(as_json(known.clone()));
    }
    let page = api.evidence(index).await?;
    if page.status != StatusCode::OK {
        return Ok(relay(page));
    }
    let evidence = Evidence::open(&page.body, api.pool().authority);
    let evidence = evidence.map_err(|why| Problem::new(StatusCode::BAD_GATEWAY, why))?;
    let summary =
        Bytes::from(serde_json::to_vec(&evidence.summary()).map_err(Problem::unavailable)?);
    api.public_reads.summaries.lock().insert(index, summary.clone());
    Ok(as_json(summary))
}

/// Server-sent events: each verdict once and in order, with its index as the event's id. Without a
/// majority the stream stays open, and waits.
async fn follow(
    api: Shared,
    Query(After { after }): Query<After>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let resumed = headers.get("last-event-id").and_then(|id| id.to_str().ok()?.parse().ok());
    let start = (api.0, resumed.unwrap_or(after));
    let verdicts = stream::unfold(start, async |(api, after): (Arc<Api>, u64)| {
        let index = after.saturating_add(1);
        loop {
            if let Some(verdict) = api.feed.verdict(index) {
                let event = Event::default().id(index.to_string()).event("verdict");
                return Some((event.json_data(verdict), (api, index)));
            }
            let since = Instant::now();
            sleep(STREAM_PERIOD).await;
            api.catch_up(since).await;
        }
    });
    Ok(Sse::new(verdicts).keep_alive(KeepAlive::default()).into_response())
}
