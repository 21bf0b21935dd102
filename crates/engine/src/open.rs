//! Starts the built-in engine for any model.

use std::sync::Arc;

use hearthmesh_model::{Class, Element, ExactStage, Model, Tensor, language::Architecture};

use crate::{
    Backend, OpenError, Options,
    exact::Exact,
    ggml::Ggml,
    integers::Integers,
    room::{PLANNED_ROWS, Room, Workers},
    sessions::Engine,
};

/// The coarse classes in which the built-in engine can run every stage of `model`.
pub fn classes(model: &Model) -> Vec<Class> {
    let runs = |class: &Class| (0..model.stages()).all(|position| model.admits(position, *class));
    model.classes().iter().copied().filter(runs).collect()
}

/// `exact`, unless the stage is to run on a GPU, which for a model that was not converted only coarse classes can.
pub fn default_class(model: &Model, options: &Options) -> Class {
    let has_gpu = || hearthmesh_ggml::Device::gpu().is_ok_and(|gpu| gpu.is_some());
    let on_gpu = options.gpu_layers.map_or_else(has_gpu, |layers| layers > 0);
    if on_gpu && !model.is_converted() && model.classes().contains(&Class::Q8) {
        Class::Q8
    } else {
        Class::Exact
    }
}

/// The reference as a backend, to serve beside a coarse one that takes so many `sessions`. A converted
/// model takes its threads and its cache from [`Model::compute_on`], and not from `options`.
pub fn open_exact(
    model: &Model,
    position: usize,
    options: &Options,
    sessions: u32,
) -> Result<Arc<dyn Backend>, OpenError> {
    match model.exact(position)? {
        ExactStage::Integers(stage) => Ok(Arc::new(Integers::new(stage)?)),
        ExactStage::Floats(_) => open_floats(model, position, options, sessions),
    }
}

/// What a volunteer runs beside a coarse backend.
pub struct References {
    /// The `f32` reference, which checks each coarse step.
    pub floats: Arc<dyn Backend>,
    /// What serves in `exact`: the same, unless the model was converted.
    pub exact: Arc<dyn Backend>,
}

impl References {
    /// Takes what [`open_exact`] does.
    pub fn open(
        model: &Model,
        position: usize,
        options: &Options,
        sessions: u32,
    ) -> Result<Self, OpenError> {
        let exact = open_exact(model, position, options, sessions)?;
        let floats = match model.is_converted() {
            true => open_floats(model, position, options, sessions)?,
            false => exact.clone(),
        };
        Ok(Self { floats, exact })
    }
}

fn open_floats(
    model: &Model,
    position: usize,
    options: &Options,
    sessions: u32,
) -> Result<Arc<dyn Backend>, OpenError> {
    let layers = model.layers(position)?.clone();
    if model.language().is_none() {
        let reference =
            move |x: &Tensor| Ok(Tensor::round(&layers.reference(&x.unpack()), Element::F32));
        return Ok(Arc::new(reference));
    }
    let (shape, workers) = (layers.architecture(), Workers::new(&layers, options));
    let mut room = match Room::new(shape, cached_values(shape) * size_of::<f32>(), options) {
        Err(_) if sessions > 0 => Room { rows: 0, sessions: 0 },
        room => room?,
    };
    room.rows = room.rows.max(sessions as usize * PLANNED_ROWS);
    room.sessions = room.sessions.max(sessions as usize);
    let kernels = Exact::new(model, layers.clone(), workers);
    Ok(Arc::new(Engine::new(kernels, shape, Element::F32, room)))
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
    let layers = model.layers(position)?;
    let shape = layers.architecture();
    let room =
        Room::new(shape, cached_values(shape) * Ggml::cache_type(class).block_bytes(), options)?;
    Ok(Arc::new(Engine::new(Ggml::new(layers, class, options)?, shape, class.element(), room)))
}

/// The keys and values that a stage keeps of each row.
fn cached_values(model: &Architecture) -> usize {
    2 * model.kv_heads * model.head_size * model.layers.len()
}
