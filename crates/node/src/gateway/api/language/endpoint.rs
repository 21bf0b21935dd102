//! The APIs that a gateway speaks, and the few places where they differ. No I/O.

use axum::{
    Json,
    response::{IntoResponse, Response},
};
use serde_json::{Value, json};

use super::{
    answer::{Answer, Stretch},
    completions,
    fields::Fields,
    messages,
    request::Request,
    responses::{self, Recall, Shelf},
};
use crate::http::{LazyJson, Problem};

/// A call that gives an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    /// OpenAI's `/v1/chat/completions`.
    Chat,
    /// OpenAI's `/v1/completions`.
    Text,
    /// OpenAI's `/v1/responses`.
    Responses,
    /// Anthropic's `/v1/messages`.
    Messages,
}

/// How an answer is to be written.
#[derive(Debug)]
pub(super) enum Form {
    Completions(completions::Form),
    Responses(responses::Form),
    Messages,
}

/// One of a stream's events.
pub(super) struct Event {
    pub name: Option<String>,
    /// As text, since a slow reader would keep a tree.
    pub data: String,
}

impl Event {
    pub fn unnamed(data: impl ToString) -> Self {
        Self { name: None, data: data.to_string() }
    }

    /// One that is named by its `type`.
    pub fn named(data: Value) -> Self {
        Self { name: data["type"].as_str().map(str::to_owned), data: data.to_string() }
    }
}

/// Writes one answer in one API's JSON. `about` is the response's `hearthmesh` object.
pub(super) trait Writer: Send {
    /// The events for the next `stretch` of a stream.
    fn go_on(&mut self, answer: &Answer, stretch: Stretch) -> Vec<Event>;

    /// A stream's last events, once its sessions have ended.
    fn end(&mut self, answer: &Answer, about: &Value) -> Vec<Event>;

    /// Its last events if they failed.
    fn break_off(&mut self, answer: &Answer, problem: &Problem) -> Vec<Event>;

    /// The response to a request that is not streamed, from all of each of its `choices`.
    fn whole(&mut self, answer: &Answer, choices: Vec<Stretch>, about: &Value) -> LazyJson;

    /// Whether that writes out each token of the prompt.
    fn repeats_prompt(&self) -> bool {
        false
    }
}

impl Endpoint {
    /// Reads a request's `body`. It may refer to what its user can `recall`.
    pub fn read(self, body: &[u8], recall: Recall) -> Result<Request, Problem> {
        let mut fields = Fields::of(body)?;
        let request = match self {
            Self::Chat => completions::read_chat(&mut fields),
            Self::Text => completions::read_text(&mut fields),
            Self::Responses => responses::read(&mut fields, recall),
            Self::Messages => messages::read(&mut fields),
        }?;
        fields.finish().map(|()| request)
    }

    /// The parameter that holds its prompt.
    pub(super) fn prompt_param(self) -> &'static str {
        match self {
            Self::Chat | Self::Messages => "messages",
            Self::Text => "prompt",
            Self::Responses => "input",
        }
    }

    /// An HTTP error in this API's form.
    pub(super) fn refuse(self, problem: Problem) -> Response {
        let body = match self {
            Self::Messages => messages::error(&problem),
            _ => openai_error(&problem),
        };
        (problem.into_response().into_parts().0, Json(body)).into_response()
    }

    /// The same as an event, for a stream whose head has gone. It has what the head would have said.
    pub(super) fn error_event(self, problem: &Problem, sequence_number: usize) -> Event {
        let with_head = |mut body: Value| {
            body["error"]["status"] = problem.status.as_u16().into();
            if let Some(wait_s) = problem.retry_after_s() {
                body["error"]["retry_after"] = wait_s.into();
            }
            body
        };
        match self {
            Self::Chat | Self::Text => Event::unnamed(with_head(openai_error(problem))),
            Self::Messages => Event::named(with_head(messages::error(problem))),
            // OpenAI documents the error's fields in the event itself, and sends them under `error`.
            Self::Responses => {
                let mut event = with_head(openai_error(problem));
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

impl Form {
    /// What it has to keep for later requests goes on the `shelf`.
    pub(super) fn writer(self, shelf: Shelf) -> Box<dyn Writer> {
        match self {
            Self::Completions(form) => Box::new(completions::Chunks::new(form)),
            Self::Responses(form) => Box::new(responses::Items::new(form, shelf)),
            Self::Messages => Box::new(messages::Blocks::default()),
        }
    }

    /// The memory that it holds until the answer has been read, if its request took `tree_bytes`.
    pub(super) fn bytes(&self, tree_bytes: usize) -> usize {
        match self {
            Self::Completions(form) if form.echo.is_some() => tree_bytes,
            Self::Responses(form) => form.bytes(),
            _ => 0,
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
