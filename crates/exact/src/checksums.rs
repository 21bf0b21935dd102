//! The checksums by which a GPU finds flipped bits in its one copy of the weights.
//!
//! A product is linear. So the sum of its results, each times a [`factor`], equals the product of its input with
//! one further row, the matrix's [checks](Matrix::checks). The difference, modulo 2^32, is a line's *balance*.
//! That tests the weights as they were multiplied, and reads none of them again. The vectors of floats are
//! small, and are read again after each pass, in [`Run`]s.
//!
//! Invariant: factors are odd, so no change to one result, or to one word of a run, goes unnoticed.

use bytemuck::{Pod, Zeroable};
use rayon::prelude::*;

use crate::{DeviceError, Matrix};

/// The most words in a run, which one block of a GPU's threads adds up.
const RUN_WORDS: usize = 4096;

/// Part of a vector in a GPU's memory, and its checksum.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Run {
    address: u64,
    words: u32,
    sum: u32,
}

/// Those of different indices are scattered, so that two flips seldom cancel.
fn factor(index: usize) -> u32 {
    let mixed = (index as u32 + 1).wrapping_mul(0x9E37_79B1);
    (mixed ^ mixed >> 15) | 1
}

impl Run {
    /// Those of `values`, which are stored at `address`.
    pub fn all_of(address: u64, values: &[f32]) -> impl Iterator<Item = Self> {
        let addresses = (address..).step_by(RUN_WORDS * size_of::<f32>());
        values.chunks(RUN_WORDS).zip(addresses).map(|(values, address)| {
            // A word's high half counts twice, or any two flipped signs would cancel.
            let words = values.iter().map(|it| it.to_bits() ^ it.to_bits() >> 16);
            let weighed = words.enumerate().map(|(at, word)| word.wrapping_mul(factor(at)));
            Self { address, words: values.len() as u32, sum: weighed.fold(0, u32::wrapping_add) }
        })
    }
}

impl Matrix {
    /// The sum of its rows, each times the [`factor`] of its index.
    pub fn checks(&self) -> Vec<u32> {
        let zeros = || vec![0_u32; self.columns];
        let add_row = |mut sums: Vec<u32>, row| {
            let factor = factor(row);
            for (sum, weight) in sums.iter_mut().zip(self.row(row)) {
                *sum = sum.wrapping_add(factor.wrapping_mul(weight as u32));
            }
            sums
        };
        let parts = (0..self.rows()).into_par_iter().with_min_len(64).fold(zeros, add_row);
        parts.reduce(zeros, |a, b| a.iter().zip(b).map(|(a, b)| a.wrapping_add(b)).collect())
    }
}

/// Fails unless all that a pass left of `balances` is zero.
pub fn require_balanced(balances: &[u32]) -> Result<(), DeviceError> {
    match balances.iter().all(|it| *it == 0) {
        true => Ok(()),
        false => Err(DeviceError::Damaged("weights or their products".into())),
    }
}
