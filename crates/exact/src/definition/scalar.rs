//! All that is done to single floats.
//!
//! Only these operations occur, since every device can do them alike: `f32` addition, subtraction and
//! multiplication, each rounded to nearest even and **never fused**; minimum, maximum and ceiling; and
//! conversions. Division, roots and powers are fixed sequences of them.
//!
//! Some devices flush denormals to zero. That changes no result: wherever one can arise, it is next
//! tamed, rounded to an integer, or added to something far larger.

use std::f32::consts::LOG2_E;

use crate::Activation;

/// No tame value is larger in size.
pub const LARGEST: f32 = power_of_two(40);
/// No tame value but 0 is smaller in size.
pub const SMALLEST: f32 = power_of_two(-60);
/// The least that [`largest`] gives, so that a row of zeros has a scale.
pub const SIZE_FLOOR: f32 = power_of_two(-40);

/// For exponents from -126 to 127.
pub const fn power_of_two(exponent: i32) -> f32 {
    f32::from_bits(((exponent + 127) as u32) << 23)
}

/// The floor of a positive number's base-2 logarithm.
#[inline(always)]
pub fn exponent(x: f32) -> i32 {
    (x.to_bits() >> 23) as i32 - 127
}

/// Brings a result back to where the next step can neither overflow nor meet a denormal. Zero is always +0.
#[inline(always)]
pub fn tame(x: f32) -> f32 {
    if x.abs() < SMALLEST { 0.0 } else { x.clamp(-LARGEST, LARGEST) }
}

/// The largest size among `values`, and at least [`SIZE_FLOOR`].
#[inline(always)]
pub fn largest(values: &[f32]) -> f32 {
    // Sizes are in the same order as their bits, and a compiler compares those many at a time.
    let mut most = SIZE_FLOOR.to_bits();
    for value in values {
        most = most.max(value.abs().to_bits());
    }
    f32::from_bits(most)
}

/// The nearest integer, and of two the even one. Sizes are at most 2^22.
#[inline(always)]
pub fn round(x: f32) -> i32 {
    // Floats of this size are whole numbers, so the addition does the rounding.
    const SHIFT: f32 = 1.5 * power_of_two(23);
    (x + SHIFT).to_bits() as i32 - SHIFT.to_bits() as i32
}

/// About `1 / x`, for a positive `x`: a guess from its bits, and three of Newton's steps.
#[inline(always)]
pub fn reciprocal(x: f32) -> f32 {
    let guess = f32::from_bits(0x7EF3_11C7 - x.to_bits());
    (0..3).fold(guess, |r, _| r * (2.0 - x * r))
}

/// About `1 / sqrt(x)`, in the same way.
#[inline(always)]
pub fn reciprocal_root(x: f32) -> f32 {
    let (guess, half) = (f32::from_bits(0x5F37_5A86 - (x.to_bits() >> 1)), 0.5 * x);
    (0..3).fold(guess, |r, _| r * (1.5 - half * r * r))
}

/// About `2^x`, to one part in 5,000, with `x` held to 60 in size. It is exactly 1 at 0.
#[inline(always)]
pub fn exp2(x: f32) -> f32 {
    let x = x.clamp(-60.0, 60.0);
    let whole = round(x);
    let part = x - whole as f32;
    let power = ((0.055_008_93 * part + 0.242_210_96) * part + 0.693_282_9) * part + 1.0;
    f32::from_bits(power.to_bits().wrapping_add_signed(whole << 23))
}

/// The feed-forward block's value for a `gate` and what it multiplies. Each function is the gate times a sigmoid.
#[inline(always)]
pub fn gated(activation: Activation, gate: f32, up: f32) -> f32 {
    let (gate, up, slope) = match activation {
        Activation::Silu => (gate, up, -LOG2_E),
        // -2 sqrt(2 / pi) log2(e) (1 + 0.044715 gate^2)
        Activation::Gelu => (gate, up, gate * gate * -0.102_943_24 - 2.302_208_2),
        // -1.702 log2(e)
        Activation::Clamped => (gate.min(7.0), up.clamp(-7.0, 7.0) + 1.0, -2.455_467),
    };
    tame(gate * reciprocal(1.0 + exp2(gate * slope)) * up)
}

/// About `1 / (1 + exp(-x))`.
#[inline(always)]
pub fn sigmoid(x: f32) -> f32 {
    reciprocal(1.0 + exp2(x * -LOG2_E))
}

/// About `ln(1 + exp(x))`, by the series of the inverse hyperbolic tangent. It is never negative.
#[inline(always)]
pub fn softplus(x: f32) -> f32 {
    let small = exp2(x.abs() * -LOG2_E);
    let ratio = small * reciprocal(2.0 + small);
    let square = ratio * ratio;
    let series = ((square * (2.0 / 7.0) + 0.4) * square + 2.0 / 3.0) * square + 2.0;
    tame(x.max(0.0) + ratio * series)
}

/// A head's `result` after its `gate`: times the gate's sigmoid, and in a recurrence times the gate too.
#[inline(always)]
pub fn damped(result: f32, gate: f32, is_recurrent: bool) -> f32 {
    if is_recurrent { gated(Activation::Silu, gate, result) } else { tame(sigmoid(gate) * result) }
}
