//! A user has an answer checked: how that ends, whatever its volunteers do.

use hearthmesh_dispatch::{AuditOrder, CheckError, Conclusion, Payload};
use hearthmesh_protocol::{Finding, Findings, Outcome, Report, StageSet, Standing};

use crate::pool::{Pool, REAL, clean, seat, stage};

/// One pipeline, and a finished attempt that was not drawn, with so many `later` ones.
fn answered(later: usize) -> (Pool, u64) {
    let mut pool = Pool::new(1, 1, 4);
    let undrawn = std::iter::repeat_with(|| pool.smooth_attempt(REAL)).find(|it| it.1.is_empty());
    let serial = undrawn.unwrap().0.serial;
    (0..later).for_each(|_| drop(pool.smooth_attempt(REAL)));
    (0..2).for_each(|_| pool.sync_all());
    (pool, serial)
}

/// Has the attempt checked by an auditor that finds the hops of `unseen` missing, or by none.
fn check(pool: &mut Pool, serial: u64, unseen: Option<&[u8]>) -> Conclusion {
    let gateway = &mut pool.gateways[0];
    gateway.check_in_full(serial).unwrap();
    let order = gateway.poll_audit().expect("a check that is accepted is made");
    assert_eq!((order.scope.hops, gateway.full_check(serial)), (StageSet::first(8), None));
    gateway.handle_findings(0, &order, unseen.map(|unseen| without(&order, unseen)))
}

fn without(order: &AuditOrder, unseen: &[u8]) -> Findings {
    let mut findings = clean(order);
    unseen
        .iter()
        .for_each(|number| findings.hops[stage(*number).position()].outcome = Outcome::Unseen);
    findings
}

/// Requires that a check has left its answer unverified, and reported the volunteers of the `silent` stages.
fn assert_not_shown(pool: &mut Pool, serial: u64, conclusion: Conclusion, silent: &[u8]) {
    let gateway = &mut pool.gateways[0];
    assert_eq!(conclusion, Conclusion::default(), "{silent:?}");
    assert_eq!(gateway.full_check(serial), Some(Err(CheckError::NotShown)), "{silent:?}");
    assert_eq!(gateway.poll_written_off(), [serial]);
    let Some(Report::Audit(audit)) = gateway.poll_batch(u64::MAX, 0).unwrap().reports.pop() else {
        panic!("the check is reported");
    };
    assert_eq!(audit.findings.unopened, silent.iter().copied().map(stage).collect());
}

#[test]
fn a_recent_answer_whose_tensor_is_withheld_is_unverified_and_its_holders_are_reported() {
    for unseen in [&[1][..], &[8], &[3, 4], &[1, 2, 3, 4, 5, 6, 7, 8]] {
        let (mut pool, serial) = answered(100);
        let conclusion = check(&mut pool, serial, Some(unseen));
        assert_not_shown(&mut pool, serial, conclusion, unseen);
    }
}

#[test]
fn a_holder_that_goes_on_showing_nothing_to_checks_is_reported_once_and_is_not_stopped() {
    let (mut pool, serial) = answered(100);
    let conclusion = check(&mut pool, serial, Some(&[8]));
    assert_not_shown(&mut pool, serial, conclusion, &[8]);
    let gateway = &mut pool.gateways[0];
    gateway.check_in_full(serial).unwrap();
    while let Some(order) = gateway.poll_audit() {
        let hops = vec![Finding { stage: stage(8), outcome: Outcome::Unseen }];
        let findings = Findings { hops, ..Findings::default() };
        assert!(!gateway.handle_findings(0, &order, Some(findings)).tainted);
    }
    let reports = gateway.poll_batch(u64::MAX, 0).unwrap().reports;
    assert!(reports.len() == 2 && !reports.iter().any(Report::is_urgent), "{reports:?}");
}

#[test]
fn an_answer_that_honest_volunteers_may_have_dropped_keeps_its_label_and_the_check_says_so() {
    let (mut pool, serial) = answered(600);
    assert_eq!(check(&mut pool, serial, Some(&[3, 4])), Conclusion::default());
    let gateway = &mut pool.gateways[0];
    assert_eq!(gateway.full_check(serial), Some(Err(CheckError::TooOld)));
    assert!(gateway.poll_written_off().is_empty() && !gateway.has_urgent_report());
}

/// The volunteers of these stages have `crashed`, or `left`.
fn without_volunteers(pool: &mut Pool, crashed: &[u8], left: &[u8]) {
    left.iter().for_each(|it| pool.amend(seat(*it, 0), |it| it.standing = Standing::Away));
    pool.sync_all();
    crashed
        .iter()
        .chain(left)
        .for_each(|it| pool.gateways[0].handle_reachable(seat(*it, 0), false));
}

#[test]
fn what_only_those_hold_who_have_gone_costs_nothing_until_they_are_back_and_withhold_it() {
    let cases: [(&[u8], &[u8]); 5] =
        [(&[1], &[]), (&[8], &[]), (&[], &[1]), (&[], &[3, 4]), (&[3], &[4])];
    for (crashed, left) in cases {
        let ((mut pool, serial), gone) = (answered(100), [crashed, left].concat());
        without_volunteers(&mut pool, crashed, left);
        assert_eq!(check(&mut pool, serial, Some(&gone)), Conclusion::default(), "{gone:?}");
        let gateway = &mut pool.gateways[0];
        assert_eq!(gateway.full_check(serial), Some(Err(CheckError::Gone)));
        assert!(gateway.poll_written_off().is_empty() && !gateway.has_urgent_report());

        gone.iter().for_each(|it| gateway.handle_reachable(seat(*it, 0), true));
        gateway.check_in_full(serial).unwrap();
        let order = gateway.poll_audit().unwrap();
        let unseen = |stage| Finding { stage, outcome: Outcome::Unseen };
        let findings =
            Findings { hops: order.scope.hops.iter().map(unseen).collect(), ..clean(&order) };
        let conclusion = gateway.handle_findings(0, &order, Some(findings));
        assert_not_shown(&mut pool, serial, conclusion, &gone);
    }
}

#[test]
fn nobody_hides_behind_another_who_has_gone_and_no_pair_by_playing_dead() {
    // Who has crashed, who has left, whose hops are missing, and who is reported.
    let cases: [[&[u8]; 4]; 4] = [
        [&[3, 4], &[], &[3, 4], &[3, 4]],
        [&[], &[3], &[3, 4], &[3, 4]],
        [&[], &[1], &[1, 2], &[2]],
        [&[], &[1], &[1, 8], &[8]],
    ];
    for [crashed, left, unseen, silent] in cases {
        let (mut pool, serial) = answered(100);
        without_volunteers(&mut pool, crashed, left);
        let conclusion = check(&mut pool, serial, Some(unseen));
        assert_not_shown(&mut pool, serial, conclusion, silent);
    }
}

#[test]
fn to_go_once_a_check_has_begun_is_no_excuse() {
    let (mut pool, serial) = answered(100);
    pool.gateways[0].check_in_full(serial).unwrap();
    let order = pool.gateways[0].poll_audit().unwrap();
    without_volunteers(&mut pool, &[], &[8]);
    let conclusion = pool.gateways[0].handle_findings(0, &order, Some(without(&order, &[8])));
    assert_not_shown(&mut pool, serial, conclusion, &[8]);
}

#[test]
fn a_check_that_no_auditor_made_says_so_and_can_be_asked_for_again() {
    let (mut pool, serial) = answered(600);
    assert_eq!(check(&mut pool, serial, None), Conclusion::default());
    assert_eq!(pool.gateways[0].full_check(serial), Some(Err(CheckError::Unable)));
    assert!(check(&mut pool, serial, Some(&[])).checked);
    let gateway = &mut pool.gateways[0];
    assert_eq!([gateway.check_in_full(serial)], [gateway.full_check(serial).unwrap()]);
    assert!(gateway.poll_audit().is_none(), "nothing is left");
}

#[test]
fn a_second_check_takes_only_the_hops_that_the_first_did_not_recompute() {
    let (mut pool, serial) = answered(600);
    assert!(!check(&mut pool, serial, Some(&[3])).checked);
    let gateway = &mut pool.gateways[0];
    gateway.check_in_full(serial).unwrap();
    let order = gateway.poll_audit().unwrap();
    assert_eq!(order.scope.hops, StageSet::only(stage(3)));
    assert!(gateway.handle_findings(0, &order, Some(clean(&order))).checked);
}

#[test]
fn an_answer_whose_hops_all_pass_is_checked_only_if_it_was_tested_and_has_not_moved() {
    for (divergence, checked) in [(Some(0.29), true), (Some(0.31), false), (None, false)] {
        let (mut pool, serial) = answered(0);
        let gateway = &mut pool.gateways[0];
        gateway.check_in_full(serial).unwrap();
        let order = gateway.poll_audit().unwrap();
        let findings = Findings { divergence, ..clean(&order) };
        let conclusion = gateway.handle_findings(0, &order, Some(findings));
        let has_moved = !checked && divergence.is_some();
        assert_eq!((conclusion.checked, conclusion.tainted), (checked, has_moved));
        assert_eq!(gateway.is_audited(0, serial), divergence.is_some());
    }
}

#[test]
fn checks_wait_their_turn_and_one_user_s_leave_room_for_another_s() {
    let mut pool = Pool::new(4, 1, 4);
    let mut ask = |user| loop {
        let (attempt, orders) = pool.smooth_attempt(Payload { user: Some(user), ..REAL });
        if orders.is_empty() {
            break attempt.serial;
        }
    };
    let serials: Vec<_> = [1; 200].into_iter().chain([2]).map(&mut ask).collect();
    let gateway = &mut pool.gateways[0];
    serials.iter().for_each(|serial| gateway.check_in_full(*serial).unwrap());
    let first: Vec<_> = std::iter::from_fn(|| gateway.poll_audit()).collect();
    assert!(first.len() < 20 && first.iter().any(|order| order.serial == serials[200]));
    first.iter().for_each(|order| _ = gateway.handle_findings(0, order, Some(clean(order))));
    pool.clear_audits(0);
    assert!(serials.iter().all(|serial| pool.gateways[0].full_check(*serial) == Some(Ok(()))));
}

#[test]
fn a_check_that_was_under_way_as_volunteers_dropped_the_hop_taints_nothing() {
    let (mut pool, serial) = answered(400);
    pool.gateways[0].check_in_full(serial).unwrap();
    let order = pool.gateways[0].poll_audit().unwrap();
    (0..120).for_each(|_| drop(pool.smooth_attempt(REAL)));
    let gateway = &mut pool.gateways[0];
    let conclusion = gateway.handle_findings(0, &order, Some(without(&order, &[3, 4])));
    assert_eq!(conclusion, Conclusion::default());
    assert_eq!(gateway.full_check(serial), Some(Err(CheckError::TooOld)));
}
