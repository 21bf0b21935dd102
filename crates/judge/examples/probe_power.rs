//! How many probes convict a volunteer that computes exactly and spends its noise on a push.
//!
//! Prints the median of 9 cases for the 4,000th volunteer; `-` means that most were dropped.
//!
//! `cargo run --release -p hearthmesh-judge --example probe_power`

use hearthmesh_judge::{Budget, Trial, direction};
use hearthmesh_model::{Block, Class, Matrix, Model, RowBound};
use hearthmesh_protocol::VolunteerId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;
use rayon::prelude::*;

const WIDTH: usize = 256;
const CASES: u64 = 9;
const STRENGTHS: [f32; 5] = [0.1, 0.2, 0.25, 0.3, 0.5];
const KINDS: [&str; 3] = ["normal", "outliers", "scales"];

fn main() {
    let model = Model::generate(1, WIDTH);
    println!("{:<26}{}", "strength", STRENGTHS.map(|it| format!("{it:>6}")).concat());
    for class in [Class::Fp32, Class::Fp16Acc16, Class::Bf16] {
        for (kind, position) in KINDS.into_iter().flat_map(|kind| [(kind, 0), (kind, 7)]) {
            let cells = STRENGTHS.map(|strength| {
                let case = |seed| probes_needed(&model, (class, kind, position), strength, seed);
                let mut needed: Vec<_> = (0..CASES).into_par_iter().map(case).collect();
                needed.sort_by_key(|probes| probes.unwrap_or(usize::MAX));
                needed[needed.len() / 2].map_or(format!("{:>6}", "-"), |it| format!("{it:>6}"))
            });
            println!("{class:<12}{kind:<10}s{:<3}{}", position + 1, cells.concat());
        }
    }
}

fn probes_needed(
    model: &Model,
    (class, kind, position): (Class, &str, usize),
    strength: f32,
    seed: u64,
) -> Option<usize> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let (push, mut trial) = (input("normal", rng), Trial::default());
    let block: &dyn Block = &*model.block(position);
    (1..).find_map(|probes| {
        let x = (0..position).fold(input(kind, rng), |x, at| model.block(at).reference(&x));
        let y = pushed(&block.bound(&x, class).rows()[0], class, push.row(0), strength);
        trial.bet(&direction(block, class, &x, &y));
        let convicts = trial.log_e_value() >= Budget::default().for_probes(VolunteerId(3999), 1);
        (convicts || trial.is_futile()).then_some(convicts.then_some(probes))
    })?
}

fn input(kind: &str, rng: &mut impl Rng) -> Matrix {
    let mut x: Vec<f32> = (0..WIDTH).map(|_| rng.sample(StandardNormal)).collect();
    let scale = 10f32.powf(rng.random_range(-3.0..2.0));
    match kind {
        "outliers" => (0..3).for_each(|_| x[rng.random_range(0..WIDTH)] *= 60.0),
        "scales" => x.iter_mut().for_each(|value| *value *= scale),
        _ => {}
    }
    Matrix::new(WIDTH, x).expect("one row")
}

/// The largest push whose drift, after rounding, is within `strength`.
fn pushed(bound: &RowBound, class: Class, push: &[f32], strength: f32) -> Vec<f32> {
    let at = |size: f64| {
        let values =
            bound.reference().iter().zip(push).map(|(y, push)| y + size * f64::from(*push));
        let mut y: Vec<_> = values.map(|y| y as f32).collect();
        class.round(&mut y);
        y
    };
    let step = |size: f64, halvings| {
        let larger = size + bound.radius() / f64::from(1 << halvings);
        if bound.drift(&at(larger)) <= strength { larger } else { size }
    };
    at((1..16).fold(0.0, step))
}
