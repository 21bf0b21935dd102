//! A model's `generation_config.json`: the tokens that end an answer, and advice on sampling.

use std::path::Path;

use serde::Deserialize;
use serde_json::json;

use super::{
    config::{Config, Ids},
    keys::{Ignorable, Unread},
    optional,
    tokenizer::key,
};
use crate::{ModelError, language::Metadata};

const FILE: &str = "generation_config.json";
const TEMPERATURE: &str = "general.sampling.temp";
/// Limits that each request sets for itself, tokens that the tokenizer names too, and how to compute.
const HARMLESS: &str = "transformers_version max_length max_new_tokens max_time bos_token_id pad_token_id \
    decoder_start_token_id num_return_sequences use_cache cache_implementation cache_config max_cache_len \
    compile_config disable_compile low_memory prefill_chunk_size output_attentions output_hidden_states \
    output_scores output_logits return_dict_in_generate renormalize_logits remove_invalid_values \
    early_stopping length_penalty chat_format trust_remote_code num_assistant_tokens \
    num_assistant_tokens_schedule assistant_confidence_threshold assistant_lookbehind target_lookbehind \
    is_assistant prompt_lookup_num_tokens";

#[derive(Default, Deserialize)]
pub(super) struct Generation {
    eos_token_id: Option<Ids>,
    suppress_tokens: Option<Vec<u32>>,
    do_sample: Option<bool>,
    temperature: Option<f64>,
    top_k: Option<f64>,
    top_p: Option<f64>,
    min_p: Option<f64>,
    repetition_penalty: Option<f64>,
    #[serde(flatten)]
    unread: Unread,
}

impl Generation {
    pub fn read(folder: &Path) -> Result<Self, ModelError> {
        Ok(optional(folder, FILE)?.unwrap_or_default())
    }

    pub fn refuse_unread(&self) -> Result<(), ModelError> {
        let neutral = json!({
            "num_beams": 1, "num_beam_groups": 1, "diversity_penalty": 0, "min_length": 0,
            "min_new_tokens": 0, "no_repeat_ngram_size": 0, "encoder_no_repeat_ngram_size": 0,
            "encoder_repetition_penalty": 1, "typical_p": 1, "epsilon_cutoff": 0, "eta_cutoff": 0,
            "token_healing": false, "presence_penalty": 0, "frequency_penalty": 0, "guidance_scale": 1,
        });
        Ignorable { harmless: HARMLESS, neutral }.refuse_others(FILE, &self.unread)
    }

    pub fn describe_sampling(&self, to: &mut Metadata) {
        for (key, number) in [
            (TEMPERATURE, self.temperature),
            ("general.sampling.top_k", self.top_k),
            ("general.sampling.top_p", self.top_p),
            ("general.sampling.min_p", self.min_p),
            ("general.sampling.penalty_repeat", self.repetition_penalty),
        ] {
            if let Some(number) = number {
                to.set_number(key, number as f32);
            }
        }
    }

    /// Sets which tokens end an answer, which are never said, and whether only the likeliest is.
    pub fn describe_choices(&self, config: &Config, to: &mut Metadata) -> Result<(), ModelError> {
        let ends = self.eos_token_id.as_ref().or(config.eos_token_id.as_ref());
        for (theirs, ours, ids) in [
            ("eos_token_id", "eos_token_ids", ends.map(Ids::as_slice)),
            ("suppress_tokens", "suppress_tokens", self.suppress_tokens.as_deref()),
        ] {
            let Some(ids) = ids else { continue };
            if let Some(id) = ids.iter().find(|id| **id as usize >= config.vocab_size) {
                let why = format!("its `{theirs}` names a token {id}, which it does not have");
                return Err(ModelError::Damaged(why));
            }
            to.set_integers(&key(ours), &Vec::from_iter(ids.iter().map(|id| *id as i32)));
        }
        if self.do_sample == Some(false) {
            to.set_number(TEMPERATURE, 0.0);
        }
        Ok(())
    }
}
