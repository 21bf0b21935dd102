//! The files that a volunteer needs, for anyone who shows an invitation.

use std::sync::Arc;

use axum::{
    Router,
    extract::{Request, State},
    http::{HeaderMap, StatusCode, header},
    response::{IntoResponse, Response},
    routing::get,
};
use bytes::Bytes;
use hearthmesh_model::Model;
use hearthmesh_protocol::{BadInvitation, Invitation, PublicKey, SignedPool, Terms, encode};
use tokio::sync::OnceCell;
use tower_http::services::ServeFile;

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
    let manifest = trusted.model.language().map(|language| language.manifest().to_json());
    let files = Files {
        authority: trusted.pool.authority,
        pool: encode(&SignedPool::new(&trusted.pool, manifest, &trusted.secret.authority())),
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

/// The stand-in's weights, or else the invitation's own stage, from disk and in any range.
async fn model(State(files): State<Arc<Files>>, request: Request) -> Result<Response, Problem> {
    let stage = files.admit(request.headers())?.stage;
    if let Some(language) = files.model.language() {
        let part = language.folder().zip(language.manifest().stages.get(stage.position()));
        let (folder, part) =
            part.ok_or(Problem::not_found("this gateway has no file for that stage"))?;
        let response = ServeFile::new(folder.join(&part.file)).try_call(request).await;
        return response.map(IntoResponse::into_response).map_err(Problem::unavailable);
    }
    let file = files.model_file.get_or_try_init(async || {
        let model = files.model.clone();
        let file = tokio::task::spawn_blocking(move || model.to_file()).await;
        file.map_err(Problem::unavailable)?.map(Bytes::from).map_err(Problem::unavailable)
    });
    file.await.cloned().map(IntoResponse::into_response)
}

impl Files {
    fn admit(&self, headers: &HeaderMap) -> Result<Terms, Problem> {
        let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
        let word = value.and_then(|value| value.strip_prefix("Bearer "));
        let invitation = word.ok_or(BadInvitation::Garbled).and_then(str::parse::<Invitation>);
        let terms = invitation.and_then(|invitation| invitation.check(self.authority));
        terms.map_err(|why| Problem::new(StatusCode::UNAUTHORIZED, why))
    }
}
