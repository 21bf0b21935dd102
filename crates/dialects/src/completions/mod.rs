//! OpenAI's `/v1/chat/completions` and `/v1/completions`.

mod logprobs;
mod read;
mod write;

use serde::Deserialize;

pub(crate) use self::{
    read::{read_chat, read_text},
    write::Chunks,
};
use super::{Endpoint, plain::Plain};

/// How an answer is to be written.
#[derive(Debug)]
pub struct Form {
    endpoint: Endpoint,
    usage: StreamOptions,
    logprobs: bool,
    token_ids: bool,
    pub(crate) echo: Option<Echo>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
struct StreamOptions {
    include_usage: Option<bool>,
    /// vLLM's: every chunk has the usage so far.
    continuous_usage_stats: Option<bool>,
}

/// Each choice begins with its prompt.
#[derive(Debug)]
pub(crate) struct Echo {
    prompts: Vec<Plain>,
    /// And ends with it. A session always gives a token, which is then left out.
    is_all: bool,
}
