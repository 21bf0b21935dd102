//! The parts of a request that only a chat has: messages, tools and the answer's format. No I/O.

use hearthmesh_model::text::{Allowed, Text, TextError, Tool};
use serde_json::{Map, Value, json};

use super::{extent::Extent, fields::Fields};
use crate::{gateway::literals, http::Problem};

const TOOLS_MAX: usize = 128;
const NAME_BYTES_MAX: usize = 64;
/// Two times that differ in every part, from the century to the second, and in the day of the week.
const UNLIKE_TIMES_S: [u64; 2] = [0, 1_000_043_201];
/// The fields of a message that a template gets as they are.
const TEXTS: [&str; 3] = ["name", "tool_call_id", "reasoning_content"];
/// Clients leave these on a message, and they are no part of what was said.
const REMARKS: [&str; 6] =
    ["id", "annotations", "parsed", "metadata", "cache_control", "provider_specific_fields"];

/// A conversation, in the form that templates take.
#[derive(Clone, Debug)]
pub(super) struct Chat {
    messages: Vec<Value>,
    tools: Vec<Value>,
    variables: Map<String, Value>,
}

impl Chat {
    /// With what its answer may be.
    pub(super) fn read(fields: &mut Fields) -> Result<(Self, Allowed), Problem> {
        let messages: Vec<Value> = fields.need("messages")?;
        let calls = messages.iter().filter_map(|it| it["tool_calls"].as_array()).flatten();
        let arguments = calls.filter_map(|call| call["function"]["arguments"].as_str());
        let extent = arguments.map(str::as_bytes).fold(Extent::default(), Extent::and);
        extent.check("the `arguments` of all `tool_calls`", 0)?;
        for (at, message) in messages.iter().enumerate() {
            refuse_unread(&format!("messages[{at}]"), message, |key, value| match key {
                "role" | "content" => true,
                "tool_calls" => value.is_array(),
                _ => REMARKS.contains(&key) || (TEXTS.contains(&key) && value.is_string()),
            })?;
        }
        let messages = each("messages", &messages, message)?;
        if messages.is_empty() {
            return Err(Problem::invalid("messages", "it must have at least one message"));
        }
        let mut tools: Vec<Value> = fields.take("tools")?.unwrap_or_default();
        if tools.len() > TOOLS_MAX {
            return Err(Problem::invalid("tools", format_args!("give at most {TOOLS_MAX}")));
        }
        let format: Option<Value> = fields.take("response_format")?;
        if let Some(format) = &format {
            refuse_unread("response_format", format, |key, _| {
                key == "type" || (key == "json_schema" && format["type"] == key)
            })?;
        }
        let mut allowed = Allowed {
            tools: each("tools", &tools, tool)?,
            thinking: Default::default(),
            must_call: false,
            parallel: fields.take("parallel_tool_calls")?.unwrap_or(true),
            schema: schema(format).map_err(|why| Problem::invalid("response_format", why))?,
        };
        match fields.take("tool_choice")?.unwrap_or(json!("auto")) {
            choice if choice == "auto" => {}
            choice if choice == "none" => (tools, allowed.tools) = Default::default(),
            choice if choice == "required" => allowed.must_call = true,
            choice => {
                allowed.tools.retain(|tool| choice["function"]["name"] == tool.name);
                (allowed.must_call, allowed.parallel) = (true, false);
            }
        }
        if allowed.must_call && allowed.tools.is_empty() {
            let why = "it must be `auto`, `none`, `required` with some `tools`, or one of those";
            return Err(Problem::invalid("tool_choice", why));
        }
        let variables: Map<_, _> = fields.take("chat_template_kwargs")?.unwrap_or_default();
        let replaces_tools = variables.contains_key("tools") && !tools.is_empty();
        if variables.contains_key("messages") || replaces_tools {
            let why = "it cannot replace the request's `messages` or `tools`";
            return Err(Problem::invalid("chat_template_kwargs", why));
        }
        Ok((Self { messages, tools, variables }, allowed))
    }

    /// The prompt's text at `time_s`. If the time is not known, the text must not depend on it.
    pub(super) fn render(self, text: &Text, time_s: Option<u64>) -> Result<String, Problem> {
        let Some(time_s) = time_s else {
            let [one, other] = UNLIKE_TIMES_S.map(Some);
            let (one, other) = (self.clone().render(text, one)?, self.render(text, other)?);
            let why = "this model's prompt has the date in it, so give the response's `created`";
            return if one == other { Ok(one) } else { Err(Problem::invalid("answer", why)) };
        };
        let prompt = text.conversation(self.messages, self.tools, self.variables, time_s as i64);
        prompt.map_err(|why| match why {
            TextError::NoRunner(_) => Problem::unavailable(why),
            _ => Problem::invalid("messages", why),
        })
    }
}

fn each<T>(
    param: &str,
    values: &[Value],
    read: fn(&Value) -> Result<T, &'static str>,
) -> Result<Vec<T>, Problem> {
    let refuse = |index, why| Problem::invalid(&format!("{param}[{index}]"), why);
    values.iter().enumerate().map(|(at, it)| read(it).map_err(|why| refuse(at, why))).collect()
}

/// Refuses a field of `object` that says something, and would be passed over.
fn refuse_unread(
    param: &str,
    object: &Value,
    is_read: impl Fn(&str, &Value) -> bool,
) -> Result<(), Problem> {
    let nothings = [json!(null), json!(false), json!(""), json!([]), json!({})];
    let mut fields = object.as_object().into_iter().flatten();
    let unread = fields.find(|(key, value)| !is_read(key, value) && !nothings.contains(value));
    unread.map_or(Ok(()), |(key, _)| {
        Err(Problem::invalid(param, format_args!("its `{key:.64}` is not supported as given")))
    })
}

fn message(given: &Value) -> Result<Value, &'static str> {
    let role = match given["role"].as_str() {
        Some("developer") => "system",
        Some(role @ ("system" | "user" | "assistant" | "tool")) => role,
        _ => return Err("the supported roles are system, developer, user, assistant and tool"),
    };
    let content = match &given["content"] {
        Value::String(text) => text.clone(),
        Value::Null if role == "assistant" => String::new(),
        Value::Array(parts) => {
            let texts = parts.iter().map(|it| it["text"].as_str().filter(|_| it["type"] == "text"));
            texts
                .collect::<Option<Vec<_>>>()
                .ok_or("only parts of type `text` are supported")?
                .join("\n")
        }
        _ => return Err("its `content` must be text, or a list of parts"),
    };
    let mut message = json!({ "role": role, "content": content });
    for key in TEXTS.into_iter().filter(|key| given[key].is_string()) {
        message[key] = given[key].clone();
    }
    if let Some(calls) = given["tool_calls"].as_array().filter(|calls| !calls.is_empty()) {
        message["tool_calls"] = calls.iter().map(call).collect::<Result<_, _>>()?;
    }
    Ok(message)
}

fn call(call: &Value) -> Result<Value, &'static str> {
    let (id, function) = (&call["id"], &call["function"]);
    let why = "each of its `tool_calls` needs a `function`, with `name` and `arguments` as text";
    let (name, text) = function["name"].as_str().zip(function["arguments"].as_str()).ok_or(why)?;
    if !id.is_string() && !id.is_null() {
        return Err("the `id` of a call must be text");
    }
    literals::check_keys(text.as_bytes())?;
    // Those of an answer that was cut short are no JSON.
    let arguments = match serde_json::from_str::<Value>(text) {
        Ok(_) => serde_json::from_str(&literals::keep_integers(text)?).or(Err(why))?,
        Err(_) => json!(text),
    };
    let function = json!({ "name": name, "arguments": arguments });
    Ok(json!({ "id": id, "type": "function", "function": function }))
}

fn tool(tool: &Value) -> Result<Tool, &'static str> {
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "_-.".contains(letter);
    let name = tool["function"]["name"].as_str().filter(|_| tool["type"] == "function");
    let name =
        name.filter(|it| (1..=NAME_BYTES_MAX).contains(&it.len()) && it.chars().all(is_plain));
    let name =
        name.ok_or("it must be a `function`, named by up to 64 of a-z, A-Z, 0-9, _, - and .")?;
    Tool::new(name, &tool["function"]["parameters"], tool["function"]["strict"] == true)
}

fn schema(format: Option<Value>) -> Result<Option<Value>, &'static str> {
    let Some(format) = format else { return Ok(None) };
    match (format["type"].as_str(), &format["json_schema"]["schema"]) {
        (Some("text"), _) => Ok(None),
        (Some("json_object"), _) => Ok(Some(json!({ "type": "object" }))),
        (Some("json_schema"), schema @ Value::Object(_)) => Ok(Some(schema.clone())),
        _ => Err("its `type` must be `text`, `json_object`, or `json_schema` with a `schema`"),
    }
}
