//! Which experts a row goes to, and how much each counts.

use super::scalar::{exp2, reciprocal, sigmoid, tame};

/// The `chosen` experts with the highest `logits`, the best first, each with its softmax among those.
/// Of experts with equal logits, the one with the lower number is the better.
pub fn route(logits: &[f32], chosen: usize) -> Vec<(usize, f32)> {
    let mut experts = Vec::from_iter(0..logits.len());
    // Tame values have one zero and no NaN, so this is the usual order. The sort is stable.
    experts.sort_by(|a, b| logits[*b].total_cmp(&logits[*a]));
    experts.truncate(chosen);
    let best = logits[experts[0]];
    let term = |expert: usize| exp2((logits[expert] - best) * std::f32::consts::LOG2_E);
    let total = experts.iter().fold(0.0, |total, expert| total + term(*expert));
    experts.into_iter().map(|expert| (expert, tame(term(expert) * reciprocal(total)))).collect()
}

/// The same, but a last expert that is shared stands apart. It is always taken, with the sigmoid of its logit.
pub fn route_and_share(logits: &[f32], chosen: usize, shares_last: bool) -> Vec<(usize, f32)> {
    let (offered, shared) = logits.split_at(logits.len() - usize::from(shares_last));
    let mut experts = route(offered, chosen);
    experts.extend(shared.iter().map(|logit| (offered.len(), tame(sigmoid(*logit)))));
    experts
}
