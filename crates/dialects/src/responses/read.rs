//! From the body of a request for a response to what is asked.

use std::collections::HashMap;

use hearthmesh_host::http::Problem;
use serde_json::{Value, json};

use super::{Form, PRIVATE_MARK, Recall};
use crate::{
    BODY_BYTES, Endpoint,
    conversation::{Choice, Conversation, full_name},
    extent::Extent,
    fields::{Fields, each, refuse_unread, text_of},
    form,
    parts::{result_of, words_of},
    reasoning::Reasoning,
    request::{Prompts, Request},
};

/// More than OpenAI takes.
const METADATA_BYTES_MAX: usize = 16 << 10;
const TEXT_PARTS: [&str; 3] = ["input_text", "output_text", "text"];

pub fn read(fields: &mut Fields, recall: Recall) -> Result<Request, Problem> {
    let repeated = repeated(fields);
    if fields.peek("metadata").to_string().len() > METADATA_BYTES_MAX {
        return Err(Problem::invalid(
            "metadata",
            format_args!("give at most {METADATA_BYTES_MAX} bytes"),
        ));
    }
    let mut chat = Conversation::default();
    if let Some(words) = fields.take::<String>("instructions")?.filter(|it| !it.is_empty()) {
        chat.say("system", &words).expect("it is a role");
    }
    let mut memory = Memory { recall, recalled: Extent::default(), is_private: false };
    let items = read_input(fields, &mut chat, &mut memory)?;
    let mut namespaces = HashMap::new();
    each("tools", &fields.tools()?, |it| tool(&mut chat, &mut namespaces, it))?;
    let choice = Choice::of_openai(&fields.take("tool_choice")?.unwrap_or_default())?;
    chat.choose(choice, fields.take("parallel_tool_calls")?.unwrap_or(true))?;

    let text = Value::Object(fields.take("text")?.unwrap_or_default());
    set_format(&mut chat, &text).map_err(|why| Problem::invalid("text", why))?;
    let reasoning = Reasoning::read(fields, &mut chat)?;
    // All the others are parts of items that no answer here has.
    let included: Vec<String> = fields.take("include")?.unwrap_or_default();
    if included.iter().any(|it| it.ends_with("logprobs")) {
        let why = "only /v1/chat/completions and /v1/completions give log-probabilities";
        return Err(Problem::invalid("include", why));
    }
    fields.take::<Value>("stream_options")?;

    let stores = fields.take("store")?.unwrap_or(true);
    let form = form::Form::Responses(Form {
        repeated,
        metadata: fields.take("metadata")?.unwrap_or_default(),
        input: stores.then(|| Value::from(items).to_string()),
        summarises: reasoning.summarises,
        namespaces,
    });
    let prompts = Prompts::Chat(chat.finish(fields, "input")?.into());
    let mut request = Request::new(Endpoint::Responses, fields, prompts, form)?;
    if memory.is_private && !request.manner.is_private {
        let why = "this request refers to a private response, which volunteers must not see; name \
                   `hearthmesh:private`";
        return Err(Problem::invalid("model", why));
    }
    request.settings.hides_thought = reasoning.is_hidden;
    request.max_tokens = fields.max_tokens("max_output_tokens")?;
    Ok(request)
}

/// Each as it was given, or else its default.
fn repeated(fields: &Fields) -> String {
    let mut repeated = json!({
        "instructions": null,
        "max_output_tokens": null,
        "parallel_tool_calls": true,
        "previous_response_id": null,
        "reasoning": null,
        "temperature": 1.0,
        "text": { "format": { "type": "text" } },
        "tool_choice": "auto",
        "tools": [],
        "top_p": 1.0,
    });
    for (name, value) in repeated.as_object_mut().into_iter().flatten() {
        if !fields.peek(name).is_null() {
            *value = fields.peek(name).clone();
        }
    }
    let object = repeated.to_string();
    object[1..object.len() - 1].to_owned()
}

/// Earlier items. All that one request recalls is held to the limits of a body.
struct Memory<'a> {
    recall: Recall<'a>,
    recalled: Extent,
    /// Some are of a private response.
    is_private: bool,
}

impl Memory<'_> {
    fn items(&mut self, id: &str) -> Result<Vec<Value>, String> {
        let json = (self.recall)(id).ok_or_else(|| {
            format!(
                "`{id:.40}` was not stored, has been deleted, or is over 30 days old; set `store` to false, \
                 and send the conversation's items in full"
            )
        })?;
        self.recalled = self.recalled.and(json.as_bytes());
        self.recalled.check("the earlier items", 0).map_err(|it| it.message)?;
        if self.recalled.bytes > BODY_BYTES {
            return Err(format!("the earlier items may have {BODY_BYTES} bytes"));
        }
        let mut items: Vec<Value> = serde_json::from_str(&json).map_err(|why| why.to_string())?;
        self.is_private |= items.pop_if(|it| it["type"] == PRIVATE_MARK).is_some();
        Ok(items)
    }
}

/// Adds the previous response's items and the request's own to `chat`, and gives them all.
fn read_input(
    fields: &mut Fields,
    chat: &mut Conversation,
    memory: &mut Memory,
) -> Result<Vec<Value>, Problem> {
    let mut all = Vec::new();
    let mut add = |items: Vec<Value>| {
        items.iter().try_for_each(|it| item(chat, it)).map(|()| all.extend(items))
    };
    let param = "previous_response_id";
    if let Some(id) = fields.take::<String>(param)? {
        let refuse = |why| Problem::invalid(param, why).of(param, "previous_response_not_found");
        memory.items(&id).and_then(&mut add).map_err(refuse)?;
    }
    let given = match fields.need("input")? {
        Value::Array(items) => items,
        text @ Value::String(_) => vec![json!({ "role": "user", "content": text })],
        _ => return Err(Problem::invalid("input", "it must be text, or a list of items")),
    };
    each("input", &given, |it| match kind_of(it) {
        "item_reference" => add(memory.items(text_of(it, "id")?)?),
        _ => add(vec![it.clone()]),
    })?;
    Ok(all)
}

/// A message or a reference need not say what it is.
pub fn kind_of(item: &Value) -> &str {
    let is_reference = item["role"].is_null() && item["id"].is_string();
    item["type"].as_str().unwrap_or(if is_reference { "item_reference" } else { "message" })
}

fn item(chat: &mut Conversation, item: &Value) -> Result<(), String> {
    match kind_of(item) {
        "message" => {
            // A chat's fields would be passed over here, and calls lost with them.
            refuse_unread(item, |key, _| !["tool_calls", "tool_call_id"].contains(&key))?;
            let words = words_of(&item["content"], &TEXT_PARTS)?;
            match text_of(item, "role")? {
                "assistant" => chat.add_words(&words),
                role => _ = chat.say(role, &words)?,
            }
        }
        "reasoning" => {
            let has_content = item["content"].as_array().is_some_and(|it| !it.is_empty());
            let parts = &item[if has_content { "content" } else { "summary" }];
            if !parts.is_null() {
                chat.add_thought(&words_of(parts, &["reasoning_text", "summary_text"])?);
            }
        }
        "function_call" => {
            let (id, name) = (text_of(item, "call_id")?, text_of(item, "name")?);
            let arguments = chat.read_arguments(text_of(item, "arguments")?)?;
            chat.add_call(Some(id), &full_name(&item["namespace"], name), arguments);
        }
        "function_call_output" => {
            let result = result_of(&item["output"], &TEXT_PARTS, &mut chat.left_out)?;
            chat.add_result(text_of(item, "call_id")?, &result);
        }
        kind => return Err(format!("an item of type `{kind:.64}` is not supported")),
    }
    Ok(())
}

fn tool(
    chat: &mut Conversation,
    namespaces: &mut HashMap<String, (String, String)>,
    tool: &Value,
) -> Result<(), String> {
    match text_of(tool, "type")? {
        "namespace" => {
            let namespace = text_of(tool, "name")?;
            for inner in tool["tools"].as_array().ok_or("it needs its `tools`, as a list")? {
                let name = function_name(inner)?;
                let known_as = full_name(&tool["name"], name);
                chat.offer_as(&known_as, inner, "parameters")?;
                namespaces.insert(known_as, (namespace.into(), name.into()));
            }
            Ok(())
        }
        // It may search only what the server has cached, which here is nothing.
        "web_search" if tool["external_web_access"] == false => Ok(()),
        _ => chat.offer_as(function_name(tool)?, tool, "parameters"),
    }
}

fn function_name(tool: &Value) -> Result<&str, String> {
    match text_of(tool, "type")? {
        "function" => text_of(tool, "name"),
        kind => Err(format!("a tool of type `{kind:.64}` is not supported, only `function`")),
    }
}

fn set_format(chat: &mut Conversation, text: &Value) -> Result<(), String> {
    refuse_unread(text, |key, _| ["format", "verbosity"].contains(&key))?;
    match &text["format"] {
        Value::Null => Ok(()),
        format => chat.set_format(&format["type"], &format["schema"]),
    }
}
