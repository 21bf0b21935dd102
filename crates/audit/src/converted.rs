//! A converted model's stage as a [`Block`].
//!
//! Its `exact` is the integer arithmetic. A noise bound lies around the `f32` reference on the same weights,
//! which takes several times their memory, and so is loaded only if somebody asks for one.

use std::sync::{Arc, OnceLock};

use hearthmesh_model::{
    Class, Matrix, Model,
    language::{Calibration, Layers},
};

use crate::{Block, Bound, Measurement, Transformer};

pub(crate) struct Converted {
    model: Model,
    position: usize,
    coarse: OnceLock<Transformer>,
}

impl Converted {
    pub fn new(model: Model, position: usize) -> Self {
        Self { model, position, coarse: OnceLock::new() }
    }

    fn coarse(&self) -> &Transformer {
        self.coarse.get_or_init(|| Transformer::of(&self.model, self.position))
    }
}

impl Block for Converted {
    fn layers(&self) -> &Arc<Layers> {
        self.coarse().layers()
    }

    fn calibration(&self) -> &Arc<Calibration> {
        &self.model.language().expect("a language model").manifest().calibration[self.position]
    }

    fn width(&self) -> usize {
        self.model.width()
    }

    fn reference(&self, x: &Matrix) -> Matrix {
        self.model.reference(self.position, x)
    }

    fn bound(&self, x: &Matrix, class: Class) -> Bound {
        self.coarse().bound(x, class)
    }

    fn measure(&self, x: &Matrix, y: &Matrix, class: Class) -> Measurement {
        Measurement::without_bound(self, [x, y], class)
            .unwrap_or_else(|| self.coarse().measure(x, y, class))
    }

    fn most_drifts(&self, position: usize, x_y_exact: [&Matrix; 3], class: Class) -> Vec<f32> {
        self.coarse().most_drifts(position, x_y_exact, class)
    }
}
