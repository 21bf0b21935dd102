//! The keys of `config.json` that only some families have.

use serde::de::{DeserializeOwned, Error};
use serde_json::{Map, Result, Value, json};

use crate::language::Metadata;

const WINDOWS: &str = "attention.sliding_window_pattern";
const ROPES: [&str; 2] = ["rope_scaling", "rope_parameters"];

/// What those keys say.
#[derive(Default)]
pub(super) struct Own {
    /// As GGUF has them.
    pub metadata: Metadata,
    /// The part of each head that turns, if not all.
    pub rotated_part: Option<f64>,
}

struct Reader<'a> {
    family: &'a str,
    keys: &'a mut Map<String, Value>,
    own: Own,
}

impl Own {
    /// Takes those of `family` out of `keys`. One that cannot be followed stays, to be refused by name.
    pub fn take(family: &str, keys: &mut Map<String, Value>) -> Result<Self> {
        let mut it = Reader { family, keys, own: Self::default() };
        match family {
            "smollm3" => {
                it.size("no_rope_layer_interval", "attention.rope_pattern")?;
                if let Some(turns) = it.take::<Vec<i32>>("no_rope_layers")? {
                    it.list("attention.rope_pattern", &turns);
                }
            }
            "qwen35" | "qwen35moe" => it.qwen35()?,
            "gemma3" => it.gemma3()?,
            "gemma4" => it.gemma4()?,
            "granite" => {
                it.number("attention_multiplier", "attention.scale")?;
                it.number("embedding_multiplier", "embedding_scale")?;
                it.number("residual_multiplier", "residual_scale")?;
                it.number("logits_scaling", "logit_scale")?;
            }
            "glm4" => it.rotated_part()?,
            "phi3" => {
                it.rotated_part()?;
                // Its own code is a copy of that in `transformers`.
                it.skip("auto_map resid_pdrop embd_pdrop");
                it.skip_usual(
                    &json!({"full_attn_mod": 1, "interpolate_factor": 1, "lm_head_bias": false}),
                );
            }
            _ => {}
        }
        Ok(it.own)
    }
}

impl Reader<'_> {
    fn qwen35(&mut self) -> Result<()> {
        self.rotated_part()?;
        self.size("full_attention_interval", "full_attention_interval")?;
        self.layer_kinds("linear_attention", "attention.recurrent_layers")?;
        self.size("linear_conv_kernel_dim", "ssm.conv_kernel")?;
        self.size("linear_key_head_dim", "ssm.state_size")?;
        self.size("linear_num_key_heads", "ssm.group_count")?;
        let heads = self.size("linear_num_value_heads", "ssm.time_step_rank")?;
        let size = self.take::<u32>("linear_value_head_dim")?;
        self.set_size(
            "ssm.inner_size",
            heads.zip(size).map(|(heads, size)| heads.saturating_mul(size)),
        );
        self.size("shared_expert_intermediate_size", "expert_shared_feed_forward_length")?;
        self.skip("mamba_ssm_dtype mtp_num_hidden_layers mtp_use_dedicated_embeddings");
        self.skip_usual(
            &json!({"attn_output_gate": true, "output_gate_type": "swish", "norm_topk_prob": true}),
        );
        for key in ["mrope_section", "mrope_interleaved"] {
            self.take_from_ropes(key);
        }
        Ok(())
    }

    /// What Gemma 3 and 4 share. Gives whether each layer has a window, if they are listed.
    fn gemma(&mut self) -> Result<Option<Vec<i32>>> {
        if let Some(ropes) =
            self.keys.get_mut("rope_parameters").filter(|it| it["full_attention"].is_object())
        {
            let (mut global, mut local) =
                (ropes["full_attention"].take(), ropes["sliding_attention"].take());
            let bases =
                [&mut global, &mut local].map(|it| it.as_object_mut()?.remove("rope_theta"));
            if ![json!({"rope_type": "default"}), json!({}), Value::Null].contains(&local) {
                return Err(Error::custom("`sliding_attention` scales its positions"));
            }
            *ropes = global;
            let named = ["rope_theta", "rope_local_base_freq"].into_iter().zip(bases);
            self.keys.extend(named.filter_map(|(key, base)| Some((key.into(), base?))));
        }
        self.number("rope_local_base_freq", "rope.freq_base_swa")?;
        self.number("final_logit_softcapping", "final_logit_softcapping")?;
        self.skip("cache_implementation");
        self.skip_usual(&json!({"hidden_activation": "gelu_pytorch_tanh", "use_bidirectional_attention": false}));
        self.size("sliding_window_pattern", WINDOWS)?;
        self.layer_kinds("sliding_attention", WINDOWS)
    }

    fn gemma3(&mut self) -> Result<()> {
        if let Some(size) = self.take::<f32>("query_pre_attn_scalar")? {
            self.own.metadata.set_number(&self.full("attention.scale"), size.sqrt().recip());
        }
        self.gemma().map(drop)
    }

    /// The usual keys are made to tell of the layers that see all.
    fn gemma4(&mut self) -> Result<()> {
        let has_windows = self.gemma()?.ok_or_else(|| Error::missing_field("layer_types"))?;
        self.size("hidden_size_per_layer_input", "embedding_length_per_layer_input")?;
        self.size("num_kv_shared_layers", "attention.shared_kv_layers")?;
        self.size("head_dim", "attention.key_length_swa")?;
        match self.take("enable_moe_block")? {
            Some(true) => _ = self.size("top_k_experts", "expert_used_count")?,
            _ => self.skip("num_experts top_k_experts moe_intermediate_size"),
        }
        // These bear on layers that share a cache, on pictures, or on what is switched off.
        self.skip("vocab_size_per_layer_input use_double_wide_mlp expert_intermediate_size");
        self.skip_usual(&json!({"use_bidirectional_attention": "vision"}));

        let local = self.take::<i32>("num_key_value_heads")?.unwrap_or(0);
        let (mut size, stated) =
            (self.take::<u32>("global_head_dim")?, self.take("num_global_key_value_heads")?);
        let mut global =
            stated.filter(|_| self.keys.get("attention_k_eq_v").is_some_and(|it| it == true));
        self.skip("attention_k_eq_v");
        // Newer files say it for each such layer. The tensors' shapes show any that differs from the first.
        let each = self.take::<Map<String, Value>>("per_layer_config")?.unwrap_or_default();
        if let Some(first) = each.values().next() {
            let known = |it: &Map<_, _>| {
                it.keys().all(|key| key == "head_dim" || key == "num_key_value_heads")
            };
            if !each.values().all(|it| it.as_object().is_some_and(known)) {
                return Err(Error::custom(
                    "`per_layer_config` changes more than the layers' heads",
                ));
            }
            size = serde_json::from_value(first["head_dim"].clone())?;
            global = serde_json::from_value(first["num_key_value_heads"].clone())?;
        }
        self.keys.insert("head_dim".into(), size.into());
        let counts =
            has_windows.iter().map(|it| if *it == 1 { local } else { global.unwrap_or(local) });
        self.list("attention.head_count_kv", &Vec::from_iter(counts));
        Ok(())
    }

    fn rotated_part(&mut self) -> Result<()> {
        let key = "partial_rotary_factor";
        if let Some(inner) = self.take_from_ropes(key) {
            self.keys.insert(key.into(), inner);
        }
        self.own.rotated_part = self.take(key)?;
        Ok(())
    }

    /// Lists under `ours` which layers are of the kind `first`, where the others attend to all.
    fn layer_kinds(&mut self, first: &str, ours: &str) -> Result<Option<Vec<i32>>> {
        let Some(kinds) = self.take::<Vec<String>>("layer_types")? else { return Ok(None) };
        if kinds.iter().any(|it| it != first && it != "full_attention") {
            return Err(Error::custom("it has other `layer_types`"));
        }
        let listed = Vec::from_iter(kinds.iter().map(|it| i32::from(it == first)));
        self.list(ours, &listed);
        Ok(Some(listed))
    }

    fn take_from_ropes(&mut self, key: &str) -> Option<Value> {
        let [older, newer] =
            ROPES.map(|rope| self.keys.get_mut(rope)?.as_object_mut()?.remove(key));
        older.or(newer)
    }

    fn take<T: DeserializeOwned>(&mut self, key: &str) -> Result<Option<T>> {
        let named = |error| Error::custom(format!("`{key}`: {error}"));
        serde_json::from_value(self.keys.remove(key).unwrap_or_default()).map_err(named)
    }

    /// Takes keys that change no answer, with spaces between.
    fn skip(&mut self, keys: &str) {
        keys.split(' ').for_each(|key| _ = self.keys.remove(key));
    }

    /// Takes those that have the value that is computed.
    fn skip_usual(&mut self, usual: &Value) {
        self.keys.retain(|key, value| usual.get(key) != Some(value));
    }

    fn full(&self, key: &str) -> String {
        format!("{}.{key}", self.family)
    }

    fn size(&mut self, theirs: &str, ours: &str) -> Result<Option<u32>> {
        self.take(theirs).inspect(|size| self.set_size(ours, *size))
    }

    fn set_size(&mut self, ours: &str, size: Option<u32>) {
        size.inspect(|size| self.own.metadata.set_integer(&self.full(ours), *size as usize));
    }

    fn number(&mut self, theirs: &str, ours: &str) -> Result<()> {
        self.take(theirs)?
            .inspect(|number| self.own.metadata.set_number(&self.full(ours), *number));
        Ok(())
    }

    fn list(&mut self, ours: &str, values: &[i32]) {
        self.own.metadata.set_integers(&self.full(ours), values);
    }
}
