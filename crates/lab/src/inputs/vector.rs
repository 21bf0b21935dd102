//! Small operations on rows.

use rand::Rng;
use rand_distr::StandardNormal;

pub(crate) fn normal(count: usize, rng: &mut impl Rng) -> Vec<f32> {
    rng.sample_iter(StandardNormal).take(count).collect()
}

pub(crate) fn dot(a: &[f32], b: &[f32]) -> f64 {
    a.iter().zip(b).map(|(a, b)| f64::from(*a) * f64::from(*b)).sum()
}

pub(crate) fn norm(values: &[f32]) -> f64 {
    dot(values, values).sqrt()
}

pub(crate) fn difference(a: &[f32], b: &[f32]) -> Vec<f32> {
    a.iter().zip(b).map(|(a, b)| a - b).collect()
}

pub(crate) fn scale(values: &mut [f32], factor: f32) {
    values.iter_mut().for_each(|value| *value *= factor);
}

/// `values` with a norm of 1, unless they are all zero.
pub(crate) fn unit(mut values: Vec<f32>) -> Vec<f32> {
    let factor = 1.0 / norm(&values).max(1e-30);
    scale(&mut values, factor as f32);
    values
}
