//! Any backend, behind the volunteer's own [`Dither`].

use std::sync::Arc;

use hearthmesh_model::{Class, Dither, Element, Tensor};

use super::{Backend, BackendError, Step};

/// Dithers each input afresh, and takes the moves out of the output.
pub struct Dithered {
    /// What does the arithmetic.
    pub backend: Arc<dyn Backend>,
    /// The declared class, which sets the size of a last bit.
    pub class: Class,
}

impl Dithered {
    fn dither(&self, input: &Tensor) -> (Dither, Tensor) {
        let dither = Dither::new(&input.unpack(), self.class, Dither::SHARE, &mut rand::rng());
        let input = Tensor::round(&dither.input, Element::F32);
        (dither, input)
    }

    fn undo(&self, dither: &Dither, output: &Tensor) -> Result<Tensor, BackendError> {
        let mut y = output.unpack();
        if y.shape() != dither.input.shape() {
            return Err(BackendError::BadAnswer("`y` has another shape than `x`"));
        }
        dither.undo(&mut y);
        // A machine that keeps more bits than its class does not lose them here.
        // But one that goes beyond the class's range must be seen to, before it is signed.
        let stored = Tensor::round(&y, self.class.element());
        let finer = output.element() == Element::F32 && stored.is_finite();
        Ok(if finer { Tensor::round(&y, Element::F32) } else { stored })
    }
}

impl Backend for Dithered {
    fn run(&self, input: &Tensor) -> Result<Tensor, BackendError> {
        let (dither, input) = self.dither(input);
        self.undo(&dither, &self.backend.run(&input)?)
    }

    fn run_steps(&self, steps: &[Step]) -> Vec<Result<Tensor, BackendError>> {
        let dithered = steps.iter().map(|step| {
            let (dither, input) = self.dither(&step.input);
            (dither, Step { input, ..*step })
        });
        let (dithers, steps): (Vec<_>, Vec<_>) = dithered.unzip();
        let outputs = self.backend.run_steps(&steps).into_iter().zip(&dithers);
        outputs.map(|(output, dither)| self.undo(dither, &output?)).collect()
    }

    fn close(&self, session: u64) {
        self.backend.close(session);
    }

    fn sessions_max(&self) -> u32 {
        self.backend.sessions_max()
    }
}
