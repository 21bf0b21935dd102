//! From the body of a chat or a completion to what is asked.

use hearthmesh_host::http::Problem;
use serde_json::Value;

use super::{Echo, Form};
use crate::{
    Endpoint, Given,
    conversation::{Choice, Conversation},
    fields::{Fields, each, refuse_unread, text_of, words_of},
    form,
    plain::Plain,
    request::{Prompts, Request},
};

const LOGPROBS_MAX: usize = 20;
/// For one prompt, and for all of a list together.
const CHOICES_MAX: usize = 16;
const ALL_CHOICES_MAX: usize = 128;
/// The fields of a message that a template gets as they are.
const TEXTS: [&str; 3] = ["name", "tool_call_id", "reasoning_content"];
/// Clients leave these on a message, and they are no part of what was said.
const REMARKS: [&str; 7] = [
    "id",
    "annotations",
    "parsed",
    "metadata",
    "cache_control",
    "provider_specific_fields",
    "phase",
];

pub fn read_chat(fields: &mut Fields) -> Result<Request, Problem> {
    let mut chat = Conversation::default();
    each("messages", &fields.need::<Vec<_>>("messages")?, |it| message(&mut chat, it))?;
    each("tools", &fields.tools()?, |tool| match text_of(tool, "type")? {
        "function" => chat.offer(tool.clone(), tool["function"]["strict"] == true),
        kind => Err(format!("a tool of type `{kind:.64}` is not supported, only `function`")),
    })?;
    let choice = Choice::of_openai(&fields.take("tool_choice")?.unwrap_or_default())?;
    chat.choose(choice, fields.take("parallel_tool_calls")?.unwrap_or(true))?;
    if let Some(format) = fields.take::<Value>("response_format")? {
        let is_read =
            |key: &str, _: &_| key == "type" || (key == "json_schema" && format["type"] == key);
        refuse_unread(&format, is_read)
            .and_then(|()| chat.set_format(&format["type"], &format["json_schema"]["schema"]))
            .map_err(|why| Problem::invalid("response_format", why))?;
    }
    chat.set_effort(&fields.take("reasoning_effort")?.unwrap_or_default())
        .map_err(|why| Problem::invalid("reasoning_effort", why))?;
    let prompts = Prompts::Chat(chat.finish(fields, "messages")?.into());
    let logprobs = chat_logprobs(fields)?;
    read_rest(Endpoint::Chat, fields, prompts, logprobs, None)
}

pub fn read_text(fields: &mut Fields) -> Result<Request, Problem> {
    let given = match fields.need("prompt")? {
        Value::Array(list) if list.first().is_some_and(|it| !it.is_number()) => list,
        prompt => vec![prompt],
    };
    let why = "it must be text, a list of token ids, or a list of such prompts";
    let prompts: Vec<Plain> =
        serde_json::from_value(given.into()).map_err(|_| Problem::invalid("prompt", why))?;
    // A count, but clients that serve both calls send what a chat takes.
    let logprobs = match fields.peek("logprobs") {
        Value::Bool(_) => chat_logprobs(fields)?,
        _ => fields.within("logprobs", 0..=LOGPROBS_MAX)?,
    };
    let echoes = fields.take("echo")?.unwrap_or(false);
    let is_all = echoes && fields.peek("max_tokens") == 0;
    if is_all {
        fields.take::<Value>("max_tokens")?;
    }
    let (count, echo) = (prompts.len(), echoes.then(|| Echo { prompts: prompts.clone(), is_all }));
    let mut request = read_rest(Endpoint::Text, fields, Prompts::Plain(prompts), logprobs, echo)?;
    if count * request.settings.choices > ALL_CHOICES_MAX {
        let why = format_args!("give at most {ALL_CHOICES_MAX} prompts, each counted `n` times");
        return Err(Problem::invalid("prompt", why));
    }
    if request.answer.is_some() && (count > 1 || echoes) {
        return Err(Problem::invalid("answer", "it goes with one `prompt`, and with no `echo`"));
    }
    if is_all {
        request.max_tokens = Some(1);
    }
    if echoes && logprobs.is_some() {
        // A check of coarse hops bounds the distributions of an answer's tokens, and not of its prompt's.
        if request.manner.assurance.exact.replace(true) == Some(false) {
            let why = "with `logprobs` it is served in `exact`, so `exact` cannot be false";
            return Err(Problem::invalid("echo", why));
        }
        request.settings.scores_prompt = true;
    }
    Ok(request)
}

/// What the two calls have in common.
fn read_rest(
    endpoint: Endpoint,
    fields: &mut Fields,
    prompts: Prompts,
    logprobs: Option<usize>,
    echo: Option<Echo>,
) -> Result<Request, Problem> {
    let form = Form {
        endpoint,
        usage: fields.take("stream_options")?.unwrap_or_default(),
        logprobs: logprobs.is_some(),
        token_ids: fields.take("return_token_ids")?.unwrap_or(false),
        echo,
    };
    let mut request = Request::new(endpoint, fields, prompts, form::Form::Completions(form))?;
    request.wishes.logprobs = logprobs;
    request.settings.stops = fields.stops("stop")?;
    request.settings.choices = fields.within("n", 1..=CHOICES_MAX)?.unwrap_or(1);
    let max_tokens = fields.max_tokens("max_tokens")?;
    request.max_tokens = fields.max_tokens("max_completion_tokens")?.or(max_tokens);
    if let Some(mut given) = fields.take::<Given>("answer")? {
        given.exact = request.manner.assurance.is_exact().then_some(true).or(given.exact);
        request.settings.choices = 1;
        request.max_tokens = Some(given.token_ids.len().max(request.settings.min_tokens));
        request.answer = Some(given);
    }
    Ok(request)
}

fn chat_logprobs(fields: &mut Fields) -> Result<Option<usize>, Problem> {
    let likeliest = fields.within("top_logprobs", 0..=LOGPROBS_MAX)?.unwrap_or(0);
    match fields.take("logprobs")?.unwrap_or(false) {
        false if likeliest > 0 => Err(Problem::invalid("top_logprobs", "it needs `logprobs`")),
        wanted => Ok(wanted.then_some(likeliest)),
    }
}

fn message(chat: &mut Conversation, given: &Value) -> Result<(), String> {
    let role = given["role"].as_str().unwrap_or_default();
    refuse_unread(given, |key, value| match key {
        "role" | "content" => true,
        "tool_calls" => value.is_array() && role == "assistant",
        "reasoning" => value.is_string(),
        _ => REMARKS.contains(&key) || (TEXTS.contains(&key) && value.is_string()),
    })?;
    let content = match &given["content"] {
        Value::Null if role == "assistant" => String::new(),
        content => words_of(content, &["text"])?,
    };
    let message = chat.say(role, &content)?;
    // vLLM's and Ollama's name for it.
    if given["reasoning"].is_string() {
        message["reasoning_content"] = given["reasoning"].clone();
    }
    for key in TEXTS.into_iter().filter(|key| given[key].is_string()) {
        message[key] = given[key].clone();
    }
    for call in given["tool_calls"].as_array().into_iter().flatten() {
        let (id, function) = (&call["id"], &call["function"]);
        let why =
            "each of its `tool_calls` needs a `function`, with `name` and `arguments` as text";
        let (name, text) =
            function["name"].as_str().zip(function["arguments"].as_str()).ok_or(why)?;
        if !id.is_string() && !id.is_null() {
            return Err("the `id` of a call must be text".into());
        }
        let arguments = chat.read_arguments(text)?;
        chat.add_call(id.as_str(), name, arguments);
    }
    Ok(())
}
