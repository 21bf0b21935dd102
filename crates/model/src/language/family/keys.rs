//! A family's keys in a file, and which of them have been read.

use std::{cell::RefCell, collections::BTreeSet};

use super::MODEL_LAYERS_KEY;
use crate::{ModelError, language::Metadata};

/// Keys that begin so say where a file came from, or are read elsewhere.
const OTHERS_KEYS: [&str; 7] =
    ["general.", "quantize.", "training.", "mradermacher.", "split.", "tokenizer.", "hearthmesh."];
/// These of a family's keys say what its tensors show, or matter only to layers that it does not have.
/// A converter copies them from any configuration that names them.
const HARMLESS: [&str; 11] = [
    "vocab_size",
    "attention.layer_norm_epsilon",
    "expert_gating_func",
    "expert_group_count",
    "expert_group_used_count",
    "expert_shared_feed_forward_length",
    "rope.freq_base_swa",
    "tensor_data_layout",
    "expert_used_count",
    "rope.scaling.finetuned",
    "rope.scaling.original_context_length",
];
/// No size of a real model comes near this, so products of two sizes cannot overflow.
pub(super) const SIZE_MAX: u64 = 1 << 24;

/// The metadata whose keys begin with the family's name.
pub(super) struct Keys<'a> {
    pub metadata: &'a Metadata,
    pub family: &'a str,
    /// Those that have given a value. One of the wrong type gives none.
    read: RefCell<BTreeSet<String>>,
}

impl<'a> Keys<'a> {
    pub fn new(metadata: &'a Metadata, family: &'a str) -> Self {
        Self { metadata, family, read: RefCell::default() }
    }

    pub fn full(&self, key: &str) -> String {
        format!("{}.{key}", self.family)
    }

    pub fn get<T>(&self, key: &str, value: impl Fn(&str) -> Option<T>) -> Option<T> {
        let key = self.full(key);
        value(&key).inspect(|_| _ = self.read.borrow_mut().insert(key))
    }

    pub fn number(&self, key: &str) -> Option<f64> {
        self.get(key, |key| self.metadata.number(key))
    }

    pub fn text(&self, key: &str) -> Option<&str> {
        self.get(key, |key| self.metadata.text(key))
    }

    pub fn refuse_the_rest(self) -> Result<(), ModelError> {
        let mut known = self.read.take();
        known.extend(HARMLESS.map(|key| self.full(key)));
        let is_known =
            |key: &str| known.contains(key) || OTHERS_KEYS.iter().any(|it| key.starts_with(it));
        let why =
            |key| format!("its key `{key}` may change what it computes, and is not understood");
        let unknown = self.metadata.keys().find(|key| !is_known(key));
        unknown.map_or(Ok(()), |key| Err(ModelError::Unsupported(why(key))))
    }

    pub fn size(&self, key: &str) -> Result<usize, ModelError> {
        let size = self
            .get(key, |key| self.metadata.integer(key))
            .filter(|it| (1..=SIZE_MAX).contains(it));
        size.map(|size| size as usize).ok_or_else(|| self.unusable(key))
    }

    /// A size for each of the model's layers, if `key` gives that and it `is_allowed`. An absurd one is 0.
    pub fn list(&self, key: &str, is_allowed: bool) -> Option<Vec<usize>> {
        let numbers = self.get(key, |key| self.metadata.numbers(key).filter(|_| is_allowed))?;
        Some(
            numbers
                .into_iter()
                .map(|it| if it <= SIZE_MAX as f64 { it as usize } else { 0 })
                .collect(),
        )
    }

    /// Refuses a model for `what` it has, unless `key` is absent or has the `usual` value.
    pub fn require(&self, key: &str, usual: f64, what: &str) -> Result<(), ModelError> {
        match self.number(key).is_none_or(|it| it == usual) {
            true => Ok(()),
            false => Err(ModelError::Unsupported(format!("it has {what} (`{}`)", self.full(key)))),
        }
    }

    pub fn size_or(&self, key: &str, default: usize) -> Result<usize, ModelError> {
        if self.metadata.has(&self.full(key)) { self.size(key) } else { Ok(default) }
    }

    pub fn positive_or(&self, key: &str, default: f64) -> Result<f64, ModelError> {
        let number = self.number(key).unwrap_or(default);
        if number.is_normal() && number > 0.0 { Ok(number) } else { Err(self.unusable(key)) }
    }

    /// How many layers the whole model has, though the file be a stage's.
    pub fn model_layers(&self) -> Result<usize, ModelError> {
        let stated = self.metadata.integer(MODEL_LAYERS_KEY).map(|it| it.min(SIZE_MAX) as usize);
        stated.map_or_else(|| self.size("block_count"), Ok)
    }

    /// The last of every so many layers is of another kind. `key` gives that number, or says of each of
    /// the model's layers whether it is of the first kind.
    pub fn period(&self, key: &str, default: usize) -> Result<usize, ModelError> {
        let Some(is_first_kind) = self.get(key, |key| self.metadata.numbers(key)) else {
            return self.size_or(key, default);
        };
        let period = 1 + is_first_kind.iter().take_while(|it| **it != 0.0).count();
        let repeated = (1..=self.model_layers()?).map(|layer| !layer.is_multiple_of(period));
        if repeated.eq(is_first_kind.iter().map(|it| *it != 0.0)) {
            return Ok(period);
        }
        Err(ModelError::Unsupported(format!("its `{}` does not repeat", self.full(key))))
    }

    pub fn unusable(&self, key: &str) -> ModelError {
        ModelError::Damaged(format!("`{}` is missing or absurd", self.full(key)))
    }
}
