//! Which rows go to which experts.

use super::operators::{sigmoid, softmax};
use crate::language::family::Experts;

/// The experts by a row's `logits`, the best first. Of equal ones, the lower number is the better.
pub fn ranked(logits: &[f32]) -> Vec<usize> {
    let mut experts = Vec::from_iter(0..logits.len());
    // Adding zero makes the two zeros one.
    experts.sort_by(|a, b| (logits[*b] + 0.0).total_cmp(&(logits[*a] + 0.0)));
    experts
}

/// For each expert, the rows that go to it, each with the weight of its result.
pub(super) fn visits(logits: &[f32], experts: Experts) -> Vec<Vec<(usize, f32)>> {
    let mut visits = vec![Vec::new(); experts.count];
    for (row, logits) in logits.chunks(experts.count).enumerate() {
        let (logits, shared) = logits.split_at(experts.offered());
        if let [logit] = shared {
            visits[logits.len()].push((row, sigmoid(*logit)));
        }
        let chosen = &ranked(logits)[..experts.chosen];
        let mut weights = Vec::from_iter(chosen.iter().map(|expert| logits[*expert]));
        softmax(&mut weights);
        for (expert, weight) in chosen.iter().zip(weights) {
            visits[*expert].push((row, weight));
        }
    }
    visits
}
