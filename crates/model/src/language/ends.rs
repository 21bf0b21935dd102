//! The two ends of a model, which a gateway computes itself: the embedding, and the head.

use super::{
    family::Architecture,
    gguf::{Gguf, Metadata, Quantisation, Stored},
    operators::{View, combine, mean_squares, multiply},
};
use crate::{Matrix, ModelError, lanes};

const EMBEDDING: &str = "token_embd.weight";
const NORM: &str = "output_norm.weight";
/// A model that lacks it uses the embedding again.
const HEAD: &str = "output.weight";
pub(super) const TENSORS: [&str; 3] = [EMBEDDING, NORM, HEAD];

/// From this many rows, dequantising the head for one exact product is the cheaper way.
const EXACT_FROM_ROWS: usize = 12;
/// After a rough product, this many of the likeliest tokens are scored again, exactly.
const RESCORED: usize = 256;

/// The embedding, the final norm, the head and the tokenizer's data.
pub struct Ends {
    metadata: Metadata,
    architecture: Architecture,
    embedding: Stored,
    norm: Vec<f32>,
    head: Stored,
}

impl Ends {
    pub(super) fn new(file: Gguf) -> Result<Self, ModelError> {
        let architecture = Architecture::of(&file)?;
        let tokens = file.tensors.get(EMBEDDING).map_or(0, Stored::rows);
        let matrix = |name| file.tensor(name, tokens, architecture.width);
        Ok(Self {
            embedding: matrix(EMBEDDING)?,
            head: matrix(if file.tensors.contains_key(HEAD) { HEAD } else { EMBEDDING })?,
            norm: file.tensor(NORM, 1, architecture.width)?.to_f32(),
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
        x
    }

    /// The logits that follow each row of the last stage's output, on one thread.
    /// Those of the likely tokens are exact; the others may be off by some hundredths.
    pub fn logits(&self, y: &Matrix) -> Matrix {
        // Eight-bit blocks dequantise as fast as memory delivers them.
        if y.rows() >= EXACT_FROM_ROWS || self.head.quantisation() == Quantisation::Q8_0 {
            return self.exact_logits(y);
        }
        let (normed, mut logits) = (self.normalise(y), Matrix::zeros(y.rows(), self.vocabulary()));
        for row in 0..y.rows() {
            self.head.rough_product(normed.row(row), logits.row_mut(row));
            self.rescore(normed.row(row), logits.row_mut(row));
        }
        logits
    }

    /// The logits in `f32` throughout.
    pub fn exact_logits(&self, y: &Matrix) -> Matrix {
        let (normed, width, tokens) = (self.normalise(y), y.width(), self.vocabulary());
        let (mut logits, mut tile) = (Matrix::zeros(y.rows(), tokens), Vec::new());
        // A small tile stays in the nearest cache; a large one pays only for many rows.
        let tile_rows = if y.rows() < 24 { 16 } else { 256 };
        for first in (0..tokens).step_by(tile_rows) {
            let rows = first..tokens.min(first + tile_rows);
            tile.resize(rows.len() * width, 0.0);
            self.head.dequantise(rows, &mut tile);
            let (a, b) = (View::rows_of(normed.values(), width), View::rows_of(&tile, width));
            multiply(&mut logits.values_mut()[first..], tokens, 1.0, a, b.transposed());
        }
        logits
    }

    /// The final norm's gains times the head's row for `token`: its logit is the product of this
    /// with the last stage's output, over that output's root mean square.
    pub fn direction(&self, token: u32) -> Vec<f32> {
        let mut weights = vec![0.0; self.norm.len()];
        self.head.dequantise(token as usize..token as usize + 1, &mut weights);
        combine(&mut weights, &self.norm, |weight, gain| weight * gain);
        weights
    }

    fn normalise(&self, y: &Matrix) -> Matrix {
        assert_eq!(y.width(), self.norm.len(), "the output must be as wide as the model");
        let mut normed = y.clone();
        for (row, mean) in mean_squares(y.values(), y.width()).into_iter().enumerate() {
            let factor = (mean + f64::from(self.architecture.epsilon)).sqrt().recip() as f32;
            combine(normed.row_mut(row), &self.norm, |value, gain| value * factor * gain);
        }
        normed
    }

    fn rescore(&self, normed: &[f32], logits: &mut [f32]) {
        let (mut sorted, mut weights) = (logits.to_vec(), vec![0.0; normed.len()]);
        let last = RESCORED.min(logits.len()) - 1;
        let least = *sorted.select_nth_unstable_by(last, |a, b| b.total_cmp(a)).1;
        let likeliest = logits.iter_mut().enumerate().filter(|(_, logit)| **logit >= least);
        for (token, logit) in likeliest.take(2 * RESCORED) {
            self.head.dequantise(token..token + 1, &mut weights);
            *logit = lanes::dot(&weights, normed);
        }
    }
}
