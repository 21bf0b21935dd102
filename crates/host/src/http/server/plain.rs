//! What a node refuses in plain HTTP, so that nobody gets used to sending it secrets that way.
//!
//! A gateway's users are their operator's choice, which is made in the pool file.

use axum::{Router, extract::Request, http::StatusCode, middleware::map_request};

use super::Plain;
use crate::{
    Trusted,
    http::{Problem, bearer, is_in_the_clear},
    operator::Role,
};

/// Has an auditor or a verifier refuse a backup in plain HTTP, and over a network any token but a scraper's.
pub(super) fn guard(router: Router, node: &Trusted) -> Router {
    let mut guarded =
        [Role::Auditor, Role::Verifier].into_iter().flat_map(|it| it.peers(&node.pool));
    let own = guarded.find(|it| it.key == node.identity.public_key());
    // Behind a proxy that does TLS, all requests look plain.
    let Some(own) = own.filter(|it| !it.url.starts_with("https:")) else { return router };
    let (keyring, is_on_a_network) = (node.keyring.clone(), is_in_the_clear(&own.url));
    router.layer(map_request(move |request: Request| {
        let is_secret = request.extensions().get::<Plain>().is_some()
            && (is_on_a_network || request.uri().path() == "/v1/backup")
            && bearer(request.headers(), &keyring).is_ok();
        let why = "this was sent in the clear; use `hearthmesh backup`, `hearthmesh evidence fetch`, \
                   or for /metrics a `hearthmesh token NAME --metrics`";
        std::future::ready(match is_secret {
            true => Err(Problem::new(StatusCode::FORBIDDEN, why)),
            false => Ok(request),
        })
    }))
}
