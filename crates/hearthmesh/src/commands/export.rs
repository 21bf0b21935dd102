//! `hearthmesh export`: a converted stage as an ordinary GGUF file, which other programs can read.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use hearthmesh_model::Language;
use hearthmesh_protocol::Stage;

use super::Outcome;

#[derive(clap::Args)]
pub struct Args {
    /// The pool's folder `model`, into which the file goes
    #[arg(long, env = "HEARTHMESH_MODEL", value_name = "DIR")]
    model: PathBuf,
    /// The stage, counted from 1
    #[arg(long)]
    stage: Stage,
}

pub fn run(Args { model, stage }: Args) -> Result<Outcome> {
    let language = Language::open(&model).with_context(|| {
        format!("cannot use {}; give --model the pool's folder `model`", model.display())
    })?;
    let stages = language.manifest().stages.len();
    ensure!(stage.position() < stages, "the model has {stages} stages");
    println!("{}", language.export(stage.position(), &model)?.display());
    Ok(Outcome::Fine)
}
