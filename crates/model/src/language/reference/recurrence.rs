//! A session's recurrent states in one layer, and the gated delta rule on them.

use super::operators::{activate, combine, mean_squares, sigmoid};
use crate::language::family::{Activation, Architecture};

/// Added to the square of a query's or a key's length.
const LENGTH_EPSILON: f64 = 1e-6;

#[derive(Clone, Default)]
pub(super) struct Recurrent {
    /// Each row's queries, keys, values, strengths and steps. After a rewind the states are made of them again.
    rows: Vec<Vec<f32>>,
    /// For each head, a row of values for each value of a key.
    states: Vec<f32>,
}

impl Recurrent {
    /// All heads' results for `row`, which replaces those from `position` on. `weights` are the taps and the rates.
    pub fn take(
        &mut self,
        model: &Architecture,
        weights: [&[f32]; 2],
        position: usize,
        row: Vec<f32>,
    ) -> Vec<f32> {
        if position != self.rows.len() || self.states.is_empty() {
            self.rows.truncate(position);
            self.states = vec![0.0; model.heads * model.head_size.pow(2)];
            (0..self.rows.len()).for_each(|at| _ = self.advance(model, weights, at));
        }
        self.rows.push(row);
        self.advance(model, weights, self.rows.len() - 1)
    }

    fn advance(
        &mut self,
        model: &Architecture,
        [taps, rates]: [&[f32]; 2],
        position: usize,
    ) -> Vec<f32> {
        let Architecture { heads, kv_heads, head_size: size, .. } = *model;
        let (rows, span) = (&self.rows[..=position], model.taps.expect("it has a recurrence"));
        let convolve = |(channel, taps): (usize, &[f32])| {
            taps.iter().rev().zip(rows.iter().rev()).map(|(tap, row)| tap * row[channel]).sum()
        };
        let mut channels: Vec<f32> = taps.chunks(span).enumerate().map(convolve).collect();
        activate(&mut channels, Activation::Silu);
        let (strengths, steps) = rows[position][channels.len()..].split_at(heads);
        let (units, values) = channels.split_at_mut(2 * kv_heads * size);
        for (mean, head) in mean_squares(units, size).into_iter().zip(units.chunks_mut(size)) {
            let factor = (mean * size as f64 + LENGTH_EPSILON).sqrt().recip() as f32;
            head.iter_mut().for_each(|value| *value *= factor);
        }

        for (head, (state, values)) in
            self.states.chunks_mut(size * size).zip(values.chunks_mut(size)).enumerate()
        {
            let [query, key] =
                [0, kv_heads].map(|first| &units[(first + head % kv_heads) * size..][..size]);
            let step = steps[head].max(0.0) + libm::log1pf(libm::expf(-steps[head].abs()));
            let (decay, strength) = (libm::expf(rates[head] * step), sigmoid(strengths[head]));
            state.iter_mut().for_each(|held| *held *= decay);
            combine(values, &read(state, key), |value, found| (value - found) * strength);
            for (row, weight) in state.chunks_mut(size).zip(key) {
                combine(row, values, |held, correction| held + weight * correction);
            }
            combine(values, &read(state, query), |_, found| found / (size as f32).sqrt());
        }
        values.to_vec()
    }
}

/// What `state` maps `key` to.
fn read(state: &[f32], key: &[f32]) -> Vec<f32> {
    let mut sums = vec![0.0; key.len()];
    for (row, weight) in state.chunks(key.len()).zip(key) {
        combine(&mut sums, row, |sum, held| sum + held * weight);
    }
    sums
}
