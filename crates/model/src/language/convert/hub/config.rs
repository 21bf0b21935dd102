//! A model's `config.json`.

use std::f64::consts::TAU;

use serde::Deserialize;

use super::unsupported;
use crate::{
    ModelError,
    language::{Gguf, Quantisation, Stored, family::ROTARY_FACTORS},
};

/// Gemma is not among them, since its tokenizer's scores are in a format that is not read.
const FAMILIES: [&str; 3] = ["llama", "qwen2", "qwen3"];

/// All that `transformers` reads to compute those families. Whether there are biases, the tensors show.
#[derive(Deserialize)]
pub(super) struct Config {
    pub model_type: String,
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
    /// These name code of the model's own, and weights that are stored in some other way.
    auto_map: Option<serde_json::Value>,
    quantization_config: Option<serde_json::Value>,
}

#[derive(Deserialize)]
struct Rope {
    rope_type: Option<String>,
    /// The older name of that.
    r#type: Option<String>,
    rope_theta: Option<f64>,
    factor: Option<f64>,
    low_freq_factor: Option<f64>,
    high_freq_factor: Option<f64>,
    original_max_position_embeddings: Option<f64>,
}

impl Config {
    pub fn head_size(&self) -> usize {
        let usual = self.hidden_size / self.num_attention_heads.max(1);
        self.head_dim.map_or(usual.min(u16::MAX.into()) as usize, usize::from)
    }

    /// Sets the family's keys in `file`. Whoever reads those refuses absurd sizes.
    pub fn describe(&self, file: &mut Gguf) -> Result<(), ModelError> {
        let family = &self.model_type;
        let refusals = [
            (!FAMILIES.contains(&family.as_str()), "is not a llama, qwen2 or qwen3"),
            (self.hidden_act.as_ref().is_some_and(|it| it != "silu"), "has another `hidden_act`"),
            (self.use_sliding_window, "has `use_sliding_window`"),
            (self.auto_map.is_some(), "has code of its own (`auto_map`)"),
            (self.quantization_config.is_some(), "has a `quantization_config`"),
            (self.head_size() < 2, "has no heads"),
        ];
        if let Some((_, why)) = refusals.iter().find(|(holds, _)| *holds) {
            return Err(unsupported(format!(
                "by its config.json, this `{family:.40}` model {why}"
            )));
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
        let rope = self.rope_parameters.as_ref().or(self.rope_scaling.as_ref());
        let base = rope.and_then(|it| it.rope_theta).or(self.rope_theta).unwrap_or(1e4);
        file.metadata.set_number(&format!("{family}.rope.freq_base"), base as f32);
        let epsilon = self.rms_norm_eps.unwrap_or(1e-6);
        file.metadata.set_number(&format!("{family}.attention.layer_norm_rms_epsilon"), epsilon);
        if let Some(factors) =
            rope.map(|it| it.factors(base, self.head_size())).transpose()?.flatten()
        {
            let stored = Stored::quantise(&factors, factors.len(), Quantisation::F32);
            file.tensors.insert(ROTARY_FACTORS.into(), stored);
        }
        Ok(())
    }
}

impl Rope {
    /// What each pair's frequency is divided by, if any is.
    fn factors(&self, base: f64, head_size: usize) -> Result<Option<Vec<f32>>, ModelError> {
        let kind = self.rope_type.as_deref().or(self.r#type.as_deref()).unwrap_or("default");
        let bounds = self.low_freq_factor.zip(self.high_freq_factor);
        match (kind, self.factor, bounds, self.original_max_position_embeddings) {
            ("default", ..) => Ok(None),
            ("linear", Some(factor), ..) => Ok(Some(vec![factor as f32; head_size / 2])),
            // A pair that turns seldom in the original context is slowed, and one that turns often is not.
            ("llama3", Some(factor), Some((low, high)), Some(context)) => {
                let of_pair = |pair: usize| {
                    let turns =
                        context * libm::pow(base, -2.0 * pair as f64 / head_size as f64) / TAU;
                    let kept = ((turns - low) / (high - low)).clamp(0.0, 1.0);
                    (kept + (1.0 - kept) / factor).recip() as f32
                };
                Ok(Some((0..head_size / 2).map(of_pair).collect()))
            }
            _ => Err(unsupported(format!("its scaling of positions, `{kind:.40}`, is not read"))),
        }
    }
}
