//! One layer's matrices become its projections.

use hearthmesh_exact::{Precision, Projection, definition::scalar::tame};

use super::{
    Options, Technique, Weights,
    experts::Margins,
    file::{self, Fused},
    observe::{Inputs, Seen},
    projection::{self, Plan, tamed},
};
use crate::{
    ModelError,
    language::{
        Architecture, Gguf, LayerWeights, Layers, Operator, Pairing, Quantisation, Stored,
        layer::{GATE, ROUTER, TAPS},
    },
};

/// No query or key is scaled by more than this, either way.
const BALANCE_MAX: f32 = 16.0;
/// A channel whose taps are shorter counts for nothing.
const TAPS_LENGTH_MIN: f32 = 1e-6;

/// How a head's values are arranged.
#[derive(Clone, Copy)]
pub(super) enum Order {
    /// As the model's family pairs them.
    Source,
    /// Each with its pair half a head away, which is all that the integer arithmetic knows.
    Halves,
}

/// Converts the one layer in `source`, and puts it in `to` as layer number `index`.
pub(super) fn convert(
    source: &Layers,
    seen: &Seen,
    wanted: Weights,
    options: &Options,
    to: &mut Gguf,
    index: usize,
) -> Result<(), ModelError> {
    let (model, weights) = (source.architecture(), &source.layers[0]);
    let model = model.at(model.layers.start);
    let convert = |fused: &Fused, inputs: &Inputs| {
        let weights = fused.expert.map_or(weights, |number| &weights.experts[number]);
        let (mut values, mut biases) = (Vec::new(), Vec::new());
        for &(part, rows) in &fused.parts {
            let mut matrix = weights.matrices[part].0.to_f32();
            let mut bias = weights.vectors.get(part).map_or(vec![0.0; rows], |it| it.to_f32());
            reorder_pairs(model, part, &mut matrix, rows, Order::Halves);
            reorder_pairs(model, part, &mut bias, rows, Order::Halves);
            values.append(&mut matrix);
            biases.append(&mut bias);
        }
        let mut plan = Plan::new(inputs, wanted, options);
        // A router is tiny, and its errors send rows to other experts.
        if fused.parts[0].0 == ROUTER {
            (plan.weights, plan.precision) = (Weights::W8, Precision::TwoBytes);
        }
        let projection =
            projection::convert(&fused.name_in(model.layers.start), values, inputs, &plan)?;
        let biases = biases.iter().any(|it| *it != 0.0).then(|| tamed(biases));
        Ok::<_, ModelError>(Projection { biases, ..projection })
    };
    for fused in Fused::all(model).take_while(|it| it.expert.is_none()) {
        let mut projection = convert(&fused, &seen.inputs[fused.parts[0].0])?;
        let mut put = |name: &str, values: &[f32], width| {
            let stored = Stored::quantise(values, width, Quantisation::F32);
            to.tensors.insert(format!("blk.{index}.{name}.weight"), stored);
        };
        match model.taps {
            _ if fused.name != "qkv" || !options.uses(Technique::Balance) => {}
            Some(span) => {
                put(TAPS, &even_taps(weights.vectors[TAPS].to_f32(), span, &mut projection), span)
            }
            None => balance(model, weights, seen, &mut projection, |name, gains| {
                put(name, gains, gains.len())
            }),
        }
        file::put_projection(to, &fused.name_in(index), projection);
    }

    let Some(experts) = model.experts else { return Ok(()) };
    let routed = &seen.inputs[ROUTER];
    let logits = source.run_part(weights, &[Operator::Product(ROUTER)], routed.values.clone());
    let margins = Margins::of(&logits, experts);
    for (number, expert) in weights.experts.iter().enumerate() {
        let rows = margins.inputs_for(number, routed);
        let values = source.run_part(expert, &[GATE], rows.values.clone());
        let inputs = [rows, Inputs { width: model.hidden, values }];
        for (fused, inputs) in Fused::feed_forward(model, Some(number)).iter().zip(&inputs) {
            file::put_projection(to, &fused.name_in(index), convert(fused, inputs)?);
        }
    }
    Ok(())
}

/// Brings the `rows` of `part`, which is a matrix or its biases, from the other order into this one.
pub(super) fn reorder_pairs(
    model: &Architecture,
    part: &str,
    values: &mut [f32],
    rows: usize,
    order: Order,
) {
    if model.pairing == Pairing::Halves || !["attn_q", "attn_k"].contains(&part) {
        return;
    }
    let (size, width) = (model.head_size, values.len() / rows);
    for head in values.chunks_mut(size * width) {
        let before = head.to_vec();
        for adjacent in 0..size {
            let halves = adjacent / 2 + adjacent % 2 * size / 2;
            let (from, to) = match order {
                Order::Halves => (adjacent, halves),
                Order::Source => (halves, adjacent),
            };
            head[to * width..][..width].copy_from_slice(&before[from * width..][..width]);
        }
    }
}

/// Brings each channel's `span` of `taps` to length 1, and has the `projection` make up for that. A recurrence
/// caches its channels in bytes before their convolution, and so each is rounded as finely as it then counts.
fn even_taps(mut taps: Vec<f32>, span: usize, projection: &mut Projection) -> Vec<f32> {
    for (channel, taps) in taps.chunks_mut(span).enumerate() {
        let length = taps.iter().map(|tap| tap * tap).sum::<f32>().sqrt().max(TAPS_LENGTH_MIN);
        taps.iter_mut().for_each(|tap| *tap /= length);
        for values in [&mut projection.matrix.scales].into_iter().chain(&mut projection.biases) {
            values[channel] = tame(values[channel] * length);
        }
    }
    taps
}

/// Shrinks the pairs in which keys are large beside their queries, and grows the queries' alike. No score
/// changes, but a few huge values no longer set the step to which a whole key is rounded.
///
/// Where a norm follows the projection, that is done to its gains, which all heads share.
fn balance(
    model: &Architecture,
    weights: &LayerWeights,
    seen: &Seen,
    projection: &mut Projection,
    mut put_gains: impl FnMut(&str, &[f32]),
) {
    let has_norms = weights.vectors.contains_key("attn_k_norm");
    let (size, groups) = (model.head_size, if has_norms { 1 } else { model.kv_heads });
    // Which factor a value of a row of so many heads has, if `pair` is its pair in its head.
    let factor_of =
        |at: usize, heads: usize, pair: usize| at / size / (heads / groups) * (size / 2) + pair;
    let energies = |values: &[f32], heads: usize| {
        let pair =
            |at| if model.pairing == Pairing::Halves { at % (size / 2) } else { at % size / 2 };
        let places: Vec<_> = (0..heads * size).map(|at| factor_of(at, heads, pair(at))).collect();
        let mut sums = vec![1e-30_f64; groups * size / 2];
        for (value, place) in values.iter().zip(places.iter().cycle()) {
            sums[*place] += f64::from(value * value) / heads as f64;
        }
        sums
    };
    let (queries, keys) =
        (energies(&seen.queries, model.heads), energies(&seen.keys, model.kv_heads));
    let factor = |(key, query): (&f64, &f64)| {
        ((key / query).sqrt().sqrt() as f32).clamp(BALANCE_MAX.recip(), BALANCE_MAX)
    };
    let factors: Vec<f32> = keys.iter().zip(&queries).map(factor).collect();
    let inverses: Vec<f32> = factors.iter().map(|it| it.recip()).collect();
    let scale = |values: &mut [f32], heads: usize, by: &[f32]| {
        let scaled = values.iter().enumerate();
        let scaled = tamed(scaled.map(|(at, it)| it * by[factor_of(at, heads, at % (size / 2))]));
        values.copy_from_slice(&scaled);
    };

    if has_norms {
        for (name, by) in [("attn_q_norm", &factors), ("attn_k_norm", &inverses)] {
            let mut gains = weights.vectors[name].to_f32();
            scale(&mut gains, 1, by);
            put_gains(name, &gains);
        }
        return;
    }
    for values in [&mut projection.matrix.scales].into_iter().chain(&mut projection.biases) {
        let (queries, rest) = values.split_at_mut(model.heads * size);
        scale(queries, model.heads, &factors);
        scale(&mut rest[..model.kv_heads * size], model.kv_heads, &inverses);
    }
}
