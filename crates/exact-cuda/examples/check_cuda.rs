//! Checks the first card. `scripts/check-gpu` runs it.
//!
//!     check_cuda bits SEEDS                      every set of kernels that the card can run
//!     check_cuda small-bits SEEDS                the same without real shapes, for a sanitizer
//!     check_cuda speed MODEL[:LAYERS] w8|w4 [LOADS]
//!     check_cuda guarded-speed ..                the same as a volunteer runs, with each row done twice
//!     check_cuda ampere-speed ..                 the same with the kernels of home cards

use std::{error::Error, sync::Arc};

use hearthmesh_batching::Twice;
use hearthmesh_exact::{
    Device, Precision, Rows, benchmark,
    benchmark::Model,
    conformance,
    samples::{Samples, Storage},
};
use hearthmesh_exact_cuda::{Cuda, Generation};
use rayon::prelude::*;

type Outcome = Result<(), Box<dyn Error>>;

fn main() -> Outcome {
    let words = Vec::from_iter(std::env::args().skip(1));
    match words.split_first().map(|(first, rest)| (&first[..], rest)) {
        Some(("bits", [seeds])) => check_seeds(seeds.parse()?).and(check_real_shapes()),
        Some(("small-bits", [seeds])) => check_seeds(seeds.parse()?),
        Some(("speed", rest)) => benchmark::program(&Cuda::open(0)?, rest),
        Some(("guarded-speed", rest)) => benchmark::program(&Twice(Arc::new(Cuda::open(0)?)), rest),
        Some(("ampere-speed", rest)) => {
            benchmark::program(&Cuda::open_untested(0, Generation::Ampere)?, rest)
        }
        _ => Err("give `bits SEEDS` or `speed MODEL[:LAYERS] w8|w4 [LOADS]`".into()),
    }
}

/// The first card, once with each set of kernels that it can run.
fn devices() -> Result<Vec<Cuda>, Box<dyn Error>> {
    let opened = Generation::ALL.par_iter().map(|newest| Cuda::open_untested(0, *newest));
    let mut devices = opened.collect::<Result<Vec<_>, _>>()?;
    devices.dedup_by_key(|device| device.name());
    Ok(devices)
}

/// Runs `check` on all devices, and prints how it went.
fn report(
    devices: &[Cuda],
    what: &str,
    check: impl Fn(&Cuda) -> Result<(), String> + Sync,
) -> Outcome {
    let outcomes: Vec<_> = devices.par_iter().map(&check).collect();
    for (device, outcome) in devices.iter().zip(&outcomes) {
        let verdict =
            outcome.as_ref().map_or_else(|why| format!("FAILED: {why}"), |()| "ok".into());
        println!("{}: {what}: {verdict}", device.name());
    }
    Ok(outcomes.into_iter().collect::<Result<(), _>>()?)
}

fn check_seeds(seeds: u64) -> Outcome {
    report(&devices()?, &format!("{seeds} seeds"), |device| {
        device.self_test().map_err(|why| format!("the self-test: {why}"))?;
        (0..seeds).into_par_iter().try_for_each(|seed| {
            conformance::check(device, seed).map_err(|why| format!("seed {seed}: {why}"))
        })
    })
}

fn check_real_shapes() -> Outcome {
    let (devices, mut samples, mut outcome) = (devices()?, Samples::new(1), Ok(()));
    let cases: [(_, _, &[usize]); 4] = [
        ("135m", Storage::W8, &[2500, 700, 3]),
        ("1.7b", Storage::W4, &[300, 40, 9, 1]),
        ("70b", Storage::W8, &[70, 12, 3]),
        ("70b", Storage::W4, &[70, 12, 3]),
    ];
    for (seed, (name, storage, lengths)) in (0..).zip(cases) {
        let Model { shape, tokens, .. } = Model::named(name).ok_or("no such model")?;
        let width = shape.width;
        let mut stage = samples.plain_stage(shape, 1, storage);
        if storage == Storage::W4 {
            stage.layers[0].feed_forwards[0].down.precision = Precision::TwoBytes;
        }
        let inputs: Vec<Rows> = lengths.iter().map(|it| samples.hostile_rows(width, *it)).collect();
        let (head, last) = (samples.head(width, tokens, storage), &inputs[inputs.len() - 1]);
        let what = format!("a layer and the head of the {name} in {storage:?}");
        outcome = outcome.and(report(&devices, &what, |device| {
            conformance::check_stage(device, &stage, &inputs, seed)
                .and_then(|()| conformance::check_head(device, &head, last))
                .map_err(|why| why.to_string())
        }));
    }
    outcome
}
