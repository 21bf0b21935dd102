//! Hops recorded from real kernels: `input` and `output.<class>.<way>`. The stand-in's have its
//! `weights.*` too; a language model's are one session, and name their `layers` in the metadata.

use std::{collections::BTreeMap, io, ops::Range, path::Path};

use bytes::Bytes;
use hearthmesh_audit::{Block, StandIn, Transformer, calibrate};
use hearthmesh_model::{
    Class, Element, Matrix, ModelError, Tensor, Weights,
    language::{Gguf, Layers, stage_of, usual_input},
};
use safetensors::{Dtype, SafeTensorError, SafeTensors};

/// Why a recording cannot be scored.
#[derive(Debug, thiserror::Error)]
pub enum RecordingError {
    /// It could not be read.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// It is not in the safetensors format, or lacks a tensor.
    #[error(transparent)]
    Format(#[from] SafeTensorError),
    /// The model cannot be used, or lacks those layers.
    #[error("the model cannot be used: {0}")]
    Model(#[from] ModelError),
    /// A tensor is not a matrix of floats, or does not fit the others.
    #[error("`{0}` must be an F32, F16 or BF16 matrix whose shape fits the other tensors")]
    Tensor(String),
    /// An output's name holds no class.
    #[error("`{0}` should be named `output.<class>.<way>`, with a class that the model has")]
    Name(String),
    /// A session's layers are not named.
    #[error("its metadata must give `layers`, such as \"4..8\"")]
    NoLayers,
    /// A session came without its model.
    #[error("it holds no weights; give the GGUF file of its model")]
    NoModel,
    /// There is nothing to score.
    #[error("no tensor is named `output.<class>.<way>`")]
    NoOutput,
}

/// One block, one input, and what several machines made of it.
pub struct Recording<B = StandIn> {
    /// The block that they ran.
    pub block: B,
    /// What they were given.
    pub input: Matrix,
    /// Their outputs, by class and by the name of the way.
    pub outputs: BTreeMap<Class, BTreeMap<String, Matrix>>,
}

impl Recording {
    /// Reads a recording of the stand-in.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, RecordingError> {
        let bytes = std::fs::read(path)?;
        let file = SafeTensors::deserialize(&bytes)?;
        if layers_of(&bytes).is_some() && file.tensor("weights.gate").is_err() {
            return Err(RecordingError::NoModel);
        }
        let (gate, up) = (matrix(&file, "weights.gate")?, matrix(&file, "weights.up")?);
        let down = matrix(&file, "weights.down")?;
        if [&gate, &up].iter().any(|it| it.shape() != (down.width(), down.rows())) {
            return Err(misfit("weights.down"));
        }
        let weights = Weights::new(down.width(), [gate, up, down].map(|it| it.values().to_vec()));
        Self::read(&file, StandIn::new(weights), &Class::ALL)
    }
}

impl<B: Block> Recording<B> {
    /// Reads a language model's session. `stage` makes the stage that has the layers it names.
    pub fn open_session(
        path: impl AsRef<Path>,
        stage: impl FnOnce(Range<usize>) -> Result<B, ModelError>,
    ) -> Result<Self, RecordingError> {
        let bytes = std::fs::read(path)?;
        let file = SafeTensors::deserialize(&bytes)?;
        let layers = layers_of(&bytes).ok_or(RecordingError::NoLayers)?;
        Self::read(&file, stage(layers)?, &Class::LANGUAGE)
    }

    fn read(file: &SafeTensors, block: B, classes: &[Class]) -> Result<Self, RecordingError> {
        let input = matrix(file, "input")?;
        if input.width() != block.width() {
            return Err(misfit("input"));
        }
        let mut outputs = BTreeMap::<_, BTreeMap<_, _>>::new();
        for name in file.names() {
            let Some(label) = name.strip_prefix("output.") else { continue };
            let parts =
                label.split_once('.').and_then(|(class, way)| Some((class.parse().ok()?, way)));
            let parts =
                parts.filter(|(class, _)| *class == Class::Exact || classes.contains(class));
            let (class, way) = parts.ok_or_else(|| RecordingError::Name(name.into()))?;
            let output = matrix(file, name)?;
            if output.shape() != input.shape() {
                return Err(misfit(name));
            }
            outputs.entry(class).or_default().insert(way.to_owned(), output);
        }
        if outputs.is_empty() {
            return Err(RecordingError::NoOutput);
        }
        Ok(Self { block, input, outputs })
    }

    /// Each row's drift, for each `<class>.<way>`.
    pub fn score(&self) -> BTreeMap<String, Vec<f32>> {
        let scores = self.outputs.iter().flat_map(|(class, ways)| {
            let (block, x) = (&self.block, &self.input);
            let bound = (*class != Class::Exact).then(|| block.bound(x, *class));
            ways.iter().map(move |(way, y)| {
                let drift =
                    bound.as_ref().map_or_else(|| block.drift(x, y, *class), |it| it.drift(y));
                (format!("{class}.{way}"), drift)
            })
        });
        scores.collect()
    }
}

/// Any run of the layers of `whole` as a stage, calibrated as in a pool.
pub fn any_stage(whole: &Gguf, layers: Range<usize>) -> Result<Transformer, ModelError> {
    let (model, mut x) = usual_input(whole)?;
    if layers.is_empty() || layers.end > model.layers.end {
        let why = format!("it has the layers {:?}, and not {layers:?}", model.layers);
        return Err(ModelError::Unsupported(why));
    }
    for layer in 0..layers.start {
        x = Layers::new(&stage_of(whole, layer..layer + 1)?)?.reference(&x);
    }
    let layers = Layers::new(&stage_of(whole, layers)?)?;
    let (calibration, _) = calibrate(&layers, &x)?;
    Ok(Transformer::new(layers.into(), calibration.into()))
}

fn matrix(file: &SafeTensors, name: &str) -> Result<Matrix, RecordingError> {
    let view = file.tensor(name)?;
    let element = match view.dtype() {
        Dtype::F32 => Element::F32,
        Dtype::F16 => Element::F16,
        Dtype::BF16 => Element::Bf16,
        _ => return Err(misfit(name)),
    };
    let &[_, width] = view.shape() else { return Err(misfit(name)) };
    let tensor = Tensor::new(element, width, Bytes::copy_from_slice(view.data()));
    tensor.map(|tensor| tensor.unpack()).map_err(|_| misfit(name))
}

fn misfit(name: &str) -> RecordingError {
    RecordingError::Tensor(name.into())
}

fn layers_of(file: &[u8]) -> Option<Range<usize>> {
    let (_, header) = SafeTensors::read_metadata(file).ok()?;
    let (first, end) = header.metadata().as_ref()?.get("layers")?.split_once("..")?;
    Some(first.parse().ok()?..end.parse().ok()?)
}
