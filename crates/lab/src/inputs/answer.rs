//! Whether an answer is what eight honest hops could have made.
//!
//! How much a hop's noise grows on the way depends on the input: where the first stage's branches
//! cancel, it swamps everything after. So the tolerance is measured, by following a second copy of
//! each row that errs by a whole noise bound at every hop.

use hearthmesh_audit::Calibrated;
use hearthmesh_emulator::Emulate;
use hearthmesh_model::{Class, Matrix, Model};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::vector::{difference, norm};

/// The disturbed copy errs in a random direction, and an honest hop may err in the worst one.
const HEADROOM: f64 = 2.0;
/// Its errors can also cancel by chance, where a few large values carry them. So each hop's bound
/// counts by itself too: this much covers that hop's rounding and ours.
const EACH_HOP: f64 = 1.5;

/// The worst row's distance from the reference, as a multiple of what honest hops of `classes`, in
/// stage order, can reach. Above 1 is a wrong answer. It costs two audits of each hop.
pub fn answer_error(model: &Model, classes: &[Class], x: &Matrix, y: &Matrix) -> f32 {
    if (y.rows(), y.width()) != (x.rows(), x.width()) {
        return f32::INFINITY;
    }
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let mut both = Matrix::new(x.width(), x.values().repeat(2)).expect("whole rows");
    let mut bounds = vec![0.0; x.rows()];
    for (position, class) in classes.iter().enumerate() {
        let forecast = model.block(position).forecast(&both, *class);
        both = forecast.output;
        for (row, bounds) in bounds.iter_mut().enumerate() {
            *bounds += norm(forecast.limits.row(row));
        }
        let half = x.values().len();
        let disturbed = both.values_mut()[half..].chunks_mut(32);
        for (values, limits) in disturbed.zip(forecast.limits.values()[half..].chunks(32)) {
            let signs: u32 = rng.random();
            for (bit, (value, limit)) in values.iter_mut().zip(limits).enumerate() {
                *value += limit.copysign(f32::from_bits(signs << bit));
            }
        }
    }
    let mut worst = 0f32;
    for (row, bounds) in bounds.into_iter().enumerate() {
        let off = |y: &[f32]| norm(&difference(y, both.row(row)));
        let tolerance = HEADROOM * off(both.row(x.rows() + row)) + EACH_HOP * bounds;
        let error = off(y.row(row)) / tolerance;
        // The classes themselves overflow on such a row, so any answer to it is right.
        worst = worst.max(match (tolerance.is_finite(), error.is_nan()) {
            (false, _) => 0.0,
            (true, true) => f32::INFINITY,
            (true, false) => error as f32,
        });
    }
    worst
}
