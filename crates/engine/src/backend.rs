//! What does a volunteer's arithmetic.

use std::sync::Arc;

use hearthmesh_model::{Arithmetic, Block, Tensor};

/// A hop could not be computed. The request goes another way, and nobody is blamed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum BackendError {
    /// The server did not answer, or answered with an error.
    #[error("the backend failed: {0}")]
    Failed(String),
    /// Its answer does not hold an output `y` of the input's shape.
    #[error("the backend's answer is of no use: {0}")]
    BadAnswer(&'static str),
    /// The step does not follow on from what the KV cache holds.
    #[error("earlier rows of the session are missing")]
    MissingRows,
    /// The KV cache has no room for the step.
    #[error("the KV cache is full")]
    Full,
    /// This machine might err by more than its class allows, so it signs nothing.
    #[error("the step was declined: {0}")]
    Declined(&'static str),
}

/// The next rows of one session.
#[derive(Clone, Debug)]
pub struct Step {
    /// Names the session. Never 0, and never used again once closed.
    pub session: u64,
    /// The position of the first row. A step at 0 starts the session.
    pub position: usize,
    /// Finite, and of the model's width.
    pub input: Tensor,
}

/// Computes one stage. Every method may block.
///
/// A backend with no KV cache, as for the stand-in, needs only [`run`](Self::run).
pub trait Backend: Send + Sync + 'static {
    /// The output of a whole session whose input is `input`, which is finite and of the model's width.
    fn run(&self, input: &Tensor) -> Result<Tensor, BackendError>;

    /// The output of each step, in order. No two of `steps` belong to one session. A step fails if
    /// the backend lacks any earlier row of its session, or has no room for it.
    fn run_steps(&self, steps: &[Step]) -> Vec<Result<Tensor, BackendError>> {
        steps.iter().map(|step| self.run(&step.input)).collect()
    }

    /// Frees the KV cache of a session, if it has one.
    fn close(&self, _session: u64) {}

    /// How many sessions may be open at once.
    fn sessions_max(&self) -> u32 {
        u32::MAX
    }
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
