//! A model's `config.json`.

use serde::Deserialize;
use serde_json::Value;

use super::{rope::Rope, unsupported};
use crate::{ModelError, language::Gguf};

/// Each `model_type`, and GGUF's name for its family. Gemma is not among them, since its tokenizer's
/// scores are in a format that is not read.
const FAMILIES: [(&str, &str); 8] = [
    ("llama", "llama"),
    ("mistral", "llama"),
    ("mixtral", "llama"),
    ("ministral3", "mistral3"),
    ("qwen2", "qwen2"),
    ("qwen3", "qwen3"),
    ("qwen3_moe", "qwen3moe"),
    ("gpt_oss", "gpt-oss"),
];

/// All that `transformers` reads to compute those families. Whether there are biases, the tensors show.
#[derive(Deserialize)]
pub(super) struct Config {
    model_type: String,
    #[serde(default)]
    pub vocab_size: usize,
    #[serde(default)]
    pub tie_word_embeddings: bool,
    #[serde(default)]
    hidden_size: u32,
    #[serde(default)]
    intermediate_size: u32,
    #[serde(default)]
    num_hidden_layers: u32,
    #[serde(default)]
    num_attention_heads: u32,
    #[serde(default)]
    max_position_embeddings: u32,
    num_key_value_heads: Option<u32>,
    head_dim: Option<u16>,
    rms_norm_eps: Option<f32>,
    hidden_act: Option<String>,
    rope_theta: Option<f64>,
    rope_scaling: Option<Rope>,
    /// The newer name of the two before.
    rope_parameters: Option<Rope>,
    #[serde(default)]
    use_sliding_window: bool,
    sliding_window: Option<u32>,
    layer_types: Option<Vec<String>>,
    num_local_experts: Option<u32>,
    /// Qwen's name for that.
    num_experts: Option<u32>,
    num_experts_per_tok: Option<u32>,
    moe_intermediate_size: Option<u32>,
    #[serde(default)]
    norm_topk_prob: bool,
    swiglu_limit: Option<f64>,
    swiglu_alpha: Option<f64>,
    /// These name code of the model's own, and weights that are stored in some other way.
    auto_map: Option<Value>,
    quantization_config: Option<Value>,
}

impl Config {
    /// Mistral 3 also reads pictures, so its `whole` configuration has a part for text.
    pub fn of(mut whole: Value) -> serde_json::Result<Self> {
        if whole["model_type"] != "mistral3" {
            return serde_json::from_value(whole);
        }
        let tie_word_embeddings = whole["tie_word_embeddings"] != false;
        Ok(Self { tie_word_embeddings, ..serde_json::from_value(whole["text_config"].take())? })
    }

    /// GGUF's name for it, or an empty one if it is not known.
    pub fn family(&self) -> &'static str {
        FAMILIES.iter().find(|(theirs, _)| *theirs == self.model_type).map_or("", |(_, ours)| ours)
    }

    pub fn head_size(&self) -> usize {
        let usual = self.hidden_size / self.num_attention_heads.max(1);
        self.head_dim.map_or(usual.min(u16::MAX.into()) as usize, usize::from)
    }

    /// Sets the family's keys in `file`. Whoever reads those refuses absurd sizes.
    pub fn describe(&self, file: &mut Gguf) -> Result<(), ModelError> {
        let (kind, family) = (&self.model_type, self.family());
        let swiglu = (self.swiglu_limit.unwrap_or(7.0), self.swiglu_alpha.unwrap_or(1.702));
        let is_unread = |quantisation: &Value| quantisation["quant_method"] != "mxfp4";
        let refusals = [
            (family.is_empty(), "is not a llama, Mistral, Mixtral, Qwen 2, Qwen 3 or gpt-oss"),
            (!self.has_usual_layers(), "has other `layer_types`"),
            (family == "qwen3moe" && !self.norm_topk_prob, "has no `norm_topk_prob`"),
            (swiglu != (7.0, 1.702), "has another `swiglu_limit` or `swiglu_alpha`"),
            (self.hidden_act.as_ref().is_some_and(|it| it != "silu"), "has another `hidden_act`"),
            (self.use_sliding_window, "has `use_sliding_window`"),
            (self.auto_map.is_some(), "has code of its own (`auto_map`)"),
            (
                self.quantization_config.as_ref().is_some_and(is_unread),
                "has a `quantization_config`",
            ),
            (self.head_size() < 2, "has no heads"),
        ];
        if let Some((_, why)) = refusals.iter().find(|(holds, _)| *holds) {
            return Err(unsupported(format!("by its config.json, this `{kind:.40}` model {why}")));
        }
        file.metadata.set_text("general.architecture", family);
        for (key, size) in [
            ("embedding_length", self.hidden_size),
            ("feed_forward_length", self.intermediate_size),
            ("block_count", self.num_hidden_layers),
            ("context_length", self.max_position_embeddings),
            ("attention.head_count", self.num_attention_heads),
            (
                "attention.head_count_kv",
                self.num_key_value_heads.unwrap_or(self.num_attention_heads),
            ),
            ("attention.key_length", self.head_size() as u32),
        ] {
            file.metadata.set_integer(&format!("{family}.{key}"), size as usize);
        }
        for (key, size) in [
            ("expert_count", self.num_local_experts.or(self.num_experts)),
            ("expert_used_count", self.num_experts_per_tok),
            ("expert_feed_forward_length", self.moe_intermediate_size),
            // The others may name a window that they do not use.
            (
                "attention.sliding_window",
                self.sliding_window.filter(|_| kind != "llama" && !kind.starts_with("qwen")),
            ),
        ] {
            if let Some(size) = size {
                file.metadata.set_integer(&format!("{family}.{key}"), size as usize);
            }
        }
        let rope = self.rope_parameters.as_ref().or(self.rope_scaling.as_ref());
        let base = rope.and_then(|it| it.rope_theta).or(self.rope_theta).unwrap_or(1e4);
        file.metadata.set_number(&format!("{family}.rope.freq_base"), base as f32);
        let epsilon = self.rms_norm_eps.unwrap_or(1e-6);
        file.metadata.set_number(&format!("{family}.attention.layer_norm_rms_epsilon"), epsilon);
        rope.unwrap_or(&Rope::default()).describe(family, base, self.head_size(), file)
    }

    /// Whether each layer has a window just where its family has.
    fn has_usual_layers(&self) -> bool {
        let mut kinds = self.layer_types.iter().flatten().enumerate();
        kinds.all(|(layer, kind)| match self.family() {
            "gpt-oss" if layer.is_multiple_of(2) => kind == "sliding_attention",
            _ => kind == "full_attention",
        })
    }
}
