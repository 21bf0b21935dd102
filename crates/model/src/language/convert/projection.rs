//! One matrix becomes a projection: its columns are smoothed and mixed, and its rows rounded.

use hearthmesh_exact::{
    Matrix, Precision, Projection, Values,
    definition::{
        mixing_block,
        scalar::{largest, round, tame},
        vector::mix,
    },
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use super::{
    Options, Technique, Weights,
    feedback::Feedback,
    observe::{Inputs, median},
};
use crate::ModelError;

/// A row that is so many times the usual one would, in one byte, lose more than a usual row holds.
const HUGE_ROW: f32 = 30.0;
/// Every column is taken to have at least this share of a usual one's mean square, since the calibration
/// text may not have woken it.
const SHARE_MIN: f32 = 1e-3;
/// The same for the inputs in a W4 model, whose weights are too coarse to stake on that text.
const W4_SHARE_MIN: f32 = 0.1;

/// How one matrix is converted.
pub(super) struct Plan {
    pub weights: Weights,
    pub precision: Precision,
    pub smooths: bool,
    pub input_share_min: f32,
    pub feeds_back: bool,
}

impl Plan {
    pub fn new(inputs: &Inputs, wanted: Weights, options: &Options) -> Self {
        let has_huge_rows = options.uses(Technique::TwoBytes) && inputs.peak() >= HUGE_ROW;
        Self {
            weights: if has_huge_rows { Weights::W8 } else { wanted },
            precision: if has_huge_rows { Precision::TwoBytes } else { Precision::OneByte },
            smooths: options.uses(Technique::Smoothing),
            input_share_min: if options.weights == Weights::W4 { W4_SHARE_MIN } else { SHARE_MIN },
            feeds_back: options.uses(Technique::Feedback),
        }
    }
}

/// The projection that multiplies by the matrix `values`, which was given `inputs`. It has no biases.
pub(super) fn convert(
    name: &str,
    mut values: Vec<f32>,
    inputs: &Inputs,
    plan: &Plan,
) -> Result<Projection, ModelError> {
    let columns = inputs.width;
    if !values.par_iter().chain(&inputs.values).all(|it| it.is_finite()) {
        let why = format!("`{name}` has a weight or an input that is not a finite number");
        return Err(ModelError::Damaged(why));
    }
    let mut multipliers = if plan.smooths {
        smoothing(&values, inputs, plan.input_share_min)
    } else {
        vec![1.0; columns]
    };
    // Without the signs, mixing would gather what all values have in common into one.
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    multipliers.iter_mut().for_each(|it| *it *= if rng.random() { 1.0 } else { -1.0 });

    // Mixing twice multiplies by the length of a block.
    let block = mixing_block(columns) as f32;
    let inverses: Vec<f32> = multipliers.iter().map(|it| (it * block).recip()).collect();
    let to_integer_units = |row: &mut [f32]| {
        row.iter_mut().zip(&inverses).for_each(|(value, inverse)| *value *= inverse);
        mix(row);
        let size = largest(row);
        row.iter_mut().for_each(|value| *value *= 127.0 / size);
        tame(size / 127.0)
    };
    let scales = values.par_chunks_mut(columns).map(to_integer_units).collect();
    let values = match plan.weights {
        Weights::W8 => Values::W8(values.par_iter().map(|it| round(*it) as i8).collect()),
        Weights::W4 if plan.feeds_back => Feedback::of(inputs, &multipliers).round(&mut values),
        Weights::W4 => Feedback::none(columns).round(&mut values),
    };
    let matrix = Matrix { columns, scales, values };
    Ok(Projection { multipliers, precision: plan.precision, matrix, biases: None })
}

/// What to multiply each input by, so that it is as large beside the others as its column of weights then is.
/// That makes the errors of rounding both, once mixing has spread them evenly, the least.
fn smoothing(values: &[f32], inputs: &Inputs, share_min: f32) -> Vec<f32> {
    let mut squares = vec![0.0; inputs.width];
    for row in values.chunks(inputs.width) {
        squares.iter_mut().zip(row).for_each(|(sum, value)| *sum += value * value);
    }
    let floor = SHARE_MIN * squares.iter().sum::<f32>() / inputs.width as f32 + f32::MIN_POSITIVE;
    let factor =
        |(square, share): (&f32, f32)| ((square + floor) / (share + share_min)).sqrt().sqrt();
    let factors: Vec<f32> = squares.iter().zip(inputs.shares()).map(factor).collect();
    let usual = median(&factors);
    factors.into_iter().map(|it| it / usual).collect()
}

pub(super) fn tamed(values: impl IntoIterator<Item = f32>) -> Vec<f32> {
    values.into_iter().map(tame).collect()
}
