//! The gradient of a token's logit by one row that a cheater passes on, through all later stages.
//!
//! Earlier rows are fixed by then, so only this row's path is differentiated. It is written out a second
//! time here, on a tape, and a test holds it to the reference.

use hearthmesh_model::{
    Language, Matrix,
    language::{Activation, Architecture, Cache, Gguf, Machine, Op, Pairing, Stored},
};

use crate::inputs::vector;

/// The stages after a cheater's own, as far as one session has gone through them.
pub(super) struct Downstream {
    first: usize,
    caches: Vec<Cache>,
    /// Each later layer's keys, then its values, row after row.
    cached: Vec<Vec<f32>>,
    /// Which of those comes next.
    turn: usize,
}

impl Machine for Downstream {
    fn alter(&mut self, result: Op, values: &mut [f32]) {
        if result == Op::Cached {
            self.cached.resize(self.cached.len().max(self.turn + 1), Vec::new());
            self.cached[self.turn].extend_from_slice(values);
            self.turn += 1;
        }
    }
}

impl Downstream {
    /// From the stage at position `first` on.
    pub(super) fn new(first: usize, stages: usize) -> Self {
        Self { first, caches: vec![Cache::default(); stages - first], cached: Vec::new(), turn: 0 }
    }

    /// Passes the session's next `rows` on.
    pub(super) fn extend(&mut self, language: &Language, rows: &Matrix) {
        let mut caches = std::mem::take(&mut self.caches);
        for start in (0..rows.rows()).step_by(64) {
            let mut x = rows.slice(start..rows.rows().min(start + 64));
            self.turn = 0;
            for (position, cache) in (self.first..).zip(&mut caches) {
                let stage = language.stage(position).expect("a cheater has every stage's file");
                x = stage.layers().forward(&x, cache, self);
            }
        }
        self.caches = caches;
    }

    /// For the row at `position`, which is the next: the gradient of the lead of one token's logit over
    /// another's. `pick` names the two, from the logits. `files` are those of the later stages.
    pub(super) fn gradient(
        &self,
        (language, files): (&Language, &[Gguf]),
        (position, row): (usize, &[f32]),
        pick: impl FnOnce(&[f32]) -> [u32; 2],
    ) -> Vec<f32> {
        let ends = language.ends().expect("a cheater has the head");
        let mut tape = Tape { model: ends.architecture(), position, nodes: Vec::new() };
        let mut x = tape.note(row.into(), [], |_| []);
        let mut cached = self.cached.chunks(2);
        for (file, part) in files.iter().zip(&language.manifest().stages[self.first..]) {
            for (index, layer) in part.layers.clone().enumerate() {
                x = tape.layer(x, (file, index, layer), cached.next().unwrap_or(NOTHING_CACHED));
            }
        }
        let output = Matrix::new(row.len(), tape.nodes[x].value.clone()).expect("one row");
        let [ahead, behind] = pick(ends.logits(&output).values()).map(|it| ends.direction(it));
        tape.norm(x, Some(vec![1.0; row.len()]));
        tape.back(vector::difference(&ahead, &behind))
    }
}

const NOTHING_CACHED: &[Vec<f32>] = &[Vec::new(), Vec::new()];

/// One row's forward pass, with the way back from each result. A result is named by its index.
struct Tape<'a> {
    model: &'a Architecture,
    position: usize,
    nodes: Vec<Node<'a>>,
}

struct Node<'a> {
    value: Vec<f32>,
    inputs: Vec<usize>,
    back: Box<Back<'a>>,
}

/// From the gradient by a result to those by its inputs.
type Back<'a> = dyn Fn(&[f32]) -> Vec<Vec<f32>> + 'a;

impl<'a> Tape<'a> {
    fn note<const N: usize>(
        &mut self,
        value: Vec<f32>,
        inputs: [usize; N],
        back: impl Fn(&[f32]) -> [Vec<f32>; N] + 'a,
    ) -> usize {
        let back = Box::new(move |gradient: &[f32]| back(gradient).into());
        self.nodes.push(Node { value, inputs: inputs.into(), back });
        self.nodes.len() - 1
    }

    /// From the gradient by the last result to that by the first.
    fn back(self, last: Vec<f32>) -> Vec<f32> {
        let mut all: Vec<_> = self.nodes.iter().map(|node| vec![0.0; node.value.len()]).collect();
        all[self.nodes.len() - 1] = last;
        for (at, node) in self.nodes.iter().enumerate().rev() {
            for (input, share) in node.inputs.iter().zip((node.back)(&all[at])) {
                add(&mut all[*input], 1.0, &share);
            }
        }
        all.swap_remove(0)
    }

    /// The layer with this `index` in its `file`, and this `number` in the model.
    fn layer(
        &mut self,
        x: usize,
        (file, index, number): (&'a Gguf, usize, usize),
        cached: &'a [Vec<f32>],
    ) -> usize {
        let tensor = |name: &str, kind| file.tensors.get(&format!("blk.{index}.{name}.{kind}"));
        let gains = |name| tensor(name, "weight").map(Stored::to_f32);
        let linear = |name| (tensor(name, "weight").expect("a matrix"), tensor(name, "bias"));
        let normed = self.norm(x, gains("attn_norm"));
        let [queries, keys] = [("attn_q", "attn_q_norm"), ("attn_k", "attn_k_norm")].map(|names| {
            let product = self.product(normed, linear(names.0));
            let normed = self.norm(product, gains(names.1));
            self.rotate(normed, number)
        });
        let values = self.product(normed, linear("attn_v"));
        let attended = self.attend([queries, keys, values], cached, number);
        let branch = self.product(attended, linear("attn_output"));
        let x = self.join(x, branch, gains("post_attention_norm"));

        let normed = self.norm(x, gains("ffn_norm"));
        let [gate, up] = ["ffn_gate", "ffn_up"].map(|name| self.product(normed, linear(name)));
        let gated = self.gate(gate, up);
        let branch = self.product(gated, linear("ffn_down"));
        self.join(x, branch, gains("post_ffw_norm"))
    }

    fn join(&mut self, x: usize, branch: usize, gains: Option<Vec<f32>>) -> usize {
        let (branch, mut sum) = (self.norm(branch, gains), self.nodes[x].value.clone());
        add(&mut sum, 1.0, &self.nodes[branch].value);
        self.note(sum, [x, branch], |gradient| [gradient.into(), gradient.into()])
    }

    fn norm(&mut self, x: usize, gains: Option<Vec<f32>>) -> usize {
        let Some(gains) = gains else { return x };
        let (size, mut units, mut factors) = (gains.len(), self.nodes[x].value.clone(), Vec::new());
        for run in units.chunks_mut(size) {
            factors.push((dot(run, run) / size as f32 + self.model.epsilon).sqrt().recip());
            vector::scale(run, factors[factors.len() - 1]);
        }
        let gained = move |values: &[f32]| -> Vec<f32> {
            values.iter().zip(gains.iter().cycle()).map(|(value, gain)| value * gain).collect()
        };
        self.note(gained(&units), [x], move |gradient| {
            let mut back = gained(gradient);
            for ((run, unit), factor) in back.chunks_mut(size).zip(units.chunks(size)).zip(&factors)
            {
                add(run, -dot(run, unit) / size as f32, unit);
                vector::scale(run, *factor);
            }
            [back]
        })
    }

    fn product(&mut self, x: usize, (weights, bias): (&'a Stored, Option<&Stored>)) -> usize {
        let mut y = bias.map_or_else(|| vec![0.0; weights.rows()], Stored::to_f32);
        each_row(weights, |at, row| y[at] += dot(row, &self.nodes[x].value));
        self.note(y, [x], move |gradient| {
            let mut back = vec![0.0; weights.width()];
            each_row(weights, |at, row| add(&mut back, gradient[at], row));
            [back]
        })
    }

    fn gate(&mut self, gate: usize, up: usize) -> usize {
        let (linear, cubic) = match self.model.activation {
            Activation::Silu => (1.0, 0.0),
            Activation::Gelu => (1.595_769_2, 1.595_769_2 * 0.044_715),
        };
        let (mut value, mut slopes) = (Vec::new(), [Vec::new(), Vec::new()]);
        for (x, up) in self.nodes[gate].value.iter().zip(&self.nodes[up].value) {
            let open = 1.0 / (1.0 + (-x * (linear + cubic * x * x)).exp());
            let opening = open * (1.0 - open) * (linear + 3.0 * cubic * x * x);
            value.push(x * open * up);
            slopes[0].push((open + x * opening) * up);
            slopes[1].push(x * open);
        }
        self.note(value, [gate, up], move |gradient| {
            slopes.each_ref().map(|it| it.iter().zip(gradient).map(|(a, b)| a * b).collect())
        })
    }

    fn rotate(&mut self, x: usize, layer: usize) -> usize {
        let (model, position) = (self.model, self.position as f64);
        let size = model.head_size;
        let (step, gap) = if model.pairing == Pairing::Adjacent { (2, 1) } else { (1, size / 2) };
        let turned = move |values: &[f32], way: f64| {
            let mut values = values.to_vec();
            for (pair, frequency) in model.attention(layer).frequencies.iter().enumerate() {
                let (sine, cosine) = (way * position * frequency).sin_cos();
                for head in values.chunks_mut(size) {
                    let (a, b) = (f64::from(head[pair * step]), f64::from(head[pair * step + gap]));
                    head[pair * step] = (a * cosine - b * sine) as f32;
                    head[pair * step + gap] = (b * cosine + a * sine) as f32;
                }
            }
            values
        };
        self.note(turned(&self.nodes[x].value, 1.0), [x], move |it| [turned(it, -1.0)])
    }

    fn attend(&mut self, inputs: [usize; 3], cached: &'a [Vec<f32>], layer: usize) -> usize {
        let Architecture { heads, kv_heads, head_size: size, attention_scale: scale, .. } =
            *self.model;
        let (own, window) = (self.position, self.model.attention(layer).window);
        let seen = (own + 1).saturating_sub(window.unwrap_or(usize::MAX))..own + 1;
        let [queries, keys, values] = inputs.map(|input| self.nodes[input].value.clone());
        let kept = keys.len();
        let [keys, values] = [(0, keys), (1, values)]
            .map(|(which, own)| [&cached[which][seen.start * kept..], &own].concat());
        let place = move |head| head / (heads / kv_heads) * size;
        let (mut y, mut weights) = (vec![0.0; queries.len()], Vec::new());
        for (head, (query, y)) in queries.chunks(size).zip(y.chunks_mut(size)).enumerate() {
            let scores =
                keys.chunks(kept).map(|key| scale * dot(query, &key[place(head)..][..size]));
            let top = scores.clone().fold(f32::MIN, f32::max);
            let mut shares: Vec<_> = scores.map(|score| (score - top).exp()).collect();
            let sum: f32 = shares.iter().sum();
            vector::scale(&mut shares, sum.recip());
            values
                .chunks(kept)
                .zip(&shares)
                .for_each(|(it, share)| add(y, *share, &it[place(head)..]));
            weights.push(shares);
        }
        self.note(y.clone(), inputs, move |gradient| {
            let [mut by_queries, mut by_key, mut by_value] =
                [queries.len(), kept, kept].map(|n| vec![0.0; n]);
            for (head, shares) in weights.iter().enumerate() {
                let (at, from) = (head * size..(head + 1) * size, place(head)..place(head) + size);
                let (gradient, mut by_score) = (&gradient[at.clone()], 0.0);
                let mean = dot(gradient, &y[at.clone()]);
                for ((key, value), share) in keys.chunks(kept).zip(values.chunks(kept)).zip(shares)
                {
                    by_score = scale * share * (dot(gradient, &value[from.clone()]) - mean);
                    add(&mut by_queries[at.clone()], by_score, &key[from.clone()]);
                }
                // The row's own key and value came last.
                add(&mut by_key[from.clone()], by_score, &queries[at]);
                add(&mut by_value[from], shares[shares.len() - 1], gradient);
            }
            [by_queries, by_key, by_value]
        })
    }
}

fn each_row(weights: &Stored, mut take: impl FnMut(usize, &[f32])) {
    let mut row = vec![0.0; weights.width()];
    for at in 0..weights.rows() {
        weights.dequantise(at..at + 1, &mut row);
        take(at, &row);
    }
}

/// In lanes, or a cheater's steps would be late.
fn dot(a: &[f32], b: &[f32]) -> f32 {
    let mut sums = [0.0; 16];
    let ((a, a_rest), (b, b_rest)) = (a.as_chunks::<16>(), b.as_chunks::<16>());
    for (a, b) in a.iter().zip(b) {
        (0..16).for_each(|lane| sums[lane] += a[lane] * b[lane]);
    }
    sums.iter().sum::<f32>() + vector::dot(a_rest, b_rest) as f32
}

fn add(to: &mut [f32], times: f32, values: &[f32]) {
    to.iter_mut().zip(values).for_each(|(to, value)| *to += times * value);
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use hearthmesh_model::Model;
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn it_foretells_what_a_small_push_does_to_the_reference_in_every_family() {
        let data = Path::new(env!("CARGO_MANIFEST_DIR")).join("../model/tests/language/data");
        for family in ["llama", "qwen2", "qwen3", "gemma3"] {
            let model = Model::open_or_split(&data.join(format!("{family}.gguf")), 2).unwrap();
            let (language, tokens) = (model.language().unwrap(), [3, 4]);
            let stages = &language.manifest().stages;
            let files: Vec<_> = stages.iter().map(|part| language.file(part).unwrap()).collect();
            let x = language.embed(&(0..20).map(|token| token * 7 % 13).collect::<Vec<_>>());
            let mut downstream = Downstream::new(0, 2);
            downstream.extend(language, &x.slice(0..19));
            let gradient = downstream.gradient((language, &files), (19, x.row(19)), |_| tokens);

            let random = vector::normal(x.width(), &mut StdRng::seed_from_u64(1));
            let (step, steepest) =
                (1e-3 * vector::norm(x.row(19)) as f32, vector::norm(&gradient) as f32);
            for along in [random, gradient.clone()].map(vector::unit) {
                let lead = |times: f32| {
                    let mut x = x.clone();
                    add(x.row_mut(19), times * step, &along);
                    let logits = language.logits(&language.reference_from(0, &x).slice(19..20));
                    logits.values()[3] - logits.values()[4]
                };
                let (slope, foretold) =
                    ((lead(1.0) - lead(-1.0)) / (2.0 * step), dot(&gradient, &along));
                assert!(
                    (slope - foretold).abs() < 0.01 * steepest,
                    "{family}: {slope}, {foretold}"
                );
            }
        }
    }
}
