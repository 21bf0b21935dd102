//! `--check-hops`: a coarse backend whose every step is compared with the reference.
//!
//! Invariant: no audit finds a hit in what it returns, whatever the backend does. Each row is well
//! inside the bound as it is before any shadow, and shadows only widen that.

use std::sync::Arc;

use hearthmesh_model::{Class, Matrix, Tensor, language::Transformer};

use crate::{Backend, BackendError, Step};

/// Less than the mean drift of many rows may be.
const DRIFT_MAX: f32 = 0.5;

/// Gives the reference in place of a step that failed, or that an audit might doubt.
pub struct Checked {
    /// What is checked.
    pub coarse: Arc<dyn Backend>,
    /// Keeps its own cache for each session.
    pub exact: Arc<dyn Backend>,
    /// What both compute.
    pub stage: Transformer,
    /// The declared class.
    pub class: Class,
}

type Computed = Result<Tensor, BackendError>;

impl Checked {
    /// The first that is safe of `coarse` and `exact`, rounded as the volunteer will sign it.
    fn choose(
        &self,
        position: usize,
        input: &Tensor,
        coarse: Computed,
        exact: &Tensor,
    ) -> Option<Tensor> {
        let (x, exact) = (input.unpack(), exact.unpack());
        let outputs = coarse.iter().map(Tensor::unpack).chain([exact.clone()]);
        let mut rounded = outputs.map(|y| Tensor::round(&y, self.class.element()));
        rounded.find(|y| {
            let y = y.unpack();
            let drifts = || least_drifts(&self.stage, self.class, position, [&x, &y, &exact]);
            y.shape() == x.shape() && drifts().into_iter().all(|drift| drift <= DRIFT_MAX)
        })
    }
}

impl Backend for Checked {
    fn run(&self, input: &Tensor) -> Computed {
        let exact = self.exact.run(input)?;
        // A lone step need not have its class's type, so it can hold what overflows that.
        Ok(self.choose(0, input, self.coarse.run(input), &exact).unwrap_or(exact))
    }

    fn run_steps(&self, steps: &[Step]) -> Vec<Computed> {
        let both = self.coarse.run_steps(steps).into_iter().zip(self.exact.run_steps(steps));
        let chosen = steps.iter().zip(both).map(|(step, (coarse, exact))| {
            let too_large = BackendError::Declined("its class's type cannot hold the output");
            self.choose(step.position, &step.input, coarse, &exact?).ok_or(too_large)
        });
        chosen.collect()
    }

    fn close(&self, session: u64) {
        self.coarse.close(session);
        self.exact.close(session);
    }

    fn sessions_max(&self) -> u32 {
        self.coarse.sessions_max()
    }
}

/// The drift of each row of `y` without shadows, which only ever lower it. NaN if it is not finite.
pub(crate) fn least_drifts(
    stage: &Transformer,
    class: Class,
    position: usize,
    [x, y, exact]: [&Matrix; 3],
) -> Vec<f32> {
    let limits = stage.least_limits(position, x, exact, class);
    let drift = |row| {
        let values = y.row(row).iter().zip(exact.row(row)).zip(limits.row(row));
        let squares: f32 = values.map(|((y, exact), limit)| ((y - exact) / limit).powi(2)).sum();
        (squares / x.width() as f32).sqrt()
    };
    (0..x.rows()).map(drift).collect()
}
