//! Turns a model's file into the weights of the integer arithmetic, and reads those back.
//!
//! Built-in text goes through the source's layers in `f32`, one layer at a time. What each matrix is
//! given there decides how it is rounded. Other text goes through both models, to measure the result.
//! journal/converting-models.md has what each technique gains.
//!
//! Invariants:
//! - No more than one matrix is in memory as `f32`, and no more than one stage as integers.
//! - To [`Weights::W8`], a source gives the same bytes on every machine.

mod checkpoints;
mod experts;
mod feedback;
mod file;
mod hub;
mod layer;
mod observe;
mod ordinary;
mod projection;
mod quality;

use std::{fmt, ops::Range, path::PathBuf, str::FromStr};

use hearthmesh_exact::{BLOCK, Rows};
use serde::{Deserialize, Serialize};

use self::{
    checkpoints::{Carried, Checkpoints},
    observe::Inputs,
    projection::Plan,
    quality::Trial,
};
pub use self::{
    file::{is_converted, read_embedding, read_head, read_stage},
    hub::{
        is_hub_folder, judge_hub_folder, name_of_folder, open_hub_folder,
        open_hub_folder_as_in_format_2,
    },
    ordinary::ordinary,
    quality::{Comparison, Quality},
};
use super::{Architecture, Ends, Gguf, Layers, stage_of, usual_input};
use crate::{Matrix, ModelError, progress::Progress};

/// So many layers at the end keep eight bits, or fewer in a very shallow model.
const SPARED_LAYERS: usize = 2;

/// How many bits a converted weight has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Weights {
    /// Eight. It is the default for a source of four bits too, since rounding to four twice is much worse than once.
    #[default]
    W8,
    /// Four and a quarter, but for the head, the last layers, and matrices with huge inputs.
    W4,
}

/// How to convert.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// What the matrices become.
    pub weights: Weights,
    /// A folder, which need not exist yet, on whose disk each converted file waits until the model is
    /// saved, and from which a conversion that was stopped goes on. Without one they all wait in memory.
    pub scratch: Option<PathBuf>,
    /// The text to use in place of the built-in one.
    pub sessions: Option<Sessions>,
    /// Techniques to do without, which is good only for measuring what they gain.
    pub without: Vec<Technique>,
}

/// Tokens of the model that is being converted. No session is empty.
#[derive(Clone, Debug)]
pub struct Sessions {
    /// These decide how the weights are rounded.
    pub calibration: Vec<Vec<u32>>,
    /// These measure the result.
    pub held_out: Vec<Vec<u32>>,
}

/// Turns the built-in text into a model's tokens, as `hearthmesh_text::sessions` does.
pub type BuiltIn = fn(&Ends, Weights) -> Result<Sessions, ModelError>;

/// A way to lose less in rounding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Technique {
    /// Evens out the sizes of a product's inputs and of its matrix's columns.
    Smoothing,
    /// Gives two bytes to inputs among which are huge rows.
    TwoBytes,
    /// Evens out the sizes of queries and keys.
    Balance,
    /// Lets the weights that are rounded later make up for the earlier ones' errors, in W4.
    Feedback,
    /// Keeps eight bits in the last layers of W4, whose errors cost most.
    LastLayers,
}

/// Converts a whole model, whose layers `stages` divides. `keep` is given each stage's file with its
/// position, and then that of the ends.
///
/// A model that converts badly is an error. That shows only at the end, so drop what was kept.
pub fn convert(
    source: &Gguf,
    stages: &[Range<usize>],
    options: &Options,
    built_in: BuiltIn,
    mut keep: impl FnMut(Option<usize>, Gguf) -> Result<(), ModelError>,
) -> Result<Quality, ModelError> {
    if is_converted(source) {
        return Err(ModelError::Unsupported("it is converted already".into()));
    }
    let (model, _) = usual_input(source)?;
    assert!(stages.iter().cloned().flatten().eq(model.layers.clone()), "stages of other layers");
    check_shape(&model)?;
    let ends = Ends::new(source.clone())?;
    let sessions = match &options.sessions {
        Some(sessions) => sessions.clone(),
        None => built_in(&ends, options.weights)?,
    };
    let what = format!("Converting the model to {}", options.weights);
    let progress = Progress::new(what, model.layers.len() as u64 + 1);

    let embedding = embedding(&ends);
    let mut calibration: Vec<Matrix> =
        sessions.calibration.iter().map(|tokens| ends.embed(tokens)).collect();
    let mut trial = Trial::new(&ends, &embedding, &sessions.held_out)?;
    let first_spared = model.layers.len() - SPARED_LAYERS.min(model.layers.len() / 4).max(1);
    let open = |it: &PathBuf| Checkpoints::open(it, (source, stages), (options, &sessions));
    let (checkpoints, mut may_resume) = (options.scratch.as_ref().map(open).transpose()?, true);
    for (position, layers) in stages.iter().enumerate() {
        let rows = Carried { calibration: &mut calibration, trial: &mut trial };
        let finished = checkpoints.as_ref().filter(|_| may_resume);
        if let Some(converted) = finished.and_then(|it| it.resume(position, rows)) {
            progress.bar.suspend(|| {
                tracing::info!(target: "hearthmesh", "Stage {} was converted before.", position + 1);
            });
            keep(Some(position), converted)?;
            continue;
        }
        may_resume = false;
        let original = stage_of(source, layers.clone())?;
        let mut converted = file::begin(&original, options.weights);
        for (index, number) in layers.clone().enumerate() {
            progress.reach(number, format!("layer {} of {}", number + 1, model.layers.len()));
            let layer = Layers::new(&stage_of(source, number..number + 1)?)?;
            let seen = observe::run(&layer, &mut calibration);
            let is_spared = number >= first_spared && options.uses(Technique::LastLayers);
            let weights = if is_spared { Weights::W8 } else { options.weights };
            layer::convert(&layer, &seen, weights, options, &mut converted, index)?;
        }
        trial.pass(&Layers::new(&original)?, &read_stage(&converted)?)?;
        if let Some(checkpoints) = &checkpoints {
            let rows = Carried { calibration: &mut calibration, trial: &mut trial };
            converted = checkpoints.save(position, converted, rows)?;
        }
        keep(Some(position), converted)?;
    }

    progress.reach(model.layers.len(), "the head");
    let converted = convert_ends(source, &model, &embedding, &calibration, options)?;
    let quality = trial.finish(&ends, &read_head(&converted)?)?;
    checkpoints.into_iter().for_each(Checkpoints::clear);
    quality.check(options.weights)?;
    keep(None, converted)?;
    Ok(quality)
}

/// Whether its sizes are ones that the integer arithmetic can compute.
pub fn has_integer_shape(model: &Architecture) -> bool {
    model.kinds().all(fits)
}

/// The same for one kind of layer.
fn fits(model: &Architecture) -> bool {
    let unit = if model.taps.is_some() { BLOCK } else { 16 };
    widths(model).iter().all(|it| it.is_multiple_of(BLOCK)) && model.head_size.is_multiple_of(unit)
}

/// Of the rows that its matrices are given.
fn widths(model: &Architecture) -> Vec<usize> {
    [model.width, model.hidden, model.heads * model.head_size]
        .into_iter()
        .chain(model.hidden_beside)
        .collect()
}

/// Refuses at once what [`read_stage`] would refuse only after the first stage's work.
fn check_shape(model: &Architecture) -> Result<(), ModelError> {
    let Some(model) = model.kinds().find(|it| !fits(it)) else { return Ok(()) };
    let widths = widths(model);
    Err(ModelError::Unsupported(format!(
        "it has rows of {widths:?} values and heads of {}, and the integer arithmetic needs \
         multiples of {BLOCK} and of 16, or in a recurrence of {BLOCK}",
        model.head_size
    )))
}

fn embedding(ends: &Ends) -> Rows {
    let width = ends.architecture().width;
    let mut rows = Rows::new(width);
    for token in 0..ends.vocabulary() as u32 {
        let values = projection::tamed(ends.embed(&[token]).values().iter().copied());
        rows.append(&Rows::encode(width, &values));
    }
    rows
}

/// `outputs` are the last layer's, on the calibration text.
fn convert_ends(
    source: &Gguf,
    model: &Architecture,
    embedding: &Rows,
    outputs: &[Matrix],
    options: &Options,
) -> Result<Gguf, ModelError> {
    let mut original = source.clone();
    original.tensors.retain(|name, _| !name.starts_with("blk."));
    let mut converted = file::begin(&original, options.weights);
    let gains = original.tensors[file::FINAL_NORM].to_f32();
    let inputs = Inputs::after_norm(outputs, &gains, model.epsilon);
    let matrix = original.tensors.get("output.weight");
    let matrix = matrix.unwrap_or_else(|| &original.tensors["token_embd.weight"]);
    let plan = Plan::new(&inputs, Weights::W8, options);
    let head = projection::convert(file::HEAD, matrix.to_f32(), &inputs, &plan)?;
    file::put_projection(&mut converted, file::HEAD, head);
    file::put_embedding(&mut converted, embedding);
    Ok(converted)
}

impl Options {
    fn uses(&self, technique: Technique) -> bool {
        !self.without.contains(&technique)
    }
}

impl From<Weights> for Options {
    fn from(weights: Weights) -> Self {
        Self { weights, ..Self::default() }
    }
}

impl fmt::Display for Weights {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        to.write_str(match self {
            Self::W8 => "w8",
            Self::W4 => "w4",
        })
    }
}

impl FromStr for Weights {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let named =
            [Self::W8, Self::W4].into_iter().find(|it| text.eq_ignore_ascii_case(&it.to_string()));
        named.ok_or_else(|| format!("`{text}` is neither w8 nor w4"))
    }
}
