//! The kernels, and their SPIR-V. The head of each file in `shaders/` says what it does.

/// A kernel, with the constants that the driver compiles into it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kernel {
    MixInput,
    RoundInput,
    ProductOfFew { lines: u32, is_w4: bool },
    ProductOfMany { lines: u32, is_w4: bool },
    StoreHeads,
    Attend,
    AddNormalised,
    Visit,
    CheckRuns,
}

macro_rules! spirv {
    ($name:literal) => {
        include_bytes!(concat!("../spirv/", $name, ".spv"))
    };
}

impl Kernel {
    pub fn spirv(self, has_packed_dots: bool) -> Vec<u32> {
        let bytes: &[u8] = match (self, has_packed_dots) {
            (Self::MixInput, _) => spirv!("mix_input"),
            (Self::RoundInput, _) => spirv!("round_input"),
            (Self::ProductOfFew { .. }, false) => spirv!("product_of_few"),
            (Self::ProductOfFew { .. }, true) => spirv!("product_of_few.packed"),
            (Self::ProductOfMany { .. }, false) => spirv!("product_of_many"),
            (Self::ProductOfMany { .. }, true) => spirv!("product_of_many.packed"),
            (Self::StoreHeads, _) => spirv!("store_heads"),
            (Self::Attend, false) => spirv!("attend"),
            (Self::Attend, true) => spirv!("attend.packed"),
            (Self::AddNormalised, _) => spirv!("add_normalised"),
            (Self::Visit, _) => spirv!("visit"),
            (Self::CheckRuns, _) => spirv!("check_runs"),
        };
        words_of(bytes)
    }

    /// In the order of their `constant_id`.
    pub fn constants(self) -> Vec<u32> {
        match self {
            Self::ProductOfFew { lines, is_w4 } | Self::ProductOfMany { lines, is_w4 } => {
                vec![lines, u32::from(is_w4)]
            }
            _ => Vec::new(),
        }
    }
}

pub fn words_of(spirv: &[u8]) -> Vec<u32> {
    spirv.as_chunks().0.iter().map(|word| u32::from_le_bytes(*word)).collect()
}
