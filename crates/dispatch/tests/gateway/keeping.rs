//! Volunteers are asked to keep the hops that are still needed, however many attempts overtake them.

use std::collections::BTreeSet;

use hearthmesh_dispatch::{Ending, Keep};
use hearthmesh_protocol::{HOPS_KEPT, RequestId};

use crate::pool::{CANARY, Pool, REAL, clean, seat};

/// Begins so many attempts and cancels each. Gives the calls that were made, of which some are `answered`.
fn flood(pool: &mut Pool, count: usize, is_answered: impl Fn(&Keep) -> bool) -> Vec<Keep> {
    let (gateway, mut calls) = (&mut pool.gateways[0], Vec::new());
    for _ in 0..count {
        let attempt = gateway.start(0, &mut { REAL }, &[]).unwrap();
        gateway.abandon(&attempt);
        while let Some(keep) = gateway.poll_keep() {
            is_answered(&keep).then(|| gateway.handle_kept(&keep));
            calls.push(keep);
        }
    }
    calls
}

fn is_audited_after(overtake: impl FnOnce(&mut Pool)) -> bool {
    let mut pool = Pool::new(1, 1, 1);
    let slow = pool.gateways[0].start(0, &mut { REAL }, &[]).unwrap();
    overtake(&mut pool);
    let (serial, _) = pool.gateways[0].end(0, &slow, Ending::Complete).unwrap();
    pool.gateways[0].is_audited(0, serial)
}

#[test]
fn a_step_that_thousands_of_attempts_overtake_is_audited_though_most_calls_are_lost() {
    assert!(is_audited_after(|pool| drop(flood(pool, 5_000, |_| true))));
    assert!(is_audited_after(|pool| drop(flood(pool, 5_000, |it| it.begun % 300 == 0))));
}

#[test]
fn nobody_is_held_to_a_hop_that_it_has_not_agreed_in_time_to_keep() {
    assert!(!is_audited_after(|pool| drop(flood(pool, 450, |it| it.volunteer != seat(5, 0)))));
    assert!(!is_audited_after(|pool| {
        let late = flood(pool, 450, |_| false);
        late.iter().for_each(|keep| pool.gateways[0].handle_kept(keep));
    }));
}

/// Else one user's flood has honest volunteers drop what they are about to be asked for.
#[test]
fn a_hop_is_kept_from_the_start_of_its_audit_to_its_end_and_through_an_outage_of_the_auditors() {
    let mut pool = Pool::new(1, 1, 1);
    let attempt = pool.gateways[0].start(0, &mut { CANARY }, &[]).unwrap();
    pool.gateways[0].end(0, &attempt, Ending::Complete).unwrap();
    let kept = |pool: &mut Pool, count| -> Vec<Vec<RequestId>> {
        flood(pool, count, |_| true).iter().map(Keep::requests).collect()
    };
    pool.sync_all();
    assert!(kept(&mut pool, 400).is_empty(), "that would tell of a draw that is not open yet");
    let order = pool.gateways[0].poll_audit().unwrap();
    pool.sync_all();
    assert_eq!(kept(&mut pool, 1), vec![[attempt.request]; 8]);
    assert_eq!(kept(&mut pool, 1_000), vec![[attempt.request]; 8 * 9]);
    pool.gateways[0].handle_auditors(0, false);
    pool.gateways[0].handle_findings(0, &order, None);
    assert_eq!(kept(&mut pool, 1_000), vec![[attempt.request]; 8 * 10]);
    pool.gateways[0].handle_auditors(0, true);
    let again = pool.gateways[0].poll_audit().unwrap();
    pool.gateways[0].handle_findings(0, &again, Some(clean(&again)));
    assert!(kept(&mut pool, 1_000).is_empty());
}

/// Else it would knock the gateway out in time, and the draw would go without a trace.
#[test]
fn what_a_volunteer_is_asked_to_keep_tells_of_no_draw_before_the_leader_has_heard() {
    let told = |seed, is_late: bool| {
        let mut pool = Pool::new(1, 1, seed);
        let slow = pool.gateways[0].start(0, &mut { REAL }, &[]).unwrap();
        flood(&mut pool, 350, |_| false);
        pool.gateways[0].end(0, &slow, Ending::Complete).unwrap();
        is_late.then(|| pool.sync_all());
        let is_drawn = pool.gateways[0].poll_audit().is_some();
        let calls = flood(&mut pool, 55, |_| true);
        (is_drawn, Vec::from_iter(calls.iter().map(|it| (it.begun, it.requests().len()))))
    };
    for (is_late, calls) in [(false, vec![(400, 1); 8]), (true, vec![])] {
        let all = BTreeSet::from_iter((0..40).map(|seed| told(seed, is_late)));
        assert_eq!(all, [(false, calls.clone()), (true, calls)].into());
    }
}

/// Its volunteers could not be asked to keep it meanwhile, and stock ones have dropped it.
#[test]
fn nobody_is_held_to_a_hop_that_was_pushed_out_while_its_draw_waited_for_the_leader() {
    for (count, is_audited) in [(5, true), (200, false)] {
        let mut pool = Pool::new(1, 1, 1);
        let attempt = pool.attempt(0, CANARY).unwrap();
        pool.sync_all();
        flood(&mut pool, 400, |_| true);
        let order = pool.gateways[0].poll_audit().unwrap();
        assert!(flood(&mut pool, count, |_| true).is_empty());
        pool.sync_all();
        assert!(pool.gateways[0].may_ask(0, &order));
        assert_eq!(pool.gateways[0].is_audited(0, attempt.serial), is_audited);
    }
}

/// A stock volunteer has a hop until so many have begun since its step, or since the last call that named it.
#[test]
fn whenever_its_draw_is_listed_a_hop_that_may_be_asked_for_is_still_on_a_stock_disk() {
    let counts = [0, 1, 99, 100, 101, 299, 300, 301, 399, 400, 401, 499];
    for (before, during) in counts.into_iter().flat_map(|it| counts.map(|other| (it, other))) {
        let mut pool = Pool::new(1, 1, 1);
        let attempt = pool.attempt(0, CANARY).unwrap();
        pool.sync_all();
        let mut calls = flood(&mut pool, before, |_| true);
        let order = pool.gateways[0].poll_audit().unwrap();
        calls.extend(flood(&mut pool, during, |_| true));
        pool.sync_all();
        assert!(pool.gateways[0].may_ask(0, &order));
        calls.extend(flood(&mut pool, 1_000, |_| true));
        let named = calls.iter().filter(|it| it.volunteer == seat(5, 0)).map(|it| it.begun);
        let counts =
            Vec::from_iter([1].into_iter().chain(named).chain([(before + during) as u64 + 1_001]));
        let is_kept = counts.windows(2).all(|it| it[1] - it[0] < HOPS_KEPT as u64);
        assert!(is_kept || !pool.gateways[0].is_audited(0, attempt.serial), "{before}, {during}");
    }
}
