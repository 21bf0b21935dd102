//! The pool file and a stage's weights, which it takes to serve that stage or to recheck a verdict on it.

use std::{future::ready, io, sync::Arc, time::Duration};

use axum::{
    Router,
    body::Body,
    extract::{DefaultBodyLimit, Request, State},
    http::{
        HeaderMap, StatusCode,
        header::{CONTENT_LENGTH, CONTENT_RANGE, RANGE},
    },
    response::{IntoResponse, Response},
    routing::get,
};
use bytes::Bytes;
use futures::{StreamExt, stream};
use hearthmesh_host::http::{NOT_ITS_TURN, Problem, Query, invited};
use hearthmesh_model::{Language, Model, language::Part};
use hearthmesh_protocol::{Stage, Terms, decode, encode};
use serde::Deserialize;
use tokio::{
    sync::{OnceCell, Semaphore},
    time::timeout,
};
use tower_http::services::ServeFile;

use super::{handover::NextModel, state::Api, turns::Turns};

/// A volunteer whose download breaks off asks for the rest.
const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// A smaller file is sent in less time than it takes to wait for a turn.
const WAITS_FROM_BYTES: u64 = 4 << 20;
const WORD_BYTES_MAX: usize = 256;
const NO_NEXT_MODEL: &str = "this gateway hands out no such model";

/// What a gateway hands out.
pub struct Files {
    api: Arc<Api>,
    manifest: Option<Vec<u8>>,
    model: Model,
    /// Made for the first who asks, so that a pool whose volunteers bring the file pays nothing.
    model_file: OnceCell<Bytes>,
    next: Arc<NextModel>,
    turns: Turns,
}

#[derive(Deserialize)]
struct Which {
    /// The file's hash. Without it, the file is that of the model which this gateway serves.
    blake3: Option<String>,
}

/// Picks a stage's file, or the ends.
type Pick = fn(&Language, Stage) -> Option<&Part>;

impl Files {
    pub(super) fn new(api: Arc<Api>) -> Arc<Self> {
        let model = api.node.model.clone();
        Arc::new(Self {
            next: NextModel::new(api.clone()),
            api,
            manifest: model.language().map(|language| language.manifest().to_json()),
            model,
            model_file: OnceCell::new(),
            turns: Turns::default(),
        })
    }

    /// `/v1/join/pool`, `/model`, `/embedding` and `/next`, for anyone who shows an invitation that is good.
    pub(super) fn for_joiners(self: Arc<Self>) -> Router {
        type This = State<Arc<Files>>;
        let pool = async |State(files): This, headers: HeaderMap| {
            files.invited(&headers).and_then(|_| files.pool())
        };
        let model = async |State(files): This, Query(which): Query<Which>, request: Request| {
            if files.model.language().is_none() {
                return files.stage(files.invited(request.headers())?.stage, request).await;
            }
            files
                .in_turn(|it, stage| it.manifest().stages.get(stage.position()), which, request)
                .await
        };
        let embedding = async |State(files): This, Query(which): Query<Which>, request: Request| {
            files.in_turn(|it, _| Some(&it.manifest().ends), which, request).await
        };
        let next = async |State(files): This, headers: HeaderMap| {
            files.invited(&headers)?;
            let manifest =
                files.next.handover.lock().as_ref().map(|it| it.next.manifest().to_json());
            manifest.ok_or(Problem::not_found(NO_NEXT_MODEL))
        };
        let word = async |State(files): This, headers: HeaderMap, body: Bytes| {
            let terms = files.invited(&headers)?;
            let (hash, has_files): (Vec<u8>, bool) = decode(&body)
                .map_err(|why| Problem::new(StatusCode::BAD_REQUEST, why.to_string()))?;
            let mut handover = files.next.handover.lock();
            let handover = handover.as_mut().filter(|it| it.hash[..] == hash);
            handover.ok_or(Problem::not_found(NO_NEXT_MODEL))?.handle_word(terms, has_files);
            Ok::<_, Problem>(StatusCode::NO_CONTENT)
        };
        Router::new()
            .route("/v1/join/pool", get(pool))
            .route("/v1/join/model", get(model))
            .route("/v1/join/embedding", get(embedding))
            .route(
                "/v1/join/next",
                get(next).put(word).layer(DefaultBodyLimit::max(WORD_BYTES_MAX)),
            )
            .with_state(self)
    }

    fn invited(&self, headers: &HeaderMap) -> Result<Terms, Problem> {
        invited(headers, &self.api.node.keyring)
    }

    /// A file of the model that it serves or of the next, unless the asker has to wait.
    async fn in_turn(
        &self,
        pick: Pick,
        which: Which,
        request: Request,
    ) -> Result<Response, Problem> {
        let Terms { serial, stage, .. } = self.invited(request.headers())?;
        let served = self.model.language().ok_or(Problem::not_found("the stand-in has none"))?;
        let has_it = |language: &Language| {
            let hash = pick(language, stage).map(|it| hex::encode(it.blake3));
            which.blake3.is_none() || hash == which.blake3
        };
        let next = self.next.handover.lock().as_ref().map(|it| (it.next.clone(), it.holders()));
        let (language, staff, is_next) = match &next {
            _ if has_it(served) => (served, self.api.core.at_work(), false),
            Some((next, holders)) if has_it(next) => (&**next, holders.clone(), true),
            _ => return Err(Problem::unavailable(NO_NEXT_MODEL)),
        };
        let part = pick(language, stage);
        if part.is_none_or(|it| it.bytes < WAITS_FROM_BYTES) {
            return part_file(language, part, request).await;
        }
        let has_nobody = staff.get(stage.position()) == Some(&0);
        let turn = self.turns.take(serial, (stage, is_next), has_nobody);
        let mut turn = turn.ok_or(Problem::unavailable(NOT_ITS_TURN))?;
        let response = part_file(language, part, request).await?;
        let length = response.headers().get(CONTENT_LENGTH).and_then(|it| it.to_str().ok());
        turn.bytes_left = length.and_then(|it| it.parse().ok()).unwrap_or_default();
        Ok(response.map(|body| {
            let goes_on = move |piece: &Result<Bytes, _>| {
                ready(turn.may_send(piece.as_ref().map_or(0, Bytes::len)))
            };
            Body::from_stream(body.into_data_stream().take_while(goes_on))
        }))
    }

    /// The pool file's text, and a language model's manifest.
    pub(super) fn pool(&self) -> Result<Bytes, Problem> {
        let pool = self.api.node.keyring.pool_to_pass_on();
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
