//! Phi 4, which has the usual layer, and which GGUF files as `phi3`.

use super::{Architecture, Keys, WINDOW, yarn::ORIGINAL_CONTEXT};
use crate::ModelError;

/// A kind of scaling that has other frequencies once a session is longer than the original context.
pub(super) const LONG: &str = "longrope";

pub(super) fn depart(model: &mut Architecture, keys: &Keys) -> Result<(), ModelError> {
    if keys.metadata.text("tokenizer.ggml.model") == Some("llama") {
        let why = "it is a Phi 3, whose tokenizer drops blanks that its file does not tell of";
        return Err(ModelError::Unsupported(why.into()));
    }
    // All earlier rows would have to be computed again, so the context ends there.
    if keys.text("rope.scaling.type") == Some(LONG) {
        model.context_length = model.context_length.min(keys.size(ORIGINAL_CONTEXT)?);
    }
    if keys.number(WINDOW).is_some_and(|it| it != 0.0 && it < model.context_length as f64) {
        model.global.window = Some(keys.size(WINDOW)?);
    }
    Ok(())
}
