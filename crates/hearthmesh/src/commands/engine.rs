//! What `volunteer` and `self-test` do to make a stage ready to serve.

use std::{num::NonZero, sync::Arc};

use anyhow::{Context, Result, ensure};
use hearthmesh_engine::{
    Backend, BackendError, Defended, Finding, Guarded, Options, Sequences, affordable_rows,
    test_stage,
};
use hearthmesh_model::{Class, Model};
use hearthmesh_protocol::Stage;

use super::self_test::ComputeArgs;

/// The multiply-adds of the longest session, before joining and in a self-test for its own sake.
/// A core does some 30 billion a second, and both the backend and the reference must do them.
const BILLIONS_AT_START: usize = 80;
pub const BILLIONS_ALONE: usize = 320;

#[derive(clap::Args)]
#[command(next_help_heading = "For a language model")]
pub struct EngineArgs {
    /// The most threads for the built-in engine [default: half the idle processors, up to 8]
    #[arg(long, env = "HEARTHMESH_THREADS", value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// The most memory for its KV caches, taken only as needed [default: 1024, or one whole context]
    #[arg(long, env = "HEARTHMESH_CACHE_MIB", value_name = "MIB")]
    cache_mib: Option<usize>,
    /// How many of the stage's layers it puts on a GPU [default: all, if it finds one]
    #[arg(long, env = "HEARTHMESH_GPU_LAYERS", value_name = "N")]
    gpu_layers: Option<usize>,
    /// The length of the self-test's longest session [default: the context, or as much of it as is cheap]
    #[arg(long, env = "HEARTHMESH_TEST_ROWS", value_name = "N")]
    pub test_rows: Option<usize>,
    /// How many sessions the server at --backend can keep open
    #[arg(long, env = "HEARTHMESH_BACKEND_SESSIONS", default_value = "64", value_name = "N")]
    backend_sessions: NonZero<u32>,
}

impl EngineArgs {
    pub fn options(&self) -> Options {
        let Self { threads, cache_mib, gpu_layers, .. } = *self;
        Options { threads: threads.map(NonZero::get), cache_mib, gpu_layers }
    }
}

/// The coarse class to declare and the backend to serve with, unless the self-test finds none. Prints why.
pub fn ready(
    compute: &ComputeArgs,
    model: &Model,
    stage: Stage,
    skip_self_test: bool,
    check_hops: bool,
) -> Result<Option<(Class, Arc<dyn Backend>)>> {
    ensure!(stage.position() < model.stages(), "the model has {} stages", model.stages());
    if let Some(class) = compute.class {
        ensure!(model.classes().contains(&class), "this model has no class {class}");
    }
    model.load_stage(stage.position())?;
    let (block, has_sessions) = (model.block(stage.position()), model.language().is_some());
    let backend_sessions = compute.engine.backend_sessions;
    let (backend, wanted): (Arc<dyn Backend>, _) = if let Some(remote) = compute.remote(stage)? {
        let sequences = |remote| Sequences::new(remote, model.width(), backend_sessions.get());
        (if has_sessions { Arc::new(sequences(remote)) } else { Arc::new(remote) }, compute.class)
    } else {
        let class = compute.class.unwrap_or(Class::Q8);
        let engine =
            hearthmesh_engine::open(model, stage.position(), class, &compute.engine.options());
        (engine.context("cannot start the built-in engine")?, Some(class))
    };
    let passed = if skip_self_test {
        wanted.map(|class| (class, Guarded::ASSUMED_SIZES))
    } else {
        let tested = block.transformer();
        let context = tested.layers().architecture().context_length;
        let rows =
            compute.engine.test_rows.unwrap_or_else(|| affordable_rows(tested, BILLIONS_AT_START));
        if rows < context {
            println!("Sessions are tried up to {rows} rows. For all, give --test-rows {context}.");
        }
        let findings = match test_stage(&*backend, &*block, wanted, rows) {
            Err(error @ BackendError::Failed(_)) if compute.backend.is_some() => {
                return Err(error)
                    .context("the self-test could not run; is the server at --backend up?");
            }
            Err(error) => {
                println!("This machine cannot serve stage {stage}: {error}.");
                return Ok(None);
            }
            Ok(findings) => findings,
        };
        report(&findings, stage, has_sessions.then(|| backend.sessions_max()));
        findings.into_iter().find_map(|it| Some((it.class, it.sizes.ok()?)))
    };
    let Some((class, sizes)) = passed else { return Ok(None) };
    if has_sessions {
        return Ok(Some((class, Arc::new(Guarded::new(backend, class, sizes)))));
    }
    let mut defended = Defended::new(backend, block, class);
    if !skip_self_test {
        defended = defended.tested(&sizes, model.weights(stage.position()));
        let (least, most) = (defended.sizes.start(), defended.sizes.end());
        println!(
            "It gets rows of size {least:.0e} to {most:.0e}; the built-in arithmetic gets the rest."
        );
    }
    if defended.checked {
        println!("Some such rows defeat it, so each hop is checked before it is signed.");
    }
    defended.checked |= check_hops;
    Ok(Some((class, Arc::new(defended))))
}

fn report(findings: &[Finding], stage: Stage, sessions: Option<u32>) {
    println!("Self-test of stage {stage}; the median drift is in multiples of the noise bound");
    for Finding { class, drift, sizes } in findings {
        println!("  {class:<10} {drift:>12.2}  {}", sizes.as_ref().err().unwrap_or(&"suits"));
    }
    if let Some(Finding { class, sizes: Ok(sizes), .. }) = findings.last() {
        let (least, most) = (sizes.start(), sizes.end());
        println!("This machine's class is {class}.");
        if let Some(sessions) = sessions {
            println!(
                "It takes {sessions} sessions at once, and rows of size {least:.0e} to {most:.0e}."
            );
        }
    } else {
        println!(
            "This machine would be flagged. Check that the backend has stage {stage}'s weights as \
             they are, keeps each session's rows at their positions, and applies no final norm."
        );
    }
}
