//! The parts of a whole model's file. No weight is copied or changed.

use std::ops::Range;

use super::{
    ends::{self, Ends},
    family::{Architecture, FIRST_LAYER_KEY, MODEL_LAYERS_KEY, ROTARY_FACTORS},
    gguf::Gguf,
    reference::Layers,
    usual,
};
use crate::{Matrix, ModelError};

/// Checks that all of `whole` can be served, and embeds the session that calibrates it.
pub fn usual_input(whole: &Gguf) -> Result<(Architecture, Matrix), ModelError> {
    if whole.metadata.has(FIRST_LAYER_KEY) || whole.metadata.has(MODEL_LAYERS_KEY) {
        return Err(ModelError::Unsupported("it is one stage of a model".into()));
    }
    let ends = Ends::new(whole.clone())?;
    Layers::new(whole)?;
    // Each layer has refused what it does not use of its own.
    let layers: Vec<_> =
        ends.architecture().layers.clone().map(|it| format!("blk.{it}.")).collect();
    let known = |name: &str| {
        layers.iter().any(|it| name.starts_with(it))
            || name == ROTARY_FACTORS
            || ends::TENSORS.contains(&name)
    };
    if let Some(name) = whole.tensors.keys().find(|name| !known(name)) {
        return Err(ModelError::Unsupported(format!("it has a tensor `{name}`")));
    }
    let x = ends.embed(&usual::tokens(ends.metadata(), ends.vocabulary()));
    Ok((ends.architecture().clone(), x))
}

/// A file with no layers.
pub(super) fn ends_of(whole: &Gguf) -> Gguf {
    let mut ends = whole.clone();
    ends.tensors.retain(|name, _| !name.starts_with("blk."));
    ends
}

/// A file with just `layers`, numbered from 0.
pub fn stage_of(whole: &Gguf, layers: Range<usize>) -> Result<Gguf, ModelError> {
    let (model, mut metadata) = (Architecture::of(whole)?, whole.metadata.clone());
    metadata.retain(|key| !key.starts_with("tokenizer."));
    metadata.set_integer(&format!("{}.block_count", model.family), layers.len());
    metadata.set_integer(FIRST_LAYER_KEY, layers.start);
    metadata.set_integer(MODEL_LAYERS_KEY, model.layers.len());
    let renamed = |name: &str| {
        let (layer, rest) = name.strip_prefix("blk.")?.split_once('.')?;
        let layer = layer.parse().ok().filter(|layer| layers.contains(layer))?;
        Some(format!("blk.{}.{rest}", layer - layers.start))
    };
    let tensors = whole.tensors.iter().filter_map(|(name, tensor)| {
        let name = if name == ROTARY_FACTORS { name.clone() } else { renamed(name)? };
        Some((name, tensor.clone()))
    });
    Ok(Gguf { metadata, tensors: tensors.collect() })
}
