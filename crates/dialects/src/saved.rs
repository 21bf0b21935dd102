//! Reads back a response that a client has saved: whole, or as the events of a stream.
//!
//! Invariant: where a stream says something several times, all of them have to agree.

use std::collections::BTreeMap;

use hearthmesh_grammar::literals;
use serde_json::Value;

use super::{
    conversation::full_name,
    exchange::{Spoken, answer_digest, fingerprint},
    messages::input_of,
    responses::kind_of,
};

/// A response, in any of the APIs.
#[derive(Debug)]
pub struct Saved {
    /// Its `hearthmesh` object.
    pub about: Value,
    /// The [digest](answer_digest) of what it says.
    pub digest: [u8; 32],
}

/// Why a text is no response of a pool's.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SavedError {
    /// It cannot be parsed.
    #[error("it is neither JSON nor a stream of events: {0}")]
    Malformed(String),
    /// It lacks the object that has its proof.
    #[error("it has no `hearthmesh` object; save all of the response, or of its stream")]
    Unlabelled,
    /// It was edited.
    #[error("the response says one thing in one place, and another in another")]
    Contradictory,
}

impl Saved {
    /// Reads a response's JSON, a stream as it came, or its events' JSON in a list or one after another.
    pub fn read(text: &str) -> Result<Self, SavedError> {
        let mut values = values(text).map_err(|why| SavedError::Malformed(why.to_string()))?;
        if let [Value::Array(events)] = &mut values[..] {
            values = std::mem::take(events);
        }
        let about = values.iter().rev().map(|it| &it["hearthmesh"]).find(|it| it.is_object());
        let about = about.ok_or(SavedError::Unlabelled)?.clone();
        let choices = match text_at(&values[0], "/type") {
            _ if values[0].get("choices").is_some() => choices(&values),
            "message" | "message_start" | "ping" => vec![message(&values)],
            _ => vec![agreed(tellings(&values))?],
        };
        let places = ["/model", "/message/model", "/response/model"];
        let names =
            values.iter().flat_map(|it| places.map(|at| it.pointer(at)?.as_str())).flatten();
        Ok(Self { about, digest: answer_digest(agreed(names)?, &choices) })
    }
}

/// The JSON of a request's body, read as a gateway reads it.
pub fn read_json(text: &str) -> serde_json::Result<Value> {
    serde_json::from_slice(&literals::replace_half_characters(text.as_bytes()))
}

/// Whether a request's `body` has only the ids of some of its conversation.
pub fn refers_to_earlier_items(body: &Value) -> bool {
    let mut items = list(&body["input"]).iter();
    !body["previous_response_id"].is_null() || items.any(|it| kind_of(it) == "item_reference")
}

fn values(text: &str) -> serde_json::Result<Vec<Value>> {
    if text.trim_start().starts_with(['{', '[']) {
        return serde_json::Deserializer::from_str(text).into_iter().collect();
    }
    let data = text.lines().filter_map(|it| it.strip_prefix("data:")).map(str::trim);
    let events = Vec::from_iter(data.filter(|it| *it != "[DONE]"));
    if events.is_empty() { vec![text] } else { events }
        .into_iter()
        .map(serde_json::from_str)
        .collect()
}

fn agreed<T: PartialEq>(tellings: impl IntoIterator<Item = T>) -> Result<T, SavedError> {
    let mut tellings = tellings.into_iter();
    let first = tellings.next().ok_or(SavedError::Contradictory)?;
    tellings.all(|it| it == first).then_some(first).ok_or(SavedError::Contradictory)
}

/// Those of a chat or a completion, from all of it or from its `chunks`.
fn choices(chunks: &[Value]) -> Vec<Spoken> {
    let mut all = BTreeMap::<_, Spoken>::new();
    for choice in chunks.iter().flat_map(|it| list(&it["choices"])) {
        let spoken = all.entry(choice["index"].as_f64().map(|it| it as u64)).or_default();
        spoken.words += text_at(choice, "/text");
        spoken.is_cut |= choice["finish_reason"] == "length";
        for message in [&choice["message"], &choice["delta"]] {
            spoken.words.extend(["/content", "/refusal"].map(|at| text_at(message, at)));
            spoken.thought += text_at(message, "/reasoning_content");
            for call in list(&message["tool_calls"]) {
                let name = text_at(call, "/function/name");
                spoken.go_on_calling(name, text_at(call, "/function/arguments"));
            }
        }
    }
    all.into_values().collect()
}

/// From all of a message, or from its `events`.
fn message(events: &[Value]) -> Spoken {
    let mut spoken = Spoken::default();
    for event in events {
        let blocks = list(&event["content"]).iter().chain(list(&event["message"]["content"]));
        for block in blocks.chain([event, &event["content_block"], &event["delta"]]) {
            spoken.words += text_at(block, "/text");
            spoken.thought += text_at(block, "/thinking");
            spoken.is_cut |= block["stop_reason"] == "max_tokens";
            let is_yet_to_come = event["type"] == "content_block_start"
                && block["input"].as_object().is_some_and(|it| it.is_empty());
            let arguments = match &block["input"] {
                input if input.is_null() && block["type"] != "tool_use" || is_yet_to_come => {
                    text_at(block, "/partial_json").into()
                }
                input => input.to_string(),
            };
            spoken.go_on_calling(text_at(block, "/name"), &arguments);
        }
    }
    spoken.calls.iter_mut().for_each(|(_, text)| *text = fingerprint(&input_of(text)));
    spoken
}

/// What a response says, each time that its `events` say it.
fn tellings(events: &[Value]) -> Vec<Spoken> {
    let last = events.last().expect("one has the label");
    let response = last.get("response").unwrap_or(last);
    let blank = Spoken { is_cut: response["status"] == "incomplete", ..Spoken::default() };
    let [mut whole, mut items, mut deltas, mut texts, mut parts] = [(); 5].map(|()| blank.clone());
    list(&response["output"]).iter().for_each(|it| whole.add_item(it));
    // Some libraries add this.
    let words =
        response["output_text"].as_str().map(|it| Spoken { words: it.into(), ..whole.clone() });
    for event in events {
        let name = text_at(event, "/type").trim_start_matches("response.");
        match name.split_once('.').unwrap_or_default() {
            ("output_item", "added") => {
                [&mut deltas, &mut texts].into_iter().for_each(|it| it.add_item(&event["item"]));
            }
            ("output_item", _) => items.add_item(&event["item"]),
            ("content_part" | "reasoning_summary_part", _) => parts.add_part(&event["part"]),
            (channel, "delta") => deltas.add_to(channel, text_at(event, "/delta")),
            (channel, _) => {
                texts.add_to(channel, text_at(event, "/text"));
                texts.add_to(channel, text_at(event, "/arguments"));
            }
        }
    }
    parts.calls.clone_from(&whole.calls);
    let streamed = [items, deltas, texts, parts].into_iter().filter(|_| events.len() > 1);
    streamed.chain(words).chain([whole]).collect()
}

impl Spoken {
    /// With a `name`, a new call begins.
    fn go_on_calling(&mut self, name: &str, arguments: &str) {
        match self.calls.last_mut().filter(|_| name.is_empty()) {
            Some((_, so_far)) => *so_far += arguments,
            None if name.is_empty() && arguments.is_empty() => {}
            None => self.calls.push((name.into(), arguments.into())),
        }
    }

    fn add_item(&mut self, item: &Value) {
        list(&item["summary"])
            .iter()
            .chain(list(&item["content"]))
            .for_each(|it| self.add_part(it));
        let name = full_name(&item["namespace"], text_at(item, "/name"));
        self.go_on_calling(&name, text_at(item, "/arguments"));
    }

    fn add_part(&mut self, part: &Value) {
        self.add_to(text_at(part, "/type"), text_at(part, "/text"));
        self.words += text_at(part, "/refusal");
    }

    fn add_to(&mut self, channel: &str, text: &str) {
        match channel {
            "function_call_arguments" => self.go_on_calling("", text),
            "reasoning_text" | "reasoning_summary_text" | "summary_text" => self.thought += text,
            _ => self.words += text,
        }
    }
}

fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

fn text_at<'a>(value: &'a Value, pointer: &str) -> &'a str {
    value.pointer(pointer).and_then(Value::as_str).unwrap_or_default()
}
