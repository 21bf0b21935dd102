//! The pool file and a stage's weights, which it takes to serve that stage or to recheck a verdict on it.

use std::{io, sync::Arc, time::Duration};

use axum::{
    Router,
    body::Body,
    extract::{Request, State},
    http::{
        HeaderMap, StatusCode,
        header::{CONTENT_RANGE, RANGE},
    },
    response::{IntoResponse, Response},
    routing::get,
};
use bytes::Bytes;
use futures::{StreamExt, stream};
use hearthmesh_host::{
    Keyring, Trusted,
    http::{Problem, invited},
};
use hearthmesh_model::{Language, Model, language::Part};
use hearthmesh_protocol::{Stage, encode};
use tokio::{
    sync::{OnceCell, Semaphore},
    time::timeout,
};
use tower_http::services::ServeFile;

/// A volunteer whose download breaks off asks for the rest.
const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// What a gateway hands out.
pub struct Files {
    keyring: Arc<Keyring>,
    manifest: Option<Vec<u8>>,
    model: Model,
    /// Made for the first who asks, so that a pool whose volunteers bring the file pays nothing.
    model_file: OnceCell<Bytes>,
}

impl Files {
    /// Those of `trusted`.
    pub fn new(trusted: &Trusted) -> Arc<Self> {
        Arc::new(Self {
            keyring: trusted.keyring.clone(),
            manifest: trusted.model.language().map(|language| language.manifest().to_json()),
            model: trusted.model.clone(),
            model_file: OnceCell::new(),
        })
    }

    /// `GET /v1/join/pool`, `/model` and `/embedding`, for anyone who shows an invitation that is good.
    pub fn for_joiners(self: Arc<Self>) -> Router {
        let pool = async |State(files): State<Arc<Self>>, headers: HeaderMap| {
            invited(&headers, &files.keyring).and_then(|_| files.pool())
        };
        let model = async |State(files): State<Arc<Self>>, request: Request| {
            files.stage(invited(request.headers(), &files.keyring)?.stage, request).await
        };
        let embedding = async |State(files): State<Arc<Self>>, request: Request| {
            invited(request.headers(), &files.keyring)?;
            let language =
                files.model.language().ok_or(Problem::not_found("the stand-in has none"))?;
            part_file(language, Some(&language.manifest().ends), request).await
        };
        let router = Router::new().route("/v1/join/pool", get(pool));
        let router = router.route("/v1/join/embedding", get(embedding));
        router.route("/v1/join/model", get(model)).with_state(self)
    }

    /// The pool file's text, and a language model's manifest.
    pub(super) fn pool(&self) -> Result<Bytes, Problem> {
        let pool = self.keyring.pool_to_pass_on();
        if self.manifest.as_ref().is_some_and(|it| blake3::hash(it) != *pool.manifest) {
            return Err(Problem::unavailable("this gateway has yet to take the pool's new model"));
        }
        Ok(encode(&(&pool.text, &self.manifest)))
    }

    /// The `manifest` of the model with this `id`, or as `model` that stage's weights.
    pub(super) async fn of_former_model(
        &self,
        (id, file): (&str, &str),
        stage: Stage,
        request: Request,
    ) -> Result<Response, Problem> {
        let id = hex::FromHex::from_hex(id).unwrap_or_default();
        let language =
            Some(self.model.or_former(id)).filter(|it| it.id() == id).and_then(Model::language);
        match (language, file) {
            (Some(language), "manifest") => Ok(language.manifest().to_json().into_response()),
            (Some(language), "model") => stage_file(language, stage, request).await,
            _ => Err(Problem::not_found(
                "this gateway has not kept the model that the verdict is about",
            )),
        }
    }

    /// The stand-in's weights from any byte on, or else that stage's, from disk and in any range.
    pub(super) async fn stage(&self, stage: Stage, request: Request) -> Result<Response, Problem> {
        if let Some(language) = self.model.language() {
            return stage_file(language, stage, request).await;
        }
        let file = self.model_file.get_or_try_init(async || {
            let model = self.model.clone();
            let file = tokio::task::spawn_blocking(move || model.to_file()).await;
            file.map_err(Problem::unavailable)?.map(Bytes::from).map_err(Problem::unavailable)
        });
        let (start, file) = (range_start(request.headers()), file.await?);
        Ok(match start {
            None | Some(0) => file.clone().into_response(),
            Some(start) => {
                // One that is past the end gets nothing more, and so goes on to check what it has.
                let (start, length) = (start.min(file.len()), file.len());
                let range = format!("bytes {start}-{}/{length}", length - 1);
                (StatusCode::PARTIAL_CONTENT, [(CONTENT_RANGE, range)], file.slice(start..))
                    .into_response()
            }
        })
    }
}

async fn stage_file(
    language: &Language,
    stage: Stage,
    request: Request,
) -> Result<Response, Problem> {
    part_file(language, language.manifest().stages.get(stage.position()), request).await
}

async fn part_file(
    language: &Language,
    part: Option<&Part>,
    request: Request,
) -> Result<Response, Problem> {
    let part = language.folder().zip(part);
    let (folder, part) =
        part.ok_or(Problem::not_found("this gateway has no file for that stage"))?;
    let opened = from_disk(ServeFile::new(folder.join(&part.file)).try_call(request)).await;
    let response = opened.flatten().map_err(Problem::unavailable)?.into_response();
    Ok(response.map(|body| {
        Body::from_stream(stream::try_unfold(body.into_data_stream(), async |rest| {
            let (piece, rest) = from_disk(rest.into_future()).await?;
            io::Result::Ok(piece.transpose().map_err(io::Error::other)?.zip(Some(rest)))
        }))
    }))
}

fn range_start(headers: &HeaderMap) -> Option<usize> {
    headers.get(RANGE)?.to_str().ok()?.strip_prefix("bytes=")?.strip_suffix('-')?.parse().ok()
}

/// Sees `read` through, beside few others. Each takes a thread, and keeps it on a disk that hangs even
/// after its caller has gone; with none left, no prompt could be read and no hit written.
async fn from_disk<T: Send + 'static>(
    read: impl Future<Output = T> + Send + 'static,
) -> io::Result<T> {
    static READERS: Semaphore = Semaphore::const_new(8);
    let in_turn = async {
        let turn = READERS.acquire().await;
        tokio::spawn(async move { (read.await, turn).0 }).await
    };
    Ok(timeout(READ_TIMEOUT, in_turn).await??)
}
