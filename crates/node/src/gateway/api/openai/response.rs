//! From an answer's pieces to OpenAI's JSON, whole or in chunks. No I/O.

use std::{fmt::Write, sync::Arc};

use axum::{
    Json,
    response::{IntoResponse, Response},
};
use hearthmesh_model::text::{CallReader, Part, Pick, Text};
use rand::distr::{Alphanumeric, SampleString};
use serde_json::{Map, Value, json};

use super::request::{Endpoint, Form};
use crate::{
    gateway::language::{Finish, Piece, Settings, TextModel},
    http::{LazyJson, Problem},
};

/// Mistral's templates take no other length.
const CALL_ID_LENGTH: usize = 9;

/// A field of the `hearthmesh` object, and of the usage.
pub(super) const CACHED: &str = "cached_tokens";

/// Writes one answer.
pub(super) struct Writer {
    model: Arc<TextModel>,
    form: Form,
    /// To be set before the first chunk.
    pub receipt: String,
    prompt: Vec<u32>,
    choices: Vec<Choice>,
}

/// What has been written of one choice.
struct Choice {
    has_begun: bool,
    tokens: usize,
    characters: usize,
    calls: usize,
    reader: CallReader,
    finish: Option<Finish>,
}

impl Writer {
    pub(super) fn new(
        model: Arc<TextModel>,
        form: Form,
        prompt: Vec<u32>,
        asked: &Settings,
    ) -> Self {
        let choices = (0..asked.choices).map(|_| {
            let reader = CallReader::new(model.text.calls(), &asked.allowed);
            Choice { has_begun: false, tokens: 0, characters: 0, calls: 0, reader, finish: None }
        });
        Self { choices: choices.collect(), model, form, receipt: String::new(), prompt }
    }

    /// The response to a request that is not streamed.
    pub(super) fn whole(mut self, pieces: Vec<Piece>, about: Value) -> LazyJson {
        let has_logprobs = std::mem::take(&mut self.form.logprobs);
        let mut each = vec![Vec::new(); self.choices.len()];
        pieces.into_iter().for_each(|piece| each[piece.choice].push(piece));
        let choices = each.into_iter().enumerate().map(|(index, own)| {
            let choice = self.choice(index, &Vec::from_iter(&own), true);
            match has_logprobs && !own.is_empty() {
                true => LazyJson::within(&choice, "logprobs", self.all_logprobs(own.into())),
                false => LazyJson::of(choice),
            }
        });
        let choices = LazyJson::list(Vec::from_iter(choices).into_iter());
        let mut response = self.envelope(Vec::new(), true);
        (response["usage"], response["hearthmesh"]) = (self.last_usage(&about), about);
        LazyJson::within(&response, "choices", choices)
    }

    /// Those of a whole choice: some lists, each with an item for each of its `pieces`.
    fn all_logprobs(&self, pieces: Arc<[Piece]>) -> LazyJson {
        let endpoint = self.form.endpoint;
        let lists = logprobs(endpoint, &self.model.text, [].into_iter(), &mut 0);
        LazyJson::object(lists.as_object().into_iter().flat_map(Map::keys).map(|name| {
            let (model, pieces, list) = (self.model.clone(), pieces.clone(), name.clone());
            let items = (0..pieces.len()).scan(0, move |characters, at| {
                let one =
                    logprobs(endpoint, &model.text, [&pieces[at].pick].into_iter(), characters);
                Some(LazyJson::of(&one[&list][0]))
            });
            (name.clone(), LazyJson::list(items))
        }))
    }

    /// A stream's chunk for `piece`. The first brings one for every choice, since clients want to
    /// hear of those in order. Only the stream's very first chunk both opens a choice and has a token:
    /// the `openai` package counts the log-probabilities of any other such chunk twice.
    pub(super) fn chunks(&mut self, piece: &Piece) -> Vec<Value> {
        let is_first = !self.choices[0].has_begun;
        let openings = (0..if is_first { self.choices.len() } else { 0 }).map(|it| (it, None));
        let own = [(piece.choice, Some(piece))].into_iter();
        let parts: Vec<_> = match piece.choice {
            0 => own.chain(openings.skip(1)).collect(),
            _ => openings.chain(own).collect(),
        };
        let chunks = parts.into_iter().map(|(index, piece)| {
            let choice = self.choice(index, piece.as_slice(), false);
            self.envelope(vec![choice], is_first && index == 0)
        });
        chunks.collect()
    }

    /// A stream's last chunks, once its sessions have ended.
    pub(super) fn last_chunks(&mut self, about: &Value) -> Vec<Value> {
        let mut chunks = Vec::new();
        for index in 0..self.choices.len() {
            let choice = self.choice(index, &[], true);
            chunks.push(self.envelope(vec![choice], false));
        }
        if self.form.usage.include_usage == Some(true) {
            chunks.push_mut(self.envelope(Vec::new(), false))["usage"] = self.last_usage(about);
        }
        chunks.iter_mut().for_each(|chunk| chunk["hearthmesh"] = about.clone());
        chunks
    }

    /// The next `pieces` of the choice with this `index`.
    fn choice(&mut self, index: usize, pieces: &[&Piece], is_last: bool) -> Value {
        let (Form { endpoint, stream, .. }, state) = (self.form, &mut self.choices[index]);
        let text: String = pieces.iter().map(|piece| piece.text.as_str()).collect();
        let mut choice = json!({ "index": index, "logprobs": null, "finish_reason": null });
        match endpoint {
            Endpoint::Text => choice["text"] = text.into(),
            Endpoint::Chat if stream => choice["delta"] = state.say(&text, is_last, true),
            Endpoint::Chat => choice["message"] = state.say(&text, is_last, false),
        }
        let picks = pieces.iter().map(|piece| &piece.pick);
        if self.form.logprobs && !pieces.is_empty() {
            choice["logprobs"] =
                logprobs(endpoint, &self.model.text, picks.clone(), &mut state.characters);
        }
        if self.form.token_ids {
            choice["token_ids"] = picks.map(|pick| pick.token).collect();
            if endpoint == Endpoint::Text && !state.has_begun {
                choice["prompt_token_ids"] = self.prompt[..].into();
            }
        }
        state.has_begun = true;
        state.tokens += pieces.len();
        state.finish = pieces.last().map_or(state.finish, |piece| piece.finish);
        if is_last {
            choice["finish_reason"] = json!(match state.finish {
                Some(Finish::Stop) if state.calls > 0 => "tool_calls",
                Some(Finish::Stop) => "stop",
                _ => "length",
            });
        }
        choice
    }

    fn envelope(&self, choices: Vec<Value>, is_first: bool) -> Value {
        let object = match (self.form.endpoint, self.form.stream) {
            (Endpoint::Chat, true) => "chat.completion.chunk",
            (Endpoint::Chat, false) => "chat.completion",
            (Endpoint::Text, _) => "text_completion",
        };
        let mut envelope = json!({
            "id": self.receipt,
            "object": object,
            "created": self.form.created,
            "model": self.model.name(),
        });
        envelope["choices"] = choices.into();
        if is_first && self.form.token_ids && self.form.endpoint == Endpoint::Chat {
            envelope["prompt_token_ids"] = self.prompt[..].into();
        }
        if self.form.usage.include_usage == Some(true) {
            let always = self.form.usage.continuous_usage_stats == Some(true);
            envelope["usage"] = if always { self.usage() } else { Value::Null };
        }
        envelope
    }

    fn last_usage(&self, about: &Value) -> Value {
        let mut usage = self.usage();
        usage["prompt_tokens_details"] = json!({ CACHED: about[CACHED] });
        usage
    }

    fn usage(&self) -> Value {
        let (prompt, completion) =
            (self.prompt.len(), self.choices.iter().map(|it| it.tokens).sum::<usize>());
        json!({ "prompt_tokens": prompt, "completion_tokens": completion, "total_tokens": prompt + completion })
    }
}

impl Choice {
    /// The assistant's message, or in a `stream` the next part of it.
    fn say(&mut self, text: &str, is_last: bool, stream: bool) -> Value {
        // Each call has a name only where it begins.
        let (mut words, mut calls) = (String::new(), Vec::<(Option<String>, String)>::new());
        let mut thought = String::new();
        for part in self.reader.push(text, is_last) {
            match (part, calls.last_mut()) {
                (Part::Thought(more), _) => thought += &more,
                (Part::Words(more), _) => words += &more,
                (Part::Call(name), _) => calls.push((Some(name), String::new())),
                (Part::Argument(letter), Some((_, arguments))) => arguments.push(letter),
                (Part::Argument(letter), None) => calls.push((None, letter.into())),
            }
        }
        let mut message = if self.has_begun { json!({}) } else { json!({ "role": "assistant" }) };
        message["content"] = (calls.is_empty() || !words.is_empty()).then_some(words).into();
        if !thought.is_empty() {
            message["reasoning_content"] = thought.into();
        }
        let calls = calls.into_iter().map(|(name, arguments)| {
            let mut call = json!({ "function": { "arguments": arguments } });
            if let Some(name) = name {
                call["id"] = Alphanumeric.sample_string(&mut rand::rng(), CALL_ID_LENGTH).into();
                (call["type"], call["function"]["name"]) = ("function".into(), name.into());
                self.calls += 1;
            }
            if stream {
                call["index"] = (self.calls - 1).into();
            }
            call
        });
        if calls.len() > 0 {
            message["tool_calls"] = calls.collect();
        }
        message
    }
}

/// A [`Problem`] that is to be told in OpenAI's form.
pub struct Refusal(pub Problem);

impl Refusal {
    pub(super) fn body(&self) -> Value {
        let Problem { status, message, param, code, .. } = &self.0;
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
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let body = Json(self.body());
        (self.0.into_response().into_parts().0, body).into_response()
    }
}

/// `characters` counts those of the answer so far.
fn logprobs<'a>(
    endpoint: Endpoint,
    text: &Text,
    picks: impl Iterator<Item = &'a Pick>,
    characters: &mut usize,
) -> Value {
    match endpoint {
        Endpoint::Chat => chat_logprobs(text, picks),
        Endpoint::Text => text_logprobs(text, picks, characters),
    }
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
