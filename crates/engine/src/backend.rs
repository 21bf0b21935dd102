//! What does a volunteer's arithmetic.

use hearthmesh_model::Tensor;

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

/// The output of one step.
pub type Computed = Result<Tensor, BackendError>;

/// The next rows of one session.
#[derive(Clone, Debug)]
pub struct Step {
    /// Names the session, and is never used again once that is closed. Or else [`Self::ALONE`].
    pub session: u64,
    /// The position of the first row. A step at 0 starts the session.
    pub position: usize,
    /// Finite, and of the model's width.
    pub input: Tensor,
    /// The seed of the session's dither, for [`Guarded`](crate::Guarded).
    pub dither: u64,
}

impl Step {
    /// In place of a session: the step is a whole one, so nothing is kept of it.
    pub const ALONE: u64 = 0;
}

/// Computes one stage. Every method may block.
pub trait Backend: Send + Sync + 'static {
    /// The output of each step, in order. No two of `steps` belong to one session. A step fails if
    /// the backend lacks any earlier row of its session, or has no room for it.
    fn run_steps(&self, steps: &[Step]) -> Vec<Computed>;

    /// Takes on `new` steps, computes one batch, and gives the steps that have ended, by their sessions. A
    /// session has one step here at a time, and none is [alone](Step::ALONE). Only one thread may call it.
    fn advance(&self, new: &[Step]) -> Vec<(u64, Computed)> {
        new.iter().map(|step| step.session).zip(self.run_steps(new)).collect()
    }

    /// Whether that computes a long step a slice at a time, so that it does not hold up short ones.
    fn slices_steps(&self) -> bool {
        false
    }

    /// The output of a whole session.
    fn run(&self, input: &Tensor) -> Computed {
        let (input, dither) = (input.clone(), rand::random());
        self.run_steps(&[Step { session: Step::ALONE, position: 0, input, dither }]).remove(0)
    }

    /// Frees the KV cache of a session, if it has one.
    fn close(&self, _session: u64) {}

    /// Begins a `new` session with the first `rows` of the KV cache of `source`, which keeps them too.
    /// False if it cannot.
    fn fork(&self, _source: u64, _new: u64, _rows: usize) -> bool {
        false
    }

    /// Whether two sessions are known to have the same keys and values.
    fn caches_agree(&self, _one: u64, _other: u64) -> bool {
        false
    }

    /// How many sessions may be open at once.
    fn sessions_max(&self) -> u32 {
        u32::MAX
    }
}

/// A function is a backend that keeps no sessions, which is all that the stand-in needs.
impl<F: Fn(&Tensor) -> Computed + Send + Sync + 'static> Backend for F {
    fn run_steps(&self, steps: &[Step]) -> Vec<Computed> {
        steps.iter().map(|step| self(&step.input)).collect()
    }
}

/// `output`, if it is finite and has the shape of `input`.
pub(crate) fn usable(input: &Tensor, output: Tensor) -> Computed {
    if (output.rows(), output.width()) != (input.rows(), input.width()) {
        return Err(BackendError::BadAnswer("`y` has another shape than `x`"));
    }
    let why = "its output is not finite, as when 16-bit values overflow";
    output.is_finite().then_some(output).ok_or(BackendError::Declined(why))
}
