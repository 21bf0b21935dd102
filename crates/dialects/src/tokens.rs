//! vLLM's calls that turn text into the model's tokens and back.

use hearthmesh_grammar::literals;
use hearthmesh_host::http::Problem;
use hearthmesh_text::Text;
use serde_json::{Value, json};

use super::{
    completions,
    fields::Fields,
    names::Name,
    request::{COUNTED_TOKENS_MIN, check_ids},
};

/// One of those that have a body.
#[derive(Clone, Copy, Debug)]
pub enum Call {
    /// `/tokenize`.
    Tokenize,
    /// `/detokenize`.
    Detokenize,
}

impl Call {
    /// The model that its `body` names, and the response, for a model with this `context` length.
    pub fn answer(
        self,
        body: &[u8],
        text: &Text,
        context: usize,
    ) -> Result<(Option<String>, Value), Problem> {
        let body = literals::replace_half_characters(body);
        let mut fields = Fields::of(&body)?;
        let model = fields.take::<String>("model")?;
        let model = model.map(|it| Name::of(&it).model.to_owned());
        let response = match self {
            Self::Tokenize => tokenize(&mut fields, text, context),
            Self::Detokenize => detokenize(&mut fields, text),
        }?;
        fields.finish().map(|()| (model, response))
    }
}

/// The most tokens that either call takes or gives.
pub fn most(context: usize) -> usize {
    2 * context.max(COUNTED_TOKENS_MIN)
}

fn tokenize(fields: &mut Fields, text: &Text, context: usize) -> Result<Value, Problem> {
    let spells = fields.take("return_token_strs")?.unwrap_or(false);
    let adds_start = fields.take("add_special_tokens")?;
    let tokens = if fields.peek("messages").is_null() {
        let given: String = fields.need("prompt")?;
        let prompt = text.clip(&given, most(context) / 2);
        let tokens =
            if adds_start == Some(false) { text.encode(prompt) } else { text.prompt(prompt) };
        let tokens = tokens.map_err(|why| Problem::invalid("prompt", why))?;
        if tokens.len() > most(context) || prompt.len() < given.len() {
            let why = format_args!("give at most {} tokens at a time", most(context));
            return Err(Problem::invalid("prompt", why));
        }
        tokens
    } else if adds_start == Some(true) {
        let why = "a chat gets those that its template writes, and no others";
        return Err(Problem::invalid("add_special_tokens", why));
    } else {
        completions::read_chat(fields)?.tokens(text, context)?
    };
    let spell = |token: &u32| String::from_utf8_lossy(text.spelling(*token));
    let spelt = spells.then(|| Vec::from_iter(tokens.iter().map(spell)));
    Ok(
        json!({ "count": tokens.len(), "max_model_len": context, "tokens": tokens, "token_strs": spelt }),
    )
}

fn detokenize(fields: &mut Fields, text: &Text) -> Result<Value, Problem> {
    let tokens: Vec<u32> = fields.need("tokens")?;
    check_ids(text, "tokens", tokens.iter().copied())?;
    Ok(json!({ "prompt": text.decode(&tokens) }))
}
