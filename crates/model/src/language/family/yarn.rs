//! YaRN, which stretches a context: pairs that turn seldom are slowed, and attention is sharpened.

use std::f64::consts::TAU;

use super::{Keys, gpt_oss};
use crate::ModelError;

pub(super) const ORIGINAL_CONTEXT: &str = "rope.scaling.original_context_length";
/// Whether the first and the last pair that are slowed in part have whole numbers.
pub(in crate::language) const ROUNDS: &str = "rope.scaling.yarn_truncate";

/// Older files lack that key, and gpt-oss was trained without the rounding.
pub(in crate::language) fn rounds_by_default(family: &str) -> bool {
    family != gpt_oss::NAME
}

/// What each of so many `pairs` has its frequency divided by, in a context that is `stretch` times the original.
pub(super) fn divisors(
    keys: &Keys,
    stretch: f64,
    base: f64,
    pairs: usize,
) -> Result<Vec<f64>, ModelError> {
    if base <= 1.0 {
        return Err(keys.unusable("rope.freq_base"));
    }
    let context = keys.size_or(ORIGINAL_CONTEXT, keys.size("context_length")?)? as f64;
    let pair_with =
        |turns: f64| pairs as f64 * libm::log(context / (turns * TAU)) / libm::log(base);
    let mut first = pair_with(keys.positive_or("rope.scaling.yarn_beta_fast", 32.0)?);
    let mut last = pair_with(keys.positive_or("rope.scaling.yarn_beta_slow", 1.0)?);
    if keys.number("rope.scaling.yarn_ext_factor").is_some_and(|it| it != 1.0) {
        return Err(ModelError::Unsupported("it has a `rope.scaling.yarn_ext_factor`".into()));
    }
    if keys.number(ROUNDS).map_or(rounds_by_default(keys.family), |it| it != 0.0) {
        (first, last) = (first.floor(), last.ceil());
    }
    let (first, last) = (first.max(0.0), last.min((2 * pairs - 1) as f64));
    let divisor = |pair: usize| {
        let slowed = ((pair as f64 - first) / (last - first).max(0.001)).clamp(0.0, 1.0);
        (1.0 - slowed + slowed / stretch).recip()
    };
    Ok((0..pairs).map(divisor).collect())
}

/// What multiplies attention's scores. It is the square of what lengthens both queries and keys.
pub(super) fn sharpening(keys: &Keys, stretch: f64) -> Result<f32, ModelError> {
    let undone = keys.number("rope.scaling.yarn_log_multiplier").unwrap_or(0.0);
    let factor = keys.positive_or("rope.scaling.attn_factor", 1.0)?;
    Ok((factor * lengthening(stretch, 1.0) / lengthening(stretch, undone)).powi(2) as f32)
}

/// How much longer YaRN makes queries and keys. The usual `strength` is 1.
pub(in crate::language) fn lengthening(stretch: f64, strength: f64) -> f64 {
    1.0 + 0.1 * strength * libm::log(stretch.max(1.0))
}
