//! Refusals. They take the form `{"error": "..."}`, which is the Open Inference Protocol's, unless
//! a handler gives them OpenAI's or Anthropic's.

use std::{fmt::Display, time::Duration};

use axum::{
    Json,
    extract::{self, FromRequestParts},
    http::{HeaderMap, StatusCode, header, request::Parts},
    response::{IntoResponse, Response},
};
use hearthmesh_dispatch::SessionError;
use hearthmesh_ledger::Refusal;
use hearthmesh_protocol::{Pass, PublicKey, Terms, message::Unavailable};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::{
    Keyring,
    operator::{Grant, Rights},
};

/// A status, and a sentence that says what is wrong.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Problem {
    /// A 4xx or a 5xx.
    pub status: StatusCode,
    /// For a person.
    pub message: String,
    /// For a program: what is wrong, in OpenAI's words.
    pub code: Option<&'static str>,
    /// The parameter at fault.
    pub param: Option<String>,
    /// How long the same request would still be refused, as far as that is known.
    pub wait: Duration,
    /// Further fields for a language API's error object.
    pub details: Vec<(&'static str, Value)>,
}

impl Problem {
    /// Any refusal.
    pub fn new(status: StatusCode, message: impl Display) -> Self {
        let (code, param, wait, details) = Default::default();
        Self { status, message: message.to_string(), code, param, wait, details }
    }

    /// A 400.
    pub fn bad_request(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    /// A 400 for the value of `param`.
    pub fn invalid(param: &str, why: impl Display) -> Self {
        Self::bad_request(format!("`{param}`: {:.200}", why.to_string())).of(param, "invalid_value")
    }

    /// Names the parameter at fault, and gives it a code.
    pub fn of(self, param: &str, code: &'static str) -> Self {
        Self { param: Some(format!("{param:.64}")), code: Some(code), ..self }
    }

    /// With one more of its `details`.
    pub fn with(mut self, key: &'static str, value: impl Into<Value>) -> Self {
        self.details.push((key, value.into()));
        self
    }

    /// A 404.
    pub fn not_found(message: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, message)
    }

    /// A 429.
    pub fn too_many(message: impl Display) -> Self {
        Self::new(StatusCode::TOO_MANY_REQUESTS, message)
    }

    /// A 503.
    pub fn unavailable(message: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, message)
    }

    /// In how many seconds to try again, if that may help.
    pub fn retry_after_s(&self) -> Option<u64> {
        matches!(self.status.as_u16(), 429 | 503).then(|| self.wait.as_secs() + 1)
    }
}

impl From<Unavailable> for Problem {
    fn from(error: Unavailable) -> Self {
        Self::unavailable(error)
    }
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        Self::unavailable(refusal)
    }
}

impl From<SessionError> for Problem {
    fn from(error: SessionError) -> Self {
        Self::unavailable(error)
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(json!({ "error": self.message }))).into_response();
        let headers = response.headers_mut();
        if self.status == StatusCode::UNAUTHORIZED {
            headers.insert(header::WWW_AUTHENTICATE, "Bearer".parse().expect("it is ASCII"));
        }
        headers.extend(self.retry_after_s().map(|wait_s| (header::RETRY_AFTER, wait_s.into())));
        response
    }
}

/// As axum's, but it refuses with a [`Problem`].
pub struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
        let path = extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(Problem::bad_request)
    }
}

/// As axum's, but it refuses with a [`Problem`].
pub struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        extract::Query::try_from_uri(&parts.uri).map(|it| Self(it.0)).map_err(Problem::bad_request)
    }
}

/// What the request's token grants.
pub fn bearer<'a>(headers: &'a HeaderMap, keyring: &Keyring) -> Result<Grant<'a>, Problem> {
    let grant = keyring.grant(word(headers)?).map_err(unauthorized)?;
    let refusal = || Problem::new(StatusCode::FORBIDDEN, "this token is only for /metrics");
    (grant.rights != Rights::Metrics).then_some(grant).ok_or_else(refusal)
}

/// Refuses all but an operator's token, and one for metrics.
pub(super) fn may_read_metrics(headers: &HeaderMap, keyring: &Keyring) -> Result<(), Problem> {
    let grant = keyring.grant(word(headers)?).map_err(unauthorized)?;
    if grant.rights == Rights::Metrics { Ok(()) } else { operator_only(grant) }
}

/// The terms of the invitation that the request shows, as a rule in a [`Pass`].
/// The invitation alone does only until it is bound. A flagged volunteer is not refused.
pub fn invited(headers: &HeaderMap, keyring: &Keyring) -> Result<Terms, Problem> {
    let word = word(headers)?;
    let pass = word.parse().map(|pass: Pass| (pass.invitation, pass.holder()));
    let (invitation, key) = pass.or(word.parse().map(|it| (it, None))).map_err(unauthorized)?;
    keyring.admit(&invitation, key).map_err(unauthorized)
}

/// The key that made the [`Pass`] that the request shows, whatever has become of its invitation.
pub fn pass_holder(headers: &HeaderMap) -> Option<PublicKey> {
    word(headers).ok()?.parse::<Pass>().ok()?.holder()
}

fn word(headers: &HeaderMap) -> Result<&str, Problem> {
    let value = |name: &str| headers.get(name)?.to_str().ok();
    let word = value("authorization")
        .and_then(|value| value.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .map(|(_, word)| word)
        // Anthropic's clients send this instead.
        .or(value("x-api-key"))
        .ok_or_else(|| {
            unauthorized("send your token in a header: `Authorization: Bearer <token>`")
        })?;
    Ok(word.trim())
}

fn unauthorized(why: impl Display) -> Problem {
    Problem::new(StatusCode::UNAUTHORIZED, why)
}

/// Refuses a user's token.
pub fn operator_only(grant: Grant<'_>) -> Result<(), Problem> {
    let advice = "this is for operators; make a token with `hearthmesh token NAME --operator`";
    match grant.rights {
        Rights::Operator => Ok(()),
        Rights::User | Rights::Metrics => Err(Problem::new(StatusCode::FORBIDDEN, advice)),
    }
}
