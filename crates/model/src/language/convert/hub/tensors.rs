//! A model's safetensors files. Their weights stay where they are mapped, but for a Llama's queries and keys.

use std::{collections::BTreeMap, fs::File, path::Path};

use bytes::Bytes;
use itertools::Itertools;
use memmap2::Mmap;
use safetensors::{Dtype, SafeTensors};
use serde::Deserialize;

use super::{config::Config, optional, unreadable, unsupported};
use crate::{
    ModelError,
    language::{Gguf, Quantisation, Stored},
};

/// The names here and in GGUF, of the ends' tensors and of a layer's.
const ENDS: [(&str, &str); 3] =
    [("model.embed_tokens", "token_embd"), ("model.norm", "output_norm"), ("lm_head", "output")];
const LAYER: [(&str, &str); 11] = [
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
        // Older files also hold the rotation's frequencies, which the configuration gives.
        for (name, view) in tensors.iter().filter(|(name, _)| !name.ends_with(".inv_freq")) {
            let renamed =
                rename(name).ok_or_else(|| unsupported(format!("it has a tensor `{name}`")))?;
            let is_turned = config.model_type == "llama"
                && [".attn_q.", ".attn_k."].iter().any(|it| renamed.contains(it));
            let values = bytes.slice_ref(view.data());
            let head_size = is_turned.then(|| config.head_size());
            let stored = store(values, view.dtype(), view.shape(), head_size);
            let why = || format!("its `{name}` is {} of shape {:?}", view.dtype(), view.shape());
            to.tensors.insert(renamed, stored.ok_or_else(|| unsupported(why()))?);
        }
    }
    if !config.tie_word_embeddings && !to.tensors.contains_key("output.weight") {
        return Err(ModelError::Damaged("it has no tensor `lm_head.weight`".into()));
    }
    Ok(())
}

fn rename(name: &str) -> Option<String> {
    let (module, kind) = name.rsplit_once('.').filter(|it| ["weight", "bias"].contains(&it.1))?;
    let find = |table: &[(&str, &'static str)], module: &str| {
        table.iter().find(|(theirs, _)| *theirs == module).map(|(_, ours)| *ours)
    };
    match module.strip_prefix("model.layers.").and_then(|it| it.split_once('.')) {
        Some((layer, module)) => Some(format!("blk.{layer}.{}.{kind}", find(&LAYER, module)?)),
        None => Some(format!("{}.{kind}", find(&ENDS, module)?)),
    }
}

/// With a `head_size`, the two halves of each head are interleaved, as a Llama's are in GGUF.
fn store(
    mut bytes: Bytes,
    kind: Dtype,
    shape: &[usize],
    head_size: Option<usize>,
) -> Option<Stored> {
    let quantisation = match kind {
        Dtype::F32 => Quantisation::F32,
        Dtype::F16 => Quantisation::F16,
        Dtype::BF16 => Quantisation::BF16,
        _ => return None,
    };
    if bytes.is_empty() || !(1..=2).contains(&shape.len()) {
        return None;
    }
    if let Some(size) = head_size {
        let rows: Vec<_> = bytes.chunks(bytes.len() / shape[0]).collect();
        let heads = rows.len().is_multiple_of(size).then(|| rows.chunks(size))?;
        let turned = heads.flat_map(|head| head[..size / 2].iter().interleave(&head[size / 2..]));
        bytes = turned.copied().collect::<Vec<_>>().concat().into();
    }
    let stored = Stored::unchecked(bytes, shape[shape.len() - 1], quantisation);
    // GGUF keeps gains and biases in `F32`, and ggml counts on that.
    let as_vector = || Stored::quantise(&stored.to_f32(), shape[0], Quantisation::F32);
    Some(if shape.len() == 1 { as_vector() } else { stored })
}
