//! How a gateway stops: it refuses new work, finishes its answers, has them settled, and saves what waits.
//!
//! Look-ups and volunteers are served as ever meanwhile.

use std::time::Duration;

use axum::{body::Body, extract::Request, http::Method, middleware::Next, response::Response};
use hearthmesh_dispatch::SessionError;
use hearthmesh_host::Stop;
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

impl Api {
    /// Returns once the gateway has been asked to stop, and can exit.
    pub async fn drained(&self) {
        let stop = &self.node.stop;
        let deadline = stop.asked().await;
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
