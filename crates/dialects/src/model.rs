//! The ends of a language model, where text becomes rows and rows become text.

use anyhow::Result;
use hearthmesh_model::{Language, Model, Tensor};
use hearthmesh_text::Text;

/// A language model, as far as a gateway runs it.
pub struct TextModel {
    /// All of it.
    pub model: Model,
    /// Its tokenizer and chat template.
    pub text: Text,
}

impl AsRef<Text> for TextModel {
    fn as_ref(&self) -> &Text {
        &self.text
    }
}

impl TextModel {
    /// None for the stand-in.
    pub fn open(model: &Model) -> Result<Option<Self>> {
        let Some(language) = model.language() else { return Ok(None) };
        Ok(Some(Self { text: Text::load(language)?, model: model.clone() }))
    }

    /// The name that its file gives it.
    pub fn name(&self) -> &str {
        &self.language().manifest().name
    }

    /// Its embeddings and its head.
    pub fn language(&self) -> &Language {
        self.model.language().expect("checked when it was opened")
    }

    /// What the first stage takes for `tokens`.
    pub fn embed(&self, tokens: &[u32]) -> Tensor {
        self.language().input(tokens)
    }
}

/// How many first tokens two prompts have in common.
pub fn common_start(one: &[u32], other: &[u32]) -> usize {
    one.iter().zip(other).take_while(|(a, b)| a == b).count()
}
