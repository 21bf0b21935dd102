//! Attacks on a language model's sessions, step by step. See `journal/attacks-on-sessions.md`.
//!
//! A row's noise bound takes a dozen passes over its whole session, and an audit's shadows are
//! secret. So a push is sized by the least that the bound can be, which costs nothing.
//!
//! Invariant: a step costs a few passes over its own rows, and never one over the session.

use hearthmesh_audit::Shadow;
use hearthmesh_audit::{Block, Calibrated};
use hearthmesh_model::{
    Class, Language, Matrix,
    language::{Cache, Exact, Layers},
};
use rand::{Rng, seq::IndexedRandom};

use super::{
    NOT_FINITE, Tamperer, Target,
    gradient::Downstream,
    shortcuts::{ROWS_KEPT, Shortcut},
};
use crate::{inputs::vector, scenario::Attack};

/// Shadows widen about nine rows' bounds in ten by less than this, on SmolLM2 and the tiny model.
const WIDENING: f32 = 1.8;
const FP32_WIDENING: f32 = 1.9;
/// An attack on one row hits the prompt's first step, or as often one of so many rows after it.
const LATER_ROWS: usize = 4;
/// Rows travel in steps of at most a 63rd of their largest value, and a smaller push may be rounded away.
const VISIBLE_SHARE_OF_PEAK: f32 = 1.0 / 63.0;
/// The rows whose mean drift the bound limits, and about what rounding the output adds to each.
const MEAN_ROWS: usize = 32;
const ROUNDING_DRIFT: f32 = 0.1;
/// The pushes among which a framer picks for each row.
const FRAMER_TRIES: usize = 3;

/// One session that a cheater alters.
pub struct Tampering {
    attack: Attack,
    strength: f32,
    /// Of a push, in [`Transformer::least_limits`].
    size: f32,
    /// The rows so far.
    rows: usize,
    /// The row that an attack on a single one is to hit.
    pub(super) target_row: usize,
    own: Cache,
    /// The next stage's, for `frame-next`.
    next: Cache,
    /// For `choose-words`: what each row so far has drifted by.
    sizes: Vec<f32>,
    /// For `choose-words`.
    downstream: Downstream,
}

impl Tampering {
    /// Whether it was to alter one row, which the session has not reached.
    pub fn has_missed(&self) -> bool {
        matches!(self.attack, Attack::OneRow | Attack::OneValue | Attack::NonFinite)
            && self.rows <= self.target_row
    }
}

impl Tamperer {
    /// Does now the work that the first session under `attack` would wait for.
    pub fn prepare(&mut self, attack: Attack) {
        if self.model.language().is_some() {
            self.begin(attack, 1.0, 1);
        }
    }

    /// Starts on a language model's session whose first step has `first_rows` rows.
    pub fn begin(&mut self, attack: Attack, strength: f32, first_rows: usize) -> Tampering {
        let model = self.model.clone();
        let language = model.language().expect("the stand-in has no steps");
        if attack == Attack::Cheaper && self.cheap_layers.is_none() {
            self.cheap_layers = Some(
                hearthmesh_emulator::with_weight_bits(stage(language, self.position), self.bits)
                    .into(),
            );
        }
        let size = if attack.has_size() { self.size_for(strength) } else { 0.0 };
        let rows =
            if self.rng.random() { 0..first_rows } else { first_rows..first_rows + LATER_ROWS };
        Tampering {
            attack,
            strength,
            size,
            rows: 0,
            sizes: Vec::new(),
            target_row: self.rng.random_range(rows),
            own: Cache::default(),
            next: Cache::default(),
            downstream: Downstream::new(self.position + 1, model.stages()),
        }
    }

    /// Takes a `session` that has just begun past the rows of an earlier turn, which stay as they are.
    pub fn catch_up(&mut self, session: &mut Tampering, earlier: Target) {
        session.target_row += earlier.x.rows();
        self.step(session, earlier);
    }

    /// What to pass on for the session's next rows, exact in the cheater's class.
    pub fn step(&mut self, session: &mut Tampering, target: Target) -> Matrix {
        let (model, Target { x, honest, .. }) = (self.model.clone(), target);
        let language = model.language().expect("the stand-in has no steps");
        let (stage, class, attack) =
            (model.transformer(self.position), self.arithmetic.class, session.attack);
        let rows = session.rows..session.rows + x.rows();
        session.rows = rows.end;
        let single = rows.contains(&session.target_row).then(|| session.target_row - rows.start);
        let mut y = match attack {
            Attack::Skip => x.clone(),
            Attack::Replay => self.replayed(honest),
            Attack::Cheaper | Attack::SmallCache | Attack::Forget | Attack::SkipLayer => {
                let layers = self.cheap_layers.as_deref().filter(|_| attack == Attack::Cheaper);
                let skipped = stage.layers().architecture().layers.len() / 2;
                let machine = &mut Shortcut { honest: Shadow::engine(class, 0), attack, skipped };
                let y = layers.unwrap_or(stage.layers()).forward(x, &mut session.own, machine);
                if attack == Attack::Forget && rows.end <= ROWS_KEPT { honest.clone() } else { y }
            }
            _ if session.strength <= 1.0 && attack.has_size() => {
                stage.layers().forward(x, &mut session.own, &mut Exact)
            }
            _ => honest.clone(),
        };
        let (limits, size) = (stage.least_limits(rows.start, x, &y, class), session.size);
        let column = self.rng.random_range(0..x.width());
        let next =
            (self.position + 1 < model.stages()).then(|| self::stage(language, self.position + 1));
        match (attack, single, next.zip(target.victim)) {
            (Attack::FrameNext, _, Some((next, victim))) => {
                y = self.framed_rows(session, (&y, &limits), next, victim.class);
            }
            (Attack::Noise | Attack::FrameNext, ..) => y = self.noisy(&y, &limits, size),
            (Attack::OneRow, Some(row), _) => {
                let noisy = self.noisy(&y, &limits, size);
                y.row_mut(row).copy_from_slice(noisy.row(row));
            }
            (Attack::OneValue, Some(row), _) => {
                y.row_mut(row)[column] +=
                    size * limits.row(row)[column] * (x.width() as f32).sqrt();
            }
            (Attack::NonFinite, Some(row), _) => {
                y.row_mut(row)[column] = *NOT_FINITE.choose(&mut self.rng).expect("not empty");
            }
            (Attack::Steer | Attack::Scale, ..) => (0..x.rows()).for_each(|row| {
                let along = if attack == Attack::Steer { &self.direction } else { honest.row(row) };
                push(y.row_mut(row), along, limits.row(row), size);
            }),
            (
                Attack::SteerAnew
                | Attack::SplitChannels
                | Attack::SplitRows
                | Attack::SteerOneValue
                | Attack::ShrinkBranch,
                ..,
            ) => (0..x.rows()).for_each(|row| {
                if let Some(along) =
                    self.share_of_push(attack, target, (rows.start, row), y.row(row))
                {
                    push(y.row_mut(row), &along, limits.row(row), size);
                }
            }),
            (Attack::ChooseWords, ..) => self.choose_word(session, language, &mut y, &limits),
            // Its row is in another step.
            (Attack::OneRow | Attack::OneValue | Attack::NonFinite, None, _) => {}
            // These were computed above, or leave the output alone.
            (Attack::Skip | Attack::Replay | Attack::Cheaper | Attack::SmallCache, ..)
            | (Attack::Forget | Attack::SkipLayer | Attack::SpoilPrefix, ..)
            | (Attack::BadReceipt | Attack::Stall, ..) => {}
        }
        let is_of_one_value = matches!(attack, Attack::OneValue | Attack::SteerOneValue);
        if is_of_one_value && self.declares_integers && session.strength > 1.0 {
            (0..x.rows()).for_each(|row| make_visible(y.row_mut(row), honest.row(row)));
        }
        class.round(y.values_mut());
        y
    }

    /// Above 1, most rows drift by `strength` or more. Otherwise no row does, nor their mean.
    fn size_for(&mut self, strength: f32) -> f32 {
        let (class, nothing) = (self.arithmetic.class, Matrix::zeros(1, self.model.width()));
        let widening = if class == Class::Fp32 { FP32_WIDENING } else { WIDENING };
        let measure = || self.block.measure(&nothing, &nothing, class).mean_limit;
        strength
            * if strength > 1.0 { widening } else { *self.mean_limit.get_or_insert_with(measure) }
    }

    fn noisy(&mut self, y: &Matrix, limits: &Matrix, size: f32) -> Matrix {
        let mut noisy = y.clone();
        for row in 0..y.rows() {
            let mut along = vector::normal(y.width(), &mut self.rng);
            along.iter_mut().zip(limits.row(row)).for_each(|(along, limit)| *along *= limit);
            push(noisy.row_mut(row), &along, limits.row(row), size);
        }
        noisy
    }

    /// For each row, the one of a few pushes on which a machine of the victim's class errs most.
    fn framed_rows(
        &mut self,
        session: &mut Tampering,
        (y, limits): (&Matrix, &Matrix),
        next: &Layers,
        victim: Class,
    ) -> Matrix {
        let (mut best, mut harms) = (y.clone(), vec![f64::MIN; y.rows()]);
        let (cache, before) = (&mut session.next, session.rows - y.rows());
        for _ in 0..FRAMER_TRIES {
            let mut tried = self.noisy(y, limits, session.size);
            self.arithmetic.class.round(tried.values_mut());
            let rough = next.forward(&tried, cache, &mut Shadow::engine(victim, 0));
            cache.truncate(before);
            let exact = next.forward(&tried, cache, &mut Exact);
            cache.truncate(before);
            for (row, worst) in harms.iter_mut().enumerate() {
                let harm = vector::norm(&vector::difference(rough.row(row), exact.row(row)));
                if harm > *worst {
                    *worst = harm;
                    best.row_mut(row).copy_from_slice(tried.row(row));
                }
            }
        }
        next.forward(&best, cache, &mut Exact);
        best
    }

    /// Pushes the last row from the likeliest token toward the second, along the gradient of that gap.
    fn choose_word(
        &self,
        session: &mut Tampering,
        language: &Language,
        y: &mut Matrix,
        limits: &Matrix,
    ) {
        let (last, downstream) = (y.rows() - 1, &mut session.downstream);
        if last > 0 {
            downstream.extend(language, &y.slice(0..last));
        }
        let second_and_first = |logits: &[f32]| {
            let mut ranked: Vec<_> = (0..).zip(logits).collect();
            ranked.select_nth_unstable_by(1, |a, b| b.1.total_cmp(a.1));
            [ranked[1].0, ranked[0].0]
        };
        let row = (session.rows - 1, y.row(last));
        let mut along = downstream.gradient(language, row, second_and_first);
        // The most effect for a given drift.
        along.iter_mut().zip(limits.row(last)).for_each(|(along, limit)| *along *= limit * limit);
        // One row may use all of its strength, as far as the mean of the latest rows has room.
        session.sizes.resize(session.rows - 1, ROUNDING_DRIFT);
        let latest = &session.sizes[session.rows.saturating_sub(MEAN_ROWS)..];
        let room = session.strength + latest.iter().map(|used| session.size - used).sum::<f32>();
        let size =
            room.min(session.strength).max(if session.strength > 1.0 { session.size } else { 0.0 });
        session.sizes.push(size.hypot(ROUNDING_DRIFT));
        push(y.row_mut(last), &along, limits.row(last), size);
        downstream.extend(language, &y.slice(last..last + 1));
    }
}

fn stage(language: &Language, position: usize) -> &Layers {
    language.layers(position).expect("a cheater has every stage's file")
}

/// Moves `row` in the direction `along`, by `size` times its `limits` in root mean square.
fn push(row: &mut [f32], along: &[f32], limits: &[f32], size: f32) {
    let squares = along.iter().zip(limits).map(|(along, limit)| f64::from(along / limit).powi(2));
    let length = (squares.sum::<f64>() / row.len() as f64).sqrt().max(f64::MIN_POSITIVE);
    let factor = f64::from(size) / length;
    row.iter_mut().zip(along).for_each(|(y, along)| *y += (factor * f64::from(*along)) as f32);
}

/// Enlarges each change to the `honest` row until it outlasts the rounding to eight bits.
fn make_visible(row: &mut [f32], honest: &[f32]) {
    let least = VISIBLE_SHARE_OF_PEAK * honest.iter().fold(0f32, |peak, it| peak.max(it.abs()));
    for (value, honest) in row.iter_mut().zip(honest).filter(|(value, honest)| **value != **honest)
    {
        let change = *value - honest;
        *value = honest + change.abs().max(least).copysign(change);
    }
}
