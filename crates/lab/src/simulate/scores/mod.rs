//! What a cheater really sends, and what an auditor finds in a hop: by real arithmetic, or drawn
//! from a [`Stock`] of hops that were really computed.

mod real;
mod stock;

use std::{fmt, sync::Arc};

use hearthmesh_judge::Reader;
use hearthmesh_model::{Arithmetic, Block, Class, Dither, Element, Matrix};
use hearthmesh_protocol::{
    Digest, Exhibit, Finding, Hop, Outcome, PoolSecret, PublicKey, Reading, RequestId, Stage,
    StageSet, message::Scope,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;
use serde::Serialize;

pub use self::stock::Stock;
use self::stock::{Deed, Sample, Shelf, Situation};
use super::{Framing, Settings, career::Career, trips::Trip};
use crate::{
    arrivals::Arrivals,
    cheater::mix,
    scenario::{Attack, Scenario},
};

/// The rows that may be really computed at each stage over all runs, at a width of 256: about a
/// minute of one core.
const REAL_ROWS_MAX: f64 = 60_000.0;
/// An altered row costs as much as this many audited ones, and one that a framer searched for more.
const ALTERED_ROW_COST: f64 = 3.0;
const FRAMED_ROW_COST: f64 = 15.0;
const BUSIEST_USER: u64 = 0;
/// Under a ramp, pooled scores follow the strength in so many steps.
const RAMP_STEPS: f32 = 8.0;

/// Where audited hops get their scores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Scores {
    /// Every audited or altered hop is really computed.
    Real,
    /// They are drawn from pools of really computed ones.
    Pooled,
}

/// Who computes a hop.
#[derive(Clone, Copy, Debug)]
pub struct Hand {
    pub arithmetic: Arithmetic,
    /// The arithmetic whose pooled scores stand for its own.
    pub stocked: Arithmetic,
}

/// What a cheater did to a trip.
#[derive(Clone, Debug)]
pub struct Alteration {
    pub career: usize,
    pub position: usize,
    attack: Attack,
    strength: f32,
    bits: u32,
    /// Whether an audit would find a hit.
    pub beyond: bool,
    /// What it alone does to the answer, if it was drawn from the stock.
    divergence: f32,
    /// If it was really computed.
    output: Option<Box<Matrix>>,
}

/// One audit, as far as its scores depend on it.
#[derive(Clone, Copy)]
pub struct Exam<'a> {
    pub trip: &'a Trip,
    pub hands: &'a [Hand],
    pub scope: Scope,
    /// The hops of which both tensors were shown.
    pub seen: StageSet,
}

/// What came of an alteration.
pub struct Made {
    pub beyond: bool,
    pub finite: bool,
}

/// One run's means of scoring.
pub struct Bench<'a> {
    pub stock: &'a Stock,
    settings: Settings,
    reader: Reader,
    rng: ChaCha8Rng,
    secret: u64,
    /// Saves taking the stock's lock.
    shelves: FxHashMap<Situation, Arc<Shelf>>,
    /// Honest routes' answers that were compared with the reference, and the wrong ones among them.
    pub answers_checked: u64,
    pub answers_wrong: u64,
}

impl Hand {
    /// For a hop in `exact`. Its score takes no arithmetic, and to the next hop it is as any `fp32`.
    pub fn exact() -> Self {
        let arithmetic = stock::ordinary(Class::Fp32);
        Self { arithmetic, stocked: arithmetic }
    }
}

impl Scores {
    /// Real arithmetic, if so many `runs` of `scenario` can afford it.
    pub fn affordable(scenario: &Scenario, runs: usize) -> Self {
        if scenario.pool.model.is_some() {
            return Self::Pooled;
        }
        let altering = scenario.cheaters.iter().map(|cheater| match cheater.attack {
            Attack::FrameNext => FRAMED_ROW_COST * cheater.share,
            _ => ALTERED_ROW_COST * cheater.share,
        });
        let altering = altering.sum::<f64>() / f64::from(scenario.pool.per_stage());
        let share = hearthmesh_judge::coverage(&Default::default(), 0) + altering;
        let row_cost = share * runs as f64 * scenario.pool.row_cost().max(0.05);
        let mut cost = 0.0;
        let too_much = Arrivals::new(scenario).any(|arrival| {
            cost += row_cost * arrival.input.rows as f64;
            cost > REAL_ROWS_MAX
        });
        if too_much { Self::Pooled } else { Self::Real }
    }
}

impl fmt::Display for Scores {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(if *self == Self::Real { "real" } else { "pooled" })
    }
}

impl<'a> Bench<'a> {
    pub fn new(stock: &'a Stock, secret: &PoolSecret, settings: Settings) -> Self {
        let mut rng = ChaCha8Rng::from_seed(secret.derive("simulated bench"));
        Self {
            stock,
            settings,
            reader: Reader::new(secret, stock.model()),
            secret: rng.random(),
            rng,
            shelves: FxHashMap::default(),
            answers_checked: 0,
            answers_wrong: 0,
        }
    }

    pub fn secret_number(&mut self) -> u64 {
        self.rng.random()
    }

    /// Lets the cheater with this `index` alter its hop of `trip`.
    pub fn alter(
        &mut self,
        trip: &mut Trip,
        hands: &[Hand],
        (index, careers): (usize, &mut [Career]),
        mut strength: f32,
    ) -> Made {
        let plan = careers[index].plan();
        let (position, attack) = (plan.volunteer.stage.position(), plan.attack);
        if self.settings.scores == Scores::Pooled && strength < plan.strength as f32 {
            let step = plan.strength as f32 / RAMP_STEPS;
            strength = (strength / step).floor().max(0.5) * step;
        }
        trip.alterations.push(Alteration {
            career: index,
            position,
            attack,
            strength,
            bits: plan.bits,
            beyond: false,
            divergence: 0.0,
            output: None,
        });
        let mut made = match self.settings.scores {
            _ if attack == Attack::BadReceipt => Made { beyond: false, finite: true },
            Scores::Real => {
                let (x, y) = self.compute_hop(trip, hands, position, careers);
                let class = hands[position].arithmetic.class;
                let beyond = self.stock.model().block(position).measure(&x, &y, class).beyond;
                let finite = y.values().iter().all(|value| value.is_finite());
                trip.alterations.last_mut().expect("it was just pushed").output = Some(y.into());
                Made { beyond: beyond.is_some(), finite }
            }
            Scores::Pooled => {
                let Sample { beyond, finite, divergence, .. } = self.draw(trip, hands, position);
                trip.alterations.last_mut().expect("it was just pushed").divergence = divergence;
                Made { beyond, finite }
            }
        };
        made.beyond |= trip.is_exact(position) && attack != Attack::BadReceipt;
        trip.alterations.last_mut().expect("it was just pushed").beyond = made.beyond;
        made
    }

    /// A finding for each hop in the exam's scope.
    pub fn examine(&mut self, exam: Exam, careers: &mut [Career]) -> Vec<Finding> {
        let Exam { trip, seen, .. } = exam;
        let mut findings = match self.settings.scores {
            Scores::Real => self.examine_really(exam, careers),
            Scores::Pooled => self.examine_by_stock(exam),
        };
        let glitch_rate = self.settings.glitch_rate;
        for finding in findings.iter_mut().filter(|it| seen.contains(it.stage)) {
            if trip.exact.contains(finding.stage) {
                finding.outcome = exact_outcome(trip, finding.stage);
            } else if glitch_rate > 0.0 && self.rng.random_bool(glitch_rate) {
                finding.outcome = hit(trip.request, finding.stage, 1.0 + f32::EPSILON);
            } else if let Some(framing) = self.framing_of(trip) {
                let reading = finding.outcome.reading().copied().unwrap_or_default();
                finding.outcome = match framing {
                    Framing::FarHits => {
                        Outcome::Far { is_measured: true, drift: 2.0, departed: None }
                    }
                    Framing::Signs => {
                        Outcome::Within(Reading { has_loud_row: true, sketch: [100; _], ..reading })
                    }
                };
            }
        }
        findings
    }

    /// What the test of the answer finds. Pooled scores leave out what honest hops do to it.
    pub fn divergence(&self, Exam { trip, hands, .. }: Exam, careers: &mut [Career]) -> f32 {
        match self.settings.scores {
            _ if self.framing_of(trip).is_some() => f32::MAX,
            Scores::Real if self.stock.model().language().is_some() => {
                self.diverge_really(trip, hands, careers)
            }
            _ => trip.alterations.iter().map(|it| it.divergence).fold(0.0, f32::max),
        }
    }

    fn framing_of(&self, trip: &Trip) -> Option<Framing> {
        self.settings.framing.filter(|_| trip.job.cargo.user == Some(BUSIEST_USER))
    }

    fn examine_by_stock(&mut self, exam: Exam) -> Vec<Finding> {
        let Exam { trip, hands, scope, seen } = exam;
        let mut findings = Vec::<Finding>::with_capacity(hands.len());
        for stage in scope.hops.iter() {
            let follows_a_reading = findings.last().is_some_and(|before| {
                stage.previous() == Some(before.stage)
                    && matches!(before.outcome, Outcome::Within(_))
            });
            let sample = seen.contains(stage).then(|| self.draw(trip, hands, stage.position()));
            let outcome = match sample {
                None => Outcome::Unseen,
                Some(Sample { beyond: true, drift, .. }) => hit(trip.request, stage, drift),
                Some(Sample { reading, .. }) if follows_a_reading => Outcome::Within(reading),
                Some(Sample { reading, .. }) => {
                    Outcome::Within(Reading { alignment: None, excess: false, ..reading })
                }
            };
            findings.push(Finding { stage, outcome });
        }
        findings
    }

    /// The same input through the same volunteers always draws the same score, as its rounding
    /// would repeat. That is what makes a popular input dangerous.
    fn draw(&mut self, trip: &Trip, hands: &[Hand], position: usize) -> Sample {
        let deed = |position: usize| {
            let altered = trip.alterations.iter().find(|it| it.position == position);
            Deed::new(&hands[position], altered.map(|it| (it.attack, it.strength)))
        };
        let upstream = position.checked_sub(1).map(deed);
        let mut situation = Situation::new(position, trip.job.input.kind, upstream, deed(position));
        let own = trip.alterations.iter().find(|it| it.position == position);
        situation.bits = own.map_or(situation.bits, |it| it.bits);
        let shelf = self.shelves.entry(situation).or_insert_with(|| self.stock.shelf(situation));

        let route = trip.route[..=position].iter();
        let mut number =
            route.fold(trip.job.input.seed, |sum, id| sum.rotate_left(13) ^ u64::from(id.0));
        let is_new = trip.alterations.first().is_some_and(|first| first.position <= position);
        if is_new {
            number ^= u128::from_le_bytes(trip.request.0) as u64;
        }
        shelf.draw(mix(number ^ self.secret))
    }
}

/// What an honest volunteer passes on.
pub fn run_dithered(
    block: &dyn Block,
    x: &Matrix,
    machine: &Arithmetic,
    rng: &mut impl Rng,
) -> Matrix {
    let dither = Dither::new(x, machine.class, Dither::SHARE, rng);
    let mut y = block.run(&dither.input, machine);
    dither.undo(&mut y);
    machine.class.round(y.values_mut());
    y
}

/// An honest hop in `exact` has no error at all, and any alteration is a hit.
fn exact_outcome(trip: &Trip, stage: Stage) -> Outcome {
    if !trip.alterations.iter().any(|it| it.position == stage.position() && it.beyond) {
        return Outcome::Within(Reading::default());
    }
    let mut exhibit = hollow_exhibit(trip.request, stage);
    exhibit.hop.class = Class::Exact;
    Outcome::Beyond { drift: f32::MAX, exhibit }
}

fn hit(request: RequestId, stage: Stage, drift: f32) -> Outcome {
    Outcome::Beyond { drift, exhibit: hollow_exhibit(request, stage) }
}

/// The judge trusts auditors and never opens an exhibit, so no rows are cut and nothing is signed.
fn hollow_exhibit(request: RequestId, stage: Stage) -> Box<Exhibit> {
    let nothing = Digest { element: Element::F32, hash: [0; 32] };
    Box::new(Exhibit {
        attachments: Vec::new(),
        hop: Hop {
            request,
            model: [0; 32],
            stage,
            volunteer: PublicKey([0; 32]),
            class: Class::Fp32,
            rows: 0,
            width: 0,
            input: nothing,
            output: nothing,
        },
        signature: Default::default(),
        row: 0,
        input_rows: 0..0,
        input_proof: Default::default(),
        output_proof: Default::default(),
        seed: 0,
    })
}
