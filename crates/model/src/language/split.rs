//! Cuts a whole model's file into its ends and its stages, as they are or converted to integers.

use std::{collections::HashMap, ops::Range, thread};

use super::{
    convert::{self, BuiltIn, Options, Quality},
    family::Architecture,
    gguf::{Gguf, Quantisation},
    manifest::{Manifest, Part},
    parts::{ends_of, stage_of, usual_input},
    reference::Layers,
    usual::Calibration,
};
use crate::{Matrix, ModelError, STAGES_MAX, STAGES_MIN, progress::Progress};

/// Measures layers on an input, and gives their exact output too.
pub type Calibrate = fn(&Layers, &Matrix) -> Result<(Calibration, Matrix), ModelError>;

/// Describes and calibrates the model that `open` gives. It is opened anew for each part, so that
/// no more than one part is in memory.
pub(super) fn manifest(
    open: impl Fn() -> Result<Gguf, ModelError>,
    stages: usize,
    calibrate: Calibrate,
) -> Result<Manifest, ModelError> {
    let (model, mut x) = usual_input(&open()?)?;
    let cuts = cut(model.layers.len(), stages)?;
    if model.is_exact_only {
        let why = "a model of its kind is served only in integers: use --weights w8";
        return Err(ModelError::Unsupported(why.into()));
    }
    let progress = Progress::new("Splitting the model", stages as u64);
    let ends = describe(&ends_of(&open()?), 0..0, None)?;
    let (mut parts, mut calibrations) = (Vec::new(), Vec::new());
    for (position, layers) in cuts.into_iter().enumerate() {
        progress.reach(position, format!("calibrating stage {} of {stages}", position + 1));
        let file = stage_of(&open()?, layers.clone())?;
        let (calibration, y) = thread::scope(|scope| {
            scope.spawn(|| parts.push(describe(&file, layers, Some(position))));
            calibrate(&Layers::new(&file)?, &x)
        })?;
        calibrations.push(calibration.into());
        x = y;
    }
    let stages = parts.into_iter().collect::<Result<_, _>>()?;
    Ok(Manifest { stages, calibration: calibrations, ..bare_manifest(&open()?, model, ends) })
}

/// What conversion gives.
pub(super) struct Conversion {
    pub manifest: Manifest,
    /// Each file, by its name.
    pub files: HashMap<String, Gguf>,
    pub quality: Quality,
}

/// Converts `whole`, and calibrates the `f32` reference on the converted weights.
pub(super) fn converted(
    whole: &Gguf,
    stages: usize,
    options: &Options,
    built_in: BuiltIn,
    calibrate: Calibrate,
) -> Result<Conversion, ModelError> {
    let (model, mut x) = usual_input(whole)?;
    let cuts = cut(model.layers.len(), stages)?;
    let (mut parts, mut calibration, mut files) = (Vec::new(), Vec::new(), HashMap::new());
    let quality = convert::convert(whole, &cuts, options, built_in, |position, file| {
        if let Some(position) = position {
            // No noise bound rests on the calibration of a model in `exact` alone, so its source will do.
            let layers = Layers::new(&match model.is_exact_only {
                true => stage_of(whole, cuts[position].clone())?,
                false => convert::ordinary(&file, Quantisation::Q8_0)?,
            })?;
            let (usual, y) = calibrate(&layers, &x)?;
            calibration.push(usual.into());
            x = y;
        }
        let part = describe(&file, position.map_or(0..0, |at| cuts[at].clone()), position)?;
        parts.push(Part { file: Part::converted_name(position), ..part });
        let file = match &options.scratch {
            // The stages are there already.
            Some(folder) if position.is_none() => file.moved_to_disk(folder)?,
            _ => file,
        };
        files.insert(Part::converted_name(position), file);
        Ok(())
    })?;
    let ends = parts.pop().expect("the ends come last");
    let weights = Some(options.weights);
    let manifest =
        Manifest { weights, stages: parts, calibration, ..bare_manifest(whole, model, ends) };
    Ok(Conversion { manifest, files, quality })
}

/// The layers of each stage, of so many in all.
fn cut(count: usize, stages: usize) -> Result<Vec<Range<usize>>, ModelError> {
    if !(STAGES_MIN..=count.min(STAGES_MAX)).contains(&stages) {
        let range = format!("{STAGES_MIN} to {}", count.min(STAGES_MAX));
        return Err(ModelError::Unsupported(format!("its {count} layers make {range} stages")));
    }
    // The earlier stages take the layers that are left over.
    let first = |position: usize| position * (count / stages) + position.min(count % stages);
    Ok((0..stages).map(|position| first(position)..first(position + 1)).collect())
}

/// The manifest of `whole`, with no stages yet.
fn bare_manifest(whole: &Gguf, model: Architecture, ends: Part) -> Manifest {
    let Architecture { family, width, context_length, is_exact_only, .. } = model;
    let name = whole.metadata.text("general.name").unwrap_or(&family).to_owned();
    let (stages, calibration) = Default::default();
    Manifest {
        name,
        is_named_by_folder: false,
        family,
        width,
        context_length,
        weights: None,
        is_exact_only,
        ends,
        stages,
        calibration,
    }
}

pub(super) fn part_of(whole: &Gguf, part: &Part) -> Result<Gguf, ModelError> {
    if part.layers.is_empty() { Ok(ends_of(whole)) } else { stage_of(whole, part.layers.clone()) }
}

fn describe(
    file: &Gguf,
    layers: Range<usize>,
    position: Option<usize>,
) -> Result<Part, ModelError> {
    let mut hasher = blake3::Hasher::new();
    let bytes = file.write(&mut hasher)?;
    Ok(Part { layers, file: Part::name(position), bytes, blake3: hasher.finalize().into() })
}
