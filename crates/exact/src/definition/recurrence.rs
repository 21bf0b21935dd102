//! The gated delta rule. In place of attention, each head has a square state that maps keys to values. Every
//! row lets that decay, corrects it towards its own value, and reads it with its query.
//!
//! Its sums are of floats, in the order of the key's values. Each column has its own, so a kernel takes many
//! columns at once. It takes rows one by one, which makes the bits the same however a session is cut.
//!
//! Invariant: a state follows from what is cached of the rows so far, so a device may always drop one.

use rayon::prelude::*;

use super::{
    scalar::{exp2, gated, power_of_two, reciprocal_root, sigmoid, softplus, tame},
    vector::{norm_factor, normalise},
};
use crate::{Activation, Recurrence, Rows, Shape};

/// Added to the square of a query's or a key's length.
const LENGTH_EPSILON: f32 = 1e-6;
/// Smaller values of a query or a key are 0. So no sum of their products with a state is a denormal.
const UNIT_FLOOR: f32 = power_of_two(-30);

/// What one row leaves of a head's state, and by what part it then corrects it.
#[inline(always)]
pub fn decay_and_strength(rate: f32, step: f32, strength: f32) -> [f32; 2] {
    [exp2(rate * softplus(step)), sigmoid(strength)]
}

/// Brings a key to length 1, or a query to 1 over the root of its size.
#[inline(always)]
pub fn to_unit(head: &mut [f32], is_query: bool) {
    let root = reciprocal_root(head.len() as f32);
    let factor = norm_factor(head, LENGTH_EPSILON * root * root) * root;
    let factor = if is_query { factor * root } else { factor };
    for value in head {
        let unit = *value * factor;
        *value = if unit.abs() < UNIT_FLOOR { 0.0 } else { unit };
    }
}

/// All heads' results at each position, from what the projection gave there.
pub fn recur_all(shape: &Shape, weights: &Recurrence, projected: &[Vec<f32>]) -> Vec<Vec<f32>> {
    let (channels, size) = (shape.channels(), shape.head_size);
    let cached = projected.iter().map(|row| Rows::encode(channels, &row[..channels]).decode());
    let cached = Vec::from_iter(cached);
    let convolved = Vec::from_iter((1..=cached.len()).map(|end| convolve(weights, &cached[..end])));
    let of_head = |head: usize| {
        // Heads of values take the heads of keys in turns.
        let key_head = head % shape.kv_heads;
        let mut state = vec![vec![0.0; size]; size];
        let at_position = |(row, projected): (&Vec<f32>, &Vec<f32>)| {
            let [mut query, mut key, value] =
                [key_head, shape.kv_heads + key_head, 2 * shape.kv_heads + head]
                    .map(|at| row[at * size..][..size].to_vec());
            to_unit(&mut query, true);
            to_unit(&mut key, false);
            let (strength, step) =
                (projected[channels + head], projected[channels + shape.heads + head]);
            let gates = decay_and_strength(weights.rates[head], step, strength);
            let columns = state.iter_mut().zip(value);
            let mut result = Vec::from_iter(
                columns.map(|(column, value)| advance(column, [&query, &key], value, gates)),
            );
            normalise(&mut result, &weights.gains, shape.epsilon);
            result
        };
        Vec::from_iter(convolved.iter().zip(projected).map(at_position))
    };
    let heads: Vec<_> = (0..shape.heads).into_par_iter().map(of_head).collect();
    (0..projected.len())
        .map(|at| heads.iter().flat_map(|head| head[at].clone()).collect())
        .collect()
}

/// The queries, keys and values of the last of `rows`.
fn convolve(weights: &Recurrence, rows: &[Vec<f32>]) -> Vec<f32> {
    let of_channel = |channel: usize| {
        let oldest_first = weights.taps.iter().rev().zip(rows.iter().rev()).rev();
        let sum = oldest_first.fold(0.0, |sum, (tap, row)| tame(sum + tap[channel] * row[channel]));
        gated(Activation::Silu, sum, 1.0)
    };
    (0..rows[0].len()).map(of_channel).collect()
}

/// Takes one row's `value` into the `column` of a state that belongs to it, and gives what the query finds there.
fn advance(
    column: &mut [f32],
    [query, key]: [&[f32]; 2],
    value: f32,
    [decay, strength]: [f32; 2],
) -> f32 {
    let read = |column: &[f32], with: &[f32]| {
        tame(column.iter().zip(with).fold(0.0, |sum, (held, weight)| sum + held * weight))
    };
    let correction = tame((value - read(column, key) * decay) * strength);
    for (held, weight) in column.iter_mut().zip(key) {
        *held = tame(*held * decay + weight * correction);
    }
    read(column, query)
}
