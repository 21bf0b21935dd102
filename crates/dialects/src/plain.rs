//! The prompts of `/v1/completions`.

use serde::Deserialize;

/// A prompt that goes through no template.
#[derive(Clone, Debug, Deserialize)]
#[serde(untagged)]
pub(crate) enum Plain {
    Text(String),
    Tokens(Vec<u32>),
}
