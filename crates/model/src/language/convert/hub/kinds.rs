//! Each `model_type` that is read: its family, its defaults, and the keys that only it has.

use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Map, Value, json};

use super::keys::Unread;
use crate::language::Metadata;

/// Each `model_type`, and GGUF's name for its family.
pub(super) const FAMILIES: [(&str, &str); 9] = [
    ("llama", "llama"),
    ("mistral", "llama"),
    ("mixtral", "llama"),
    ("ministral3", "mistral3"),
    ("qwen2", "qwen2"),
    ("qwen3", "qwen3"),
    ("qwen3_moe", "qwen3moe"),
    ("gpt_oss", "gpt-oss"),
    ("smollm3", "smollm3"),
];
/// Mistral 3's keys beside its part for text.
const OF_PICTURES: &str = "model_type vision_config vision_feature_layer image_token_index image_token_id \
    multimodal_projector_bias projector_hidden_act spatial_merge_size";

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
        _ => json!({}),
    }
}

/// Mistral 3 also reads pictures, so its configuration has a part for text.
pub(super) fn for_text(mut whole: Map<String, Value>) -> serde_json::Result<Map<String, Value>> {
    if whole.get("model_type").is_none_or(|it| it != "mistral3") {
        return Ok(whole);
    }
    let mut text = Map::deserialize(whole.remove("text_config").unwrap_or_default())?;
    text.insert("tie_word_embeddings".into(), true.into());
    whole.retain(|key, value| !value.is_null() && !OF_PICTURES.split(' ').any(|it| it == key));
    text.extend(whole);
    Ok(text)
}

/// Takes the keys that only `family` has out of `unread`, and gives them as GGUF has them.
pub(super) fn own_keys(family: &str, unread: &mut Unread) -> serde_json::Result<Metadata> {
    let mut own = Own { family, unread, to: Metadata::default() };
    if family == "smollm3" {
        own.size("no_rope_layer_interval", "attention.rope_pattern")?;
        if let Some(turns) = own.take::<Vec<i32>>("no_rope_layers")? {
            own.list("attention.rope_pattern", &turns);
        }
    }
    Ok(own.to)
}

struct Own<'a> {
    family: &'a str,
    unread: &'a mut Unread,
    to: Metadata,
}

impl Own<'_> {
    fn take<T: DeserializeOwned>(&mut self, key: &str) -> serde_json::Result<Option<T>> {
        let named = |error| serde::de::Error::custom(format!("`{key}`: {error}"));
        serde_json::from_value(self.unread.remove(key).unwrap_or_default()).map_err(named)
    }

    fn size(&mut self, theirs: &str, ours: &str) -> serde_json::Result<()> {
        if let Some(size) = self.take::<u32>(theirs)? {
            self.to.set_integer(&format!("{}.{ours}", self.family), size as usize);
        }
        Ok(())
    }

    fn list(&mut self, ours: &str, values: &[i32]) {
        self.to.set_integers(&format!("{}.{ours}", self.family), values);
    }
}
