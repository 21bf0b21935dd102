//! From an answer to a message, whole or in events.

use hearthmesh_host::http::{LazyJson, Problem};
use serde_json::{Value, json, value::RawValue};

use crate::{
    Endpoint,
    answer::{Answer, Ending, Kind, Said, Stretch},
    endpoint::{Event, Writer},
    exchange::{Spoken, fingerprint},
};

/// Nothing checks it. But some clients take thinking with an empty one for words, and send it back as such.
const SIGNATURE: &str = "unsigned";

/// Writes a message, with a block for each of the answer's items.
#[derive(Default)]
pub struct Blocks {
    has_begun: bool,
    /// How many have been opened. Only the last is still open.
    count: usize,
    /// The open one is thinking.
    is_thinking: bool,
}

impl Blocks {
    fn say(&mut self, Said { kind, begins, text }: Said, events: &mut Vec<Value>) {
        if begins {
            events.extend(self.stop());
            let (index, mut block) = (self.count, block(&kind, ""));
            self.is_thinking = kind == Kind::Thought;
            if self.is_thinking {
                block["signature"] = "".into();
            }
            events.push(
                json!({ "type": "content_block_start", "index": index, "content_block": block }),
            );
            self.count += 1;
        }
        let delta = match kind {
            _ if text.is_empty() => return,
            Kind::Thought => json!({ "type": "thinking_delta", "thinking": text }),
            Kind::Words => json!({ "type": "text_delta", "text": text }),
            Kind::Call { .. } => json!({ "type": "input_json_delta", "partial_json": text }),
        };
        events.push(
            json!({ "type": "content_block_delta", "index": self.count - 1, "delta": delta }),
        );
    }

    /// The events that end the open block.
    fn stop(&self) -> Vec<Value> {
        let Some(index) = self.count.checked_sub(1) else { return Vec::new() };
        let mut events = Vec::new();
        if self.is_thinking {
            let delta = json!({ "type": "signature_delta", "signature": SIGNATURE });
            events.push(json!({ "type": "content_block_delta", "index": index, "delta": delta }));
        }
        events.push(json!({ "type": "content_block_stop", "index": index }));
        events
    }
}

impl Writer for Blocks {
    fn go_on(&mut self, answer: &Answer, stretch: Stretch) -> Vec<Event> {
        let mut events = Vec::new();
        if !std::mem::replace(&mut self.has_begun, true) {
            events
                .push(json!({ "type": "message_start", "message": message(answer, &Value::Null) }));
        }
        stretch.said.into_iter().for_each(|said| self.say(said, &mut events));
        events.into_iter().map(Event::named).collect()
    }

    fn end(&mut self, answer: &Answer, about: &Value) -> Vec<Event> {
        let mut events = Vec::new();
        if self.count == 0 {
            self.say(Said::NOTHING, &mut events);
        }
        events.extend(self.stop());
        let (reason, sequence) = stop_reason(answer);
        events.push(json!({
            "type": "message_delta",
            "delta": { "stop_reason": reason, "stop_sequence": sequence },
            "usage": usage(answer, about),
            "hearthmesh": about,
        }));
        events.push(json!({ "type": "message_stop", "hearthmesh": about }));
        events.into_iter().map(Event::named).collect()
    }

    fn break_off(&mut self, _: &Answer, problem: &Problem) -> Vec<Event> {
        vec![Endpoint::Messages.error_event(problem, 0)]
    }

    fn whole(&mut self, answer: &Answer, choices: Vec<Stretch>, about: &Value) -> LazyJson {
        let mut said = Vec::from_iter(choices.into_iter().flat_map(|it| it.said));
        let is_no_json = |it: &Said| matches!(it.kind, Kind::Call { .. }) && !is_json(&it.text);
        // A call that was cut short has no `input` that could be written, and clients would run it with none.
        said.pop_if(|it| answer.choices[0].ending == Some(Ending::Length) && is_no_json(it));
        // A tool that is not strict gets whatever the model wrote, and an `input` has to be an object.
        for call in said.iter_mut().filter(|it| is_no_json(it)) {
            call.text = input_of(&call.text).to_string();
        }
        if said.is_empty() {
            said.push(Said::NOTHING);
        }
        let blocks = said.into_iter().map(|Said { kind, text, .. }| {
            let block = block(&kind, &text);
            // As the model wrote it, so that no number is rounded.
            match (kind, RawValue::from_string(text)) {
                (Kind::Call { .. }, Ok(input)) => {
                    LazyJson::within(&block, "input", LazyJson::of(input))
                }
                _ => LazyJson::of(block),
            }
        });
        let (mut message, (reason, sequence)) = (message(answer, about), stop_reason(answer));
        (message["stop_reason"], message["stop_sequence"]) = (reason.into(), sequence.into());
        message["hearthmesh"] = about.clone();
        LazyJson::within(&message, "content", LazyJson::list(blocks))
    }

    fn spoken(&self, answer: &Answer, streams: bool) -> Vec<Spoken> {
        let mut spoken = answer.choices[0].spoken.clone();
        spoken.calls.pop_if(|(_, text)| !streams && spoken.is_cut && !is_json(text));
        spoken.calls.iter_mut().for_each(|(_, text)| *text = fingerprint(&input_of(text)));
        vec![spoken]
    }
}

fn is_json(text: &str) -> bool {
    serde_json::from_str::<&RawValue>(text).is_ok()
}

/// The `input` of a call whose arguments are this `text`.
pub fn input_of(text: &str) -> Value {
    serde_json::from_str(text).unwrap_or_else(|_| json!({ "INVALID_JSON": text }))
}

/// With no blocks and no end.
fn message(answer: &Answer, about: &Value) -> Value {
    json!({
        "id": answer.receipt,
        "type": "message",
        "role": "assistant",
        "model": answer.model.name(),
        "content": [],
        "stop_reason": null,
        "stop_sequence": null,
        "usage": usage(answer, about),
    })
}

fn block(kind: &Kind, text: &str) -> Value {
    match kind {
        Kind::Thought => json!({ "type": "thinking", "thinking": text, "signature": SIGNATURE }),
        Kind::Words => json!({ "type": "text", "text": text }),
        Kind::Call { id, name } => {
            json!({ "type": "tool_use", "id": id, "name": name, "input": {} })
        }
    }
}

/// With the stop string, if it was one.
fn stop_reason(answer: &Answer) -> (&'static str, Option<&str>) {
    match &answer.choices[0].ending {
        Some(Ending::Finished) => ("end_turn", None),
        Some(Ending::Called) => ("tool_use", None),
        Some(Ending::Stopped(stop)) => ("stop_sequence", Some(stop)),
        Some(Ending::Length) | None => ("max_tokens", None),
    }
}

/// Here the input's tokens are only those that were not cached.
fn usage(answer: &Answer, about: &Value) -> Value {
    let usage = answer.usage(about);
    json!({
        "input_tokens": usage.prompt - usage.cached,
        "cache_creation_input_tokens": 0,
        "cache_read_input_tokens": usage.cached,
        "output_tokens": usage.answer,
    })
}

/// The body of an error.
pub fn error(problem: &Problem) -> Value {
    let kind = match problem.status.as_u16() {
        401 => "authentication_error",
        402 => "billing_error",
        403 => "permission_error",
        404 => "not_found_error",
        413 => "request_too_large",
        429 => "rate_limit_error",
        ..500 => "invalid_request_error",
        503 => "overloaded_error",
        _ => "api_error",
    };
    let mut error = json!({ "type": kind, "message": problem.message });
    // On this, Anthropic's SDK sends the whole conversation instead.
    if problem.param.as_deref() == Some("thread") {
        error["details"] = json!({ "error_code": "thread_unsupported_request" });
    }
    json!({ "type": "error", "error": error })
}
