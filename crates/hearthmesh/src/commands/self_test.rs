//! `hearthmesh self-test`: which class a machine belongs to, if any.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use hearthmesh_engine::{Remote, affordable_rows, default_class};
use hearthmesh_model::{Class, Model};
use hearthmesh_protocol::Stage;

use super::{Outcome, engine};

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
    #[command(flatten)]
    compute: ComputeArgs,
}

/// What does a volunteer's arithmetic.
#[derive(clap::Args)]
pub struct ComputeArgs {
    /// An Open Inference Protocol server that takes `x` and gives `y`, as
    /// http://HOST:PORT/v2/models/NAME [default: the built-in kernels]
    #[arg(long, env = "HEARTHMESH_BACKEND", value_name = "URL")]
    pub backend: Option<String>,
    /// The class: exact, fp32, fp16 or bf16; q8 for a language model; tf32 or fp16-acc16 for the
    /// stand-in [default: exact on a processor, q8 on a GPU, what the self-test finds of a --backend]
    #[arg(long, env = "HEARTHMESH_CLASS")]
    pub class: Option<Class>,
    #[command(flatten)]
    pub engine: engine::EngineArgs,
}

impl ComputeArgs {
    /// Whether the class to declare is `exact`, which needs neither a self-test nor a `--backend`.
    pub fn is_exact(&self, model: &Model) -> bool {
        let default =
            || self.backend.is_none().then(|| default_class(model, &self.engine.options()));
        let is_exact = self.class.or_else(default) == Some(Class::Exact);
        if is_exact {
            println!("This machine's class is exact. The built-in reference computes every step.");
        }
        is_exact
    }

    pub fn remote(&self, stage: Stage) -> Result<Option<Remote>> {
        let Some(url) = &self.backend else { return Ok(None) };
        let http = url.starts_with("http://") || url.starts_with("https://");
        ensure!(http, "give --backend a whole URL, such as http://{url}");
        Ok(Some(Remote::new(url, stage)))
    }
}

pub fn run(Args { model, stage, stages, mut compute }: Args) -> Result<Outcome> {
    let model = Model::open_or_split(&model, stages).with_context(|| {
        format!("cannot use {}; give --model the pool's model file", model.display())
    })?;
    ensure!(stage.position() < model.stages(), "the model has {} stages", model.stages());
    model.load_stage(stage.position())?;
    if compute.is_exact(&model) {
        println!("Its known answer is in the pool file, and is checked by `hearthmesh volunteer`.");
        return Ok(Outcome::Fine);
    }
    let rows = affordable_rows(model.block(stage.position()).transformer(), engine::BILLIONS_ALONE);
    compute.engine.test_rows.get_or_insert(rows);
    Ok(Outcome::of(engine::ready(&compute, &model, stage, false, false)?.is_some()))
}
