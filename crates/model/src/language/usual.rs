//! What is usual for a stage. The crate `audit` measures it on one session when the model is split,
//! and the manifest carries it to every role.

use std::collections::BTreeMap;

use bytemuck::{bytes_of, cast_slice};
use serde::{Deserialize, Serialize};

use super::gguf::Metadata;
use crate::{Class, Element, Seal, format};

/// Prose, code and numbers. The session is its first tokens.
const TEXT: &str = "The ferry left at seven, and by noon the island was only a grey line behind us. \
    \"Do you think they'll remember to feed the cat?\" Maria asked.\n\
    def mean(values):\n    return sum(values) / len(values)\n\
    In 1854, 616 people died of cholera in Soho. Why? A doctor traced the outbreak to one pump.\n\
    To make bread you need flour, water, salt and time. Mix them, wait until the dough has doubled, \
    and bake it in a hot oven. Prices rose by 3.5% last year, while wages hardly changed, \
    so many families now spend less on travel than they did before.";
const ROWS: usize = 128;
const TOKEN_BYTES_MAX: usize = 32;

/// One stage's calibration.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Calibration {
    /// For each class, each channel's usual error.
    pub usual_error: BTreeMap<Class, Channels>,
    /// What the rounding of angles adds to a row's error in `fp32`, in usual errors, for each row
    /// before it.
    pub angle_error: f32,
    /// The largest size of any value in the stage. Near 65,504, `fp16` cannot run it.
    pub peak: f32,
    /// A session's first input row, which is unlike all others.
    pub first_row: Channels,
    /// The mean of the later input rows.
    pub mean: Channels,
    /// Their standard deviation.
    pub deviation: Channels,
    /// For [`Self::assert_intact`].
    #[serde(skip)]
    pub seal: Seal,
}

/// A number for each channel. Written as hexadecimal little-endian `bf16`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Channels(pub Vec<f32>);

impl Calibration {
    /// Panics if any of its numbers has changed since the first call. Call it after they were used.
    pub fn assert_intact(&self) {
        let classes: Vec<_> = self.usual_error.keys().map(|class| *class as u8).collect();
        let rows = self.usual_error.values().chain([&self.first_row, &self.mean, &self.deviation]);
        let plain = [&classes[..], bytes_of(&self.angle_error), bytes_of(&self.peak)];
        self.seal.assert_holds(rows.map(|it| cast_slice(&it.0)).chain(plain));
    }

    pub(super) fn fits(&self, width: usize) -> bool {
        let usable = |class| {
            let usual = self.usual_error.get(&class).filter(|it| it.0.len() == width);
            usual.is_some_and(|it| it.0.iter().all(|error| error.is_normal() && *error > 0.0))
        };
        Class::LANGUAGE.into_iter().all(usable)
            && self.angle_error.is_finite()
            && [&self.first_row, &self.mean, &self.deviation].iter().all(|it| it.0.len() == width)
    }
}

/// The session's tokens. The longest match is near enough to any tokenizer's choice.
pub(super) fn tokens(metadata: &Metadata, vocabulary: usize) -> Vec<u32> {
    let pieces = metadata.texts("tokenizer.ggml.tokens").unwrap_or_default();
    let spelled = pieces.iter().map(|it| it.replace(['Ġ', '▁'], " ").replace('Ċ', "\n"));
    let known: BTreeMap<String, u32> =
        spelled.zip(0..vocabulary as u32).filter(|(piece, _)| TEXT.contains(piece)).collect();
    let first = metadata.integer("tokenizer.ggml.bos_token_id").unwrap_or(0) % vocabulary as u64;
    let (mut tokens, mut rest) = (vec![first as u32], TEXT);
    while tokens.len() < ROWS && !rest.is_empty() {
        let mut lengths = (1..=rest.len().min(TOKEN_BYTES_MAX)).rev();
        let longest = lengths.find_map(|length| Some((length, *known.get(&rest[..length])?)));
        let (length, token) = longest.unwrap_or((1, (rest.len() % vocabulary) as u32));
        tokens.push(token);
        rest = &rest[length..];
    }
    tokens
}

impl Channels {
    /// Rounds `values` as writing them would.
    pub fn new(mut values: Vec<f32>) -> Self {
        Class::Bf16.round(&mut values);
        Self(values)
    }
}

impl From<Channels> for String {
    fn from(channels: Channels) -> Self {
        hex::encode(format::encode(&channels.0, Element::Bf16))
    }
}

impl TryFrom<String> for Channels {
    type Error = hex::FromHexError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        Ok(Self(format::decode(&hex::decode(text)?, Element::Bf16)))
    }
}
