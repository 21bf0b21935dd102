//! From an answer's pieces to OpenAI's JSON, whole or in chunks. No I/O.

use std::{fmt::Write, sync::Arc};

use hearthmesh_model::text::{Pick, Text};
use serde_json::{Map, Value, json};

use super::request::{Endpoint, Form};
use crate::gateway::{
    api::Served,
    date_ms,
    language::{Finish, Piece, TextModel},
};

/// Writes one answer.
pub(super) struct Writer {
    model: Arc<TextModel>,
    form: Form,
    receipt: String,
    created: u64,
    prompt: Vec<u32>,
    /// Of the pieces written so far.
    tokens: usize,
    characters: usize,
    finish: Option<Finish>,
}

impl Writer {
    pub(super) fn new(
        model: Arc<TextModel>,
        form: Form,
        receipt: String,
        prompt: Vec<u32>,
    ) -> Self {
        let created = date_ms() / 1000;
        Self { model, form, receipt, created, prompt, tokens: 0, characters: 0, finish: None }
    }

    /// The response to a request that is not streamed.
    pub(super) fn whole(mut self, pieces: &[Piece], about: &Value) -> Value {
        let response = self.chunk(pieces);
        let mut response = self.finished(response, about);
        response["usage"] = self.usage();
        response
    }

    /// The chunk for the next `pieces`.
    pub(super) fn chunk(&mut self, pieces: &[Piece]) -> Value {
        let (Form { endpoint, stream, .. }, is_first) = (self.form, self.tokens == 0);
        let text: String = pieces.iter().map(|piece| piece.text.as_str()).collect();
        let mut choice = json!({ "index": 0, "logprobs": null, "finish_reason": null });
        let (key, said) = match endpoint {
            Endpoint::Text => ("text", text.into()),
            Endpoint::Chat if !is_first => ("delta", json!({ "content": text })),
            Endpoint::Chat => (
                if stream { "delta" } else { "message" },
                json!({ "role": "assistant", "content": text }),
            ),
        };
        choice[key] = said;
        let picks = pieces.iter().map(|piece| &piece.pick);
        if self.form.logprobs && !pieces.is_empty() {
            choice["logprobs"] = match endpoint {
                Endpoint::Chat => chat_logprobs(&self.model.text, picks.clone()),
                Endpoint::Text => {
                    text_logprobs(&self.model.text, picks.clone(), &mut self.characters)
                }
            };
        }
        self.tokens += pieces.len();
        self.finish = pieces.last().map_or(self.finish, |piece| piece.finish);

        let mut chunk = self.envelope();
        if self.form.token_ids {
            choice["token_ids"] = picks.map(|pick| pick.token).collect();
            if is_first {
                let holder = if endpoint == Endpoint::Chat { &mut chunk } else { &mut choice };
                holder["prompt_token_ids"] = self.prompt[..].into();
            }
        }
        chunk["choices"] = Value::Array(vec![choice]);
        chunk
    }

    /// A stream's last chunks, once its session has ended.
    pub(super) fn last_chunks(&mut self, about: &Value) -> Vec<Value> {
        let chunk = self.chunk(&[]);
        let mut chunks = vec![self.finished(chunk, about)];
        if self.form.usage.include_usage == Some(true) {
            let mut chunk = self.envelope();
            (chunk["usage"], chunk["hearthmesh"]) = (self.usage(), about.clone());
            chunks.push(chunk);
        }
        chunks
    }

    fn finished(&self, mut chunk: Value, about: &Value) -> Value {
        let reason = if self.finish == Some(Finish::Stop) { "stop" } else { "length" };
        chunk["choices"][0]["finish_reason"] = reason.into();
        chunk["hearthmesh"] = about.clone();
        chunk
    }

    fn envelope(&self) -> Value {
        let object = match (self.form.endpoint, self.form.stream) {
            (Endpoint::Chat, true) => "chat.completion.chunk",
            (Endpoint::Chat, false) => "chat.completion",
            (Endpoint::Text, _) => "text_completion",
        };
        let mut envelope = json!({
            "id": self.receipt,
            "object": object,
            "created": self.created,
            "model": self.model.name(),
            "choices": [],
        });
        if self.form.usage.include_usage == Some(true) {
            let always = self.form.usage.continuous_usage_stats == Some(true);
            envelope["usage"] = if always { self.usage() } else { Value::Null };
        }
        envelope
    }

    fn usage(&self) -> Value {
        let (prompt, completion) = (self.prompt.len(), self.tokens);
        json!({ "prompt_tokens": prompt, "completion_tokens": completion, "total_tokens": prompt + completion })
    }
}

/// A response's `hearthmesh` object.
pub(super) fn about(Served { entry, route, audited, exact }: &Served) -> Value {
    let route: Vec<_> = route.iter().map(ToString::to_string).collect();
    let integrity = if *audited { "audited" } else { "unverified" };
    let mut about =
        json!({ "integrity": integrity, "route": route.join(","), "receipt": entry.receipt });
    if *exact {
        about["exact"] = true.into();
    }
    about
}

fn chat_logprobs<'a>(text: &Text, picks: impl Iterator<Item = &'a Pick>) -> Value {
    let entry = |token: u32, logprob: Option<f32>| json!({ "token": spell(text, token), "logprob": logprob, "bytes": text.spelling(token) });
    let content = picks.map(|pick| {
        let mut picked = entry(pick.token, pick.logprob);
        picked["top_logprobs"] = pick.likeliest.iter().map(|it| entry(it.0, Some(it.1))).collect();
        picked
    });
    json!({ "content": content.collect::<Value>() })
}

/// `characters` counts those of the answer so far.
fn text_logprobs<'a>(
    text: &Text,
    picks: impl Iterator<Item = &'a Pick>,
    characters: &mut usize,
) -> Value {
    let (mut tokens, mut logprobs, mut tops, mut offsets) = (vec![], vec![], vec![], vec![]);
    for pick in picks {
        tokens.push(spell(text, pick.token));
        logprobs.push(pick.logprob);
        // The pick is always among them. Of two tokens spelt alike, the likelier stays.
        let listed = pick.logprob.map(|it| (pick.token, it)).into_iter();
        let listed = listed.chain(pick.likeliest.iter().rev().copied());
        tops.push(listed.map(|it| (spell(text, it.0), it.1.into())).collect::<Map<_, _>>());
        offsets.push(*characters);
        *characters += text.shown(pick.token).iter().filter(|byte| **byte & 0xc0 != 0x80).count();
    }
    json!({ "tokens": tokens, "token_logprobs": logprobs, "top_logprobs": tops, "text_offset": offsets })
}

/// As OpenAI does, a part of a character is written `bytes:\xe2\x80`.
fn spell(text: &Text, token: u32) -> String {
    String::from_utf8(text.spelling(token).to_vec()).unwrap_or_else(|broken| {
        let mut spelt = String::from("bytes:");
        broken.as_bytes().iter().for_each(|byte| _ = write!(spelt, "\\x{byte:02x}"));
        spelt
    })
}
