//! Rows beyond the bound: promise 2, and the budget of promise 1.

use hearthmesh_judge::{Assumptions, Budget, coverage};
use hearthmesh_model::{Class, Matrix, STAGES_DEFAULT};
use hearthmesh_protocol::{Cause, Outcome, Report, Rules, VolunteerId};
use rand::Rng;

use crate::bench::{Bench, GLITCHY, THIRD, block_of};

/// Whether a cheater that spoils 93 of 1,850 requests, and then stops, is flagged.
fn is_caught(seed: u64, share_checked: f64, follows_orders: bool) -> bool {
    let mut bench = Bench::with(Budget::default(), 1, Class::Bf16, seed);
    (0..1850).any(|request| {
        let cause = match bench.rng.random_bool(share_checked) {
            true => Cause::Drawn,
            false if follows_orders && bench.orders(THIRD).quarantined => Cause::Quarantine,
            false => return false,
        };
        let outcome =
            if request % 20 == 0 { bench.hit() } else { Outcome::Within(bench.reading(0.3)) };
        bench.report(THIRD, cause, outcome);
        bench.flagged() == [THIRD]
    })
}

#[test]
fn trap_1_canaries_alone_miss_a_cheater_that_the_draw_and_quarantine_catch() {
    assert!((0..200).filter(|seed| !is_caught(*seed, 0.02, false)).count() > 100);
    assert!((0..200).all(|seed| is_caught(seed, coverage(&Default::default(), 0), true)));
}

#[test]
fn trap_2_a_bad_hop_leaves_no_mark_on_those_after_it() {
    let mut bench = Bench::new(Class::Fp16);
    for _ in 0..3 {
        let (mut x, mut outcomes, mut end_to_end) = (bench.input(64), Vec::new(), Vec::new());
        let mut untouched = x.clone();
        for volunteer in (0..STAGES_DEFAULT as u32).map(VolunteerId) {
            let mut y = bench.honest(volunteer, &x);
            if volunteer == THIRD {
                y.row_mut(40)[7] += 0.25;
            }
            // The obvious design compares each output with what the request should have given.
            let drifts = block_of(volunteer).drift(&untouched, &y, bench.class);
            end_to_end.push(drifts[40] > 1.0);
            untouched = bench.honest(volunteer, &untouched);
            outcomes.push(bench.examine(volunteer, &x, &y, None).0);
            x = y;
        }
        assert_eq!(end_to_end, [false, false, true, true, true, true, true, true]);
        let audit = bench.audit(VolunteerId(0), Cause::Drawn, outcomes);
        bench.submit(vec![Report::Audit(audit)]);
    }
    assert_eq!((bench.flagged(), bench.judge.tally().hits), (vec![THIRD], 3));
}

#[test]
fn trap_2_a_large_request_does_not_dilute_one_bad_value() {
    let mut bench = Bench::new(Class::Fp16);
    let x = bench.input(256);
    let mut y: Matrix = bench.honest(THIRD, &x);
    y.row_mut(200)[7] += 0.03125;
    let mean_drift = block_of(THIRD).drift(&x, &y, bench.class).iter().sum::<f32>() / 256.0;
    assert!(mean_drift < 0.5, "{mean_drift}");
    let (outcome, _) = bench.examine(THIRD, &x, &y, None);
    assert!(matches!(outcome, Outcome::Beyond { row_proof, .. } if row_proof.row == 200));
}

/// Honest volunteers that glitch as often as the null allows, under a budget loose enough to see.
#[test]
fn trap_4_one_budget_holds_for_a_pool_that_a_fixed_threshold_empties() {
    const POOLS: u64 = 100;
    let budget = Budget { false_blame: 0.1, glitch_rate: 1e-3, ..Budget::default() };
    let (mut by_threshold, mut pools_with_blame) = (0, 0);
    for seed in 0..POOLS {
        let mut bench = Bench::with(budget, 2, Class::Bf16, seed);
        for volunteer in (0..2 * STAGES_DEFAULT as u32).map(VolunteerId) {
            let reports = (0..2000).map(|_| {
                let glitches = bench.rng.random_bool(budget.glitch_rate);
                by_threshold += u64::from(glitches);
                let outcome =
                    if glitches { bench.hit() } else { Outcome::Within(Default::default()) };
                Report::Audit(bench.audit(volunteer, Cause::Drawn, vec![outcome]))
            });
            let reports = reports.collect();
            bench.submit(reports);
        }
        pools_with_blame += u64::from(!bench.verdicts.is_empty());
    }
    assert!(by_threshold > 20 * POOLS, "{by_threshold}");
    assert!(pools_with_blame <= POOLS / 10, "{pools_with_blame}");
}

#[test]
fn trap_4_a_million_clean_hops_bank_nothing() {
    let mut bench = Bench::new(Class::Bf16);
    bench.report_clean(THIRD, Cause::Drawn, 1_000_000);
    for hits in 1..=3 {
        assert_eq!(bench.flagged(), [], "before hit {hits}");
        let hit = bench.hit();
        bench.report(THIRD, Cause::Drawn, hit);
        bench.report_clean(THIRD, Cause::Quarantine, 900);
    }
    assert_eq!(bench.flagged(), [THIRD]);
}

/// When quarantine ends a cheater has another try at the draw, so the orders say how many it has had.
#[test]
fn a_stray_glitch_is_never_blame_and_every_hop_is_checked_until_any_window_is_over() {
    let mut bench = Bench::with(GLITCHY, 1, Class::Bf16, 1);
    for hits in 1..=40 {
        let (hit, look_backs) = (bench.hit(), bench.orders(THIRD).look_backs);
        bench.report(THIRD, Cause::Drawn, hit);
        assert_eq!(
            (bench.orders(THIRD).look_backs, bench.orders(THIRD).hits),
            (look_backs + 1, hits)
        );
        bench.report_clean(THIRD, Cause::Quarantine, 2_149);
        assert!(bench.orders(THIRD).quarantined);
        bench.report_clean(THIRD, Cause::Quarantine, 1);
        assert!(!bench.orders(THIRD).quarantined && bench.verdicts.is_empty());
        bench.begin(THIRD, 7_850);
    }
}

#[test]
fn the_operator_can_see_a_case_that_is_diluted_and_a_hit_that_led_to_nothing() {
    let mut bench = Bench::with(Budget::LANGUAGE, 1, Class::Bf16, 1);
    let hit = bench.hit();
    bench.report(THIRD, Cause::Drawn, hit);
    bench.begin(THIRD, 6_000_000);
    assert_eq!(
        Assumptions::of(&bench.judge),
        Assumptions { stray_hits: 0, hops_since_hit: 6_000_001 }
    );
    bench.report_clean(THIRD, Cause::Quarantine, 2_150);
    assert_eq!(Assumptions::of(&bench.judge), Assumptions { stray_hits: 1, hops_since_hit: 0 });
}

/// Neighbours see which hops came out beyond the bound, and fail all the others.
#[test]
fn hits_that_were_picked_out_of_many_hops_convict_nobody_though_no_checked_hop_is_clean() {
    let hits_until_flagged = |hops_for_each| {
        let mut bench = Bench::with(GLITCHY, 1, Class::Bf16, 1);
        (1..=500).find(|_| {
            bench.begin(THIRD, hops_for_each);
            let hit = bench.hit();
            bench.report(THIRD, Cause::Quarantine, hit);
            !bench.flagged().is_empty()
        })
    };
    assert_eq!(hits_until_flagged(10_000), None);
    assert!(hits_until_flagged(20).is_some_and(|hits| hits <= 7));
}

/// How many hits flag a newcomer to a language model, if the ledger is told of 1,000 hops for each, and its gateway
/// has so many `crashes` between two.
fn hits_until_flagged_through(crashes: u64, rules: Rules) -> Option<u32> {
    let mut bench = Bench::with(Budget::LANGUAGE, 1, Class::Bf16, 1);
    bench.judge.follow(rules);
    (1..=20).find(|_| {
        for _ in 0..crashes {
            bench.batch.id.incarnation += 1;
            bench.submit(Vec::new());
        }
        bench.begin(THIRD, 1_000);
        let hit = bench.hit();
        bench.report(THIRD, Cause::Quarantine, hit);
        !bench.flagged().is_empty()
    })
}

/// Each crash may take 1,000 untold hops with it, and whoever sees flipped bits can choose the crashes. Four hits
/// are too few among 800,000 hops.
#[test]
fn hops_that_crashed_gateways_never_told_of_make_no_verdict_too_early() {
    assert_eq!(hits_until_flagged_through(4, Rules::V3), Some(4));
    assert_eq!(hits_until_flagged_through(200, Rules::V3), Some(5));
    assert_eq!(hits_until_flagged_through(200, Rules::V2), Some(3));
}

/// Nor can they hold the bad ones back, and let them all end together.
#[test]
fn a_hit_counts_from_when_its_hop_began() {
    let mut bench = Bench::with(GLITCHY, 1, Class::Bf16, 1);
    let held = (0..40).map(|_| {
        let hit = bench.hit();
        let audit = bench.audit(THIRD, Cause::Drawn, vec![hit]);
        bench.begin(THIRD, 10_000);
        Report::Audit(audit)
    });
    let held = held.collect();
    bench.submit(held);
    assert_eq!(bench.flagged(), []);
}

/// A user in league with a veteran keeps its altered sessions open, and ends them all together.
#[test]
fn hits_in_sessions_that_began_long_ago_convict_a_veteran() {
    for hops_since in [9_000, 60_000] {
        let mut bench = Bench::with(GLITCHY, 1, Class::Bf16, 1);
        (0..2_000).for_each(|_| bench.begin(THIRD, 500));
        let held = (0..64).map(|_| {
            let hit = bench.hit();
            Report::Audit(bench.audit(THIRD, Cause::Drawn, vec![hit]))
        });
        let held = held.collect();
        (0..hops_since / 100).for_each(|_| bench.begin(THIRD, 100));
        bench.submit(held);
        assert_eq!(bench.flagged(), [THIRD], "{hops_since}");
    }
}

/// However many hops and stray hits came before, and however the window's hits are spread.
#[test]
fn the_hits_that_promise_2_counts_on_convict_a_veteran() {
    let mut bench = Bench::with(Budget::LANGUAGE, 1, Class::Bf16, 1);
    let needed = Budget::LANGUAGE.hits_needed();
    for (hits, hops_for_each) in [(100, 40_000_000), (needed, 11_000_000 / needed)] {
        assert_eq!(bench.flagged(), []);
        for _ in 0..hits {
            bench.begin(THIRD, hops_for_each);
            let hit = bench.hit();
            bench.report(THIRD, Cause::Drawn, hit);
        }
    }
    assert_eq!(bench.flagged(), [THIRD]);
}

#[test]
fn lying_low_or_changing_class_after_each_hit_wipes_no_slate() {
    let mut bench = Bench::new(Class::Fp32);
    for class in [Class::Tf32, Class::Fp16, Class::Bf16] {
        let hit = bench.hit();
        bench.report(THIRD, Cause::Drawn, hit);
        bench.report_clean(THIRD, Cause::Quarantine, 10_000);
        bench.class = class;
        bench.submit(vec![Report::Leave(THIRD), bench.enrolment(THIRD)]);
    }
    assert_eq!(bench.flagged(), [THIRD]);
}

#[test]
fn staying_away_until_forgotten_wipes_no_slate() {
    let mut bench = Bench::new(Class::Bf16);
    for _ in 0..2 {
        let hit = bench.hit();
        bench.report(THIRD, Cause::Drawn, hit);
    }
    bench.submit(vec![Report::Leave(THIRD)]);
    bench.pass_hours(48);
    bench.submit(vec![bench.enrolment(THIRD)]);
    let newcomer = VolunteerId(3 * STAGES_DEFAULT as u32);
    assert!(bench.orders(newcomer).quarantined);

    let hit = bench.hit();
    let mut audit = bench.audit(THIRD, Cause::Quarantine, vec![hit]);
    audit.route[2] = newcomer;
    bench.submit(vec![Report::Audit(audit)]);
    assert_eq!(bench.flagged(), [newcomer]);
}

#[test]
fn three_hits_far_apart_do_not_convict_where_the_null_explains_them() {
    let mut bench =
        Bench::with(Budget { glitch_rate: 1e-7, ..Budget::default() }, 1, Class::Bf16, 1);
    for _ in 0..3 {
        bench.report_clean(THIRD, Cause::Drawn, 5000);
        let hit = bench.hit();
        bench.report(THIRD, Cause::Drawn, hit);
        bench.report_clean(THIRD, Cause::Quarantine, 7000);
    }
    assert!(bench.orders(THIRD).hits == 3 && bench.verdicts.is_empty());
}

#[test]
fn a_hit_is_placed_before_the_hops_that_were_counted_in_the_millisecond_in_which_it_began() {
    let mut bench = Bench::with(GLITCHY, 1, Class::Bf16, 1);
    let held = (0..40).map(|_| {
        let hit = bench.hit();
        Report::Audit(bench.audit(THIRD, Cause::Drawn, vec![hit]))
    });
    let held = held.collect();
    bench.begin(THIRD, 400_000);
    bench.submit(held);
    assert_eq!(bench.flagged(), []);
}

#[test]
fn an_audit_that_names_a_stage_off_its_route_is_ignored() {
    let mut bench = Bench::new(Class::Bf16);
    let hit = bench.hit();
    let mut audit = bench.audit(THIRD, Cause::Drawn, vec![hit]);
    audit.route.truncate(2);
    bench.submit(vec![Report::Audit(audit)]);
    assert_eq!(bench.orders(THIRD).hits, 0);
}

#[test]
fn a_hit_is_forgotten_once_it_is_both_a_month_and_many_requests_old() {
    let is_kept = |days: u64, requests_since: u64| {
        let mut bench = Bench::new(Class::Bf16);
        let mut hit = bench.hit();
        let Outcome::Beyond { row_proof, .. } = &mut hit else { unreachable!() };
        row_proof.attachments.push(hearthmesh_protocol::Attachment { hash: [1; 32], bytes: 1 });
        bench.report(THIRD, Cause::Drawn, hit);
        bench.submit(vec![Report::Begun([(THIRD, crate::bench::requests(requests_since))].into())]);
        bench.submit(vec![Report::Leave(THIRD)]);
        bench.pass_hours(24 * days);
        bench.judge.attachments().count() == 1
    };
    assert_eq!([is_kept(29, 10_000), is_kept(31, 2000), is_kept(31, 10_000)], [true, true, false]);
}

/// One flipped bit in a KV cache spoils every later turn. Gateways see to it that a cheater has few such.
#[test]
fn hits_on_one_kv_cache_count_as_one() {
    let mut bench = Bench::new(Class::Bf16);
    let first = hearthmesh_protocol::RequestId([7; 16]);
    for _turn in 1..=40 {
        let hit = bench.hit();
        let audit = bench.audit(THIRD, Cause::Quarantine, vec![hit]);
        bench.submit(vec![Report::Audit(hearthmesh_protocol::Audit { first, ..audit })]);
    }
    assert_eq!((bench.flagged(), bench.judge.tally().hits), (vec![], 1));
    assert!(bench.orders(THIRD).quarantined);
}

/// A turn that took its cache early can be kept open until the case of that cache's first hit is over.
#[test]
fn an_echo_has_every_later_hop_checked_as_any_hit_does() {
    for clean_between in [0, 2_000, 3_000] {
        let mut bench = Bench::with(Budget::LANGUAGE, 1, Class::Bf16, 1);
        for clean in [clean_between, 2_149] {
            let (hit, first) = (bench.hit(), hearthmesh_protocol::RequestId([7; 16]));
            let audit = bench.audit(THIRD, Cause::Drawn, vec![hit]);
            bench.submit(vec![Report::Audit(hearthmesh_protocol::Audit { first, ..audit })]);
            bench.report_clean(THIRD, Cause::Quarantine, clean);
        }
        let orders = bench.orders(THIRD);
        assert!(orders.quarantined && orders.drawn && orders.look_backs >= 2, "{clean_between}");
        assert_eq!(bench.judge.tally().hits, 1);
    }
}

#[test]
fn hits_convict_as_soon_if_their_gateway_started_in_an_outage_and_never_knew_the_judge_s_time() {
    let hits_until_flagged = |is_restarted: bool| {
        let mut bench = Bench::with(Budget::LANGUAGE, 1, Class::Bf16, 1);
        (0..100).for_each(|_| bench.begin(THIRD, 100_000_000));
        bench.batch.time_ms += 1;
        bench.batch.id.incarnation += u64::from(is_restarted);
        (1..200).find(|_| {
            let hit = bench.hit();
            let mut audit = bench.audit(THIRD, Cause::Drawn, vec![hit]);
            audit.begun_after_ms *= u64::from(!is_restarted);
            bench.submit(vec![Report::Audit(audit)]);
            bench.flagged() == [THIRD]
        })
    };
    assert_eq!(hits_until_flagged(true), Some(hits_until_flagged(false).unwrap()));
}
