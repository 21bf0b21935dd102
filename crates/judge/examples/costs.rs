//! What the judge costs: reading a hop at an auditor, and applying it at a replica.
//!
//! `cargo run --release -p hearthmesh-judge --example costs`

use std::{hint::black_box, time::Instant};

use hearthmesh_judge::{Judge, Reader};
use hearthmesh_model::{Arithmetic, Class, Matrix, Model, STAGES_DEFAULT};
use hearthmesh_protocol::{
    Address, Audit, Batch, BatchId, Cause, Enrolment, Finding, Findings, Outcome, PoolSecret,
    PublicKey, Reading, Report, RequestId, Stage, Terms, VolunteerId, encode,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

const WIDTH: usize = 256;
const PIPELINES: u32 = 500;
const AUDITS_PER_BATCH: usize = 200;

fn main() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let model = Model::generate(1, WIDTH);
    let block = model.block(0);
    let values = (0..8 * WIDTH).map(|_| rng.sample::<f32, _>(StandardNormal));
    let x = Matrix::new(WIDTH, values.collect()).expect("whole rows");
    let y = block.run(&x, &Arithmetic::draw(Class::Bf16, rng));
    let (reader, measured) =
        (Reader::new(&PoolSecret([1; 32]), &model), block.measure(&x, &y, Class::Bf16));
    let (_, before) = reader.read(RequestId::default(), (&x, &y), measured.clone(), None);
    let read =
        || reader.read(RequestId::default(), (&x, &y), black_box(measured.clone()), Some(&before));
    println!(
        "measuring a hop of 8 rows: {:.0} ns",
        least_ns(|| block.measure(&x, &y, Class::Bf16))
    );
    println!("reading it: {:.0} ns", least_ns(read));

    let mut judge = Judge::default();
    let id = BatchId { gateway: 0, incarnation: 1, sequence: 1 };
    let reports = (0..PIPELINES * STAGES_DEFAULT as u32).map(enrolment).collect();
    let founding = Batch { id, time_ms: 0, entropy: [0; 32], reports };
    judge.apply(&founding);
    let mut batches: Vec<_> = (0..97)
        .map(|_| Batch { reports: (0..AUDITS_PER_BATCH).map(|_| audit(rng)).collect(), ..founding })
        .collect();
    let mut sequence = 1;
    let batch_ns = least_ns(|| {
        sequence += 1;
        let batch = &mut batches[sequence % 97];
        batch.id.sequence = sequence as u64;
        judge.apply(batch)
    });
    println!("applying it: {:.0} ns", batch_ns / (AUDITS_PER_BATCH * STAGES_DEFAULT) as f64);
    println!("snapshot of 4,000 volunteers: {} bytes; {:?}", encode(&judge).len(), judge.tally());
}

/// The best of several rounds, since other work on the machine only ever adds.
fn least_ns<T>(mut work: impl FnMut() -> T) -> f64 {
    let rounds = (0..20).map(|_| {
        let start = Instant::now();
        (0..100).for_each(|_| drop(black_box(work())));
        start.elapsed().as_secs_f64() * 1e9 / 100.0
    });
    rounds.fold(f64::INFINITY, f64::min)
}

fn enrolment(serial: u32) -> Report {
    let stage = Stage::at(serial as usize % STAGES_DEFAULT).expect("a remainder");
    Report::Enrol(Enrolment {
        terms: Terms { serial: serial.into(), stage, index: None, formerly: None },
        key: PublicKey(blake3::hash(&serial.to_le_bytes()).into()),
        class: Class::Bf16,
        address: Address::Tcp(String::new()),
    })
}

fn audit(rng: &mut impl Rng) -> Report {
    let first = rng.random_range(0..PIPELINES) * STAGES_DEFAULT as u32;
    let hops = Stage::all(STAGES_DEFAULT).map(|stage| {
        let (level, alignment) = (rng.random_range(0.25..0.35), Some(rng.random_range(-8..8)));
        Finding {
            stage,
            outcome: Outcome::Within(Reading {
                level,
                sketch: rng.random(),
                alignment,
                ..Reading::default()
            }),
        }
    });
    Report::Audit(Audit {
        exact: Default::default(),
        user: None,
        is_whole: true,
        begun_after_ms: 0,
        findings: Findings { hops: hops.collect(), ..Findings::default() },
        request: RequestId::default(),
        route: (0..STAGES_DEFAULT).map(|position| VolunteerId(first + position as u32)).collect(),
        cause: Cause::Drawn,
        repeat: false,
    })
}
