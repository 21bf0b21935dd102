//! How a node is handed a pool file by the operator's command. That takes no token, since the file is signed.

use std::sync::Arc;

use axum::{
    Router,
    body::{Body, to_bytes},
    http::StatusCode,
    routing::put,
};
use bytes::Bytes;
use hearthmesh_protocol::{Pool, SignedPool};

use super::Problem;
use crate::Keyring;

/// The next edition of the pool file may be twice as long as this one, and so much more.
const POOL_GROWTH_BYTES: usize = 16 << 10;

/// A body that anybody may send, since only its signature will tell. Every connection can hold one.
pub async fn unproved(keyring: &Keyring, body: Body) -> Result<Bytes, Problem> {
    let limit = 2 * keyring.pool().text.len() + POOL_GROWTH_BYTES;
    let why = format!("the body broke off, or is larger than {limit} bytes");
    to_bytes(body, limit).await.map_err(|_| Problem::new(StatusCode::PAYLOAD_TOO_LARGE, why))
}

/// The pool file in `body`, if this pool's root has signed it.
pub async fn read_edition(keyring: &Keyring, body: Body) -> Result<SignedPool, Problem> {
    let text = String::from_utf8(unproved(keyring, body).await?.into());
    let text = text.map_err(Problem::bad_request)?;
    if !Pool::is_signed(&text, keyring.pool().root) {
        return Err(Problem::bad_request("this pool's root did not sign this"));
    }
    SignedPool::try_from(text).map_err(Problem::bad_request)
}

/// Makes the pool file in `body` this node's own, or says why it cannot be.
pub async fn take_edition(keyring: &Keyring, body: Body) -> Result<SignedPool, Problem> {
    let next = read_edition(keyring, body).await?;
    keyring.adopt(&next);
    let own = keyring.pool();
    if own.text != next.text
        && let Err(why) = next.check_succession(&own)
    {
        return Err(Problem::bad_request(format_args!("{why}; fetch the pool's, and edit that")));
    }
    Ok(next)
}

/// `PUT /v1/pool.toml`, for a node with no API of its own. It hears of editions from verifiers, unless all have moved.
pub fn taking_editions(keyring: &Arc<Keyring>) -> Router {
    let keyring = keyring.clone();
    let take = async move |body: Body| take_edition(&keyring, body).await.map(drop);
    Router::new().route("/v1/pool.toml", put(take))
}
