//! The names of the instruction sets.

use std::fmt;

/// The sets of instructions for which there are kernels. All give the same bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Instructions {
    /// Intel's servers since Cascade Lake, and AMD since Zen 4.
    Avx512Vnni,
    /// Nearly every other x86 processor.
    Avx2,
    /// 64-bit ARM with dot products, such as Apple's and Graviton 2.
    NeonDot,
    /// Any 64-bit ARM.
    Neon,
    /// Any processor.
    Portable,
}

impl fmt::Display for Instructions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Avx512Vnni => "AVX-512 VNNI",
            Self::Avx2 => "AVX2",
            Self::NeonDot => "NEON with dot products",
            Self::Neon => "NEON",
            Self::Portable => "portable",
        })
    }
}
