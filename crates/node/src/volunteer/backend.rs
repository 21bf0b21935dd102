//! What does a volunteer's arithmetic.

use std::sync::Arc;

use hearthmesh_model::{Arithmetic, Block, Tensor};

/// A hop could not be computed. The request goes another way, and nobody is blamed.
#[derive(Debug, thiserror::Error)]
pub enum BackendError {
    /// The server did not answer, or answered with an error.
    #[error("the backend failed: {0}")]
    Failed(String),
    /// Its answer does not hold an output `y` of the input's shape.
    #[error("the backend's answer is of no use: {0}")]
    BadAnswer(&'static str),
}

/// Computes one stage.
pub trait Backend: Send + Sync + 'static {
    /// The output for `input`, which is finite and of the pool's width. May block.
    fn run(&self, input: &Tensor) -> Result<Tensor, BackendError>;
}

/// The model's own kernels.
pub struct Builtin {
    /// The stage.
    pub block: Arc<dyn Block>,
    /// The machine that computes it.
    pub arithmetic: Arithmetic,
}

impl Backend for Builtin {
    fn run(&self, input: &Tensor) -> Result<Tensor, BackendError> {
        let output = self.block.run(&input.unpack(), &self.arithmetic);
        Ok(Tensor::round(&output, self.arithmetic.class.element()))
    }
}
