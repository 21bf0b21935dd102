//! The forward pass of consecutive layers, in `f32` on dequantised weights.
//!
//! Invariants:
//! - Row `r` of the output depends only on rows `0..=r` of the session.
//! - Its bits depend on nothing else: not on the processor, on how the session is cut into steps,
//!   or on the other sessions of a batch.
//! - With [`Exact`](super::Exact), a finite input has a finite output: every branch begins with a norm.
//! - Beside the cache, memory grows with the session's length and not with its square.

use std::ops::Range;

use super::{
    cache::{Cache, Cached},
    family::{Architecture, Attention, Pairing},
    gguf::{Gguf, Quantisation, Stored},
    machine::{Machine, Op, share},
    operators::{canonise, combine, mean_squares, project, quantise},
};
use crate::{Matrix, ModelError};

/// Rows of a session that go through the layers together, and that attend together.
const CHUNK_ROWS: usize = 240;
const QUERY_ROWS: usize = 24;

/// Consecutive layers of a model.
#[derive(Clone)]
pub struct Layers {
    architecture: Architecture,
    layers: Vec<Layer>,
}

#[derive(Clone)]
struct Layer {
    heads: Option<Heads>,
    feed_forward_norm: Vec<f32>,
    gate: Linear,
    up: Linear,
    down: Linear,
    after_feed_forward_norm: Option<Vec<f32>>,
}

#[derive(Clone)]
struct Heads {
    attention_norm: Vec<f32>,
    query: Linear,
    key: Linear,
    value: Linear,
    query_norm: Option<Vec<f32>>,
    key_norm: Option<Vec<f32>>,
    output: Linear,
    after_attention_norm: Option<Vec<f32>>,
}

#[derive(Clone)]
struct Linear {
    stored: Stored,
    /// How the file stores it, which decides how some kernels round its operand.
    quantisation: Quantisation,
    bias: Option<Vec<f32>>,
}

impl Layers {
    /// All the layers in a stage's file. Checks their shapes, and reads no matrix yet.
    pub fn new(file: &Gguf) -> Result<Self, ModelError> {
        Self::with(Architecture::of(file)?, file)
    }

    pub(super) fn with(architecture: Architecture, file: &Gguf) -> Result<Self, ModelError> {
        let layers = (0..architecture.layers.len()).map(|at| Layer::new(file, &architecture, at));
        Ok(Self { layers: layers.collect::<Result<_, _>>()?, architecture })
    }

    /// What they compute.
    pub fn architecture(&self) -> &Architecture {
        &self.architecture
    }

    /// How many weights their matrices have.
    pub fn weights(&self) -> usize {
        let Architecture { width, hidden, heads, kv_heads, head_size, .. } = self.architecture;
        self.layers.len() * width * (3 * hidden + 2 * (heads + kv_heads) * head_size)
    }

    /// The same layers with their matrices rounded to `bits` bits, symmetrically, in blocks of 32.
    pub fn with_weight_bits(&self, bits: u32) -> Self {
        let mut cheaper = self.clone();
        for Layer { heads, gate, up, down, .. } in &mut cheaper.layers {
            let heads = heads.iter_mut();
            let heads =
                heads.flat_map(|it| [&mut it.query, &mut it.key, &mut it.value, &mut it.output]);
            for linear in heads.chain([gate, up, down]) {
                let mut values = linear.stored.to_f32();
                quantise(&mut values, 32, ((1 << (bits.clamp(2, 22) - 1)) - 1) as f32, |step| step);
                linear.stored = Stored::quantise(&values, linear.stored.width(), Quantisation::F32);
            }
        }
        cheaper
    }

    /// The output for the rows `x`, which follow those in `cache` and join them.
    pub fn forward(&self, x: &Matrix, cache: &mut Cache, machine: &mut dyn Machine) -> Matrix {
        let mut y = x.clone();
        assert_eq!(x.width(), self.architecture.width, "the input must be as wide as the model");
        for rows in y.values_mut().chunks_mut(CHUNK_ROWS * x.width()) {
            let sessions = vec![(rows.len() / x.width(), &mut *cache)];
            self.forward_together(rows, sessions, machine);
        }
        y
    }

    /// Turns `x` into its output, in one pass. It holds so many rows of each of `sessions`, in turn.
    pub fn forward_together(
        &self,
        x: &mut [f32],
        sessions: Vec<(usize, &mut Cache)>,
        machine: &mut dyn Machine,
    ) {
        let model = &self.architecture;
        let (positions, mut caches): (Vec<_>, Vec<_>) =
            sessions.into_iter().map(|(rows, cache)| cache.admit(rows, self.layers.len())).unzip();
        assert_eq!(x.len(), positions.iter().map(Range::len).sum::<usize>() * model.width);
        machine.alter(Op::Input, x);
        let mut pass = Pass { model, machine, positions, turns: None };
        for (index, layer) in self.layers.iter().enumerate() {
            if pass.machine.runs(index) {
                if let Some(heads) = &layer.heads {
                    let cached = caches.iter_mut().map(|layers| &mut layers[index]).collect();
                    pass.attention(heads, model.attention(model.layers.start + index), x, cached);
                }
                pass.feed_forward(layer, x);
            }
        }
        canonise(x);
    }
}

impl Layer {
    fn new(file: &Gguf, model: &Architecture, index: usize) -> Result<Self, ModelError> {
        let (prefix, used) = (format!("blk.{index}."), std::cell::RefCell::new(Vec::new()));
        let tensor = |name: String, rows, width| {
            used.borrow_mut().push(format!("{prefix}{name}"));
            file.tensor(&format!("{prefix}{name}"), rows, width)
        };
        let norm = |name, size| tensor(format!("{name}.weight"), 1, size).map(|it| it.to_f32());
        let further = |name, size| model.further_norms.contains(&name).then(|| norm(name, size));
        let linear = |name, rows, width| {
            let has_bias = file.tensors.contains_key(&format!("{prefix}{name}.bias"));
            let bias = has_bias.then(|| tensor(format!("{name}.bias"), 1, rows)).transpose()?;
            let stored = tensor(format!("{name}.weight"), rows, width)?;
            let (quantisation, bias) = (stored.quantisation(), bias.map(|bias| bias.to_f32()));
            Ok::<_, ModelError>(Linear { stored, quantisation, bias })
        };
        let Architecture { width, hidden, head_size, .. } = *model;
        let (queries, keys) = (model.heads * head_size, model.kv_heads * head_size);
        let heads = || {
            Ok::<_, ModelError>(Heads {
                attention_norm: norm("attn_norm", width)?,
                query: linear("attn_q", queries, width)?,
                key: linear("attn_k", keys, width)?,
                value: linear("attn_v", keys, width)?,
                query_norm: further("attn_q_norm", head_size).transpose()?,
                key_norm: further("attn_k_norm", head_size).transpose()?,
                output: linear("attn_output", width, queries)?,
                after_attention_norm: further("post_attention_norm", width).transpose()?,
            })
        };
        let layer = Self {
            heads: model.attends().then(heads).transpose()?,
            feed_forward_norm: norm("ffn_norm", width)?,
            gate: linear("ffn_gate", hidden, width)?,
            up: linear("ffn_up", hidden, width)?,
            down: linear("ffn_down", width, hidden)?,
            after_feed_forward_norm: further("post_ffw_norm", width).transpose()?,
        };
        let unused = |name: &&String| name.starts_with(&prefix) && !used.borrow().contains(name);
        match file.tensors.keys().find(unused) {
            Some(name) => Err(ModelError::Unsupported(format!("its layers have a `{name}`"))),
            None => Ok(layer),
        }
    }
}

/// One chunk of rows on its way through the layers.
struct Pass<'a> {
    model: &'a Architecture,
    machine: &'a mut dyn Machine,
    /// For each session, those of its rows.
    positions: Vec<Range<usize>>,
    /// The sines and cosines of the latest layer, which the next is likely to share.
    turns: Option<(&'a Attention, Vec<f32>)>,
}

impl<'a> Pass<'a> {
    fn attention(
        &mut self,
        layer: &Heads,
        how: &'a Attention,
        x: &mut [f32],
        cached: Vec<&mut Cached>,
    ) {
        let normed = self.norm(x.to_vec(), Some(&layer.attention_norm));
        let [queries, keys, mut values] =
            [&layer.query, &layer.key, &layer.value].map(|it| self.product(normed.clone(), it));
        let mut queries = self.norm(queries, layer.query_norm.as_deref());
        let mut keys = self.norm(keys, layer.key_norm.as_deref());
        self.rotate(&mut queries, how);
        self.rotate(&mut keys, how);
        self.machine.alter(Op::Queries, &mut queries);
        self.machine.alter(Op::Cached, &mut keys);
        self.machine.alter(Op::Cached, &mut values);
        let attended = self.attend([queries, keys, values], cached, how);
        let branch = self.product(attended, &layer.output);
        self.join(x, branch, layer.after_attention_norm.as_deref());
    }

    fn feed_forward(&mut self, layer: &Layer, x: &mut [f32]) {
        let normed = self.norm(x.to_vec(), Some(&layer.feed_forward_norm));
        let mut gate = self.product(normed.clone(), &layer.gate);
        self.machine.activate(&mut gate, self.model.activation);
        self.machine.alter(Op::Elementwise, &mut gate);
        combine(&mut gate, &self.product(normed, &layer.up), |gate, up| gate * up);
        self.machine.alter(Op::Elementwise, &mut gate);
        let branch = self.product(gate, &layer.down);
        self.join(x, branch, layer.after_feed_forward_norm.as_deref());
    }

    fn join(&mut self, x: &mut [f32], branch: Vec<f32>, norm: Option<&[f32]>) {
        combine(x, &self.norm(branch, norm), |x, branch| x + branch);
        self.machine.alter(Op::Elementwise, x);
    }

    /// Normalises each run of as many values as there are `gains`, if there are any.
    fn norm(&mut self, mut x: Vec<f32>, gains: Option<&[f32]>) -> Vec<f32> {
        let Some(gains) = gains else { return x };
        let means = mean_squares(&x, gains.len());
        for (row, mean) in x.chunks_mut(gains.len()).zip(means) {
            let factor = self.machine.normaliser(mean + f64::from(self.model.epsilon), gains.len());
            row.iter_mut().for_each(|value| *value *= factor);
        }
        self.machine.alter(Op::Normalised, &mut x);
        combine(&mut x, self.machine.gains(gains).unwrap_or(gains), |value, gain| value * gain);
        self.machine.alter(Op::Elementwise, &mut x);
        x
    }

    fn product(&mut self, mut x: Vec<f32>, linear: &Linear) -> Vec<f32> {
        self.machine.alter(Op::Operand(linear.quantisation), &mut x);
        let mut y = project(&x, &linear.stored, self.machine);
        self.machine.alter_product(&linear.stored, &mut y);
        if let Some(bias) = &linear.bias {
            combine(&mut y, self.machine.weights(bias).unwrap_or(bias), |value, bias| value + bias);
        }
        self.machine.alter(Op::Product, &mut y);
        y
    }

    fn rotate(&mut self, x: &mut [f32], how: &'a Attention) {
        if !self.turns.as_ref().is_some_and(|(latest, _)| std::ptr::eq(*latest, how)) {
            let mut turns = Vec::new();
            for position in self.positions.iter().cloned().flatten() {
                for angle in self.machine.angles(position, how) {
                    let (sine, cosine) = libm::sincos(angle);
                    turns.extend([sine as f32, cosine as f32]);
                }
            }
            self.machine.alter(Op::Elementwise, &mut turns);
            self.turns = Some((how, turns));
        }
        let (size, turns) = (self.model.head_size, &self.turns.as_ref().expect("just made").1);
        let (step, gap) =
            if self.model.pairing == Pairing::Adjacent { (2, 1) } else { (1, size / 2) };
        for (row, turns) in x.chunks_mut(x.len() / (turns.len() / size)).zip(turns.chunks(size)) {
            for head in row.chunks_mut(size) {
                for (pair, [sine, cosine]) in turns.as_chunks().0.iter().enumerate() {
                    let (a, b) = (head[pair * step], head[pair * step + gap]);
                    head[pair * step] = a * cosine - b * sine;
                    head[pair * step + gap] = b * cosine + a * sine;
                }
            }
        }
        self.machine.alter(Op::Elementwise, x);
    }

    /// Each session's keys and values join its cache, and its queries attend to that.
    fn attend(
        &mut self,
        [mut queries, keys, values]: [Vec<f32>; 3],
        cached: Vec<&mut Cached>,
        how: &Attention,
    ) -> Vec<f32> {
        let model = self.model;
        let [asking, kept] = [model.heads, model.kv_heads].map(|heads| heads * model.head_size);
        let (mut first, mut rest, mut jobs) = (0, &mut queries[..], Vec::new());
        for (positions, cached) in self.positions.iter().zip(cached) {
            let own = first * kept..(first + positions.len()) * kept;
            cached.append(model, positions.start, &keys[own.clone()], &values[own]);
            let own = rest.split_off_mut(..positions.len() * asking).expect("a query for each row");
            let blocks =
                positions.clone().step_by(QUERY_ROWS).zip(own.chunks_mut(QUERY_ROWS * asking));
            jobs.extend(blocks.zip(std::iter::repeat(&*cached)));
            first += positions.len();
        }
        share(self.machine, jobs, |((start, queries), cached), machine| {
            cached.attend(model, how, start, queries, machine);
        });
        self.machine.alter(Op::Product, &mut queries);
        queries
    }
}
