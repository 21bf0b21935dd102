//! Hops recorded from real kernels: `weights.*`, `input` and `output.<class>.<way>`.

use std::{collections::BTreeMap, io, path::Path};

use bytes::Bytes;
use safetensors::{Dtype, SafeTensorError, SafeTensors};

use crate::{Block, Class, Element, Matrix, StandIn, Tensor, Weights};

/// Why a recording cannot be scored.
#[derive(Debug, thiserror::Error)]
pub enum RecordingError {
    /// It could not be read.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// It is not in the safetensors format, or lacks a tensor.
    #[error(transparent)]
    Format(#[from] SafeTensorError),
    /// A tensor is not a matrix of floats, or does not fit the others.
    #[error("`{0}` must be an F32, F16 or BF16 matrix whose shape fits the other tensors")]
    Tensor(String),
    /// An output's name holds no class.
    #[error("`{0}` should be named `output.<class>.<way>`, with a known class")]
    Name(String),
    /// There is nothing to score.
    #[error("no tensor is named `output.<class>.<way>`")]
    NoOutput,
}

/// One block, one input, and what several machines made of it.
pub struct Recording {
    /// The block that they ran.
    pub block: StandIn,
    /// What they were given.
    pub input: Matrix,
    /// Their outputs, by class and by the name of the way.
    pub outputs: BTreeMap<Class, BTreeMap<String, Matrix>>,
}

impl Recording {
    /// Reads a safetensors file.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, RecordingError> {
        let bytes = std::fs::read(path)?;
        let file = SafeTensors::deserialize(&bytes)?;
        let misfit = |name: &str| RecordingError::Tensor(name.into());
        let matrix = |name: &str| {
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
        };

        let (gate, up) = (matrix("weights.gate")?, matrix("weights.up")?);
        let weights = Weights::new(&gate, &up, &matrix("weights.down")?);
        let block = StandIn::new(weights.map_err(|_| misfit("weights.down"))?);
        let input = matrix("input")?;
        if input.width() != block.width() {
            return Err(misfit("input"));
        }

        let mut outputs = BTreeMap::<_, BTreeMap<_, _>>::new();
        for name in file.names() {
            let Some(label) = name.strip_prefix("output.") else { continue };
            let parts =
                label.split_once('.').and_then(|(class, way)| Some((class.parse().ok()?, way)));
            let (class, way) = parts.ok_or_else(|| RecordingError::Name(name.into()))?;
            let output = matrix(name)?;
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
            let bound = self.block.bound(&self.input, *class);
            ways.iter().map(move |(way, y)| (format!("{class}.{way}"), bound.drift(y)))
        });
        scores.collect()
    }
}
