//! The gateway's HTTP API, as `docs/openapi.json` describes it.
//!
//! Invariant: without an operator's token, nothing here tells of canaries, draws, open cases
//! or seats.

mod admission;
mod body;
mod catch_up;
mod copying;
mod dashboard;
mod draining;
mod feed;
mod files;
mod handover;
mod inference;
mod joining;
mod kept_responses;
mod language;
mod limits;
mod look_up;
mod metrics;
mod offers;
mod one_by_one;
mod operators;
mod peers;
mod places;
mod pool;
mod receipts;
mod receipts_in_bulk;
mod relays;
mod shown;
mod state;
mod taint_stream;
mod totals;
mod turns;
mod usage;
mod verdicts;

use std::{sync::Arc, time::Duration};

use axum::{
    Router,
    http::header::RETRY_AFTER,
    middleware::{from_fn_with_state, map_request},
};
use hearthmesh_dialects::RECEIPT;
use hearthmesh_host::http::{monitoring, no_such_method};
use tower_http::cors::{AllowHeaders, CorsLayer};

pub(super) use self::state::Api;
pub use self::{
    files::Files,
    handover::hand_out,
    inference::request as inference_request,
    look_up::List,
    peers::{Briefing, CheckRefusal, Question},
    usage::{Report as UsageReport, UserUsage},
};
use super::language::Completions;

const PREFLIGHT_LASTS: Duration = Duration::from_secs(3600);

/// Every route, for [`serve`](hearthmesh_host::http::serve). A pool with a language model has `completions`.
pub(super) fn router(api: Arc<Api>, completions: Option<Arc<Completions>>) -> Router {
    // Any page may call: there are no cookies, so it can do only what its own token allows.
    // Headers are mirrored, since browsers do not take `*` to cover `Authorization`.
    let cors = CorsLayer::permissive().allow_headers(AllowHeaders::mirror_request());
    let exposed = Vec::from_iter(limits::header_names().chain([RECEIPT, RETRY_AFTER]));
    let files = Files::new(api.clone());
    let admit = from_fn_with_state(api.clone(), draining::admit);
    let hold_back = from_fn_with_state(api.clone(), catch_up::hold_back);
    Router::new()
        .merge(inference::routes().route_layer(admit.clone()))
        .merge(receipts::routes())
        .merge(receipts_in_bulk::routes())
        .merge(pool::routes())
        .merge(operators::routes())
        .with_state(api.clone())
        .merge(verdicts::routes(api.clone(), files.clone()))
        .merge(language::routes(api.clone(), completions).route_layer(admit))
        .route_layer(from_fn_with_state(api.clone(), limits::tell))
        .route_layer(hold_back.clone())
        .route_layer(map_request(language::note_arrival))
        // Set before the layer, which has to see the browser's `OPTIONS`.
        .method_not_allowed_fallback(no_such_method)
        .layer(cors.expose_headers(exposed).max_age(PREFLIGHT_LASTS))
        .merge(dashboard::routes())
        .merge(joining::routes().with_state(api.clone()).route_layer(hold_back.clone()))
        .merge(files.for_joiners().route_layer(hold_back.clone()))
        .merge(monitoring(&api.node.keyring, api.clone()).route_layer(hold_back))
}
