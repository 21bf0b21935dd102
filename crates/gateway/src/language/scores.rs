//! How likely the model found tokens that were given to it, and not picked.

use hearthmesh_model::Tensor;
use hearthmesh_text::{Pick, Sampling, Steering};

use super::Completions;

/// Rows that go through the head at once. Others' prompts get their turn between these.
pub(super) const BATCH: usize = 16;

impl Completions {
    /// Each token of a `prompt`, with so many of the `likeliest` in its place. The last stage gave
    /// these `outputs` for it. The first token follows nothing, and has no log-probability.
    pub async fn score(&self, prompt: &[u32], outputs: Vec<Tensor>, likeliest: usize) -> Vec<Pick> {
        let mut scores = vec![Pick { token: prompt[0], ..Pick::default() }];
        for tokens in prompt[1..].chunks(BATCH).map(Vec::from) {
            let first = scores.len() - 1;
            let rows = Tensor::join(&outputs, first..first + tokens.len());
            let rows = rows.expect("each token of a prompt has its row");
            let scored = self.aside(move |model| {
                let logits = model.language().logits(&rows.unpack());
                let one = |(row, token)| score(logits.row(row), token, likeliest);
                Vec::from_iter(tokens.into_iter().enumerate().map(one))
            });
            scores.extend(scored.await);
        }
        scores
    }
}

/// By the sampler itself, so that it has the bits that it would have in an answer.
pub(super) fn score(logits: &[f32], token: u32, likeliest: usize) -> Pick {
    let greedy = Sampling { temperature: 0.0, logprobs: Some(likeliest), ..Sampling::default() };
    let forced = Steering { biases: vec![(token, f32::INFINITY)], ..Steering::default() };
    greedy.pick(&mut logits.to_vec(), &forced)
}
