//! The most that a matrix can lengthen a vector.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

use crate::stand_in::{exact, slope::times_transposed};

/// From a random start, this many Lanczos steps fall more than [`SHORTFALL`] short of the largest
/// eigenvalue with a chance below 1e-7 at any of our widths (Kuczyński and Woźniakowski, 1992).
const STEPS: usize = 42;
const SHORTFALL: f64 = 0.06;

/// An upper bound on the spectral norm of `matrices`, side by side. Each has `rows` rows.
pub(super) fn gain(matrices: &[&[f32]], rows: usize) -> f32 {
    let start = ChaCha8Rng::seed_from_u64(0).sample_iter(StandardNormal).take(rows);
    let (mut previous, mut next): (Vec<f64>, Vec<f64>) = (vec![0.0; rows], start.collect());
    let mut tridiagonal = Vec::new();
    for _ in 0..STEPS.min(rows) {
        let length = dot(&next, &next).sqrt();
        if length < 1e-12 {
            break;
        }
        let current: Vec<f64> = next.iter().map(|value| value / length).collect();
        next = previous.iter().map(|value| -length * value).collect();
        for matrix in matrices {
            let image: Vec<f32> =
                exact::product(&current, matrix).iter().map(|v| *v as f32).collect();
            let back = times_transposed(&image, matrix);
            next.iter_mut().zip(back).for_each(|(next, back)| *next += f64::from(back));
        }
        let diagonal = dot(&next, &current);
        next.iter_mut().zip(&current).for_each(|(next, current)| *next -= diagonal * current);
        tridiagonal.push((diagonal, length));
        previous = current;
    }
    (largest_eigenvalue(&tridiagonal) / (1.0 - SHORTFALL)).sqrt() as f32
}

fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

/// Each entry is a diagonal value and the value that links it to the one before.
fn largest_eigenvalue(tridiagonal: &[(f64, f64)]) -> f64 {
    // A number exceeds every eigenvalue if it, less the matrix, has only positive pivots.
    let exceeds_all = |number: f64| {
        let mut pivot = f64::INFINITY;
        tridiagonal.iter().all(|(diagonal, link)| {
            pivot = number - diagonal - link * link / pivot;
            pivot > 0.0
        })
    };
    let (mut low, mut high) = (0.0, tridiagonal.iter().map(|entry| entry.0).sum());
    for _ in 0..40 {
        let middle = (low + high) / 2.0;
        if exceeds_all(middle) { high = middle } else { low = middle }
    }
    high
}

#[cfg(test)]
mod tests {
    use super::gain;

    #[test]
    fn it_is_just_above_a_known_norm() {
        // A diagonal with many values close to the largest is the slow case.
        let diagonal =
            |i: usize| if i.is_multiple_of(301) { (i / 301) as f32 / 299.0 } else { 0.0 };
        let matrix: Vec<f32> = (0..300 * 300).map(diagonal).collect();
        assert!((1.0..1.04).contains(&gain(&[&matrix], 300)));
        assert!((1.0..1.04).contains(&(gain(&[&matrix, &matrix], 300) / 2f32.sqrt())));
    }
}
