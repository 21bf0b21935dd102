//! What the reference alone makes of a session, to hold a whole route against.
//!
//! A hop is judged on the input that it signed for, which says nothing of where that input came from,
//! nor of what eight small errors do to the answer. Two tests need the whole course:
//!
//! - Whoever chooses a kernel's input can frame it, so a coarse hit is evidence only on an input *near*
//!   the reference's.
//! - There is room inside the noise bound to choose an answer's words, so each token's distribution is
//!   compared with the reference's.

use std::ops::Range;

use crate::{Matrix, Model, lanes, language::Architecture};

/// Rows whose logits are held at once.
const HEAD_ROWS: usize = 64;

/// The reference's tensors for one session. Each is computed when it is first needed.
pub struct Expected<'a> {
    model: &'a Model,
    tensors: Vec<Matrix>,
}

impl<'a> Expected<'a> {
    /// For the session whose first stage is given `input`.
    pub fn new(model: &'a Model, input: Matrix) -> Self {
        Self { model, tensors: vec![input] }
    }

    /// The input of the stage at `position`, or past the last stage, its output.
    pub fn tensor(&mut self, position: usize) -> &Matrix {
        for stage in self.tensors.len() - 1..position {
            self.tensors.push(self.model.block(stage).reference(&self.tensors[stage]));
        }
        &self.tensors[position]
    }

    /// Whether each of some `rows` of `x` is near that of the reference's tensor at `position`: off by at
    /// most [`Architecture::near`] of its length. Channels count in units of their usual error, or a few
    /// huge ones would hide all others.
    pub fn is_near(&mut self, position: usize, x: &Matrix, mut rows: Range<usize>) -> bool {
        let ends = self.model.language().and_then(|it| it.ends().ok());
        let near = f64::from(ends.map_or(Architecture::NEAR, |it| it.architecture().near));
        let units = self.units(position);
        let expected = self.tensor(position);
        rows.all(|row| {
            let (mut off, mut length) = (0.0, 0.0);
            for ((x, expected), unit) in x.row(row).iter().zip(expected.row(row)).zip(&units) {
                let [x, expected] = [x, expected].map(|it| f64::from(*it) / f64::from(*unit));
                (off, length) = (off + (x - expected).powi(2), length + expected.powi(2));
            }
            off <= near * near * length
        })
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
            let [served, right] = [y, expected].map(|it| language.logits(&it.slice(rows.clone())));
            for row in 0..rows.len() {
                worst = worst.max(divergence(served.row(row), right.row(row)));
            }
        }
        worst
    }

    /// Each channel's usual error in the tensor at `position`, in the class that is noisiest there.
    fn units(&self, position: usize) -> Vec<f32> {
        let calibration = self.model.language().zip(position.checked_sub(1));
        let classes = calibration.map(|(it, stage)| &it.manifest().calibration[stage].usual_error);
        let noisiest = classes.and_then(|it| {
            it.values().max_by(|a, b| lanes::squares(&a.0).total_cmp(&lanes::squares(&b.0)))
        });
        noisiest.map_or_else(|| vec![1.0; self.model.width()], |usual| usual.0.clone())
    }
}

/// The larger of the two KL divergences between the distributions that two rows of logits give.
fn divergence(a: &[f32], b: &[f32]) -> f32 {
    // For one side: the logarithm of its normaliser, and its mean lead over the other side's logits.
    let side = |own: &[f32], other: &[f32]| {
        let top = own.iter().copied().fold(f32::MIN, f32::max);
        let (mut sum, mut lead) = (0.0, 0.0);
        for (own, other) in own.iter().zip(other) {
            let weight = f64::from((own - top).exp());
            (sum, lead) = (sum + weight, lead + weight * f64::from(own - other));
        }
        (f64::from(top) + sum.ln(), lead / sum)
    };
    let ((log_a, lead_a), (log_b, lead_b)) = (side(a, b), side(b, a));
    let both = [lead_a - log_a + log_b, lead_b - log_b + log_a].map(|nats| nats as f32);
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
