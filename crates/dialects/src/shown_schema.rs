//! Shows the model the schema of its answer, since nothing else leads it to values that fit.

use std::collections::HashSet;

use serde_json::{Value, json};

use super::conversation::Conversation;

const BEFORE: &str = "Answer in JSON that fits this JSON Schema:";
const AFTER: &str = "Write dates as YYYY-MM-DD and numbers with no separators. \
    If you were not given a value, write null.";
const ANY_OBJECT: &str = "Answer with a JSON object.";

/// The words for an object that has to have all its keys and no others. No mask chooses a key, so they are named. A
/// small model would copy `additionalProperties` as one more.
fn with_its_keys(schema: &Value) -> Option<String> {
    let (listed, required) = (schema["properties"].as_object()?, schema["required"].as_array()?);
    let required = HashSet::<_>::from_iter(required.iter().filter_map(Value::as_str));
    let is_fixed = schema["type"] == "object"
        && schema["additionalProperties"] == false
        && schema.get("patternProperties").is_none()
        && listed.keys().all(|it| required.contains(it.as_str()));
    let keys = Vec::from_iter(listed.keys().map(|it| json!(it).to_string()));
    let (first, keys) = (keys.first().filter(|_| is_fixed)?, keys.join(", "));
    let shown = schema.as_object()?.iter().filter(|it| it.0 != "additionalProperties");
    let shown = Value::from_iter(shown.map(|(keyword, it)| (keyword, it.clone())));
    Some(format!(
        "Answer with a JSON object that has the keys {keys}. It has to fit this JSON Schema:\n\
         {shown}\n{AFTER} Begin with {{{first}:"
    ))
}

/// Adds the schema to the system prompt of a `chat`, if its answer may have to fit one.
pub(crate) fn show(chat: &mut Conversation) {
    let Some(schema) = chat.allowed.schema.as_ref().filter(|_| !chat.allowed.must_call) else {
        return;
    };
    let words = match *schema == json!({ "type": "object" }) {
        true => ANY_OBJECT.into(),
        false => with_its_keys(schema).unwrap_or_else(|| format!("{BEFORE}\n{schema}\n{AFTER}")),
    };
    let system = chat.messages.iter_mut().take_while(|it| it["role"] == "system").last();
    match system.map(|it| &mut it["content"]) {
        Some(Value::String(said)) => said.extend(["\n\n", &words]),
        _ => chat.messages.insert(0, json!({ "role": "system", "content": words })),
    }
}
