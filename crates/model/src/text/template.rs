//! A model's chat template, run as `transformers` runs it.
//!
//! Invariant: a template comes from a downloaded file and its input from a user, so each run has a
//! budget, which bounds its time and its memory.

use minijinja::{Environment, Error, ErrorKind, Value, context, syntax::SyntaxConfig};

use super::TextError;

/// About 64 bytes or one instruction each.
const FUEL: u64 = 1_000_000;
const NAME: &str = "chat";

/// One turn of a conversation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    /// `system`, `user` or `assistant`.
    pub role: &'static str,
    /// What was said.
    pub content: String,
}

/// Writes a conversation the way that the model was trained on.
pub struct Template(Environment<'static>);

impl Template {
    /// Compiles `source`, for a model whose first and last tokens are spelt so.
    pub fn new(source: &str, bos_token: &str, eos_token: &str) -> Result<Self, TextError> {
        let mut jinja = Environment::new();
        let syntax = SyntaxConfig::builder().trim_blocks(true).lstrip_blocks(true).build();
        jinja.set_syntax(syntax?);
        jinja.set_fuel(Some(FUEL));
        jinja.set_unknown_method_callback(minijinja_contrib::pycompat::unknown_method_callback);
        jinja.add_function("raise_exception", |message: String| -> Result<Value, Error> {
            Err(Error::new(ErrorKind::InvalidOperation, message))
        });
        jinja.add_function("strftime_now", |format: &str| {
            let today = jiff::Timestamp::now();
            jiff::fmt::strtime::format(format, today).unwrap_or_default()
        });
        // In Python, `none` is not.
        jinja.add_test("iterable", |value: &Value| !value.is_none() && value.try_iter().is_ok());
        jinja.add_global("bos_token", bos_token);
        jinja.add_global("eos_token", eos_token);
        jinja.add_template_owned(NAME, source.to_owned())?;
        Ok(Self(jinja))
    }

    /// The text after which the model writes the assistant's next turn.
    pub fn render(&self, messages: &[Message]) -> Result<String, TextError> {
        let messages = messages.iter().map(|it| context!(role => it.role, content => &it.content));
        let messages: Value = messages.collect();
        let context =
            context!(messages, add_generation_prompt => true, tools => (), documents => ());
        Ok(self.0.get_template(NAME)?.render(context)?)
    }
}

impl From<Error> for TextError {
    fn from(error: Error) -> Self {
        Self::Template(error.detail().map_or_else(|| error.kind().to_string(), str::to_owned))
    }
}
