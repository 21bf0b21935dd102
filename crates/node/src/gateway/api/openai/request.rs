//! From a request's body to what is asked. No I/O.

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, RandomState},
    sync::LazyLock,
    time::UNIX_EPOCH,
};

use hearthmesh_model::text::{Allowed, Sampling, Text};
use serde::Deserialize;
use serde_json::{Value, value::RawValue};

use super::{chat::Chat, fields::Fields};
use crate::{
    gateway::{
        language::{Given, Settings},
        literals,
    },
    http::Problem,
};

/// Secret, since an application may make a `prompt_cache_key` of what its own users choose.
static CACHE_KEYS: LazyLock<RandomState> = LazyLock::new(RandomState::new);

const STOPS_MAX: usize = 16;
const STOP_BYTES_MAX: usize = 256;
const LOGPROBS_MAX: usize = 20;
const BIASES_MAX: usize = 1024;
/// A seed of ours is told to the user, and JavaScript would round a larger one.
const SEEDS: u64 = 1 << 53;
const CHOICES_MAX: usize = 16;
/// OpenAI's default for `/v1/completions`.
const TEXT_TOKENS_DEFAULT: usize = 16;
/// Not the whole context, since room in the volunteers' caches is set aside for all of it.
const CHAT_TOKENS_DEFAULT: usize = 8_192;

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
    /// An earlier answer to it, if that is to be compared with the reference.
    pub answer: Option<Given>,
    prompt: Prompt,
    /// When its prompt is written. A comparison may not say.
    time_s: Option<u64>,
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
    /// Seconds since 1970. A template that writes the date is given this.
    pub(super) created: u64,
    /// A hash of its `prompt_cache_key`.
    pub(super) cache_key: u64,
}

/// A request's `hearthmesh` object.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Assurance {
    // Leaves no noise bound, inside which an attack swayed 10 answers of 11. Off without `check`,
    // since it is slower on coarse volunteers and its tokens count twice. Turn it on when a close
    // choice matters. See journal/bug-14-checked-answers-could-be-swayed.md.
    exact: Option<bool>,
    /// The end of the response waits for a full check.
    // Has the whole answer recomputed, where audits take a sample; no figure was measured for that
    // gain. Off, since trusted machines then do all the volunteers' work again. Turn it on for an
    // answer that has to be right. See journal/full-checks.md.
    pub check: bool,
}

impl Assurance {
    /// Whether every hop is to be in class `exact`. A check of any other lets close choices be swayed.
    pub fn is_exact(self) -> bool {
        self.exact.unwrap_or(self.check)
    }
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
pub(super) struct StreamOptions {
    pub include_usage: Option<bool>,
    /// vLLM's: every chunk has the usage so far.
    pub continuous_usage_stats: Option<bool>,
}

#[derive(Debug)]
enum Prompt {
    Chat(Chat),
    Text(String),
    Tokens(Vec<u32>),
}

impl Request {
    /// Reads a body.
    pub fn decode(endpoint: Endpoint, body: &[u8]) -> Result<Self, Problem> {
        let malformed = |why: serde_json::Error| {
            Problem::bad_request(format!("the body is not a JSON object: {:.200}", why.to_string()))
        };
        literals::check_keys(body).map_err(Problem::bad_request)?;
        let mut fields = Fields(serde_json::from_slice(body).map_err(malformed)?);
        let ((prompt, allowed), logprobs) = match endpoint {
            Endpoint::Chat => {
                let written: BTreeMap<String, &RawValue> =
                    serde_json::from_slice(body).map_err(malformed)?;
                // The model is shown these.
                for (name, code) in
                    [("tools", "invalid_schema"), ("chat_template_kwargs", "invalid_value")]
                {
                    let Some(json) = written.get(name) else { continue };
                    let json = literals::keep_integers(json.get());
                    let json = json.map_err(|why| Problem::invalid(name, why).of(name, code))?;
                    fields.0[name] = serde_json::from_str(&json).map_err(malformed)?;
                }
                let (chat, allowed) = Chat::read(&mut fields)?;
                ((Prompt::Chat(chat), allowed), fields.chat_logprobs()?)
            }
            Endpoint::Text => ((fields.prompt()?, Allowed::default()), fields.text_logprobs()?),
        };
        let seed = fields.within("seed", i128::from(i64::MIN)..=u64::MAX.into())?;
        let sampling = Sampling {
            temperature: fields.within("temperature", 0.0..=2.0)?.unwrap_or(1.0),
            top_p: fields.within("top_p", 0.0..=1.0)?.unwrap_or(1.0),
            top_k: fields.within("top_k", -1..=i32::MAX)?.map_or(0, |it| it.max(0) as usize),
            min_p: fields.within("min_p", 0.0..=1.0)?.unwrap_or(0.0),
            frequency_penalty: fields.within("frequency_penalty", -2.0..=2.0)?.unwrap_or(0.0),
            presence_penalty: fields.within("presence_penalty", -2.0..=2.0)?.unwrap_or(0.0),
            repetition_penalty: fields.within("repetition_penalty", 0.01..=2.0)?.unwrap_or(1.0),
            repetition_window: None,
            seed: seed.map_or_else(|| rand::random_range(0..SEEDS), |seed| seed as u64),
            logprobs,
        };
        let any_count = || 1..=u32::MAX as usize;
        let max_tokens = fields.within("max_tokens", any_count())?;
        let created = now_s();
        let mut request = Self {
            time_s: Some(created),
            answer: fields.take("answer")?,
            model: fields.take("model")?,
            form: Form {
                endpoint,
                stream: fields.take("stream")?.unwrap_or(false),
                usage: fields.take("stream_options")?.unwrap_or_default(),
                logprobs: logprobs.is_some(),
                token_ids: fields.take("return_token_ids")?.unwrap_or(false),
                assurance: fields.take("hearthmesh")?.unwrap_or_default(),
                created,
                cache_key: CACHE_KEYS.hash_one(fields.take::<String>("prompt_cache_key")?),
            },
            prompt,
            settings: Settings {
                prompt: Default::default(),
                sampling,
                max_tokens: 0,
                min_tokens: fields.take("min_tokens")?.unwrap_or(0),
                ignore_eos: fields.take("ignore_eos")?.unwrap_or(false),
                stops: fields.stops()?,
                biases: fields.biases()?,
                choices: fields.within("n", 1..=CHOICES_MAX)?.unwrap_or(1),
                allowed,
            },
            max_tokens: fields.within("max_completion_tokens", any_count())?.or(max_tokens),
        };
        if let Some(given) = &mut request.answer {
            given.can_replay = seed.is_some() || sampling.temperature == 0.0;
            given.exact = request.form.assurance.is_exact().then_some(true).or(given.exact);
            let count = given.token_ids.len();
            if count == 0
                || given.logprobs.as_ref().map_or(!given.can_replay, |it| it.len() != count)
            {
                let why =
                    "give its `token_ids`, with the request's `seed` or each token's `logprobs`";
                return Err(Problem::invalid("answer", why));
            }
            request.time_s = given.created.map(u64::from);
            request.settings.choices = 1;
            request.max_tokens = Some(count.max(request.settings.min_tokens));
        }
        fields.finish()?;
        Ok(request)
    }

    /// The prompt's tokens and the answer's settings, for a model with this `context` length.
    pub fn fit(self, text: &Text, context: usize) -> Result<(Vec<u32>, Settings), Problem> {
        let Self { prompt, mut settings, max_tokens, form, time_s, .. } = self;
        let is_chat = form.endpoint == Endpoint::Chat;
        let param = if is_chat { "messages" } else { "prompt" };
        let tokens = match prompt {
            Prompt::Chat(chat) => {
                let prompt = chat.render(text, time_s)?;
                settings.allowed.thinking = text.thinking(&prompt);
                text.prompt(text.clip(&prompt, context))
            }
            Prompt::Text(prompt) => text.prompt(text.clip(&prompt, context)),
            Prompt::Tokens(tokens) => Ok(tokens),
        };
        let tokens = tokens.map_err(|why| Problem::invalid(param, why))?;
        let length = tokens.len();
        check_ids(text, param, tokens.iter().copied())?;
        check_ids(text, "logit_bias", settings.biases.iter().map(|it| it.0))?;
        if length == 0 {
            return Err(Problem::invalid(param, "it must have at least one token"));
        }
        let (room, wanted) = (context.saturating_sub(length), max_tokens.unwrap_or(1));
        if wanted > room {
            // LiteLLM and others know this error by its first words.
            let message = format!(
                "This model's maximum context length is {context} tokens, but you asked for at least {}: \
                 {length} in the {param} and {wanted} in the completion. Shorten one of them.",
                length + wanted
            );
            return Err(Problem::bad_request(message).of(param, "context_length_exceeded"));
        }
        let default = room.min(if is_chat { CHAT_TOKENS_DEFAULT } else { TEXT_TOKENS_DEFAULT });
        settings.max_tokens = max_tokens.unwrap_or(default);
        if settings.min_tokens > settings.max_tokens {
            let why = format_args!("it is above `max_tokens`, which is {}", settings.max_tokens);
            return Err(Problem::invalid("min_tokens", why));
        }
        let Allowed { tools, schema, must_call, .. } = &settings.allowed;
        if (schema.is_some() || !tools.is_empty())
            && (settings.min_tokens > 0 || settings.ignore_eos)
        {
            let param = if settings.ignore_eos { "ignore_eos" } else { "min_tokens" };
            return Err(Problem::invalid(param, "it cannot be used with tools or a schema"));
        }
        if schema.is_some() && !tools.is_empty() && !must_call && text.calls().is_bare() {
            let why = "this model writes calls as bare JSON, so it cannot take `tools` as well";
            return Err(Problem::invalid("response_format", why));
        }
        if is_chat && !settings.ignore_eos {
            settings.stops.extend(text.chat_stops().iter().map(|stop| stop.to_string()));
        }
        settings.prompt = tokens[..].into();
        Ok((tokens, settings))
    }
}

impl Fields {
    fn prompt(&mut self) -> Result<Prompt, Problem> {
        let is_prompt = |value: &Value| value.is_string() || value.is_array();
        let prompt = match self.need("prompt")? {
            Value::Array(mut list) if list.len() == 1 && is_prompt(&list[0]) => list.remove(0),
            Value::Array(list) if list.first().is_some_and(is_prompt) => {
                let message = "a list of prompts is not supported; send each `prompt` on its own";
                return Err(Problem::bad_request(message).of("prompt", "unsupported_value"));
            }
            prompt => prompt,
        };
        let neither = |_| Problem::invalid("prompt", "it must be text, or a list of token ids");
        match prompt {
            Value::String(text) => Ok(Prompt::Text(text)),
            ids => serde_json::from_value(ids).map(Prompt::Tokens).map_err(neither),
        }
    }

    fn biases(&mut self) -> Result<Vec<(u32, f32)>, Problem> {
        let biases: BTreeMap<u32, f32> = self.take("logit_bias")?.unwrap_or_default();
        if biases.len() > BIASES_MAX || biases.values().any(|bias| bias.abs() > 100.0) {
            let why = format_args!("give at most {BIASES_MAX}, each from -100 to 100");
            return Err(Problem::invalid("logit_bias", why));
        }
        Ok(biases.into_iter().collect())
    }

    fn chat_logprobs(&mut self) -> Result<Option<usize>, Problem> {
        let likeliest = self.within("top_logprobs", 0..=LOGPROBS_MAX)?.unwrap_or(0);
        match self.take("logprobs")?.unwrap_or(false) {
            false if likeliest > 0 => Err(Problem::invalid("top_logprobs", "it needs `logprobs`")),
            wanted => Ok(wanted.then_some(likeliest)),
        }
    }

    fn text_logprobs(&mut self) -> Result<Option<usize>, Problem> {
        // A count, but clients that serve both calls send what a chat takes.
        if self.0.get("logprobs").is_some_and(Value::is_boolean) {
            return self.chat_logprobs();
        }
        self.within("logprobs", 0..=LOGPROBS_MAX)
    }

    fn stops(&mut self) -> Result<Vec<String>, Problem> {
        let mut stops: Vec<String> = if self.0.get("stop").is_some_and(Value::is_string) {
            vec![self.need("stop")?]
        } else {
            self.take("stop")?.unwrap_or_default()
        };
        stops.retain(|stop| !stop.is_empty());
        if stops.len() > STOPS_MAX || stops.iter().any(|stop| stop.len() > STOP_BYTES_MAX) {
            let why = format_args!("give at most {STOPS_MAX}, of at most {STOP_BYTES_MAX} bytes");
            return Err(Problem::invalid("stop", why));
        }
        Ok(stops)
    }
}

/// Seconds since 1970.
pub(super) fn now_s() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// Refuses any of `ids` that is no token.
pub(super) fn check_ids(
    text: &Text,
    param: &str,
    mut ids: impl Iterator<Item = u32>,
) -> Result<(), Problem> {
    let count = text.vocabulary();
    let why = |id| format!("there is no token {id}; ids are below {count}");
    ids.find(|id| *id as usize >= count).map_or(Ok(()), |id| Err(Problem::invalid(param, why(id))))
}
