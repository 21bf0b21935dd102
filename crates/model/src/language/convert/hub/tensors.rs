//! A model's safetensors files. Their weights stay where they are mapped.

use std::{collections::BTreeMap, fs::File, path::Path};

use bytes::Bytes;
use itertools::Itertools;
use memmap2::Mmap;
use safetensors::{Dtype, SafeTensors};
use serde::Deserialize;

use super::{
    config::Config,
    fp8,
    fused::{self, Mapped},
    optional, qwen35, unreadable, unsupported,
};
use crate::{
    ModelError,
    language::{Gguf, Metadata, Quantisation, Stored},
};

/// The names here and in GGUF, of the ends' tensors and of a layer's.
const ENDS: [(&str, &str); 3] =
    [("model.embed_tokens", "token_embd"), ("model.norm", "output_norm"), ("lm_head", "output")];
const LAYER: [(&str, &str); 35] = [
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
    ("self_attn.qkv_proj", "attn_qkv"),
    ("mlp.gate_up_proj", "ffn_up"),
    ("pre_feedforward_layernorm", "ffn_norm"),
    ("post_feedforward_layernorm", "post_ffw_norm"),
    ("pre_feedforward_layernorm_2", "pre_ffw_norm_2"),
    ("post_feedforward_layernorm_1", "post_ffw_norm_1"),
    ("post_feedforward_layernorm_2", "post_ffw_norm_2"),
    ("router.proj", "ffn_gate_inp"),
    ("post_self_attn_layernorm", "post_attention_norm"),
    ("post_mlp_layernorm", "post_ffw_norm"),
    ("linear_attn.in_proj_qkv", "attn_qkv"),
    ("linear_attn.in_proj_z", "attn_gate"),
    ("linear_attn.in_proj_a", "ssm_alpha"),
    ("linear_attn.in_proj_b", "ssm_beta"),
    ("linear_attn.conv1d", "ssm_conv1d"),
    ("linear_attn.norm", "ssm_norm"),
    ("linear_attn.out_proj", "ssm_out"),
    ("mlp.shared_expert.gate_proj", "ffn_gate_shexp"),
    ("mlp.shared_expert.up_proj", "ffn_up_shexp"),
    ("mlp.shared_expert.down_proj", "ffn_down_shexp"),
    ("mlp.shared_expert_gate", "ffn_gate_inp_shexp"),
];
/// A layer's tensors that are called neither weight nor bias.
const BARE: [(&str, &str); 10] = [
    ("self_attn.sinks", "attn_sinks.weight"),
    ("linear_attn.A_log", "ssm_a"),
    ("linear_attn.dt_bias", "ssm_dt.bias"),
    ("router.scale", "ffn_gate_inp.scale"),
    ("router.per_expert_scale", "ffn_down_exps.scale"),
    ("experts.gate_up_proj", "ffn_gate_up_exps.weight"),
    ("experts.down_proj", "ffn_down_exps.weight"),
    ("layer_scalar", "layer_output_scale.weight"),
    ("mlp.experts.gate_up_proj", "ffn_gate_up_exps.weight"),
    ("mlp.experts.down_proj", "ffn_down_exps.weight"),
];
/// Older files also hold the rotation's frequencies, which the configuration gives. Pictures and sound are not
/// served, and nor are layers that guess the token after next.
const UNUSED: [&str; 9] = [
    ".inv_freq",
    "vision_tower.",
    "multi_modal_projector.",
    "visual.",
    "embed_vision.",
    "vision_embedder.",
    "audio_tower.",
    "embed_audio.",
    "mtp.",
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
        for (name, view) in
            tensors.iter().filter(|(name, _)| !UNUSED.iter().any(|it| name.contains(it)))
        {
            let (kind, shape) = (view.dtype(), view.shape().to_vec());
            let tensor = Mapped { bytes: bytes.slice_ref(view.data()), kind, shape };
            all.insert(name.replacen("language_model.", "", 1), tensor);
        }
    }
    let family = config.family();
    for (name, tensor) in all.iter().filter(|(name, _)| !fp8::is_scale(name, &all)) {
        let odd =
            || unsupported(format!("its `{name}` is {} of shape {:?}", tensor.kind, tensor.shape));
        if family == "gpt-oss" && fused::parse(name).is_some() {
            to.tensors.extend(fused::split(name, &all).ok_or_else(odd)?);
            continue;
        }
        let renamed =
            rename(name, family).ok_or_else(|| unsupported(format!("it has a tensor `{name}`")))?;
        let stored = match (tensor.kind, &config.quantization_config) {
            (Dtype::F8_E4M3, Some(how)) => fp8::read(name, &all, how),
            _ => tensor.floats(),
        };
        let stored =
            stored.and_then(|it| arrange(&renamed, it, config, &to.metadata)).ok_or_else(odd)?;
        let stored =
            if tensor.shape.len() == 1 { as_vector(&renamed, &stored, family) } else { stored };
        to.tensors.insert(renamed, stored);
    }
    if !config.tie_word_embeddings && !to.tensors.contains_key("output.weight") {
        return Err(ModelError::Damaged("it has no tensor `lm_head.weight`".into()));
    }
    Ok(())
}

fn rename(name: &str, family: &str) -> Option<String> {
    let find = |table: &[(&str, &'static str)], module: &str| {
        table.iter().find(|(theirs, _)| *theirs == module).map(|(_, ours)| *ours)
    };
    let of_layer = name.strip_prefix("model.layers.").and_then(|it| it.split_once('.'));
    if let Some((layer, ours)) =
        of_layer.and_then(|(layer, rest)| Some((layer, find(&BARE, rest)?)))
    {
        return Some(format!("blk.{layer}.{ours}"));
    }
    let rest = of_layer.map_or(name, |(_, rest)| rest);
    let (module, kind) = rest.rsplit_once('.').filter(|it| ["weight", "bias"].contains(&it.1))?;
    let Some((layer, _)) = of_layer else {
        return Some(format!("{}.{kind}", find(&ENDS, module)?));
    };
    if let Some((_, expert)) = module.split_once(".experts.") {
        let (number, module) = expert.split_once('.')?;
        return Some(format!("blk.{layer}.{}.{number}.{kind}", find(&EXPERT, module)?));
    }
    let keeps_its_name = ["gpt-oss", "qwen35", "gemma"].iter().any(|it| family.starts_with(it));
    let ours = match module {
        "post_attention_layernorm" if keeps_its_name => "post_attention_norm",
        _ => find(&LAYER, module)?,
    };
    Some(format!("blk.{layer}.{ours}.{kind}"))
}

/// Puts rows into the order that GGUF has. None if they do not fit the model's `keys`.
fn arrange(name: &str, stored: Stored, config: &Config, keys: &Metadata) -> Option<Stored> {
    match config.family() {
        // The two halves of each head are interleaved.
        "llama" | "mistral3" | "smollm3" | "granite"
            if [".attn_q.", ".attn_k."].iter().any(|it| name.contains(it)) =>
        {
            let (rows, size) = (stored.rows(), config.head_size());
            let source =
                move |row| row / size * size + row % size / 2 + row % size % 2 * (size / 2);
            rows.is_multiple_of(size).then(|| stored.picked(rows, source))
        }
        family @ ("qwen35" | "qwen35moe") => qwen35::arrange(name, stored, family, keys),
        _ => Some(stored),
    }
}

/// GGUF keeps gains and biases in `F32`, and ggml counts on that. Some families store their gains less 1.
fn as_vector(name: &str, column: &Stored, family: &str) -> Stored {
    let mut values = column.to_f32();
    let is_norm = name.ends_with("_norm.weight") && !name.contains("ssm_norm");
    if is_norm && (family == "gemma3" || family.starts_with("qwen35")) {
        values.iter_mut().for_each(|gain| *gain += 1.0);
    }
    Stored::quantise(&values, values.len(), Quantisation::F32)
}
