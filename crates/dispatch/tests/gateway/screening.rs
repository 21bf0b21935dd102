//! Answers that a suspect seems to have pushed are turned back, whatever it has noticed.

use hearthmesh_dispatch::{Cargo, Conclusion, Release};
use hearthmesh_protocol::{Outcome, Reading, SKETCH_LEN, StageSet, message::Scope};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::pool::{CANARY, ComeBack, Pool, REAL, clean, seat, stage};

const PUSH: [i8; SKETCH_LEN] = [100; SKETCH_LEN];
const TURNED_BACK: Cargo = Cargo { repeat: true, turned_back: true, ..REAL };

/// A pool in which the first volunteer of stage 4 is screened.
fn screening(pipelines: u32) -> Pool {
    let mut pool = Pool::new(pipelines, 1, 1);
    pool.amend(seat(4, 0), |member| member.orders.screen = true);
    pool.sync_all();
    pool
}

/// What comes of a trip on which stage 4 errs along `sketch`, and how it was audited.
fn screened(pool: &mut Pool, cargo: Cargo, sketch: [i8; SKETCH_LEN]) -> (Conclusion, Scope) {
    pool.sync_all();
    let gateway = &mut pool.gateways[0];
    let trip = gateway.start(0, &mut { cargo }, &[]).unwrap();
    assert_eq!(gateway.come_back(0, &trip), Release::AfterAudit);
    let order = gateway.poll_audit().unwrap();
    let mut findings = clean(&order);
    let own = findings.hops.iter_mut().find(|hop| hop.stage == stage(4)).unwrap();
    own.outcome = Outcome::Within(Reading { sketch, ..Reading::default() });
    (gateway.handle_findings(0, &order, Some(findings)), order.scope)
}

#[test]
fn a_push_is_turned_back_once_and_taints_nothing() {
    let mut pool = screening(1);
    screened(&mut pool, REAL, PUSH);
    for (cargo, turned_back) in [(REAL, true), (CANARY, true), (TURNED_BACK, false)] {
        let (conclusion, _) = screened(&mut pool, cargo, PUSH);
        assert_eq!((conclusion.turned_back, conclusion.tainted), (turned_back, false));
    }
}

#[test]
fn the_openings_of_a_trip_that_is_turned_back_do_not_show_whether_it_was_a_canary() {
    let mut pool = screening(1);
    for _ in 0..2 {
        screened(&mut pool, REAL, PUSH);
    }
    for cargo in [REAL, CANARY] {
        let scopes: Vec<_> = (0..2_000).map(|_| screened(&mut pool, cargo, PUSH).1).collect();
        assert!(scopes.iter().all(|scope| scope.hops == StageSet::first(8)));
        let opened = scopes.iter().filter(|scope| scope.openers.contains(stage(4))).count();
        assert!((115..195).contains(&opened), "{opened}");
    }
}

#[test]
fn an_honest_volunteer_is_seldom_turned_back_and_is_opened_no_more_than_ever() {
    let (mut pool, mut rng) = (screening(1), StdRng::seed_from_u64(1));
    let trips: Vec<_> = (0..10_000).map(|_| screened(&mut pool, REAL, rng.random())).collect();
    let turned_back = trips.iter().filter(|(conclusion, _)| conclusion.turned_back).count();
    let opened = trips.iter().filter(|(_, scope)| scope.openers.contains(stage(4))).count();
    assert!(turned_back < 300 && (680..870).contains(&opened), "{turned_back}, {opened}");
}

#[test]
fn a_request_that_was_turned_back_goes_round_all_who_are_screened() {
    let mut pool = screening(2);
    pool.amend(seat(5, 1), |member| member.orders.screen = true);
    pool.sync_all();
    for _ in 0..100 {
        assert_eq!(pool.smooth_trip(TURNED_BACK).0.route[3..5], [seat(4, 1), seat(5, 0)]);
    }
}

#[test]
fn a_suspect_keeps_its_work_and_gets_a_probe_for_one_attempt_in_four() {
    let (mut pool, suspect) = (screening(2), seat(4, 0));
    pool.amend(suspect, |member| member.orders.probe = Some(1));
    pool.sync_all();
    let carried = (0..4_000).filter(|_| pool.smooth_trip(REAL).0.route[3] == suspect).count();
    let probed: Vec<_> = std::iter::from_fn(|| pool.gateways[0].poll_probe()).collect();
    assert!(probed.iter().all(|(id, _)| *id == suspect));
    assert!((1_850..2_150).contains(&carried) && (420..580).contains(&probed.len()));
}
