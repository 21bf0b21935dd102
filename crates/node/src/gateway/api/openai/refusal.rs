//! Errors in OpenAI's shape.

use std::{fmt::Display, time::Duration};

use axum::{
    Json,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use serde_json::{Value, json};

use crate::{gateway::api::InferError, http::Problem};

/// A [`Problem`], with what OpenAI's clients look for beside it.
#[derive(Debug)]
pub struct Refusal {
    /// The status and the sentence.
    pub problem: Problem,
    /// The parameter at fault.
    pub param: Option<String>,
    /// For a program.
    pub code: Option<&'static str>,
    /// When the same request would be taken, if that is known.
    pub retry_after: Option<Duration>,
}

impl Refusal {
    /// A 400 for the value of `param`.
    pub(super) fn of(param: &str, code: &'static str, message: impl Display) -> Self {
        let param = Some(format!("{param:.64}"));
        Self { param, code: Some(code), ..Problem::bad_request(message).into() }
    }

    pub(super) fn invalid(param: &str, why: impl Display) -> Self {
        Self::of(param, "invalid_value", format_args!("`{param}`: {:.200}", why.to_string()))
    }

    pub(super) fn body(&self) -> Value {
        let kind = match self.problem.status {
            StatusCode::TOO_MANY_REQUESTS => "rate_limit_error",
            status if status.is_client_error() => "invalid_request_error",
            _ => "server_error",
        };
        let Self { problem: Problem { message, .. }, param, code, .. } = self;
        json!({ "error": { "message": message, "type": kind, "param": param, "code": code } })
    }
}

impl From<Problem> for Refusal {
    fn from(problem: Problem) -> Self {
        let code = match problem.status {
            StatusCode::UNAUTHORIZED => Some("invalid_api_key"),
            StatusCode::TOO_MANY_REQUESTS => Some("rate_limit_exceeded"),
            StatusCode::PAYLOAD_TOO_LARGE => Some("context_length_exceeded"),
            _ => None,
        };
        Self { problem, param: None, code, retry_after: None }
    }
}

impl From<InferError> for Refusal {
    fn from(error: InferError) -> Self {
        Problem::unavailable(error).into()
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let body = Json(self.body());
        let (mut head, _) = self.problem.into_response().into_parts();
        if let Some(wait) = self.retry_after {
            head.headers.insert(header::RETRY_AFTER, (wait.as_secs() + 1).into());
        }
        (head, body).into_response()
    }
}
