//! The gateway's HTTP API, as `docs/openapi.json` describes it.
//!
//! Invariant: without an operator's token, nothing here tells of canaries, draws, open cases
//! or seats.

mod body;
mod core;
mod dashboard;
mod feed;
mod inference;
mod limits;
mod metrics;
mod openai;
mod operators;
mod peers;
mod pool;
mod receipts;
mod verdicts;
mod window;

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    extract::{FromRequestParts, State},
    http::{HeaderMap, HeaderName, header::RETRY_AFTER, request::Parts},
};
use hearthmesh_protocol::Pool;
use serde::de::DeserializeOwned;
use tower_http::cors::{AllowHeaders, CorsLayer};

pub use self::core::{
    Answer, Caller, CheckError, Core, Counters, EXACT_PRICE, Health, InferError, Served,
};
pub use self::inference::request as inference_request;
pub use self::openai::request as openai_request;
pub use self::peers::{CheckRefusal, Question, View};
use super::{answers::AnswerBook, language::Completions};
use crate::{
    Trusted,
    http::{Monitored, Problem, bearer, monitoring, no_such_method},
    operator::{Grant, TokenKey},
};

/// An answer's receipt is in this header too, for clients that drop fields they do not know.
const RECEIPT: HeaderName = HeaderName::from_static("hearthmesh-receipt");
const PREFLIGHT_LASTS: Duration = Duration::from_secs(3600);

/// What every call shares.
pub struct Api {
    node: Trusted,
    core: Arc<dyn Core>,
    book: Arc<AnswerBook>,
    tokens: TokenKey,
    limits: limits::Limits,
    windows: window::Windows,
    tally: metrics::Tally,
    feed: feed::Feed,
    map: pool::CachedMap,
    public_reads: verdicts::PublicReads,
    /// One scan of the answer book at a time.
    scan: Arc<tokio::sync::Mutex<()>>,
}

type Shared = State<Arc<Api>>;

impl Api {
    /// The API of the gateway whose core and answer book these are.
    pub fn new(node: &Trusted, core: Arc<dyn Core>, book: Arc<AnswerBook>) -> Arc<Self> {
        Arc::new(Self {
            node: node.clone(),
            core,
            book,
            tokens: TokenKey::new(&node.secret),
            limits: limits::Limits::default(),
            windows: window::Windows::default(),
            tally: metrics::Tally::default(),
            feed: feed::Feed::default(),
            map: pool::CachedMap::default(),
            public_reads: verdicts::PublicReads::default(),
            scan: Arc::default(),
        })
    }

    /// Every route, for [`serve`](crate::http::serve). A pool with a language model has `completions`.
    pub fn router(self: &Arc<Self>, completions: Option<Arc<Completions>>) -> Router {
        // Any page may call: there are no cookies, so it can do only what its own token allows.
        // Headers are mirrored, since browsers do not take `*` to cover `Authorization`.
        let cors = CorsLayer::permissive().allow_headers(AllowHeaders::mirror_request());
        Router::new()
            .merge(inference::routes())
            .merge(receipts::routes())
            .merge(verdicts::routes())
            .merge(pool::routes())
            .merge(operators::routes())
            .with_state(self.clone())
            .merge(openai::routes(self, completions))
            // Set before the layer, which has to see the browser's `OPTIONS`.
            .method_not_allowed_fallback(no_such_method)
            .layer(cors.expose_headers([RECEIPT, RETRY_AFTER]).max_age(PREFLIGHT_LASTS))
            .merge(dashboard::routes())
            .merge(monitoring(&self.node.secret, self.clone()))
    }

    fn pool(&self) -> &Pool {
        &self.node.pool
    }

    fn caller<'a>(&self, headers: &'a HeaderMap) -> Result<Grant<'a>, Problem> {
        bearer(headers, &self.tokens, |serial| self.is_revoked(serial))
    }
}

/// As axum's, but refusing in this API's form.
struct Path<T>(T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(Problem::bad_request)
    }
}

/// As axum's, but refusing in this API's form.
struct Query<T>(T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        query.map(|query| Self(query.0)).map_err(Problem::bad_request)
    }
}
