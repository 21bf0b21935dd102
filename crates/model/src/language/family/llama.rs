//! Llama 2 and 3, and the models that GGUF files under that name, such as Mistral and SmolLM.

use super::{Architecture, Keys, Pairing};
use crate::ModelError;

pub(super) fn depart(model: &mut Architecture, _: &Keys) -> Result<(), ModelError> {
    // Conversion to GGUF reorders the rows of the query and key matrices to suit this.
    model.pairing = Pairing::Adjacent;
    Ok(())
}
