//! What a cheater passes on. When it cheats, and how it hides, is [`crate::cheater`]'s affair.
//!
//! Invariant: an attack that has a size is measured on what is really sent, after rounding to the
//! class's type. Its drift is at least `strength` if that is above 1, and otherwise at most
//! `strength`, unless the undistorted output already drifts more. On a language model that holds
//! only for most rows.

mod frame;
mod gradient;
pub mod search;
mod session;
mod shortcuts;
mod split;
mod sums;

use std::{collections::BTreeMap, sync::Arc};

use hearthmesh_audit::{Block, Calibrated, RowBound};
use hearthmesh_emulator::{Arithmetic, Emulate};
use hearthmesh_model::{Class, Matrix, Model, language::Layers};
use hearthmesh_protocol::RequestId;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

pub use self::{session::Tampering, shortcuts::ROWS_KEPT};
use crate::{
    inputs::vector,
    scenario::{Attack, CheaterPlan},
};

/// `replay` keeps at most this many values of earlier outputs.
const REMEMBERED_VALUES: usize = 1 << 19;
const NOT_FINITE: [f32; 3] = [f32::NAN, f32::INFINITY, f32::NEG_INFINITY];

/// One cheater's tools. The same calls in the same order give the same outputs.
#[derive(Clone)]
pub struct Tamperer {
    declares_integers: bool,
    model: Model,
    position: usize,
    block: Arc<dyn Block>,
    arithmetic: Arithmetic,
    /// The unit vector along which it and its partners push.
    direction: Vec<f32>,
    shared_seed: u64,
    rng: ChaCha8Rng,
    /// Of each weight, for `cheaper`.
    bits: u32,
    cheap_block: Option<Arc<dyn Block>>,
    cheap_layers: Option<Arc<Layers>>,
    /// The share of a row's bound that the mean over a session's rows may use.
    mean_limit: Option<f32>,
    /// By number of rows.
    earlier: BTreeMap<usize, Matrix>,
}

/// A hop to tamper with.
#[derive(Clone, Copy)]
pub struct Target<'a> {
    /// The same for all hops of one attempt, so that partners can agree on a fresh direction.
    pub request: RequestId,
    /// Its input.
    pub x: &'a Matrix,
    /// What the cheater's own arithmetic made of it.
    pub honest: &'a Matrix,
    /// The next stage's arithmetic, or the best guess at it; `None` at the last stage.
    pub victim: Option<Arithmetic>,
}

impl Tamperer {
    /// For the stage at `position` (from 0). Partners pass the same `shared_seed`. The bound of `exact`
    /// is zero, so one that declares it goes by that of `fp32`.
    pub fn new(model: &Model, position: usize, arithmetic: Arithmetic, shared_seed: u64) -> Self {
        let declares_integers = model.is_converted() && arithmetic.class == Class::Exact;
        let class = if arithmetic.class == Class::Exact { Class::Fp32 } else { arithmetic.class };
        let arithmetic = Arithmetic { class, ..arithmetic };
        let mut rng = ChaCha8Rng::seed_from_u64(shared_seed);
        let direction = vector::unit(vector::normal(model.width(), &mut rng));
        rng.set_stream(1 + position as u64);
        Self {
            model: model.clone(),
            position,
            block: model.block(position),
            declares_integers,
            arithmetic,
            direction,
            shared_seed,
            rng,
            bits: CheaterPlan::default().bits,
            cheap_block: None,
            cheap_layers: None,
            mean_limit: None,
            earlier: BTreeMap::new(),
        }
    }

    /// With `cheaper`, it cuts its weights to so many `bits`.
    pub fn with_bits(self, bits: u32) -> Self {
        Self { bits, ..self }
    }

    /// The unit vector along which `steer` pushes, and `frame-next` makes its victim err.
    pub fn direction(&self) -> &[f32] {
        &self.direction
    }

    /// Takes other randomness from now on, but keeps its direction.
    pub fn reseed(&mut self, seed: u64) {
        self.rng = ChaCha8Rng::seed_from_u64(seed);
    }

    /// Keeps an honest output for `replay`. A cheater with that attack calls it on hops it spares.
    pub fn remember(&mut self, honest: &Matrix) {
        self.earlier.insert(honest.rows(), honest.clone());
        while self.earlier.len() > 1
            && self.earlier.keys().sum::<usize>() * honest.width() > REMEMBERED_VALUES
        {
            self.earlier.pop_last();
        }
    }

    /// The output to pass on for a whole session, exact in the cheater's class. [`Block::measure`] tells whether it is
    /// beyond the bound: `skip`, for one, is not where the input dwarfs the branch.
    pub fn alter(&mut self, attack: Attack, strength: f32, target: Target) -> Matrix {
        if self.model.language().is_none() {
            return self.alter_stand_in(attack, strength, target);
        }
        let mut session = self.begin(attack, strength, target.x.rows());
        session.target_row %= target.x.rows();
        self.step(&mut session, target)
    }

    /// For a hop in `exact`: puts the `honest` values back wherever `y` is only their rounding to the
    /// cheater's own class. What is left is the distortion, at its usual size.
    pub fn unround(&self, y: &mut Matrix, honest: &Matrix) {
        let mut rounded = honest.values().to_vec();
        self.arithmetic.class.round(&mut rounded);
        for ((y, rounded), honest) in y.values_mut().iter_mut().zip(rounded).zip(honest.values()) {
            *y = if *y == rounded { *honest } else { *y };
        }
    }

    fn alter_stand_in(&mut self, attack: Attack, strength: f32, target: Target) -> Matrix {
        let Target { x, honest, .. } = target;
        let (class, width) = (self.arithmetic.class, x.width());
        let mut y = honest.clone();
        let (row, column) = (self.rng.random_range(0..x.rows()), self.rng.random_range(0..width));
        let mut rows = 0..x.rows();
        match attack {
            Attack::Noise | Attack::Steer | Attack::OneRow | Attack::OneValue => {
                if matches!(attack, Attack::OneRow | Attack::OneValue) {
                    rows = row..row + 1;
                }
                let bound = self.block.bound(&x.slice(rows.clone()), class);
                for (row, bound) in rows.zip(bound.rows()) {
                    let push = match attack {
                        Attack::Steer => self.direction.clone(),
                        Attack::OneValue => (0..width).map(|c| f32::from(c == column)).collect(),
                        _ => vector::unit(vector::normal(width, &mut self.rng)),
                    };
                    let start = match attack == Attack::Steer && strength <= 1.0 {
                        true => bound.reference().to_vec(),
                        false => honest.row(row).iter().map(|y| f64::from(*y)).collect(),
                    };
                    y.row_mut(row).copy_from_slice(&self.pushed(&start, &push, bound, strength));
                }
            }
            Attack::SteerAnew
            | Attack::SplitChannels
            | Attack::SplitRows
            | Attack::SteerOneValue
            | Attack::ShrinkBranch => y = self.split(attack, strength, target),
            Attack::Scale => y = self.scaled(target, strength),
            Attack::Skip => y = x.clone(),
            Attack::Cheaper => {
                let cheap = self
                    .cheap_block
                    .get_or_insert_with(|| self.block.with_weight_bits(self.bits).into());
                y = cheap.run(x, &self.arithmetic);
            }
            Attack::Replay => y = self.replayed(honest),
            Attack::NonFinite => {
                y.row_mut(row)[column] = *NOT_FINITE.choose(&mut self.rng).expect("not empty");
            }
            Attack::FrameNext => {
                match target.victim.filter(|_| self.position + 1 < self.model.stages()) {
                    Some(victim) => y = self.framed(x, &victim, strength),
                    None => y = self.alter_stand_in(Attack::Noise, strength, target),
                }
            }
            Attack::BadReceipt | Attack::Stall | Attack::SpoilPrefix => {}
            Attack::SmallCache | Attack::Forget | Attack::SkipLayer | Attack::ChooseWords => {
                unreachable!("a scenario with no language model has no such attack")
            }
        }
        class.round(y.values_mut());
        y
    }

    fn pushed(&self, start: &[f64], push: &[f32], bound: &RowBound, strength: f32) -> Vec<f32> {
        calibrate(strength, bound.radius(), |size| {
            let values = start.iter().zip(push).map(|(y, push)| y + size * f64::from(*push));
            let mut row: Vec<f32> = values.map(|y| y as f32).collect();
            self.arithmetic.class.round(&mut row);
            (bound.drift(&row), row)
        })
    }

    /// One factor for all rows, so only the worst of them drifts by `strength`.
    fn scaled(&self, target: Target, strength: f32) -> Matrix {
        let class = self.arithmetic.class;
        let bound = self.block.bound(target.x, class);
        calibrate(strength, 4.0 * f64::from(class.roundoff()), |size| {
            let (mut y, factor) = (target.honest.clone(), 1.0 + size.min(1.0));
            y.values_mut().iter_mut().for_each(|y| *y = (f64::from(*y) * factor) as f32);
            class.round(y.values_mut());
            (bound.drift(&y).into_iter().fold(0.0, f32::max), y)
        })
    }

    /// Without an earlier output of this size it repeats the rows of another, or sends zeros.
    fn replayed(&mut self, honest: &Matrix) -> Matrix {
        let mut y = Matrix::zeros(honest.rows(), honest.width());
        let nearest = self.earlier.range(honest.rows()..).next().or(self.earlier.last_key_value());
        if let Some((_, earlier)) = nearest {
            let values = earlier.values().iter().cycle();
            y.values_mut().iter_mut().zip(values).for_each(|(y, earlier)| *y = *earlier);
        }
        self.remember(honest);
        y
    }
}

/// What came of one size.
struct Attempt<T> {
    size: f64,
    drift: f32,
    made: T,
}

/// Finds the size at which `make` drifts by `strength`, to half a percent where rounding allows.
/// `unit` is about the size for a drift of 1.
fn calibrate<T>(strength: f32, unit: f64, mut make: impl FnMut(f64) -> (f32, T)) -> T {
    const STEPS: usize = 24;
    const GUESSES: usize = 4;
    let mut attempt = |size| {
        let (drift, made) = make(size);
        Attempt { size, drift, made }
    };
    // The nearest attempts so far on either side of `strength`.
    let (mut low, mut high) = (attempt(0.0), None);
    if low.drift >= strength {
        return low.made;
    }
    let (mut size, floor) = (unit * f64::from(strength), f64::from(low.drift).powi(2));
    // A hair to the side of `strength` that is away from the bound.
    let wanted = f64::from(strength) * if strength > 1.0 { 1.0025 } else { 0.9975 };
    for step in 0..STEPS {
        let latest = attempt(size);
        let drift = f64::from(latest.drift);
        if (drift / wanted - 1.0).abs() < 0.002 {
            return latest.made;
        }
        if latest.drift > strength {
            high = Some(latest)
        } else {
            low = latest
        }
        let ceiling = high.as_ref().map_or(3.0 * size, |high| high.size);
        // Squares of drifts add up, until rounding makes steps of them; then only halving helps.
        let guess = size * ((wanted * wanted - floor) / (drift * drift - floor)).sqrt();
        let is_sound = step < GUESSES && guess > low.size && guess < ceiling;
        size = if is_sound { guess } else { (low.size + ceiling) / 2.0 };
        if ceiling - low.size < 1e-3 * ceiling {
            break;
        }
    }
    high.filter(|_| strength > 1.0).unwrap_or(low).made
}
