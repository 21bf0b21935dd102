//! The draw, quarantine and look-back.

use std::collections::BTreeSet;

use hearthmesh_dispatch::{Ending, Gathering, Release};
use hearthmesh_judge::{Budget, coverage};
use hearthmesh_protocol::{Cause, Findings, Outcome, Report, StageSet};

use crate::pool::{CANARY, ComeBack, Pool, REAL, clean, hit, seat, stage};

#[test]
fn real_attempts_are_drawn_at_the_coverage_and_opened_as_canaries_are() {
    let mut pool = Pool::new(4, 1, 1);
    let mut scopes = |payload, attempts| -> Vec<_> {
        (0..attempts)
            .flat_map(|_| pool.smooth_attempt(payload).1)
            .map(|order| order.scope)
            .collect()
    };
    let (drawn, injected) = (scopes(REAL, 100_000), scopes(CANARY, 200));
    assert!((drawn.len() as f64 / 100_000.0 - coverage(&Default::default(), 0)).abs() < 0.005);
    assert_eq!(injected.len(), 200);
    assert!(drawn.iter().all(|scope| injected.contains(scope)));
    assert!(injected.iter().all(|scope| drawn.contains(scope)));
}

#[test]
fn an_answer_through_quarantine_waits_and_is_dropped_if_the_hop_is_not_shown() {
    let mut pool = Pool::new(1, 1, 2);
    pool.amend(seat(5, 0), |member| member.orders.quarantined = true);
    pool.sync_all();
    let gateway = &mut pool.gateways[0];
    let attempt = gateway.start(0, &mut { REAL }, &[]).unwrap();
    assert_eq!(gateway.come_back(0, &attempt), Release::AfterAudit);
    let order = gateway.poll_audit().unwrap();
    assert_eq!(order.gate, StageSet::only(stage(5)));
    assert!(gateway.handle_findings(0, &order, Some(Findings::default())).tainted);
}

#[test]
fn look_back_checks_each_remaining_hop_once_and_insists_on_the_unsettled() {
    let mut pool = Pool::new(1, 1, 3);
    let mut orders: Vec<_> = (0..100).flat_map(|_| pool.smooth_attempt(REAL).1).collect();
    (0..2).for_each(|_| pool.sync_all());
    pool.attempt(0, CANARY).unwrap();
    (0..99).for_each(|_| assert!(pool.attempt(0, REAL).is_ok()));
    for _ in 0..2 {
        pool.amend(seat(3, 0), |member| member.orders.look_backs += 1);
        pool.sync_all();
    }
    orders.extend(pool.clear_audits(0));

    assert!(orders.iter().all(|order| order.scope.hops.contains(stage(3))));
    let serials: BTreeSet<_> = orders.iter().map(|order| order.serial).collect();
    assert_eq!((serials.len(), orders.len()), (200, 200));
    let mut looked_back = orders.iter().filter(|order| order.cause == Cause::LookBack);
    assert!(looked_back.all(|order| order.scope.due == (order.serial >= 100)));
}

#[test]
fn after_a_hit_a_volunteer_is_asked_to_open_no_more_often_than_before() {
    for number in [1, 5, 8] {
        let mut pool = Pool::new(1, 1, 6);
        pool.amend(seat(number, 0), |member| {
            (member.orders.quarantined, member.orders.look_backs) = (true, 1)
        });
        pool.sync_all();
        let orders: Vec<_> = (0..2000).flat_map(|_| pool.smooth_attempt(REAL).1).collect();
        let asks =
            orders.iter().flat_map(|it| Gathering::new(it.scope, 8, true, true).first_asks());
        let asked = asks.filter(|ask| ask.stage == stage(number)).count() as f64;
        assert!(
            orders.len() == 2000
                && (asked / 2000.0 - coverage(&Default::default(), 0) / 2.0).abs() < 0.02,
            "{asked}"
        );
    }
}

#[test]
fn a_look_back_asks_the_first_stage_for_an_input_that_only_it_still_holds() {
    let mut pool = Pool::new(1, 1, 7);
    (0..10).for_each(|_| drop(pool.smooth_attempt(REAL)));
    pool.amend(seat(1, 0), |member| member.orders.look_backs = 1);
    pool.sync_all();
    let order = pool.gateways[0].poll_audit().unwrap();
    let asks = Gathering::new(order.scope, 8, false, false).first_asks();
    let asked: Vec<_> = asks.iter().map(|ask| (ask.stage, ask.input, ask.output)).collect();
    assert_eq!(asked, [(stage(2), true, false), (stage(1), true, false)]);
}

#[test]
fn an_audit_that_nobody_can_make_writes_off_the_undrawn_attempts_too() {
    let mut pool = Pool::new(1, 1, 4);
    pool.attempt(0, CANARY).unwrap();
    (0..30).for_each(|_| assert!(pool.attempt(0, REAL).is_ok()));
    let order = pool.gateways[0].poll_audit().unwrap();
    pool.gateways[0].handle_findings(0, &order, None);
    assert_eq!(pool.gateways[0].poll_written_off().len(), 31);
}

#[test]
fn an_audit_that_nobody_could_make_is_made_once_an_auditor_is_back_and_blames_no_silence() {
    let mut pool = Pool::new(1, 1, 4);
    let attempt = pool.attempt(0, CANARY).unwrap();
    let gateway = &mut pool.gateways[0];
    let order = gateway.poll_audit().unwrap();
    gateway.handle_auditors(0, false);
    gateway.handle_findings(0, &order, None);
    assert!(gateway.poll_audit().is_none());

    gateway.handle_auditors(0, true);
    let again = gateway.poll_audit().unwrap();
    assert_eq!((again.serial, again.scope.hops), (attempt.serial, StageSet::first(8)));
    let mut findings = clean(&again);
    findings.hops[2..4].iter_mut().for_each(|hop| hop.outcome = Outcome::Unseen);
    findings.doubt_pair(stage(3), 8);
    assert!(!gateway.handle_findings(0, &again, Some(findings)).tainted);
    let blames = |report: &Report| match report {
        Report::Audit(it) => !it.findings.unopened.union(it.findings.withheld).is_empty(),
        it => it.withholder().is_some(),
    };
    let reports = gateway.poll_batch(u64::MAX, 0).unwrap().reports;
    assert!(!reports.iter().any(blames), "its volunteers may have dropped the tensors since");
    assert_eq!(gateway.audit_backlog(), 0);

    let attempt = gateway.start(0, &mut { CANARY }, &[]).unwrap();
    gateway.end(0, &attempt, Ending::Complete).unwrap();
    let fail = || gateway.poll_audit().map(|order| gateway.handle_findings(0, &order, None));
    assert_eq!(std::iter::from_fn(fail).take(10).count(), 4, "it is not tried for ever");
}

#[test]
fn an_attempt_that_ends_in_values_that_are_not_finite_is_always_audited() {
    let mut pool = Pool::new(1, 1, 5);
    for _ in 0..20 {
        let gateway = &mut pool.gateways[0];
        let attempt = gateway.start(0, &mut { REAL }, &[]).unwrap();
        assert_eq!(
            gateway.end(0, &attempt, Ending::NotFinite { ran: 3 }).unwrap().1,
            Release::Never
        );
        assert_eq!(gateway.poll_audit().unwrap().scope.hops, StageSet::first(3));
    }
}

#[test]
fn during_an_outage_only_a_few_hits_of_a_cheater_wait_for_the_ledger() {
    let mut pool = Pool::new(1, 1, 8);
    let reported_of_fifty = |pool: &mut Pool| {
        (0..50).for_each(|_| assert!(pool.attempt(0, CANARY).is_ok()));
        let gateway = &mut pool.gateways[0];
        while let Some(order) = gateway.poll_audit() {
            let mut findings = clean(&order);
            findings.hops[2].outcome = hit(stage(3));
            assert!(gateway.handle_findings(0, &order, Some(findings)).tainted);
        }
        let batch = gateway.poll_batch(u64::MAX, 0).unwrap();
        (batch.id, batch.reports.iter().filter(|report| report.is_urgent()).count() as u32)
    };
    let (batch, hits) = reported_of_fifty(&mut pool);
    assert_eq!((hits, reported_of_fifty(&mut pool).1), (2 * Budget::default().hits_needed(), 0));

    // Had those not convicted, the ledger would be sent more.
    pool.gateways[0].handle_saved(batch, pool.roster.version);
    pool.sync_all();
    assert_eq!(reported_of_fifty(&mut pool).1, 2 * Budget::default().hits_needed());
}

#[test]
fn a_cheater_whose_verdict_only_waits_for_the_ledger_is_routed_round() {
    let (mut pool, cheater) = (Pool::new(2, 1, 9), seat(3, 0));
    let mut spoilt = 0;
    for _ in 0..60 {
        let attempt = pool.attempt(0, CANARY).unwrap();
        let gateway = &mut pool.gateways[0];
        while let Some(order) = gateway.poll_audit() {
            let mut findings = clean(&order);
            if order.serial == attempt.serial && attempt.route.contains(&cheater) {
                findings.hops[2].outcome = hit(stage(3));
                spoilt += 1;
            }
            gateway.handle_findings(0, &order, Some(findings));
        }
    }
    assert_eq!(spoilt, 2 * Budget::default().hits_needed() + 1);
}

#[test]
fn a_volunteer_whose_quarantine_has_ended_is_drawn_more_often_and_nobody_else_is() {
    let mut pool = Pool::new(1, 1, 1);
    pool.amend(seat(3, 0), |it| it.orders.hits = 5);
    pool.sync_all();
    let orders: Vec<_> = (0..50_000).flat_map(|_| pool.smooth_attempt(REAL).1).collect();
    for (number, hits) in [(3, 5), (4, 0)] {
        let drawn = orders.iter().filter(|order| order.scope.hops.contains(stage(number))).count();
        assert!((drawn as f64 / 50_000.0 - coverage(&Default::default(), hits)).abs() < 0.007);
    }
    assert!(coverage(&Default::default(), 5) > 1.3 * coverage(&Default::default(), 0));
    assert!(orders.iter().all(|order| order.gate.is_empty()));
}

#[test]
fn the_judge_is_told_of_attempts_that_were_given_up_before_any_later_audit() {
    let mut pool = Pool::new(1, 1, 1);
    for _ in 0..9 {
        let attempt = pool.gateways[0].start(0, &mut { REAL }, &[]).unwrap();
        pool.gateways[0].abandon(&attempt);
    }
    pool.attempt(0, CANARY).unwrap();
    let order = pool.gateways[0].poll_audit().unwrap();
    pool.gateways[0].handle_findings(0, &order, Some(clean(&order)));
    let reports = pool.gateways[0].poll_batch(u64::MAX, 0).unwrap().reports;
    let [Report::Begun(begun), Report::Audit(_)] = &reports[..] else { panic!("{reports:?}") };
    assert_eq!(begun.values().map(|it| it.begun).collect::<Vec<_>>(), [10; 8]);
}

#[test]
fn a_hit_has_the_hops_that_ended_meanwhile_checked() {
    let mut pool = Pool::new(1, 1, 3);
    pool.attempt(0, CANARY).unwrap();
    let order = pool.gateways[0].poll_audit().unwrap();
    (0..50).for_each(|_| assert!(pool.attempt(0, REAL).is_ok()));
    let mut findings = crate::pool::clean(&order);
    findings.hops[2].outcome = hit(stage(3));
    pool.gateways[0].handle_findings(0, &order, Some(findings));
    let orders = pool.clear_audits(0);
    assert_eq!(
        orders.iter().filter(|it| it.scope.due && it.scope.hops.contains(stage(3))).count(),
        50
    );
}

#[test]
fn the_answer_is_usually_tested_only_with_a_whole_route() {
    let mut pool = Pool::new(1, 1, 1);
    pool.amend(seat(5, 0), |member| member.orders.drawn = true);
    pool.sync_all();
    let orders = (0..60).flat_map(|_| pool.smooth_attempt(REAL).1);
    let kinds = orders.map(|it| (it.scope.hops.iter().count(), it.scope.answer));
    assert_eq!(kinds.collect::<BTreeSet<_>>(), [(1, false), (8, true)].into());
}

#[test]
fn every_answer_is_tested_of_a_volunteer_whose_answers_move_and_it_is_not_asked_to_open() {
    let mut pool = Pool::new(1, 1, 1);
    pool.amend(seat(5, 0), |member| (member.orders.drawn, member.orders.answers) = (true, true));
    pool.sync_all();
    let orders: Vec<_> = (0..60).flat_map(|_| pool.smooth_attempt(REAL).1).collect();
    assert!(orders.len() == 60 && orders.iter().all(|it| it.scope.answer));
    let alone = orders.iter().find(|it| it.scope.hops == StageSet::only(stage(5))).unwrap();
    let asks = Gathering::new(alone.scope, 8, true, true).first_asks();
    assert_eq!(asks.iter().map(|ask| ask.stage).collect::<Vec<_>>(), [stage(4), stage(6)]);
}
