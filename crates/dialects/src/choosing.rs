//! Picks each API's reader, and its form of errors.

use axum::{
    Json,
    http::HeaderName,
    response::{IntoResponse, Response},
};
use hearthmesh_grammar::literals;
use hearthmesh_host::http::Problem;
use serde_json::{Value, json};

use super::{
    completions,
    endpoint::{Endpoint, Event},
    fields::Fields,
    messages,
    request::Request,
    responses::{self, Recall},
};

/// An answer's receipt is in this header too, for clients that drop fields they do not know.
pub const RECEIPT: HeaderName = HeaderName::from_static("hearthmesh-receipt");

impl Endpoint {
    /// Reads a request's `body`. It may refer to what its user can `recall`.
    pub fn read(self, body: &[u8], recall: Recall) -> Result<Request, Problem> {
        let body = literals::replace_half_characters(body);
        let mut fields = Fields::of(&body)?;
        let digest = fields.digest();
        let mut request = match self {
            Self::Chat => completions::read_chat(&mut fields),
            Self::Text => completions::read_text(&mut fields),
            Self::Responses => responses::read(&mut fields, recall),
            Self::Messages => messages::read(&mut fields),
        }?;
        request.manner.digest = digest;
        fields.finish().map(|()| request)
    }

    /// An HTTP error in this API's form.
    pub fn refuse(self, problem: Problem) -> Response {
        let body = self.error(&problem);
        let receipt = body["error"]["receipt"].as_str().map(|it| [(RECEIPT, it.to_owned())]);
        (problem.into_response().into_parts().0, receipt, Json(body)).into_response()
    }

    fn error(self, problem: &Problem) -> Value {
        let mut body = match self {
            Self::Messages => messages::error(problem),
            _ => openai_error(problem),
        };
        for (key, value) in &problem.details {
            body["error"][key] = value.clone();
        }
        body
    }

    /// The same as an event, for a stream whose head has gone. It has what the head would have said.
    pub fn error_event(self, problem: &Problem, sequence_number: usize) -> Event {
        let mut event = self.error(problem);
        event["error"]["status"] = problem.status.as_u16().into();
        if let Some(wait_s) = problem.retry_after_s() {
            event["error"]["retry_after"] = wait_s.into();
        }
        match self {
            Self::Chat | Self::Text => Event::unnamed(event),
            Self::Messages => Event::named(event),
            // OpenAI documents the error's fields in the event itself, and sends them under `error`.
            Self::Responses => {
                for key in ["code", "message", "param"] {
                    event[key] = event["error"][key].clone();
                }
                event["type"] = "error".into();
                event["sequence_number"] = sequence_number.into();
                Event::named(event)
            }
        }
    }
}

fn openai_error(Problem { status, message, param, code, .. }: &Problem) -> Value {
    let (kind, usual_code) = match status.as_u16() {
        401 => ("invalid_request_error", Some("invalid_api_key")),
        413 => ("invalid_request_error", Some("context_length_exceeded")),
        429 => ("rate_limit_error", Some("rate_limit_exceeded")),
        ..500 => ("invalid_request_error", None),
        _ => ("server_error", None),
    };
    let code = code.or(usual_code);
    json!({ "error": { "message": message, "type": kind, "param": param, "code": code } })
}
