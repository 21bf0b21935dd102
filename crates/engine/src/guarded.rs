//! What stands between hostile inputs and a coarse backend.
//!
//! Invariants:
//! - The backend sees only rows of sizes that its self-test covered, and only behind a [`Dither`].
//! - An output that is not finite is never passed on. Any other is left to
//!   [`Checked`](crate::Checked).

use std::{ops::RangeInclusive, sync::Arc};

use hearthmesh_audit::Dither;
use hearthmesh_model::{Class, Element, Matrix, Tensor, lanes::largest_size, language::Layers};

use crate::{Backend, BackendError::Declined, Computed, Step, backend::usable};

/// A backend that declines the steps on which it might leave the noise bound, and dithers the others.
pub struct Guarded {
    backend: Arc<dyn Backend>,
    /// The declared class, which sets the size of a last bit.
    pub class: Class,
    sizes: RangeInclusive<f32>,
}

impl Guarded {
    /// For a backend that was not tested. No trained model's values come near the end of it.
    pub const ASSUMED_SIZES: RangeInclusive<f32> = 0.0..=1e9;
    /// The same for the stand-in, where no backend gets rows of other sizes.
    pub const STAND_IN_SIZES: RangeInclusive<f32> = 1.0 / 4096.0..=512.0;

    /// `backend` meets `class` on rows whose largest value has one of `sizes`.
    pub fn new(backend: Arc<dyn Backend>, class: Class, sizes: RangeInclusive<f32>) -> Self {
        Self { backend, class, sizes }
    }

    /// A backend for the stand-in's `layers`. Its users choose their own rows, and no other route
    /// would take those that this one declines. So the reference computes them.
    pub fn or_reference(self, layers: Arc<Layers>) -> impl Backend {
        OrReference { guarded: self, layers }
    }

    /// Each row as the class stores it, unless that overflows.
    fn stored(&self, mut x: Matrix) -> Matrix {
        let (format, width) = (self.class.element(), x.width());
        let rows = x.values_mut().chunks_mut(width);
        rows.filter(|row| largest_size(row) <= format.largest())
            .for_each(|it| format.round_all(it));
        x
    }

    fn covers(&self, row: &[f32]) -> bool {
        self.sizes.contains(&largest_size(row))
    }

    /// Takes the moves out of the backend's `output` for `input`.
    fn undo(&self, dither: &Dither, input: &Tensor, output: Computed) -> Computed {
        let output = usable(input, output?)?;
        let mut y = output.unpack();
        dither.undo(&mut y);
        // A machine that keeps more bits than its class does not lose them here.
        // But one that goes beyond the class's range must be seen to, before it is signed.
        let stored = usable(input, Tensor::round(&y, self.class.element()))?;
        Ok(if output.element() == Element::F32 { Tensor::round(&y, Element::F32) } else { stored })
    }
}

impl Backend for Guarded {
    fn run_steps(&self, steps: &[Step]) -> Vec<Computed> {
        let (mut sent, mut dithers) = (Vec::new(), Vec::new());
        for step in steps {
            let x = step.input.unpack();
            dithers.push((0..x.rows()).all(|row| self.covers(x.row(row))).then(|| {
                let dither = Dither::seeded(&x, self.class, step.dither, step.position);
                sent.push(Step { input: Tensor::round(&dither.input, Element::F32), ..*step });
                dither
            }));
        }
        let mut outputs = self.backend.run_steps(&sent).into_iter();
        let outputs = steps.iter().zip(dithers).map(|(step, dither)| {
            let dither = dither.ok_or(Declined("the self-test tried no rows of that size"))?;
            self.undo(&dither, &step.input, outputs.next().expect("one for each step"))
        });
        outputs.collect()
    }

    fn close(&self, session: u64) {
        self.backend.close(session);
    }

    fn sessions_max(&self) -> u32 {
        self.backend.sessions_max()
    }
}

/// See [`Guarded::or_reference`].
struct OrReference {
    guarded: Guarded,
    layers: Arc<Layers>,
}

impl OrReference {
    fn run_step(&self, step: &Step) -> Computed {
        let Self { guarded, layers } = self;
        let (x, mut y) = (step.input.unpack(), step.input.unpack());
        let (covered, others): (Vec<_>, Vec<_>) =
            (0..x.rows()).partition(|row| guarded.covers(x.row(*row)));
        let batches = covered.chunks(layers.architecture().context_length).map(|it| (it, true));
        for (number, (rows, is_covered)) in batches.chain([(&others[..], false)]).enumerate() {
            let values = rows.iter().flat_map(|row| x.row(*row)).copied().collect();
            let Ok(x) = Matrix::new(x.width(), values) else { continue };
            let output = if is_covered {
                // With the step's own seed, so that a hop which is lost can be computed again.
                let (input, dither) =
                    (Tensor::round(&x, Element::F32), Dither::seed_after(step.dither, number));
                let batch = Step { session: Step::ALONE, position: 0, input, dither };
                guarded.run_steps(&[batch]).remove(0)?.unpack()
            } else {
                guarded.stored(layers.reference(&guarded.stored(x)))
            };
            for (at, row) in rows.iter().enumerate() {
                y.row_mut(*row).copy_from_slice(output.row(at));
            }
        }
        Ok(Tensor::pack(&y))
    }
}

impl Backend for OrReference {
    fn run_steps(&self, steps: &[Step]) -> Vec<Computed> {
        steps.iter().map(|step| self.run_step(step)).collect()
    }
}
