//! The reference's bits are a format. Its version and its known answers let a node see, before it
//! signs or judges anything, that it computes the bits that the rest of its pool does.

use std::hint::black_box;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::{Element, Matrix, Model, ModelError, Tensor, language::ExactStage, progress::Progress};

/// Goes up with any change to the bits of any reference.
const VERSION: u32 = 1;
/// Enough for every shape of the product's tiles, and for attention over more than 16 rows.
const ROWS: usize = 23;

/// What the program that made a pool computed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KnownAnswers {
    /// Of its reference.
    pub version: u32,
    /// For each stage, the hash of its output for [`Model::known_input`].
    pub answers: Vec<String>,
}

impl KnownAnswers {
    /// This program's, on this machine. It holds one stage at a time, since all may not fit.
    pub fn of(model: &Model) -> Result<Self, ModelError> {
        let progress = Progress::new("Computing the known answers", model.stages() as u64);
        let stages = (0..model.stages()).map(|position| {
            progress.reach(position, format!("stage {}", position + 1));
            let in_passing = model.language().map(|it| it.exact_in_passing(position));
            Ok(answer(model, &in_passing.unwrap_or_else(|| model.exact(position))?))
        });
        Ok(Self { version: VERSION, answers: stages.collect::<Result<_, ModelError>>()? })
    }

    /// Loads the stage at `position`, and sees that it gives the same answer here.
    pub fn check(&self, model: &Model, position: usize) -> Result<(), ModelError> {
        let _progress = Progress::new(format!("Checking stage {}", position + 1), 1);
        let why = if self.version != VERSION {
            format!(
                "the pool uses version {} of the reference, and this program {VERSION}",
                self.version
            )
        } else if self.answers.get(position) != Some(&answer(model, &model.exact(position)?)) {
            format!("this machine does not compute stage {}'s known answer", position + 1)
        } else {
            return Ok(());
        };
        Err(ModelError::Unsupported(why))
    }
}

fn answer(model: &Model, stage: &ExactStage) -> String {
    let mut y = stage.reference(&model.known_input());
    // Zero, unless some library has told the processor to flush denormals.
    y.values_mut()[0] += f32::from(black_box(black_box(f32::MIN_POSITIVE) / 2.0) * 2.0 == 0.0);
    blake3::hash(Tensor::round(&y, Element::F32).bytes()).to_string()
}

impl Model {
    /// Rows of values from -1 to 1, the same on every machine.
    pub fn known_input(&self) -> Matrix {
        let (mut x, mut rng) = (Matrix::zeros(ROWS, self.width()), ChaCha8Rng::seed_from_u64(0));
        x.values_mut().fill_with(|| rng.random::<i16>() as f32 / 32_768.0);
        x
    }
}
