//! The kinds of arithmetic that a volunteer may declare.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Element, Tensor};

/// A value above this share of the largest finite one may overflow, since it has errors of its own.
const NEAR_OVERFLOW: f32 = 0.8;

/// A hardware class: how values are stored, multiplied and summed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Class {
    /// `f32` throughout.
    Fp32,
    /// `f32`, with product operands cut to a 10-bit mantissa.
    Tf32,
    /// `f16` values, `f32` running sums.
    Fp16,
    /// `f16` values and running sums.
    Fp16Acc16,
    /// `bf16` values, `f32` running sums.
    Bf16,
    /// `f32` values. Products with quantised weights take 8-bit activations, and attention is in
    /// `f16`, as in llama.cpp. Only language models have it.
    Q8,
    /// The reference's own bits. Its noise bound is zero; every other class is *coarse*.
    Exact,
}

impl Class {
    /// The stand-in's classes; `class as usize` indexes this.
    pub const ALL: [Self; 5] = [Self::Fp32, Self::Tf32, Self::Fp16, Self::Fp16Acc16, Self::Bf16];

    /// A language model's classes, the tightest first.
    pub const LANGUAGE: [Self; 4] = [Self::Fp32, Self::Fp16, Self::Bf16, Self::Q8];

    /// The name used in scenarios, recordings and on the command line.
    fn name(self) -> &'static str {
        match self {
            Self::Fp32 => "fp32",
            Self::Tf32 => "tf32",
            Self::Fp16 => "fp16",
            Self::Fp16Acc16 => "fp16-acc16",
            Self::Bf16 => "bf16",
            Self::Q8 => "q8",
            Self::Exact => "exact",
        }
    }

    /// Itself, or for `exact` the tightest class that has a noise bound.
    pub fn or_fp32(self) -> Self {
        if self == Self::Exact { Self::Fp32 } else { self }
    }

    /// The type of the class's outputs, and of its values between operators.
    pub fn element(self) -> Element {
        match self {
            Self::Fp32 | Self::Tf32 | Self::Q8 | Self::Exact => Element::F32,
            Self::Fp16 | Self::Fp16Acc16 => Element::F16,
            Self::Bf16 => Element::Bf16,
        }
    }

    /// Whether `input` has a value so large that the class's stored type may not hold the output. A stage adds to its
    /// input only what it makes of normalised rows, so nobody can bring that about with smaller ones.
    pub fn may_overflow_on(self, input: &Tensor) -> bool {
        let half = self.element().largest() / 2.0;
        input.unpack().values().iter().any(|it| it.abs() >= half)
    }

    /// Rounds `values` to the class's stored type.
    #[inline(always)]
    pub fn round(self, values: &mut [f32]) {
        self.element().round_all(values);
    }

    /// Whether a machine of the class may overflow, where the reference's largest value is `peak`.
    pub fn may_overflow(self, peak: f32) -> bool {
        peak > NEAR_OVERFLOW * self.element().largest()
    }

    /// The largest relative error of rounding one operand of a product.
    pub fn roundoff(self) -> f32 {
        self.operand().roundoff() as f32
    }

    /// The type that has as many bits as a matrix product's operands.
    pub fn operand(self) -> Element {
        match self {
            Self::Tf32 => Element::F16,
            Self::Q8 => Element::Bf16,
            _ => self.element(),
        }
    }

    /// The type of a matrix product's running sums.
    pub fn running_sum(self) -> Element {
        if self == Self::Fp16Acc16 { Element::F16 } else { Element::F32 }
    }
}

impl fmt::Display for Class {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl FromStr for Class {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let all = || Self::ALL.into_iter().chain([Self::Q8, Self::Exact]);
        all().find(|class| class.name() == name).ok_or_else(|| {
            let names: Vec<_> = all().map(Self::name).collect();
            format!("no class is named `{name}`; use one of {}", names.join(", "))
        })
    }
}
