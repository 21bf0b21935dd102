//! Mistral 3, which is a Llama. Some of its kind sharpen attention once a session passes a certain length.

use super::{Architecture, Keys, llama, yarn::ORIGINAL_CONTEXT};
use crate::ModelError;

pub(super) fn depart(model: &mut Architecture, keys: &Keys) -> Result<(), ModelError> {
    // No kernel scales queries by their position, so the context ends where that would begin.
    if keys.number("attention.temperature_scale").is_some_and(|it| it != 0.0) {
        model.context_length = model.context_length.min(keys.size(ORIGINAL_CONTEXT)?);
    }
    llama::depart(model, keys)
}
