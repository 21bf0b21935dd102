//! SmolLM3, which is a Llama in which every fourth layer knows nothing of positions.

use super::{Architecture, Keys, Pairing};
use crate::ModelError;

pub(super) fn depart(model: &mut Architecture, keys: &Keys) -> Result<(), ModelError> {
    model.pairing = Pairing::Adjacent;
    model.alternate(keys.period("attention.rope_pattern", 4)?);
    model.global.frequencies.fill(0.0);
    model.global.scaling.fill(f32::INFINITY);
    Ok(())
}
