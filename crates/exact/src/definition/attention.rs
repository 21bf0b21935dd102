//! One head's attention. It takes two passes over the keys, since a running softmax would depend on their order.

use super::{
    scalar::{exp2, exponent, power_of_two, reciprocal, round, tame},
    vector::{Rounded, dot, mix, mixing_block, normalise, to_integers},
};
use crate::{Precision, Shape};

/// The softmax's total is counted in these parts of the largest term.
pub const TOTAL_UNITS: f32 = power_of_two(22);
/// The weights of values are integers up to this.
pub const WEIGHT_TOP: f32 = Precision::TwoBytes.top();

/// What the cache holds of one head at one position.
pub struct KeyAndValue {
    /// From [`query_or_key`].
    pub key: Rounded,
    /// Rounded to bytes as the projection gave it.
    pub value: Rounded,
}

impl Shape {
    /// The [`Self::score_scale`] of a model that multiplies its attention scores by `attention_scale`.
    /// Mixing lengthens both queries and keys, which this undoes.
    pub fn score_scale_for(attention_scale: f32, head_size: usize) -> f32 {
        std::f32::consts::LOG2_E * attention_scale / mixing_block(head_size) as f32
    }
}

/// One head of a query or a key as the projection gave it: normalised if there are `gains`, rotated, mixed
/// and rounded to bytes.
pub fn query_or_key(
    head: &[f32],
    gains: Option<&[f32]>,
    turns: &[(f32, f32)],
    epsilon: f32,
) -> Rounded {
    let mut head = head.to_vec();
    if let Some(gains) = gains {
        normalise(&mut head, gains, epsilon);
    }
    let (low, high) = head.split_at_mut(turns.len());
    for ((a, b), (cosine, sine)) in low.iter_mut().zip(high).zip(turns) {
        (*a, *b) = (tame(*a * cosine - *b * sine), tame(*a * sine + *b * cosine));
    }
    mix(&mut head);
    to_integers(&head, Precision::OneByte)
}

/// What a `sink` adds to the total of a softmax whose `best` score is given.
#[inline(always)]
pub fn sink_units(sink: Option<f32>, best: f32) -> i64 {
    sink.map_or(0, |sink| round(exp2(sink - best) * TOTAL_UNITS).into())
}

/// The mean of the values in `seen`, weighted by the softmax of their keys' products with `query`.
/// A `sink` is one more score in that softmax.
pub fn attend(shape: &Shape, query: &Rounded, seen: &[KeyAndValue], sink: Option<f32>) -> Vec<f32> {
    let query_scale = query.scale * shape.score_scale;
    let score =
        |it: &KeyAndValue| dot(&query.integers, &it.key.integers) * it.key.scale * query_scale;
    let scores: Vec<f32> = seen.iter().map(score).collect();

    // A value's own scale goes into its weight. So the heaviest weight is not that of the best score,
    // but is bounded by the best sum of a score and that scale's logarithm, rounded up.
    let best = scores.iter().copied().fold(sink.unwrap_or(f32::MIN), f32::max);
    let bounds =
        scores.iter().zip(seen).map(|(score, it)| score + (exponent(it.value.scale) + 1) as f32);
    let headroom = (bounds.fold(f32::MIN, f32::max) - best).clamp(-50.0, 50.0).ceil() as i32;
    let to_weight = WEIGHT_TOP * power_of_two(-headroom);

    let (mut total, mut sums) = (sink_units(sink, best), vec![0_i64; shape.head_size]);
    for (score, KeyAndValue { value, .. }) in scores.iter().zip(seen) {
        let term = exp2(score - best);
        total += i64::from(round(term * TOTAL_UNITS));
        let weight = round((term * value.scale * to_weight).min(WEIGHT_TOP));
        for (sum, integer) in sums.iter_mut().zip(&value.integers) {
            *sum += i64::from(weight * integer);
        }
    }
    let to_mean = reciprocal(to_weight * total as f32) * TOTAL_UNITS;
    sums.iter().map(|sum| tame(*sum as f32 * to_mean)).collect()
}
