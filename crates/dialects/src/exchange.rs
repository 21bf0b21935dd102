//! Digests of a request and of its answer, which a gateway signs and anybody who has both can take again.
//!
//! Invariants:
//! - A digest outlives any library's reading and writing of the JSON: neither the order of keys counts, nor the
//!   spelling of a number or a text.
//! - A request's covers every field that can bear on its answer. With only its prompt, a `logit_bias` could put
//!   any words in the model's mouth.

use blake3::Hasher;
use serde_json::{Map, Value};

use super::harmless;

/// These say only how an answer is delivered, and clients set them by themselves.
const DELIVERY: [&str; 3] = ["stream", "stream_options", "usage"];
/// Libraries add and drop nulls as far down as a message's fields. Deeper ones may be a call's arguments.
const NULLS_COUNT_BELOW: usize = 2;

/// What one choice has said.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Spoken {
    pub(crate) thought: String,
    pub(crate) words: String,
    /// Each with its name and its arguments.
    pub(crate) calls: Vec<(String, String)>,
    /// It ended for its length.
    pub(crate) is_cut: bool,
}

/// That of a request's body. None if it is no object.
pub fn request_digest(body: &Value) -> Option<[u8; 32]> {
    body.as_object().map(digest_of_fields)
}

pub(crate) fn digest_of_fields(fields: &Map<String, Value>) -> [u8; 32] {
    let mut hasher = Hasher::new_derive_key("hearthmesh request");
    let counts = |name: &str| !DELIVERY.contains(&name) && !harmless::is_hint(name);
    add_fields(&mut hasher, fields.iter().filter(|(name, _)| counts(name)), 0);
    hasher.finalize().into()
}

/// That of the `choices` of an answer by the model with this `name`.
pub fn answer_digest(name: &str, choices: &[Spoken]) -> [u8; 32] {
    let mut hasher = Hasher::new_derive_key("hearthmesh answer");
    add_text(&mut hasher, name);
    for Spoken { thought, words, calls, is_cut } in choices {
        add_head(&mut hasher, u8::from(*is_cut), calls.len() as u64);
        let calls = calls.iter().flat_map(|(name, arguments)| [name, arguments]);
        [thought, words].into_iter().chain(calls).for_each(|it| add_text(&mut hasher, it));
    }
    hasher.finalize().into()
}

/// Stands for arguments that a response has as JSON, and not as text.
pub(crate) fn fingerprint(arguments: &Value) -> String {
    let mut hasher = Hasher::new();
    add(&mut hasher, arguments, NULLS_COUNT_BELOW + 1);
    hasher.finalize().to_string()
}

fn add(hasher: &mut Hasher, value: &Value, depth: usize) {
    match value {
        Value::Null => add_head(hasher, b'n', 0),
        Value::Bool(is_so) => add_head(hasher, b'b', u64::from(*is_so)),
        Value::Number(number) => {
            let float = number.as_f64().unwrap_or_default() + 0.0;
            match number.as_i128().filter(|it| *it != float as i128) {
                Some(long) => add_head(hasher, if long < 0 { b'-' } else { b'+' }, long as u64),
                None => add_head(hasher, b'f', float.to_bits()),
            }
        }
        Value::String(text) => add_text(hasher, text),
        Value::Array(items) => {
            add_head(hasher, b'[', items.len() as u64);
            items.iter().for_each(|it| add(hasher, it, depth + 1));
        }
        Value::Object(fields) => add_fields(hasher, fields.iter(), depth),
    }
}

fn add_fields<'a>(
    hasher: &mut Hasher,
    fields: impl Iterator<Item = (&'a String, &'a Value)>,
    depth: usize,
) {
    let mut fields =
        Vec::from_iter(fields.filter(|it| depth > NULLS_COUNT_BELOW || !it.1.is_null()));
    fields.sort_unstable_by_key(|it| it.0);
    add_head(hasher, b'{', fields.len() as u64);
    for (name, value) in fields {
        add_text(hasher, name);
        add(hasher, value, depth + 1);
    }
}

fn add_text(hasher: &mut Hasher, text: &str) {
    add_head(hasher, b'"', text.len() as u64);
    hasher.update(text.as_bytes());
}

fn add_head(hasher: &mut Hasher, kind: u8, number: u64) {
    hasher.update(&[kind]).update(&number.to_le_bytes());
}
