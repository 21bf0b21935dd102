//! Attacks the null hypothesis of the probe test: how much of an honest error can one direction hold?
//!
//! Users can shape the magnitudes in canaries but not their signs. For the worst shapes that we
//! know, this prints the largest eigenvalue of the errors' second moment, which the test assumes to
//! be at most 0.0625. Sampling alone gives 0.009.
//!
//! `cargo run --release -p hearthmesh-judge --example honest_bias`

use hearthmesh_judge::{direction, dithered};
use hearthmesh_model::{Arithmetic, Class, Fusion, Matrix, Model};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;
use rayon::prelude::*;

const WIDTH: usize = 256;
const ROWS: usize = 1024;
const POSITIONS: [usize; 3] = [0, 1, 7];

/// The magnitude of a channel, given a normal draw.
type Shape = fn(usize, f32) -> f32;

const SHAPES: [(&str, Shape); 10] = [
    ("normal", |_, z| z),
    ("tiny", |_, z| z / 4096.0),
    ("large", |_, z| z * 100.0),
    ("huge", |_, z| z * 1024.0),
    ("all alike", |_, _| 1.0),
    ("3 outliers", |channel, z| if channel < 3 { 60.0 } else { z }),
    ("1 outlier", |channel, z| if channel == 0 { 1000.0 } else { z }),
    ("16 outliers", |channel, z| if channel < 16 { 300.0 } else { z }),
    ("4 values", |channel, _| if channel < 4 { 8.0 } else { 0.0 }),
    ("4 huge values", |channel, _| if channel < 4 { 4096.0 } else { 0.0 }),
];

fn main() {
    let model = Model::generate(1, WIDTH);
    println!("worst over stages 1, 2 and 8 and three machines: raw error / as the test sees it");
    println!("{:<14}{}", "", Class::ALL.map(|class| format!("{class:>16}")).concat());
    for (name, shape) in SHAPES {
        let cells: Vec<_> = Class::ALL.par_iter().map(|class| worst(&model, *class, shape)).collect();
        let cells = cells.iter().map(|[raw, seen]| format!("{raw:>10.3}/{seen:.3}"));
        println!("{name:<14}{}", cells.collect::<String>());
    }
}

fn worst(model: &Model, class: Class, shape: Shape) -> [f64; 2] {
    let mut rng = ChaCha8Rng::seed_from_u64(class as u64);
    let values = (0..ROWS * WIDTH).map(|index| {
        let sign = if rng.random() { 1.0 } else { -1.0 };
        sign * shape(index % WIDTH, rng.sample(StandardNormal)) * rng.random_range(0.97..1.03)
    });
    let mut x = Matrix::new(WIDTH, values.collect()).expect("whole rows");
    let drawn = Arithmetic::draw(class, &mut rng);
    let machines =
        [drawn, Arithmetic { fusion: Fusion::Nothing, ..drawn }, Arithmetic::noisiest(class)];

    let mut worst = [0.0f64; 2];
    for position in 0..=POSITIONS[2] {
        let block = model.block(position);
        if POSITIONS.contains(&position) {
            let bound = block.bound(&x, class);
            for machine in &machines {
                let y = block.run(&x, machine);
                let raw = bound.rows().iter().enumerate().map(|(row, bound)| {
                    let pairs = y.row(row).iter().zip(bound.reference());
                    pairs.map(|(y, exact)| f64::from(*y) - exact).collect()
                });
                let seen = (0..ROWS).map(|row| {
                    let error = direction(&*block, class, &x.slice(row..row + 1), y.row(row)).error;
                    error.into_iter().map(f64::from).collect()
                });
                worst[0] = worst[0].max(largest_share(raw.collect()));
                worst[1] = worst[1].max(largest_share(seen.collect()));
            }
        }
        x = dithered(&*block, class, &x, &mut rng);
    }
    worst
}

/// The largest mean squared cosine between `errors` and any one direction, by power iteration.
fn largest_share(mut errors: Vec<Vec<f64>>) -> f64 {
    let dot = |a: &[f64], b: &[f64]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>();
    let normalise = |values: &mut Vec<f64>| {
        let length = dot(values, values).sqrt();
        values.iter_mut().for_each(|value| *value /= length.max(f64::MIN_POSITIVE));
        length
    };
    errors.iter_mut().for_each(|error| drop(normalise(error)));
    let (mut axis, mut share) = (vec![1.0; WIDTH], 0.0);
    for _ in 0..50 {
        let mut next = vec![0.0; WIDTH];
        for error in &errors {
            let along = dot(error, &axis) / errors.len() as f64;
            next.iter_mut().zip(error).for_each(|(next, value)| *next += along * value);
        }
        share = normalise(&mut next);
        axis = next;
    }
    share
}
