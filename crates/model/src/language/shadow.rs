//! Shadows: the reference, with every operator's result rounded as a class may round it.
//!
//! A shadow rounds on a grid of its own, shifted at random. So nobody can choose an input on which
//! shadows are lucky, yet equal values err alike, as they do on a real machine.
//!
//! Invariant: a shadow's output is finite for every finite input.

use multiversion::multiversion;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    gguf::Quantisation,
    layers::{Cache, Layers},
    machine::{Machine, Op},
    operators::quantise,
};
use crate::{Class, Dither, Matrix, format::Format};

/// `f32` has 24 significant bits, but a sum of a thousand terms is good to fewer.
const F32_SUM_BITS: u32 = 22;

/// An honest machine of some class, with roundings that no other has.
pub struct Shadow {
    class: Class,
    /// From 1 to 2: values are divided by it, rounded, and multiplied again.
    shift: f32,
    /// Whether it takes the corners that only some kernels take, such as overflow in a norm.
    harsh: bool,
    seed: u64,
    weights: Vec<f32>,
}

impl Shadow {
    /// Panics unless a language model has `class`.
    pub fn new(class: Class, seed: u64) -> Self {
        assert!(Class::LANGUAGE.contains(&class), "a language model has no class {class}");
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let shift = rng.random_range(0.0..1.0f32).exp2();
        Self { class, shift, harsh: seed % 2 == 1, seed, weights: Vec::new() }
    }

    /// One that stands for a volunteer's engine: its grid is the class's own.
    /// [`Class::round`] its output before sending it.
    pub fn engine(class: Class, seed: u64) -> Self {
        Self { harsh: false, shift: 1.0, ..Self::new(class, seed) }
    }

    /// The output of shadow `seed` for a whole session. It dithers its input as a volunteer does.
    pub(super) fn run(layers: &Layers, x: &Matrix, class: Class, seed: u64) -> Matrix {
        let dither = Dither::new(x, class, Dither::SHARE, &mut ChaCha8Rng::seed_from_u64(!seed));
        let mut y =
            layers.forward(&dither.input, &mut Cache::default(), &mut Self::new(class, seed));
        dither.undo(&mut y);
        y
    }

    /// The significant bits of a result.
    fn bits(&self, result: Op) -> u32 {
        match (self.class, result) {
            (Class::Bf16, _) => 8,
            (Class::Fp16, _) | (Class::Q8, Op::Queries | Op::Cached | Op::Attention) => 11,
            (_, Op::Product | Op::Scores { .. }) => F32_SUM_BITS,
            _ => 23,
        }
    }
}

impl Machine for Shadow {
    fn alter(&mut self, result: Op, values: &mut [f32]) {
        match (self.class, result) {
            (Class::Q8, Op::Operand(Quantisation::F32)) => {}
            (Class::Q8, Op::Operand(Quantisation::F16)) => round(values, 11, self.shift),
            (Class::Q8, Op::Operand(Quantisation::BF16)) => round(values, 8, self.shift),
            (Class::Q8, Op::Operand(weights)) => {
                quantise(values, weights.block_size(), 127.0 / self.shift.powf(0.03));
            }
            (_, Op::Operand(_)) => {}
            _ => round(values, self.bits(result), self.shift),
        }
    }

    fn weights<'a>(&'a mut self, exact: &[f32]) -> Option<&'a [f32]> {
        let format = self.class.stored();
        (format != Format::F32).then(|| {
            self.weights.resize(exact.len(), 0.0);
            round_weights(exact, format, &mut self.weights);
            &self.weights[..]
        })
    }

    fn normaliser(&mut self, mean_square: f64, width: usize) -> f32 {
        let overflows = self.harsh && mean_square * width as f64 > 0.9 * f64::from(f32::MAX);
        let mut factor = [if overflows { 0.0 } else { mean_square.sqrt().recip() as f32 }];
        round(&mut factor, 23, self.shift);
        factor[0]
    }

    fn angle(&mut self, position: usize, frequency: f64) -> f64 {
        // Every class makes its angles in `f32`, from frequencies that are off by a last bit or so.
        let hash = (frequency.to_bits() >> 32 ^ self.seed).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let off = f64::from(f32::EPSILON) * ((hash >> 32) as i32 as f64 / f64::from(i32::MAX));
        f64::from((position as f64 * frequency * (1.0 + off)) as f32)
    }
}

/// Rounds to `bits` significant bits, on the grid that `shift` gives.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn round(values: &mut [f32], bits: u32, shift: f32) {
    let (dropped, inverse) = (24 - bits, shift.recip());
    for value in values {
        let shifted = (*value * inverse).to_bits();
        let nudge = (1 << (dropped - 1)) - 1 + ((shifted >> dropped) & 1);
        let rounded = f32::from_bits(shifted.wrapping_add(nudge) >> dropped << dropped) * shift;
        *value = if rounded.is_finite() { rounded } else { *value };
    }
}

/// Weights are the same on every machine of a class, so their grid is not shifted.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn round_weights(exact: &[f32], format: Format, to: &mut [f32]) {
    to.copy_from_slice(exact);
    format.round_all(to);
}
