//! Number formats, emulated inside `f32` without branches so that loops over them vectorise.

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
const EXPONENT_BITS: u32 = 0x7f80_0000;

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
                let binade = f32::from_bits(value.to_bits() & EXPONENT_BITS);
                let shifter = binade.clamp(F16_MIN_NORMAL, 65536.0) * 8192.0;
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

#[cfg(test)]
mod tests {
    use half::{bf16, f16};

    use super::Format;

    #[test]
    fn rounding_matches_the_half_crate_on_ties_denormals_and_overflow() {
        for high in 0..=u32::MAX >> 12 {
            for low in [0, 1, 0xfff] {
                let value = f32::from_bits(high << 12 | low);
                let same = |a: f32, b: f32| a.to_bits() == b.to_bits() || a.is_nan() && b.is_nan();
                assert!(same(Format::F16.round(value), f16::from_f32(value).to_f32()), "{value}");
                assert!(same(Format::Bf16.round(value), bf16::from_f32(value).to_f32()), "{value}");
            }
        }
    }
}
