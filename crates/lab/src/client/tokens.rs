//! Whether the reference rules out a token of a greedy answer.
//!
//! A token is right if the reference, given the same tokens before it, rates it nearly as high as
//! its own choice. How near depends on the route's classes and on the text, so it is measured: the
//! session is computed again in those classes, with dither, and their effect on the likely tokens is the scale.
//! Honest rounding has a long tail on some rows, so a token beyond that is still right if it is seen to be picked there.
//! In an exact answer each token has to be the reference's own choice.
//!
//! Invariant: nothing here uses the noise bound, so a loose bound hides no wrong answer.

use std::sync::Arc;

use hearthmesh_audit::{Calibrated, Expected};
use hearthmesh_emulator::{Arithmetic, Emulate};
use hearthmesh_exact::{
    DeviceError,
    cpu::{Cpu, CpuOptions},
};
use hearthmesh_model::{Class, Matrix, Model, language::Compute};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::{
    machines,
    progress::Progress,
    record::{Miss, ReceiptStatus, Record, Stream},
    scenario::Scenario,
};

/// In nats. Any route may be this far off; one that is all `fp32` gets next to nothing more.
const ALWAYS_ALLOWED: f32 = 0.05;
/// The multiple of the classes' typical effect on a likely token's logit that is allowed too.
const HEADROOM: f32 = 8.0;
/// One run in the route's classes may show little effect by chance, so the effect is the mean of so many.
const DRAWS: u8 = 16;
/// The tokens of a row on which that effect is measured.
const LIKELY: usize = 16;
/// The search for a run that picks a doubted token computes about so many rows, in this range of runs.
const SEARCH_ROWS: usize = 8_192;
const SEARCH_DRAWS: (usize, usize) = (32, 1_024);

/// Left to itself, a converted model computes on one thread, however many call it.
pub fn use_all_cores(model: &Model) -> Result<(), DeviceError> {
    if let Some(language) = model.language().filter(|_| model.is_converted()) {
        model.compute_on(Compute {
            device: Arc::new(Cpu::new(CpuOptions::default())?),
            cache_bytes: Compute::CACHE_BYTES,
            cache_rows_min: language.manifest().context_length,
        });
    }
    Ok(())
}

/// Checks the answers of honest routes, and all that the pool calls `checked`.
pub fn check(scenario: &Scenario, model: &Model, record: &mut Record) {
    let Record { exchanges, quarantines, .. } = record;
    let progress = Progress::new("Checking answers", exchanges.len() as u64);
    exchanges.par_iter_mut().inspect(|_| progress.advance(1)).for_each(|exchange| {
        let Ok(answer) = &mut exchange.outcome else { return };
        let is_honest =
            answer.has_known_route() && scenario.is_honest(&answer.route, exchange.done_s);
        let is_checked = answer.later == Some(ReceiptStatus::Checked);
        let Some(stream) = answer.stream.as_mut().filter(|_| is_honest || is_checked) else {
            return;
        };
        let classes = match answer.exact {
            true => vec![Class::Exact; model.stages()],
            false => machines::noisiest_classes(scenario, &answer.route),
        };
        // A term that begins in mid-answer moves it to `exact` on the same route.
        let may_be_mixed = answer.route.len() != model.stages()
            || answer.route.iter().any(|it| quarantines.contains_key(it));
        let miss = miss(model, (&classes, may_be_mixed), stream);
        (answer.right, stream.miss) = (Some(miss.of_allowance <= 1.0), Some(miss));
    });
}

/// How far the tokens of `stream` are from the reference's, for a route of `classes`. One that `may_be_mixed`
/// may have had some from a route in `exact`.
pub fn miss(model: &Model, (classes, may_be_mixed): (&[Class], bool), stream: &Stream) -> Miss {
    let language = model.language().expect("only a language model streams");
    let Some((_, fed_back)) = stream.tokens.split_last() else { return Miss::default() };
    let x = language.embed(&[&stream.prompt, fed_back].concat());
    let allowed = |y: Matrix| {
        let mut logits = language.logits(&y);
        for row in 0..logits.rows() {
            stream.ends.iter().for_each(|end| logits.row_mut(row)[*end as usize] = f32::MIN);
        }
        logits
    };
    let logits = |y: Matrix| allowed(y.slice(stream.prompt.len() - 1..y.rows()));
    let is_exact = classes.iter().all(|class| *class == Class::Exact);
    let run = |classes: &[Class]| {
        let mut expected = Expected::new(model, x.clone()).for_classes(classes.iter().copied());
        logits(expected.tensor(model.stages()).clone())
    };
    let exact = run(classes);
    let integers =
        (model.is_converted() && may_be_mixed && !is_exact).then(|| run(&[Class::Exact]));
    let rows = stream.tokens.iter().enumerate().map(|(row, token)| {
        let of_integers = integers.as_ref().map(|it| shortfall(it.row(row), *token));
        of_integers.filter(|(gap, _)| *gap == 0.0).unwrap_or(shortfall(exact.row(row), *token))
    });
    let (gaps, distances): (Vec<_>, Vec<_>) = rows.unzip();
    let [nats, distance] = [&gaps, &distances].map(|it| it.iter().copied().fold(0.0, f32::max));
    if is_exact {
        return Miss { nats, distance, of_allowance: if nats > 0.0 { f32::MAX } else { 0.0 } };
    }
    let noisy = |x: &Matrix, draw: usize| {
        let coins = &mut ChaCha8Rng::seed_from_u64(draw as u64);
        classes.iter().enumerate().fold(x.clone(), |x, (at, class)| {
            model.block(at).run_dithered(&x, &Arithmetic::noisiest(*class), coins)
        })
    };
    let mut squares = vec![0.0; gaps.len()];
    let shares = |squares: &[f32]| -> Vec<f32> {
        let usual = squares.iter().sum::<f32>() / squares.len() as f32;
        let allowed = squares.iter().map(|it| ALWAYS_ALLOWED + HEADROOM * it.max(usual).sqrt());
        gaps.iter().zip(allowed).map(|(gap, allowed)| (gap / allowed).min(f32::MAX)).collect()
    };
    for draw in 1..=DRAWS {
        // Each draw only adds to the allowance, so what passes now would pass after all of them.
        if shares(&squares).iter().all(|share| *share <= 1.0) {
            break;
        }
        let noisy = logits(noisy(&x, draw.into()));
        for (row, square) in squares.iter_mut().enumerate() {
            *square += effect(exact.row(row), noisy.row(row)).powi(2) / f32::from(DRAWS);
        }
    }
    let is_picked = |row: usize| {
        let rows = stream.prompt.len() + row;
        let (x, draws) =
            (x.slice(0..rows), (SEARCH_ROWS / rows).clamp(SEARCH_DRAWS.0, SEARCH_DRAWS.1));
        (1..=draws).into_par_iter().any(|draw| {
            let logits = allowed(noisy(&x, draw).slice(rows - 1..rows));
            shortfall(logits.row(0), stream.tokens[row]).0 <= ALWAYS_ALLOWED
        })
    };
    let mut of_allowance = 0f32;
    for (row, share) in shares(&squares).into_iter().enumerate() {
        let is_excused = share > 1.0 && of_allowance <= 1.0 && is_picked(row);
        of_allowance = of_allowance.max(if is_excused { 1.0 } else { share });
    }
    Miss { nats, distance, of_allowance }
}

/// How far below the likeliest token `logits` rate `token`. And the least KL divergence from them of
/// any distribution in which it wins: that which gives both tokens their geometric mean.
fn shortfall(logits: &[f32], token: u32) -> (f32, f32) {
    let best = logits.iter().copied().fold(f32::MIN, f32::max);
    let gap = logits.get(token as usize).map_or(f32::MAX, |logit| best - logit);
    let likeliest = logits.iter().map(|logit| (logit - best).exp()).sum::<f32>().recip();
    (gap, -(1.0 - likeliest * (1.0 - (-gap / 2.0).exp()).powi(2)).max(f32::MIN_POSITIVE).ln())
}

/// The standard deviation of the changes to the likeliest tokens' logits.
fn effect(exact: &[f32], noisy: &[f32]) -> f32 {
    let mut pairs: Vec<_> = exact.iter().zip(noisy).collect();
    pairs.select_nth_unstable_by(LIKELY, |a, b| b.0.total_cmp(a.0));
    let changes = pairs[..LIKELY].iter().map(|(exact, noisy)| *noisy - *exact);
    let mean = changes.clone().sum::<f32>() / LIKELY as f32;
    (changes.map(|change| (change - mean).powi(2)).sum::<f32>() / LIKELY as f32).sqrt()
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_distance_to_a_tie_is_that_of_an_even_coin() {
        let (p, q) = (0.9f32, 0.1f32);
        let divergence = 0.5 * (0.5 / p).ln() + 0.5 * (0.5 / q).ln();
        let [own, other] = [0, 1].map(|token| super::shortfall(&[p.ln(), q.ln()], token));
        assert_eq!(own, (0.0, 0.0));
        assert!((other.0 - 9f32.ln()).abs() < 1e-5 && (other.1 - divergence).abs() < 1e-5);
    }
}
