//! What a chat or a response says of the model's thinking, in OpenAI's, OpenRouter's or Ollama's words.

use hearthmesh_host::http::Problem;
use serde::Deserialize;
use serde_json::Value;

use super::{conversation::Conversation, fields::Fields};

/// How thinking is to be shown.
pub(crate) struct Reasoning {
    pub is_hidden: bool,
    pub summarises: bool,
}

/// A request's `reasoning`. Its other fields say how a server is to keep thinking between turns.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Asked {
    effort: Value,
    enabled: Option<bool>,
    /// A target, and no limit.
    max_tokens: Option<i64>,
    exclude: Option<bool>,
    summary: Option<String>,
}

impl Reasoning {
    /// Also tells the template of the `chat` whether the model is to think, and how hard.
    pub fn read(fields: &mut Fields, chat: &mut Conversation) -> Result<Self, Problem> {
        let asked: Asked = fields.take("reasoning")?.unwrap_or_default();
        let mut think = |param, wish: Value| match wish {
            Value::Bool(thinks) => {
                chat.set_thinking(thinks);
                Ok(())
            }
            effort => chat.set_effort(&effort).map_err(|why| Problem::invalid(param, why)),
        };
        think("think", fields.take("think")?.unwrap_or_default())?;
        think("reasoning", asked.max_tokens.map(|it| it != 0).into())?;
        think("reasoning", asked.effort)?;
        think("reasoning", asked.enabled.into())?;
        think("reasoning_effort", fields.take::<String>("reasoning_effort")?.into())?;
        let is_included = fields.take("include_reasoning")?.unwrap_or(true);
        Ok(Self {
            is_hidden: asked.exclude.unwrap_or(!is_included),
            summarises: asked.summary.is_some_and(|it| it != "none"),
        })
    }
}
