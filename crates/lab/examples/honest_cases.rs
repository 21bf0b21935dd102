//! What the judge does about a pool that is entirely honest, with real arithmetic for every hop.
//!
//! Each case costs trusted CPU, so there should be next to none.
//!
//! `cargo run --release -p hearthmesh-lab --example honest_cases -- [AUDITS [CLASS]]`
//!
//! With a `CLASS`, every volunteer is the noisiest machine of that class.

use hearthmesh_judge::{Judge, Reader};
use hearthmesh_lab::{inputs::Inputs, scenario::InputKind, simulate::run_dithered};
use hearthmesh_model::{Arithmetic, Class, Matrix, Model, STAGES_DEFAULT};
use hearthmesh_protocol::{
    Address, Audit, Batch, BatchId, Cause, Enrolment, Finding, Findings, Outcome, PoolSecret,
    PublicKey, Report, RequestId, Stage, Terms, VolunteerId,
};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const WIDTH: usize = 256;
const PIPELINES: usize = 10;

struct Pool {
    model: Model,
    reader: Reader,
    machines: Vec<Arithmetic>,
}

fn main() {
    let audits = std::env::args().nth(1).map_or(20_000, |count| count.parse().expect("a count"));
    let (model, rng) = (Model::generate(1, WIDTH), &mut ChaCha8Rng::seed_from_u64(1));
    let inputs = Inputs::new(&model);
    let only = std::env::args().nth(2).map(|class| class.parse().expect("a class"));
    let machines = (0..PIPELINES * STAGES_DEFAULT).map(|index| {
        let class =
            Class::ALL[(index / STAGES_DEFAULT + index % STAGES_DEFAULT * 2) % Class::ALL.len()];
        if only.is_some() || rng.random_ratio(1, 5) {
            Arithmetic::noisiest(only.unwrap_or(class))
        } else {
            Arithmetic::draw(class, rng)
        }
    });
    let reader = Reader::new(&PoolSecret([1; 32]), &model);
    let pool = Pool { machines: machines.collect(), model, reader };

    let all = InputKind::STANDARD;
    for kinds in all.chunks(1).chain([&all[..]]) {
        let audited = (0..audits).into_par_iter().map(|seed| {
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            let kind = *kinds.choose(rng).expect("not empty");
            pool.audit(inputs.make(kind, rng.random_range(1..=8), seed), rng)
        });
        let audited: Vec<_> = audited.collect();
        let readings =
            audited.iter().flat_map(|it| &it.findings.hops).filter_map(|it| it.outcome.reading());
        let loud = readings.filter(|it| it.has_loud_row).count();
        let mut judge = Judge::default();
        let reports = pool.enrolments().chain(audited.into_iter().map(Report::Audit));
        for (report, sequence) in reports.zip(1..) {
            let id = BatchId { gateway: 0, incarnation: 1, sequence };
            judge.apply(&Batch { id, time_ms: 0, entropy: [0; 32], reports: vec![report] });
        }
        println!("{kinds:?}: {loud} loud hops; {:?}", judge.tally());
    }
}

impl Pool {
    fn enrolments(&self) -> impl Iterator<Item = Report> {
        self.machines.iter().enumerate().map(|(index, machine)| {
            let stage = Stage::at(index % STAGES_DEFAULT).expect("a remainder");
            Report::Enrol(Enrolment {
                terms: Terms { serial: index as u64, stage, index: None, formerly: None },
                key: PublicKey([index as u8; 32]),
                class: machine.class,
                address: Address::Tcp(String::new()),
            })
        })
    }

    /// Sends `x` through a pipeline.
    fn audit(&self, mut x: Matrix, rng: &mut impl Rng) -> Audit {
        let (first, request) =
            (rng.random_range(0..PIPELINES) * STAGES_DEFAULT, RequestId(rng.random()));
        let (mut hops, mut before) = (Vec::new(), None);
        for stage in Stage::all(STAGES_DEFAULT) {
            let block = self.model.block(stage.position());
            let machine = &self.machines[first + stage.position()];
            let y = run_dithered(&*block, &x, machine, rng);
            let measured = block.measure(&x, &y, machine.class);
            assert_eq!(measured.beyond, None, "an honest hop left the bound");
            let (reading, residual) =
                self.reader.read(request, (&x, &y), measured, before.as_ref());
            hops.push(Finding { stage, outcome: Outcome::Within(reading) });
            (x, before) = (y, Some(residual));
        }
        let route =
            (0..STAGES_DEFAULT).map(|position| VolunteerId((first + position) as u32)).collect();
        let findings = Findings { hops, ..Findings::default() };
        Audit {
            request,
            route,
            cause: Cause::Drawn,
            repeat: false,
            exact: Default::default(),
            user: None,
            is_whole: true,
            begun_after_ms: 0,
            findings,
        }
    }
}
