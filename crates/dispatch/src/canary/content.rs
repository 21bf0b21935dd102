//! What is in a canary.

use hearthmesh_model::{Element, Matrix, Tensor};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use rand_distr::StandardNormal;

use super::{Plan, Sighting};

/// An input for a canary.
#[derive(Clone, Debug)]
pub struct Canary {
    /// Send it as it is: its element already follows live traffic.
    pub input: Tensor,
    /// It was never sent before. Only then may it serve as a probe.
    pub fresh: bool,
}

/// Makes canaries' inputs.
pub struct Content {
    rng: ChaCha12Rng,
    width: usize,
    element: Element,
}

impl Content {
    /// For a model whose rows have `width` values.
    pub fn new(seed: [u8; 32], width: usize) -> Self {
        Self { rng: ChaCha12Rng::from_seed(seed), width, element: Element::F32 }
    }

    /// Learns from a live input, in the form in which it goes to the first stage.
    pub fn observe(&mut self, input: &Tensor, sighting: Sighting) {
        if !sighting.is_repeat() {
            self.element = input.element();
        }
    }

    /// Makes the input for `plan`.
    pub fn make(&mut self, plan: Plan) -> Canary {
        let mut matrix = Matrix::zeros(plan.rows as usize, self.width);
        matrix.values_mut().fill_with(|| self.rng.sample(StandardNormal));
        Canary { input: Tensor::round(&matrix, self.element), fresh: true }
    }
}
