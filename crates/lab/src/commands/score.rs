//! `hearthmesh-lab score`: each recorded row's drift, as a multiple of the noise bound.

use std::{
    collections::BTreeMap,
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use hearthmesh_audit::{Calibrated, Converted};
use hearthmesh_emulator::{Recording, RecordingError, any_stage};
use hearthmesh_model::{
    Model, ModelError,
    language::{Gguf, Manifest},
};

use super::Outcome;

#[derive(clap::Args)]
pub struct Args {
    /// A safetensors file such as `scripts/record.py` or `scripts/sessions/record.py` writes
    file: PathBuf,
    /// The GGUF file of the language model that ran the session, or a pool's folder `model`
    #[arg(long, value_name = "FILE")]
    model: Option<PathBuf>,
    /// Print every row's drift, as {"<class>.<way>": [...]}
    // Off, since people read the summary. Turn it on for a program. No measured gain. No journal
    // entry.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<Outcome> {
    let scores = match &args.model {
        Some(folder) if folder.is_dir() || folder.ends_with(Manifest::FILE) => {
            score_in_pool(&args.file, Model::open(folder)?)
        }
        Some(model) => {
            Recording::open_session(&args.file, |layers| any_stage(&Gguf::open(model)?, layers))
                .map(|session| session.score())
        }
        None => Recording::open(&args.file).map(|recording| recording.score()),
    };
    let mut scores = scores.with_context(|| format!("cannot score {}", args.file.display()))?;
    let beyond = |drifts: &[f32]| drifts.iter().filter(|drift| **drift > 1.0).count();
    if args.json {
        // JSON has no infinity.
        scores.values_mut().flatten().for_each(|drift| *drift = drift.min(f32::MAX));
        println!("{}", serde_json::to_string(&scores)?);
    } else {
        println!(
            "{:<20} {:>6} {:>8} {:>8} {:>7}",
            "drift / bound", "rows", "median", "worst", "beyond"
        );
        for (name, drifts) in &mut scores {
            drifts.sort_by(f32::total_cmp);
            let rows = drifts.len();
            let (median, worst) = (drifts[rows / 2], drifts[rows - 1]);
            println!("{name:<20} {rows:>6} {median:>8.3} {worst:>8.3} {:>7}", beyond(drifts));
        }
    }
    let inside = scores.values().all(|drifts| beyond(drifts) == 0);
    Ok(Outcome::of(inside))
}

/// Scores a session of one of a pool's stages, against the weights that the pool serves.
fn score_in_pool(file: &Path, model: Model) -> Result<BTreeMap<String, Vec<f32>>, RecordingError> {
    let position = |layers: Range<usize>| {
        let mut stages = model.language().into_iter().flat_map(|it| &it.manifest().stages);
        let why =
            || ModelError::Unsupported(format!("none of its stages has the layers {layers:?}"));
        stages.position(|it| it.layers == layers).ok_or_else(why)
    };
    Ok(match model.is_converted() {
        true => {
            Recording::open_session(file, |it| Ok(Converted::new(model.clone(), position(it)?)))?
                .score()
        }
        false => Recording::open_session(file, |it| Ok(model.transformer(position(it)?)))?.score(),
    })
}
