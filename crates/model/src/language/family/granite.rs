//! Granite, where it is a Llama with scales of its own.

use super::{Architecture, Keys, Pairing};
use crate::ModelError;

pub(super) fn depart(model: &mut Architecture, keys: &Keys) -> Result<(), ModelError> {
    model.pairing = Pairing::Adjacent;
    model.embedding_scale = keys.positive_or("embedding_scale", 1.0)? as f32;
    let usual = (model.head_size as f64).sqrt().recip();
    model.attention_scale *= (keys.positive_or("attention.scale", usual)? / usual) as f32;
    // Opening a file takes these into its weights.
    keys.require("residual_scale", 1.0, "a scale on its branches")?;
    keys.require("logit_scale", 1.0, "a scale on its logits")?;
    // llama.cpp gives this key that meaning in this family alone.
    keys.require("rope.scaling.finetuned", 1.0, "no rotation")
}
