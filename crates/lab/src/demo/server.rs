//! The demo's own address: a gateway's dashboard and API, passed through, and the visitor's controls.
//!
//! Invariant: it hands out tokens and kills processes, so under `/demo` it answers only its own
//! page. Any other site that the visitor has open can reach loopback too.

use std::sync::Arc;

use anyhow::{Context, Result};
use axum::{
    Json, Router,
    body::Body,
    extract::{Path, Request, State},
    http::{HeaderMap, StatusCode, header},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use hearthmesh_host::http::Problem;
use hearthmesh_protocol::Name;
use hyper_util::{client::legacy::Client, rt::TokioExecutor};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use super::{Demo, plug};
use crate::scenario::{Attack, CheaterPlan};

const PAGE: &str = include_str!("../../../../web/index.html");
const SCRIPT: &str = include_str!("../../../../web/demo/demo.js");
const STYLE: &str = include_str!("../../../../web/demo/demo.css");
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'; form-action 'none'";

type Shared = State<Arc<Demo>>;

/// Serves until it is dropped. `is_smol` says that the model is the demo's own.
pub async fn serve(demo: Arc<Demo>, listener: TcpListener, is_smol: bool) -> Result<()> {
    let file = |media_type, text: String| {
        let headers =
            [(header::CONTENT_TYPE, media_type), (header::CONTENT_SECURITY_POLICY, POLICY)];
        get((headers, text))
    };
    let page = PAGE.replace(
        r#"<script type="module" src="web/app.js">"#,
        r#"<link rel="stylesheet" href="demo/demo.css" /><script type="module" src="demo/demo.js">"#,
    );
    let hush = |is_on| {
        async move |demo: Shared| {
            demo.hush(is_on);
            done(Ok(()))
        }
    };
    let controls = Router::new()
        .route("/demo.js", file("text/javascript; charset=utf-8", SCRIPT.into()))
        .route("/demo.css", file("text/css; charset=utf-8", STYLE.into()))
        .route("/state", get(async move |demo: Shared| state(&demo, is_smol)))
        .route("/cheat/{name}", post(cheat))
        .route("/kill/{name}", post(kill))
        .route("/hush", post(hush(true)).delete(hush(false)))
        .layer(middleware::from_fn(own_page_only));

    let pass_on =
        async |demo: Shared, request| demo.pass_on(request).await.map_err(Problem::unavailable);
    let routes = Router::new().route("/", file("text/html; charset=utf-8", page));
    let routes = routes.nest("/demo", controls).fallback(pass_on).with_state(demo);
    let listener = axum::serve::ListenerExt::tap_io(listener, |link| _ = link.set_nodelay(true));
    Ok(axum::serve(listener, routes).await?)
}

impl Demo {
    /// Sends `request` to the gateway.
    pub(super) async fn pass_on(&self, mut request: Request) -> Result<Response> {
        let path = request.uri().path_and_query().map_or("/", |path| path.as_str());
        *request.uri_mut() = format!("{}{path}", self.cluster.site.pool.gateways[0].url).parse()?;
        let http = Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0).build_http();
        Ok(http.request(request).await?.map(Body::new))
    }
}

async fn own_page_only(request: Request, next: Next) -> Response {
    if is_from_own_page(request.headers()) {
        return next.run(request).await;
    }
    Problem::new(StatusCode::FORBIDDEN, "only the demo's own page may ask this").into_response()
}

/// A browser names another site in `Origin`, or in `Host` if that site's name was pointed at us.
fn is_from_own_page(headers: &HeaderMap) -> bool {
    let Some(host) = headers.get(header::HOST).and_then(|it| it.to_str().ok()) else {
        return false;
    };
    let is_loopback = matches!(host.split(':').next(), Some("127.0.0.1" | "localhost"));
    is_loopback && headers.get(header::ORIGIN).is_none_or(|it| *it == format!("http://{host}"))
}

fn state(demo: &Demo, is_smol: bool) -> Json<Value> {
    let client = &demo.cluster.client;
    Json(json!({
        "tokens": { "user": client.unlimited_token(), "operator": client.operator_token() },
        "is_smol": is_smol,
        "first_cheater": demo.cheaters.first().map(|plan| plan.volunteer),
        "roles": demo.state.lock().roles,
    }))
}

/// Subtler attacks are caught too, but often leave a short answer as it was.
async fn cheat(demo: Shared, Path(volunteer): Path<Name>) -> Response {
    let plan = CheaterPlan { volunteer, attack: Attack::Skip, share: 1.0, ..Default::default() };
    done(demo.turn(plan).await)
}

async fn kill(
    State(demo): Shared,
    Path(victim): Path<Name>,
    mut headers: HeaderMap,
    chat: String,
) -> Response {
    let stream = async {
        let token = headers.remove(header::AUTHORIZATION).context("it takes a user's token")?;
        plug::pull(demo, victim, token, serde_json::from_str(&chat)?).await
    };
    match stream.await {
        Ok(body) => ([(header::CONTENT_TYPE, "text/event-stream")], body).into_response(),
        Err(why) => done(Err(why)),
    }
}

fn done(outcome: Result<()>) -> Response {
    let outcome = outcome.map_err(|why| Problem::new(StatusCode::CONFLICT, why));
    outcome.map(|()| Json(json!({}))).into_response()
}
