//! What a request asks, whichever API it came by, and how that is fitted to the model.

use std::{collections::BTreeMap, time::UNIX_EPOCH};

use hearthmesh_host::http::Problem;
use hearthmesh_text::{Allowed, Text, Thinking};
use serde::Deserialize;
use serde_json::json;

use super::{
    Endpoint, conversation::Conversation, fields::Fields, form::Form, plain::Plain, shown_schema,
    signs::History, wishes::Wishes,
};
use crate::{Given, Name, Settings, common_start, reach::digest};

const STOPS_MAX: usize = 16;
const STOP_BYTES_MAX: usize = 256;
const STOP_TOKENS_MAX: usize = 64;
const BIASES_MAX: usize = 1024;
/// OpenAI's default for `/v1/completions`.
const TEXT_TOKENS_DEFAULT: usize = 16;
/// Not the whole context, since room in the volunteers' caches is set aside for all of it.
const CHAT_TOKENS_DEFAULT: usize = 8_192;
/// Clients count a prompt to learn by how much it is too long, so one of twice so many is counted.
pub(crate) const COUNTED_TOKENS_MIN: usize = 1 << 17;

/// The key of the caches of requests that name no user and no key.
const NOBODY: u128 = 0;
/// That of all requests with a token for one person.
pub const ONE_PERSON: u128 = 1;

/// A request that is well formed, though perhaps not for this model.
#[derive(Debug)]
pub struct Request {
    pub(crate) endpoint: Endpoint,
    /// The model that it names, without the endings of a [`Name`].
    pub model: Option<String>,
    pub(crate) prompts: Prompts,
    /// With the prompt, the sampling, what is allowed and `max_tokens` yet to be filled in.
    pub(crate) settings: Settings,
    /// The context's end cuts it short.
    pub(crate) max_tokens: Option<usize>,
    pub(crate) wishes: Wishes,
    /// An earlier answer to it, if that is to be compared with the reference.
    pub answer: Option<Given>,
    /// How it is to be served.
    pub manner: Manner,
    pub(crate) form: Form,
}

/// How a request is to be served.
#[derive(Clone, Copy, Debug)]
pub struct Manner {
    /// Its user reads the tokens as they come.
    pub streams: bool,
    /// How sure its user wants to be.
    pub assurance: Assurance,
    /// Nothing of it may reach a volunteer.
    pub is_private: bool,
    /// Seconds since 1970. A template that writes the date is given this.
    pub created: u64,
    /// A hash of its `prompt_cache_key`, or else of whom an application says that it asks for. Without either,
    /// a key that all such requests share.
    pub cache_key: u128,
    pub(crate) has_cache_key: bool,
    /// A hash of its `cache_salt`, which parts caches whatever their key was to be.
    salt: Option<u128>,
    /// How many parts of its tools' results the model cannot read, and is shown a note for.
    pub left_out: usize,
    /// The [digest](crate::exchange::request_digest) of all that it asks.
    pub digest: [u8; 32],
    /// Some part of it has a `cache_control`.
    pub asks_to_cache: bool,
    /// Its system prompt and its tools, if it has either of the above. Known once it is fitted.
    pub declared: Option<Declared>,
}

/// A request's word that others of its user will begin as it does.
#[derive(Clone, Copy, Debug)]
pub struct Declared {
    /// For so many tokens.
    pub tokens: usize,
    /// They are to be made ready now, and not only once a second conversation has begun with them.
    pub is_urgent: bool,
}

/// A request's `hearthmesh` object.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Assurance {
    /// Every hop is to be in class `exact`.
    // Leaves no noise bound, inside which an attack swayed 10 answers of 11. Off without `check`,
    // since it is slower on coarse volunteers and its tokens count twice. Turn it on when a close
    // choice matters. See journal/bugs/bug-14-checked-answers-could-be-swayed.md.
    pub exact: Option<bool>,
    /// The end of the response waits for a full check.
    // Has the whole answer recomputed, where audits take a sample; no figure was measured for that
    // gain. Off, since trusted machines then do all the volunteers' work again. Turn it on for an
    // answer that has to be right. See journal/full-checks.md.
    pub check: bool,
    /// A mask may choose values.
    // Gives JSON that fits from any model. Off, since it changes values without a word: 23 answers of 264.
    // Turn it on where any answer that fits is better than an error. See journal/schemas-and-values.md.
    pub coerce: bool,
    /// Nothing is handed over until all of it has passed that check.
    #[serde(skip)]
    pub must_pass: bool,
}

impl Assurance {
    /// Takes only an answer that has passed a full check.
    pub fn insist(&mut self) {
        (self.check, self.must_pass) = (true, true);
    }

    /// Whether every hop is to be in class `exact`. A check of any other lets close choices be swayed.
    pub fn is_exact(self) -> bool {
        self.exact.unwrap_or(self.check)
    }
}

#[derive(Debug)]
pub(crate) enum Prompts {
    Chat(Box<Conversation>),
    /// At least one.
    Plain(Vec<Plain>),
}

/// A request that this model can answer.
pub struct Fitted {
    /// One for each of its prompts, and at least one.
    pub settings: Vec<Settings>,
    /// As in its [`Request`].
    pub answer: Option<Given>,
    /// As in its [`Request`].
    pub manner: Manner,
    /// Gives its answer's writer.
    pub form: Form,
    /// If it names nobody.
    pub history: Option<History>,
}

impl Request {
    /// Reads the parameters that all APIs have in common.
    pub(crate) fn new(
        endpoint: Endpoint,
        fields: &mut Fields,
        prompts: Prompts,
        form: Form,
    ) -> Result<Self, Problem> {
        let settings = Settings {
            min_tokens: fields.take("min_tokens")?.unwrap_or(0),
            ignore_eos: fields.take("ignore_eos")?.unwrap_or(false),
            biases: fields.biases()?,
            stop_tokens: fields.stop_tokens()?,
            choices: 1,
            ..Settings::default()
        };
        let given_key = fields.take::<String>("prompt_cache_key")?.filter(|it| !it.is_empty());
        let end_user = fields.end_user();
        let salt = fields.take::<String>("cache_salt")?.filter(|it| !it.is_empty());
        let mut manner = Manner {
            streams: fields.take("stream")?.unwrap_or(false),
            assurance: fields.take("hearthmesh")?.unwrap_or_default(),
            is_private: false,
            created: now_s(),
            has_cache_key: given_key.is_some(),
            cache_key: given_key.or(end_user).map_or(NOBODY, |it| digest(it.as_bytes())),
            salt: salt.map(|it| digest(it.as_bytes())),
            left_out: if let Prompts::Chat(chat) = &prompts { chat.left_out } else { 0 },
            digest: [0; 32],
            asks_to_cache: false,
            declared: None,
        };
        let asked = fields.take::<String>("model")?;
        let name = asked.as_deref().map(Name::of);
        if name.is_some_and(|it| it.is_checked) {
            manner.assurance.insist();
        }
        manner.is_private = name.is_some_and(|it| it.is_private);
        Ok(Self {
            endpoint,
            model: name.map(|it| it.model.into()),
            prompts,
            settings,
            max_tokens: None,
            wishes: Wishes::read(fields)?,
            answer: None,
            manner,
            form,
        })
    }

    /// How many tokens its prompt has, whether or not they fit in the `context`.
    pub fn count(self, text: &Text, context: usize) -> Result<usize, Problem> {
        self.tokens(text, context).map(|it| it.len())
    }

    /// Those tokens.
    pub(crate) fn tokens(mut self, text: &Text, context: usize) -> Result<Vec<u32>, Problem> {
        let limit = context.max(COUNTED_TOKENS_MIN);
        if let Prompts::Chat(chat) = &mut self.prompts {
            shown_schema::show(chat);
        }
        let is_chat = matches!(self.prompts, Prompts::Chat(_));
        let (prompts, _) = self.prompts.render(text, Some(self.manner.created), self.endpoint)?;
        let tokens = tokenize(text, (prompts, is_chat), self.endpoint, limit)?.concat();
        match tokens.len() {
            count if count > 2 * limit => Err(too_long(self.endpoint, context, count, 0)),
            _ => Ok(tokens),
        }
    }

    /// Fits it to a model with this `context` length.
    pub fn fit(self, text: &Text, context: usize) -> Result<Fitted, Problem> {
        let Self {
            endpoint,
            mut prompts,
            mut settings,
            max_tokens,
            mut answer,
            mut manner,
            form,
            mut wishes,
            ..
        } = self;
        let is_chat = endpoint != Endpoint::Text;
        if let Some(salt) = manner.salt {
            manner.cache_key =
                digest([manner.cache_key, salt].map(u128::to_le_bytes).as_flattened());
        }
        if let Some(given) = &mut answer {
            given.choice = wishes.keep_seed_of(given.choice)?;
        }
        settings.sampling = wishes.over(text.sampling());
        if let Some(given) = &mut answer {
            given.can_replay = wishes.has_seed() || settings.sampling.temperature == 0.0;
            let count = given.token_ids.len();
            if count == 0
                || given.logprobs.as_ref().map_or(!given.can_replay, |it| it.len() != count)
            {
                let why =
                    "give its `token_ids`, with the request's `seed` or each token's `logprobs`";
                return Err(Problem::invalid("answer", why));
            }
        }
        if let Prompts::Chat(chat) = &mut prompts {
            shown_schema::show(chat);
            settings.allowed = std::mem::take(&mut chat.allowed);
        }
        let given = answer.as_ref().map_or(&[][..], |it| &it.token_ids);
        let time_s = answer.as_ref().map_or(Some(manner.created), |it| it.created.map(u64::from));
        let mut history = (manner.cache_key == NOBODY).then(|| match &prompts {
            Prompts::Chat(chat) => History::of(chat),
            Prompts::Plain(_) => History::Raw,
        });
        let declares = manner.asks_to_cache || manner.has_cache_key;
        let opening = match &prompts {
            Prompts::Chat(chat) if declares || history.is_some() => chat.opening(),
            _ => None,
        };
        let (prompts, thinking) = prompts.render(text, time_s, endpoint)?;
        settings.allowed.thinking = thinking;
        settings.seeds = wishes.seeds(prompts.len(), settings.choices)?;
        let prompts = tokenize(text, (prompts, is_chat), endpoint, context)?;
        let opening = opening.and_then(|opening| {
            let (opening, _) = Prompts::Chat(opening.into()).render(text, time_s, endpoint).ok()?;
            Some(common_start(
                &prompts[0],
                &tokenize(text, (opening, true), endpoint, context).ok()?[0],
            ))
        });
        let is_urgent = manner.asks_to_cache;
        manner.declared = opening.filter(|_| declares).map(|tokens| Declared { tokens, is_urgent });
        history.iter_mut().for_each(|it| it.set_opening(opening.unwrap_or(0)));
        check_ids(text, "logit_bias", settings.biases.iter().map(|it| it.0))?;
        check_ids(text, "stop_token_ids", settings.stop_tokens.iter().copied())?;
        if !settings.ignore_eos {
            settings.stop_tokens.retain(|it| !text.ends().contains(it));
        }
        check_ids(text, "answer", given.iter().copied())?;
        if is_chat && !settings.ignore_eos {
            settings.stops.extend(text.chat_stops().iter().map(|stop| stop.to_string()));
        }
        let default = if is_chat { CHAT_TOKENS_DEFAULT } else { TEXT_TOKENS_DEFAULT };
        let fit = |prompt: Vec<u32>| {
            let (room, least) = (context.saturating_sub(prompt.len()), given.len().max(1));
            if least > room {
                return Err(too_long(endpoint, context, prompt.len(), least));
            }
            let mut settings = settings.clone();
            settings.max_tokens = max_tokens.unwrap_or(default).min(room);
            settings.prompt = prompt.into();
            check_settings(text, &settings).map(|()| settings)
        };
        let settings = prompts.into_iter().map(fit).collect::<Result<_, _>>()?;
        Ok(Fitted { settings, answer, manner, form, history })
    }
}

impl Prompts {
    fn render(
        self,
        text: &Text,
        time_s: Option<u64>,
        endpoint: Endpoint,
    ) -> Result<(Vec<Plain>, Thinking), Problem> {
        match self {
            Self::Chat(chat) => {
                let (prompt, thinking) = chat.render(text, time_s, endpoint)?;
                Ok((vec![Plain::Text(prompt)], thinking))
            }
            Self::Plain(prompts) => Ok((prompts, Thinking::None)),
        }
    }
}

/// Each prompt's tokens, up to the first that has more than the `limit`. If that has over twice as
/// many, only enough of them to tell so.
fn tokenize(
    text: &Text,
    (prompts, is_chat): (Vec<Plain>, bool),
    endpoint: Endpoint,
    limit: usize,
) -> Result<Vec<Vec<u32>>, Problem> {
    let param = endpoint.prompt_param();
    let mut all = Vec::new();
    for prompt in prompts {
        let tokens = match prompt {
            Plain::Text(prompt) if is_chat => text.chat_prompt(text.clip(&prompt, limit)),
            Plain::Text(prompt) => text.prompt(text.clip(&prompt, limit)),
            Plain::Tokens(tokens) => Ok(tokens),
        };
        let tokens = all.push_mut(tokens.map_err(|why| Problem::invalid(param, why))?);
        check_ids(text, param, tokens.iter().copied())?;
        if tokens.is_empty() {
            return Err(Problem::invalid(param, "it must have at least one token"));
        }
        if tokens.len() > limit {
            break;
        }
    }
    Ok(all)
}

/// Clients know this error by its first words, and then shorten their conversations.
fn too_long(endpoint: Endpoint, context: usize, prompt: usize, answer: usize) -> Problem {
    let (param, total) = (endpoint.prompt_param(), prompt + answer);
    let message = match endpoint {
        Endpoint::Messages => format!("prompt is too long: {total} tokens > {context} maximum"),
        _ => format!(
            "This model's maximum context length is {context} tokens, but you asked for at least \
             {total}: {prompt} in the {param} and {answer} in the completion. Shorten one of them."
        ),
    };
    Problem::bad_request(message).of(param, "context_length_exceeded")
}

/// Refuses settings that contradict each other.
fn check_settings(text: &Text, settings: &Settings) -> Result<(), Problem> {
    if settings.min_tokens > settings.max_tokens {
        let why = format_args!("it is above `max_tokens`, which is {}", settings.max_tokens);
        return Err(Problem::invalid("min_tokens", why));
    }
    let Allowed { tools, schema, must_call, .. } = &settings.allowed;
    if (schema.is_some() || !tools.is_empty()) && (settings.min_tokens > 0 || settings.ignore_eos) {
        let param = if settings.ignore_eos { "ignore_eos" } else { "min_tokens" };
        return Err(Problem::invalid(param, "it cannot be used with tools or a schema"));
    }
    if (schema.is_some() || !tools.is_empty()) && !settings.stop_tokens.is_empty() {
        let why = "with tools or a schema it may have only the model's own ends; use `stop`";
        return Err(Problem::invalid("stop_token_ids", why));
    }
    if schema.is_some() && !tools.is_empty() && !must_call && text.calls().is_bare() {
        let why = "this model writes calls as bare JSON, so it cannot take `tools` as well";
        return Err(Problem::invalid("response_format", why));
    }
    Ok(())
}

impl Fields<'_> {
    /// Whom an application asks for, in a form that no `prompt_cache_key` is likely to have.
    fn end_user(&self) -> Option<String> {
        let ids =
            [self.peek("safety_identifier"), self.peek("user"), &self.peek("metadata")["user_id"]];
        ids.iter().any(|it| !it.is_null() && *it != "").then(|| format!("\0{}", json!(ids)))
    }

    fn biases(&mut self) -> Result<Vec<(u32, f32)>, Problem> {
        let biases: BTreeMap<u32, f32> = self.take("logit_bias")?.unwrap_or_default();
        if biases.len() > BIASES_MAX || biases.values().any(|bias| bias.abs() > 100.0) {
            let why = format_args!("give at most {BIASES_MAX}, each from -100 to 100");
            return Err(Problem::invalid("logit_bias", why));
        }
        Ok(biases.into_iter().collect())
    }

    fn stop_tokens(&mut self) -> Result<Vec<u32>, Problem> {
        let tokens: Vec<u32> = self.take("stop_token_ids")?.unwrap_or_default();
        if tokens.len() > STOP_TOKENS_MAX {
            let why = format_args!("give at most {STOP_TOKENS_MAX}");
            return Err(Problem::invalid("stop_token_ids", why));
        }
        Ok(tokens)
    }

    /// A limit on the answer's tokens, however large. As in llama.cpp, -1 is none.
    pub(crate) fn max_tokens(&mut self, name: &str) -> Result<Option<usize>, Problem> {
        match self.take::<f64>(name)? {
            None => Ok(None),
            Some(-1.0) => Ok(Some(usize::MAX)),
            Some(count) if count >= 1.0 && count.fract() == 0.0 => Ok(Some(count as usize)),
            Some(_) => Err(Problem::invalid(name, "it must be 1 or more, or -1 for no limit")),
        }
    }

    pub(crate) fn stops(&mut self, name: &str) -> Result<Vec<String>, Problem> {
        let mut stops: Vec<String> = if self.peek(name).is_string() {
            vec![self.need(name)?]
        } else {
            self.take(name)?.unwrap_or_default()
        };
        stops.retain(|stop| !stop.is_empty());
        if stops.len() > STOPS_MAX || stops.iter().any(|stop| stop.len() > STOP_BYTES_MAX) {
            let why = format_args!("give at most {STOPS_MAX}, of at most {STOP_BYTES_MAX} bytes");
            return Err(Problem::invalid(name, why));
        }
        Ok(stops)
    }
}

/// Seconds since 1970.
pub fn now_s() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// Refuses any of `ids` that is no token.
pub(crate) fn check_ids(
    text: &Text,
    param: &str,
    mut ids: impl Iterator<Item = u32>,
) -> Result<(), Problem> {
    let count = text.vocabulary();
    let why = |id| format!("there is no token {id}; ids are below {count}");
    ids.find(|id| *id as usize >= count).map_or(Ok(()), |id| Err(Problem::invalid(param, why(id))))
}
