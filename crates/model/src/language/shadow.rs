//! Shadows: the reference, with every operator's result rounded as a class may round it.
//!
//! Half of them round on a grid of their own, shifted at random: nobody can choose an input on
//! which those are lucky, yet equal values err alike, as they do on a real machine. The others keep
//! the class's own grid: whoever lines up a volunteer's first roundings lines up theirs too.
//!
//! Invariant: a shadow's output is finite for every finite input.

use multiversion::multiversion;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    cache::Cache,
    family::Attention,
    gguf::Quantisation,
    layers::Layers,
    machine::{Machine, Op},
    operators::quantise,
};
use crate::{
    Class, Dither, Matrix,
    format::{Format, SHIFTER},
};

/// `f32` has 24 significant bits, but a sum of a thousand terms is good to fewer.
const F32_SUM_BITS: u32 = 22;
const F16_SUM_BITS: u32 = 9;
const F16_BITS: u32 = 11;
const F16_SMALLEST: f32 = 1.0 / (1 << 24) as f32;
/// An error that is known in advance needs less of a margin than a random one.
const STEPPING_SHARE: f64 = 0.8;

/// An honest machine of some class, with roundings that no other has.
pub struct Shadow {
    class: Class,
    /// From 1 to 2: values are divided by it, rounded, and multiplied again.
    shift: f32,
    /// Whether a norm is one kernel, which rounds once and whose sum of squares can overflow.
    fused_norm: bool,
    /// Whether each pair's angle is made from the one before it, as in llama.cpp.
    steps_angles: bool,
    seed: u64,
    weights: Vec<f32>,
}

impl Shadow {
    /// One that stands for a volunteer's engine. [`Class::round`] its output before sending it.
    pub fn engine(class: Class, seed: u64) -> Self {
        Self {
            class,
            shift: 1.0,
            fused_norm: false,
            steps_angles: false,

            seed,
            weights: Vec::new(),
        }
    }

    /// The output of shadow number `index` for a whole session, dithered as a volunteer's is.
    pub(super) fn run(
        layers: &Layers,
        x: &Matrix,
        class: Class,
        seed: u64,
        index: usize,
    ) -> Matrix {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(index as u64);
        let shift = if index.is_multiple_of(2) { 1.0 } else { libm::exp2f(rng.random()) };
        let fused_norm = matches!(index % 4, 1 | 2);
        let mut shadow = Self {
            shift,
            fused_norm,
            steps_angles: index % 4 == 2,

            ..Self::engine(class, rng.random())
        };
        let dither = Dither::new(x, class, Dither::SHARE, &mut rng);
        let mut y = layers.forward(&dither.input, &mut Cache::default(), &mut shadow);
        dither.undo(&mut y);
        y
    }

    fn round(&self, values: &mut [f32], bits: u32) {
        // Kernels of the coarser classes may pass through `f16`, as llama.cpp's GELU does.
        let may = self.class != Class::Fp32 && self.shift != 1.0;
        round(values, bits, self.shift, may || bits == F16_BITS);
    }

    /// The significant bits of a result.
    fn bits(&self, result: Op) -> u32 {
        match (self.class, result) {
            (Class::Bf16, _) => 8,
            (Class::Fp16Acc16, Op::Product) => F16_SUM_BITS,
            (Class::Fp16 | Class::Fp16Acc16, _)
            | (Class::Q8, Op::Queries | Op::Cached | Op::Attention) => F16_BITS,
            (_, Op::Product | Op::Scores { .. }) => F32_SUM_BITS,
            _ => 23,
        }
    }
}

impl Machine for Shadow {
    fn alter(&mut self, result: Op, values: &mut [f32]) {
        match (self.class, result) {
            (Class::Q8, Op::Operand(Quantisation::F32)) => {}
            (Class::Q8, Op::Operand(Quantisation::F16)) | (Class::Tf32, Op::Operand(_)) => {
                self.round(values, F16_BITS)
            }
            (Class::Q8, Op::Operand(Quantisation::BF16)) => self.round(values, 8),
            (Class::Q8, Op::Operand(weights)) => {
                round_blocks(values, weights.block_size(), self.shift);
            }
            (_, Op::Operand(_)) => {}
            (_, Op::Normalised) if self.fused_norm => {}
            _ => self.round(values, self.bits(result)),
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
        let overflows = self.fused_norm && mean_square * width as f64 > 0.9 * f64::from(f32::MAX);
        let mut factor = [if overflows { 0.0 } else { mean_square.sqrt().recip() as f32 }];
        round(&mut factor, 23, self.shift, false);
        factor[0]
    }

    /// Every class makes its angles in `f32`, from frequencies that are off by a last bit or so.
    fn angles(&mut self, position: usize, attention: &Attention) -> Vec<f64> {
        let (mut stepped, mut exact) = (position.max(1) as f32, position.max(1) as f64);
        let each = attention.frequencies.iter().map(|frequency| {
            let off = if self.steps_angles {
                STEPPING_SHARE * (f64::from(stepped) / exact - 1.0)
            } else {
                let hash = (frequency.to_bits() ^ self.seed).wrapping_mul(0x9e37_79b9_7f4a_7c15);
                f64::from(f32::EPSILON) * hash as i64 as f64 / i64::MAX as f64
            };
            (stepped, exact) = (stepped * attention.ratio as f32, exact * attention.ratio);
            f64::from((position as f64 * frequency * (1.0 + off)) as f32)
        });
        each.collect()
    }
}

/// Rounds to `bits` significant bits, on the grid that `shift` gives. With `underflows`, steps
/// stop shrinking where `f16`'s do.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn round(values: &mut [f32], bits: u32, shift: f32, underflows: bool) {
    let (dropped, inverse) = (24 - bits, shift.recip());
    let denormal = if underflows { F16_SMALLEST * (1 << (bits - 1)) as f32 } else { 0.0 };
    let shifter = SHIFTER * F16_SMALLEST;
    for value in values {
        let shifted = *value * inverse;
        let nudge = (1 << (dropped - 1)) - 1 + ((shifted.to_bits() >> dropped) & 1);
        let normal = f32::from_bits(shifted.to_bits().wrapping_add(nudge) >> dropped << dropped);
        let rounded =
            shift * if shifted.abs() < denormal { shifted + shifter - shifter } else { normal };
        *value = if rounded.is_finite() { rounded } else { *value };
    }
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn round_blocks(values: &mut [f32], block: usize, shift: f32) {
    // A block of 32 keeps its step in `f16`, which is coarse for tiny rows. Weights that have an
    // offset magnify that error, either way.
    let times = if block != 32 {
        0.0
    } else if shift == 1.0 {
        2.5
    } else {
        -4.0
    };
    let steps = 127.0 / libm::powf(shift, 0.03);
    quantise(values, block, steps, |step| {
        step + times * (Format::F16.round(step.min(1.0)) - step.min(1.0))
    });
}

/// Weights are the same on every machine of a class, so their grid is not shifted.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn round_weights(exact: &[f32], format: Format, to: &mut [f32]) {
    to.copy_from_slice(exact);
    format.round_all(to);
}
