//! Log-probabilities, in the shape that each of the two calls gives them.

use std::{fmt::Write, sync::Arc};

use hearthmesh_host::http::LazyJson;
use hearthmesh_text::{Pick, Text};
use serde_json::{Map, Value, json};

use crate::{Endpoint, TextModel};

/// A token, and the character of its choice's text at which it begins.
pub(crate) type Placed = (Pick, usize);

/// The names of the lists that a `logprobs` object has. Each has an item for each token.
fn lists(endpoint: Endpoint) -> &'static [&'static str] {
    match endpoint {
        Endpoint::Text => &["tokens", "token_logprobs", "top_logprobs", "text_offset"],
        _ => &["content"],
    }
}

/// The `logprobs` of some `tokens`, written only as they are read.
pub(crate) fn of(endpoint: Endpoint, model: &Arc<TextModel>, tokens: Arc<[Placed]>) -> LazyJson {
    LazyJson::object(lists(endpoint).iter().map(|list| {
        let (model, tokens) = (model.clone(), tokens.clone());
        let items = (0..tokens.len()).map(move |at| item(list, &model.text, &tokens[at]));
        (list.to_string(), LazyJson::list(items.map(LazyJson::of)))
    }))
}

fn item(list: &str, text: &Text, (pick, offset): &Placed) -> Value {
    match list {
        "tokens" => spell(text, pick.token).into(),
        "token_logprobs" => pick.logprob.into(),
        "text_offset" => (*offset).into(),
        "top_logprobs" => {
            // Nothing comes before a prompt's first token, so it has no distribution.
            let Some(own) = pick.logprob else { return Value::Null };
            // The pick is always among them. Of two tokens spelt alike, the likelier stays.
            let listed =
                [(pick.token, own)].into_iter().chain(pick.likeliest.iter().rev().copied());
            listed.map(|it| (spell(text, it.0), it.1.into())).collect::<Map<_, _>>().into()
        }
        _ => {
            let entry = |token: u32, logprob: Option<f32>| {
                let (spelt, bytes) = (spell(text, token), text.spelling(token));
                json!({ "token": spelt, "logprob": logprob, "bytes": bytes })
            };
            let mut picked = entry(pick.token, pick.logprob);
            let likeliest = pick.likeliest.iter().map(|it| entry(it.0, Some(it.1)));
            picked["top_logprobs"] = likeliest.collect();
            picked
        }
    }
}

/// How many characters begin in these `bytes`.
pub(crate) fn characters(bytes: &[u8]) -> usize {
    bytes.iter().filter(|byte| **byte & 0xc0 != 0x80).count()
}

/// As OpenAI does, a part of a character is written `bytes:\xe2\x80`.
fn spell(text: &Text, token: u32) -> String {
    String::from_utf8(text.spelling(token).to_vec()).unwrap_or_else(|broken| {
        let mut spelt = String::from("bytes:");
        broken.as_bytes().iter().for_each(|byte| _ = write!(spelt, "\\x{byte:02x}"));
        spelt
    })
}
