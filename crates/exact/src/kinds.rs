//! The choices between ways of computing that a model's weights make.

/// The function of the feed-forward block's gate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Activation {
    /// `x / (1 + exp(-x))`.
    Silu,
    /// GELU, in its approximation by `tanh`.
    Gelu,
    /// `x / (1 + exp(-1.702 x))` of a gate that is held below 7. What it multiplies is held to 7 in size,
    /// and then has 1 added.
    Clamped,
}

/// How finely a product's input is rounded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Precision {
    /// To at most 127 in size.
    OneByte,
    /// To at most 127 * 256 + 127, which is two signed bytes. For the few matrices whose inputs have huge rows.
    TwoBytes,
}
