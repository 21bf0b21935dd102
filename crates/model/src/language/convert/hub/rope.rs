//! What a model's `config.json` says of how positions turn queries and keys.

use std::f64::consts::TAU;

use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    CONFIG,
    keys::{Ignorable, Unread},
    unsupported,
};
use crate::{
    ModelError,
    language::{
        Gguf, Quantisation, Stored,
        family::{
            ROTARY_FACTORS,
            yarn::{ROUNDS, lengthening, rounds_by_default},
        },
        gguf::UNTURNED,
    },
};

const PART: &str = "partial_rotary_factor";

#[derive(Default, Deserialize)]
pub(super) struct Rope {
    rope_type: Option<String>,
    /// The older name of that.
    r#type: Option<String>,
    pub rope_theta: Option<f64>,
    factor: Option<f64>,
    pub original_max_position_embeddings: Option<f64>,
    /// These two are Llama 3's, and the rest YaRN's.
    low_freq_factor: Option<f64>,
    high_freq_factor: Option<f64>,
    beta_fast: Option<f64>,
    beta_slow: Option<f64>,
    attention_factor: Option<f64>,
    mscale: Option<f64>,
    mscale_all_dim: Option<f64>,
    truncate: Option<bool>,
    llama_4_scaling_beta: Option<f64>,
    /// Phi's.
    short_factor: Option<Vec<f32>>,
    #[serde(flatten)]
    unread: Unread,
}

impl Rope {
    pub fn kind(&self) -> &str {
        self.rope_type.as_deref().or(self.r#type.as_deref()).unwrap_or("default")
    }

    pub fn refuse_unread(&self) -> Result<(), ModelError> {
        // `transformers` does not read `attn_factor`, which is not its `attention_factor`.
        let harmless = "max_position_embeddings finetuned attn_factor long_factor";
        let part = self.unread.get(PART).filter(|_| self.kind() == "proportional");
        let neutral = json!({ PART: part.unwrap_or(&1.into()) });
        Ignorable { harmless, neutral }.refuse_others(CONFIG, &self.unread)
    }

    /// Puts any scaling of positions in `file`.
    pub fn describe(
        &self,
        family: &str,
        base: f64,
        head_size: usize,
        file: &mut Gguf,
    ) -> Result<(), ModelError> {
        let context = self.original_max_position_embeddings;
        let published = file.metadata.number(&format!("{family}.context_length"));
        let mut set = |key: &str, number: Option<f64>| {
            if let Some(number) = number {
                file.metadata.set_number(&format!("{family}.{key}"), number as f32);
            }
        };
        set("attention.temperature_scale", self.llama_4_scaling_beta);
        set("rope.scaling.original_context_length", context);

        let kind = self.kind();
        let bounds = self.low_freq_factor.zip(self.high_freq_factor);
        let divisors = match (kind, self.factor, bounds, context) {
            ("default", ..) => return Ok(()),
            ("linear", Some(factor), ..) => vec![factor as f32; head_size / 2],
            // A pair that turns seldom in the original context is slowed, and one that turns often is not.
            ("llama3", Some(factor), Some((low, high)), Some(context)) => {
                let of_pair = |pair: usize| {
                    let turns =
                        context * libm::pow(base, -2.0 * pair as f64 / head_size as f64) / TAU;
                    let kept = ((turns - low) / (high - low)).clamp(0.0, 1.0);
                    (kept + (1.0 - kept) / factor).recip() as f32
                };
                (0..head_size / 2).map(of_pair).collect()
            }
            ("proportional", factor, ..) => {
                let part = self.unread.get(PART).and_then(Value::as_f64).unwrap_or(1.0);
                let turns = |pair: usize| (2 * pair + 2) as f64 <= part * head_size as f64;
                (0..head_size / 2)
                    .map(|pair| if turns(pair) { factor.unwrap_or(1.0) as f32 } else { UNTURNED })
                    .collect()
            }
            ("longrope", factor, _, Some(context)) if family == "phi3" => {
                let stretch = factor.or(published.map(|it| it / context)).unwrap_or(1.0).max(1.0);
                let usual = (1.0 + libm::log(stretch) / libm::log(context)).sqrt();
                set("rope.scaling.attn_factor", self.attention_factor.or(Some(usual)));
                set("rope.dimension_count", Some(head_size as f64));
                let short = self
                    .short_factor
                    .as_ref()
                    .filter(|it| it.len() == head_size / 2 && !it.is_empty());
                let short = short
                    .ok_or_else(|| unsupported("its `short_factor` does not fit its heads"))?;
                let stored = Stored::quantise(short, short.len(), Quantisation::F32);
                file.tensors.insert("rope_factors_short.weight".into(), stored);
                return Ok(());
            }
            ("yarn", Some(factor), ..) => {
                let strengths = self.mscale.zip(self.mscale_all_dim).filter(|(a, b)| a * b != 0.0);
                let ratio = strengths.map(|(a, b)| lengthening(factor, a) / lengthening(factor, b));
                let stated = self.attention_factor.or(ratio);
                set("rope.scaling.attn_factor", stated.map(|it| it / lengthening(factor, 1.0)));
                set("rope.scaling.factor", Some(factor));
                set("rope.scaling.yarn_beta_fast", self.beta_fast);
                set("rope.scaling.yarn_beta_slow", self.beta_slow);
                file.metadata.set_text(&format!("{family}.rope.scaling.type"), "yarn");
                let rounds = self.truncate.unwrap_or(true);
                if rounds != rounds_by_default(family) {
                    file.metadata.set_flag(&format!("{family}.{ROUNDS}"), rounds);
                }
                return Ok(());
            }
            _ => {
                return Err(unsupported(format!(
                    "its scaling of positions, `{kind:.40}`, is not read"
                )));
            }
        };
        if divisors.is_empty() {
            return Err(unsupported("no part of its heads turns"));
        }
        let stored = Stored::quantise(&divisors, divisors.len(), Quantisation::F32);
        file.tensors.insert(ROTARY_FACTORS.into(), stored);
        Ok(())
    }
}
