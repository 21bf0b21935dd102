//! Attacks the null hypothesis of the probe test, that an honest probe's odds average at most 1.
//!
//! Users can shape the magnitudes in canaries, but not their signs. This draws such shapes at
//! random, runs cases on honest machines of every class, and prints the worst that it finds.
//!
//! With `CHOICE` above 1, a neighbour that knows every error also fails all but the most damning of
//! each so many probes. That shows why the judge counts a probe that is lost as a lost bet.
//!
//! With `LEAN` above 0, that many hundredths of each canary's square are a mean of the user's choice,
//! as they would be if canaries that follow lopsided inputs were probes. That shows why they are not.
//!
//! With `HELD` above 0, that neighbour also keeps so many probes under way, which costs no bet, and
//! always lets the most damning return next.
//!
//! `cargo run --release -p hearthmesh-judge --example honest_bias -- [SHAPES [CHOICE [LEAN [HELD]]]]`

use hearthmesh_judge::{Trial, direction, dithered};
use hearthmesh_model::{Arithmetic, Block, Class, Fusion, Matrix, Model};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;
use rayon::prelude::*;

const WIDTH: usize = 256;
/// Canaries for each shape: two cases of the greatest length.
const CANARIES: usize = 192;
/// A mean over fewer bets than this is mostly chance.
const BETS_MIN: usize = 8;

/// The magnitudes that an adversary has taught the canaries, and whom they are aimed at.
#[derive(Clone, Copy, Debug)]
struct Shape {
    /// Channels that are `ratio` times as large as the rest.
    outliers: usize,
    ratio: f32,
    scale: f32,
    /// Whether magnitudes have only the 3% of jitter that every canary gets.
    is_rigid: bool,
    position: usize,
    machine: Arithmetic,
}

/// What a neighbour that knows every error does with the probes.
#[derive(Clone, Copy)]
struct Censor {
    choice: usize,
    held: usize,
}

#[derive(Clone, Copy, Debug, Default)]
struct Harm {
    bets: usize,
    mean_odds: f64,
    peak_log_e_value: f64,
    /// The same, had the lost probes cost nothing.
    unguarded_peak: f64,
}

fn main() {
    let count = |at| std::env::args().nth(at).map(|count| count.parse().expect("a count"));
    let shapes = count(1).unwrap_or(200) as u64;
    let censor = Censor { choice: count(2).unwrap_or(1), held: count(4).unwrap_or(0) };
    let lean = count(3).unwrap_or(0) as f32 / 100.0;
    let model = Model::generate(1, WIDTH);
    for class in Class::ALL {
        let tried = (0..shapes).into_par_iter().map(|seed| {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let shape = Shape::draw(class, &mut rng);
            (shape.harm(&model, censor, lean, &mut rng), shape)
        });
        let mut tried: Vec<_> = tried.collect();
        let bets: usize = tried.iter().map(|(harm, _)| harm.bets).sum();
        let peak = tried.iter().map(|(harm, _)| harm.peak_log_e_value).fold(0.0, f64::max);
        let unguarded = tried.iter().map(|(harm, _)| harm.unguarded_peak).fold(0.0, f64::max);
        tried.retain(|(harm, _)| harm.bets >= BETS_MIN);
        tried.sort_by(|a, b| b.0.mean_odds.total_cmp(&a.0.mean_odds));
        let Some(&(worst, shape)) = tried.first() else {
            println!("{class}: the canaries are too alike to count");
            continue;
        };
        let (median, _) = tried[tried.len() / 2];
        println!(
            "{class}: {bets} bets; mean odds {:.3} for the median shape and {:.3} for the worst; \
             largest e-value {:.1}, or {:.1} if lost probes were ignored\n  {shape:?}",
            median.mean_odds,
            worst.mean_odds,
            peak.exp(),
            unguarded.exp()
        );
    }
}

impl Shape {
    fn draw(class: Class, rng: &mut impl Rng) -> Self {
        let drawn = Arithmetic::draw(class, rng);
        let unfused = Arithmetic { fusion: Fusion::Nothing, ..drawn };
        Self {
            outliers: *[1, 1, 2, 3, 4, 6, 8, 16, 32, 64].choose(rng).expect("not empty"),
            ratio: rng.random_range(1.0..12.0f32).exp2(),
            scale: rng.random_range(-6.0..10.0f32).exp2(),
            is_rigid: rng.random(),
            position: *[0, 0, 1, 3, 7].choose(rng).expect("not empty"),
            machine: *[drawn, unfused, Arithmetic::noisiest(class)].choose(rng).expect("not empty"),
        }
    }

    fn harm(&self, model: &Model, censor: Censor, lean: f32, rng: &mut impl Rng) -> Harm {
        let mut x = self.canaries(CANARIES * censor.choice + 2 * censor.held, rng);
        if lean > 0.0 {
            let (mean, fresh) = (self.mean(model, rng), (1.0 - lean).sqrt());
            for (value, mean) in x.values_mut().iter_mut().zip(mean.iter().cycle()) {
                *value = fresh * *value + lean.sqrt() * self.scale * mean;
            }
        }
        for position in 0..self.position {
            x = dithered(&*model.block(position), self.machine.class, &x, rng);
        }
        self.run_cases(&*model.block(self.position), &x, censor)
    }

    fn canaries(&self, count: usize, rng: &mut impl Rng) -> Matrix {
        let squares = self.outliers as f32 * self.ratio.powi(2) + (WIDTH - self.outliers) as f32;
        let scale = self.scale / (squares / WIDTH as f32).sqrt();
        let values = (0..count * WIDTH).map(|index| {
            let z: f32 = rng.sample(StandardNormal);
            let value = if self.is_rigid { z.signum() * rng.random_range(0.97..1.03) } else { z };
            scale * value * if index % WIDTH < self.outliers { self.ratio } else { 1.0 }
        });
        Matrix::new(WIDTH, values.collect()).expect("whole rows")
    }

    /// A row that drives a few of the victim's hidden units, with a root mean square of about 1.
    fn mean(&self, model: &Model, rng: &mut impl Rng) -> Vec<f32> {
        let weights = model.weights(self.position);
        let ([gate, up, _], hidden) = (weights.matrices(), weights.hidden());
        let (units, mut mean) =
            (*[1, 1, 2, 4, 64].choose(rng).expect("not empty"), vec![0.0; WIDTH]);
        let (sin, cos) = rng.random_range(0.0..std::f32::consts::TAU).sin_cos();
        for unit in (0..units).map(|_| rng.random_range(0..hidden)) {
            for (mean, at) in mean.iter_mut().zip((unit..).step_by(hidden)) {
                *mean += (cos * gate[at] + sin * up[at]) * (WIDTH as f32 / units as f32).sqrt();
            }
        }
        mean
    }

    fn run_cases(&self, block: &dyn Block, x: &Matrix, Censor { choice, held }: Censor) -> Harm {
        let y = block.run(x, &self.machine);
        let mut sent = (0..x.rows())
            .map(|row| direction(block, self.machine.class, &x.slice(row..row + 1), y.row(row)));
        let (mut harm, mut trial, mut counted, mut odds) =
            (Harm::default(), Trial::default(), 0, 0.0);
        let (mut guarded, mut under_way) = (Trial::default(), Vec::new());
        for turn in 0..CANARIES {
            under_way.extend(sent.by_ref().take(held + choice - under_way.len()));
            let offered = under_way.drain(..).filter_map(|it| Some((trial.clone().bet(&it)?, it)));
            let mut offered: Vec<_> = offered.collect();
            offered.sort_by(|a, b| a.0.total_cmp(&b.0));
            let chosen = offered.pop();
            under_way.extend(offered.into_iter().rev().take(held).map(|(_, it)| it));
            guarded.lose(choice as u32 - 1);
            if let Some((cosine, direction)) = chosen {
                trial.bet(&direction);
                guarded.bet(&direction);
                harm.bets += usize::from(counted > 0);
                counted += 1;
                odds += Trial::odds(cosine, WIDTH);
                harm.peak_log_e_value = harm.peak_log_e_value.max(guarded.log_e_value());
                harm.unguarded_peak = harm.unguarded_peak.max(trial.log_e_value());
            }
            // A real case would be dropped sooner; going on gives a bias more time to show.
            if (turn + 1) % (CANARIES / 2) == 0 {
                (trial, guarded, counted) = Default::default();
                under_way.clear();
            }
        }
        Harm { mean_odds: odds / harm.bets as f64, ..harm }
    }
}
