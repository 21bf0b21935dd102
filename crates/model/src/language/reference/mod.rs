//! The reference: the interpreter of layers that computes in `f32`, on dequantised weights.
//!
//! Invariants:
//! - Row `r` of the output depends only on rows `0..=r` of the session.
//! - A row that a rewind has dropped changes no later row.
//! - Its bits depend on nothing else: not on the processor, on how the session is cut into steps,
//!   or on the other sessions of a batch.
//! - With [`Exact`], a finite input has a finite output: every branch begins with a norm.
//! - Beside the cache, memory grows with the session's length and not with its square.

mod cache;
mod machine;
mod operators;
mod product;
mod recurrence;
mod routing;

use std::{iter::once, ops::Range};

pub use self::{
    cache::Cache,
    machine::{Exact, Machine, Op, Threads},
    operators::{activate, softmax},
};
use self::{
    cache::Cached,
    machine::share,
    operators::{CLAMP, sigmoid},
};
pub(super) use self::{
    operators::{canonise, cap, combine, mean_squares},
    product::project,
    routing::ranked,
};
use super::{
    family::{Activation, Architecture, Attention, Pairing},
    gguf::{Gguf, Stored},
    layer::{Chain, HEAD_GATE, Operator, RATES, ROUTER, SINKS, TAPS},
    weights::LayerWeights,
};
use crate::{Matrix, ModelError};

/// Rows of a session that go through the layers together, and that attend together.
const CHUNK_ROWS: usize = 240;
const QUERY_ROWS: usize = 24;

/// The positions of a session's rows in one pass. Each rewind begins another run, and a session
/// that has several is alone in its pass.
type Runs = Vec<Range<usize>>;

/// Consecutive layers of a model.
#[derive(Clone)]
pub struct Layers {
    architecture: Architecture,
    /// Each layer's weights.
    pub layers: Vec<LayerWeights>,
}

impl Layers {
    /// All the layers in a stage's file. Checks their shapes, and reads no matrix yet.
    pub fn new(file: &Gguf) -> Result<Self, ModelError> {
        Self::with(Architecture::of(file)?, file)
    }

    pub(crate) fn with(architecture: Architecture, file: &Gguf) -> Result<Self, ModelError> {
        architecture.assert_intact();
        let layers =
            (0..architecture.layers.len()).map(|at| LayerWeights::new(file, &architecture, at));
        Ok(Self { layers: layers.collect::<Result<_, _>>()?, architecture })
    }

    /// What they compute.
    pub fn architecture(&self) -> &Architecture {
        &self.architecture
    }

    /// How many weights their matrices have.
    pub fn weights(&self) -> usize {
        self.layers.iter().map(LayerWeights::count).sum()
    }

    /// What `chain`, which neither rotates nor attends, makes of the rows `x` with these `weights`.
    pub(super) fn run_part(&self, weights: &LayerWeights, chain: Chain, x: Vec<f32>) -> Vec<f32> {
        let (model, machine, turns) = (&self.architecture, &mut Exact, &mut None);
        let how = model.attention(0);
        Pass { model, weights, how, machine, positions: &[], cached: Vec::new(), turns }
            .chain(chain, x)
    }

    /// The exact output for a whole session.
    pub fn reference(&self, x: &Matrix) -> Matrix {
        self.forward(x, &mut Cache::default(), &mut Exact)
    }

    /// The output for the rows `x`, which follow those in `cache` and join them.
    pub fn forward(&self, x: &Matrix, cache: &mut Cache, machine: &mut dyn Machine) -> Matrix {
        let mut y = x.clone();
        assert_eq!(x.width(), self.architecture.width, "the input must be as wide as the model");
        let (chunks, before) = (y.values_mut().chunks_mut(CHUNK_ROWS * x.width()), cache.rows());
        for (rows, first) in chunks.zip((before..).step_by(CHUNK_ROWS)) {
            let runs = x.rewinds.runs(first..first + rows.len() / x.width());
            self.pass(rows, vec![(runs, &mut *cache)], machine);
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
        let each = sessions
            .into_iter()
            .map(|(rows, cache)| (once(cache.rows()..cache.rows() + rows).collect(), cache));
        self.pass(x, each.collect(), machine);
    }

    fn pass(&self, x: &mut [f32], sessions: Vec<(Runs, &mut Cache)>, machine: &mut dyn Machine) {
        let model = &self.architecture;
        let (positions, caches): (Vec<_>, Vec<_>) = sessions.into_iter().unzip();
        let ends = positions.iter().map(|runs| runs.last().expect("a session has rows").end);
        let mut caches: Vec<_> = caches
            .into_iter()
            .zip(ends)
            .map(|(it, end)| it.admit(end, self.layers.len()))
            .collect();
        assert_eq!(
            x.len(),
            positions.iter().flatten().map(Range::len).sum::<usize>() * model.width
        );
        machine.alter(Op::Input, x);
        let (mut rows, mut turns) = (x.to_vec(), None);
        for (index, weights) in self.layers.iter().enumerate() {
            if machine.runs(index) {
                let number = model.layers.start + index;
                let (model, how) = (model.at(number), model.attention(number));
                let cached = caches.iter_mut().map(|layers| &mut layers[index]).collect();
                let (positions, turns) = (&positions[..], &mut turns);
                let mut pass = Pass { model, weights, how, machine, positions, cached, turns };
                rows = pass.chain(model.layer, rows);
            }
        }
        model.assert_intact();
        x.copy_from_slice(&rows);
        canonise(x);
    }
}

/// One chunk of rows on its way through one layer.
struct Pass<'a, 'p> {
    model: &'a Architecture,
    weights: &'a LayerWeights,
    how: &'a Attention,
    machine: &'p mut dyn Machine,
    /// For each session: those of its rows, and its keys and values in this layer.
    positions: &'p [Runs],
    cached: Vec<&'p mut Cached>,
    /// The sines and cosines of the latest rotation, which the next is likely to share.
    turns: &'p mut Option<(&'a Attention, Vec<f32>)>,
}

impl Pass<'_, '_> {
    fn chain(&mut self, chain: Chain, x: Vec<f32>) -> Vec<f32> {
        chain.iter().fold(x, |x, operator| self.apply(*operator, x))
    }

    fn apply(&mut self, operator: Operator, x: Vec<f32>) -> Vec<f32> {
        let (result, mut y) = match operator {
            Operator::Norm(name) | Operator::HeadNorm(name) => {
                (Op::Elementwise, self.norm(name, x))
            }
            Operator::Product(name) => (Op::Product, self.product(name, x)),
            Operator::Rotate => (Op::Elementwise, self.rotate(x)),
            Operator::Attend(chains) => {
                let parts = chains.map(|chain| self.chain(chain, x.clone()));
                (Op::Product, self.attend(parts))
            }
            Operator::Recur(chains) => {
                let parts = chains.map(|chain| self.chain(chain, x.clone()));
                (Op::Product, self.recur(parts))
            }
            Operator::Damp(chain) => {
                let mut results = self.chain(chain, x.clone());
                let mut gates = self.apply(Operator::Product(HEAD_GATE), x);
                match self.model.taps {
                    Some(_) => self.machine.activate(&mut gates, Activation::Silu),
                    None => gates.iter_mut().for_each(|gate| *gate = sigmoid(*gate)),
                }
                combine(&mut results, &gates, |result, gate| result * gate);
                (Op::Elementwise, results)
            }
            Operator::Scale(name) => {
                let scale = self.weights.vectors[name].to_f32()[0];
                (Op::Elementwise, x.into_iter().map(|value| value * scale).collect())
            }
            Operator::Gate([gate, up]) => {
                let mut gate = self.chain(gate, x.clone());
                self.machine.activate(&mut gate, self.model.activation);
                self.machine.alter(Op::Elementwise, &mut gate);
                let mut up = self.chain(up, x);
                if self.model.activation == Activation::Clamped {
                    up.iter_mut().for_each(|it| *it = it.clamp(-CLAMP, CLAMP) + 1.0);
                }
                combine(&mut gate, &up, |gate, up| gate * up);
                (Op::Elementwise, gate)
            }
            Operator::Experts(chain) => (Op::Elementwise, self.mix_experts(chain, x)),
            Operator::Sum(chains) => {
                let [mut sum, other] = chains.map(|chain| self.chain(chain, x.clone()));
                combine(&mut sum, &other, |first, second| first + second);
                (Op::Elementwise, sum)
            }
            Operator::Residual(branch) => {
                let mut sum = self.chain(branch, x.clone());
                combine(&mut sum, &x, |branch, x| x + branch);
                (Op::Elementwise, sum)
            }
        };
        self.machine.alter(result, &mut y);
        y
    }

    /// Each expert takes all of its rows at once. A row's results are added in the order of the experts' numbers.
    fn mix_experts(&mut self, chain: Chain, x: Vec<f32>) -> Vec<f32> {
        let (layer, width) = (self.weights, self.model.width);
        let logits = self.product(ROUTER, x.clone());
        let visits = routing::visits(&logits, self.model.experts.expect("it has experts"));
        let mut sums = vec![0.0; x.len()];
        for (expert, visits) in layer.experts.iter().zip(visits).filter(|it| !it.1.is_empty()) {
            let rows = visits.iter().flat_map(|(row, _)| &x[row * width..][..width]);
            self.weights = expert;
            let results = self.chain(chain, rows.copied().collect());
            for ((row, weight), result) in visits.into_iter().zip(results.chunks(width)) {
                combine(&mut sums[row * width..][..width], result, |sum, it| sum + it * weight);
            }
        }
        self.weights = layer;
        sums
    }

    /// Normalises each run of as many values as there are gains.
    fn norm(&mut self, name: &str, mut x: Vec<f32>) -> Vec<f32> {
        let gains = &self.weights.vectors[name].to_f32();
        let means = mean_squares(&x, gains.len());
        for (row, mean) in x.chunks_mut(gains.len()).zip(means) {
            let factor = self.machine.normaliser(mean + f64::from(self.model.epsilon), gains.len());
            row.iter_mut().for_each(|value| *value *= factor);
        }
        self.machine.alter(Op::Normalised, &mut x);
        combine(&mut x, self.machine.gains(gains).unwrap_or(gains), |value, gain| value * gain);
        x
    }

    fn product(&mut self, name: &'static str, mut x: Vec<f32>) -> Vec<f32> {
        let (matrix, quantisation) = &self.weights.matrices[name];
        self.machine.alter(Op::Operand(*quantisation, name), &mut x);
        let mut y = project(&x, matrix, self.machine);
        self.machine.alter_product(matrix, &mut y);
        if let Some(bias) = &self.weights.vectors.get(name).map(Stored::to_f32) {
            combine(&mut y, self.machine.weights(bias).unwrap_or(bias), |value, bias| value + bias);
        }
        y
    }

    fn rotate(&mut self, mut x: Vec<f32>) -> Vec<f32> {
        if !self.turns.as_ref().is_some_and(|(latest, _)| std::ptr::eq(*latest, self.how)) {
            let mut turns = Vec::new();
            for position in self.positions.iter().flatten().cloned().flatten() {
                for angle in self.machine.angles(position, self.how) {
                    let (sine, cosine) = libm::sincos(angle);
                    turns.extend([sine as f32, cosine as f32]);
                }
            }
            self.machine.alter(Op::Elementwise, &mut turns);
            *self.turns = Some((self.how, turns));
        }
        let (size, turns) = (self.model.head_size, &self.turns.as_ref().expect("just made").1);
        let (step, gap) =
            if self.model.pairing == Pairing::Adjacent { (2, 1) } else { (1, size / 2) };
        let width = x.len() / (turns.len() / size);
        for (row, turns) in x.chunks_mut(width).zip(turns.chunks(size)) {
            for head in row.chunks_mut(size) {
                for (pair, [sine, cosine]) in turns.as_chunks().0.iter().enumerate() {
                    let (a, b) = (head[pair * step], head[pair * step + gap]);
                    head[pair * step] = a * cosine - b * sine;
                    head[pair * step + gap] = b * cosine + a * sine;
                }
            }
        }
        x
    }

    /// Each session's rows go through its states.
    fn recur(&mut self, [mut channels, strengths, steps]: [Vec<f32>; 3]) -> Vec<f32> {
        self.machine.alter(Op::Cached, &mut channels);
        let [taps, rates] = [TAPS, RATES].map(|name| self.weights.vectors[name].to_f32());
        let (model, mut results) = (self.model, Vec::new());
        let gates = strengths.chunks(model.heads).zip(steps.chunks(model.heads));
        let mut rows =
            channels.chunks(taps.len() / model.taps.expect("it has a recurrence")).zip(gates);
        for (runs, cached) in self.positions.iter().zip(&mut self.cached) {
            for (position, (channels, (strengths, steps))) in
                runs.iter().cloned().flatten().zip(&mut rows)
            {
                let row = [channels, strengths, steps].concat();
                results.extend(cached.recurrent.take(model, [&taps, &rates], position, row));
            }
        }
        results
    }

    /// Each session's keys and values join its cache, and its queries attend to that.
    fn attend(&mut self, [mut queries, mut keys, mut values]: [Vec<f32>; 3]) -> Vec<f32> {
        self.machine.alter(Op::Queries, &mut queries);
        self.machine.alter(Op::Cached, &mut keys);
        self.machine.alter(Op::Cached, &mut values);
        let (model, how) = (self.model, self.how);
        let sinks = self.weights.vectors.get(SINKS).map(Stored::to_f32);
        let [asking, kept] = [model.heads, model.kv_heads].map(|heads| heads * model.head_size);
        let (mut first, mut rest) = (0, &mut queries[..]);
        // A run overwrites rows of the one before, so a session's runs take turns.
        for turn in 0..self.positions.iter().map(Vec::len).max().unwrap_or(0) {
            let mut jobs = Vec::new();
            let runs = self.positions.iter().map(|runs| &runs[turn]);
            for (positions, cached) in runs.clone().zip(&mut self.cached) {
                let own = first * kept..(first + positions.len()) * kept;
                cached.append(model, positions.start, &keys[own.clone()], &values[own]);
                let own =
                    rest.split_off_mut(..positions.len() * asking).expect("a query for each row");
                let blocks =
                    positions.clone().step_by(QUERY_ROWS).zip(own.chunks_mut(QUERY_ROWS * asking));
                jobs.extend(blocks.zip(std::iter::repeat(&**cached)));
                first += positions.len();
            }
            let products = runs.map(|it| 2 * it.len() * it.end * asking).sum();
            share(self.machine, (jobs, products), |((start, queries), cached), machine| {
                cached.attend(model, how, sinks.as_deref(), start, queries, machine);
            });
        }
        queries
    }
}
