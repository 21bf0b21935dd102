//! Whether each event of a saved response stands where a gateway would have put it.
//!
//! The reader joins texts in the order in which they come. A client puts each where its event says, and passes over
//! what it cannot place. The two agree only if blocks, items and calls begin empty and are numbered in turn, and
//! every event names the one that is open, and is of its type.

use std::collections::BTreeMap;

use serde_json::Value;

use super::{kind, list};

/// The keys by which a response's event names a part. An item has only one.
const CONTENT: Option<&str> = Some("content_index");
const SUMMARY: Option<&str> = Some("summary_index");

/// The events of one of a response's items, in their order.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Step {
    ItemAdded,
    PartAdded,
    Delta,
    TextDone,
    PartDone,
}

/// The blocks or items of an answer so far.
#[derive(Default)]
struct Sequence<'a> {
    count: usize,
    open: Option<&'a Value>,
}

impl<'a> Sequence<'a> {
    /// Whether it is the next, and the one before it has ended.
    fn begin(&mut self, index: &Value, it: &'a Value) -> bool {
        self.count += 1;
        self.open.replace(it).is_none() && number(index) == Some(self.count - 1)
    }

    /// The open one, if it has this `index`.
    fn at(&self, index: &Value) -> &'a Value {
        self.open.filter(|_| number(index) == Some(self.count - 1)).unwrap_or(&Value::Null)
    }

    /// Whether it was the open one.
    fn end(&mut self, index: &Value) -> bool {
        !self.at(index).is_null() && self.open.take().is_some()
    }
}

/// For a chat or a completion, or its `chunks`.
pub fn of_choices(chunks: &[Value]) -> bool {
    // For each choice, how many calls it has begun and whether it has ended.
    let mut seen = BTreeMap::<usize, (usize, bool)>::new();
    let mut choices = chunks.iter().flat_map(|it| list(&it["choices"]));
    let is_in_order = choices.all(|choice| {
        let Some(index) = number(&choice["index"]) else { return false };
        let (calls, has_ended) = seen.entry(index).or_default();
        let begins = |call: &Value| !is_empty(&call["function"]["name"]);
        let is_open = !std::mem::replace(has_ended, !is_empty(&choice["finish_reason"]));
        is_open
            && (chunks.len() == 1 || choice["message"].is_null())
            && list(&choice["message"]["tool_calls"]).iter().all(begins)
            && list(&choice["delta"]["tool_calls"]).iter().all(|call| {
                *calls += usize::from(begins(call));
                number(&call["index"]).is_some_and(|it| it + 1 == *calls)
            })
    });
    is_in_order && seen.keys().copied().eq(0..seen.len())
}

/// For a message, or its `events`.
pub fn of_message(events: &[Value]) -> bool {
    if let [whole] = events {
        let is_shown = |it| matches!(kind(it), "text" | "thinking" | "tool_use");
        let of_streams = ["message", "content_block", "delta"];
        return of_streams.iter().all(|it| whole[it].is_null())
            && list(&whole["content"]).iter().all(is_shown);
    }
    let (mut blocks, mut has_ended) = (Sequence::default(), false);
    events.iter().all(|event| {
        let (index, block, delta) = (&event["index"], &event["content_block"], &event["delta"]);
        let is_bare = block.is_null() && kind(delta).is_empty();
        let fits = match kind(event) {
            "ping" => is_bare,
            "message_start" => is_bare && blocks.count == 0,
            "content_block_start" => {
                let begins_empty = match kind(block) {
                    "tool_use" => is_empty(&block["input"]) && is_empty(&block["partial_json"]),
                    other => is_empty(&block[other]) && matches!(other, "text" | "thinking"),
                };
                !has_ended && begins_empty && delta.is_null() && blocks.begin(index, block)
            }
            "content_block_delta" => {
                let kinds = (kind(blocks.at(index)), kind(delta));
                let is_of_its_type = matches!(
                    kinds,
                    ("text", "text_delta")
                        | ("thinking", "thinking_delta" | "signature_delta")
                        | ("tool_use", "input_json_delta")
                );
                is_of_its_type
                    && block.is_null()
                    && delta["name"].is_null()
                    && delta["input"].is_null()
            }
            "content_block_stop" => is_bare && blocks.end(index),
            "message_delta" | "message_stop" => {
                has_ended = true;
                is_bare && blocks.open.is_none()
            }
            _ => false,
        };
        fits && is_empty(&event["content"]) && is_empty(&event["message"]["content"])
    })
}

/// For a response, or its `events`.
pub fn of_response(events: &[Value]) -> bool {
    let Some((last, before)) = events.split_last() else { return false };
    let (mut items, mut step) = (Sequence::default(), Step::ItemAdded);
    let is_in_order = before.iter().all(|event| {
        let (index, item) = (&event["output_index"], &event["item"]);
        let open = items.at(index);
        let name = kind(event).strip_prefix("response.").unwrap_or_default();
        let (subject, deed) = name.split_once('.').unwrap_or((name, ""));
        let (its_type, part) = match (subject, deed) {
            ("created" | "in_progress", "") => return items.count == 0,
            ("output_item", "added") => {
                step = Step::ItemAdded;
                let texts = ["content", "summary", "arguments"];
                return texts.iter().all(|it| is_empty(&item[it])) && items.begin(index, item);
            }
            ("output_item", "done") => return kind(item) == kind(open) && items.end(index),
            ("content_part", _) if kind(&event["part"]) == "output_text" => ("message", CONTENT),
            ("output_text", _) => ("message", CONTENT),
            ("content_part" | "reasoning_text", _) => ("reasoning", CONTENT),
            ("reasoning_summary_part" | "reasoning_summary_text", _) => ("reasoning", SUMMARY),
            ("function_call_arguments", _) => ("function_call", None),
            _ => return false,
        };
        let next = match (subject.ends_with("_part"), deed) {
            (true, "added") if is_empty(&event["part"]["text"]) => Step::PartAdded,
            (false, "delta") => Step::Delta,
            (false, "done") => Step::TextDone,
            (true, "done") => Step::PartDone,
            _ => return false,
        };
        let previous = std::mem::replace(&mut step, next);
        (previous < next || (previous, next) == (Step::Delta, Step::Delta))
            && kind(open) == its_type
            && event["item_id"] == open["id"]
            && part.is_none_or(|it| number(&event[it]) == Some(0))
    });
    let is_the_end = matches!(kind(last), "response.completed" | "response.incomplete");
    is_in_order && (is_the_end || before.is_empty())
}

/// An index, however it is spelt.
fn number(value: &Value) -> Option<usize> {
    let number = value.as_f64()?;
    Some(number as u32).filter(|it| f64::from(*it) == number).map(|it| it as usize)
}

fn is_empty(value: &Value) -> bool {
    match value {
        Value::String(text) => text.is_empty(),
        Value::Array(items) => items.is_empty(),
        Value::Object(fields) => fields.is_empty(),
        other => other.is_null(),
    }
}
