//! From the body of a request for a message to what is asked.

use std::iter::from_fn;

use hearthmesh_host::http::Problem;
use serde_json::{Value, json};

use crate::{
    Endpoint,
    conversation::{Choice, Conversation},
    fields::{Fields, each, refuse_unread, text_of},
    form::Form,
    harmless::is_remark,
    parts::{result_of, words_of},
    request::{Prompts, Request},
};

/// Claude Code begins its prompt with such a line for the server. It changes with each request, so
/// no turn could reuse the one before.
const BILLING_NOTE: &str = "x-anthropic-billing-header:";

pub fn read(fields: &mut Fields) -> Result<Request, Problem> {
    let mut chat = Conversation::default();
    if let Some(system) = fields.take("system")? {
        let words = words_of(&system, &["text"]).map_err(|why| Problem::invalid("system", why))?;
        let words = match words.strip_prefix(BILLING_NOTE) {
            Some(rest) => rest.split_once('\n').unwrap_or_default().1,
            None => &words,
        };
        if !words.is_empty() {
            chat.say("system", words).expect("it is a role");
        }
    }
    fields.keep_integers("messages")?;
    let messages: Vec<_> = fields.need("messages")?;
    each("messages", &messages, |it| message(&mut chat, it))?;
    if messages.is_empty() {
        return Err(Problem::invalid("messages", "it must have at least one message"));
    }
    each("tools", &fields.tools()?, |tool| match tool["type"].as_str() {
        None | Some("custom") => chat.offer_as(text_of(tool, "name")?, tool, "input_schema"),
        Some(kind) => Err(format!("a tool of type `{kind:.64}` is not supported, only `custom`")),
    })?;
    let given: Value = fields.take("tool_choice")?.unwrap_or_default();
    let choice = choice(&given).map_err(|why| Problem::invalid("tool_choice", why))?;
    chat.choose(choice, given["disable_parallel_tool_use"] != true)?;

    let older_format = fields.take("output_format")?.unwrap_or_default();
    configure(&mut chat, &fields.take("output_config")?.unwrap_or_default(), &older_format)
        .map_err(|why| Problem::invalid("output_config", why))?;
    // Here a model thinks only if it is asked to. A budget is a target, and no limit.
    let thinking: Value = fields.take("thinking")?.unwrap_or_default();
    if !thinking.is_null() {
        text_of(&thinking, "type").map_err(|why| Problem::invalid("thinking", why))?;
    }
    chat.set_thinking(!thinking.is_null() && thinking["type"] != "disabled");
    take_prefill(&mut chat, &messages)?;

    let prompts = Prompts::Chat(chat.finish(fields, "messages")?.into());
    let mut request = Request::new(Endpoint::Messages, fields, prompts, Form::Messages)?;
    request.settings.stops = fields.stops("stop_sequences")?;
    request.max_tokens = fields.max_tokens("max_tokens")?;
    Ok(request)
}

fn message(chat: &mut Conversation, given: &Value) -> Result<(), String> {
    refuse_unread(given, |key, _| key == "content" || is_remark(key))?;
    let role = text_of(given, "role")?;
    if !["user", "assistant", "system"].contains(&role) {
        return Err("the supported roles are user, assistant and system".into());
    }
    let Value::Array(blocks) = &given["content"] else {
        return chat.say(role, &words_of(&given["content"], &[])?).map(drop);
    };
    // Results come before the user's own words, as they do in OpenAI's chats.
    let mut words = Vec::new();
    for block in blocks {
        match (role, text_of(block, "type")?) {
            ("assistant", "text") => chat.add_words(text_of(block, "text")?),
            ("assistant", "thinking") => chat.add_thought(text_of(block, "thinking")?),
            // Only the model that thought it could read it.
            ("assistant", "redacted_thinking") => {}
            ("assistant", "tool_use") => {
                let (id, name) = (text_of(block, "id")?, text_of(block, "name")?);
                let input = block.get("input").ok_or("a `tool_use` needs its `input`")?;
                chat.add_call(Some(id), name, input.clone());
            }
            ("user", "tool_result") => {
                let result = result(block, &mut chat.left_out)?;
                chat.add_result(text_of(block, "tool_use_id")?, &result);
            }
            (_, "text") => words.push(text_of(block, "text")?),
            (_, kind) => {
                return Err(format!(
                    "a block of type `{kind:.64}` is not supported from the {role}"
                ));
            }
        }
    }
    // Without an empty turn of the user's, the assistant's last answer would be a prefill.
    if !words.is_empty() || (blocks.is_empty() && role == "user") {
        chat.say(role, &words.join("\n"))?;
    }
    Ok(())
}

/// Templates have no place for `is_error`, so the model is told in words.
fn result(block: &Value, left_out: &mut usize) -> Result<String, String> {
    let words = match &block["content"] {
        Value::Null => String::new(),
        content => result_of(content, &["text"], left_out)?,
    };
    Ok(if block["is_error"] == true { format!("Error: {words}") } else { words })
}

fn choice(given: &Value) -> Result<Choice, String> {
    match given["type"].as_str() {
        None if given.is_null() => Ok(Choice::Auto),
        Some("auto") => Ok(Choice::Auto),
        Some("none") => Ok(Choice::None),
        Some("any") => Ok(Choice::Required),
        Some("tool") => Ok(Choice::Only(text_of(given, "name")?.into())),
        _ => Err("its `type` must be `auto`, `any`, `tool` or `none`".into()),
    }
}

fn configure(chat: &mut Conversation, config: &Value, older_format: &Value) -> Result<(), String> {
    if !config.is_null() && !config.is_object() {
        return Err("it must be an object".into());
    }
    refuse_unread(config, |key, _| ["effort", "format", "task_budget"].contains(&key))?;
    if let Some(format) = [&config["format"], older_format].into_iter().find(|it| !it.is_null()) {
        chat.set_format(&format["type"], &format["schema"])?;
    }
    chat.set_effort(&config["effort"])
}

/// If the assistant has the last word of the `messages`, the answer goes on from there. That may have come in
/// parts, each of which ends where `max_tokens` cut it.
fn take_prefill(chat: &mut Conversation, messages: &[Value]) -> Result<(), Problem> {
    let is_assistants = |message: &Value| message["role"] == "assistant";
    let turns = Vec::from_iter(from_fn(|| chat.messages.pop_if(|it| is_assistants(it))));
    if turns.is_empty() {
        return Ok(());
    }
    let refuse = |why| Err(Problem::invalid("messages", why));
    chat.check_prefill(&turns, "a `tool_use` must be followed by its `tool_result`")?;
    let says_nothing = |it: &Value| it["role"] == "system" && it["content"] == json!([]);
    let parts = messages.rsplit(|it| !is_assistants(it) && !says_nothing(it)).next();
    let mut thoughts = Vec::new();
    for content in parts.into_iter().flatten().map(|it| &it["content"]) {
        chat.prefill.extend(content.as_str());
        for block in content.as_array().into_iter().flatten() {
            match block["type"].as_str() {
                Some("text") => chat.prefill.extend(block["text"].as_str()),
                Some("thinking") if block["thinking"] == "" => {}
                Some("thinking") if !chat.prefill.is_empty() => {
                    return refuse(
                        "in the assistant's last words, no `thinking` may follow `text`",
                    );
                }
                Some("thinking") => thoughts.extend(block["thinking"].as_str()),
                _ => {}
            }
        }
    }
    chat.set_thinking(!thoughts.is_empty());
    chat.prefills_thought = thoughts.join("\n\n");
    Ok(())
}
