//! The ledger, which is public. Every read goes to a verifier, so a gateway is never behind one.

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
use futures::stream;
use hearthmesh_judge::Evidence;
use hearthmesh_protocol::message::Page;
use serde::Deserialize;
use tokio::time::{sleep, timeout};

use super::{Api, Path, Query, Shared};
use crate::http::Problem;

const MAX_READ_WAIT: Duration = Duration::from_secs(5);
/// All streams together read the ledger about this often.
const STREAM_PERIOD: Duration = Duration::from_millis(250);

pub fn routes() -> Router<Arc<Api>> {
    let list = async |api: Shared, Query(After { after })| {
        api.read_public(format!("/v1/verdicts?after={after}")).await.map(relay)
    };
    let evidence = async |api: Shared, Path(index)| api.evidence(index).await.map(relay);
    let checkpoint = async |api: Shared| api.read_public("/v1/checkpoint".into()).await.map(relay);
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
    async fn evidence(&self, index: u64) -> Result<Page, Problem> {
        self.read_public(format!("/v1/verdicts/{index}/evidence")).await
    }

    /// Bounded, since it takes no token to ask.
    async fn read_public(&self, path: String) -> Result<Page, Problem> {
        let busy = |_| Problem::unavailable("too many are reading the ledger; try again shortly");
        let _turn = self.public_reads.try_acquire().map_err(busy)?;
        self.read(path).await
    }

    pub(super) async fn read(&self, path: String) -> Result<Page, Problem> {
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
    let page = api.evidence(index).await?;
    if page.status != StatusCode::OK {
        return Ok(relay(page));
    }
    let evidence = Evidence::open(&page.body, api.pool().authority);
    let evidence = evidence.map_err(|why| Problem::new(StatusCode::BAD_GATEWAY, why))?;
    Ok(Json(evidence.summary()).into_response())
}

/// Server-sent events: each verdict once and in order, with its index as the event's id. Without a
/// majority the stream stays open, and waits.
async fn follow(
    api: Shared,
    Query(After { after }): Query<After>,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let resumed = headers.get("last-event-id").and_then(|id| id.to_str().ok()?.parse().ok());
    let busy = |_| Problem::unavailable("too many streams are open; poll /v1/verdicts instead");
    let place = api.streams.clone().try_acquire_owned().map_err(busy)?;

    let start = (api.0, place, resumed.unwrap_or(after));
    let verdicts = stream::unfold(start, async |(api, place, after): (Arc<Api>, _, u64)| {
        let index = after.saturating_add(1);
        loop {
            if let Some(verdict) = api.feed.verdict(index) {
                let event = Event::default().id(index.to_string()).event("verdict");
                return Some((event.json_data(verdict), (api, place, index)));
            }
            let since = Instant::now();
            sleep(STREAM_PERIOD).await;
            api.catch_up(since).await;
        }
    });
    Ok(Sse::new(verdicts).keep_alive(KeepAlive::default()).into_response())
}
