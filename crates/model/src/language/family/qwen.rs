//! Qwen 2, which adds biases to queries, keys and values, and Qwen 3, which normalises each head.

use super::{Architecture, Keys};
use crate::ModelError;

pub(super) fn depart(model: &mut Architecture, keys: &Keys) -> Result<(), ModelError> {
    if keys.family == "qwen3" {
        model.further_norms = &["attn_q_norm", "attn_k_norm"];
    }
    Ok(())
}
