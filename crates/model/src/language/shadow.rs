//! Shadows: the reference, with every operator's result rounded as a class may round it.
//!
//! Half of them round on a grid of their own, shifted at random: nobody can choose an input on
//! which those are lucky, yet equal values err alike, as they do on a real machine. The others keep
//! the class's own grid: whoever lines up a volunteer's first roundings lines up theirs too. That
//! holds only if they round in the same places, so there is one for each way that engines do.
//!
//! Invariant: a shadow's output is finite for every finite input.

use multiversion::multiversion;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    cache::Cache,
    family::{Activation, Attention},
    gguf::{Quantisation, Stored},
    layers::Layers,
    machine::{Machine, Op},
    operators::activate,
};
use crate::{
    Class, Dither, Matrix,
    format::{Format, SHIFTER, binade},
    lanes,
};

/// `f32` has 24 significant bits, but a sum of a thousand terms is good to fewer.
const F32_SUM_BITS: u32 = 22;
const F16_SUM_BITS: u32 = 9;
const F16_BITS: u32 = 11;
const F16_SMALLEST: f32 = 1.0 / (1 << 24) as f32;
/// `(1 + tanh) / 2` cancels where a gate is shut, so it has this step in `f32`, however small it is.
const GATE_STEP: f32 = f32::EPSILON / 4.0;
/// The root mean square of a rounding's error, in last bits.
const USUAL_ROUNDING: f64 = 0.29;
/// A shifted grid of 8 bits has up to so many steps fewer than 127.
const STEPS_SHIFTED: f32 = 2.5;

/// The shadows that round every result. One more follows for each other kind of [`Kept`].
pub(super) const ROUNDING_ALL: usize = 12;

/// What a machine of 16 bits keeps in that type. Everything else stays in `f32`.
#[derive(Clone, Copy, PartialEq)]
enum Kept {
    /// Every result, as `transformers` does.
    All,
    /// What goes into a product, as ggml does.
    Operands,
    /// That and what comes out, as PyTorch's autocast does.
    Products,
}

/// An honest machine of some class, with roundings that no other has.
pub struct Shadow {
    class: Class,
    /// From 1 to 2: values are divided by it, rounded, and multiplied again.
    shift: f32,
    /// Whether a norm is one kernel, which keeps its gains in `f32`, rounds once, and whose sum of
    /// squares can overflow.
    fused_norm: bool,
    kept: Kept,
    seed: u64,
    weights: Vec<f32>,
    /// What [`round_blocks`] gave for the latest operand.
    sum_errors: Vec<f32>,
}

/// The reference, but for its angles: each pair's is made from the one before it, as in llama.cpp.
pub(super) struct SteppedAngles;

impl Machine for SteppedAngles {
    fn angles(&mut self, position: usize, attention: &Attention) -> Vec<f64> {
        let (mut stepped, mut exact) = (position.max(1) as f32, position.max(1) as f64);
        let each = attention.frequencies.iter().map(|frequency| {
            let angle = position as f64 * frequency * f64::from(stepped) / exact;
            (stepped, exact) = (stepped * attention.ratio as f32, exact * attention.ratio);
            angle
        });
        each.collect()
    }
}

impl Shadow {
    /// One that stands for a volunteer's engine. [`Class::round`] its output before sending it.
    pub fn engine(class: Class, seed: u64) -> Self {
        Self {
            class,
            shift: 1.0,
            fused_norm: false,
            kept: Kept::All,
            seed,
            weights: Vec::new(),
            sum_errors: Vec::new(),
        }
    }

    /// The output of shadow number `index` for a whole session, dithered as a volunteer's is.
    pub(crate) fn run(
        layers: &Layers,
        x: &Matrix,
        class: Class,
        seed: u64,
        index: usize,
    ) -> Matrix {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(index as u64);
        let kept = match index.checked_sub(ROUNDING_ALL) {
            None => Kept::All,
            Some(0) => Kept::Operands,
            Some(_) => Kept::Products,
        };
        let is_shifted = kept == Kept::All && !index.is_multiple_of(2);
        let shift = if is_shifted { 1.0 + rng.random::<f32>() } else { 1.0 };
        let fused_norm = kept != Kept::All || matches!(index % 4, 1 | 2);
        let mut shadow = Self { shift, fused_norm, kept, ..Self::engine(class, rng.random()) };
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
                // ggml has operands in blocks of these two sizes only, whatever the weights have.
                let block = if weights.block_size() == 256 { 256 } else { 32 };
                self.sum_errors = round_blocks(values, block, self.shift);
            }
            (Class::Bf16 | Class::Fp16, _) if self.kept != Kept::All => match result {
                Op::Normalised | Op::Elementwise => {}
                Op::Product | Op::Scores { .. } if self.kept == Kept::Operands => {}
                _ => self.round(values, self.bits(result)),
            },
            (_, Op::Operand(_)) => {}
            // The dither has rounded it already, as a volunteer's has.
            (_, Op::Input) if self.shift != 1.0 => {}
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

    fn gains<'a>(&'a mut self, exact: &[f32]) -> Option<&'a [f32]> {
        if self.fused_norm { None } else { self.weights(exact) }
    }

    /// ggml multiplies a block's offset by the operand's sum as it was kept, and not by its values.
    fn alter_product(&mut self, weights: &Stored, product: &mut [f32]) {
        if self.class == Class::Q8
            && let Some(offsets) = weights.offsets()
        {
            add_products(product, &self.sum_errors, &offsets, weights.rows());
        }
    }

    fn activate(&mut self, gate: &mut [f32], activation: Activation) {
        let before = gate.to_vec();
        activate(gate, activation);
        round_shares(gate, &before, GATE_STEP * self.shift);
    }

    fn normaliser(&mut self, mean_square: f64, width: usize) -> f32 {
        let overflows = self.fused_norm && mean_square * width as f64 > 0.9 * f64::from(f32::MAX);
        let mut factor = [if overflows { 0.0 } else { mean_square.sqrt().recip() as f32 }];
        round(&mut factor, 23, self.shift, false);
        factor[0]
    }

    /// Every class makes its angles in `f32`, from frequencies that are off by up to half a last bit.
    /// Really rounding them would not do: all shadows would be lucky at the same positions.
    fn angles(&mut self, position: usize, attention: &Attention) -> Vec<f64> {
        let spread = |bits: u64| (bits ^ bits >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let each = attention.frequencies.iter().map(|frequency| {
            let (angle, pair) =
                (position as f64 * frequency, spread(frequency.to_bits() ^ self.seed));
            let off = angle * (pair as i64 as f64 / i64::MAX as f64) / 2.0;
            let sign = (spread(spread(pair ^ position as u64)) as i64).signum() as f64;
            let rounding = sign * USUAL_ROUNDING * f64::from(binade(angle as f32));
            if *frequency == 1.0 {
                angle
            } else {
                angle + (off + rounding) * f64::from(f32::EPSILON)
            }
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
        let rounded = if shifted.abs() < denormal { shifted + shifter - shifter } else { normal };
        // Only the error is scaled back: `inverse` is not exact, and would bias every value alike.
        let rounded = *value + shift * (rounded - shifted);
        *value = if rounded.is_finite() { rounded } else { *value };
    }
}

/// Rounds to 8 bits as ggml does, which keeps the step of a block of 32 in `f16`, and its sum too.
/// Gives, for each such block, how far the sum that is kept is from that of its values.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn round_blocks(values: &mut [f32], block: usize, shift: f32) -> Vec<f32> {
    let steps = 127.0 - STEPS_SHIFTED * (shift - 1.0);
    let kept = |value: f32| {
        Some(Format::F16.round(value)).filter(|it| it.is_finite() && block == 32).unwrap_or(value)
    };
    let mut sum_errors = Vec::with_capacity(values.len() / block);
    for values in values.chunks_mut(block) {
        let step = (lanes::largest_size(values) / steps).max(f32::MIN_POSITIVE);
        let (inverse, kept_step, mut sum) = (step.recip(), kept(step), 0);
        for value in values {
            let shifted = *value * inverse + SHIFTER;
            sum = (shifted.to_bits().wrapping_sub(SHIFTER.to_bits()) as i32).wrapping_add(sum);
            *value = (shifted - SHIFTER) * kept_step;
        }
        sum_errors.push(kept(step * sum as f32) - kept_step * sum as f32);
    }
    sum_errors
}

/// Adds to each row of `product` its own `factors`, each times one row of `terms`.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn add_products(product: &mut [f32], factors: &[f32], terms: &[f32], width: usize) {
    for (row, factors) in product.chunks_mut(width).zip(factors.chunks(terms.len() / width)) {
        for (factor, terms) in factors.iter().zip(terms.chunks(width)) {
            row.iter_mut().zip(terms).for_each(|(sum, term)| *sum += factor * term);
        }
    }
}

/// Each of `results` is a share of one of `gates`. Rounds that share to a multiple of `step`.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn round_shares(results: &mut [f32], gates: &[f32], step: f32) {
    for (result, gate) in results.iter_mut().zip(gates) {
        let steps = *result / gate / step;
        // A larger share is rounded no more coarsely than any other result.
        *result = if steps < 1e6 { (steps + SHIFTER - SHIFTER) * step * gate } else { *result };
    }
}

/// Weights are the same on every machine of a class, so their grid is not shifted.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn round_weights(exact: &[f32], format: Format, to: &mut [f32]) {
    to.copy_from_slice(exact);
    format.round_all(to);
}
