//! Shows the model the schema of its answer, since nothing else leads it to values that fit.

use serde_json::{Value, json};

use super::conversation::Conversation;

const BEFORE: &str = "Answer in JSON that fits this JSON Schema:";
const AFTER: &str = "Write dates as YYYY-MM-DD and numbers with no separators. \
    If you were not given a value, write null.";
const ANY_OBJECT: &str = "Answer with a JSON object.";

/// Adds the schema to the system prompt of a `chat`, if its answer may have to fit one.
pub(crate) fn show(chat: &mut Conversation) {
    let Some(schema) = chat.allowed.schema.as_ref().filter(|_| !chat.allowed.must_call) else {
        return;
    };
    let words = match *schema == json!({ "type": "object" }) {
        true => ANY_OBJECT.into(),
        false => format!("{BEFORE}\n{schema}\n{AFTER}"),
    };
    let system = chat.messages.iter_mut().take_while(|it| it["role"] == "system").last();
    match system.map(|it| &mut it["content"]) {
        Some(Value::String(said)) => said.extend(["\n\n", &words]),
        _ => chat.messages.insert(0, json!({ "role": "system", "content": words })),
    }
}
