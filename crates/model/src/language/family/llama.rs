//! Llama 2 and 3, and the models that GGUF files under that name, such as Mistral, Mixtral and SmolLM.

use super::{Architecture, Keys, Pairing, experts};
use crate::{
    ModelError,
    language::layer::{ATTENTION, MIXTURE},
};

pub(super) fn depart(model: &mut Architecture, keys: &Keys) -> Result<(), ModelError> {
    // Conversion to GGUF reorders the rows of the query and key matrices to suit this.
    model.pairing = Pairing::Adjacent;
    if experts::are_named(keys) {
        model.layer = &[ATTENTION, MIXTURE];
        experts::read(model, keys)?;
    }
    Ok(())
}
