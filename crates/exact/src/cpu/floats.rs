//! The definition's steps on vectors of floats, in place and in forms that a compiler vectorises.

use super::{isa::Isa, memory::LANES};
use crate::{
    Precision,
    definition::{
        mixing_block,
        scalar::{largest, reciprocal, round},
    },
};

/// As [the definition's](crate::definition::vector::mix), for a multiple of 16 values.
#[inline(always)]
pub fn mix(isa: impl Isa, values: &mut [f32]) {
    match mixing_block(values.len()) / LANES {
        1 => mix_blocks::<1>(isa, values),
        2 => mix_blocks::<2>(isa, values),
        4 => mix_blocks::<4>(isa, values),
        8 => mix_blocks::<8>(isa, values),
        vectors => unreachable!("a block of {vectors} vectors"),
    }
}

#[inline(always)]
fn mix_blocks<const VECTORS: usize>(isa: impl Isa, values: &mut [f32]) {
    for block in values.as_chunks_mut::<LANES>().0.as_chunks_mut::<VECTORS>().0 {
        for vector in block.iter_mut() {
            isa.mix(vector);
        }
        mix_level::<VECTORS, 1>(block);
        mix_level::<VECTORS, 2>(block);
        mix_level::<VECTORS, 4>(block);
    }
}

#[inline(always)]
fn mix_level<const VECTORS: usize, const DISTANCE: usize>(block: &mut [[f32; LANES]; VECTORS]) {
    for pair_of_runs in block.as_flattened_mut().chunks_exact_mut(2 * DISTANCE * LANES) {
        let (low, high) = pair_of_runs.split_at_mut(DISTANCE * LANES);
        for (a, b) in low.iter_mut().zip(high) {
            (*a, *b) = (*a + *b, *a - *b);
        }
    }
}

/// How [`to_integers`](crate::definition::vector::to_integers) rounds some values.
#[derive(Clone, Copy)]
pub struct Rounding {
    factor: f32,
    /// What an integer of 1 stands for.
    pub scale: f32,
}

impl Rounding {
    #[inline(always)]
    pub fn of(values: &[f32], precision: Precision) -> Self {
        let size = largest(values);
        Self { factor: precision.top() * reciprocal(size), scale: size * precision.unit() }
    }

    /// Writes one [`Byte`] of each value's integer, and gives their total.
    #[inline(always)]
    pub fn write(self, values: &[f32], which: Byte, bytes: &mut [i8]) -> i32 {
        let mut total = 0;
        for (byte, value) in bytes.iter_mut().zip(values) {
            *byte = which.of(round(value * self.factor));
            total += i32::from(*byte);
        }
        total
    }
}

/// An integer is 256 times its high byte plus its low byte. Both are signed.
#[derive(Clone, Copy)]
pub enum Byte {
    Low,
    High,
}

impl Byte {
    /// Those that an integer of this `precision` has.
    pub fn all(precision: Precision) -> &'static [Self] {
        match precision {
            Precision::OneByte => &[Self::Low],
            Precision::TwoBytes => &[Self::Low, Self::High],
        }
    }

    #[inline(always)]
    pub fn of(self, integer: i32) -> i8 {
        match self {
            Self::Low => integer as i8,
            Self::High => ((integer + 128) >> 8) as i8,
        }
    }
}

/// The sum of products with whole integers, from those with their bytes. An `f64` holds it exactly.
#[inline(always)]
pub fn join(low: i32, high: i32) -> f64 {
    f64::from(high) * 256.0 + f64::from(low)
}

/// A sum of products without what the weights' [bias](Isa::BIAS) added, for inputs with this `total`.
#[inline(always)]
pub fn unbiased<I: Isa>(sum: i32, total: i32) -> i32 {
    sum.wrapping_sub(total.wrapping_mul(I::BIAS.into()))
}
