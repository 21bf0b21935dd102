//! How a gateway stops: it refuses new work, finishes its answers, has them settled, and saves what waits.
//!
//! Look-ups and volunteers are served as ever meanwhile. It does the same, but stays up, before its key is replaced
//! as routine.

use std::time::Duration;

use axum::{
    body::Body,
    extract::{Request, State},
    http::Method,
    middleware::Next,
    response::Response,
};
use hearthmesh_dispatch::SessionError;
use hearthmesh_host::{
    Stop, Trusted,
    http::{Problem, read_edition},
};
use http_body_util::BodyExt;
use tokio::time::{Instant, timeout, timeout_at};

use super::{
    language::refuse,
    state::{Api, Shared},
};

/// Answers that have run out of time have so long to tell their users.
const BREAKING_OFF_TIME: Duration = Duration::from_secs(5);
/// The last part of [`Stop::CLOSING_TIME`] is kept for the disk.
const SAVING_TIME: Duration = Duration::from_secs(8);
/// Users' usage has this much of that. The outbox and the index of answers are written after it.
const USAGE_TIME: Duration = Duration::from_secs(3);

/// Stands before the calls that ask for an answer. The gateway stays until the response to each has been written.
pub async fn admit(api: Shared, request: Request, next: Next) -> Response {
    if request.method() != Method::POST {
        return next.run(request).await;
    }
    let unfinished = api.node.stop.begin_work();
    if api.node.stop.is_asked() {
        return refuse(request.uri().path(), SessionError::Stopping.into());
    }
    let hold = move |error| {
        let _held = &unfinished;
        error
    };
    next.run(request).await.map(|body| Body::new(body.map_err(hold)))
}

/// `PUT /v1/retire`: a 503 until it has drained. Its warrant is the edition that will retire this gateway's key, which
/// it does not adopt: no node would listen to it any more.
pub async fn retire(State(api): Shared, body: Body) -> Result<(), Problem> {
    let Trusted { keyring, identity, stop, .. } = &api.node;
    if !read_edition(keyring, body).await?.is_retired_gateway(identity.public_key()) {
        return Err(Problem::bad_request("that pool file does not retire this gateway's key"));
    }
    if let Some(deadline) = stop.begin_retiring() {
        tracing::warn!(
            "this gateway's key is being replaced; it takes no more requests until it has the new one"
        );
        let api = api.clone();
        tokio::spawn(async move {
            api.drain(deadline).await;
            api.node.stop.end_retiring();
        });
    }
    stop.is_retired().then_some(()).ok_or_else(|| Problem::unavailable("this gateway is stopping"))
}

impl Api {
    /// Returns once the gateway has been asked to stop, and can exit.
    pub async fn drained(&self) {
        self.drain(self.node.stop.asked().await).await;
    }

    async fn drain(&self, deadline: Instant) {
        let stop = &self.node.stop;
        if !stop.is_idle_by(deadline).await {
            tracing::warn!("--drain-s has passed, so the answers under way are broken off");
            self.core.stop_sessions();
            stop.is_idle_by(Instant::now() + BREAKING_OFF_TIME).await;
        }
        let settled_by = deadline + Stop::CLOSING_TIME - SAVING_TIME;
        if timeout_at(settled_by, self.core.is_settled()).await != Ok(true) {
            tracing::warn!("stopping without settlement, so the latest answers may be unverified");
        }
        if timeout(USAGE_TIME, self.admission.usage.saved()).await.is_err() {
            tracing::warn!("stopping, though users' latest usage could not be saved");
        }
    }
}
