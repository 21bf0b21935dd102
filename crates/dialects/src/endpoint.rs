//! The APIs that a gateway speaks, and what each one's writer has to do.

use futures::future::BoxFuture;
use hearthmesh_host::http::{LazyJson, Problem};
use serde_json::Value;

use super::{
    answer::{Answer, Stretch},
    exchange::Spoken,
};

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

/// One of a stream's events.
pub struct Event {
    /// None in the APIs that name no events.
    pub name: Option<String>,
    /// As text, since a slow reader would keep a tree.
    pub data: String,
}

impl Event {
    /// One that has only data.
    pub fn unnamed(data: impl ToString) -> Self {
        Self { name: None, data: data.to_string() }
    }

    /// One that is named by its `type`.
    pub fn named(data: Value) -> Self {
        Self { name: data["type"].as_str().map(str::to_owned), data: data.to_string() }
    }
}

/// Writes one answer in one API's JSON. `about` is the response's `hearthmesh` object.
pub trait Writer: Send {
    /// The events for the next `stretch` of a stream.
    fn go_on(&mut self, answer: &Answer, stretch: Stretch) -> Vec<Event>;

    /// Saves what later requests may refer to. Awaited before `end`, with no `choices`, and before `whole`.
    fn store(
        &mut self,
        _answer: &Answer,
        _choices: &mut [Stretch],
    ) -> Option<BoxFuture<'static, ()>> {
        None
    }

    /// A stream's last events, once its sessions have ended.
    fn end(&mut self, answer: &Answer, about: &Value) -> Vec<Event>;

    /// Its last events if they failed.
    fn break_off(&mut self, answer: &Answer, problem: &Problem) -> Vec<Event>;

    /// The response to a request that is not streamed, from all of each of its `choices`.
    fn whole(&mut self, answer: &Answer, choices: Vec<Stretch>, about: &Value) -> LazyJson;

    /// What its client is told that each choice has said, once all has been read.
    fn spoken(&self, answer: &Answer, _streams: bool) -> Vec<Spoken> {
        answer.choices.iter().map(|it| it.spoken.clone()).collect()
    }

    /// Whether that writes out each token of the prompt.
    fn repeats_prompt(&self) -> bool {
        false
    }
}

impl Endpoint {
    /// The parameter that holds its prompt.
    pub(crate) fn prompt_param(self) -> &'static str {
        match self {
            Self::Chat | Self::Messages => "messages",
            Self::Text => "prompt",
            Self::Responses => "input",
        }
    }
}
