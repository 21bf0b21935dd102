//! The ledger, which is public. Every read goes to a verifier, so a gateway is never behind one.

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Router,
    http::{HeaderMap, StatusCode, header},
    response::{
        IntoResponse, Response, Sse,
        sse::{Event, KeepAlive},
    },
    routing::get,
};
use futures::stream;
use serde::Deserialize;
use tokio::time::{sleep, timeout};

use super::{Api, Path, Query, Shared};
use crate::http::Problem;

const MAX_READ_WAIT: Duration = Duration::from_secs(5);
/// All streams together read the ledger about this often.
const STREAM_PERIOD: Duration = Duration::from_millis(250);

pub fn routes() -> Router<Arc<Api>> {
    let list = async |api: Shared, Query(After { after })| {
        api.relay_public(format!("/v1/verdicts?after={after}")).await
    };
    let evidence = async |api: Shared, Path(index): Path<u64>| {
        api.relay_public(format!("/v1/verdicts/{index}/evidence")).await
    };
    let checkpoint = async |api: Shared| api.relay_public("/v1/checkpoint".into()).await;
    Router::new()
        .route("/v1/verdicts", get(list))
        .route("/v1/verdicts/stream", get(follow))
        .route("/v1/verdicts/{index}/evidence", get(evidence))
        .route("/v1/checkpoint", get(checkpoint))
}

#[derive(Deserialize)]
struct After {
    #[serde(default)]
    after: u64,
}

impl Api {
    /// Bounded, since it takes no token to ask.
    async fn relay_public(&self, path: String) -> Result<Response, Problem> {
        let busy = |_| Problem::unavailable("too many are reading the ledger; try again shortly");
        let _turn = self.public_reads.try_acquire().map_err(busy)?;
        self.relay(path).await
    }

    pub(super) async fn relay(&self, path: String) -> Result<Response, Problem> {
        let late = |_| Problem::unavailable("no majority of verifiers answered in time");
        let page = timeout(MAX_READ_WAIT, self.core.read(path)).await.map_err(late)??;
        let status = StatusCode::from_u16(page.status).unwrap_or(StatusCode::BAD_GATEWAY);
        Ok((status, [(header::CONTENT_TYPE, page.content_type)], page.body).into_response())
    }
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
                let event = Ok::<_, Infallible>(event.data(verdict.to_string()));
                return Some((event, (api, place, index)));
            }
            let since = Instant::now();
            sleep(STREAM_PERIOD).await;
            api.catch_up(since).await;
        }
    });
    Ok(Sse::new(verdicts).keep_alive(KeepAlive::default()).into_response())
}
