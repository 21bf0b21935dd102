//! Each `model_type` that is read: its family, its defaults, and where its part for text is.

use serde::Deserialize;
use serde_json::{Map, Value, json};

/// Each `model_type`, and GGUF's name for its family.
pub(super) const FAMILIES: [(&str, &str); 17] = [
    ("llama", "llama"),
    ("mistral", "llama"),
    ("mixtral", "llama"),
    ("ministral3", "mistral3"),
    ("qwen2", "qwen2"),
    ("qwen3", "qwen3"),
    ("qwen3_moe", "qwen3moe"),
    ("gpt_oss", "gpt-oss"),
    ("smollm3", "smollm3"),
    ("qwen3_5_text", "qwen35"),
    ("qwen3_5_moe_text", "qwen35moe"),
    ("gemma3_text", "gemma3"),
    ("gemma4_text", "gemma4"),
    ("gemma4_unified_text", "gemma4"),
    ("granite", "granite"),
    ("glm4", "glm4"),
    ("phi3", "phi3"),
];
/// These also read pictures or sound, so their configuration has a part for text. With each is that part's usual kind.
const WRAPPERS: [(&str, &str); 6] = [
    ("mistral3", "mistral"),
    ("qwen3_5", "qwen3_5_text"),
    ("qwen3_5_moe", "qwen3_5_moe_text"),
    ("gemma3", "gemma3_text"),
    ("gemma4", "gemma4_text"),
    ("gemma4_unified", "gemma4_unified_text"),
];
/// Their keys beside that part.
const OF_PICTURES: &str = "model_type vision_config vision_feature_layer image_token_index image_token_id \
    multimodal_projector_bias projector_hidden_act spatial_merge_size video_token_id vision_start_token_id \
    vision_end_token_id boi_token_index eoi_token_index mm_tokens_per_image audio_config audio_token_id \
    boa_token_id eoa_token_id eoa_token_index boi_token_id eoi_token_id vision_soft_tokens_per_image \
    language_model_only";

/// GGUF's name for it, or an empty one if it is not known.
pub(super) fn family_of(model_type: &str) -> &'static str {
    FAMILIES.iter().find(|(theirs, _)| *theirs == model_type).map_or("", |(_, ours)| ours)
}

/// What an absent key means in this family, where that is not what it means in a Llama.
pub(super) fn defaults(model_type: &str) -> Value {
    match model_type {
        "mistral" => json!({"num_key_value_heads": 8, "sliding_window": 4096}),
        "mixtral" => json!({
            "num_key_value_heads": 8, "rms_norm_eps": 1e-5, "rope_theta": 1e6,
            "num_local_experts": 8, "num_experts_per_tok": 2,
        }),
        "ministral3" => json!({
            "num_key_value_heads": 8, "head_dim": 128, "rms_norm_eps": 1e-5,
            "rope_parameters": {
                "type": "yarn", "rope_theta": 1e6, "factor": 16, "mscale": 1, "mscale_all_dim": 1,
                "original_max_position_embeddings": 16_384, "llama_4_scaling_beta": 0.1,
            },
        }),
        "qwen2" => json!({"num_key_value_heads": 32}),
        "qwen3" => json!({"num_key_value_heads": 32, "head_dim": 128}),
        "qwen3_moe" => json!({
            "num_key_value_heads": 4, "num_local_experts": 128, "num_experts_per_tok": 8,
            "moe_intermediate_size": 768,
        }),
        "gpt_oss" => json!({
            "num_key_value_heads": 8, "head_dim": 64, "rms_norm_eps": 1e-5, "rope_theta": 150_000,
            "sliding_window": 128, "num_local_experts": 128, "num_experts_per_tok": 4,
            "rope_parameters": {
                "type": "yarn", "factor": 32, "truncate": false,
                "original_max_position_embeddings": 4096,
            },
        }),
        "smollm3" => json!({
            "num_key_value_heads": 4, "rope_theta": 2e6, "tie_word_embeddings": true,
            "no_rope_layer_interval": 4,
        }),
        "qwen3_5_text" | "qwen3_5_moe_text" => json!({
            "num_key_value_heads": if model_type == "qwen3_5_text" { 4 } else { 2 },
            "head_dim": 256, "partial_rotary_factor": 0.25, "linear_conv_kernel_dim": 4,
            "linear_key_head_dim": 128, "linear_value_head_dim": 128,
            "linear_num_key_heads": 16, "linear_num_value_heads": 32,
        }),
        // Its published configurations leave out whichever of these they have.
        "gemma3_text" => json!({
            "vocab_size": 262_208, "hidden_size": 2304, "intermediate_size": 9216, "num_hidden_layers": 26,
            "num_attention_heads": 8, "num_key_value_heads": 4, "head_dim": 256, "rope_theta": 1e6,
            "max_position_embeddings": 131_072, "tie_word_embeddings": true,
            "query_pre_attn_scalar": 256, "sliding_window": 4096,
        }),
        "gemma4_text" | "gemma4_unified_text" => json!({
            "num_key_value_heads": 4, "head_dim": 256, "global_head_dim": 512, "tie_word_embeddings": true,
            "sliding_window": if model_type == "gemma4_text" { 512 } else { 1024 },
            "hidden_size_per_layer_input": if model_type == "gemma4_text" { 256 } else { 0 },
            "rope_parameters": {"rope_type": "proportional", "partial_rotary_factor": 0.25, "rope_theta": 1e6},
        }),
        "granite" => json!({"attention_multiplier": 1}),
        "glm4" => json!({
            "num_key_value_heads": 2, "head_dim": 128, "rms_norm_eps": 1.5625e-7, "partial_rotary_factor": 0.5,
        }),
        "phi3" => json!({"rms_norm_eps": 1e-5, "original_max_position_embeddings": 4096}),
        _ => json!({}),
    }
}

/// The keys of a configuration that bear on text.
pub(super) fn for_text(mut whole: Map<String, Value>) -> serde_json::Result<Map<String, Value>> {
    let is_it = |it: &&(&str, &str)| whole.get("model_type").is_some_and(|kind| kind == it.0);
    let Some(&(wrapper, usual)) = WRAPPERS.iter().find(is_it) else { return Ok(whole) };
    let mut text = Map::deserialize(whole.remove("text_config").unwrap_or(json!({})))?;
    if text.get("model_type").is_none_or(|it| it == wrapper) {
        text.insert("model_type".into(), usual.into());
    }
    text.insert("tie_word_embeddings".into(), (!wrapper.starts_with("qwen")).into());
    whole.retain(|key, value| !value.is_null() && !OF_PICTURES.split(' ').any(|it| it == key));
    text.extend(whole);
    Ok(text)
}
