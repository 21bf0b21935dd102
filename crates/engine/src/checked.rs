//! The self-check: a coarse backend whose every step is held against the reference before it is signed.
//! Promise 1 rests on this, since chosen inputs can push any kernel beyond any tight bound.
//!
//! Invariant: no audit finds a hit in what it returns, whatever the input and the backend. On the
//! stand-in it runs the audit itself. On a language model each row is well inside the bound as it is
//! before any shadow, and shadows only widen that. A row's bound depends on no other row's output, so
//! that holds for a cache that is handed on, cut back or rewound too.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use hearthmesh_audit::Block;
use hearthmesh_model::{Class, Element, Matrix, Tensor};

use crate::{Backend, BackendError::Declined, Computed, Step};

/// Less than the mean drift of many rows of a session may be. In 16 bits, the reference's own rounding
/// can come near it.
const SESSION_DRIFT_MAX: f32 = 0.5;
/// Of a backend's row that is kept. With more, honest answers of Gemma 3 in `q8` move too often.
const KEPT_DRIFT_MAX: f32 = 0.25;

/// Gives the reference in place of a step that failed, or of a row that an audit might doubt.
pub struct Checked {
    coarse: Arc<dyn Backend>,
    exact: Arc<dyn Backend>,
    stage: Arc<dyn Block>,
    class: Class,
    steps: AtomicU64,
    replaced: AtomicU64,
    failed: AtomicU64,
}

impl Checked {
    /// What the log says of a step that was replaced.
    pub const REPLACED: &str = "signed the reference in place of the backend's result";

    /// `coarse` computes `stage` in `class`. So does `exact`, the `f32` reference, with its own cache for each session.
    pub fn new(
        coarse: Arc<dyn Backend>,
        exact: Arc<dyn Backend>,
        stage: Arc<dyn Block>,
        class: Class,
    ) -> Self {
        let [steps, replaced, failed] = Default::default();
        Self { coarse, exact, stage, class, steps, replaced, failed }
    }

    /// How many steps it has replaced wholly or in part, and how many it has given in all.
    pub fn replaced(&self) -> (u64, u64) {
        (self.replaced.load(Relaxed), self.steps.load(Relaxed))
    }

    /// `y` as the volunteer will sign it. Only a lone step need not have its class's type.
    fn stored(&self, step: &Step, y: Tensor) -> Tensor {
        let element = self.class.element();
        if step.session == Step::ALONE { y } else { Tensor::round(&y.unpack(), element) }
    }

    /// The first that `is_safe` of the backend's `own` output and of the reference, which is rounded
    /// to the class if it can be. The test is told the most drift that a session's row may have.
    fn choose(
        &self,
        step: &Step,
        own: Computed,
        reference: impl FnOnce() -> Computed,
        is_safe: impl Fn(&Matrix, f32) -> bool,
    ) -> Computed {
        let fits = |y: &Tensor| (y.rows(), y.width()) == (step.input.rows(), step.input.width());
        // An overflow may be excused, but the next stage can get its sender put in quarantine.
        let passes = |y: &Tensor, most| fits(y) && y.is_finite() && is_safe(&y.unpack(), most);
        let failure = match own.map(|y| self.stored(step, y)) {
            Ok(y) if passes(&y, KEPT_DRIFT_MAX) => {
                self.steps.fetch_add(1, Relaxed);
                return Ok(y);
            }
            own => own.err(),
        };
        let exact = reference()?;
        let rounded = Tensor::round(&exact.unpack(), self.class.element());
        let safe =
            [rounded, self.stored(step, exact)].into_iter().find(|y| passes(y, SESSION_DRIFT_MAX));
        let safe = safe.ok_or(Declined("its class's type cannot hold the output"))?;

        let count = |counter: &AtomicU64| counter.fetch_add(1, Relaxed) + 1;
        let (replaced, of) = (count(&self.replaced), count(&self.steps));
        // Failures are counted apart, or a backend that dies late would go unmentioned for long.
        match failure.map(|error| (count(&self.failed), error)) {
            Some((failed, error)) if failed.is_power_of_two() => {
                tracing::warn!(failed, of, "{}: {error}", Self::REPLACED);
            }
            None if replaced.is_power_of_two() => {
                tracing::warn!(replaced, of, "{}: it drifted too far", Self::REPLACED);
            }
            _ => {}
        }
        Ok(safe)
    }

    fn check_session(&self, step: &Step, own: Computed, exact: Tensor) -> Computed {
        let (x, reference) = (step.input.unpack(), exact.unpack());
        let drifts =
            |y: &Matrix| self.stage.most_drifts(step.position, [&x, y, &reference], self.class);
        let whole = own.clone().ok();
        // Row by row, so that a hop which is lost has the same bits when it is computed again in other steps.
        let mended = || {
            let own = whole
                .map(|y| self.stored(step, y).unpack())
                .filter(|y| y.shape() == reference.shape());
            let Some(own) = own else { return Ok(exact) };
            let mut mended = reference.clone();
            for (row, _) in drifts(&own).iter().enumerate().filter(|it| *it.1 <= KEPT_DRIFT_MAX) {
                mended.row_mut(row).copy_from_slice(own.row(row));
            }
            Ok(Tensor::round(&mended, Element::F32))
        };
        self.choose(step, own, mended, |y, most| drifts(y).into_iter().all(|drift| drift <= most))
    }

    /// Only real hits are replaced, so that the watch list still meets raw noise.
    fn check_stand_in(&self, step: &Step, own: Computed) -> Computed {
        let x = step.input.unpack();
        // Its bound lies around the result for the input as the class stores it.
        let reference = || {
            let (mut stored, element) = (x.clone(), self.class.element());
            for value in stored.values_mut() {
                *value = Some(element.round(*value)).filter(|it| it.is_finite()).unwrap_or(*value);
            }
            self.exact.run(&Tensor::round(&stored, Element::F32))
        };
        self.choose(step, own, reference, |y, _| {
            self.stage.measure(&x, y, self.class).beyond.is_none()
        })
    }
}

impl Backend for Checked {
    fn run_steps(&self, steps: &[Step]) -> Vec<Computed> {
        let each = steps.iter().zip(self.coarse.run_steps(steps));
        if self.stage.stand_in().is_some() {
            return each.map(|(step, own)| self.check_stand_in(step, own)).collect();
        }
        let each = each.zip(self.exact.run_steps(steps));
        each.map(|((step, own), exact)| self.check_session(step, own, exact?)).collect()
    }

    fn close(&self, session: u64) {
        self.coarse.close(session);
        self.exact.close(session);
    }

    fn sessions_max(&self) -> u32 {
        self.coarse.sessions_max().min(self.exact.sessions_max())
    }
}
