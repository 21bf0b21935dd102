//! Starts the built-in engine for any model.

use std::sync::Arc;

use hearthmesh_model::{Arithmetic, Class, Model, ModelError};
use rand::{SeedableRng, rngs::StdRng};

use crate::{Backend, Builtin, exact::Exact, transformer::Transformer};

/// What the built-in engine may use of its machine. The stand-in needs none of it.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The most threads at work at once; there are none between steps. With `None`, half as many as
    /// there are idle processors at each step.
    pub threads: Option<usize>,
    /// The most memory for all KV caches, taken as sessions need it. The default is 1 GiB, or what
    /// one session of the whole context needs if that is more.
    pub cache_mib: Option<usize>,
    /// How many of the stage's layers go to a GPU. The default is all, if there is one.
    pub gpu_layers: Option<usize>,
}

impl Default for Options {
    fn default() -> Self {
        Self { threads: Some(1), cache_mib: None, gpu_layers: None }
    }
}

/// Why the built-in engine did not start.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The stage's file cannot be used.
    #[error(transparent)]
    Model(#[from] ModelError),
    /// The machine cannot run it.
    #[error(transparent)]
    Device(#[from] hearthmesh_ggml::Error),
    /// The model has no such class.
    #[error("this model cannot be run as {0}")]
    Class(Class),
    /// Layers were to go to a GPU.
    #[error("no GPU was found; this program needs one of the features cuda, metal, rocm or vulkan")]
    NoGpu,
    /// It would not hold one session.
    #[error("the KV cache needs at least {mib} MiB")]
    CacheTooSmall {
        /// The least that would.
        mib: usize,
    },
}

/// The coarse classes in which the built-in engine can run every stage of `model`, the fastest first.
pub fn classes(model: &Model) -> Vec<Class> {
    let Some(language) = model.language() else { return Class::ALL.into() };
    let stages = &language.manifest().calibration;
    let classes = [Class::Q8, Class::Fp32, Class::Bf16, Class::Fp16].into_iter();
    classes.filter(|class| stages.iter().all(|stage| stage.is_held_by(*class))).collect()
}

/// `exact`, unless the stage is to run on a GPU, which only coarse classes can.
pub fn default_class(model: &Model, options: &Options) -> Class {
    let has_gpu = || hearthmesh_ggml::Device::gpu().is_ok_and(|gpu| gpu.is_some());
    let on_gpu = options.gpu_layers.map_or_else(has_gpu, |layers| layers > 0);
    if on_gpu && model.language().is_some() { Class::Q8 } else { Class::Exact }
}

/// The reference as a backend, to serve beside a coarse one that takes so many `sessions`.
pub fn open_exact(
    model: &Model,
    position: usize,
    options: &Options,
    sessions: u32,
) -> Result<Arc<dyn Backend>, OpenError> {
    if let Some(language) = model.language() {
        return Ok(Arc::new(Exact::open((model, language), position, options, sessions)?));
    }
    let arithmetic = Arithmetic::noisiest(Class::Exact);
    Ok(Arc::new(Builtin { block: model.block(position), arithmetic }))
}

/// The built-in engine for the stage at `position`, which counts from 0. It does not dither.
pub fn open(
    model: &Model,
    position: usize,
    class: Class,
    options: &Options,
) -> Result<Arc<dyn Backend>, OpenError> {
    if class == Class::Exact {
        return open_exact(model, position, options, 0);
    }
    if !model.classes().contains(&class) {
        return Err(OpenError::Class(class));
    }
    if let Some(language) = model.language() {
        return Ok(Arc::new(Transformer::open(language, position, class, options)?));
    }
    // The same kernel after every restart, so that its baseline stays true.
    let arithmetic = Arithmetic::draw(class, &mut StdRng::seed_from_u64(0));
    Ok(Arc::new(Builtin { block: model.block(position), arithmetic }))
}
