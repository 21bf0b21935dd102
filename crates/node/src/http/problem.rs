//! Refusals, in the one form that the Open Inference Protocol gives them: `{"error": "..."}`.

use std::fmt::Display;

use axum::{
    Json,
    http::{HeaderMap, HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use hearthmesh_protocol::message::Unavailable;
use serde_json::json;

use crate::operator::{Grant, Rights, TokenKey};

/// A status, and a sentence that says what is wrong.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Problem {
    /// A 4xx or a 5xx.
    pub status: StatusCode,
    /// For a person.
    pub message: String,
}

impl Problem {
    /// Any refusal.
    pub fn new(status: StatusCode, message: impl Display) -> Self {
        Self { status, message: message.to_string() }
    }

    /// A 400.
    pub fn bad_request(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    /// A 404.
    pub fn not_found(message: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, message)
    }

    /// A 503.
    pub fn unavailable(message: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, message)
    }
}

impl From<Unavailable> for Problem {
    fn from(error: Unavailable) -> Self {
        Self::unavailable(error)
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(json!({ "error": self.message }))).into_response();
        let advice = match self.status {
            StatusCode::UNAUTHORIZED => Some((header::WWW_AUTHENTICATE, "Bearer")),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                Some((header::RETRY_AFTER, "1"))
            }
            _ => None,
        };
        let advice = advice.map(|(name, value)| (name, HeaderValue::from_static(value)));
        response.headers_mut().extend(advice);
        response
    }
}

/// What the request's token grants.
pub fn bearer<'a>(
    headers: &'a HeaderMap,
    key: &TokenKey,
    is_revoked: impl FnOnce(u64) -> bool,
) -> Result<Grant<'a>, Problem> {
    let refuse = |why: &dyn Display| Problem::new(StatusCode::UNAUTHORIZED, why);
    let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    let (_, token) = value
        .and_then(|value| value.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .ok_or_else(|| refuse(&"send your token in a header: `Authorization: Bearer <token>`"))?;
    let grant = key.check(token.trim()).map_err(|why| refuse(&why))?;
    if is_revoked(grant.serial) {
        return Err(refuse(&"the operator has revoked this token; ask for a new one"));
    }
    Ok(grant)
}

/// Refuses a user's token.
pub fn operator_only(grant: Grant<'_>) -> Result<(), Problem> {
    let advice = "this is for operators; make a token with `hearthmesh token NAME --operator`";
    match grant.rights {
        Rights::Operator => Ok(()),
        Rights::User => Err(Problem::new(StatusCode::FORBIDDEN, advice)),
    }
}
