//! From an answer to a response, whole or in events.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use futures::{FutureExt, future::BoxFuture};
use hearthmesh_host::http::{LazyJson, Problem};
use serde_json::{Value, json};

use super::{Form, Shelf};
use crate::{
    Endpoint,
    answer::{Answer, Ending, Kind, Said, Stretch},
    endpoint::{Event, Writer},
};

/// Writes a response, with an output item for each of the answer's.
pub struct Items {
    form: Form,
    shelf: Box<dyn Shelf>,
    /// Until it is, every event says that it is not.
    is_stored: Arc<AtomicBool>,
    /// All so far, since the last event repeats them. Only the last is still open.
    items: Vec<Said>,
    sequence_number: usize,
}

/// How the text of one kind of item is streamed.
struct Channel {
    /// Its events are this, then `.delta` or `.done`.
    text: &'static str,
    /// The field of the latter that has all the text.
    field: &'static str,
    /// Those of the part that holds the text, and that part's index.
    part: Option<(&'static str, &'static str)>,
}

impl Items {
    pub fn new(form: Form, shelf: Box<dyn Shelf>) -> Self {
        Self { form, shelf, is_stored: Arc::default(), items: Vec::new(), sequence_number: 0 }
    }

    fn channel(&self, kind: &Kind) -> Channel {
        let content = Some(("content_part", "content_index"));
        let summary = Some(("reasoning_summary_part", "summary_index"));
        let (text, field, part) = match kind {
            Kind::Words => ("output_text", "text", content),
            Kind::Thought if self.form.summarises => ("reasoning_summary_text", "text", summary),
            Kind::Thought => ("reasoning_text", "text", content),
            Kind::Call { .. } => ("function_call_arguments", "arguments", None),
        };
        Channel { text, field, part }
    }

    fn part(&self, Said { kind, text, .. }: &Said) -> Value {
        match kind {
            Kind::Thought if self.form.summarises => {
                json!({ "type": "summary_text", "text": text })
            }
            Kind::Thought => json!({ "type": "reasoning_text", "text": text }),
            _ => json!({ "type": "output_text", "text": text, "annotations": [], "logprobs": [] }),
        }
    }

    fn id(&self, answer: &Answer, index: usize) -> String {
        let prefix = match self.items[index].kind {
            Kind::Thought => "rs",
            Kind::Words => "msg",
            Kind::Call { .. } => "fc",
        };
        format!("{prefix}_{index}_{}", answer.receipt)
    }

    /// One that has only just begun has no part yet.
    fn item(&self, answer: &Answer, index: usize, status: &str) -> Value {
        let said = &self.items[index];
        let parts = if status == "in_progress" { json!([]) } else { json!([self.part(said)]) };
        let mut item = match &said.kind {
            Kind::Words => json!({ "type": "message", "role": "assistant", "content": parts }),
            Kind::Thought if self.form.summarises => {
                json!({ "type": "reasoning", "summary": parts })
            }
            Kind::Thought => json!({ "type": "reasoning", "summary": [], "content": parts }),
            Kind::Call { id, name } => {
                let mut call = json!({
                    "type": "function_call", "call_id": id, "name": name, "arguments": said.text,
                });
                if let Some((namespace, name)) = self.form.namespaces.get(name) {
                    (call["namespace"], call["name"]) = (json!(namespace), json!(name));
                }
                call
            }
        };
        (item["id"], item["status"]) = (self.id(answer, index).into(), status.into());
        item
    }

    /// With no output and no end, and without what it repeats of its request.
    fn response(&self, answer: &Answer, status: &str) -> Value {
        json!({
            "id": answer.receipt,
            "object": "response",
            "created_at": answer.created,
            "status": status,
            "model": answer.model.name(),
            "output": [],
            "error": null,
            "incomplete_details": null,
            "usage": null,
            "store": self.is_stored.load(SeqCst),
            "metadata": self.form.metadata,
        })
    }

    /// All of its items, of which there is at least one.
    fn output(&mut self, answer: &Answer) -> Vec<Value> {
        let (status, is_empty) = (last_status(answer), self.items.is_empty());
        self.items.extend(is_empty.then_some(Said::NOTHING));
        let count = self.items.len();
        let item = |at| self.item(answer, at, if at + 1 < count { "completed" } else { status });
        let output = (0..count).map(item).collect();
        // A stream has yet to tell of that one.
        self.items.truncate(count - usize::from(is_empty));
        output
    }

    /// Adds what a response that is not streamed says.
    fn take_items(&mut self, choices: &mut [Stretch]) {
        self.items.extend(choices.iter_mut().flat_map(|it| std::mem::take(&mut it.said)));
    }

    /// The whole response.
    fn finish(&mut self, answer: &Answer, about: &Value) -> Value {
        let (status, usage, output) =
            (last_status(answer), answer.usage(about), self.output(answer));
        let mut response = self.response(answer, status);
        response["output"] = output.into();
        if status == "incomplete" {
            response["incomplete_details"] = json!({ "reason": "max_output_tokens" });
        }
        response["usage"] = json!({
            "input_tokens": usage.prompt,
            "input_tokens_details": { "cached_tokens": usage.cached, "cache_write_tokens": 0 },
            "output_tokens": usage.answer,
            "output_tokens_details": { "reasoning_tokens": usage.thought },
            "total_tokens": usage.prompt + usage.answer,
        });
        // LangChain passes `metadata` on, and drops the fields that it does not know.
        response["metadata"]["hearthmesh_integrity"] = about["integrity"].clone();
        response["hearthmesh"] = about.clone();
        response
    }

    /// An event with these `fields`, and all of the `response`.
    fn response_event(&mut self, name: &str, response: &Value, fields: Value) -> Event {
        let response = with_fields(response.to_string(), &self.form.repeated);
        let event = self.event(name, fields);
        Event { data: with_fields(event.data, &format!("\"response\":{response}")), ..event }
    }

    fn event(&mut self, name: &str, mut fields: Value) -> Event {
        fields["type"] = format!("response.{name}").into();
        fields["sequence_number"] = self.sequence_number.into();
        self.sequence_number += 1;
        Event::named(fields)
    }

    /// An event about the open item's text, or the part that holds it.
    fn inner_event(&mut self, answer: &Answer, name: &str, mut fields: Value) -> Event {
        let index = self.items.len() - 1;
        fields["item_id"] = self.id(answer, index).into();
        fields["output_index"] = index.into();
        if let Some((_, part_index)) = self.channel(&self.items[index].kind).part {
            fields[part_index] = 0.into();
        }
        if name.starts_with("output_text") {
            fields["logprobs"] = json!([]);
        }
        self.event(name, fields)
    }

    fn say(&mut self, answer: &Answer, said: Said, events: &mut Vec<Event>) {
        let channel = self.channel(&said.kind);
        if said.begins {
            self.close(answer, "completed", events);
            let index = self.items.len();
            self.items.push(Said { text: String::new(), ..said });
            let item = self.item(answer, index, "in_progress");
            events.push(
                self.event("output_item.added", json!({ "output_index": index, "item": item })),
            );
            if let Some((name, _)) = channel.part {
                let part = json!({ "part": self.part(&self.items[index]) });
                events.push(self.inner_event(answer, &format!("{name}.added"), part));
            }
        }
        if !said.text.is_empty() {
            self.items.last_mut().expect("one has begun").text += &said.text;
            let name = format!("{}.delta", channel.text);
            events.push(self.inner_event(answer, &name, json!({ "delta": said.text })));
        }
    }

    /// Ends the open item, if there is one.
    fn close(&mut self, answer: &Answer, status: &str, events: &mut Vec<Event>) {
        let Some(index) = self.items.len().checked_sub(1) else { return };
        let (said, item) = (&self.items[index], self.item(answer, index, status));
        let (channel, part) = (self.channel(&said.kind), json!({ "part": self.part(said) }));
        let mut all = json!({ channel.field: said.text });
        if let Some(name) = item.get("name") {
            all["name"] = name.clone();
        }
        events.push(self.inner_event(answer, &format!("{}.done", channel.text), all));
        if let Some((name, _)) = channel.part {
            events.push(self.inner_event(answer, &format!("{name}.done"), part));
        }
        events.push(self.event("output_item.done", json!({ "output_index": index, "item": item })));
    }
}

impl Writer for Items {
    fn go_on(&mut self, answer: &Answer, stretch: Stretch) -> Vec<Event> {
        let mut events = Vec::new();
        if self.sequence_number == 0 {
            for name in ["created", "in_progress"] {
                let response = self.response(answer, "in_progress");
                events.push(self.response_event(name, &response, json!({})));
            }
        }
        stretch.said.into_iter().for_each(|said| self.say(answer, said, &mut events));
        events
    }

    fn store(
        &mut self,
        answer: &Answer,
        choices: &mut [Stretch],
    ) -> Option<BoxFuture<'static, ()>> {
        let (input, is_stored) = (self.form.input.take()?, self.is_stored.clone());
        self.take_items(choices);
        let output = self.output(answer);
        let storing = self.shelf.keep(answer.receipt.clone(), input, output);
        Some(storing.map(move |is_so| is_stored.store(is_so, SeqCst)).boxed())
    }

    fn end(&mut self, answer: &Answer, about: &Value) -> Vec<Event> {
        let (mut events, status) = (Vec::new(), last_status(answer));
        if self.items.is_empty() {
            self.say(answer, Said::NOTHING, &mut events);
        }
        self.close(answer, status, &mut events);
        let response = self.finish(answer, about);
        events.push(self.response_event(status, &response, json!({ "hearthmesh": about })));
        events
    }

    /// Some clients heed only the one event, and some only the other.
    fn break_off(&mut self, answer: &Answer, problem: &Problem) -> Vec<Event> {
        let error = Endpoint::Responses.error_event(problem, self.sequence_number);
        self.sequence_number += 1;
        let mut response = self.response(answer, "failed");
        response["error"] = json!({ "code": "server_error", "message": problem.message });
        vec![error, self.response_event("failed", &response, json!({}))]
    }

    fn whole(&mut self, answer: &Answer, mut choices: Vec<Stretch>, about: &Value) -> LazyJson {
        self.take_items(&mut choices);
        LazyJson::written(with_fields(self.finish(answer, about).to_string(), &self.form.repeated))
    }
}

/// The text of an `object` that is not empty, with more `fields`.
fn with_fields(mut object: String, fields: &str) -> String {
    object.pop();
    object + "," + fields + "}"
}

/// That of the response, and of its last item.
fn last_status(answer: &Answer) -> &'static str {
    match answer.choices[0].ending {
        Some(Ending::Length) | None => "incomplete",
        Some(_) => "completed",
    }
}
