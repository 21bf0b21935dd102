//! Baselines and the other signs inside the bound.

use hearthmesh_emulator::{Arithmetic, Emulate};
use hearthmesh_judge::{Budget, Sign, Watched};
use hearthmesh_model::Class;
use hearthmesh_protocol::{
    Audit, Cause, Outcome, PoolModel, Reading, Report, Rules, SKETCH_LEN, VolunteerId,
};
use rand::Rng;

use crate::{
    bench::{Bench, FOURTH, THIRD, block_of},
    vetting::{founding, publish},
};

pub const STEADY: Reading = Reading {
    level: 0.3,
    has_loud_row: false,
    sketch: [100; SKETCH_LEN],
    alignment: None,
    excess: false,
};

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
    let listed = Watched::all(&bench.judge);
    assert!(listed.len() == 1 && listed[0].baseline < 0.35 && listed[0].exact, "{listed:?}");
    assert!(bench.verdicts.is_empty() && listed[0].signs[0].0 == Sign::Level);
}

/// It has 71% of the mean drift that the bound allows, as one of two has whose errors add up to more.
#[test]
fn on_a_language_model_the_larger_half_of_a_split_earns_term_after_term_and_an_honest_level_none() {
    let terms = [0.34, 0.39, 0.5].map(|level| {
        let mut bench = Bench::with(Budget::LANGUAGE, 1, Class::Q8, 1);
        for _ in 0..30_000 {
            bench.request(THIRD, |bench, _| Outcome::Within(bench.reading(level)));
        }
        bench.judge.tally().terms.min(3)
    });
    assert_eq!(terms, [0, 3, 3]);
}

/// Honest stages have up to 0.34.
#[test]
fn a_noisier_model_gives_nobody_a_term() {
    let has_terms = [Rules::V2, Rules::V3].map(|rules| {
        let mut bench = Bench::with(Budget::LANGUAGE, 1, Class::Q8, 1);
        bench.judge.follow(rules);
        bench.submit(vec![founding(|_| {})]);
        for (model, level) in [([1; _], 0.1), ([2; _], 0.34)] {
            publish(&mut bench, |it| *it = it.serving(PoolModel { model, ..it.present_model() }));
            (0..2_000).for_each(|_| report_level(&mut bench, THIRD, level));
        }
        bench.judge.tally().terms > 0
    });
    assert_eq!(has_terms, [true, false]);
}

#[test]
#[should_panic(expected = "the honest one serves a term")]
fn known_issue_k27_a_popular_prompt_whose_answer_always_moves_earns_a_term() {
    let mut bench = Bench::with(Budget::LANGUAGE, 1, Class::Q8, 1);
    for request in 0..2_000 {
        let clean = bench.clean();
        let mut audit = bench.audit(THIRD, Cause::Drawn, vec![clean]);
        audit.findings.divergence = Some(if request % 50 == 0 { 0.4 } else { 0.0 });
        bench.submit(vec![Report::Audit(audit)]);
    }
    assert!(bench.flagged().is_empty());
    assert!(!bench.orders(THIRD).exact, "the honest one serves a term");
}

/// As one does that pushes only on replays: `wary-only-replays` in `scripts/every-attack`.
#[test]
#[should_panic(expected = "it goes unnoticed")]
fn known_issue_3700_a_push_on_every_third_request_earns_no_term() {
    let [always, at_times] = [1, 3].map(|every| {
        let mut bench = Bench::with(Budget::LANGUAGE, 1, Class::Q8, 1);
        for request in 0..2_000 {
            bench.request(THIRD, |bench, _| {
                Outcome::Within(if request % every == 0 { STEADY } else { bench.reading(0.2) })
            });
        }
        bench.judge.tally().terms
    });
    assert!(always > 0, "the push is one that the judge can see");
    assert!(at_times > 0, "it goes unnoticed");
}

#[test]
fn a_driver_update_costs_one_look_back_and_becomes_the_baseline() {
    let mut bench = Bench::new(Class::Fp32);
    for level in [0.06, 0.2] {
        (0..200_000).for_each(|_| report_level(&mut bench, THIRD, level));
    }
    let orders = bench.orders(THIRD);
    assert_eq!((orders.look_backs, orders.quarantined, orders.drawn), (1, false, false));
    assert!(bench.verdicts.is_empty() && Watched::all(&bench.judge).is_empty());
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
fn a_known_repeat_is_no_sign() {
    let mut bench = Bench::new(Class::Bf16);
    for _ in 0..1000 {
        let mut audit = bench.audit(THIRD, Cause::Drawn, vec![Outcome::Within(STEADY)]);
        audit.repeat = true;
        bench.submit(vec![Report::Audit(audit)]);
    }
    assert!(Watched::all(&bench.judge).is_empty());
}

#[test]
fn but_neighbours_who_split_a_push_only_on_repeats_go_to_exact() {
    let mut bench = Bench::new(Class::Bf16);
    let second = Reading { alignment: Some(0), excess: true, ..STEADY };
    for _ in 0..10 {
        let outcomes = [STEADY, second].map(Outcome::Within).into();
        let audit = Audit { repeat: true, ..bench.audit(THIRD, Cause::Drawn, outcomes) };
        bench.submit(vec![Report::Audit(audit)]);
    }
    assert!(bench.orders(THIRD).exact && bench.orders(FOURTH).exact);
}

#[test]
#[should_panic(expected = "the honest one serves a term")]
fn known_issue_a_neighbour_that_echoes_a_coarse_error_takes_its_maker_to_exact_too() {
    let mut bench = Bench::new(Class::Bf16);
    for _ in 0..10 {
        let (honest, echo) = (bench.reading(0.2), bench.reading(0.2));
        let outcomes = [honest, Reading { alignment: Some(i8::MAX), ..echo }].map(Outcome::Within);
        let audit = bench.audit(THIRD, Cause::Drawn, outcomes.into());
        bench.submit(vec![Report::Audit(audit)]);
    }
    assert!(!bench.orders(THIRD).exact, "the honest one serves a term");
}

/// Whether a veteran of a large pool is flagged within 2,000 requests, if it alters 5% of them, in
/// `exact` too, and `show` is what an audit finds of that in its own class.
fn is_caught(bench: &mut Bench, volunteer: VolunteerId, show: fn(&mut Audit)) -> bool {
    let history = (0..5_000).map(|_| {
        let clean = bench.clean();
        let mut audit = bench.audit(volunteer, Cause::Drawn, vec![clean]);
        audit.findings.divergence = Some(0.0);
        Report::Audit(audit)
    });
    let history = history.collect();
    bench.submit(history);
    (0..2000).any(|_| {
        let (alters, is_exact) = (bench.rng.random_bool(0.05), bench.orders(volunteer).exact);
        bench.batch.time_ms += 1;
        let Some(cause) = bench.draw(volunteer) else { return false };
        let outcome = if alters && is_exact { bench.hit_in(true) } else { bench.clean() };
        let mut audit = bench.audit(volunteer, cause, vec![outcome]);
        audit.findings.divergence = Some(0.0);
        if alters && !is_exact {
            show(&mut audit);
        }
        bench.submit(vec![Report::Audit(audit)]);
        bench.judge.roster().is_flagged(volunteer)
    })
}

#[test]
fn a_loud_row_or_a_moved_answer_in_one_session_in_twenty_leads_to_a_verdict_in_time() {
    let loud = |audit: &mut Audit| {
        audit.findings.hops[0].outcome =
            Outcome::Within(Reading { has_loud_row: true, ..Reading::default() });
    };
    let moved = |audit: &mut Audit| audit.findings.divergence = Some(0.4);
    for show in [loud, moved] {
        let mut bench = Bench::with(Budget::LANGUAGE, 500, Class::Q8, 1);
        assert!((3900..4000).all(|id| is_caught(&mut bench, VolunteerId(id), show)));
    }
}

#[test]
fn two_moved_answers_have_every_answer_tested_until_enough_have_not_moved() {
    let mut bench = Bench::new(Class::Bf16);
    for (nats, times, answers) in [(0.0, 200, false), (0.4, 2, true), (0.0, 200, false)] {
        for _ in 0..times {
            let clean = bench.clean();
            let mut audit = bench.audit(THIRD, Cause::Drawn, vec![clean]);
            audit.findings.divergence = Some(nats);
            bench.submit(vec![Report::Audit(audit)]);
        }
        assert_eq!([bench.orders(THIRD).drawn, bench.orders(THIRD).answers], [answers; 2]);
    }
}

#[test]
fn a_moved_answer_is_no_sign_if_its_user_asked_for_the_check_or_a_hit_explains_it() {
    for (cause, has_hit, is_sign) in
        [(Cause::Drawn, false, true), (Cause::Asked, false, false), (Cause::Drawn, true, false)]
    {
        let mut bench = Bench::new(Class::Bf16);
        for _ in 0..20 {
            let hit = has_hit.then(|| bench.hit());
            let outcomes = [bench.clean()].into_iter().chain(hit).collect();
            let mut audit = bench.audit(THIRD, cause, outcomes);
            // As if on one cache, so that the hits convict nobody.
            audit.first = Default::default();
            audit.findings.divergence = Some(5.0);
            bench.submit(vec![Report::Audit(audit)]);
        }
        assert_eq!((bench.orders(THIRD).exact, bench.flagged()), (is_sign, vec![]));
    }
}
