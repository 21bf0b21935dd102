//! What stands between hostile inputs and a backend of a language model.
//!
//! Invariants:
//! - The backend sees only rows of sizes that its self-test covered, freshly dithered.
//! - An output that is not finite is never passed on. Any other is, unjudged: a volunteer answers
//!   for its backend.

use std::{ops::RangeInclusive, sync::Arc};

use hearthmesh_model::{Class, Tensor};

use crate::{Backend, BackendError, BackendError::Declined, Dithered, Step};

/// A backend that declines the steps on which it might leave the noise bound.
pub struct Guarded {
    backend: Dithered,
    sizes: RangeInclusive<f32>,
}

impl Guarded {
    /// For a backend that was not tested. No trained model's values come near the end of it.
    pub const ASSUMED_SIZES: RangeInclusive<f32> = 0.0..=1e9;

    /// `backend` meets `class` on rows whose largest value has one of `sizes`.
    pub fn new(backend: Arc<dyn Backend>, class: Class, sizes: RangeInclusive<f32>) -> Self {
        Self { backend: Dithered { backend, class }, sizes }
    }

    fn covers(&self, input: &Tensor) -> Result<(), BackendError> {
        let x = input.unpack();
        let covered = (0..x.rows()).all(|row| self.sizes.contains(&size(x.row(row))));
        covered.then_some(()).ok_or(Declined("the self-test tried no rows of that size"))
    }
}

impl Backend for Guarded {
    fn run(&self, input: &Tensor) -> Result<Tensor, BackendError> {
        self.covers(input)?;
        self.backend.run(input).and_then(finite)
    }

    fn run_steps(&self, steps: &[Step]) -> Vec<Result<Tensor, BackendError>> {
        let covered: Vec<_> = steps.iter().map(|it| self.covers(&it.input).map(|()| it)).collect();
        let sent: Vec<_> = covered.iter().flatten().copied().cloned().collect();
        let mut outputs = self.backend.run_steps(&sent).into_iter();
        let mut output = |_| outputs.next().expect("one for each step").and_then(finite);
        covered.into_iter().map(|step| step.and_then(&mut output)).collect()
    }

    fn close(&self, session: u64) {
        self.backend.close(session);
    }

    fn sessions_max(&self) -> u32 {
        self.backend.sessions_max()
    }
}

pub(crate) fn finite(output: Tensor) -> Result<Tensor, BackendError> {
    output
        .is_finite()
        .then_some(output)
        .ok_or(Declined("its output is not finite, as when 16-bit values overflow"))
}

/// The size of a row's largest value.
pub(crate) fn size(row: &[f32]) -> f32 {
    row.iter().fold(0.0, |size, value| size.max(value.abs()))
}
