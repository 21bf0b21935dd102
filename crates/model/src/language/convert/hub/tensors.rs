//! A model's safetensors files. Their weights stay where they are mapped.

use std::{collections::BTreeMap, fs::File, path::Path};

use bytes::Bytes;
use itertools::Itertools;
use memmap2::Mmap;
use safetensors::{Dtype, SafeTensors};
use serde::Deserialize;

use super::{
    config::Config,
    fused::{self, Mapped},
    optional, unreadable, unsupported,
};
use crate::{
    ModelError,
    language::{Gguf, Quantisation, Stored},
};

/// The names here and in GGUF, of the ends' tensors and of a layer's.
const ENDS: [(&str, &str); 3] =
    [("model.embed_tokens", "token_embd"), ("model.norm", "output_norm"), ("lm_head", "output")];
const LAYER: [(&str, &str); 14] = [
    ("input_layernorm", "attn_norm"),
    ("self_attn.q_proj", "attn_q"),
    ("self_attn.k_proj", "attn_k"),
    ("self_attn.v_proj", "attn_v"),
    ("self_attn.q_norm", "attn_q_norm"),
    ("self_attn.k_norm", "attn_k_norm"),
    ("self_attn.o_proj", "attn_output"),
    ("post_attention_layernorm", "ffn_norm"),
    ("mlp.gate_proj", "ffn_gate"),
    ("mlp.up_proj", "ffn_up"),
    ("mlp.down_proj", "ffn_down"),
    ("mlp.gate", "ffn_gate_inp"),
    ("mlp.router", "ffn_gate_inp"),
    ("block_sparse_moe.gate", "ffn_gate_inp"),
];
/// Qwen's names for an expert's, and Mixtral's.
const EXPERT: [(&str, &str); 6] = [
    ("gate_proj", "ffn_gate"),
    ("up_proj", "ffn_up"),
    ("down_proj", "ffn_down"),
    ("w1", "ffn_gate"),
    ("w3", "ffn_up"),
    ("w2", "ffn_down"),
];

/// For a model in several files, which has each tensor.
#[derive(Deserialize)]
struct Index {
    weight_map: BTreeMap<String, String>,
}

pub(super) fn add(folder: &Path, config: &Config, to: &mut Gguf) -> Result<(), ModelError> {
    let names = match optional::<Index>(folder, "model.safetensors.index.json")? {
        Some(index) => index.weight_map.into_values().unique().collect(),
        None => vec!["model.safetensors".to_owned()],
    };
    let mut all = BTreeMap::new();
    for name in names {
        if name.contains('/') {
            return Err(ModelError::Damaged(format!(
                "its index names `{name}`, in another folder"
            )));
        }
        let file = File::open(folder.join(&name)).map_err(|it| unreadable(&name, it))?;
        // SAFETY: only commands that split or measure a model map it, while nothing writes it.
        let bytes = Bytes::from_owner(unsafe { Mmap::map(&file)? });
        let tensors = SafeTensors::deserialize(&bytes).map_err(|it| unreadable(&name, it))?;
        for (name, view) in tensors.iter().filter(|(name, _)| is_needed(name)) {
            let (kind, shape) = (view.dtype(), view.shape().to_vec());
            let tensor = Mapped { bytes: bytes.slice_ref(view.data()), kind, shape };
            all.insert(name.replacen("language_model.", "", 1), tensor);
        }
    }
    let family = config.family();
    for (name, tensor) in &all {
        let odd =
            || unsupported(format!("its `{name}` is {} of shape {:?}", tensor.kind, tensor.shape));
        if family == "gpt-oss" && fused::parse(name).is_some() {
            to.tensors.extend(fused::split(name, &all).ok_or_else(odd)?);
            continue;
        }
        let mut renamed =
            rename(name).ok_or_else(|| unsupported(format!("it has a tensor `{name}`")))?;
        if family == "gpt-oss" {
            renamed = renamed.replace("ffn_norm", "post_attention_norm");
        }
        let is_turned = ["llama", "mistral3", "smollm3"].contains(&family)
            && [".attn_q.", ".attn_k."].iter().any(|it| renamed.contains(it));
        let stored = store(tensor, is_turned.then(|| config.head_size()));
        to.tensors.insert(renamed, stored.ok_or_else(odd)?);
    }
    if !config.tie_word_embeddings && !to.tensors.contains_key("output.weight") {
        return Err(ModelError::Damaged("it has no tensor `lm_head.weight`".into()));
    }
    Ok(())
}

/// Older files also hold the rotation's frequencies, which the configuration gives. Pictures are not served.
fn is_needed(name: &str) -> bool {
    ![".inv_freq", "vision_tower.", "multi_modal_projector."].iter().any(|it| name.contains(it))
}

fn rename(name: &str) -> Option<String> {
    if let Some(layer) = name.strip_suffix(".self_attn.sinks") {
        return Some(format!("blk.{}.attn_sinks.weight", layer.strip_prefix("model.layers.")?));
    }
    let (module, kind) = name.rsplit_once('.').filter(|it| ["weight", "bias"].contains(&it.1))?;
    let find = |table: &[(&str, &'static str)], module: &str| {
        table.iter().find(|(theirs, _)| *theirs == module).map(|(_, ours)| *ours)
    };
    match module.strip_prefix("model.layers.").and_then(|it| it.split_once('.')) {
        Some((layer, module)) => match module.split_once(".experts.") {
            Some((_, expert)) => {
                let (number, module) = expert.split_once('.')?;
                Some(format!("blk.{layer}.{}.{number}.{kind}", find(&EXPERT, module)?))
            }
            None => Some(format!("blk.{layer}.{}.{kind}", find(&LAYER, module)?)),
        },
        None => Some(format!("{}.{kind}", find(&ENDS, module)?)),
    }
}

/// With a `head_size`, the two halves of each head are interleaved, as a Llama's are in GGUF.
fn store(Mapped { bytes, kind, shape }: &Mapped, head_size: Option<usize>) -> Option<Stored> {
    let quantisation = match kind {
        Dtype::F32 => Quantisation::F32,
        Dtype::F16 => Quantisation::F16,
        Dtype::BF16 => Quantisation::BF16,
        _ => return None,
    };
    if bytes.is_empty() || !(1..=2).contains(&shape.len()) {
        return None;
    }
    // A vector is a column here, so that its values can be picked as rows are.
    let mut stored = Stored::unchecked(bytes.clone(), *shape.get(1).unwrap_or(&1), quantisation);
    if let Some(size) = head_size {
        if !shape[0].is_multiple_of(size) {
            return None;
        }
        let source = move |row| row / size * size + row % size / 2 + row % size % 2 * (size / 2);
        stored = stored.picked(shape[0], source);
    }
    // GGUF keeps gains and biases in `F32`, and ggml counts on that.
    let as_vector = || Stored::quantise(&stored.to_f32(), shape[0], Quantisation::F32);
    Some(if shape.len() == 1 { as_vector() } else { stored })
}
