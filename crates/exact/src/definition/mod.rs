//! What the bits are. This is written to be read, and is far too slow to serve with.
//!
//! Every float expression is computed as Rust reads it, from left to right. A kernel keeps that order.
//! It is free only in how it adds integers, and finds minima and maxima.
//!
//! Invariant: every value that passes from one function to the next is [tame](scalar::tame).

pub mod attention;
pub mod recurrence;
pub mod routing;
pub mod scalar;
pub mod vector;

use rayon::prelude::*;

pub use self::vector::mixing_block;
use self::{
    attention::{KeyAndValue, attend, query_or_key},
    recurrence::recur_all,
    routing::route_and_share,
    scalar::{damped, gated, tame},
    vector::{Rounded, normalise, product, product_input, to_integers},
};
use crate::{Beside, FeedForward, Head, Layer, Precision, Projection, Router, Rows, Shape, Stage};

/// A value for each column, for each position.
type Session = Vec<Vec<f32>>;

/// The output of `stage` for a whole session, from position 0.
pub fn run_stage(stage: &Stage, input: &Rows) -> Rows {
    let mut rows = decode(input);
    for layer in &stage.layers {
        run_layer(stage.shape_of(layer), layer, &mut rows);
        if let Some(scale) = layer.output_scale {
            rows.iter_mut().flatten().for_each(|value| *value = tame(*value * scale));
        }
    }
    Rows::encode(input.width, &rows.concat())
}

/// All logits for each of the last stage's `rows`, in turn.
pub fn logits(head: &Head, rows: &Rows) -> Vec<f32> {
    project(&head.projection, &decode(rows), Some(head.epsilon)).concat()
}

fn decode(rows: &Rows) -> Session {
    rows.decode().chunks(rows.width).map(<[f32]>::to_vec).collect()
}

fn run_layer(shape: &Shape, layer: &Layer, rows: &mut Session) {
    let projected = project(&layer.query_key_value, rows, Some(shape.epsilon));
    let mut attended = match &layer.recurrence {
        Some(recurrence) => recur_all(shape, recurrence, &projected),
        None => attend_all(shape, layer, &projected),
    };
    if let Some(gate) = &layer.gate {
        let gates = project(gate, rows, Some(shape.epsilon)).concat();
        for (result, gate) in attended.iter_mut().flatten().zip(gates) {
            *result = damped(*result, gate, layer.recurrence.is_some());
        }
    }
    let branch = project(&layer.attention_output, &attended, None);
    add_branch(rows, branch, layer.attention_norm.as_deref(), shape.epsilon);

    let branch = match (&layer.router, &layer.beside) {
        (None, _) => feed_forward(shape, &layer.feed_forwards[0], rows),
        (Some(router), None) => {
            return add_experts(shape, router, &layer.feed_forwards, &rows.clone(), rows);
        }
        (Some(router), Some(Beside { block, norms: [own, theirs] })) => {
            let [mut both, mut sums] = [(); 2].map(|()| vec![vec![0.0; shape.width]; rows.len()]);
            add_experts(shape, router, &layer.feed_forwards, rows, &mut sums);
            add_branch(&mut both, feed_forward(shape, block, rows), Some(own), shape.epsilon);
            add_branch(&mut both, sums, Some(theirs), shape.epsilon);
            both
        }
    };
    add_branch(rows, branch, layer.down_norm.as_deref(), shape.epsilon);
}

/// Adds to each of `sums` what its row's chosen experts make of that row, in the order of their numbers.
fn add_experts(
    shape: &Shape,
    router: &Router,
    experts: &[FeedForward],
    rows: &Session,
    sums: &mut Session,
) {
    let logits = project(&router.projection, rows, Some(shape.epsilon));
    sums.par_iter_mut().zip(rows).zip(logits).for_each(|((sum, row), logits)| {
        let input = vec![row.clone()];
        let mut chosen = route_and_share(&logits, router.chosen, router.shares_last);
        chosen.sort_by_key(|(expert, _)| *expert);
        for (expert, weight) in chosen {
            let results = feed_forward(shape, &experts[expert], &input).concat();
            for (value, result) in sum.iter_mut().zip(results) {
                *value = tame(*value + result * weight);
            }
        }
    });
}

fn feed_forward(shape: &Shape, block: &FeedForward, rows: &Session) -> Session {
    let gate = |row: &Vec<f32>| {
        let (gates, ups) = row.split_at(row.len() / 2);
        gates.iter().zip(ups).map(|(gate, up)| gated(shape.activation, *gate, *up)).collect()
    };
    let hidden = project(&block.gate_up, rows, Some(shape.epsilon)).iter().map(gate).collect();
    project(&block.down, &hidden, None)
}

/// With an `epsilon`, each row is normalised first.
fn project(projection: &Projection, rows: &Session, epsilon: Option<f32>) -> Session {
    let inputs: Vec<_> = rows.iter().map(|row| product_input(projection, row, epsilon)).collect();
    let column = |index| {
        let weights = projection.matrix.row(index);
        inputs.iter().map(|input| product(projection, index, &weights, input)).collect()
    };
    let columns: Vec<Vec<f32>> =
        (0..projection.matrix.rows()).into_par_iter().map(column).collect();
    (0..rows.len()).map(|row| columns.iter().map(|column| column[row]).collect()).collect()
}

/// All heads' results at each position, from its queries, keys and values.
fn attend_all(shape: &Shape, layer: &Layer, projected: &Session) -> Session {
    let norms = layer.head_norms.as_ref();
    let (query_gains, key_gains) = (norms.map(|it| &it.query[..]), norms.map(|it| &it.key[..]));
    let mut queries: Vec<Vec<Rounded>> = Vec::new();
    let mut caches: Vec<Vec<KeyAndValue>> = (0..shape.kv_heads).map(|_| Vec::new()).collect();
    for (position, row) in projected.iter().enumerate() {
        let turns: Vec<_> = layer.rotary.turns(position).collect();
        let prepare = |head: &[f32], gains| query_or_key(head, gains, &turns, shape.epsilon);
        let heads: Vec<_> = row.chunks(shape.head_size).collect();
        let (query_heads, rest) = heads.split_at(shape.heads);
        let (key_heads, value_heads) = rest.split_at(shape.kv_heads);
        queries.push(query_heads.iter().map(|head| prepare(head, query_gains)).collect());
        for ((cache, key), value) in caches.iter_mut().zip(key_heads).zip(value_heads) {
            let mut value = value.to_vec();
            layer.value_norm.iter().for_each(|gains| normalise(&mut value, gains, shape.epsilon));
            let (key, value) = (prepare(key, key_gains), to_integers(&value, Precision::OneByte));
            cache.push(KeyAndValue { key, value });
        }
    }

    let at_position = |(position, queries): (usize, &Vec<Rounded>)| {
        let first = layer.window.map_or(0, |window| (position + 1).saturating_sub(window));
        let of_head = |(head, query): (usize, &Rounded)| {
            let seen = &caches[head / (shape.heads / shape.kv_heads)][first..=position];
            attend(shape, query, seen, layer.sinks.as_ref().map(|sinks| sinks[head]))
        };
        queries.iter().enumerate().flat_map(of_head).collect()
    };
    queries.par_iter().enumerate().map(at_position).collect()
}

/// Adds `branch` to `rows`, after a norm if there are `gains`.
fn add_branch(rows: &mut Session, branch: Session, gains: Option<&[f32]>, epsilon: f32) {
    for (row, mut added) in rows.iter_mut().zip(branch) {
        if let Some(gains) = gains {
            normalise(&mut added, gains, epsilon);
        }
        row.iter_mut().zip(added).for_each(|(value, added)| *value = tame(*value + added));
    }
}
