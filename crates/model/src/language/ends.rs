//! The two ends of a model, which a gateway computes itself: the embedding, and the head.

use super::{
    family::Architecture,
    gguf::{Gguf, Metadata, Stored},
    reference::{Exact, canonise, cap, combine, mean_squares, project},
};
use crate::{Matrix, ModelError};

const EMBEDDING: &str = "token_embd.weight";
const NORM: &str = "output_norm.weight";
/// A model that lacks it uses the embedding again.
const HEAD: &str = "output.weight";
pub(super) const TENSORS: [&str; 3] = [EMBEDDING, NORM, HEAD];

/// The embedding, the final norm, the head and the tokenizer's data.
pub struct Ends {
    metadata: Metadata,
    architecture: Architecture,
    embedding: Stored,
    norm: Stored,
    head: Stored,
}

impl Ends {
    /// Those of a whole model, or of a pool's file for them.
    pub fn new(file: Gguf) -> Result<Self, ModelError> {
        let architecture = Architecture::of(&file)?;
        architecture.assert_intact();
        let tokens = file.tensors.get(EMBEDDING).map_or(0, Stored::rows);
        let matrix = |name| file.tensor(name, tokens, architecture.width);
        Ok(Self {
            embedding: matrix(EMBEDDING)?,
            head: matrix(if file.tensors.contains_key(HEAD) { HEAD } else { EMBEDDING })?,
            norm: file.tensor(NORM, 1, architecture.width)?,
            architecture,
            metadata: file.metadata,
        })
    }

    /// The original file's metadata, with the tokenizer and the chat template.
    pub fn metadata(&self) -> &Metadata {
        &self.metadata
    }

    /// The whole model's shape.
    pub fn architecture(&self) -> &Architecture {
        &self.architecture
    }

    /// The number of tokens, which is the width of logits.
    pub fn vocabulary(&self) -> usize {
        self.embedding.rows()
    }

    /// What the first layer takes. Panics if there is no token, or one is not in the vocabulary.
    pub fn embed(&self, tokens: &[u32]) -> Matrix {
        let mut x = Matrix::zeros(tokens.len(), self.architecture.width);
        for (row, token) in tokens.iter().map(|token| *token as usize).enumerate() {
            self.embedding.dequantise(token..token + 1, x.row_mut(row));
        }
        x.values_mut().iter_mut().for_each(|value| *value *= self.architecture.embedding_scale);
        self.architecture.assert_intact();
        x
    }

    /// The logits that follow each row of the last stage's output.
    /// A row's have the same bits on every processor, whatever rows come with it.
    pub fn logits(&self, y: &Matrix) -> Matrix {
        let mut logits = project(self.normalise(y).values(), &self.head, &mut Exact);
        cap(&mut logits, self.architecture.logit_cap);
        canonise(&mut logits);
        Matrix::new(self.vocabulary(), logits).expect("whole rows")
    }

    /// The final norm's gains times the head's row for `token`: its logit is the product of this
    /// with the last stage's output, over that output's root mean square.
    pub fn direction(&self, token: u32) -> Vec<f32> {
        let mut weights = vec![0.0; self.norm.width()];
        self.head.dequantise(token as usize..token as usize + 1, &mut weights);
        combine(&mut weights, &self.norm.to_f32(), |weight, gain| weight * gain);
        weights
    }

    /// What the head is given for the last stage's output `y`.
    fn normalise(&self, y: &Matrix) -> Matrix {
        assert_eq!(y.width(), self.norm.width(), "the output must be as wide as the model");
        let (mut normed, gains) = (y.clone(), self.norm.to_f32());
        for (row, mean) in mean_squares(y.values(), y.width()).into_iter().enumerate() {
            let factor = (mean + f64::from(self.architecture.epsilon)).sqrt().recip() as f32;
            combine(normed.row_mut(row), &gains, |value, gain| value * factor * gain);
        }
        self.architecture.assert_intact();
        normed
    }
}
