//! Number formats, emulated inside `f32` without branches so that loops over them vectorise.

use multiversion::multiversion;

use crate::Element;

/// A binary floating-point format that `f32` can hold exactly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Format {
    F32,
    Tf32,
    F16,
    Bf16,
}

const F16_MAX: f32 = 65504.0;
const F16_MIN_NORMAL: f32 = 1.0 / 16384.0;
const F16_SMALLEST: f32 = F16_MIN_NORMAL / 1024.0;
const EXPONENT_BITS: u32 = 0x7f80_0000;
/// By how much `f32`'s exponents are biased more than `f16`'s.
const F16_REBIAS: u32 = 127 - 15;

/// Adding this to an `f32` below 2²² rounds it to a whole number, and leaves that in the mantissa's
/// low bits.
pub(crate) const SHIFTER: f32 = 1.5 * (1 << 23) as f32;

/// The size of `value`, rounded down to a power of two.
#[inline(always)]
pub(crate) fn binade(value: f32) -> f32 {
    f32::from_bits(value.to_bits() & EXPONENT_BITS)
}

impl Format {
    /// The largest relative error of rounding to nearest, in the normal range.
    pub(crate) fn roundoff(self) -> f64 {
        1.0 / f64::from(1u32 << (24 - self.dropped_bits()))
    }

    /// The size below which steps stop shrinking, or zero where that is too small to matter.
    pub(crate) fn denormal_below(self) -> f32 {
        if self == Self::F16 { F16_MIN_NORMAL } else { 0.0 }
    }

    /// The largest finite value.
    pub(crate) fn largest(self) -> f32 {
        if self == Self::F16 { F16_MAX } else { self.truncate(f32::MAX) }
    }

    /// How many of `f32`'s mantissa bits this format lacks.
    #[inline(always)]
    fn dropped_bits(self) -> u32 {
        match self {
            Self::F32 => 0,
            Self::Tf32 | Self::F16 => 13,
            Self::Bf16 => 16,
        }
    }

    /// Rounds to nearest, ties to even.
    #[inline(always)]
    pub(crate) fn round(self, value: f32) -> f32 {
        match self {
            Self::F32 => value,
            Self::F16 => {
                // Adding a number 2^13 times as large makes the processor round at f16's last bit.
                let shifter = binade(value).clamp(F16_MIN_NORMAL, 65536.0) * 8192.0;
                let size = (value.abs() + shifter) - shifter;
                (if size > F16_MAX { f32::INFINITY } else { size }).copysign(value)
            }
            Self::Tf32 | Self::Bf16 => {
                let (bits, dropped) = (value.to_bits(), self.dropped_bits());
                let nudge = (1 << (dropped - 1)) - 1 + ((bits >> dropped) & 1);
                let rounded = f32::from_bits(bits.wrapping_add(nudge) >> dropped << dropped);
                if value.is_nan() { f32::NAN } else { rounded }
            }
        }
    }

    /// Cuts the mantissa, which rounds toward zero, as tensor cores do.
    #[inline(always)]
    pub(crate) fn truncate(self, value: f32) -> f32 {
        let dropped = self.dropped_bits();
        self.round(f32::from_bits(value.to_bits() >> dropped << dropped))
    }

    /// Rounds every value to nearest.
    #[inline(always)]
    pub(crate) fn round_all(self, values: &mut [f32]) {
        // One loop for each format, so that none has a branch inside.
        match self {
            Self::F32 => {}
            Self::Tf32 => values.iter_mut().for_each(|v| *v = Self::Tf32.round(*v)),
            Self::F16 => values.iter_mut().for_each(|v| *v = Self::F16.round(*v)),
            Self::Bf16 => values.iter_mut().for_each(|v| *v = Self::Bf16.round(*v)),
        }
    }
}

/// The narrowest element that holds every one of `values` exactly.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
pub(crate) fn narrowest(values: &[f32]) -> Element {
    // No early exit, so that these loops vectorise.
    let fits_f16 = |value: &f32| from_f16(to_f16(*value)).to_bits() == value.to_bits();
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
    let to_bf16 = |value: f32| (Format::Bf16.round(value).to_bits() >> 16) as u16;
    match element {
        Element::F32 => convert(values, bytes.as_chunks_mut().0, f32::to_le_bytes),
        Element::F16 => convert(values, bytes.as_chunks_mut().0, |v| to_f16(v).to_le_bytes()),
        Element::Bf16 => convert(values, bytes.as_chunks_mut().0, |v| to_bf16(v).to_le_bytes()),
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
    }
    values
}

#[inline(always)]
fn convert<A: Copy, B>(from: &[A], to: &mut [B], each: impl Fn(A) -> B) {
    for (to, from) in to.iter_mut().zip(from) {
        *to = each(*from);
    }
}

#[inline(always)]
fn to_f16(value: f32) -> u16 {
    let size = Format::F16.round(value).abs();
    // A denormal's bits are those of its sum with the smallest normal, less that one's.
    let (normal, less) = if size < F16_MIN_NORMAL {
        (size + F16_MIN_NORMAL, F16_REBIAS + 1)
    } else {
        (size, F16_REBIAS)
    };
    let bits = ((normal.to_bits() >> 13) - (less << 10)).min(0x7c00);
    (if value.is_nan() { 0x7e00 } else { bits } | value.to_bits() >> 16 & 0x8000) as u16
}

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
    use half::{bf16, f16};

    use super::*;

    #[test]
    fn conversions_match_the_half_crate_on_ties_denormals_and_overflow() {
        let patterns =
            (0..=u32::MAX >> 12).flat_map(|high| [0, 1, 0xfff].map(|low| high << 12 | low));
        let values: Vec<f32> = patterns.map(f32::from_bits).collect();
        let same = |a: f32, b: f32| a.to_bits() == b.to_bits() || a.is_nan() && b.is_nan();
        let check = |format: Format, element, expected: fn(f32) -> f32| {
            let stored = decode(&encode(&values, element), element);
            for (value, stored) in values.iter().zip(stored) {
                assert!(same(format.round(*value), expected(*value)), "{value}");
                assert!(same(stored, expected(*value)), "{value}");
            }
        };
        check(Format::F16, Element::F16, |value| f16::from_f32(value).to_f32());
        check(Format::Bf16, Element::Bf16, |value| bf16::from_f32(value).to_f32());
        check(Format::F32, Element::F32, |value| value);
        assert_eq!(encode(&[-1.5, 6e-8], Element::F16), [0, 0xbe, 1, 0]);
        let narrowest_of = |value| narrowest(&[0.0, value]);
        assert_eq!(
            [2049.0, 257.0, 256.0].map(narrowest_of),
            [Element::F32, Element::F16, Element::Bf16]
        );
    }
}
