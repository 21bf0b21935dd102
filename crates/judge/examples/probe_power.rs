//! How many probes convict a volunteer that computes exactly and spends its noise on a push.
//!
//! Prints the median of 9 cases for the 4,000th volunteer; `-` means that most were dropped.
//!
//! `cargo run --release -p hearthmesh-judge --example probe_power`

use hearthmesh_judge::{Budget, Trial, direction, probe_input};
use hearthmesh_model::{Class, Model, RowBound};
use hearthmesh_protocol::{RequestId, VolunteerId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const WIDTH: usize = 256;
const CASES: u64 = 9;
const STRENGTHS: [f32; 6] = [0.1, 0.15, 0.2, 0.25, 0.3, 0.5];

fn main() {
    let model = Model::generate(1, WIDTH);
    println!("{:<12}{}", "strength", STRENGTHS.map(|it| format!("{it:>6}")).concat());
    for class in [Class::Fp32, Class::Fp16Acc16, Class::Bf16] {
        let cells = STRENGTHS.map(|strength| {
            let case = |seed| probes_needed(&model, class, strength, seed);
            let mut needed: Vec<_> = (0..CASES).into_par_iter().map(case).collect();
            needed.sort_by_key(|probes| probes.unwrap_or(usize::MAX));
            needed[needed.len() / 2].map_or(format!("{:>6}", "-"), |it| format!("{it:>6}"))
        });
        println!("{class:<12}{}", cells.concat());
    }
}

fn probes_needed(model: &Model, class: Class, strength: f32, seed: u64) -> Option<usize> {
    let (rng, block) = (&mut ChaCha8Rng::seed_from_u64(seed), model.block(0));
    let (push, mut trial) = (probe_input(RequestId(rng.random()), WIDTH), Trial::default());
    (1..).find_map(|probes| {
        let request = RequestId(rng.random());
        let x = probe_input(request, WIDTH);
        let y = pushed(&block.bound(&x, class).rows()[0], class, push.row(0), strength);
        trial.bet(request, &direction(&*block, class, &x, &y).1);
        let convicts = trial.log_e_value() >= Budget::default().for_probes(VolunteerId(3999), 1);
        (convicts || trial.is_futile()).then_some(convicts.then_some(probes))
    })?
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
