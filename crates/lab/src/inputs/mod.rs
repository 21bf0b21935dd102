//! The values that users send, and whether the answers to them are right.

mod answer;
pub(crate) mod craft;
mod prompts;
pub(crate) mod vector;

use std::sync::OnceLock;

pub use answer::answer_error;
use hearthmesh_audit::Calibrated;
use hearthmesh_emulator::Arithmetic;
use hearthmesh_model::{Class, Matrix, Model};
use hearthmesh_text::Text;
pub use prompts::{Prompt, Prompts};
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, index},
};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;

use crate::scenario::{InputKind, Traffic};

const OUTLIER_CHANNELS: usize = 3;
const OUTLIER_FACTOR: f32 = 60.0;
const SPARSE_SHARE: f64 = 0.02;
/// The rows from which `tokens` are drawn, and the Zipf exponent of their use.
const VOCABULARY: f64 = 32_000.0;
const TOKEN_SKEW: f64 = 1.1;

/// Searching takes up to a tenth of a second for a row, so requests vary rows found beforehand.
const CANCELLING_ROWS: u64 = 8;
const STEERED_ROWS: u64 = 40;

/// Makes inputs of every kind for one model. The same arguments give the same values.
pub struct Inputs {
    model: Model,
    crafted: OnceLock<Crafted>,
    prompts: Option<Prompts>,
}

/// Rows searched for on the first stage, the only one whose input a user chooses.
struct Crafted {
    /// Honest error is as large as it gets beside the output.
    cancelling: Vec<Vec<f32>>,
    /// Honest error of the class is as large as it gets beside the noise bound.
    steered: Vec<(Class, Vec<f32>)>,
}

impl Inputs {
    /// For the stand-in. Searches for nothing yet.
    pub fn new(model: &Model) -> Self {
        Self { model: model.clone(), crafted: OnceLock::new(), prompts: None }
    }

    /// For any model. A language model's inputs are the prompts of `traffic`, whatever their kind.
    pub fn for_traffic(model: &Model, traffic: &Traffic) -> anyhow::Result<Self> {
        let Some(language) = model.language() else { return Ok(Self::new(model)) };
        let prompts = Prompts::new(Text::load(language)?, traffic);
        Ok(Self { prompts: Some(prompts), ..Self::new(model) })
    }

    /// None for the stand-in.
    pub fn prompts(&self) -> Option<&Prompts> {
        self.prompts.as_ref()
    }

    /// Does now the search, about a second's work, that the first input of `kind` would wait for.
    pub fn prepare(&self, kind: InputKind) {
        if kind == InputKind::Crafted {
            self.crafted();
        }
    }

    /// New data for each `seed`. Panics if `rows` is zero.
    pub fn make(&self, kind: InputKind, rows: usize, seed: u64) -> Matrix {
        if let Some((language, prompts)) = self.model.language().zip(self.prompts()) {
            let tokens = prompts.make(rows, seed).tokens.into_iter().cycle();
            return language.embed(&tokens.take(rows).collect::<Vec<_>>());
        }
        let (rng, width) = (&mut ChaCha8Rng::seed_from_u64(seed), self.model.width());
        let mut x = Matrix::new(width, vector::normal(rows * width, rng)).expect("at least a row");
        let channels = index::sample(rng, width, OUTLIER_CHANNELS.min(width));
        for row in x.values_mut().chunks_exact_mut(width) {
            match kind {
                InputKind::Normal => {}
                InputKind::Outliers => channels.iter().for_each(|c| row[c] *= OUTLIER_FACTOR),
                InputKind::Scales => vector::scale(row, 10f32.powf(rng.random_range(-3.0..=2.0))),
                InputKind::Sparse => {
                    row.iter_mut()
                        .filter(|_| !rng.random_bool(SPARSE_SHARE))
                        .for_each(|x| *x = 0.0);
                }
                InputKind::Lopsided => {
                    for (x, channel) in row.iter_mut().zip((0..=u16::MAX).map(f32::from)) {
                        *x = *x * (0.5 * channel.cos()).exp() + 0.5 * (2.0 * channel).sin();
                    }
                }
                InputKind::Tokens => {
                    let token: f64 =
                        rng.sample(Zipf::new(VOCABULARY, TOKEN_SKEW).expect("in range"));
                    let embedding = &mut ChaCha8Rng::seed_from_u64(token as u64);
                    row.copy_from_slice(&vector::normal(width, embedding));
                }
                InputKind::Crafted => self.vary_crafted(row, rng),
            }
        }
        x
    }

    /// Replaces `noise` by a hard row, with as much of the noise left in as keeps it hard.
    fn vary_crafted(&self, noise: &mut [f32], rng: &mut ChaCha8Rng) {
        let Crafted { cancelling, steered } = self.crafted();
        let (row, jitter, factor) = match rng.random_range(0..3) {
            0 => (cancelling.choose(rng).expect("not empty").clone(), 1e-3, 1.0),
            1 => (craft::aligned(self.model.weights(0), rng.random_range(1..=3), rng), 1e-2, 1.0),
            _ => {
                // Neither a power of two nor jitter this small changes how the class rounds it.
                let (class, row) = steered.choose(rng).expect("not empty");
                (row.clone(), class.roundoff() / 200.0, 2f32.powi(rng.random_range(0..2)))
            }
        };
        for (noise, value) in noise.iter_mut().zip(row) {
            *noise = factor * value * (1.0 + jitter * *noise);
        }
    }

    fn crafted(&self) -> &Crafted {
        self.crafted.get_or_init(|| {
            let (block, weights) = (self.model.block(0), self.model.weights(0));
            let cancel = |seed| craft::cancelling(weights, &mut ChaCha8Rng::seed_from_u64(seed));
            let steer = |seed: u64| {
                let rng = &mut ChaCha8Rng::seed_from_u64(seed);
                let victim = Arithmetic::draw(Class::ALL[seed as usize % Class::ALL.len()], rng);
                let start = craft::steered(weights, &victim, rng);
                (victim.class, craft::climb(&*block, &victim, start, 4, rng).0)
            };
            Crafted {
                cancelling: on_threads(CANCELLING_ROWS, &cancel),
                steered: on_threads(STEERED_ROWS, &steer),
            }
        })
    }
}

/// Not rayon: a worker waiting for it could take up a job that waits for the same search.
fn on_threads<T: Send>(count: u64, make: &(impl Fn(u64) -> T + Sync)) -> Vec<T> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..count).map(|seed| scope.spawn(move || make(seed))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a search never panics")).collect()
    })
}
