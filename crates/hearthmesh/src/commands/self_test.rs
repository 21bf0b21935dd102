//! `hearthmesh self-test`: which class a machine belongs to, if any.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use hearthmesh_audit::Form;
use hearthmesh_engine::{Device, affordable_rows, test_device};
use hearthmesh_model::{Language, language::convert::read_stage};
use hearthmesh_protocol::Stage;

use super::{
    Outcome,
    engine::{self, ComputeArgs},
};

#[derive(clap::Args)]
pub struct Args {
    /// The pool's model: its folder `model`, a whole GGUF file, or the stand-in's file
    #[arg(
        long,
        env = "HEARTHMESH_MODEL",
        default_value = "model.safetensors",
        value_name = "FILE"
    )]
    model: PathBuf,
    /// The stage to try, counted from 1
    #[arg(long, default_value = "1")]
    stage: Stage,
    /// Into how many stages to split a whole GGUF file
    #[arg(long, default_value = "8", value_name = "N")]
    stages: usize,
    /// For a converted model: print the result as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    compute: ComputeArgs,
}

pub fn run(Args { model, stage, stages, json, mut compute }: Args) -> Result<Outcome> {
    // A backend that is tried against a whole file has that file's weights.
    let form = compute.asks_for_coarse().then_some(Form::Original);
    let (model, _) = Form::open(form, &model, stages).with_context(|| {
        format!("cannot use {}; give --model the pool's model file", model.display())
    })?;
    ensure!(stage.position() < model.stages(), "the model has {} stages", model.stages());
    if !compute.asks_for_coarse()
        && compute.device.apply_to(&model)?
        && let Some(language) = model.language()
    {
        return test_converted(&*compute.open_devices()?, language, stage, json);
    }
    ensure!(!json, "--json is for the class exact of a converted model");
    let layers = model.layers(stage.position())?;
    if compute.is_exact(&model) {
        println!("Its known answer is in the pool file, and is checked by `hearthmesh volunteer`.");
        return Ok(Outcome::Fine);
    }
    compute.engine.test_rows.get_or_insert(affordable_rows(layers, engine::BILLIONS_ALONE));
    Ok(Outcome::of(engine::ready(&compute, &model, stage, false)?.is_some()))
}

fn test_converted(
    device: &dyn Device,
    language: &Language,
    stage: Stage,
    json: bool,
) -> Result<Outcome> {
    let weights = read_stage(&language.file(&language.manifest().stages[stage.position()])?)?;
    let report = test_device(device, &weights).context("the self-test could not run")?;
    if json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        let verb = if report.matches { "gives" } else { "does NOT give" };
        println!("{} {verb} the exact bits of stage {stage}.", report.device);
        if report.matches {
            println!("This machine's class is exact.");
        }
        println!("SHA-256 of its outputs: {}", report.sha256);
        println!(
            "Rows a second: {} in a prompt, and {} in one stream.",
            report.prompt_rows_per_s, report.step_rows_per_s
        );
    }
    Ok(Outcome::of(report.matches))
}
