//! A pool without a network: real keys, real arithmetic where a test asks for it, and a judge.

use std::sync::{Arc, LazyLock};

use hearthmesh_audit::{Block, Calibrated, Reader, Residual};
use hearthmesh_emulator::{Arithmetic, Emulate};
use hearthmesh_judge::{Budget, Judge, Verdict, VerdictKind, coverage};
use hearthmesh_model::{Class, Matrix, Model, STAGES_DEFAULT, Tensor};
use hearthmesh_protocol::{
    Address, Audit, Batch, BatchId, Cause, Digest, Enrolment, Finding, Findings, Hop, Hops,
    Identity, Orders, Outcome, Reading, Report, RequestId, RoleSecret, RowProof, Stage, StageSet,
    Terms, VolunteerId,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

/// For tests that feed stray hits, far more often than honest volunteers have them.
pub const GLITCHY: Budget = Budget { glitch_rate: 1e-4, ..Budget::LANGUAGE };
pub const WIDTH: usize = 256;
pub const SECRET: RoleSecret = RoleSecret([7; 32]);
pub static MODEL: LazyLock<Model> = LazyLock::new(|| Model::generate(1, WIDTH));

/// `s3-0` and `s4-0`.
pub const THIRD: VolunteerId = VolunteerId(2);
pub const FOURTH: VolunteerId = VolunteerId(3);

pub struct Bench {
    pub judge: Judge,
    pub rng: ChaCha8Rng,
    pub class: Class,
    /// What [`Self::examine`] audits by.
    pub model: Model,
    /// Whose requests are audited; canaries' if none.
    pub user: Option<u64>,
    pub verdicts: Vec<Verdict>,
    /// The last batch applied.
    pub batch: Batch,
    coverage: f64,
    reader: Reader,
    /// Signed and cut once, for tests in which nobody opens it.
    any_row_proof: Option<Box<RowProof>>,
}

pub fn stage_of(volunteer: VolunteerId) -> Stage {
    Stage::at(volunteer.0 as usize % STAGES_DEFAULT).expect("a remainder")
}

pub fn block_of(volunteer: VolunteerId) -> Arc<dyn Block> {
    MODEL.block(stage_of(volunteer).position())
}

/// So many hops that ended their requests.
pub fn requests(count: u64) -> Hops {
    Hops { begun: count, ended: count }
}

pub fn identity(volunteer: VolunteerId) -> Identity {
    Identity::from_seed(blake3::hash(&volunteer.0.to_le_bytes()).into())
}

impl Bench {
    /// Three pipelines, all of one class.
    pub fn new(class: Class) -> Self {
        Self::with(Budget::default(), 3, class, 1)
    }

    pub fn with(budget: Budget, pipelines: u32, class: Class, seed: u64) -> Self {
        let id = BatchId { gateway: 0, incarnation: 1, sequence: 0 };
        let mut bench = Self {
            judge: Judge::new(budget),
            rng: ChaCha8Rng::seed_from_u64(seed),
            class,
            model: MODEL.clone(),
            user: None,
            verdicts: Vec::new(),
            batch: Batch { id, time_ms: 0, entropy: [0; 32], reports: Vec::new() },
            coverage: coverage(&budget, 0),
            reader: Reader::new(&SECRET, &MODEL),
            any_row_proof: None,
        };
        let founders =
            (0..pipelines * STAGES_DEFAULT as u32).map(|id| bench.enrolment(VolunteerId(id)));
        bench.submit(founders.collect());
        bench
    }

    pub fn enrolment(&self, volunteer: VolunteerId) -> Report {
        let (serial, stage) = (volunteer.0.into(), stage_of(volunteer));
        Report::Enrol(Enrolment {
            invitation: Terms { serial, stage, index: None, formerly: None }.into(),
            key: identity(volunteer).public_key(),
            class: self.class,
            address: Address::Tcp(String::new()),
        })
    }

    pub fn submit(&mut self, reports: Vec<Report>) {
        self.batch.id.sequence += 1;
        let mut begun = std::collections::BTreeMap::new();
        for report in &reports {
            if let Report::Audit(audit) = report {
                audit.route.iter().for_each(|id| *begun.entry(*id).or_default() += requests(1));
            }
        }
        self.batch.reports = [vec![Report::Begun(begun)], reports].concat();
        self.verdicts.extend(self.judge.apply(&self.batch));
    }

    /// With a batch in each.
    pub fn pass_hours(&mut self, hours: u64) {
        for _ in 0..hours {
            self.batch.time_ms += 3_600_000;
            self.submit(Vec::new());
        }
    }

    /// An audit of the pipeline that `volunteer` was founded in, from its stage on.
    pub fn audit(&mut self, volunteer: VolunteerId, cause: Cause, outcomes: Vec<Outcome>) -> Audit {
        let first = volunteer.0 - volunteer.0 % STAGES_DEFAULT as u32;
        let stages = Stage::all(STAGES_DEFAULT).skip(stage_of(volunteer).position());
        let hops = stages.zip(outcomes).map(|(stage, outcome)| Finding { stage, outcome });
        let route = (0..STAGES_DEFAULT).map(|at| VolunteerId(first + at as u32)).collect();
        let findings = Findings { hops: hops.collect(), ..Findings::default() };
        Audit {
            exact: match self.judge.roster().members.get(&volunteer) {
                Some(member) if self.is_exact(volunteer) || member.class == Class::Exact => {
                    StageSet::only(stage_of(volunteer))
                }
                _ => StageSet::NONE,
            },
            user: self.user,
            begun_after_ms: self.judge.now_ms(),
            ..Audit::new(RequestId(self.rng.random()), route, cause, findings)
        }
    }

    /// Tells the judge of so many hops of which it will hear nothing more, and lets time pass.
    pub fn begin(&mut self, volunteer: VolunteerId, hops: u32) {
        self.submit(vec![Report::Begun(
            [(volunteer, Hops { begun: hops.into(), ..Hops::default() })].into(),
        )]);
        self.batch.time_ms += 1;
        self.submit(Vec::new());
    }

    /// Tells the judge of one hop.
    pub fn report(&mut self, volunteer: VolunteerId, cause: Cause, outcome: Outcome) {
        let audit = self.audit(volunteer, cause, vec![outcome]);
        self.submit(vec![Report::Audit(audit)]);
    }

    /// Tells the judge of `count` made-up honest hops.
    pub fn report_clean(&mut self, volunteer: VolunteerId, cause: Cause, count: usize) {
        for _ in 0..count {
            let outcome = Outcome::Within(self.reading(0.3));
            self.report(volunteer, cause, outcome);
        }
    }

    /// A made-up hop whose error points anywhere.
    pub fn reading(&mut self, level: f32) -> Reading {
        Reading { level, sketch: self.rng.random(), ..Reading::default() }
    }

    /// A made-up hit on a new request.
    pub fn hit(&mut self) -> Outcome {
        if self.any_row_proof.is_none() {
            let x = self.input(1);
            let Outcome::Beyond { row_proof, .. } = self.examine(THIRD, &x, &x, None).0 else {
                panic!("skipping the block is beyond the bound");
            };
            self.any_row_proof = Some(row_proof);
        }
        let mut row_proof = self.any_row_proof.clone().expect("just made");
        row_proof.hop.request = RequestId(self.rng.random());
        row_proof.hop.first = row_proof.hop.request;
        Outcome::Beyond { drift: 1.05, row_proof }
    }

    /// What an auditor finds when `volunteer` has signed for `y`.
    pub fn examine(
        &mut self,
        volunteer: VolunteerId,
        x: &Matrix,
        y: &Matrix,
        before: Option<&Residual>,
    ) -> (Outcome, Option<Residual>) {
        let (input, output) = (Tensor::pack(x), Tensor::pack(y));
        let request = RequestId(self.rng.random());
        let hop = Hop {
            rewinds: None,
            request,
            first: request,
            model: self.model.id(),
            stage: stage_of(volunteer),
            volunteer: identity(volunteer).public_key(),
            class: self.class,
            rows: x.rows() as u32,
            width: x.width() as u32,
            input: Digest::of(&input),
            output: Digest::of(&output),
        };
        let signed = (&hop, hop.sign(&identity(volunteer)).signature);
        let block = self.model.block(hop.stage.position());
        let found = self.reader.examine(&*block, signed, 0, (&input, &output), before);
        found.expect("just signed")
    }

    /// Audits one real hop, and tells the judge.
    pub fn check(&mut self, volunteer: VolunteerId, cause: Cause, x: &Matrix, y: &Matrix) {
        let (outcome, _) = self.examine(volunteer, x, y, None);
        self.report(volunteer, cause, outcome);
    }

    pub fn input(&mut self, rows: usize) -> Matrix {
        let values = (0..rows * WIDTH).map(|_| self.rng.sample::<f32, _>(StandardNormal));
        Matrix::new(WIDTH, values.collect()).expect("whole rows")
    }

    pub fn honest(&self, volunteer: VolunteerId, x: &Matrix) -> Matrix {
        let machine =
            Arithmetic::draw(self.class, &mut ChaCha8Rng::seed_from_u64(volunteer.0.into()));
        block_of(volunteer).run(x, &machine)
    }

    /// The exact result, pushed along `push` until the drift after rounding is about `strength`.
    pub fn pushed(
        &self,
        volunteer: VolunteerId,
        x: &Matrix,
        push: &Matrix,
        strength: f32,
    ) -> Matrix {
        let bound = block_of(volunteer).bound(x, self.class);
        let rows = bound.rows().iter().flat_map(|bound| {
            let at = |size: f64| {
                let pairs = bound.reference().iter().zip(push.row(0));
                let mut y: Vec<_> =
                    pairs.map(|(y, push)| (y + size * f64::from(*push)) as f32).collect();
                self.class.round(&mut y);
                y
            };
            let (mut weak, mut strong) = (0.0, f64::from(strength) * bound.radius());
            for _ in 0..12 {
                let middle = (weak + strong) / 2.0;
                *if bound.drift(&at(middle)) < strength { &mut weak } else { &mut strong } = middle;
            }
            at(strong)
        });
        Matrix::new(WIDTH, rows.collect()).expect("whole rows")
    }

    pub fn orders(&self, volunteer: VolunteerId) -> Orders {
        self.judge.roster().members[&volunteer].orders
    }

    pub fn are_separated(&self, upstream: VolunteerId, downstream: VolunteerId) -> bool {
        self.judge.roster().separated.contains(&(upstream, downstream))
    }

    pub fn flagged(&self) -> Vec<VolunteerId> {
        self.named(VerdictKind::Flagged)
    }

    pub fn named(&self, kind: VerdictKind) -> Vec<VolunteerId> {
        self.verdicts.iter().filter(|it| it.kind == kind).map(|it| it.volunteer).collect()
    }

    /// Why a gateway would audit the next hop of `volunteer`, if it would.
    pub fn draw(&mut self, volunteer: VolunteerId) -> Option<Cause> {
        let Orders { quarantined, drawn, .. } = self.orders(volunteer);
        match self.rng.random_bool(self.coverage) {
            false if quarantined => Some(Cause::Quarantine),
            chance => (chance || drawn).then_some(Cause::Drawn),
        }
    }

    /// A request through `volunteer`, audited as its orders say. `find` is told if the hop is in `exact`.
    pub fn request(
        &mut self,
        volunteer: VolunteerId,
        find: impl FnOnce(&mut Self, bool) -> Outcome,
    ) {
        self.batch.time_ms += 1;
        let Some(cause) = self.draw(volunteer) else {
            return self.submit(vec![Report::Begun([(volunteer, requests(1))].into())]);
        };
        let outcome = find(self, self.is_exact(volunteer));
        self.report(volunteer, cause, outcome);
    }

    /// Whether its term has it serve the present user in `exact`.
    pub fn is_exact(&self, volunteer: VolunteerId) -> bool {
        Orders { withheld: false, ..self.orders(volunteer) }.is_exact_for(self.user)
    }

    /// A made-up hit in `exact`, or in the volunteer's own class.
    pub fn hit_in(&mut self, is_exact: bool) -> Outcome {
        let mut hit = self.hit();
        if let (true, Outcome::Beyond { row_proof, .. }) = (is_exact, &mut hit) {
            row_proof.hop.class = Class::Exact;
        }
        hit
    }

    pub fn clean(&mut self) -> Outcome {
        Outcome::Within(self.reading(0.3))
    }

    /// What an auditor finds when `volunteer` was asked for `exact`, and has signed for `y`.
    pub fn examine_exactly(&mut self, volunteer: VolunteerId, x: &Matrix, y: &Matrix) -> Outcome {
        let declared = std::mem::replace(&mut self.class, Class::Exact);
        let (outcome, _) = self.examine(volunteer, x, y, None);
        self.class = declared;
        outcome
    }

    /// One request on which `volunteer` pushes every row by `strength`, in whatever class.
    pub fn steer(&mut self, volunteer: VolunteerId, push: &Matrix, strength: f32) {
        self.request(volunteer, |bench, is_exact| {
            let x = bench.input(2);
            let y = bench.pushed(volunteer, &x, push, strength);
            match is_exact {
                true => bench.examine_exactly(volunteer, &x, &y),
                false => bench.examine(volunteer, &x, &y, None).0,
            }
        });
    }
}
