//! Number formats, emulated inside `f32` without branches so that loops over them vectorise.

use half::{bf16, f16, vec::HalfFloatVecExt};
use hearthmesh_exact::definition::scalar::LARGEST;
use multiversion::multiversion;
use serde::{Deserialize, Serialize};

/// A type in which values are stored. `f32` can hold each exactly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Element {
    /// IEEE single precision.
    F32,
    /// IEEE half precision.
    F16,
    /// The upper half of an `f32`.
    Bf16,
    /// The integer arithmetic's rows: a byte for each value, and a scale for each block of 32.
    Int8,
}

const F16_MAX: f32 = 65504.0;
const F16_MIN_NORMAL: f32 = 1.0 / 16384.0;
const F16_SMALLEST: f32 = F16_MIN_NORMAL / 1024.0;
const EXPONENT_BITS: u32 = 0x7f80_0000;
/// By how much `f32`'s exponents are biased more than `f16`'s.
const F16_REBIAS: u32 = 127 - 15;

/// Adding this to an `f32` below 2²² rounds it to a whole number, and leaves that in the mantissa's
/// low bits.
pub const SHIFTER: f32 = 1.5 * (1 << 23) as f32;

/// The size of `value`, rounded down to a power of two.
#[inline(always)]
pub fn binade(value: f32) -> f32 {
    f32::from_bits(value.to_bits() & EXPONENT_BITS)
}

impl Element {
    /// Bytes for each value, apart from any scales.
    pub fn size(self) -> usize {
        match self {
            Self::F32 => 4,
            Self::F16 | Self::Bf16 => 2,
            Self::Int8 => 1,
        }
    }

    /// Bytes for a row of `width` values.
    pub fn row_bytes(self, width: usize) -> usize {
        if self == Self::Int8 { crate::int8::row_bytes(width) } else { width * self.size() }
    }

    /// The largest relative error of rounding to nearest, in the normal range.
    #[inline]
    pub fn roundoff(self) -> f64 {
        let bits = match self {
            Self::F32 => 24,
            Self::F16 => 11,
            Self::Bf16 => 8,
            // Of a block's largest value.
            Self::Int8 => 7,
        };
        1.0 / f64::from(1u32 << bits)
    }

    /// The size below which steps stop shrinking, or zero where that is too small to matter.
    #[inline]
    pub fn denormal_below(self) -> f32 {
        if self == Self::F16 { F16_MIN_NORMAL } else { 0.0 }
    }

    /// The largest finite value.
    #[inline]
    pub fn largest(self) -> f32 {
        match self {
            Self::F32 => f32::MAX,
            Self::F16 => F16_MAX,
            Self::Bf16 => bf16::MAX.to_f32_const(),
            Self::Int8 => LARGEST,
        }
    }

    /// Rounds to nearest, ties to even. Only a [`Tensor`](crate::Tensor) rounds to blocks.
    #[inline(always)]
    pub fn round(self, value: f32) -> f32 {
        match self {
            Self::F32 | Self::Int8 => value,
            Self::F16 => {
                // Adding a number 2^13 times as large makes the processor round at f16's last bit.
                let shifter = binade(value).clamp(F16_MIN_NORMAL, 65536.0) * 8192.0;
                let size = (value.abs() + shifter) - shifter;
                (if size > F16_MAX { f32::INFINITY } else { size }).copysign(value)
            }
            Self::Bf16 => {
                let nudge = 0x7fff + ((value.to_bits() >> 16) & 1);
                let rounded = f32::from_bits(value.to_bits().wrapping_add(nudge) & 0xffff_0000);
                if value.is_nan() { f32::NAN } else { rounded }
            }
        }
    }

    /// Rounds every value to nearest.
    #[inline(always)]
    pub fn round_all(self, values: &mut [f32]) {
        // One loop for each type, so that none has a branch inside.
        match self {
            Self::F32 | Self::Int8 => {}
            Self::F16 => values.iter_mut().for_each(|v| *v = Self::F16.round(*v)),
            Self::Bf16 => values.iter_mut().for_each(|v| *v = Self::Bf16.round(*v)),
        }
    }
}

/// The narrowest element that holds every one of `values` exactly.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub(crate) fn narrowest(values: &[f32]) -> Element {
    // No early exit, so that these loops vectorise.
    let fits_f16 = |value: &f32| Element::F16.round(*value).to_bits() == value.to_bits();
    if values.iter().fold(0, |bits, value| bits | value.to_bits()) & 0xffff == 0 {
        Element::Bf16
    } else if values.iter().fold(true, |fit, value| fit & fits_f16(value)) {
        Element::F16
    } else {
        Element::F32
    }
}

/// `values` as little-endian `element`s, rounded to nearest.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub(crate) fn encode(values: &[f32], element: Element) -> Vec<u8> {
    let mut bytes = vec![0; values.len() * element.size()];
    let to_bf16 = |value: f32| (Element::Bf16.round(value).to_bits() >> 16) as u16;
    match element {
        Element::F32 => convert(values, bytes.as_chunks_mut().0, f32::to_le_bytes),
        Element::F16 => {
            bytes.copy_from_slice(bytemuck::cast_slice(&Vec::<f16>::from_f32_slice(values)))
        }
        Element::Bf16 => convert(values, bytes.as_chunks_mut().0, |v| to_bf16(v).to_le_bytes()),
        Element::Int8 => unreachable!("blocks are written row by row"),
    }
    bytes
}

/// Reads what [`encode`] wrote.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub(crate) fn decode(bytes: &[u8], element: Element) -> Vec<f32> {
    let mut values = vec![0.0; bytes.len() / element.size()];
    let from_bf16 = |bytes| f32::from_bits(u32::from(u16::from_le_bytes(bytes)) << 16);
    match element {
        Element::F32 => convert(bytes.as_chunks().0, &mut values, f32::from_le_bytes),
        Element::F16 => {
            convert(bytes.as_chunks().0, &mut values, |b| from_f16(u16::from_le_bytes(b)))
        }
        Element::Bf16 => convert(bytes.as_chunks().0, &mut values, from_bf16),
        Element::Int8 => unreachable!("blocks are read row by row"),
    }
    values
}

#[inline(always)]
fn convert<A: Copy, B>(from: &[A], to: &mut [B], each: impl Fn(A) -> B) {
    for (to, from) in to.iter_mut().zip(from) {
        *to = each(*from);
    }
}

/// Unlike the `half` crate's, this vectorises.
#[inline(always)]
pub(crate) const fn from_f16(bits: u16) -> f32 {
    let (sign, size) = ((bits as u32 & 0x8000) << 16, bits as u32 & 0x7fff);
    let size = match size {
        // Denormals; then normal values; then infinity and NaN.
        ..0x400 => (size as i32 as f32 * F16_SMALLEST).to_bits(),
        0x400..0x7c00 => (size << 13) + (F16_REBIAS << 23),
        _ => size << 13 | EXPONENT_BITS,
    };
    f32::from_bits(sign | size)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conversions_match_the_half_crate_on_ties_denormals_and_overflow() {
        let patterns =
            (0..=u32::MAX >> 12).flat_map(|high| [0, 1, 0xfff].map(|low| high << 12 | low));
        let values: Vec<f32> = patterns.map(f32::from_bits).collect();
        let same = |a: f32, b: f32| a.to_bits() == b.to_bits() || a.is_nan() && b.is_nan();
        let check = |element: Element, expected: fn(f32) -> f32| {
            let stored = decode(&encode(&values, element), element);
            for (value, stored) in values.iter().zip(stored) {
                assert!(same(element.round(*value), expected(*value)), "{value}");
                assert!(same(stored, expected(*value)), "{value}");
            }
        };
        check(Element::F16, |value| f16::from_f32(value).to_f32());
        check(Element::Bf16, |value| bf16::from_f32(value).to_f32());
        check(Element::F32, |value| value);
        assert_eq!(encode(&[-1.5, 6e-8], Element::F16), [0, 0xbe, 1, 0]);
        let narrowest_of = |value| narrowest(&[0.0, value]);
        assert_eq!(
            [2049.0, 257.0, 256.0].map(narrowest_of),
            [Element::F32, Element::F16, Element::Bf16]
        );
    }
}
