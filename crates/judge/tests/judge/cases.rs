//! Baselines, the watch list, and the limits on what cases may cost.

use hearthmesh_judge::{Budget, Sign};
use hearthmesh_model::{Arithmetic, Class};
use hearthmesh_protocol::{
    Audit, Cause, Excess, Outcome, Reading, Report, SKETCH_LEN, VolunteerId,
};
use rand::Rng;

use crate::bench::{Bench, FOURTH, THIRD, block_of};

const STEADY: Reading =
    Reading { level: 0.3, sketch: [100; SKETCH_LEN], alignment: None, excess: Excess::None };

fn report_level(bench: &mut Bench, volunteer: VolunteerId, level: f32) {
    let level = level * bench.rng.random_range(0.9..1.1);
    let outcome = Outcome::Within(bench.reading(level));
    bench.report(volunteer, Cause::Drawn, outcome);
}

#[test]
fn no_ramp_is_slow_enough_to_teach_a_baseline() {
    for hops in [1000, 100_000] {
        let mut bench = Bench::new(Class::Bf16);
        let noticed = (0..hops).map(|hop| 0.2 + 0.7 * hop as f32 / hops as f32).find(|level| {
            report_level(&mut bench, THIRD, *level);
            bench.orders(THIRD).look_backs > 0
        });
        assert!(noticed.is_some_and(|level| level < 0.5), "{hops}: {noticed:?}");
    }
}

#[test]
fn a_drift_that_its_class_does_not_explain_never_becomes_normal() {
    let mut bench = Bench::new(Class::Bf16);
    (0..200_000).for_each(|_| report_level(&mut bench, THIRD, 0.8));
    let listed = bench.judge.watch_list();
    assert!(listed.len() == 1 && listed[0].baseline < 0.35, "{listed:?}");
    assert!(bench.verdicts.is_empty());
}

#[test]
fn a_driver_update_costs_one_look_back_and_becomes_the_baseline() {
    let mut bench = Bench::new(Class::Fp32);
    for level in [0.06, 0.2] {
        (0..200_000).for_each(|_| report_level(&mut bench, THIRD, level));
    }
    let orders = bench.orders(THIRD);
    assert_eq!((orders.look_backs, orders.escrow, orders.probe), (1, false, None));
    assert!(bench.verdicts.is_empty() && bench.judge.watch_list().is_empty());
}

#[test]
fn the_noisiest_machine_of_a_class_does_not_depart_from_that_class() {
    for class in Class::ALL {
        let mut bench = Bench::new(class);
        for _ in 0..100 {
            let x = bench.input(1);
            let y = block_of(THIRD).run(&x, &Arithmetic::noisiest(class));
            bench.check(THIRD, Cause::Drawn, &x, &y);
        }
        assert_eq!(bench.judge.tally().departures, 0, "{class}");
    }
}

#[test]
fn inputs_that_raise_every_drift_at_once_buy_only_a_few_look_backs() {
    let mut bench = Bench::with(Budget::default(), 25, Class::Bf16, 1);
    for level in [0.1, 0.6] {
        for volunteer in (0..200).cycle().take(200 * 250).map(VolunteerId) {
            report_level(&mut bench, volunteer, level);
        }
    }
    assert!((2..=3).contains(&bench.judge.tally().departures), "{:?}", bench.judge.tally());
    let listed = bench.judge.watch_list();
    assert!(listed.len() > 190 && listed.iter().all(|it| it.signs[0].0 == Sign::Level));
}

#[test]
fn cases_are_bounded_for_the_pool_and_ever_rarer_for_each_volunteer() {
    let mut bench = Bench::with(Budget::default(), 4, Class::Bf16, 1);
    for volunteer in (0..32).cycle().take(32 * 20).map(VolunteerId) {
        bench.report(volunteer, Cause::Drawn, Outcome::Within(STEADY));
    }
    let screened = (0..32).filter(|id| bench.orders(VolunteerId(*id)).screen).count();
    assert_eq!((bench.judge.tally().cases, screened), (8, 16));

    let mut bench = Bench::new(Class::Bf16);
    (0..60_000).for_each(|_| bench.report(THIRD, Cause::Drawn, Outcome::Within(STEADY)));
    assert_eq!((bench.judge.tally().cases, bench.flagged()), (7, vec![]));
}

#[test]
fn a_suspect_that_answers_probes_honestly_is_screened_for_longer_each_time() {
    let (mut bench, mut terms) = (Bench::new(Class::Bf16), Vec::new());
    for _ in 0..3 {
        while bench.orders(THIRD).probe.is_none() {
            bench.report(THIRD, Cause::Drawn, Outcome::Within(STEADY));
        }
        while bench.orders(THIRD).probe.is_some() {
            assert!(bench.orders(THIRD).screen);
            bench.probe(THIRD, None);
        }
        let mut term = 0;
        while bench.orders(THIRD).screen {
            bench.report_clean(THIRD, Cause::Escrow, 1);
            term += 1;
        }
        terms.push(term);
    }
    assert_eq!((terms, bench.flagged()), (vec![256, 512, 1024], vec![]));
}

#[test]
fn leaving_in_mid_case_is_no_way_out_of_screening() {
    let mut bench = Bench::new(Class::Bf16);
    (0..20).for_each(|_| bench.report(THIRD, Cause::Drawn, Outcome::Within(STEADY)));
    bench.report_clean(THIRD, Cause::Escrow, 1000);
    bench.submit(vec![Report::Leave(THIRD)]);
    bench.submit(vec![bench.enrolment(THIRD)]);
    assert_eq!((bench.orders(THIRD).probe, bench.orders(THIRD).screen), (None, true));
}

#[test]
fn a_known_repeat_is_no_sign() {
    let mut bench = Bench::new(Class::Bf16);
    for _ in 0..1000 {
        let mut audit = bench.audit(THIRD, Cause::Drawn, vec![Outcome::Within(STEADY)]);
        audit.repeat = true;
        bench.submit(vec![Report::Audit(audit)]);
    }
    assert!(bench.judge.watch_list().is_empty());
}

#[test]
fn but_neighbours_who_split_a_push_only_on_repeats_are_parted() {
    let mut bench = Bench::new(Class::Bf16);
    let second = Reading { alignment: Some(0), excess: Excess::Joint, ..STEADY };
    for _ in 0..10 {
        let outcomes = [STEADY, second].map(Outcome::Within).into();
        let audit = Audit { repeat: true, ..bench.audit(THIRD, Cause::Drawn, outcomes) };
        bench.submit(vec![Report::Audit(audit)]);
    }
    assert!(bench.are_separated(THIRD, FOURTH));
}
