//! Gemma 4, where each layer stands by itself. Beyond Gemma 3 it has larger heads in the layers
//! that see all, a norm on values, a scale on each layer's output, and a cap on logits. Its experts have a dense block
//! beside them.

use super::{
    Activation, Architecture, Attention, KV_HEADS, Keys, WINDOW, experts, gemma3::PATTERN,
};
use crate::{
    ModelError,
    language::layer::{
        BESIDE, EXPERTS, GATE,
        Operator::{self, *},
    },
};

pub(super) const NAME: &str = "gemma4";

const ATTENTION: Operator = Residual(&[
    Norm("attn_norm"),
    Attend([
        &[Product("attn_q"), HeadNorm("attn_q_norm"), Rotate],
        &[Product("attn_k"), HeadNorm("attn_k_norm"), Rotate],
        &[Product("attn_v"), HeadNorm("attn_v_norm")],
    ]),
    Product("attn_output"),
    Norm("post_attention_norm"),
]);
const DENSE: Operator =
    Residual(&[Norm("ffn_norm"), GATE, Product("ffn_down"), Norm("post_ffw_norm")]);
const MIXTURE: Operator = Residual(&[
    Sum([
        &[
            Norm("ffn_norm"),
            Gate([&[Product(BESIDE[0])], &[Product(BESIDE[1])]]),
            Product(BESIDE[2]),
            Norm("post_dense_norm"),
        ],
        &[Norm("experts_norm"), EXPERTS, Norm("post_experts_norm")],
    ]),
    Norm("post_ffw_norm"),
]);
const SCALE: Operator = Scale("layer_output_scale");

pub(super) fn depart(model: &mut Architecture, keys: &Keys) -> Result<(), ModelError> {
    // A stage is given nothing but the rows of the one before.
    keys.require("embedding_length_per_layer_input", 0.0, "an embedding for each layer")?;
    keys.require("attention.shared_kv_layers", 0.0, "layers that use an earlier one's cache")?;
    (model.activation, model.is_exact_only) = (Activation::Gelu, true);
    model.layer = &[ATTENTION, DENSE, SCALE];
    if experts::are_named(keys) {
        (model.layer, model.hidden_beside) = (&[ATTENTION, MIXTURE, SCALE], Some(model.hidden));
        experts::read(model, keys)?;
    }
    (model.embedding_scale, model.attention_scale) = ((model.width as f32).sqrt(), 1.0);
    if keys.number("final_logit_softcapping").is_some_and(|it| it != 0.0) {
        model.logit_cap = Some(keys.positive_or("final_logit_softcapping", 1.0)? as f32);
    }

    let (size, period) = (keys.size("attention.key_length_swa")?, keys.period(PATTERN, 6)?);
    keys.require("attention.value_length_swa", size as f64, "keys and values of two sizes")?;
    keys.require("rope.dimension_count_swa", size as f64, "a rotation of part of a head")?;
    let (listed, local) = (keys.list(KV_HEADS, true).unwrap_or_default(), model.alternate(period));
    (local.head_size, local.kv_heads) = (size, listed.first().copied().unwrap_or(local.kv_heads));
    let base = keys.positive_or("rope.freq_base_swa", 1e4)?;
    if !size.is_multiple_of(2) || size > 1 << 12 {
        return Err(keys.unusable("attention.key_length_swa"));
    }
    local.global = Attention::new(Some(keys.size(WINDOW)?), base, size);
    let fits = |(layer, count): (usize, &usize)| {
        model.at(layer).kv_heads == *count && model.heads.is_multiple_of(*count)
    };
    listed.iter().enumerate().all(fits).then_some(()).ok_or_else(|| keys.unusable(KV_HEADS))
}
