//! From the body of a chat or a completion to what is asked.

use hearthmesh_host::http::Problem;
use serde_json::{Value, json};

use super::{Echo, Form, StreamOptions};
use crate::{
    Endpoint, Given,
    conversation::{Choice, Conversation},
    fields::{Fields, each, refuse_unread, text_of},
    form,
    harmless::is_remark,
    parts::{result_of, words_of},
    plain::Plain,
    reasoning::Reasoning,
    request::{Prompts, Request},
};

const LOGPROBS_MAX: usize = 20;
/// For one prompt, and for all of a list together.
const CHOICES_MAX: usize = 16;
const ALL_CHOICES_MAX: usize = 128;
/// The fields of a message that a template gets as they are.
const TEXTS: [&str; 3] = ["name", "tool_call_id", "reasoning_content"];
/// With one of these, the answer goes on from the assistant's last message.
const PREFILLS: [&str; 2] = ["prefix", "partial"];

pub fn read_chat(fields: &mut Fields) -> Result<Request, Problem> {
    let mut chat = Conversation::default();
    let mut messages: Vec<Value> = fields.need("messages")?;
    let goes_on = goes_on(fields, &mut messages)?;
    each("messages", &messages, |it| message(&mut chat, it))?;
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
    structured_outputs(fields, &mut chat)?;
    let reasoning = Reasoning::read(fields, &mut chat)?;
    if goes_on {
        take_prefill(&mut chat)?;
    }
    let prompts = Prompts::Chat(chat.finish(fields, "messages")?.into());
    let logprobs = chat_logprobs(fields)?;
    let mut request = read_rest(Endpoint::Chat, fields, prompts, logprobs, None)?;
    request.settings.hides_thought = reasoning.is_hidden;
    Ok(request)
}

/// Whether the answer is to go on from the last of the `messages`. Unless it is asked to, the assistant has another
/// turn, as at OpenAI.
fn goes_on(fields: &mut Fields, messages: &mut [Value]) -> Result<bool, Problem> {
    let mut goes_on = fields.take("continue_final_message")?.unwrap_or(false);
    if let Some(Value::Object(last)) = messages.last_mut() {
        for key in PREFILLS {
            goes_on |= last.get(key).is_some_and(|it| *it == true) && last.remove(key).is_some();
        }
    }
    if goes_on && fields.take("add_generation_prompt")? == Some(true) {
        let why = "it cannot be true if the answer goes on from the last message";
        return Err(Problem::invalid("add_generation_prompt", why));
    }
    Ok(goes_on)
}

fn take_prefill(chat: &mut Conversation) -> Result<(), Problem> {
    let Some(last) = chat.messages.pop_if(|it| it["role"] == "assistant") else {
        let why = "an answer can go on only from a last message that is the assistant's";
        return Err(Problem::invalid("messages", why));
    };
    let why = "an answer cannot go on from a message that has `tool_calls`";
    chat.check_prefill(std::slice::from_ref(&last), why)?;
    let text = |key: &str| last[key].as_str().unwrap_or_default().to_owned();
    (chat.prefill, chat.prefills_thought) = (text("content"), text("reasoning_content"));
    if !chat.prefill.is_empty() || !chat.prefills_thought.is_empty() {
        chat.set_thinking(!chat.prefills_thought.is_empty());
    }
    Ok(())
}

/// vLLM's ways to ask for JSON.
fn structured_outputs(fields: &mut Fields, chat: &mut Conversation) -> Result<(), Problem> {
    let param = "structured_outputs";
    let mut asked = Value::Object(fields.take(param)?.unwrap_or_default());
    let refuse = |why: String| Problem::invalid(param, why);
    // The others say where a mask may put blanks, or what does the masking.
    let harmless = ["disable_any_whitespace", "disable_fallback", "whitespace_pattern"];
    refuse_unread(&asked, |key, _| {
        ["json", "json_object"].contains(&key) || harmless.contains(&key)
    })
    .map_err(|why| refuse(format!("{why}; give a schema in `json`")))?;
    let schema = match fields.take("guided_json")?.unwrap_or_else(|| asked["json"].take()) {
        Value::Null if asked["json_object"] == true => json!({ "type": "object" }),
        Value::Null => return Ok(()),
        Value::String(text) => chat.read_arguments(&text).map_err(refuse)?,
        schema => schema,
    };
    if chat.allowed.schema.is_some() {
        return Err(refuse("it cannot be used with a `response_format`".into()));
    }
    chat.set_format(&"json_schema".into(), &schema)
        .map_err(|_| refuse("its `json` must be a schema, as an object or as JSON text".into()))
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
    let mut usage: StreamOptions = fields.take("stream_options")?.unwrap_or_default();
    // OpenRouter's name for it.
    if fields.take::<Value>("usage")?.is_some_and(|it| it["include"] == true) {
        usage.include_usage = Some(true);
    }
    let form = Form {
        endpoint,
        usage,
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
        _ => is_remark(key) || (TEXTS.contains(&key) && value.is_string()),
    })?;
    let content = match &given["content"] {
        Value::Null if role == "assistant" => String::new(),
        content if role == "tool" => result_of(content, &["text"], &mut chat.left_out)?,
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
