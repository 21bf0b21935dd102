//! Whether the reference rules out a token of a greedy answer.
//!
//! A token is right if the reference, given the same tokens before it, rates it nearly as high as
//! its own choice. How near depends on the route's classes and on the text, so it is measured: the
//! session is computed again in those classes, with dither, and their effect on the likely tokens is the scale.
//! In an exact answer each token has to be the reference's own choice.
//!
//! Invariant: nothing here uses the noise bound, so a loose bound hides no wrong answer.

use std::time::{Duration, Instant};

use hearthmesh_model::{Arithmetic, Class, Matrix, Model};
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::{
    cast,
    progress::Progress,
    record::{Answer, Exchange, Miss, Stream},
    scenario::Scenario,
    simulate::run_dithered,
};

/// In nats. Any route may be this far off; one that is all `fp32` gets next to nothing more.
const ALWAYS_ALLOWED: f32 = 0.05;
/// The multiple of the classes' typical effect on a likely token's logit that is allowed too.
const HEADROOM: f32 = 8.0;
/// One run in the route's classes may show little effect by chance, so doubt takes up to so many.
const DRAWS: u8 = 16;
/// The tokens of a row on which that effect is measured.
const LIKELY: usize = 16;

/// Checks the answers of routes with no cheater, and the exact ones that the pool calls `checked`, for
/// about `time` at most: first those in which a volunteer was replaced, and then the others in a random order.
pub fn check(scenario: &Scenario, model: &Model, exchanges: &mut [Exchange], time: Duration) {
    let answers = exchanges.iter_mut().filter_map(|exchange| exchange.outcome.as_mut().ok());
    let is_due = |answer: &&mut Answer| {
        !answer.route.is_empty() && answer.route.iter().all(|it| scenario.cheater(*it).is_none())
            || answer.is_certified()
    };
    let mut answers: Vec<_> = answers.filter(is_due).collect();
    answers.shuffle(&mut scenario.rng("checks", 0));
    answers.sort_by_key(|answer| answer.route.len() == model.stages());

    let (began, progress) =
        (Instant::now(), Progress::new("Checking answers", answers.len() as u64));
    answers.into_iter().take_while(|_| began.elapsed() < time).par_bridge().for_each(|answer| {
        let classes = noisiest_classes(scenario, answer);
        if let Some(stream) = &mut answer.stream {
            let miss = miss(model, &classes, stream);
            (answer.right, stream.miss) = (Some(miss.of_allowance <= 1.0), Some(miss));
        }
        progress.advance(1);
    });
}

/// For each stage, the noisiest class that served it.
fn noisiest_classes(scenario: &Scenario, answer: &Answer) -> Vec<Class> {
    if answer.exact {
        return vec![Class::Exact; scenario.pool.stages];
    }
    let mut classes = vec![Class::Fp32; scenario.pool.stages];
    for name in &answer.route {
        let (class, worst) = (cast::class_of(scenario, *name), &mut classes[name.stage.position()]);
        *worst = if class.roundoff() > worst.roundoff() { class } else { *worst };
    }
    classes
}

/// How far the tokens of `stream` are from the reference's, for a route of `classes`.
pub fn miss(model: &Model, classes: &[Class], stream: &Stream) -> Miss {
    let language = model.language().expect("only a language model streams");
    let Some((_, fed_back)) = stream.tokens.split_last() else { return Miss::default() };
    let x = language.embed(&[&stream.prompt, fed_back].concat());
    let logits = |y: Matrix| language.logits(&y.slice(stream.prompt.len() - 1..y.rows()));
    let exact = logits(language.reference_from(0, &x));
    let gaps = stream.tokens.iter().enumerate().map(|(row, token)| {
        let best = exact.row(row).iter().copied().fold(f32::MIN, f32::max);
        exact.row(row).get(*token as usize).map_or(f32::MAX, |logit| best - logit)
    });
    let gaps: Vec<f32> = gaps.collect();
    let nats = gaps.iter().copied().fold(0.0, f32::max);
    if classes.iter().all(|class| *class == Class::Exact) {
        return Miss { nats, of_allowance: if nats > 0.0 { f32::MAX } else { 0.0 } };
    }
    if nats <= ALWAYS_ALLOWED {
        return Miss { nats, of_allowance: 0.0 };
    }

    let (mut squares, mut of_allowance) = (vec![0.0; gaps.len()], f32::MAX);
    for draws in 1..=DRAWS {
        let coins = &mut ChaCha8Rng::seed_from_u64(draws.into());
        let noisy = logits(classes.iter().enumerate().fold(x.clone(), |x, (at, class)| {
            run_dithered(&*model.block(at), &x, &Arithmetic::noisiest(*class), coins)
        }));
        for (row, square) in squares.iter_mut().enumerate() {
            *square +=
                (effect(exact.row(row), noisy.row(row)).powi(2) - *square) / f32::from(draws);
        }
        let usual = squares.iter().sum::<f32>() / squares.len() as f32;
        let allowed = squares.iter().map(|it| ALWAYS_ALLOWED + HEADROOM * it.max(usual).sqrt());
        let shares = gaps.iter().zip(allowed).map(|(gap, allowed)| (gap / allowed).min(f32::MAX));
        of_allowance = shares.fold(0.0, f32::max);
        // To stop at the first draw that passes would be to try until one does.
        if of_allowance <= 0.5 {
            break;
        }
    }
    Miss { nats, of_allowance }
}

/// The standard deviation of the changes to the likeliest tokens' logits.
fn effect(exact: &[f32], noisy: &[f32]) -> f32 {
    let mut pairs: Vec<_> = exact.iter().zip(noisy).collect();
    pairs.select_nth_unstable_by(LIKELY, |a, b| b.0.total_cmp(a.0));
    let changes = pairs[..LIKELY].iter().map(|(exact, noisy)| *noisy - *exact);
    let mean = changes.clone().sum::<f32>() / LIKELY as f32;
    (changes.map(|change| (change - mean).powi(2)).sum::<f32>() / LIKELY as f32).sqrt()
}
