//! The bound for a whole route of the stand-in: how far from the reference's an honest answer can lie.
//!
//! How much a hop's noise grows on the way depends on the input: where the first stage's branches
//! cancel, it swamps everything after. So the bound is measured, by following a second copy of
//! each row that errs by a whole noise bound at every hop.

use hearthmesh_model::{Class, Matrix, Model, lanes};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::StandIn;

/// The disturbed copy errs in a random direction, and an honest hop may err in the worst one.
const HEADROOM: f64 = 2.0;
/// Its errors can also cancel by chance, where a few large values carry them. So each hop's bound
/// counts by itself too: this much covers that hop's rounding and ours.
const EACH_HOP: f64 = 1.5;

/// That bound, as far as the stages that it has passed.
#[derive(Serialize, Deserialize)]
pub struct RouteBound {
    /// The reference's rows, and then their disturbed copies.
    both: Matrix,
    /// For each row, the sum of its hops' bounds.
    sums: Vec<f64>,
}

impl RouteBound {
    /// For a route whose first stage is given `x`.
    pub fn new(x: &Matrix) -> Self {
        let both = Matrix::new(x.width(), x.values().repeat(2)).expect("whole rows");
        Self { both, sums: vec![0.0; x.rows()] }
    }

    /// Passes the next stage, which is at `position` and was served in `class`. It costs two audits of that hop.
    pub fn pass(&mut self, model: &Model, position: usize, class: Class) {
        let stage = StandIn::new(model.weights(position).clone());
        let (output, limits) = stage.forecast(&self.both, class);
        self.both = output;
        for (row, sum) in self.sums.iter_mut().enumerate() {
            *sum += lanes::squares(limits.row(row)).sqrt();
        }
        let half = self.both.values().len() / 2;
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        rng.set_word_pos((position * half.div_ceil(32)) as u128);
        let disturbed = self.both.values_mut()[half..].chunks_mut(32);
        for (values, limits) in disturbed.zip(limits.values()[half..].chunks(32)) {
            let signs: u32 = rng.random();
            for (bit, (value, limit)) in values.iter_mut().zip(limits).enumerate() {
                *value += limit.copysign(f32::from_bits(signs << bit));
            }
        }
    }

    /// The distance of the worst row of `y` from the reference's, as a multiple of the bound. Above 1 is a wrong answer.
    pub fn drift(&self, y: &Matrix) -> f32 {
        let rows = self.sums.len();
        if (y.rows(), y.width()) != (rows, self.both.width()) {
            return f32::INFINITY;
        }
        let drifts = self.sums.iter().enumerate().map(|(row, sum)| {
            let off = |y: &[f32]| {
                let errors = Vec::from_iter(y.iter().zip(self.both.row(row)).map(|(a, b)| a - b));
                lanes::squares(&errors).sqrt()
            };
            let bound = HEADROOM * off(self.both.row(rows + row)) + EACH_HOP * sum;
            match off(y.row(row)) / bound {
                // The classes themselves overflow on such a row, so any answer to it is right.
                _ if !bound.is_finite() => 0.0,
                drift if drift.is_nan() => f32::INFINITY,
                drift => drift as f32,
            }
        });
        drifts.fold(0.0, f32::max)
    }
}
