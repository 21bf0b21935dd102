//! What the draw shows to volunteers, and what it tells the judge.

use hearthmesh_dispatch::{AuditOrder, Config, Dispatcher, Payload};
use hearthmesh_judge::{Budget, coverage};
use hearthmesh_protocol::{Cause, Outcome, Report, Roster, StageSet};

use crate::pool::{CANARY, ComeBack, Pool, REAL, clean, seat, stage};

/// One pipeline, whose sessions can have later turns.
fn language_pool() -> Pool {
    let mut pool = Pool::new(1, 1, 1);
    let config = Config { budget: Budget::LANGUAGE, ..Pool::config(0, 1, 1) };
    pool.gateways[0] = Dispatcher::new(config, Roster::default());
    pool.gateways[0].handle_auditors(0, true);
    (1..=8).for_each(|number| pool.enrol(seat(number, 0), stage(number)));
    pool
}

fn share_audited(payload: Payload) -> f64 {
    let mut pool = language_pool();
    (0..5_000).filter(|_| !pool.smooth_attempt(payload).1.is_empty()).count() as f64 / 5_000.0
}

#[test]
fn volunteers_are_asked_to_open_a_canarys_turn_no_more_often_than_a_users() {
    for payload in [REAL, CANARY] {
        let share = share_audited(payload);
        assert!((share - coverage(&Budget::LANGUAGE, 0)).abs() < 0.02, "{share}");
    }
    assert_eq!(share_audited(Payload { exact: true, ..CANARY }), 1.0, "nobody sees these audits");
}

#[test]
fn a_request_counts_toward_a_term_though_the_draw_picks_it_too() {
    let mut pool = Pool::new(1, 1, 1);
    pool.amend(seat(4, 0), |it| it.orders.quarantined = true);
    pool.sync_all();
    let mut drawn = 0;
    for payload in [REAL, Payload { is_drawn: true, ..REAL }].repeat(100) {
        let order = pool.smooth_attempt(payload).1[0];
        assert_eq!(order.cause, Cause::Quarantine);
        drawn += usize::from(order.scope.hops == StageSet::first(8));
    }
    assert!((105..130).contains(&drawn), "{drawn} had every hop audited");
}

#[test]
fn no_further_attempt_is_a_repeat_to_the_judge() {
    let (mut pool, mut payload) = (language_pool(), Payload { is_drawn: true, ..REAL });
    let gateway = &mut pool.gateways[0];
    let without_cache = gateway.start(0, &mut payload, &[]).unwrap();
    gateway.abandon(&without_cache);
    let replay = gateway.start(0, &mut payload, &[]).unwrap();
    gateway.come_back(0, &replay);
    let order = gateway.poll_audit().unwrap();
    gateway.handle_findings(0, &order, Some(clean(&order)));
    let Some(Report::Audit(audit)) = gateway.poll_batch(u64::MAX, 0).unwrap().reports.pop() else {
        panic!("the audit is reported");
    };
    assert!(!audit.repeat);
}

/// Has an attempt in `exact` end, and many others overtake its audit. Gives that, and whether it was named in a call to keep hops.
fn overtake_audit(pool: &mut Pool, payload: Payload) -> (Option<AuditOrder>, bool) {
    let attempt = pool.gateways[0].start(0, &mut Payload { exact: true, ..payload }, &[]).unwrap();
    pool.gateways[0].come_back(0, &attempt);
    let (order, mut is_named) = (pool.gateways[0].poll_audit(), false);
    pool.sync_all();
    let gateway = &mut pool.gateways[0];
    for _ in 0..600 {
        let other = gateway.start(0, &mut { REAL }, &[]).unwrap();
        gateway.abandon(&other);
        while let Some(keep) = gateway.poll_keep() {
            is_named |= keep.requests().contains(&attempt.request);
            gateway.handle_kept(&keep);
        }
    }
    (order, is_named)
}

#[test]
fn volunteers_are_asked_to_keep_a_canarys_turn_no_more_often_than_a_users() {
    for payload in [REAL, CANARY] {
        let mut pool = language_pool();
        let named = (0..200).filter(|_| {
            let (order, is_named) = overtake_audit(&mut pool, payload);
            order.inspect(|it| _ = pool.gateways[0].handle_findings(0, it, Some(clean(it))));
            pool.sync_all();
            is_named
        });
        let share = named.count() as f64 / 200.0;
        assert!((share - coverage(&Budget::LANGUAGE, 0)).abs() < 0.1, "{share}");
    }
}

#[test]
fn the_check_of_a_canary_in_exact_is_over_at_once_no_more_often_than_a_real_attempts() {
    let mut pool = language_pool();
    let at_once = (0..200).filter(|_| {
        let serial = pool.attempt(0, Payload { exact: true, ..CANARY }).unwrap().serial;
        let (now_ms, gateway) = (pool.now_ms + 30, &mut pool.gateways[0]);
        let order = gateway.poll_audit().unwrap();
        gateway.handle_findings(now_ms, &order, Some(clean(&order)));
        gateway.check_in_full(serial).unwrap();
        assert!(gateway.poll_audit().is_none() && gateway.has_canarys_check_ended(serial, 30));
        let has_ended = gateway.has_canarys_check_ended(serial, 29);
        pool.sync_all();
        has_ended
    });
    let share = at_once.count() as f64 / 200.0;
    assert!((share - coverage(&Budget::LANGUAGE, 0)).abs() < 0.1, "{share}");
}

#[test]
fn a_volunteer_answers_for_an_old_hop_of_a_canary_only_if_it_was_asked_to_keep_it() {
    let mut kinds = std::collections::BTreeSet::new();
    for earlier in 0..30 {
        let mut pool = language_pool();
        (0..earlier).for_each(|_| drop(pool.smooth_attempt(REAL)));
        let (order, is_named) = overtake_audit(&mut pool, CANARY);
        let (order, gateway) = (order.unwrap(), &mut pool.gateways[0]);
        let mut findings = clean(&order);
        findings.hops[3].outcome = Outcome::Unseen;
        findings.unopened = StageSet::only(findings.hops[3].stage);
        gateway.handle_findings(0, &order, Some(findings));
        let reports = gateway.poll_batch(u64::MAX, 0).unwrap().reports;
        let is_reported = reports
            .iter()
            .any(|it| matches!(it, Report::Audit(it) if !it.findings.unopened.is_empty()));
        kinds.insert((is_named, is_reported));
    }
    assert_eq!(kinds, [(false, false), (true, true)].into());
}
