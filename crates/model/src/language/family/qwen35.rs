//! Qwen 3.5 and later: three layers with a recurrent state, and then one that attends. Both have a gate on their
//! heads. With experts, one of them is shared.

use super::{Architecture, Attention, Experts, Keys, experts};
use crate::{
    ModelError,
    language::layer::{
        ATTEND_WITH_NORMS, EXPERTS, GATE,
        Operator::{self, *},
    },
};

const ATTENTION: Operator =
    Residual(&[Norm("attn_norm"), Damp(&[ATTEND_WITH_NORMS]), Product("attn_output")]);
const RECURRENCE: Operator = Residual(&[
    Norm("attn_norm"),
    Damp(&[
        Recur([&[Product("attn_qkv")], &[Product("ssm_beta")], &[Product("ssm_alpha")]]),
        HeadNorm("ssm_norm"),
    ]),
    Product("attn_output"),
]);
const DENSE: Operator = Residual(&[Norm("post_attention_norm"), GATE, Product("ffn_down")]);
const MIXTURE: Operator = Residual(&[Norm("post_attention_norm"), EXPERTS]);

pub(super) fn depart(model: &mut Architecture, keys: &Keys) -> Result<(), ModelError> {
    // These share the pairs out among a picture's axes. In text, all axes have the same position.
    keys.list("rope.dimension_sections", true);
    let has_experts = keys.family == "qwen35moe";
    model.layer = if has_experts { &[ATTENTION, MIXTURE] } else { &[ATTENTION, DENSE] };
    model.is_exact_only = true;
    if has_experts {
        experts::read(model, keys)?;
        keys.require(
            "expert_shared_feed_forward_length",
            model.hidden as f64,
            "experts of two sizes",
        )?;
        model.experts =
            model.experts.map(|it| Experts { count: it.count + 1, shares_last: true, ..it });
    }

    let period =
        keys.period("attention.recurrent_layers", keys.size_or("full_attention_interval", 4)?)?;
    let local = model.alternate(period);
    local.layer = if has_experts { &[RECURRENCE, MIXTURE] } else { &[RECURRENCE, DENSE] };
    local.taps = Some(keys.size("ssm.conv_kernel")?);
    (local.heads, local.kv_heads) =
        (keys.size("ssm.time_step_rank")?, keys.size("ssm.group_count")?);
    local.head_size = keys.size("ssm.state_size")?;
    keys.require(
        "ssm.inner_size",
        (local.heads * local.head_size) as f64,
        "states that are not square",
    )?;
    if !local.heads.is_multiple_of(local.kv_heads) || local.head_size > 1 << 12 {
        return Err(keys.unusable("ssm.group_count"));
    }
    local.global = Attention::new(None, 1.0, local.head_size);
    Ok(())
}
