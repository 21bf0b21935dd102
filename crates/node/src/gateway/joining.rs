//! The two files that a volunteer needs, for anyone who shows an invitation.

use std::sync::Arc;

use axum::{
    Router,
    extract::State,
    http::{HeaderMap, StatusCode, header},
    routing::get,
};
use bytes::Bytes;
use hearthmesh_model::Model;
use hearthmesh_protocol::{BadInvitation, Invitation, PublicKey, SignedPool, encode};
use tokio::sync::OnceCell;

use crate::{Trusted, http::Problem};

struct Files {
    authority: PublicKey,
    pool: Bytes,
    model: Model,
    /// Made for the first who asks, so that a pool whose volunteers bring the file pays nothing.
    model_file: OnceCell<Bytes>,
}

/// `GET /v1/join/pool` and `GET /v1/join/model`.
pub fn router(trusted: &Trusted) -> Router {
    let files = Files {
        authority: trusted.pool.authority,
        pool: encode(&SignedPool::new(&trusted.pool, &trusted.secret.authority())),
        model: trusted.model.clone(),
        model_file: OnceCell::new(),
    };
    let router = Router::new().route("/v1/join/pool", get(pool));
    router.route("/v1/join/model", get(model)).with_state(Arc::new(files))
}

async fn pool(State(files): State<Arc<Files>>, headers: HeaderMap) -> Result<Bytes, Problem> {
    files.admit(&headers)?;
    Ok(files.pool.clone())
}

async fn model(State(files): State<Arc<Files>>, headers: HeaderMap) -> Result<Bytes, Problem> {
    files.admit(&headers)?;
    let file = files.model_file.get_or_try_init(async || {
        let model = files.model.clone();
        let file = tokio::task::spawn_blocking(move || model.to_file()).await;
        file.map_err(Problem::unavailable)?.map(Bytes::from).map_err(Problem::unavailable)
    });
    file.await.cloned()
}

impl Files {
    fn admit(&self, headers: &HeaderMap) -> Result<(), Problem> {
        let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
        let word = value.and_then(|value| value.strip_prefix("Bearer "));
        let invitation = word.ok_or(BadInvitation::Garbled).and_then(str::parse::<Invitation>);
        let terms = invitation.and_then(|invitation| invitation.check(self.authority));
        terms.map(drop).map_err(|why| Problem::new(StatusCode::UNAUTHORIZED, why))
    }
}
