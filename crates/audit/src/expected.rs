//! What the reference alone makes of a session, to hold a whole route against.
//!
//! A hop is judged on the input that it signed for, which says nothing of what eight small errors do to
//! the answer. There is room inside the noise bound to choose its words, so each token's distribution is
//! compared with the reference's.

use hearthmesh_model::{Class, Matrix, Model, lanes, language::softmax};

use crate::{block::exact_drift, converted::float_layers};

/// Rows of each side whose logits are held at once.
const HEAD_ROWS: usize = 36;

/// The reference's tensors for one session. Each is computed when it is first needed.
pub struct Expected<'a> {
    model: &'a Model,
    /// The position of the first of `tensors`.
    first: usize,
    tensors: Vec<Matrix>,
    /// The run is in `f32`, which for a converted model is not its `exact`.
    is_in_floats: bool,
}

impl<'a> Expected<'a> {
    /// For the session whose first stage is given `input`.
    pub fn new(model: &'a Model, input: Matrix) -> Self {
        Self::resume(model, 0, input)
    }

    /// Goes on from `x`, which [`Self::tensor`] gave for the position `first`.
    pub fn resume(model: &'a Model, first: usize, x: Matrix) -> Self {
        Self { model, first, tensors: vec![x], is_in_floats: false }
    }

    /// For a route whose hops were in these `classes`. Coarse hops lie around the
    /// `f32` reference, from which a single token of the integer arithmetic can be further than an answer may.
    pub fn for_classes(self, classes: impl IntoIterator<Item = Class>) -> Self {
        Self { is_in_floats: classes.into_iter().any(|class| class != Class::Exact), ..self }
    }

    /// The input of the stage at `position`, or past the last stage, its output.
    pub fn tensor(&mut self, position: usize) -> &Matrix {
        for stage in self.first + self.tensors.len() - 1..position {
            let x = &self.tensors[stage - self.first];
            let y = match self.is_in_floats {
                true => float_layers(self.model, stage).reference(x),
                false => self.model.reference(stage, x),
            };
            self.tensors.push(y);
        }
        &self.tensors[position - self.first]
    }

    /// Takes the `reference` that an audit came by for the stage at `position`, if its input `x` was
    /// the reference's own: at the first stage, and for as long as the hops are in `exact`.
    pub fn adopt(&mut self, position: usize, x: &Matrix, reference: Matrix) {
        if self.first + self.tensors.len() == position + 1 && self.tensors.last() == Some(x) {
            self.tensors.push(reference);
        }
    }

    /// Whether the last stage's output `y` has any other bit than the reference's.
    pub fn differs_from(&mut self, y: &Matrix) -> bool {
        exact_drift(self.tensor(self.model.stages()), y).into_iter().any(|drift| drift > 0.0)
    }

    /// The largest KL divergence, in nats and either way round, between the next token's distribution
    /// by the last stage's output `y` and by the reference, from row `first` on. The stand-in has no
    /// tokens, and so 0. Always finite.
    pub fn divergence(&mut self, y: &Matrix, first: usize) -> f32 {
        let Some(language) = self.model.language().filter(|_| first < y.rows()) else { return 0.0 };
        let expected = self.tensor(self.model.stages());
        let mut worst = 0.0f32;
        for start in (first..y.rows()).step_by(HEAD_ROWS) {
            let rows = start..y.rows().min(start + HEAD_ROWS);
            // Together, the two sides read the head once.
            let both = [y, expected].map(|it| it.slice(rows.clone()).values().to_vec()).concat();
            let both = Matrix::new(y.width(), both).expect("whole rows");
            let logits = language.logits(&both);
            for row in 0..rows.len() {
                worst = worst.max(divergence(logits.row(row), logits.row(rows.len() + row)));
            }
        }
        worst
    }
}

/// The larger of the two KL divergences between the distributions that two rows of logits give.
fn divergence(a: &[f32], b: &[f32]) -> f32 {
    let leads: Vec<_> = a.iter().zip(b).map(|(a, b)| a - b).collect();
    // For one side: the logarithm of its normaliser, and the mean of those leads by its chances.
    let [(log_a, lead_a), (log_b, lead_b)] = [a, b].map(|logits| {
        let mut chances = logits.to_vec();
        softmax(&mut chances);
        (lanes::highest(logits) - lanes::highest(&chances).ln(), lanes::dot(&chances, &leads))
    });
    let both = [lead_a - log_a + log_b, log_a - log_b - lead_b];
    if both.iter().all(|nats| nats.is_finite()) { both[0].max(both[1]).max(0.0) } else { f32::MAX }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_that_is_forced_or_forbidden_diverges_by_the_textbook_figure() {
        let [even, skewed] = [[0.5f32, 0.5], [0.99, 0.01]].map(|it| it.map(f32::ln));
        let nats = 0.5 * (0.5f32 / 0.99).ln() + 0.5 * (0.5f32 / 0.01).ln();
        for found in [divergence(&even, &skewed), divergence(&skewed, &even)] {
            assert!((found - nats).abs() < 1e-5, "{found}");
        }
        assert!(divergence(&even, &even.map(|logit| logit + 7.0)) < 1e-6);
        assert_eq!(divergence(&even, &[f32::NAN, 0.0]), f32::MAX);
    }
}
