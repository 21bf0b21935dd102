//! The stand-in, a small model for tests and drills. Its layer is a feed-forward block alone, so its
//! rows do not affect each other. Each stage has one layer.
//!
//! Thousands of volunteers on one machine open the same file, so a stage is read only when it is first needed.

use std::{
    fs::File,
    path::Path,
    sync::{Arc, LazyLock, OnceLock},
};

use bytemuck::cast_slice;
use bytes::Bytes;
use memmap2::Mmap;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;
use safetensors::{Dtype, SafeTensorError, SafeTensors, tensor::TensorView};

use crate::{
    Class, ModelError, STAGES_MAX, STAGES_MIN, WIDTH_MIN,
    language::{Architecture, Calibration, FEED_FORWARD, Gguf, Layers, Quantisation, Stored},
    sealed::{self, Seal, Sealed},
};

/// Generated weights are whole multiples of one over this.
const WEIGHT_STEPS: f32 = 512.0;
/// Its rows stand alone, so this only limits what a backend is sent at once.
const CONTEXT_LENGTH: usize = 256;

/// One stage's `gate` and `up` (width by hidden) and `down` (hidden by width), row-major. Every
/// class is taken to hold them exactly. Cheap to clone.
#[derive(Clone)]
pub struct Weights {
    width: usize,
    /// Aligned `f32` values.
    matrices: Arc<LazyLock<[Sealed; 3], Load>>,
    layers: Arc<OnceLock<Arc<Layers>>>,
    /// Where audits keep the calibration, and the usual length of the vector of hidden units with its seal.
    pub usual: Arc<OnceLock<(Arc<Calibration>, f32, Seal)>>,
}

type Load = Box<dyn FnOnce() -> [Sealed; 3] + Send + Sync>;

struct Floats(Vec<f32>);

impl AsRef<[u8]> for Floats {
    fn as_ref(&self) -> &[u8] {
        cast_slice(&self.0)
    }
}

impl Weights {
    /// Added to a row's mean square.
    pub const EPSILON: f32 = 1e-6;

    /// For rows of `width` values. The three `matrices` must be equally long.
    pub fn new(width: usize, matrices: [Vec<f32>; 3]) -> Self {
        Self::of(width, Box::new(|| matrices.map(|it| Sealed::new(Bytes::from_owner(Floats(it))))))
    }

    fn of(width: usize, load: Load) -> Self {
        let matrices = LazyLock::new(load).into();
        Self { width, matrices, layers: Arc::default(), usual: Arc::default() }
    }

    /// The number of values in a row of activations.
    pub fn width(&self) -> usize {
        self.width
    }

    /// The number of hidden units.
    pub fn hidden(&self) -> usize {
        self.matrices()[0].len() / self.width
    }

    /// Panics if they are damaged. For whoever has judged a hop by [`Self::matrices`].
    pub fn assert_intact(&self) {
        self.matrices.iter().for_each(|it| it.assert_intact(0..it.len()));
    }

    /// `gate`, `up` and `down`.
    pub fn matrices(&self) -> [&[f32]; 3] {
        self.matrices.each_ref().map(|bytes| cast_slice(bytes))
    }

    /// The stage that they make. It has a copy, since GGUF's matrices are the other way round.
    pub fn layers(&self) -> &Arc<Layers> {
        self.layers.get_or_init(|| {
            let (width, hidden, [gate, up, down]) = (self.width, self.hidden(), self.matrices());
            let (gains, mut file) = (vec![1.0; width], Gguf::default());
            for (name, matrix, inputs) in [
                ("norm", &gains[..], width),
                ("gate", gate, width),
                ("up", up, width),
                ("down", down, hidden),
            ] {
                file.tensors.insert(format!("blk.0.ffn_{name}.weight"), transposed(matrix, inputs));
            }
            self.assert_intact();
            let mut architecture = Architecture::usual("stand-in", width, hidden, CONTEXT_LENGTH);
            (architecture.layer, architecture.epsilon) = (&[FEED_FORWARD], Self::EPSILON);
            Layers::with(architecture, &file).expect("the shapes of weights fit each other").into()
        })
    }
}

fn transposed(matrix: &[f32], inputs: usize) -> Stored {
    let outputs = matrix.len() / inputs;
    let columns = (0..outputs).flat_map(|column| matrix[column..].iter().step_by(outputs));
    let values: Vec<f32> = columns.copied().collect();
    // An audit waits mostly for memory, so weights that are bytes in disguise are kept as bytes.
    let stored = |kind| Stored::in_steps(&values, inputs, kind, |_| WEIGHT_STEPS.recip());
    let bytes = inputs.is_multiple_of(32).then(|| stored(Quantisation::Q8_0));
    bytes.filter(|it| it.to_f32() == values).unwrap_or_else(|| stored(Quantisation::F32))
}

/// The name and the shape of each matrix of the stage at `position`.
fn layout(position: usize, width: usize) -> [(String, [usize; 2]); 3] {
    [("gate", [width, 2 * width]), ("up", [width, 2 * width]), ("down", [2 * width, width])]
        .map(|(name, shape)| (format!("stage{}.{name}", position + 1), shape))
}

fn named(stages: &[Weights]) -> impl Iterator<Item = ((String, [usize; 2]), &[f32])> {
    let each = stages.iter().enumerate();
    each.flat_map(|(position, it)| layout(position, it.width).into_iter().zip(it.matrices()))
}

/// Draws weights: normal with deviation 1/16, in steps of 1/512 up to ±127/512. Gives their hash too.
pub(crate) fn generate(seed: u64, width: usize, stages: usize) -> (blake3::Hash, Vec<Weights>) {
    let (mut rng, mut hasher) = (ChaCha8Rng::seed_from_u64(seed), blake3::Hasher::new());
    let mut matrix = |()| {
        let steps = |_| (rng.sample::<f32, _>(StandardNormal) * WEIGHT_STEPS / 16.0).round();
        let steps = (0..2 * width * width).map(steps);
        let values: Vec<_> = steps.map(|it| it.clamp(-127.0, 127.0) / WEIGHT_STEPS).collect();
        hasher.update(cast_slice(&values));
        values
    };
    let stages = (0..stages).map(|_| Weights::new(width, [(); 3].map(&mut matrix))).collect();
    (hasher.finalize(), stages)
}

/// Opens a file that [`to_file`] wrote, and hashes its weights.
pub(crate) fn open(path: &Path) -> Result<(blake3::Hash, Vec<Weights>), ModelError> {
    let file = Arc::new(File::open(path)?);
    // SAFETY: the map lasts only while the header is read.
    let (header_bytes, header) = SafeTensors::read_metadata(&unsafe { Mmap::map(&*file)? })?;
    let start = size_of::<u64>() + header_bytes;
    let width = header.info("stage1.gate").and_then(|info| info.shape.first().copied());
    // With no width that makes sense, any will do: that tensor is then refused below.
    let width = width.filter(|width| (1..=1 << 20).contains(width)).unwrap_or(1);
    let has = |stage: &usize| header.info(&format!("stage{stage}.gate")).is_some();
    let count = (STAGES_MIN..=STAGES_MAX).rfind(has).unwrap_or(STAGES_MIN);

    let (mut hasher, mut stages) = (blake3::Hasher::new(), Vec::new());
    for position in 0..count {
        let [gate, up, down] = layout(position, width).map(|(name, shape)| {
            let info = header.info(&name).filter(|info| {
                let aligned = (start + info.data_offsets.0).is_multiple_of(align_of::<f32>());
                info.dtype == Dtype::F32 && info.shape == shape && aligned
            });
            let (from, to) = info.ok_or(ModelError::Tensor(name))?.data_offsets;
            let bytes = sealed::read(&file, start + from..start + to)?;
            hasher.update(&bytes);
            Ok::<_, ModelError>((start + from..start + to, crc32fast::hash(&bytes)))
        });
        let (file, places) = (file.clone(), [gate?, up?, down?]);
        let load = move |(place, sum)| {
            let matrix = sealed::read(&file, place).map(Sealed::new).ok();
            matrix.filter(|it| crc32fast::hash(it) == sum).expect("the model's file is damaged")
        };
        stages.push(Weights::of(width, Box::new(|| places.map(load))));
    }
    if width < WIDTH_MIN { Err(ModelError::Narrow(width)) } else { Ok((hasher.finalize(), stages)) }
}

/// `stage<n>.gate`, `.up` and `.down` as F32 safetensors.
pub(crate) fn to_file(stages: &[Weights]) -> Result<Vec<u8>, SafeTensorError> {
    let views = named(stages).map(|((name, shape), values)| {
        TensorView::new(Dtype::F32, shape.into(), cast_slice(values)).map(|view| (name, view))
    });
    safetensors::serialize(views.collect::<Result<Vec<_>, _>>()?, None)
}

/// The noise bound allows for no rounding of weights.
pub(crate) fn check(stages: &[Weights]) -> Result<(), ModelError> {
    for ((name, _), values) in named(stages) {
        for class in [Class::Bf16, Class::Fp16] {
            if !values.iter().all(|it| it.is_finite() && class.element().round(*it) == *it) {
                return Err(ModelError::Inexact(name, class));
            }
        }
    }
    Ok(())
}
