//! The operators over which a layer is defined.
//!
//! A family writes its layer once, as a [`Chain`]. Two interpreters run that, and share no kernel:
//! the reference in `reference/`, and ggml in the crate `engine`.

use Operator::{Attend, Experts, Gate, HeadNorm, Norm, Product, Residual, Rotate};

/// Operators that are applied one after another.
pub type Chain = &'static [Operator];

/// Turns a session's rows into as many other rows. A name is that of a layer's tensor in a GGUF file.
#[derive(Clone, Copy, Debug)]
pub enum Operator {
    /// Divides each row by its root mean square, and multiplies it by these gains.
    Norm(&'static str),
    /// The same for each head of a row.
    HeadNorm(&'static str),
    /// Multiplies each row by this matrix, and adds its bias if the file has one.
    Product(&'static str),
    /// Turns the pairs of values in each head, by angles that grow with the row's position.
    Rotate,
    /// Makes queries, keys and values, in that order, and lets each query attend to the rows so far.
    Attend([Chain; 3]),
    /// Makes queries, keys and values in one, then strengths, then steps, and takes each row through the heads'
    /// states by the gated delta rule. Only the reference runs this and the next two.
    Recur([Chain; 3]),
    /// Multiplies the heads' results, which this chain gives, by the sigmoid of the product with `attn_gate`.
    /// In a recurrence it multiplies them by that product too.
    Damp(Chain),
    /// Multiplies each row by this one number.
    Scale(&'static str),
    /// Multiplies the model's activation of the first result by the second result.
    Gate([Chain; 2]),
    /// Sends each row through this chain with the weights of each expert that the router chooses for it,
    /// and adds up the weighted results. Only the reference runs it.
    Experts(Chain),
    /// Adds up the results of both. Only the reference runs it.
    Sum([Chain; 2]),
    /// Adds the result to the rows from which it was made.
    Residual(Chain),
}

/// The matrix that gives a logit for each expert.
pub(super) const ROUTER: &str = "ffn_gate_inp";
/// The matrix that gives a gate for each of the heads' results.
pub(super) const HEAD_GATE: &str = "attn_gate";
/// For each of a recurrence's queries, keys and values: the weights of its latest rows, the oldest first.
pub(super) const TAPS: &str = "ssm_conv1d";
/// For each of its heads, the logarithm of what a step of 1 leaves of the state.
pub(super) const RATES: &str = "ssm_a";
/// The gate's, the other and the last matrix of a block that runs beside a layer's experts.
pub(super) const BESIDE: [&str; 3] = ["ffn_gate_dense", "ffn_up_dense", "ffn_down_dense"];
/// For each head, the score of a further position whose value is zero.
pub(super) const SINKS: &str = "attn_sinks";

/// The usual attention, without the products and norms around it.
pub(super) const ATTEND: Operator =
    Attend([&[Product("attn_q"), Rotate], &[Product("attn_k"), Rotate], &[Product("attn_v")]]);

/// The same with a norm on each head of queries and keys.
pub(super) const ATTEND_WITH_NORMS: Operator = Attend([
    &[Product("attn_q"), HeadNorm("attn_q_norm"), Rotate],
    &[Product("attn_k"), HeadNorm("attn_k_norm"), Rotate],
    &[Product("attn_v")],
]);

pub(super) const GATE: Operator = Gate([&[Product("ffn_gate")], &[Product("ffn_up")]]);

/// The two halves of the usual layer.
pub(super) const ATTENTION: Operator =
    Residual(&[Norm("attn_norm"), ATTEND, Product("attn_output")]);
pub(crate) const FEED_FORWARD: Operator = Residual(&[Norm("ffn_norm"), GATE, Product("ffn_down")]);

pub(super) const EXPERTS: Operator = Experts(&[GATE, Product("ffn_down")]);
/// The second half of a layer that has experts.
pub(super) const MIXTURE: Operator = Residual(&[Norm("ffn_norm"), EXPERTS]);
