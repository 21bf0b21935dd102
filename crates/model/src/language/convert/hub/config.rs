//! A model's `config.json`.

use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::{
    CONFIG, fp8,
    keys::{Ignorable, Unread},
    kinds::{FAMILIES, defaults, family_of, for_text},
    own::Own,
    rope::Rope,
    unsupported,
};
use crate::{ModelError, language::Gguf};

/// These say where a model came from or how it was trained, bear on what is switched off, or repeat what
/// the tensors or other keys show.
const HARMLESS: &str = "architectures transformers_version transformers.js_config dtype torch_dtype name_or_path \
    unsloth_version unsloth_fixed is_llama_config id2label label2id problem_type finetuning_task tokenizer_class \
    initializer_range attention_dropout gradient_checkpointing pretraining_tp router_aux_loss_coef \
    router_jitter_noise use_cache attn_implementation chunk_size_feed_forward return_dict output_attentions \
    output_hidden_states output_router_logits bos_token_id pad_token_id unk_token_id sep_token_id max_length \
    max_sequence_length max_window_layers attention_bias mlp_bias experts_per_token initial_context_length \
    model_name num_labels is_decoder torchscript use_bfloat16 tf_legacy_loss";

/// All that `transformers` reads to compute those families.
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
    original_max_position_embeddings: Option<f64>,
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
    pub quantization_config: Option<Value>,
    pub eos_token_id: Option<Ids>,
    #[serde(flatten)]
    unread: Unread,
    /// What only its family has.
    #[serde(skip)]
    own: Own,
}

/// One token's id, or a list of them.
#[derive(Deserialize)]
#[serde(untagged, expecting = "`eos_token_id` must be a token's number, or a list of them")]
pub(super) enum Ids {
    One(u32),
    Several(Vec<u32>),
}

impl Ids {
    pub fn as_slice(&self) -> &[u32] {
        match self {
            Self::One(id) => std::slice::from_ref(id),
            Self::Several(ids) => ids,
        }
    }
}

impl Config {
    pub fn of(whole: Map<String, Value>) -> serde_json::Result<Self> {
        let given = for_text(whole)?;
        let kind = given.get("model_type").and_then(Value::as_str).unwrap_or("");
        let (family, mut keys) = (family_of(kind), Map::deserialize(defaults(kind))?);
        for (key, value) in given {
            // For most keys a null is a choice, such as to have no window. For these it is none.
            let is_unsaid = match &*key {
                "rope_parameters" => value.is_null(),
                "rope_scaling" => value == json!({}),
                _ => false,
            };
            if !is_unsaid {
                keys.insert(key, value);
            }
        }
        let own = Own::take(family, &mut keys)?;
        let mut config = Self { own, ..Self::deserialize(keys)? };
        // The older keys prevail, since they are the ones that people add by hand.
        config.rope_parameters = config.rope_scaling.take().or(config.rope_parameters);
        if let Some(rope) = &mut config.rope_parameters
            && ["yarn", "llama3", "longrope"].contains(&rope.kind())
        {
            let context = &mut rope.original_max_position_embeddings;
            *context = config.original_max_position_embeddings.or(*context);
        }
        Ok(config)
    }

    /// Format 2 gave every family a Llama's defaults, and let `rope_parameters` prevail.
    pub fn as_in_format_2(whole: Map<String, Value>) -> serde_json::Result<Self> {
        let mut config = Self::deserialize(for_text(whole)?)?;
        config.rope_parameters = config.rope_parameters.or(config.rope_scaling.take());
        Ok(config)
    }

    pub fn refuse_unread(&self) -> Result<(), ModelError> {
        self.rope_parameters.iter().try_for_each(Rope::refuse_unread)?;
        let neutral = json!({
            "is_causal": true, "is_encoder_decoder": false,
            "add_cross_attention": false, "partial_rotary_factor": 1, "rope_interleaved": false,
            "use_mrope": false, "decoder_sparse_step": 1, "mlp_only_layers": [],
            "shared_expert_intermediate_size": 0, "qkv_bias": false, "use_qk_norm": true,
        });
        Ignorable { harmless: HARMLESS, neutral }.refuse_others(CONFIG, &self.unread)
    }

    /// GGUF's name for it, or an empty one if it is not known.
    pub fn family(&self) -> &'static str {
        family_of(&self.model_type)
    }

    pub fn head_size(&self) -> usize {
        let usual = self.hidden_size / self.num_attention_heads.max(1);
        self.head_dim.map_or(usual.min(u16::MAX.into()) as usize, usize::from)
    }

    /// Refuses a model that departs from its family.
    pub fn check(&self) -> Result<(), ModelError> {
        let (kind, family) = (&self.model_type, self.family());
        let swiglu = (self.swiglu_limit.unwrap_or(7.0), self.swiglu_alpha.unwrap_or(1.702));
        let is_unread = |quantisation: &Value| {
            quantisation["quant_method"] != "mxfp4" && !fp8::is_named(quantisation)
        };
        let served = FAMILIES.map(|(name, _)| name).join(", ");
        let is_unknown = format!("is of none of the kinds that are served: {served}");
        let refusals = [
            (family.is_empty(), &*is_unknown),
            (!self.has_usual_layers(), "has other `layer_types`"),
            (family == "qwen3moe" && !self.norm_topk_prob, "has no `norm_topk_prob`"),
            (swiglu != (7.0, 1.702), "has another `swiglu_limit` or `swiglu_alpha`"),
            (self.hidden_act.as_ref().is_some_and(|it| it != "silu"), "has another `hidden_act`"),
            (self.use_sliding_window, "has `use_sliding_window`"),
            (self.auto_map.is_some(), "has code of its own (`auto_map`)"),
            (
                self.quantization_config.as_ref().is_some_and(is_unread),
                "has a `quantization_config`; give the model that it was made from, or a GGUF file of that",
            ),
            (self.head_size() < 2 || self.num_attention_heads == 0, "has no heads"),
        ];
        if let Some((_, why)) = refusals.iter().find(|(holds, _)| *holds) {
            return Err(unsupported(format!("by its config.json, this `{kind:.40}` model {why}")));
        }
        Ok(())
    }

    /// Sets the family's keys in `file`. Whoever reads those refuses absurd sizes.
    pub fn describe(&self, file: &mut Gguf) -> Result<(), ModelError> {
        let (kind, family) = (&self.model_type, self.family());
        file.metadata = self.own.metadata.clone();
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
            let key = format!("{family}.{key}");
            if size > 0 && !file.metadata.has(&key) {
                file.metadata.set_integer(&key, size as usize);
            }
        }
        let turned = self.own.rotated_part.map(|part| (part * self.head_size() as f64) as u32);
        for (key, size) in [
            ("rope.dimension_count", turned),
            ("expert_count", self.num_experts.or(self.num_local_experts)),
            ("expert_used_count", self.num_experts_per_tok),
            ("expert_feed_forward_length", self.moe_intermediate_size),
            // The others may name a window that they do not use.
            (
                "attention.sliding_window",
                self.sliding_window.filter(|_| {
                    !["llama", "smollm3"].contains(&&**kind) && !kind.starts_with("qwen")
                }),
            ),
        ] {
            if let Some(size) = size {
                file.metadata.set_integer(&format!("{family}.{key}"), size as usize);
            }
        }
        let rope = self.rope_parameters.as_ref();
        let base = rope.and_then(|it| it.rope_theta).or(self.rope_theta).unwrap_or(1e4);
        file.metadata.set_number(&format!("{family}.rope.freq_base"), base as f32);
        let epsilon = self.rms_norm_eps.unwrap_or(1e-6);
        file.metadata.set_number(&format!("{family}.attention.layer_norm_rms_epsilon"), epsilon);
        rope.unwrap_or(&Rope::default()).describe(
            family,
            base,
            self.head_size().min(turned.map_or(usize::MAX, |it| it as usize)),
            file,
        )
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
