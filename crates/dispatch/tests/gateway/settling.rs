//! The bound on unsettled work, and the lease.

use hearthmesh_dispatch::{AuditOrder, Clock, LEASE_MS, MAJORITY_LEASE_MS, NoRoute};
use hearthmesh_judge::UNSETTLED_MAX;
use hearthmesh_protocol::{Report, RosterUpdate, Route, Settled};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::pool::{CANARY, Pool, REAL, clean, stage};

/// Attempts sent until the gateway refuses, with every audit of its own cleared at once.
fn sent_until_congested(pool: &mut Pool, gateway: usize) -> u32 {
    for sent in 0..1_000 {
        pool.clear_audits(gateway);
        pool.sync_all();
        if let Err(refusal) = pool.attempt(gateway, REAL) {
            assert_eq!(refusal, NoRoute::Congested);
            return sent;
        }
    }
    1_000
}

#[test]
fn a_slow_audit_at_one_gateway_holds_back_the_other() {
    let mut pool = Pool::new(1, 2, 1);
    pool.attempt(0, CANARY).unwrap();
    assert_eq!(sent_until_congested(&mut pool, 1), UNSETTLED_MAX / 2);
    pool.clear_audits(0);
    pool.sync_all();
    assert_eq!(sent_until_congested(&mut pool, 1), 1_000);
}

#[test]
fn a_doubt_is_unfinished_until_it_is_saved_and_every_gateway_knows() {
    let mut pool = Pool::new(1, 2, 2);
    pool.attempt(0, CANARY).unwrap();
    let order = pool.gateways[0].poll_audit().unwrap();
    let mut findings = clean(&order);
    findings.doubt_pair(stage(3), 8);
    pool.gateways[0].handle_findings(0, &order, Some(findings));
    let batch = pool.gateways[0].poll_batch(0, 0).expect("a doubt does not wait");
    assert_eq!(sent_until_congested(&mut pool, 1), UNSETTLED_MAX / 2);

    pool.gateways[0].handle_saved(batch.id, pool.roster.version + 1);
    assert_eq!(sent_until_congested(&mut pool, 1), 0, "no gateway has that roster yet");
    pool.amend(crate::pool::seat(3, 0), |member| member.orders.quarantined = true);
    (0..3).for_each(|_| pool.sync_all());
    assert_eq!(sent_until_congested(&mut pool, 1), 1_000);
}

#[test]
fn a_silent_gateway_has_written_off_its_attempts_before_the_others_pass_it() {
    let mut pool = Pool::new(1, 2, 3);
    let attempt = pool.attempt(0, CANARY).unwrap();
    sent_until_congested(&mut pool, 1);
    while pool.attempt(1, REAL).is_err() {
        pool.now_ms += 10;
        pool.sync(1);
        assert!(pool.now_ms < 3_000, "a dead gateway must not stop the pool");
    }
    assert!(!pool.gateways[0].is_audited(pool.now_ms, attempt.serial));
}

#[test]
fn a_gateway_whose_reports_arrive_and_whose_answers_do_not_holds_up_nobody() {
    let mut pool = Pool::new(1, 2, 3);
    pool.attempt(1, CANARY).unwrap();
    for round in 0..40 {
        pool.now_ms += 500;
        let (_, progress) = pool.gateways[1].progress(pool.now_ms);
        pool.clock
            .handle(pool.now_ms, progress, (0, RosterUpdate::Changes(Vec::new())), &pool.draws)
            .unwrap();
        // A doubt has to be acted on too, though the slow one never gets that roster.
        pool.amend(crate::pool::seat(3, 0), |member| member.orders.hits += 1);
        let batch = pool.gateways[0].report(pool.now_ms, Report::Leave(Default::default()));
        let id = pool.gateways[0].poll_batch(pool.now_ms, 0).unwrap().id;
        assert!(id.sequence == batch && pool.gateways[0].handle_saved(id, pool.roster.version));
        pool.sync(0);
        for _ in 0..200 * u32::from(round >= 7) {
            let serial = pool.attempt(0, REAL).unwrap().serial;
            assert!(pool.gateways[0].is_audited(pool.now_ms, serial));
            pool.clear_audits(0);
            pool.sync(0);
        }
    }
    let (_, progress) = pool.gateways[0].progress(pool.now_ms);
    let settled = pool.clock.handle(
        pool.now_ms,
        progress,
        (0, RosterUpdate::Changes(Vec::new())),
        &pool.draws,
    );
    assert_eq!(settled.unwrap().everyone_has, pool.roster.version);

    pool.sync(1);
    assert!(!pool.gateways[1].has_lease(pool.now_ms), "the others do not wait for it yet");
    pool.sync(1);
    pool.attempt(1, CANARY).unwrap();
    assert!(pool.gateways[1].has_lease(pool.now_ms));
    let sent = (0..1_000).take_while(|_| {
        pool.clear_audits(0);
        pool.sync(0);
        pool.attempt(0, REAL).is_ok()
    });
    assert_eq!(sent.count() as u32, UNSETTLED_MAX / 2, "and now they do");
}

#[test]
fn a_lost_lease_writes_off_every_unsettled_attempt_and_no_other() {
    let mut pool = Pool::new(2, 1, 4);
    (0..50).for_each(|_| drop(pool.smooth_attempt(REAL)));
    (0..2).for_each(|_| pool.sync_all());
    let unsettled: Vec<_> = (0..20).map(|_| pool.attempt(0, REAL).unwrap().serial).collect();
    assert!(pool.gateways[0].is_auditing(LEASE_MS - 1));
    pool.now_ms = LEASE_MS;
    let during = pool.attempt(0, REAL).unwrap();
    assert_eq!(pool.gateways[0].poll_written_off(), unsettled);

    pool.sync_all();
    let after = pool.attempt(0, REAL).unwrap();
    assert!(!pool.gateways[0].is_audited(pool.now_ms, during.serial));
    assert!(pool.gateways[0].is_audited(pool.now_ms, after.serial));
}

struct Sent {
    gateway: usize,
    serial: u64,
    route: Route,
    finished: bool,
}

/// Gateways, audits and leaders all run at random speeds. The check keeps its own books, in the
/// true order of ending.
#[test]
fn no_schedule_lets_a_volunteer_run_ahead_of_an_unfinished_attempt() {
    let mut most_ahead = 0;
    for seed in 0..40 {
        let (mut rng, gateways) = (StdRng::seed_from_u64(seed), 1 + seed as usize % 3);
        let mut pool = Pool::new(2, gateways, seed as u8);
        let (mut sent, mut open) = (Vec::<Sent>::new(), Vec::<(usize, AuditOrder)>::new());
        for _ in 0..12_000 {
            let gateway = rng.random_range(0..gateways);
            pool.now_ms += u64::from(rng.random_ratio(1, 4));
            match rng.random_range(0..1_000) {
                0 => pool.clock = Clock::new(pool.clock.term() + 1, gateways, pool.now_ms),
                1..100 => pool.sync(gateway),
                100..300 if !open.is_empty() => {
                    // Mostly the newest, so that some linger.
                    let at = if rng.random_ratio(1, 100) { 0 } else { open.len() - 1 };
                    if at > 0 || rng.random_ratio(1, 100) {
                        let (gateway, order) = open.remove(at);
                        pool.gateways[gateway].handle_findings(
                            pool.now_ms,
                            &order,
                            Some(clean(&order)),
                        );
                        let mut own =
                            sent.iter_mut().rev().filter(|attempt| attempt.gateway == gateway);
                        own.find(|attempt| attempt.serial == order.serial).unwrap().finished = true;
                    }
                }
                _ => {
                    let Ok(attempt) = pool.attempt(gateway, REAL) else { continue };
                    let order = pool.gateways[gateway].poll_audit();
                    open.extend(order.map(|order| (gateway, order)));
                    assert!(pool.gateways[gateway].is_audited(pool.now_ms, attempt.serial));
                    let (serial, route) = (attempt.serial, attempt.route);
                    sent.push(Sent { gateway, serial, route, finished: order.is_none() });
                    let through = sent.iter().filter(|other| other.route[2] == route[2]);
                    let ahead = through.skip_while(|other| other.finished).count() as u32;
                    assert!(ahead <= UNSETTLED_MAX, "seed {seed}: {ahead} ahead");
                    most_ahead = most_ahead.max(ahead);
                }
            }
        }
    }
    assert_eq!(most_ahead, UNSETTLED_MAX, "the schedules never reached the bound");
}

/// The first gateway hears from a leader that a majority followed so long ago.
fn hear_leader(pool: &mut Pool, majority_age_ms: u64) {
    let (asked, progress) = pool.gateways[0].progress(pool.now_ms);
    let settled = pool.tell_leader(progress, RosterUpdate::Changes(Vec::new()));
    pool.gateways[0].handle_settled(pool.now_ms, asked, Settled { majority_age_ms, ..settled });
}

#[test]
fn unsettled_answers_outlast_an_election_and_hold_the_others_back_meanwhile() {
    let mut pool = Pool::new(1, 2, 1);
    hear_leader(&mut pool, 100);
    let attempt = pool.attempt(0, CANARY).unwrap();
    pool.now_ms += LEASE_MS + 500;
    pool.gateways[0].progress(pool.now_ms);
    let during = pool.attempt(0, REAL).unwrap();
    pool.clock = Clock::new(2, 2, pool.now_ms);
    (0..2).for_each(|_| pool.sync_all());
    assert!(!pool.gateways[0].is_audited(pool.now_ms, during.serial));
    assert_eq!(sent_until_congested(&mut pool, 1), UNSETTLED_MAX / 2);
    pool.clear_audits(0);
    (0..3).for_each(|_| pool.sync_all());
    assert!(pool.gateways[0].finished_below() > attempt.serial);
    assert!(pool.gateways[0].is_audited(pool.now_ms, attempt.serial));
    assert!(pool.gateways[0].poll_written_off().is_empty());
}

#[test]
fn a_gateway_that_a_deposed_leader_has_answered_writes_off_before_the_new_one_passes_it() {
    for age_ms in [0, 300, MAJORITY_LEASE_MS] {
        let (mut pool, new) = (Pool::new(1, 2, 3), Clock::new(2, 2, 0));
        pool.now_ms = age_ms;
        hear_leader(&mut pool, age_ms);
        let attempt = pool.attempt(0, CANARY).unwrap();
        assert!(pool.gateways[0].is_audited(pool.now_ms, attempt.serial));
        pool.clock = new;
        while pool.attempt(1, REAL).is_ok() {}
        while pool.attempt(1, REAL).is_err() {
            pool.now_ms += 10;
            pool.clear_audits(1);
            pool.sync(1);
            assert!(pool.now_ms < 3_000, "a dead gateway must not stop the pool");
        }
        assert!(!pool.gateways[0].is_audited(pool.now_ms, attempt.serial));
    }
}

#[test]
#[should_panic(expected = "it is written off")]
fn known_issue_a_slow_election_costs_unsettled_answers_their_label() {
    let mut pool = Pool::new(1, 1, 1);
    hear_leader(&mut pool, 0);
    let attempt = pool.attempt(0, REAL).unwrap();
    pool.clear_audits(0);
    assert!(pool.gateways[0].is_audited(pool.now_ms, attempt.serial));
    pool.now_ms += 3_000;
    pool.sync_all();
    assert!(pool.gateways[0].is_audited(pool.now_ms, attempt.serial), "it is written off");
}
