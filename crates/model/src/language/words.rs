//! The way from a model to its [`Text`].

use super::Language;
use crate::{ModelError, text::Text};

impl Language {
    /// Its tokenizer and chat template. Loads the ends.
    pub fn text(&self) -> Result<Text, ModelError> {
        let text = match self.integer_ends()? {
            Some(ends) => Text::new(&ends.metadata),
            None => Text::of(self.ends()?),
        };
        text.map_err(|error| ModelError::Unsupported(error.to_string()))
    }
}
