//! Compares an answer that a user has kept with what the reference would have said.
//!
//! The user's word is all there is for what the answer was, so nothing follows for any volunteer.

use std::sync::Arc;

use hearthmesh_dialects::Given;
use hearthmesh_grammar::{Choice, Verdict};
use hearthmesh_model::Matrix;
use hearthmesh_text::{Sampling, Steering};

use super::{
    Completion,
    scores::{BATCH, score},
};

/// Volunteers' noise can take a token out of `top_p` and the like, and so out of the draw. So many
/// tokens that beat the answer's are tried that way.
const RIVALS: usize = 3;

impl Completion {
    /// For each token of `given`, the reference's log-probability and whether it agrees, in the first of
    /// its `runs` that does, or else in the first. The last rows of each are those from which the tokens were picked.
    pub async fn compare(&mut self, runs: Vec<Matrix>, given: &Given) -> Vec<(f32, bool)> {
        let skipped = runs[0].rows() - given.token_ids.len();
        let mut found = Vec::new();
        for tokens in given.token_ids.chunks(BATCH) {
            let first = skipped + self.tokens.len();
            let batches =
                Vec::from_iter(runs.iter().map(|it| it.slice(first..first + tokens.len())));
            let logits = self.shared.aside(move |model| {
                Arc::<[_]>::from_iter(batches.iter().map(|it| model.language().logits(it)))
            });
            let logits = logits.await;
            for (row, token) in tokens.iter().enumerate() {
                found.push(self.compare_token((logits.clone(), row), *token, given).await);
                self.tokens.push(*token);
            }
        }
        found
    }

    /// The same for its next `token`, which was picked from this `row` of one of the `runs`.
    async fn compare_token(
        &mut self,
        (runs, row): (Arc<[Matrix]>, usize),
        token: u32,
        given: &Given,
    ) -> (f32, bool) {
        let (place, tolerance) = (self.tokens.len(), given.tolerance());
        let (sampling, steering) =
            (self.settings.sampling.of_choice(given.choice), self.steering());
        let (shared, mut first) = (self.shared.clone(), None);
        for run in 0..runs.len() {
            let race = |mask| {
                let (runs, steering) = (runs.clone(), Steering { mask, ..steering.clone() });
                shared.aside(move |_| {
                    let logits = runs[run].row(row);
                    let logprob = score(logits, token, 0).logprob.expect("it was asked for");
                    (logprob, winners(sampling, logits, steering, token, tolerance))
                })
            };
            let (logprob, own_picks) = race(None).await;
            first.get_or_insert(logprob);
            if given.logprobs.as_ref().is_some_and(|it| (it[place] - logprob).abs() > tolerance) {
                continue;
            }
            let is_own = own_picks.contains(&token);
            if !given.can_replay || (is_own && self.grammar.is_none()) {
                return (logprob, true);
            }
            let Some(grammar) = &mut self.grammar else { continue };
            // The token itself comes last, if it could have won.
            for own in own_picks.into_iter().rev() {
                let verdict = grammar.offer(place, Choice { own, instead: None }, false).await;
                let Verdict::Banned(mask) = verdict else {
                    if own == token {
                        return (logprob, true);
                    }
                    continue;
                };
                if race(Some(mask)).await.1.contains(&token) {
                    grammar.offer(place, Choice { own, instead: Some(token) }, false).await;
                    return (logprob, true);
                }
            }
        }
        if let Some(grammar) = self.grammar.as_mut().filter(|_| given.can_replay) {
            grammar.offer(place, Choice { own: token, instead: Some(token) }, false).await;
        }
        (first.expect("there is a run"), false)
    }
}

/// The tokens that are picked in turn, as `token` gains half of `tolerance` and each that beat it loses as much.
/// If it comes to win, it is the last.
fn winners(
    sampling: Sampling,
    logits: &[f32],
    mut steering: Steering,
    token: u32,
    tolerance: f32,
) -> Vec<u32> {
    let (sampling, mut winners) = (Sampling { logprobs: None, ..sampling }, Vec::new());
    while winners.len() <= RIVALS && winners.last() != Some(&token) {
        let picked = sampling.pick(&mut logits.to_vec(), &steering).token;
        if winners.contains(&picked) {
            break;
        }
        steering.biases.extend(winners.is_empty().then_some((token, tolerance / 2.0)));
        steering.biases.push((picked, -tolerance / 2.0));
        winners.push(picked);
    }
    winners
}
