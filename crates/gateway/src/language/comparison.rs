//! Compares an answer that a user has kept with what the reference would have said.
//!
//! The user's word is all there is for what the answer was, so nothing follows for any volunteer.

use hearthmesh_model::{Class, Element, Matrix, Tensor};
use hearthmesh_protocol::{Roster, StageSet};
use hearthmesh_text::{Sampling, Steering};
use serde::Deserialize;

use super::{
    Completion,
    scores::{BATCH, score},
};

/// Honest coarse volunteers move a token's logit by less than this, in nats.
const COARSE_TOLERANCE: f32 = 1.0;
/// Volunteers' noise can take a token out of `top_p` and the like, and so out of the draw. So many
/// tokens that beat the answer's are tried that way.
const RIVALS: usize = 3;

/// An answer, as its user gives it back.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Given {
    /// Its tokens.
    pub token_ids: Vec<u32>,
    /// Their log-probabilities, to be compared too.
    pub logprobs: Option<Vec<f32>>,
    /// Its response's `created`, which a template may have written into its prompt.
    pub created: Option<u32>,
    /// Which of its request's choices it was.
    #[serde(default)]
    pub choice: usize,
    /// Whether its request says all that its picks depended on.
    #[serde(skip)]
    pub can_replay: bool,
    /// Its response's `exact`: whether it is to be the reference's bit for bit.
    pub exact: Option<bool>,
}

impl Given {
    /// How far a logit may be from the reference's, in nats.
    pub fn tolerance(&self) -> f32 {
        if self.exact == Some(true) { 0.0 } else { COARSE_TOLERANCE }
    }

    /// The session's `rows`, once for each reference that its tokens may have come by. A converted pool
    /// has a second one, in `f32`, if its `roster` allows a coarse route. An answer can move between the two.
    pub fn inputs(&self, rows: Tensor, roster: &Roster) -> Vec<Tensor> {
        let coarse = roster.members.values().filter(|it| it.class != Class::Exact);
        let stages: StageSet = coarse.map(|it| it.name.stage).collect();
        let may_be_coarse =
            self.exact != Some(true) && stages == StageSet::first(roster.stages_joined());
        match may_be_coarse && rows.element() == Element::Int8 {
            true => vec![Tensor::round(&rows.unpack(), Element::F32), rows],
            false => vec![rows],
        }
    }
}

impl Completion {
    /// For each token of `given`, the reference's log-probability and whether it agrees, in the first of
    /// its `runs` that does, or else in the first. The last rows of each are those from which the tokens were picked.
    pub async fn compare(&mut self, runs: Vec<Matrix>, given: &Given) -> Vec<(f32, bool)> {
        let (&Given { can_replay, choice, .. }, tolerance) = (given, given.tolerance());
        let (sampling, skipped) =
            (self.settings.sampling.of_choice(choice), runs[0].rows() - given.token_ids.len());
        let mut found = Vec::new();
        for tokens in given.token_ids.chunks(BATCH) {
            let (first, mut steps) = (skipped + self.tokens.len(), Vec::new());
            let batches =
                Vec::from_iter(runs.iter().map(|it| it.slice(first..first + tokens.len())));
            for token in tokens {
                let logprob = given.logprobs.as_ref().map(|it| it[self.tokens.len()]);
                steps.push((*token, logprob, self.steering_to(*token).await));
                self.tokens.push(*token);
            }
            let compared = self.shared.aside(move |model| {
                let runs = Vec::from_iter(batches.iter().map(|it| model.language().logits(it)));
                let compare = |(row, (token, given, steering)): (_, (_, Option<f32>, Steering))| {
                    let in_run = |logits: &Matrix| {
                        let own =
                            score(logits.row(row), token, 0).logprob.expect("it was asked for");
                        let is_close = given.is_none_or(|it| (it - own).abs() <= tolerance);
                        let could_win = || {
                            could_win(sampling, logits.row(row), steering.clone(), token, tolerance)
                        };
                        (own, is_close && (!can_replay || could_win()))
                    };
                    runs.iter()
                        .map(in_run)
                        .min_by_key(|(_, agrees)| !agrees)
                        .expect("there is a run")
                };
                steps.into_iter().enumerate().map(compare).collect::<Vec<_>>()
            });
            found.extend(compared.await);
        }
        found
    }
}

/// Whether `token` is picked once it has gained half of `tolerance` and its rivals have lost as much.
fn could_win(
    sampling: Sampling,
    logits: &[f32],
    mut steering: Steering,
    token: u32,
    tolerance: f32,
) -> bool {
    let (sampling, mut moved) = (Sampling { logprobs: None, ..sampling }, Vec::new());
    for _ in 0..=RIVALS {
        match sampling.pick(&mut logits.to_vec(), &steering).token {
            picked if picked == token => return true,
            rival if moved.contains(&rival) => return false,
            rival => {
                steering.biases.extend(moved.is_empty().then_some((token, tolerance / 2.0)));
                steering.biases.push((rival, -tolerance / 2.0));
                moved.push(rival);
            }
        }
    }
    false
}
