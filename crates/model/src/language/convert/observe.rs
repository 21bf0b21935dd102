//! What a layer's matrices and its attention are given, on the calibration text.

use std::collections::BTreeMap;

use rayon::prelude::*;

use crate::{
    Matrix,
    language::{
        Cache, Exact, Layers, Machine, Op,
        layer::{BESIDE, HEAD_GATE, ROUTER},
        reference::mean_squares,
    },
};

/// The first matrix of each projection. The others are given the same rows.
const WATCHED: [&str; 6] = ["attn_q", "attn_qkv", HEAD_GATE, "attn_output", "ffn_gate", "ffn_down"];
/// What experts are given is [worked out](super::experts) from what their router was.
const WATCHED_WITH_EXPERTS: [&str; 7] =
    ["attn_q", "attn_qkv", HEAD_GATE, "attn_output", ROUTER, BESIDE[0], BESIDE[2]];

/// The rows that a matrix was multiplied with.
pub(super) struct Inputs {
    pub width: usize,
    pub values: Vec<f32>,
}

/// What one layer saw.
#[derive(Default)]
pub(super) struct Seen {
    /// By the name of a projection's first matrix.
    pub inputs: BTreeMap<&'static str, Inputs>,
    /// After their rotation.
    pub queries: Vec<f32>,
    /// The same.
    pub keys: Vec<f32>,
    /// The cache is shown keys and then values.
    awaits_keys: bool,
    watched: &'static [&'static str],
}

/// Takes each of `sessions` through `layer`, which is one.
pub(super) fn run(layer: &Layers, sessions: &mut [Matrix]) -> Seen {
    let watched: &[_] =
        if layer.architecture().experts.is_some() { &WATCHED_WITH_EXPERTS } else { &WATCHED };
    let observe = |rows: &mut Matrix| {
        let mut seen = Seen { watched, ..Seen::default() };
        *rows = layer.forward(rows, &mut Cache::default(), &mut seen);
        seen
    };
    let mut all = Seen::default();
    for seen in sessions.par_iter_mut().map(observe).collect::<Vec<_>>() {
        all.queries.extend(seen.queries);
        all.keys.extend(seen.keys);
        seen.inputs.iter().for_each(|(name, inputs)| all.note(name, &inputs.values));
    }
    for (name, inputs) in &mut all.inputs {
        inputs.width = layer.layers[0].matrices[name].0.width();
    }
    all
}

impl Seen {
    fn note(&mut self, name: &'static str, values: &[f32]) {
        let inputs = self.inputs.entry(name).or_insert(Inputs { width: 0, values: Vec::new() });
        inputs.values.extend_from_slice(values);
    }
}

impl Machine for Seen {
    fn alter(&mut self, result: Op, values: &mut [f32]) {
        match result {
            Op::Operand(_, name) if self.watched.contains(&name) => self.note(name, values),
            Op::Queries => {
                self.queries.extend_from_slice(values);
                self.awaits_keys = true;
            }
            Op::Cached if self.awaits_keys => {
                self.keys.extend_from_slice(values);
                self.awaits_keys = false;
            }
            _ => {}
        }
    }

    fn helper(&self) -> Option<Box<dyn Machine + Send>> {
        Exact.helper()
    }
}

impl Inputs {
    /// What a norm makes of `sessions`.
    pub fn after_norm(sessions: &[Matrix], gains: &[f32], epsilon: f32) -> Self {
        let (width, mut values) = (gains.len(), Vec::new());
        for rows in sessions.iter().map(Matrix::values) {
            for (row, mean) in rows.chunks(width).zip(mean_squares(rows, width)) {
                let factor = (mean + f64::from(epsilon)).sqrt().recip() as f32;
                values.extend(row.iter().zip(gains).map(|(value, gain)| value * factor * gain));
            }
        }
        Self { width, values }
    }

    /// Each row's root mean square, and never 0.
    pub fn sizes(&self) -> Vec<f32> {
        let means = mean_squares(&self.values, self.width);
        means.into_iter().map(|mean| (mean.sqrt() as f32).max(1e-18)).collect()
    }

    /// How many times the usual row the largest is.
    pub fn peak(&self) -> f32 {
        let sizes = self.sizes();
        sizes.iter().copied().fold(0.0, f32::max) / median(&sizes)
    }

    /// Each column's mean square, where every row is first brought to size 1, so that huge ones do not decide.
    pub fn shares(&self) -> Vec<f32> {
        let (sizes, mut sums) = (self.sizes(), vec![0.0; self.width]);
        for (row, size) in self.values.chunks(self.width).zip(&sizes) {
            for (sum, value) in sums.iter_mut().zip(row) {
                *sum += (value / size) * (value / size);
            }
        }
        sums.into_iter().map(|sum| sum / sizes.len() as f32).collect()
    }
}

pub(super) fn median(values: &[f32]) -> f32 {
    *values.to_vec().select_nth_unstable_by(values.len() / 2, f32::total_cmp).1
}
