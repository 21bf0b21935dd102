//! What `volunteer` and `self-test` do to make a stage ready to serve.

use std::{num::NonZero, sync::Arc, thread};

use anyhow::{Context, Result, ensure};
use hearthmesh_audit::Calibrated;
use hearthmesh_engine::{
    Backend, BackendError, CACHE_PARTS, Finding, Guard, Guarded, OpenError, Options, Ranked,
    Remote, affordable_rows, default_class, test_stage,
};
use hearthmesh_model::{Class, Model};
use hearthmesh_protocol::Stage;
use hearthmesh_volunteer::NICENESS;

use super::device::DeviceArgs;

/// The multiply-adds of the longest session, before joining and in a self-test for its own sake.
/// A core does some 30 billion a second, and both the backend and the reference must do them.
const BILLIONS_AT_START: usize = 80;
pub const BILLIONS_ALONE: usize = 320;

/// What does a volunteer's arithmetic.
#[derive(clap::Args)]
pub struct ComputeArgs {
    /// An Open Inference Protocol server that takes `x` and gives `y`, as
    /// http://HOST:PORT/v2/models/NAME [default: the built-in kernels]
    // Lets another program's kernels serve. No gain was measured, and it is no faster than the
    // reference, which checks each step; so it is off. Turn it on to try such kernels. See
    // journal/bugs/bug-28-framed-volunteers.md.
    #[arg(long, env = "HEARTHMESH_BACKEND", value_name = "URL")]
    pub backend: Option<String>,
    /// The class: exact, fp32, fp16 or bf16; q8 for a language model; tf32 or fp16-acc16 for the
    /// stand-in [default: what the self-test finds of a --backend; q8 on a GPU if the model is not converted; else exact]
    #[arg(long, env = "HEARTHMESH_CLASS")]
    pub class: Option<Class>,
    #[command(flatten)]
    pub engine: EngineArgs,
    #[command(flatten)]
    pub device: DeviceArgs,
}

impl ComputeArgs {
    /// The devices for a converted model's `exact`.
    pub fn open_devices(&self) -> Result<Arc<Ranked>> {
        // The device's threads take their priority from the one that starts them.
        let open = || {
            hearthmesh_system::give_way(NICENESS);
            self.device.open(self.engine.options().threads, Guard::OnGpus)
        };
        thread::scope(|scope| scope.spawn(open).join().expect("a panic ends the process"))
    }

    /// Whether a coarse class is asked for, by its name or by a `--backend`.
    pub fn asks_for_coarse(&self) -> bool {
        self.class.map_or(self.backend.is_some(), |class| class != Class::Exact)
    }

    /// What a converted model's `exact` gets of `--cache-mib`.
    pub fn integer_cache_mib(&self) -> Option<usize> {
        let parts = if self.asks_for_coarse() { CACHE_PARTS + 1 } else { 1 };
        self.engine.cache_mib.map(|mib| mib / parts)
    }

    /// Whether the class to declare is `exact`, which needs neither a self-test nor a `--backend`.
    pub fn is_exact(&self, model: &Model) -> bool {
        let default =
            || self.backend.is_none().then(|| default_class(model, &self.engine.options()));
        let is_exact = self.class.or_else(default) == Some(Class::Exact);
        if is_exact {
            say!("This machine's class is exact. The built-in reference computes every step.");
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

#[derive(clap::Args)]
#[command(next_help_heading = "For a language model")]
pub struct EngineArgs {
    /// The most threads for the built-in engine [default: half the idle processors, up to 8; for a converted model all, up to 16]
    #[arg(long, env = "HEARTHMESH_THREADS", value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// The most memory for KV caches. A card gives it at once, as far as it has room [default: 1024 in exact and 3072 in other classes, or one whole context]
    #[arg(long, env = "HEARTHMESH_CACHE_MIB", value_name = "MIB")]
    pub cache_mib: Option<usize>,
    /// How many of the stage's layers a coarse class puts on a GPU [default: all, if it finds one]
    #[arg(long, env = "HEARTHMESH_GPU_LAYERS", value_name = "N")]
    gpu_layers: Option<usize>,
    /// The length of the self-test's longest session [default: the context, or as much of it as is cheap]
    // Tests sessions as long as the context; the gain was not measured. Off, since that can take
    // minutes. Turn it on to try a new kernel. No journal entry.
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

    /// Those of a coarse engine, and of the one in `f32` that checks it.
    pub fn split_options(&self, model: &Model) -> [Options; 2] {
        [1, CACHE_PARTS - 1].map(|parts| self.options_with(parts, model))
    }

    /// Those of the engine that checks a `--backend`, whose own caches are elsewhere.
    pub fn float_options(&self, model: &Model) -> Options {
        self.options_with(CACHE_PARTS, model)
    }

    fn options_with(&self, parts: usize, model: &Model) -> Options {
        let share = |mib: usize| mib.saturating_mul(parts) / cache_parts(model);
        Options { cache_mib: self.cache_mib.map(share), ..self.options() }
    }
}

/// A converted model has one part more, for its sessions in `exact`, whose rows are a quarter of the size.
fn cache_parts(model: &Model) -> usize {
    CACHE_PARTS + usize::from(model.is_converted())
}

/// The coarse class to declare, and the backend to serve with.
type Ready = (Class, Arc<dyn Backend>);

/// None if the self-test finds no class. Prints why.
pub fn ready(
    compute: &ComputeArgs,
    model: &Model,
    stage: Stage,
    skip_self_test: bool,
) -> Result<Option<Ready>> {
    ensure!(stage.position() < model.stages(), "the model has {} stages", model.stages());
    if let Some(class) = compute.class {
        ensure!(model.classes().contains(&class), "this model has no class {class}");
    }
    if model.is_converted() {
        say!(
            "A route is coarse only if all its volunteers are. On the others, this one serves in exact."
        );
    }
    let layers = model.layers(stage.position())?.clone();
    let (block, has_sessions) = (model.block(stage.position()), model.language().is_some());
    let sessions = compute.engine.backend_sessions.get();
    let (backend, wanted): (Arc<dyn Backend>, _) = if let Some(remote) = compute.remote(stage)? {
        export_for_backend(model, stage);
        if !skip_self_test {
            say!("Waiting for the server at --backend.");
            remote.await_start();
        }
        let remote =
            if has_sessions { remote.with_sessions(model.width(), sessions) } else { remote };
        (Arc::new(remote), compute.class)
    } else {
        let class = compute.class.unwrap_or(Class::Q8);
        let [options, _] = compute.engine.split_options(model);
        let engine = match hearthmesh_engine::open(model, stage.position(), class, &options) {
            Err(OpenError::CacheTooSmall { mib }) => {
                Err(OpenError::CacheTooSmall { mib: mib * cache_parts(model) })
            }
            engine => engine,
        };
        (engine.context("cannot start the built-in engine")?, Some(class))
    };
    let passed = if skip_self_test {
        let sizes = if has_sessions { Guarded::ASSUMED_SIZES } else { Guarded::STAND_IN_SIZES };
        wanted.map(|class| (class, sizes))
    } else {
        let context = layers.architecture().context_length;
        let rows =
            compute.engine.test_rows.unwrap_or_else(|| affordable_rows(&layers, BILLIONS_AT_START));
        if rows < context {
            say!("Sessions are tried up to {rows} rows. For all, give --test-rows {context}.");
        }
        let findings = match test_stage(&*backend, &*block, wanted, rows) {
            Err(error @ BackendError::Failed(_)) if compute.backend.is_some() => {
                return Err(error)
                    .context("the self-test could not run; is the server at --backend up?");
            }
            Err(error) => {
                say!("This machine cannot serve stage {stage}: {error}.");
                return Ok(None);
            }
            Ok(findings) => findings,
        };
        report(&findings, stage, has_sessions.then(|| backend.sessions_max()));
        findings.into_iter().find_map(|it| Some((it.class, it.sizes.ok()?)))
    };
    let Some((class, sizes)) = passed else { return Ok(None) };
    let guarded = Guarded::new(backend, class, sizes);
    let backend: Arc<dyn Backend> =
        if has_sessions { Arc::new(guarded) } else { Arc::new(guarded.or_reference(layers)) };
    Ok(Some((class, backend)))
}

/// Gives a `--backend` of a converted model a file that it can read. It may have one already.
fn export_for_backend(model: &Model, stage: Stage) {
    let Some(language) = model.language().filter(|_| model.is_converted()) else { return };
    match language.folder().map(|folder| language.export(stage.position(), folder)) {
        Some(Ok(path)) => say!(
            "This pool's model is converted, so the backend needs the weights in {}.",
            path.display()
        ),
        Some(Err(error)) => tracing::warn!("cannot write the weights for the backend: {error}"),
        None => say!(
            "This pool's model is converted; `hearthmesh export` writes the backend's weights."
        ),
    }
}

fn report(findings: &[Finding], stage: Stage, sessions: Option<u32>) {
    say!("Self-test of stage {stage}; the median drift is in multiples of the noise bound");
    for Finding { class, drift, sizes, .. } in findings {
        say!("  {class:<10} {drift:>12.2}  {}", sizes.as_ref().err().unwrap_or(&"suits"));
    }
    if let Some(Finding { class, sizes: Ok(sizes), .. }) = findings.last() {
        let (least, most) = (sizes.start(), sizes.end());
        say!("This machine's class is {class}.");
        if let Some(sessions) = sessions {
            say!(
                "It takes {sessions} sessions at once, and rows of size {least:.0e} to {most:.0e}."
            );
        } else {
            say!(
                "It gets rows of size {least:.0e} to {most:.0e}; the built-in arithmetic gets the rest."
            );
        }
    } else {
        say!(
            "No class suits this machine. Check that the backend has stage {stage}'s weights as \
             they are, keeps each session's rows at their positions, and applies no final norm."
        );
    }
}
