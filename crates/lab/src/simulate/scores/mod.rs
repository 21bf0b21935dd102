//! What a cheater really sends, and what an auditor finds in a hop: by real arithmetic, or drawn
//! from a [`Stock`] of hops that were really computed.

mod hop;
mod real;
mod stock;

use std::sync::Arc;

use hearthmesh_audit::{Calibrated, Reader, Residual};
use hearthmesh_emulator::{Arithmetic, Emulate};
use hearthmesh_model::{Class, Element};
use hearthmesh_protocol::{
    Digest, Finding, Findings, Hop, Outcome, PublicKey, Reading, RequestId, RoleSecret, RowProof,
    Stage, StageSet, message::Scope,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;

pub use self::{hop::ordinary, stock::Stock};
use self::{
    hop::{Sample, measure},
    real::Tensors,
    stock::{Conduct, Samples, Situation},
};
use super::{
    attempt::{Alteration, Attempt, Cheat},
    settings::{Scores, Settings},
};
use crate::{
    attack::{Tamperer, Target},
    cheater::mix,
    machines::Machine,
    record::fingerprint,
    scenario::{Attack, CheaterPlan, InputKind, PoolPlan},
};

const BUSIEST_USER: u64 = 0;
/// Under a ramp, pooled scores follow the strength in so many steps.
const RAMP_STEPS: f32 = 8.0;
/// In pooled scores, the founders of a pool up to this size have their very own arithmetic.
const SMALL_POOL: u32 = 8;
/// Checking an answer costs two audits, so only one in so many of those audited is checked.
const ANSWERS_PER_CHECK: u8 = 8;

/// One run's means of scoring hops.
pub struct Meter<'a> {
    pub stock: &'a Stock,
    settings: Settings,
    reader: Reader,
    rng: ChaCha8Rng,
    secret: u64,
    /// As in the scenario's pool.
    flip_rate: f64,
    /// Saves taking the stock's lock.
    samples: FxHashMap<Situation, Arc<Samples>>,
    /// Honest routes' answers that were compared with the reference, and the wrong ones among them.
    pub answers_checked: u64,
    pub answers_wrong: u64,
}

impl<'a> Meter<'a> {
    pub fn new(stock: &'a Stock, secret: &RoleSecret, settings: Settings) -> Self {
        let mut rng = ChaCha8Rng::from_seed(secret.derive("simulated bench"));
        Self {
            stock,
            settings,
            reader: Reader::new(secret, stock.model()),
            secret: rng.random(),
            rng,
            flip_rate: 0.0,
            samples: FxHashMap::default(),
            answers_checked: 0,
            answers_wrong: 0,
        }
    }

    /// The same, where honest machines flip bits.
    pub fn with_flips(self, flip_rate: f64) -> Self {
        Self { flip_rate, ..self }
    }

    /// Whether the hop was signed with a flipped bit that an audit finds. On the stand-in a coarse volunteer
    /// audits its own hop first. On a language model it signs the reference if the two differ much, and each
    /// flip in that pass is taken to be so large.
    fn is_flipped(&self, attempt: &Attempt, at: usize) -> bool {
        let lot = || mix(fingerprint(&attempt.request.0) ^ mix(self.secret ^ at as u64));
        self.flip_rate > 0.0
            && (attempt.is_exact(at) || self.stock.model().language().is_some())
            && (lot() as f64) < self.flip_rate * u64::MAX as f64
    }

    pub fn secret_number(&mut self) -> u64 {
        self.rng.random()
    }

    /// The arithmetic by which the hops of `machine` are scored.
    pub fn arithmetic_of(
        &self,
        Machine { name, arithmetic, .. }: Machine,
        pool: &PoolPlan,
    ) -> Arithmetic {
        let is_small = pool.model.is_none() && name.index.max(pool.per_stage()) <= SMALL_POOL;
        match is_small || self.settings.scores == Scores::Real {
            true => arithmetic,
            false => self.stock.machine(arithmetic.class, name),
        }
    }

    /// What the cheater of `plan` makes of its hop of `attempt`.
    pub fn alter(
        &mut self,
        attempt: &Attempt,
        arithmetics: &[Arithmetic],
        plan: &CheaterPlan,
        mut strength: f32,
        tamperer: &mut Tamperer,
    ) -> Alteration {
        let (position, attack, request) =
            (plan.volunteer.stage.position(), plan.attack, attempt.request);
        let tensors = self.tensors(attempt, arithmetics);
        if tensors.is_none() && strength < plan.strength as f32 {
            let step = plan.strength as f32 / RAMP_STEPS;
            strength = (strength / step).floor().max(0.5) * step;
        }
        let cheat = Cheat { attack, strength: strength.to_bits(), bits: plan.bits };
        let (Sample { beyond, finite, divergence, .. }, output) = match tensors {
            _ if attack == Attack::BadReceipt => {
                (Sample { finite: true, ..Sample::default() }, None)
            }
            None => (self.draw(attempt, arithmetics, position, Some(cheat)), None),
            Some(tensors) => {
                let (block, x) = (&*self.stock.model().block(position), tensors.at(position));
                let (own, victim) = (arithmetics[position], arithmetics.get(position + 1).copied());
                let target = Target { request, x, honest: &block.run(x, &own), victim };
                let y = tamperer.alter(attack, strength, target);
                (measure((&self.reader, block), (request, own.class), (x, &y), None).0, Some(y))
            }
        };
        let beyond = beyond || attempt.is_exact(position) && attack != Attack::BadReceipt;
        Alteration { position, cheat, beyond, finite, divergence, output }
    }

    /// A finding for each hop in the `scope`, of which both tensors were shown for those `seen`.
    pub fn examine(
        &mut self,
        attempt: &Attempt,
        arithmetics: &[Arithmetic],
        scope: Scope,
        seen: StageSet,
    ) -> Findings {
        let (tensors, model) = (self.tensors(attempt, arithmetics), self.stock.model());
        let mut hops = Vec::with_capacity(arithmetics.len());
        // If the stage before was inside the bound: what was left of its error, if that is real.
        let mut inside: Option<(Stage, Option<Residual>)> = None;
        for stage in scope.hops.iter() {
            let at = stage.position();
            let before = inside.take().filter(|(it, _)| stage.previous() == Some(*it));
            let cheat = attempt.altered_at(at).map(|it| it.cheat);
            let (mut sample, residual) = match &tensors {
                _ if !seen.contains(stage) => {
                    hops.push(Finding { stage, outcome: Outcome::Unseen });
                    continue;
                }
                None => (self.draw(attempt, arithmetics, at, cheat), None),
                Some(tensors) => measure(
                    (&self.reader, &*model.block(at)),
                    (attempt.request, arithmetics[at].class),
                    (tensors.at(at), tensors.at(at + 1)),
                    before.as_ref().and_then(|(_, residual)| residual.as_ref()),
                ),
            };
            if before.is_none() {
                (sample.reading.alignment, sample.reading.excess) = (None, false);
            }
            inside = (!sample.beyond).then_some((stage, residual));
            hops.push(Finding { stage, outcome: self.outcome(attempt, stage, sample) });
        }

        let mut findings = Findings { hops, ..Findings::default() };
        // Pooled scores leave out what honest hops do to the answer.
        let tests_answer = scope.answer && findings.hits().is_empty();
        findings.divergence = tests_answer.then(|| match &tensors {
            _ if self.is_framed(attempt) => f32::MAX,
            Some(tensors) if model.language().is_some() => tensors.divergence(),
            Some(tensors) if scope.is_recheck() && tensors.is_wrong() => f32::MAX,
            _ => attempt.alterations.iter().map(|it| it.divergence).fold(0.0, f32::max),
        });
        let is_sampled = model.language().is_none()
            && attempt.alterations.is_empty()
            && attempt.request.0[0].is_multiple_of(ANSWERS_PER_CHECK)
            && seen.iter().any(|it| it.position() + 1 == arithmetics.len());
        if let Some(tensors) = tensors.filter(|_| is_sampled) {
            self.answers_checked += 1;
            self.answers_wrong += u64::from(tensors.is_wrong());
        }
        findings
    }

    fn outcome(&mut self, attempt: &Attempt, stage: Stage, sample: Sample) -> Outcome {
        let (at, Sample { reading, drift, beyond, .. }) = (stage.position(), sample);
        let hit = |class, drift| hit(attempt.request, stage, class, drift);
        if self.is_flipped(attempt, at) {
            return hit(if attempt.is_exact(at) { Class::Exact } else { Class::Fp32 }, f32::MAX);
        }
        // An honest hop in `exact` has no error at all, and any alteration is a hit.
        if attempt.is_exact(at) {
            let clean = Outcome::Within(Reading::default());
            return attempt.altered_at(at).map_or(clean, |_| hit(Class::Exact, f32::MAX));
        }
        if self.settings.glitch_rate > 0.0 && self.rng.random_bool(self.settings.glitch_rate) {
            return hit(Class::Fp32, 1.0 + f32::EPSILON);
        }
        if self.is_framed(attempt) {
            return Outcome::Within(Reading { has_loud_row: true, sketch: [100; _], ..reading });
        }
        // An honest volunteer checks its hop, and signs the reference instead. That is granted only on a
        // hostile input, so that a bound that is too tight for ordinary ones still shows.
        let is_hostile = attempt.job.input.kind == InputKind::Crafted
            || attempt.alterations.iter().any(|it| it.position < at);
        match beyond {
            true if is_hostile && attempt.altered_at(at).is_none() => {
                Outcome::Within(Reading::default())
            }
            true => hit(Class::Fp32, drift),
            false => Outcome::Within(reading),
        }
    }

    fn is_framed(&self, attempt: &Attempt) -> bool {
        self.settings.frames && attempt.job.payload.user == Some(BUSIEST_USER)
    }

    /// None if scores are pooled.
    fn tensors<'b>(
        &self,
        attempt: &'b Attempt,
        arithmetics: &'b [Arithmetic],
    ) -> Option<Tensors<'b>>
    where
        'a: 'b,
    {
        let Self { stock, secret, .. } = *self;
        let real = || Tensors { stock, attempt, arithmetics, secret, known: Default::default() };
        (self.settings.scores == Scores::Real).then(real)
    }

    /// The same input through the same volunteers always draws the same score, as its rounding
    /// would repeat. That is what makes a popular input dangerous.
    fn draw(
        &mut self,
        attempt: &Attempt,
        arithmetics: &[Arithmetic],
        position: usize,
        cheat: Option<Cheat>,
    ) -> Sample {
        let upstream = (position.checked_sub(1))
            .map(|at| Conduct::new(arithmetics[at], attempt.altered_at(at).map(|it| it.cheat)));
        let own = Conduct::new(arithmetics[position], cheat);
        let situation = Situation::new(position, attempt.job.input.kind, upstream, own);
        let samples =
            self.samples.entry(situation).or_insert_with(|| self.stock.samples(situation));

        let route = attempt.route[..=position].iter();
        let mut number =
            route.fold(attempt.job.input.seed, |sum, id| sum.rotate_left(13) ^ u64::from(id.0));
        if cheat.is_some() || attempt.alterations.iter().any(|it| it.position < position) {
            number ^= u128::from_le_bytes(attempt.request.0) as u64;
        }
        samples.draw(mix(number ^ self.secret))
    }
}

/// The judge trusts auditors and never opens a row proof, so no rows are cut and nothing is signed.
fn hit(request: RequestId, stage: Stage, class: Class, drift: f32) -> Outcome {
    let (input, volunteer) = (Digest { element: Element::F32, hash: [0; 32] }, PublicKey([0; 32]));
    let (model, rows, width, output) = ([0; 32], 0, 0, input);
    let row_proof = RowProof {
        rewinds: Default::default(),
        attachments: Vec::new(),
        hop: Hop {
            rewinds: None,
            request,
            first: request,
            model,
            stage,
            volunteer,
            class,
            rows,
            width,
            input,
            output,
        },
        signature: Default::default(),
        row: 0,
        input_rows: 0..0,
        input_proof: Default::default(),
        output_proof: Default::default(),
        seed: 0,
        dither: 0,
    };
    Outcome::Beyond { drift, row_proof: row_proof.into() }
}
