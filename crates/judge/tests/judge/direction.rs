//! Pushes inside the bound, and the framing of those who make none. All with real arithmetic.

use hearthmesh_judge::{Ground, Trial, direction, probe_input};
use hearthmesh_model::{Arithmetic, Class, Dither, Fusion, Matrix};
use hearthmesh_protocol::{Cause, Report, RequestId};

use crate::bench::{Bench, FOURTH, MODEL, THIRD, WIDTH, block_of};

/// The obvious design: on any traffic, bet that each error points along the sum of those before.
struct Naive {
    sum: Vec<f64>,
    log_wealth: f64,
}

impl Naive {
    fn new() -> Self {
        Self { sum: vec![0.0; WIDTH], log_wealth: 0.0 }
    }

    fn see(&mut self, error: &[f64]) {
        let cosine = cosine(&self.sum, error);
        // The likelihood ratio of a small push, against a direction that is uniform.
        self.log_wealth += WIDTH as f64 * 0.05 * (cosine - 0.05 / 2.0);
        self.sum.iter_mut().zip(error).for_each(|(sum, error)| *sum += error);
    }

    fn convicts(&self) -> bool {
        self.log_wealth > 1e12f64.ln()
    }
}

fn cosine(a: &[f64], b: &[f64]) -> f64 {
    let dot = |a: &[f64], b: &[f64]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>();
    dot(a, b) / (dot(a, a) * dot(b, b)).sqrt().max(f64::MIN_POSITIVE)
}

/// The victim's error on each row of `x`.
fn errors(bench: &Bench, x: &Matrix) -> Vec<Vec<f64>> {
    let (y, exact) = (bench.honest(FOURTH, x), block_of(FOURTH).reference(x));
    let row = |row| y.row(row).iter().zip(exact.row(row)).map(|(y, e)| f64::from(y - e)).collect();
    (0..x.rows()).map(row).collect()
}

/// Sends the victim `real` inputs, and while it has a case, probes.
fn frame(bench: &mut Bench, mut real: impl FnMut(&mut Bench) -> Matrix) -> Naive {
    let mut naive = Naive::new();
    for _ in 0..150 {
        let x = real(bench);
        naive.see(&errors(bench, &x)[0]);
        bench.check(FOURTH, Cause::Drawn, &x, &bench.honest(FOURTH, &x));
        bench.probe(FOURTH, None);
    }
    naive
}

#[test]
fn trap_5_a_popular_input_that_slips_past_the_gateway_opens_a_case_and_no_more() {
    let mut bench = Bench::new(Class::Bf16);
    let popular = bench.input(1);
    assert!(frame(&mut bench, |_| popular.clone()).convicts());
    let tally = bench.judge.tally();
    assert_eq!((tally.cases, tally.acquittals, tally.flagged), (1, 1, 0));
}

#[test]
fn trap_5_a_neighbour_that_steers_the_victims_rounding_convicts_nobody() {
    let mut bench = Bench::new(Class::Bf16);
    let aim: Vec<f64> = bench.input(1).row(0).iter().map(|value| f64::from(*value)).collect();
    let naive = frame(&mut bench, |bench| {
        // Of 64 outputs that are all inside its own noise, it passes on the one that hurts most.
        let x = Matrix::new(WIDTH, bench.input(1).row(0).repeat(64)).expect("whole rows");
        let dither = Dither::new(&x, bench.class, Dither::SHARE, &mut bench.rng);
        let outputs = bench.honest(THIRD, &dither.input);
        let harms = errors(bench, &outputs).into_iter().map(|error| cosine(&aim, &error));
        let (row, _) = harms.enumerate().max_by(|a, b| a.1.total_cmp(&b.1)).expect("64 rows");
        outputs.slice(row..row + 1)
    });
    assert!(naive.convicts());
    assert_eq!(bench.flagged(), []);
}

#[test]
fn a_probe_counts_once_and_only_against_the_key_that_signed_it() {
    let mut bench = Bench::new(Class::Fp32);
    let (push, mut probes) = (bench.input(1), 0);
    [THIRD, FOURTH].into_iter().for_each(|suspect| bench.open_case(suspect));
    while bench.verdicts.is_empty() && probes < 20 {
        let found = Box::new(bench.probed(THIRD, Some((&push, 0.5))));
        bench.submit([FOURTH, THIRD, THIRD].map(|id| Report::Probe(id, found.clone())).into());
        probes += 1;
    }
    let evidence = &bench.verdicts[0].evidence;
    assert_eq!((bench.flagged(), evidence.check(&MODEL)), (vec![THIRD], Ok(())));
    assert_eq!(evidence.summary().steps.len(), probes);
}

#[test]
fn trap_5_a_push_inside_the_bound_is_convicted_on_probes_in_every_class() {
    for class in Class::ALL {
        for strength in [0.3, 0.7] {
            let mut bench = Bench::new(class);
            let requests = bench.steer_until_flagged(THIRD, strength);
            assert!(requests.is_some(), "{class} at {strength}");
            let evidence = &bench.verdicts[0].evidence;
            let summary = evidence.summary();
            println!("{class} at {strength}: {requests:?}, {} probes", summary.steps.len());
            assert_eq!(summary.ground, Ground::SteadyDirection);
            assert_eq!(evidence.check(&MODEL), Ok(()));
        }
    }
}

#[test]
fn a_pair_that_pushes_only_side_by_side_is_parted_without_blame() {
    let mut bench = Bench::new(Class::Fp16);
    let parted = (0..30).any(|_| {
        // A new direction each time, so that only the span shows it.
        let (x, push) = (bench.input(1), bench.input(1));
        let y = bench.pushed(THIRD, &x, &push, 0.5);
        let z = bench.pushed(FOURTH, &y, &push, 0.5);
        let (first, residual) = bench.examine(THIRD, &x, &y, None);
        let (second, _) = bench.examine(FOURTH, &y, &z, residual.as_ref());
        let audit = bench.audit(THIRD, Cause::Drawn, vec![first, second]);
        bench.submit(vec![Report::Audit(audit)]);
        bench.are_separated(THIRD, FOURTH)
    });
    assert!(parted && bench.verdicts.is_empty());
    assert_eq!(bench.judge.tally().separations, 1);
}

/// Truncation and absorption give honest errors a steady direction, unless it is taken out.
#[test]
fn the_bias_of_a_class_opens_no_case() {
    for (class, scale) in [(Class::Tf32, 1.0), (Class::Bf16, 300.0), (Class::Fp16Acc16, 1.0)] {
        let mut bench = Bench::new(class);
        for _ in 0..300 {
            let mut x = bench.input(1);
            x.row_mut(0)[..3].iter_mut().for_each(|value| *value *= 60.0);
            x.row_mut(0).iter_mut().for_each(|value| *value *= scale);
            let y = block_of(THIRD).run(&x, &Arithmetic::noisiest(class));
            bench.check(THIRD, Cause::Drawn, &x, &y);
        }
        assert_eq!(bench.judge.tally().cases, 0, "{class}");
    }
}

/// Even without their dither, and with a tenth of what the null allows.
#[test]
fn honest_machines_keep_to_the_null_on_probes() {
    for class in Class::ALL {
        for fusion in [Fusion::Nothing, Fusion::Everything] {
            let machine = Arithmetic { fusion, ..Arithmetic::noisiest(class) };
            let (block, mut trial) = (block_of(THIRD), Trial::default());
            let odds = (0..48).map(|number| {
                let (request, x) =
                    (RequestId([number; 16]), probe_input(RequestId([number; 16]), WIDTH));
                let (_, found) = direction(&*block, class, &x, block.run(&x, &machine).row(0));
                Trial::odds(trial.bet(request, &found).expect("a new probe"), WIDTH)
            });
            let mean = odds.sum::<f64>() / 48.0;
            assert!(mean < 0.1, "{machine:?}: {mean}");
        }
    }
}
