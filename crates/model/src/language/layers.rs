//! The forward pass of consecutive layers, in `f32` on dequantised weights.
//!
//! Invariants:
//! - Row `r` of the output depends only on rows `0..=r` of the session.
//! - With [`Exact`](super::Exact), a finite input has a finite output: every branch begins with a norm.
//! - Beside the cache, memory grows with the session's length and not with its square.

use std::{ops::Range, sync::OnceLock};

use super::{
    family::{Architecture, Attention, Pairing},
    gguf::{Gguf, Stored},
    machine::{Machine, Op},
    operators::{View, activate, combine, mean_squares, multiply, quantise, softmax},
};
use crate::{Matrix, ModelError};

/// Rows that go through the layers together, and queries that attend together.
const CHUNK_ROWS: usize = 512;
const QUERY_ROWS: usize = 64;
/// Weights that are dequantised or altered at a time.
const TILE_VALUES: usize = 1 << 18;
/// Layers with more weights than this (512 MiB as `f32`) dequantise them anew for each product.
const KEPT_VALUES_MAX: usize = 1 << 27;

/// Consecutive layers of a model.
#[derive(Clone)]
pub struct Layers {
    architecture: Architecture,
    layers: Vec<Layer>,
}

/// The keys and values of a session's rows so far. The default is that of a new session.
#[derive(Clone, Default)]
pub struct Cache {
    rows: usize,
    layers: Vec<[Vec<f32>; 2]>,
}

#[derive(Clone)]
struct Layer {
    attention_norm: Vec<f32>,
    query: Linear,
    key: Linear,
    value: Linear,
    query_norm: Option<Vec<f32>>,
    key_norm: Option<Vec<f32>>,
    output: Linear,
    after_attention_norm: Option<Vec<f32>>,
    feed_forward_norm: Vec<f32>,
    gate: Linear,
    up: Linear,
    down: Linear,
    after_feed_forward_norm: Option<Vec<f32>>,
}

#[derive(Clone)]
struct Linear {
    stored: Stored,
    kept: Option<OnceLock<Vec<f32>>>,
    bias: Option<Vec<f32>>,
}

impl Cache {
    /// The rows that it holds, which is the position of the next.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Forgets all but the first `rows` rows.
    pub fn truncate(&mut self, rows: usize) {
        if rows < self.rows {
            let cut = |all: &mut Vec<f32>| all.truncate(all.len() / self.rows * rows);
            self.layers.iter_mut().flatten().for_each(cut);
            self.rows = rows;
        }
    }
}

impl Layers {
    /// All the layers in a stage's file. Checks their shapes, and reads no matrix yet.
    pub fn new(file: &Gguf) -> Result<Self, ModelError> {
        let architecture = Architecture::of(file)?;
        let values: usize = file.tensors.values().map(|it| it.rows() * it.width()).sum();
        let layers = (0..architecture.layers.len())
            .map(|index| Layer::new(file, &architecture, index, values <= KEPT_VALUES_MAX));
        Ok(Self { layers: layers.collect::<Result<_, _>>()?, architecture })
    }

    /// What they compute.
    pub fn architecture(&self) -> &Architecture {
        &self.architecture
    }

    /// The same layers with their matrices rounded to `bits` bits, symmetrically, in blocks of 32.
    pub fn with_weight_bits(&self, bits: u32) -> Self {
        let mut cheaper = self.clone();
        for Layer { query, key, value, output, gate, up, down, .. } in &mut cheaper.layers {
            for linear in [query, key, value, output, gate, up, down] {
                let mut values = linear.stored.to_f32();
                quantise(&mut values, 32, ((1 << (bits.clamp(2, 22) - 1)) - 1) as f32, |step| step);
                linear.kept = Some(values.into());
            }
        }
        cheaper
    }

    /// The output for the rows `x`, which follow those in `cache` and join them.
    pub fn forward(&self, x: &Matrix, cache: &mut Cache, machine: &mut dyn Machine) -> Matrix {
        let model = &self.architecture;
        assert_eq!(x.width(), model.width, "the input must be as wide as the model");
        cache.layers.resize_with(self.layers.len(), Default::default);
        let mut y = x.clone();
        for rows in y.values_mut().chunks_mut(CHUNK_ROWS * model.width) {
            let positions = cache.rows..cache.rows + rows.len() / model.width;
            cache.rows = positions.end;
            machine.alter(Op::Input, rows);
            let mut pass = Pass { model, machine, positions, turns: None };
            for (index, (layer, cached)) in self.layers.iter().zip(&mut cache.layers).enumerate() {
                if pass.machine.runs(index) {
                    pass.layer(layer, model.attention(model.layers.start + index), rows, cached);
                }
            }
        }
        y
    }
}

impl Layer {
    fn new(
        file: &Gguf,
        model: &Architecture,
        index: usize,
        keep: bool,
    ) -> Result<Self, ModelError> {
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
            let (kept, bias) = (keep.then(OnceLock::new), bias.map(|bias| bias.to_f32()));
            Ok::<_, ModelError>(Linear { stored, kept, bias })
        };
        let Architecture { width, hidden, head_size, .. } = *model;
        let (queries, keys) = (model.heads * head_size, model.kv_heads * head_size);
        let layer = Self {
            attention_norm: norm("attn_norm", width)?,
            query: linear("attn_q", queries, width)?,
            key: linear("attn_k", keys, width)?,
            value: linear("attn_v", keys, width)?,
            query_norm: further("attn_q_norm", head_size).transpose()?,
            key_norm: further("attn_k_norm", head_size).transpose()?,
            output: linear("attn_output", width, queries)?,
            after_attention_norm: further("post_attention_norm", width).transpose()?,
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
    positions: Range<usize>,
    /// The sines and cosines of the latest layer, which the next is likely to share.
    turns: Option<(&'a Attention, Vec<f32>)>,
}

impl<'a> Pass<'a> {
    fn layer(
        &mut self,
        layer: &Layer,
        how: &'a Attention,
        x: &mut [f32],
        cached: &mut [Vec<f32>; 2],
    ) {
        let normed = self.norm(x.to_vec(), Some(&layer.attention_norm));
        let [queries, keys, mut values] =
            [&layer.query, &layer.key, &layer.value].map(|it| self.product(normed.clone(), it));
        let mut queries = self.norm(queries, layer.query_norm.as_deref());
        let mut keys = self.norm(keys, layer.key_norm.as_deref());
        self.rotate(&mut queries, how);
        self.rotate(&mut keys, how);
        self.machine.alter(Op::Queries, &mut queries);
        for (new, all) in [&mut keys, &mut values].into_iter().zip(cached.iter_mut()) {
            self.machine.alter(Op::Cached, new);
            all.extend_from_slice(new);
        }
        let attended = self.attend(&queries, cached, how.window.unwrap_or(usize::MAX));
        let branch = self.product(attended, &layer.output);
        self.join(x, branch, layer.after_attention_norm.as_deref());

        let normed = self.norm(x.to_vec(), Some(&layer.feed_forward_norm));
        let mut gate = self.product(normed.clone(), &layer.gate);
        activate(&mut gate, self.model.activation);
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
        combine(&mut x, self.machine.weights(gains).unwrap_or(gains), |value, gain| value * gain);
        self.machine.alter(Op::Elementwise, &mut x);
        x
    }

    fn product(&mut self, mut x: Vec<f32>, Linear { stored, kept, bias }: &Linear) -> Vec<f32> {
        self.machine.alter(Op::Operand(stored.quantisation()), &mut x);
        let (outputs, inputs) = (stored.rows(), stored.width());
        let (mut y, mut scratch) = (vec![0.0; self.positions.len() * outputs], Vec::new());
        let tile_rows = (TILE_VALUES / inputs).next_multiple_of(64).max(64);
        for first in (0..outputs).step_by(tile_rows) {
            let rows = first..outputs.min(first + tile_rows);
            let tile = if let Some(kept) = kept {
                &kept.get_or_init(|| stored.to_f32())[rows.start * inputs..rows.end * inputs]
            } else {
                scratch.resize(rows.len() * inputs, 0.0);
                stored.dequantise(rows, &mut scratch);
                &scratch
            };
            let tile = View::rows_of(self.machine.weights(tile).unwrap_or(tile), inputs);
            multiply(&mut y[first..], outputs, 1.0, View::rows_of(&x, inputs), tile.transposed());
        }
        if let Some(bias) = bias {
            combine(&mut y, self.machine.weights(bias).unwrap_or(bias), |value, bias| value + bias);
        }
        self.machine.alter(Op::Product, &mut y);
        y
    }

    fn rotate(&mut self, x: &mut [f32], how: &'a Attention) {
        if !self.turns.as_ref().is_some_and(|(latest, _)| std::ptr::eq(*latest, how)) {
            let mut turns = Vec::new();
            for position in self.positions.clone() {
                for angle in self.machine.angles(position, how) {
                    let (sine, cosine) = angle.sin_cos();
                    turns.extend([sine as f32, cosine as f32]);
                }
            }
            self.machine.alter(Op::Elementwise, &mut turns);
            self.turns = Some((how, turns));
        }
        let (size, turns) = (self.model.head_size, &self.turns.as_ref().expect("just made").1);
        let (step, gap) =
            if self.model.pairing == Pairing::Adjacent { (2, 1) } else { (1, size / 2) };
        for (row, turns) in x.chunks_mut(x.len() / self.positions.len()).zip(turns.chunks(size)) {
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

    fn attend(
        &mut self,
        queries: &[f32],
        [keys, values]: &[Vec<f32>; 2],
        window: usize,
    ) -> Vec<f32> {
        let Architecture { heads, kv_heads, head_size: size, attention_scale, .. } = *self.model;
        let earliest = |position: usize| (position + 1).saturating_sub(window);
        let (mut y, mut scores) = (vec![0.0; queries.len()], Vec::new());
        for start in self.positions.clone().step_by(QUERY_ROWS) {
            let block = start..self.positions.end.min(start + QUERY_ROWS);
            let seen = earliest(start)..block.end;
            scores.resize(block.len() * seen.len(), 0.0);
            for head in 0..heads {
                let at = ((start - self.positions.start) * heads + head) * size;
                let cached_at = (seen.start * kv_heads + head / (heads / kv_heads)) * size;
                let [keys, values] = [keys, values]
                    .map(|all| View::new(&all[cached_at..], seen.len(), size, kv_heads * size));
                let queries = View::new(&queries[at..], block.len(), size, heads * size);
                multiply(&mut scores, seen.len(), attention_scale, queries, keys.transposed());
                for (position, row) in block.clone().zip(scores.chunks_mut(seen.len())) {
                    let first = earliest(position);
                    let (before, row) = row.split_at_mut(first - seen.start);
                    let (row, after) = row.split_at_mut(position + 1 - first);
                    before.fill(0.0);
                    after.fill(0.0);
                    self.machine.alter(Op::Scores { position, first }, row);
                    softmax(row);
                    self.machine.alter(Op::Attention, row);
                }
                multiply(
                    &mut y[at..],
                    heads * size,
                    1.0,
                    View::rows_of(&scores, seen.len()),
                    values,
                );
            }
        }
        self.machine.alter(Op::Product, &mut y);
        y
    }
}
