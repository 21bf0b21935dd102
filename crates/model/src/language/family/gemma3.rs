//! Gemma 3: five layers that see a window, then one that sees all, and a norm after each branch.

use super::{Activation, Architecture, Attention, Keys, WINDOW};
use crate::{
    ModelError,
    language::layer::{ATTEND_WITH_NORMS, Chain, GATE, Operator::*},
};

const LAYER: Chain = &[
    Residual(&[
        Norm("attn_norm"),
        ATTEND_WITH_NORMS,
        Product("attn_output"),
        Norm("post_attention_norm"),
    ]),
    Residual(&[Norm("ffn_norm"), GATE, Product("ffn_down"), Norm("post_ffw_norm")]),
];

/// The 27B model, known by its depth, scales attention by another size than that of its heads.
const LAYERS_OF_27B: usize = 62;
pub(super) const PATTERN: &str = "attention.sliding_window_pattern";

pub(super) fn depart(model: &mut Architecture, keys: &Keys) -> Result<(), ModelError> {
    model.layer = LAYER;
    model.activation = Activation::Gelu;
    model.embedding_scale = (model.width as f32).sqrt();
    if keys.model_layers()? == LAYERS_OF_27B {
        model.attention_scale = ((model.width / model.heads) as f32).sqrt().recip();
    }
    model.attention_scale =
        keys.positive_or("attention.scale", model.attention_scale.into())? as f32;
    if keys.number(WINDOW) > Some(0.0) {
        let (window, base) = (keys.size(WINDOW)?, keys.positive_or("rope.freq_base_swa", 1e4)?);
        let local = model.alternate(keys.period(PATTERN, 6)?);
        local.global = Attention::new(Some(window), base, local.head_size);
    }
    Ok(())
}
