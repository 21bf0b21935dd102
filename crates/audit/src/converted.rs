//! A converted model's stage as a [`Block`].
//!
//! Its `exact` is the integer arithmetic. A noise bound lies around the `f32` reference on the same weights,
//! which takes several times their memory, and so is loaded only if somebody asks for one.

use std::{io::ErrorKind, sync::Arc, thread, time::Duration};

use hearthmesh_model::{
    Class, Matrix, Model, ModelError,
    language::{Calibration, Layers},
};

use crate::{Block, Bound, Measurement, Transformer};

const READ_AGAIN_AFTER: Duration = Duration::from_millis(250);

/// [`Model::layers`], which a running node may have yet to read. It waits if the process is out of open
/// files, which strangers' connections can bring about. Panics if the file is lost or damaged.
pub(crate) fn float_layers(model: &Model, position: usize) -> &Arc<Layers> {
    loop {
        match model.layers(position) {
            Err(ModelError::Io(error)) if error.kind() == ErrorKind::QuotaExceeded => {
                thread::sleep(READ_AGAIN_AFTER)
            }
            layers => return layers.unwrap_or_else(|error| panic!("{error}")),
        }
    }
}

/// One stage of a converted model. Cheap to clone.
#[derive(Clone)]
pub struct Converted {
    model: Model,
    position: usize,
    seeds: Option<Seeds>,
}

#[derive(Clone, Copy)]
struct Seeds {
    shadows: u64,
    dither: u64,
}

impl Converted {
    /// The stage at `position`, which counts from 0.
    pub fn new(model: Model, position: usize) -> Self {
        Self { model, position, seeds: None }
    }

    fn coarse(&self) -> Transformer {
        let stage = Transformer::new(self.layers().clone(), self.calibration().clone());
        match self.seeds {
            Some(Seeds { shadows, dither }) => stage.with_seed(shadows).with_dither(dither),
            None => stage,
        }
    }
}

impl Block for Converted {
    fn layers(&self) -> &Arc<Layers> {
        float_layers(&self.model, self.position)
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

    fn seeded(&self, seed: u64, dither: u64) -> Option<Arc<dyn Block>> {
        Some(Arc::new(Self { seeds: Some(Seeds { shadows: seed, dither }), ..self.clone() }))
    }
}
