//! Reads back a response that a client has saved: whole, or as the events of a stream.
//!
//! Invariants:
//! - Where a stream says something several times, all of them have to agree.
//! - Where any of the APIs has its answer, there is no text that the digest leaves out.
//! - A text counts only in a block, item or part of the type in which clients show it.
//! - Each event stands where a gateway would have [put it](order).

mod order;

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, HashSet},
    fmt::Display,
    ptr,
};

use hearthmesh_grammar::literals;
use serde_json::Value;

use super::{
    conversation::full_name,
    exchange::{Spoken, answer_digest, fingerprint},
    messages::input_of,
    responses::kind_of,
};

/// Where a client of some API looks for an answer, in a response or in an event.
const ANSWERS: [&str; 11] = [
    "/choices",
    "/content",
    "/content_block",
    "/delta",
    "/message/content",
    "/output",
    "/output_text",
    "/item",
    "/part",
    "/response/output",
    "/response/output_text",
];
/// The keys in there that have none of the model's words.
const FRAMING: [&str; 11] = [
    "id",
    "call_id",
    "type",
    "role",
    "status",
    "finish_reason",
    "stop_reason",
    "stop_sequence",
    "signature",
    "logprobs",
    "prompt_logprobs",
];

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
    /// It was edited, or a library has added to it.
    #[error("the response has a text at {0:?}, where a pool signs none")]
    Unsigned(String),
}

impl Saved {
    /// Reads a response's JSON, a stream as it came, or its events' JSON in a list or one after another.
    pub fn read(text: &str) -> Result<Self, SavedError> {
        let mut values = values(text)?;
        if let [Value::Array(events)] = &mut values[..] {
            values = std::mem::take(events);
        }
        let about = values.iter().rev().map(|it| &it["hearthmesh"]).find(|it| it.is_object());
        let about = about.ok_or(SavedError::Unlabelled)?.clone();
        let reader = Reader::default();
        let (choices, is_in_order) = match kind(&values[0]) {
            _ if values[0].get("choices").is_some() => {
                (reader.choices(&values), order::of_choices(&values))
            }
            "message" | "message_start" | "ping" => {
                (vec![reader.message(&values)], order::of_message(&values))
            }
            _ => (vec![agreed(reader.tellings(&values))?], order::of_response(&values)),
        };
        if reader.is_refused.get() || !is_in_order {
            return Err(SavedError::Contradictory);
        }
        let unread = |it: &Value| {
            ANSWERS.iter().find_map(|at| Some(format!("{at}{}", reader.unread(it.pointer(at)?)?)))
        };
        if let Some(place) = values.iter().find_map(unread) {
            return Err(SavedError::Unsigned(place));
        }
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

fn values(text: &str) -> Result<Vec<Value>, SavedError> {
    let malformed = |why: serde_json::Error| SavedError::Malformed(why.to_string());
    if text.trim_start().starts_with(['{', '[']) {
        let values = serde_json::Deserializer::from_str(text).into_iter();
        return values.map(|it| it.map_err(malformed)).collect();
    }
    let (mut events, mut name, mut is_done) = (Vec::new(), None, false);
    for (field, value) in text.lines().filter_map(|it| it.split_once(':')) {
        match (field, value.trim()) {
            ("event", value) => name = Some(value),
            ("data", "[DONE]") => is_done = true,
            ("data", data) => {
                let event = serde_json::from_str(data).map_err(malformed)?;
                // Some clients go by an event's name, and some by its type.
                if is_done || name.take().is_some_and(|it| it != kind(&event)) {
                    return Err(SavedError::Contradictory);
                }
                events.push(event);
            }
            _ => {}
        }
    }
    if events.is_empty() {
        events.push(serde_json::from_str(text).map_err(malformed)?);
    }
    Ok(events)
}

fn agreed<T: PartialEq>(tellings: impl IntoIterator<Item = T>) -> Result<T, SavedError> {
    let mut tellings = tellings.into_iter();
    let first = tellings.next().ok_or(SavedError::Contradictory)?;
    tellings.all(|it| it == first).then_some(first).ok_or(SavedError::Contradictory)
}

/// Takes what a response says, and remembers which of its values those were.
#[derive(Default)]
struct Reader {
    taken: RefCell<HashSet<*const Value>>,
    is_refused: Cell<bool>,
}

impl Reader {
    /// Those of a chat or a completion, from all of it or from its `chunks`.
    fn choices(&self, chunks: &[Value]) -> Vec<Spoken> {
        let mut all = BTreeMap::<_, Spoken>::new();
        let mut seen = HashSet::new();
        let each = |(at, chunk)| list(chunk).iter().map(move |it| (at, it));
        for (chunk, choice) in chunks.iter().map(|it| &it["choices"]).enumerate().flat_map(each) {
            let index = choice["index"].as_f64().map(|it| it as u64);
            // A client shows only one of the choices of a chunk that share an index.
            self.refuse_if(!seen.insert((chunk, index)));
            let spoken = all.entry(index).or_default();
            spoken.is_cut |= choice["finish_reason"] == "length";
            // A choice has only one of the three, so that no words can be moved out of a client's sight.
            let Some(message) =
                [&choice["message"], &choice["delta"]].into_iter().find(|it| it.is_object())
            else {
                spoken.words += self.text(choice, "/text");
                continue;
            };
            spoken.words += self.text(message, "/content");
            spoken.thought += self.text(message, "/reasoning_content");
            for call in list(&message["tool_calls"]) {
                let name = self.text(call, "/function/name");
                spoken.go_on_calling(name, self.text(call, "/function/arguments"));
            }
        }
        all.into_values().collect()
    }

    /// From all of a message, or from its `events`.
    fn message(&self, events: &[Value]) -> Spoken {
        let mut spoken = Spoken::default();
        for event in events {
            let blocks = list(&event["content"]).iter().chain(list(&event["message"]["content"]));
            for block in blocks.chain([event, &event["content_block"], &event["delta"]]) {
                spoken.is_cut |= block["stop_reason"] == "max_tokens";
                match kind(block) {
                    "text" | "text_delta" => spoken.words += self.text(block, "/text"),
                    "thinking" | "thinking_delta" => {
                        spoken.thought += self.text(block, "/thinking");
                    }
                    _ => {}
                }
                if !matches!(kind(block), "tool_use" | "input_json_delta") {
                    self.refuse_if(!block["input"].is_null());
                    continue;
                }
                let is_yet_to_come = event["type"] == "content_block_start"
                    && block["input"].as_object().is_some_and(|it| it.is_empty());
                let arguments = match &block["input"] {
                    input if input.is_null() && block["type"] != "tool_use" || is_yet_to_come => {
                        self.text(block, "/partial_json").into()
                    }
                    input => self.take(input).to_string(),
                };
                spoken.go_on_calling(self.text(block, "/name"), &arguments);
            }
        }
        spoken.calls.iter_mut().for_each(|(_, text)| *text = fingerprint(&input_of(text)));
        spoken
    }

    /// What a response says, each time that its `events` say it.
    fn tellings(&self, events: &[Value]) -> Vec<Spoken> {
        let last = events.last().expect("one has the label");
        let response = last.get("response").unwrap_or(last);
        let blank = Spoken { is_cut: response["status"] == "incomplete", ..Spoken::default() };
        let [mut whole, mut items, mut deltas, mut texts, mut parts] =
            [(); 5].map(|()| blank.clone());
        list(&response["output"]).iter().for_each(|it| self.add_item(&mut whole, it));
        // Some libraries add this.
        let words = self
            .take_text(&response["output_text"])
            .map(|it| Spoken { words: it.into(), ..whole.clone() });
        for event in events {
            let name = kind(event).trim_start_matches("response.");
            match name.split_once('.').unwrap_or_default() {
                ("output_item", "added") => {
                    [&mut deltas, &mut texts]
                        .into_iter()
                        .for_each(|it| self.add_item(it, &event["item"]));
                }
                ("output_item", _) => self.add_item(&mut items, &event["item"]),
                ("content_part" | "reasoning_summary_part", _) => {
                    self.add_part(&mut parts, &event["part"])
                }
                (channel, "delta") => deltas.add_to(channel, self.text(event, "/delta")),
                (channel, _) => {
                    texts.add_to(channel, self.text(event, "/text"));
                    texts.add_to(channel, self.text(event, "/arguments"));
                }
            }
        }
        parts.calls.clone_from(&whole.calls);
        let streamed = [items, deltas, texts, parts].into_iter().filter(|_| events.len() > 1);
        streamed.chain(words).chain([whole]).collect()
    }

    fn add_item(&self, spoken: &mut Spoken, item: &Value) {
        let parts = list(&item["summary"]).iter().chain(list(&item["content"]));
        match kind(item) {
            "message" => list(&item["content"])
                .iter()
                .filter(|it| kind(it) == "output_text")
                .for_each(|it| self.add_part(spoken, it)),
            "reasoning" => parts
                .filter(|it| kind(it) != "output_text")
                .for_each(|it| self.add_part(spoken, it)),
            "function_call" => {
                let name = full_name(self.take(&item["namespace"]), self.text(item, "/name"));
                spoken.go_on_calling(&name, self.text(item, "/arguments"));
            }
            _ => {}
        }
    }

    fn add_part(&self, spoken: &mut Spoken, part: &Value) {
        if matches!(kind(part), "output_text" | "reasoning_text" | "summary_text") {
            spoken.add_to(kind(part), self.text(part, "/text"));
        }
    }

    fn refuse_if(&self, is_edited: bool) {
        self.is_refused.set(self.is_refused.get() || is_edited);
    }

    fn take<'a>(&self, value: &'a Value) -> &'a Value {
        self.taken.borrow_mut().insert(value);
        value
    }

    fn take_text<'a>(&self, value: &'a Value) -> Option<&'a str> {
        value.as_str().inspect(|_| _ = self.take(value))
    }

    fn text<'a>(&self, value: &'a Value, pointer: &str) -> &'a str {
        value.pointer(pointer).and_then(|it| self.take_text(it)).unwrap_or_default()
    }

    /// The place within `value` of a text that has not been taken.
    fn unread(&self, value: &Value) -> Option<String> {
        let within = |key: &dyn Display, it| Some(format!("/{key}{}", self.unread(it)?));
        match value {
            _ if self.taken.borrow().contains(&ptr::from_ref(value)) => None,
            Value::String(text) => (!text.is_empty()).then(String::new),
            Value::Array(items) => items.iter().enumerate().find_map(|(at, it)| within(&at, it)),
            Value::Object(fields) => fields
                .iter()
                .filter(|it| !FRAMING.contains(&&**it.0))
                .find_map(|(key, it)| within(key, it)),
            _ => None,
        }
    }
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

fn kind(value: &Value) -> &str {
    value["type"].as_str().unwrap_or_default()
}
