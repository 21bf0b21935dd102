//! What is usual for a stage, measured on one session when the model is split.
//!
//! The usual error weighs the channels, clears rows without the cost of shadows, and says which
//! rows are sensitive.

use std::{
    collections::BTreeMap,
    thread::{self, ScopedJoinHandle},
};

use serde::{Deserialize, Serialize};

use super::{
    cache::Cache,
    family::Attention,
    gguf::Metadata,
    layers::Layers,
    machine::Machine,
    shadow::Shadow,
    stage::{Peak, norms, own_errors, weighed_errors},
};
use crate::{Class, Element, Matrix, ModelError, format};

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
/// No channel's usual error is taken to be below this share of the median channel's.
const FLOOR: f32 = 0.5;
/// Where the error of angles is measured.
const LATE_POSITION: usize = 3_000;

/// The reference, with the errors that a shadow's angles have from [`LATE_POSITION`] on.
struct LateAngles;

impl Machine for LateAngles {
    fn angles(&mut self, position: usize, attention: &Attention) -> Vec<f64> {
        Shadow::engine(Class::Fp32, 1).angles(LATE_POSITION + position, attention)
    }
}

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
}

/// A number for each channel. Written as hexadecimal little-endian `bf16`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Channels(pub Vec<f32>);

impl Calibration {
    /// Measures `layers` on the input `x`, and gives their exact output too.
    pub(crate) fn measure(layers: &Layers, x: &Matrix) -> Result<(Self, Matrix), ModelError> {
        let (mut peak, classes) = (Peak::default(), layers.architecture().classes());
        let run = |machine: &mut dyn Machine| layers.forward(x, &mut Cache::default(), machine);
        // No pass needs another's result, and all read the same weights at about the same time.
        let (exact, late, shadows) = thread::scope(|scope| {
            let each = |class| scope.spawn(move || Shadow::run(layers, x, class, 0, 0));
            let shadows: Vec<_> = classes.iter().copied().map(each).collect();
            let late = scope.spawn(|| run(&mut LateAngles));
            let end = |pass: ScopedJoinHandle<Matrix>| pass.join().expect("a pass does not panic");
            (run(&mut peak), end(late), shadows.into_iter().map(end).collect::<Vec<_>>())
        });
        if !exact.values().iter().all(|value| value.is_finite()) {
            let layers = &layers.architecture().layers;
            return Err(ModelError::Damaged(format!("layers {layers:?} give no finite result")));
        }
        let usual = |(class, y): (&Class, _)| (*class, usual_error(x, y, &exact, *class));
        let usual_error = classes.iter().zip(shadows).map(usual).collect();
        let mean = by_channel(x, |_, value| value);
        let variance = by_channel(x, |channel, value| (value - mean[channel]).powi(2));
        let mut calibration = Self {
            usual_error,
            angle_error: 0.0,
            peak: peak.0,
            first_row: Channels::new(x.row(0).into()),
            mean: Channels::new(mean),
            deviation: Channels::new(variance.into_iter().map(f32::sqrt).collect()),
        };
        let weights = calibration.weights(0, x, &exact, Class::Fp32);
        if late != exact {
            let mut sizes = norms(&weighed_errors(&late, &exact, &weights));
            sizes.sort_by(f32::total_cmp);
            calibration.angle_error = sizes[sizes.len() / 2] / LATE_POSITION as f32;
        }
        Ok((calibration, exact))
    }

    /// For rows from `position` on: times these, the usual error of each has a norm of 1.
    pub(super) fn weights(&self, position: usize, x: &Matrix, y: &Matrix, class: Class) -> Matrix {
        let (usual, root) = (&self.usual_error[&class].0, (x.width() as f32).sqrt());
        let angle_error = if class == Class::Fp32 { self.angle_error } else { 0.0 };
        let mut weights = y.clone();
        for row in 0..x.rows() {
            let growth = (angle_error * (position + row) as f32).max(1.0);
            let errors = own_errors(x.row(row), y.row(row), class).zip(usual);
            for (weight, (own, usual)) in weights.row_mut(row).iter_mut().zip(errors) {
                *weight = 1.0 / ((own + usual) * root * growth);
            }
        }
        weights
    }

    /// Whether the stage's usual values are so far inside the range of `class` that none overflows.
    pub fn is_held_by(&self, class: Class) -> bool {
        !Peak(self.peak).may_overflow(class)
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

fn usual_error(x: &Matrix, shadow: Matrix, exact: &Matrix, class: Class) -> Channels {
    let mut errors = shadow;
    for row in 0..x.rows() {
        // What a value's own size explains is allowed for apart, row by row.
        let own = own_errors(x.row(row), exact.row(row), class);
        for ((y, exact), own) in errors.row_mut(row).iter_mut().zip(exact.row(row)).zip(own) {
            *y = ((*y - exact).abs() - own).max(0.0);
        }
    }
    // Mean sizes, which a few wild rows move less than they move mean squares.
    let usual = by_channel(&errors, |_, error| error * 1.25);
    let mut sorted = usual.clone();
    sorted.sort_by(f32::total_cmp);
    let floor = (FLOOR * sorted[sorted.len() / 2]).max(1e-18);
    Channels::new(usual.into_iter().map(|error| error.max(floor)).collect())
}

/// The mean of `term` in each channel, over all rows but the first.
fn by_channel(matrix: &Matrix, term: impl Fn(usize, f32) -> f32) -> Vec<f32> {
    let sum = |at| (1..matrix.rows()).map(|row| term(at, matrix.row(row)[at])).sum::<f32>();
    (0..matrix.width()).map(|channel| sum(channel) / (matrix.rows() - 1) as f32).collect()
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
    fn new(mut values: Vec<f32>) -> Self {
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
