//! From a request's body to what is asked. No I/O.
//!
//! Invariant: no parameter that would change the answer is ignored. One that is not supported is
//! refused, unless it is null or has the value that does nothing.

use std::ops::RangeInclusive;

use hearthmesh_model::text::{Message, Sampling, Text};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Map, Value};

pub use super::refusal::Refusal;
use crate::{gateway::language::Settings, http::Problem};

const STOPS_MAX: usize = 16;
const STOP_BYTES_MAX: usize = 256;
const LOGPROBS_MAX: usize = 20;
/// OpenAI's default for `/v1/completions`. A chat may fill the context.
const TEXT_TOKENS_DEFAULT: usize = 16;

/// These say something about a request, and nothing about its answer.
const IGNORED: [&str; 8] = [
    "user",
    "metadata",
    "store",
    "service_tier",
    "safety_identifier",
    "prompt_cache_key",
    "parallel_tool_calls",
    "request_id",
];

/// Parameters of OpenAI and vLLM that are not supported, with the values that do nothing.
const NEUTRAL: [(&str, &str); 22] = [
    ("n", "[1]"),
    ("best_of", "[1]"),
    ("echo", "[false]"),
    ("suffix", r#"[""]"#),
    ("frequency_penalty", "[0]"),
    ("presence_penalty", "[0]"),
    ("repetition_penalty", "[1]"),
    ("top_k", "[0, -1]"),
    ("min_p", "[0]"),
    ("logit_bias", "[{}]"),
    ("tools", "[[]]"),
    ("functions", "[[]]"),
    ("tool_choice", r#"["none", "auto"]"#),
    ("function_call", r#"["none", "auto"]"#),
    ("response_format", r#"[{"type": "text"}]"#),
    ("modalities", r#"[["text"]]"#),
    ("reasoning_effort", r#"["none"]"#),
    ("stop_token_ids", "[[]]"),
    ("skip_special_tokens", "[true]"),
    ("include_stop_str_in_output", "[false]"),
    ("add_generation_prompt", "[true]"),
    ("chat_template_kwargs", "[{}]"),
];

/// Which of the two calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    /// `/v1/chat/completions`.
    Chat,
    /// `/v1/completions`.
    Text,
}

/// A request that is well formed, though perhaps not for this model.
#[derive(Debug)]
pub struct Request {
    /// The model that it names.
    pub model: Option<String>,
    /// How the answer is to be written.
    pub form: Form,
    prompt: Prompt,
    /// With `max_tokens` yet to be fitted to the context.
    settings: Settings,
    max_tokens: Option<usize>,
}

/// How an answer is to be written.
#[derive(Clone, Copy, Debug)]
pub struct Form {
    pub(super) endpoint: Endpoint,
    pub(super) stream: bool,
    pub(super) usage: StreamOptions,
    pub(super) logprobs: bool,
    pub(super) token_ids: bool,
    pub(super) assurance: Assurance,
}

/// A request's `hearthmesh` object.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Assurance {
    /// Every hop is to be in class `exact`.
    pub exact: bool,
    /// The end of the response waits for a full check.
    pub check: bool,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub(super) struct StreamOptions {
    pub include_usage: Option<bool>,
    /// vLLM's: every chunk has the usage so far.
    pub continuous_usage_stats: Option<bool>,
}

#[derive(Debug)]
enum Prompt {
    Messages(Vec<Message>),
    Text(String),
    Tokens(Vec<u32>),
}

/// The parameters that are yet to be read.
struct Fields(Map<String, Value>);

impl Request {
    /// Reads a body.
    pub fn decode(endpoint: Endpoint, body: &[u8]) -> Result<Self, Refusal> {
        let malformed =
            |why| Problem::bad_request(format!("the body is not a JSON object: {why:.200}"));
        let fields = serde_json::from_slice(body).map_err(|why| malformed(why.to_string()))?;
        let mut fields = Fields(fields);
        let (prompt, logprobs) = match endpoint {
            Endpoint::Chat => (fields.messages()?, fields.chat_logprobs()?),
            Endpoint::Text => (fields.prompt()?, fields.text_logprobs()?),
        };
        let seed = fields.within("seed", i128::from(i64::MIN)..=u64::MAX.into())?;
        let sampling = Sampling {
            temperature: fields.within("temperature", 0.0..=2.0)?.unwrap_or(1.0),
            top_p: fields.within("top_p", 0.0..=1.0)?.unwrap_or(1.0),
            seed: seed.map_or_else(rand::random, |seed| seed as u64),
            logprobs,
        };
        let any_count = || 1..=u32::MAX as usize;
        let max_tokens = fields.within("max_tokens", any_count())?;
        let request = Self {
            model: fields.take("model")?,
            form: Form {
                endpoint,
                stream: fields.take("stream")?.unwrap_or(false),
                usage: fields.take("stream_options")?.unwrap_or_default(),
                logprobs: logprobs.is_some(),
                token_ids: fields.take("return_token_ids")?.unwrap_or(false),
                assurance: fields.take("hearthmesh")?.unwrap_or_default(),
            },
            prompt,
            settings: Settings {
                sampling,
                max_tokens: 0,
                min_tokens: fields.take("min_tokens")?.unwrap_or(0),
                ignore_eos: fields.take("ignore_eos")?.unwrap_or(false),
                stops: fields.stops()?,
            },
            max_tokens: fields.within("max_completion_tokens", any_count())?.or(max_tokens),
        };
        fields.0.iter().try_for_each(|(name, value)| check_neutral(name, value))?;
        Ok(request)
    }

    /// The prompt's tokens and the answer's settings, for a model with this `context` length.
    pub fn fit(self, text: &Text, context: usize) -> Result<(Vec<u32>, Settings), Refusal> {
        let Self { prompt, mut settings, max_tokens, form, .. } = self;
        let is_chat = form.endpoint == Endpoint::Chat;
        let param = if is_chat { "messages" } else { "prompt" };
        let tokens = match prompt {
            Prompt::Messages(messages) => text.chat(&messages),
            Prompt::Text(prompt) => text.prompt(&prompt),
            Prompt::Tokens(tokens) => Ok(tokens),
        };
        let tokens = tokens.map_err(|why| Refusal::invalid(param, why))?;
        let (length, vocabulary) = (tokens.len(), text.vocabulary());
        if let Some(token) = tokens.iter().find(|token| **token as usize >= vocabulary) {
            let why = format_args!("there is no token {token}; ids are below {vocabulary}");
            return Err(Refusal::invalid(param, why));
        }
        if length == 0 {
            return Err(Refusal::invalid(param, "it must have at least one token"));
        }
        let (room, wanted) = (context.saturating_sub(length), max_tokens.unwrap_or(1));
        if wanted > room {
            // LiteLLM and others know this error by its first words.
            let message = format!(
                "This model's maximum context length is {context} tokens, but you asked for {}: \
                 {length} in the {param} and {wanted} in the completion. Shorten one of them.",
                length + wanted
            );
            return Err(Refusal::of(param, "context_length_exceeded", message));
        }
        let default = if is_chat { room } else { room.min(TEXT_TOKENS_DEFAULT) };
        settings.max_tokens = max_tokens.unwrap_or(default);
        if is_chat && !settings.ignore_eos {
            settings.stops.extend(text.chat_stops().iter().map(|stop| stop.to_string()));
        }
        Ok((tokens, settings))
    }
}

impl Fields {
    fn take<T: DeserializeOwned>(&mut self, name: &str) -> Result<Option<T>, Refusal> {
        let value = self.0.remove(name).unwrap_or_default();
        serde_json::from_value(value).map_err(|why| Refusal::invalid(name, why))
    }

    fn need<T: DeserializeOwned>(&mut self, name: &str) -> Result<T, Refusal> {
        let missing =
            || Refusal::of(name, "missing_required_parameter", format!("`{name}` is required"));
        self.take(name)?.ok_or_else(missing)
    }

    fn within<T>(&mut self, name: &str, range: RangeInclusive<T>) -> Result<Option<T>, Refusal>
    where
        T: DeserializeOwned + PartialOrd + std::fmt::Display,
    {
        let (value, (low, high)) = (self.take(name)?, (range.start(), range.end()));
        if value.as_ref().is_some_and(|value| !range.contains(value)) {
            return Err(Refusal::invalid(name, format_args!("it must be from {low} to {high}")));
        }
        Ok(value)
    }

    fn prompt(&mut self) -> Result<Prompt, Refusal> {
        let is_prompt = |value: &Value| value.is_string() || value.is_array();
        let prompt = match self.need("prompt")? {
            Value::Array(mut list) if list.len() == 1 && is_prompt(&list[0]) => list.remove(0),
            Value::Array(list) if list.first().is_some_and(is_prompt) => {
                let message = "a list of prompts is not supported; send each `prompt` on its own";
                return Err(Refusal::of("prompt", "unsupported_value", message));
            }
            prompt => prompt,
        };
        let neither = |_| Refusal::invalid("prompt", "it must be text, or a list of token ids");
        match prompt {
            Value::String(text) => Ok(Prompt::Text(text)),
            ids => serde_json::from_value(ids).map(Prompt::Tokens).map_err(neither),
        }
    }

    fn messages(&mut self) -> Result<Prompt, Refusal> {
        let messages: Vec<Value> = self.need("messages")?;
        if messages.is_empty() {
            return Err(Refusal::invalid("messages", "it must have at least one message"));
        }
        let messages = messages.iter().enumerate().map(|(index, value)| {
            message(value).map_err(|why| Refusal::invalid(&format!("messages[{index}]"), why))
        });
        messages.collect::<Result<_, _>>().map(Prompt::Messages)
    }

    fn chat_logprobs(&mut self) -> Result<Option<usize>, Refusal> {
        let likeliest = self.within("top_logprobs", 0..=LOGPROBS_MAX)?.unwrap_or(0);
        match self.take("logprobs")?.unwrap_or(false) {
            false if likeliest > 0 => Err(Refusal::invalid("top_logprobs", "it needs `logprobs`")),
            wanted => Ok(wanted.then_some(likeliest)),
        }
    }

    fn text_logprobs(&mut self) -> Result<Option<usize>, Refusal> {
        // A count, but clients that serve both calls send what a chat takes.
        if self.0.get("logprobs").is_some_and(Value::is_boolean) {
            return self.chat_logprobs();
        }
        self.within("logprobs", 0..=LOGPROBS_MAX)
    }

    fn stops(&mut self) -> Result<Vec<String>, Refusal> {
        let mut stops: Vec<String> = if self.0.get("stop").is_some_and(Value::is_string) {
            vec![self.need("stop")?]
        } else {
            self.take("stop")?.unwrap_or_default()
        };
        stops.retain(|stop| !stop.is_empty());
        if stops.len() > STOPS_MAX || stops.iter().any(|stop| stop.len() > STOP_BYTES_MAX) {
            let why = format_args!("give at most {STOPS_MAX}, of at most {STOP_BYTES_MAX} bytes");
            return Err(Refusal::invalid("stop", why));
        }
        Ok(stops)
    }
}

fn message(message: &Value) -> Result<Message, &'static str> {
    let role = match message.get("role").and_then(Value::as_str) {
        Some("system" | "developer") => "system",
        Some("user") => "user",
        Some("assistant") => "assistant",
        _ => return Err("the supported roles are system, developer, user and assistant"),
    };
    if message["tool_calls"].get(0).is_some() {
        return Err("tool calls are not supported");
    }
    let content = match &message["content"] {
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
    Ok(Message { role, content })
}

fn check_neutral(name: &str, value: &Value) -> Result<(), Refusal> {
    let known = NEUTRAL.iter().find(|(known, _)| *known == name);
    let neutral: Vec<Value> =
        known.map_or(Vec::new(), |(_, values)| serde_json::from_str(values).expect("valid JSON"));
    let equals = |it: &Value| it == value || it.as_f64().is_some_and(|n| value.as_f64() == Some(n));
    if value.is_null() || IGNORED.contains(&name) || neutral.iter().any(equals) {
        return Ok(());
    }
    let advice = neutral.first().map_or(String::new(), |it| format!(", or set it to {it}"));
    let message = format!("the parameter `{name:.64}` is not supported; leave it out{advice}");
    Err(Refusal::of(name, "unsupported_parameter", message))
}
