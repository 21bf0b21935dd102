//! Why a model cannot be used.

use std::io;

use safetensors::SafeTensorError;

use crate::{Class, WIDTH_MIN};

/// Why a model file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ModelError {
    /// It could not be read or written.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// It is not in the safetensors format.
    #[error("not a safetensors file: {0}")]
    Format(#[from] SafeTensorError),
    /// A GGUF file or a manifest contradicts itself.
    #[error("{0}")]
    Damaged(String),
    /// It may be a sound model, but not one that can be served so.
    #[error("{0}")]
    Unsupported(String),
    /// The device that is to compute it cannot take it.
    #[error(transparent)]
    Device(#[from] hearthmesh_exact::DeviceError),
    /// A tensor is missing, or has the wrong type or shape.
    #[error("`{0}` must be an aligned F32 matrix, width by twice that (`down` the other way)")]
    Tensor(String),
    /// The rows are narrower than [`WIDTH_MIN`].
    #[error("its rows have {0} values, and the noise bound needs at least {WIDTH_MIN}")]
    Narrow(usize),
    /// A class would have to round a weight.
    #[error("`{0}` has a weight that {1} cannot hold; round all weights to bf16 and then to fp16")]
    Inexact(String, Class),
}
