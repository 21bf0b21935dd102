//! Gemma 3: five layers that see a window, then one that sees all, and a norm after each branch.

use super::{Activation, Architecture, Attention, Keys, MODEL_LAYERS_KEY, WINDOW};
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
const LAYERS_OF_27B: u64 = 62;
const PATTERN: &str = "attention.sliding_window_pattern";

pub(super) fn depart(model: &mut Architecture, keys: &Keys) -> Result<(), ModelError> {
    model.layer = LAYER;
    model.activation = Activation::Gelu;
    model.embedding_scale = (model.width as f32).sqrt();
    let layers = keys.metadata.integer(MODEL_LAYERS_KEY).unwrap_or(model.layers.len() as u64);
    if layers == LAYERS_OF_27B {
        model.attention_scale = ((model.width / model.heads) as f32).sqrt().recip();
    }
    if keys.number(WINDOW) > Some(0.0) {
        let (window, base) = (keys.size(WINDOW)?, keys.positive_or("rope.freq_base_swa", 1e4)?);
        let local = Attention::new(Some(window), base, model.head_size);
        model.local = Some((period(keys, layers as usize)?, local));
    }
    Ok(())
}

/// The last of every so many layers sees all. A file gives that number, or says of each of the model's
/// `layers` whether it has a window.
fn period(keys: &Keys, layers: usize) -> Result<usize, ModelError> {
    let Some(has_window) = keys.get(PATTERN, |key| keys.metadata.numbers(key)) else {
        return keys.size_or(PATTERN, 6);
    };
    let period = 1 + has_window.iter().take_while(|it| **it != 0.0).count();
    let repeated = (1..=layers).map(|layer| !layer.is_multiple_of(period));
    if repeated.eq(has_window.iter().map(|it| *it != 0.0)) {
        return Ok(period);
    }
    Err(ModelError::Unsupported(format!("its `{}` does not repeat", keys.full(PATTERN))))
}
