//! Where a forward pass can be made to depart from the reference.

use rayon::prelude::*;

use super::{
    family::{Activation, Attention},
    gguf::{Quantisation, Stored},
    operators::activate,
};

/// A way of computing a stage. Every method's default is what the reference does.
///
/// A machine must treat a value alike however a session is cut into steps.
pub trait Machine {
    /// Sees the result of each operator, and may change it. `values` are whole rows.
    fn alter(&mut self, _result: Op, _values: &mut [f32]) {}

    /// The weights to use in place of `exact`, which is a bias or some whole rows of a matrix; or
    /// else `None`.
    fn weights<'a>(&'a mut self, _exact: &[f32]) -> Option<&'a [f32]> {
        None
    }

    /// The same for a norm's gains.
    fn gains<'a>(&'a mut self, exact: &[f32]) -> Option<&'a [f32]> {
        self.weights(exact)
    }

    /// Sees the product of the latest [`Op::Operand`] with `weights`, and may change it.
    fn alter_product(&mut self, _weights: &Stored, _product: &mut [f32]) {}

    /// Applies the feed-forward gate's function.
    fn activate(&mut self, gate: &mut [f32], activation: Activation) {
        activate(gate, activation);
    }

    /// One over the root mean square of `width` values, whose mean square is given.
    fn normaliser(&mut self, mean_square: f64, _width: usize) -> f32 {
        mean_square.sqrt().recip() as f32
    }

    /// The angle by which `position` turns each pair.
    fn angles(&mut self, position: usize, attention: &Attention) -> Vec<f64> {
        attention.frequencies.iter().map(|frequency| position as f64 * frequency).collect()
    }

    /// Whether it computes `layer`, which counts from the stage's first.
    fn runs(&self, _layer: usize) -> bool {
        true
    }

    /// Among how many of rayon's threads to share the work. Those compute as [`Exact`] does.
    fn threads(&self) -> usize {
        1
    }
}

/// The machine of the reference.
pub struct Exact;

impl Machine for Exact {}

/// The same on so many threads, which give the same bits.
pub struct Threads(pub usize);

impl Machine for Threads {
    fn threads(&self) -> usize {
        self.0
    }
}

/// Does `jobs` on the threads of `machine`.
pub(super) fn share<Job: Send>(
    machine: &mut dyn Machine,
    jobs: Vec<Job>,
    work: impl Fn(Job, &mut dyn Machine) + Sync,
) {
    if machine.threads() > 1 && jobs.len() > 1 {
        jobs.into_par_iter().for_each(|job| work(job, &mut Exact));
    } else {
        jobs.into_iter().for_each(|job| work(job, machine));
    }
}

/// What a [`Machine`] is shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Op {
    /// The stage's input.
    Input,
    /// Inside a norm: the rows before its gains.
    Normalised,
    /// The result of a norm, a rotation, an activation or a sum.
    Elementwise,
    /// The rows about to be multiplied by weights that are stored so.
    Operand(Quantisation),
    /// The result of a matrix product.
    Product,
    /// Queries, after their rotation.
    Queries,
    /// Keys or values, on their way into the cache.
    Cached,
    /// One head's scores of the row at `position`, for the rows from `first` up to itself.
    /// Minus infinity hides a row.
    Scores {
        /// The row that attends.
        position: usize,
        /// The earliest row that it sees.
        first: usize,
    },
    /// The same after the softmax.
    Attention,
}
