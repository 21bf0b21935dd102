//! Pushes inside the bound, and the framing of those who make none. All with real arithmetic.

use hearthmesh_judge::{Ground, Trial, dithered};
use hearthmesh_model::{Arithmetic, Class, Matrix};
use hearthmesh_protocol::{Cause, Direction, Report};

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

/// Sends the victim `real` inputs, and while it has a case, fresh canaries through an escort.
fn frame(bench: &mut Bench, mut real: impl FnMut(&mut Bench) -> Matrix) -> Naive {
    let mut naive = Naive::new();
    for _ in 0..150 {
        let mut x = real(bench);
        naive.see(&errors(bench, &x)[0]);
        let mut cause = Cause::Drawn;
        if bench.orders(FOURTH).probe.is_some() {
            let canary = bench.input(1);
            x = dithered(&*block_of(THIRD), bench.class, &canary, &mut bench.rng);
            cause = Cause::Injected;
        }
        bench.check(FOURTH, cause, &x, &bench.honest(FOURTH, &x));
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
        let outputs = dithered(&*block_of(THIRD), bench.class, &x, &mut bench.rng);
        let harms = errors(bench, &outputs).into_iter().map(|error| cosine(&aim, &error));
        let (row, _) = harms.enumerate().max_by(|a, b| a.1.total_cmp(&b.1)).expect("64 rows");
        outputs.slice(row..row + 1)
    });
    assert!(naive.convicts());
    assert_eq!(bench.flagged(), []);
}

/// The null allows an error to point one way now and then, and a neighbour may fail all the others.
#[test]
fn probes_that_agree_convict_only_if_few_others_were_lost() {
    for (lost_for_each, convicts) in [(1, true), (15, false)] {
        let mut bench = Bench::new(Class::Fp32);
        let push = bench.input(1);
        for _ in 0..200 {
            let x = bench.input(1);
            bench.check(THIRD, Cause::Injected, &x, &bench.pushed(THIRD, &x, &push, 0.5));
            bench.submit(vec![Report::LostProbe(THIRD, lost_for_each)]);
        }
        assert_eq!(bench.flagged() == [THIRD], convicts);
        for verdict in &bench.verdicts {
            let summary = verdict.evidence.summary();
            let reached =
                summary.steps.iter().filter(|it| it.log10_e_value >= summary.log10_threshold);
            assert_eq!((verdict.evidence.check(&MODEL), reached.count()), (Ok(()), 1));
        }
    }
}

/// Or a neighbour could fail canaries for free, until the rows of one happened to agree.
#[test]
fn probes_that_are_lost_before_any_has_come_back_are_lost_bets_too() {
    let after_losing = |lost| {
        let mut trial = Trial::default();
        trial.lose(lost);
        for row in 0..4 {
            let branch = (0..WIDTH).map(|channel| i8::from(channel == row)).collect();
            trial.bet(&Direction { branch, error: vec![1; WIDTH] }).expect("a new branch");
        }
        trial.log_e_value()
    };
    assert!(after_losing(0) > 7.0 && after_losing(16) < 0.0);
}

#[test]
fn each_of_four_rows_of_a_probe_is_one_bet_and_none_counts_twice() {
    let mut bench = Bench::new(Class::Fp32);
    let (push, mut canaries) = (bench.input(1), 0);
    while bench.verdicts.is_empty() && canaries < 20 {
        let x = bench.input(6);
        let y = bench.pushed(THIRD, &x, &push, 0.5);
        if bench.orders(THIRD).probe.is_none() {
            bench.check(THIRD, Cause::Drawn, &x, &y);
            continue;
        }
        let (outcome, _) = bench.examine(THIRD, &x, &y, true, None);
        let audit = Report::Audit(bench.audit(THIRD, Cause::Injected, vec![outcome]));
        bench.submit(vec![audit.clone(), audit]);
        canaries += 1;
    }
    let evidence = &bench.verdicts[0].evidence;
    assert_eq!(evidence.check(&MODEL), Ok(()));
    assert_eq!(evidence.summary().steps.len().div_ceil(4), canaries);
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
        let (first, residual) = bench.examine(THIRD, &x, &y, false, None);
        let (second, _) = bench.examine(FOURTH, &y, &z, false, residual.as_ref());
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

#[test]
fn an_escort_stays_well_inside_its_bound_and_never_repeats_itself() {
    for class in Class::ALL {
        let mut bench = Bench::new(class);
        let mut x = bench.input(64);
        for row in 0..x.rows() {
            x.row_mut(row).iter_mut().for_each(|value| *value *= (row as f32 / 3.0 - 12.0).exp2());
            x.row_mut(row)[0] *= if row % 2 == 0 { 60.0 } else { 1.0 };
        }
        let [first, second] =
            [0; 2].map(|_| dithered(&*block_of(THIRD), class, &x, &mut bench.rng));
        let worst = block_of(THIRD).drift(&x, &first, class).into_iter().fold(0.0, f32::max);
        assert!(worst < 0.6, "{class}: {worst}");
        let changed = first.row(35).iter().zip(second.row(35)).filter(|(a, b)| a != b).count();
        assert!(changed > WIDTH / 4, "{class}: {changed}");
    }
}
