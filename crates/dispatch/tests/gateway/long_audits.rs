//! One long session's audit, and one user's cancelled requests, cost nobody else a request or a quarantine.

use hearthmesh_dispatch::{AuditOrder, Ending, NoRoute, Payload};
use hearthmesh_protocol::{Findings, HOPS_KEPT, Outcome, Report, Stage, StageSet};

use crate::pool::{CANARY, ComeBack, Pool, REAL, clean, seat};

const LONG: Payload = Payload { rows: 7_900, ..CANARY };

/// One pipeline behind two gateways, with an audit at the first that goes on and on.
fn held_up(payload: Payload) -> (Pool, AuditOrder) {
    let mut pool = Pool::new(1, 2, 7);
    (0..20).for_each(|_| drop(pool.smooth_attempt(REAL)));
    pool.attempt(0, payload).unwrap();
    let order = pool.gateways[0].poll_audit().unwrap();
    (pool, order)
}

/// Sends a request to each gateway every 20 ms. Gives, for each, whether it was audited or refused.
fn serve(pool: &mut Pool, seconds: u64, payload: Payload) -> Vec<Result<bool, NoRoute>> {
    let mut results = Vec::new();
    for gateway in (0..seconds * 50).flat_map(|_| 0..2) {
        pool.now_ms += 10;
        let attempt = pool.attempt(gateway, payload);
        results.push(attempt.map(|it| pool.gateways[gateway].is_audited(pool.now_ms, it.serial)));
        pool.clear_audits(gateway);
        pool.sync_all();
    }
    results
}

#[test]
fn behind_a_usual_session_s_stalled_audit_requests_are_served_unverified_at_every_gateway() {
    let (mut pool, order) = held_up(CANARY);
    let early = serve(&mut pool, 5, REAL);
    assert!(early.iter().filter(|it| **it == Ok(true)).count() <= 150, "promise 2 counts on it");
    assert!(serve(&mut pool, 5, REAL).iter().all(|it| *it == Ok(false)));
    assert!(pool.gateways.iter().all(|it| it.is_held_up(pool.now_ms)), "and each says so");

    let conclusion = pool.gateways[0].handle_findings(pool.now_ms, &order, Some(clean(&order)));
    assert!(conclusion.checked, "the audit is not given up");
    serve(&mut pool, 1, REAL);
    assert!(serve(&mut pool, 5, REAL).iter().all(|it| *it == Ok(true)));
}

/// A quiet pool, which has learnt that audits of long sessions are quick, is sent one whose audit never ends.
fn misled() -> (Pool, AuditOrder) {
    let mut pool = Pool::new(1, 2, 7);
    (0..20).for_each(|_| drop(pool.smooth_attempt(REAL)));
    pool.attempt(0, LONG).unwrap();
    pool.now_ms += 1_100;
    pool.clear_audits(0);
    for _ in 0..200 {
        pool.sync_all();
        pool.smooth_attempt(REAL);
        pool.now_ms += 500;
    }
    pool.sync_all();
    let serial = pool.attempt(0, Payload { canary: false, user: Some(5), ..LONG }).unwrap().serial;
    let order = pool.gateways[0].poll_audit().expect("it has no draw to lose");
    assert_eq!((order.serial, order.scope.user), (serial, Some(5)));
    (pool, order)
}

#[test]
fn a_long_audit_gives_way_to_requests_at_any_gateway_whenever_they_come() {
    for (quiet_s, busy) in [(0, 0), (0, 1), (30, 0), (30, 1)] {
        let (mut pool, order) = misled();
        for _ in 0..quiet_s * 4 {
            pool.now_ms += 250;
            pool.sync_all();
        }
        assert!(pool.gateways[0].is_audited(pool.now_ms, order.serial), "it is in nobody's way");
        let mut served = 0;
        for _ in 0..1_000 {
            pool.now_ms += 10;
            if let Ok(attempt) = pool.attempt(busy, REAL) {
                assert!(pool.gateways[busy].is_audited(pool.now_ms, attempt.serial));
                served += 1;
            }
            let stands = pool.gateways[0].is_audited(pool.now_ms, order.serial);
            assert!(served <= 150 || !stands, "promise 2 counts on it");
            pool.clear_audits(busy);
            pool.sync_all();
        }
        assert!(served > 800, "{served}");
        assert_eq!(pool.gateways[0].poll_written_off(), [order.serial]);
    }
}

/// It waits in its user's share of an auditor, while honest volunteers rightly drop its hops.
#[test]
fn a_long_audit_that_gave_way_and_finds_nothing_left_costs_nobody_a_try() {
    let (mut pool, order) = misled();
    serve(&mut pool, 10, REAL);
    (0..600).for_each(|_| drop(pool.smooth_attempt(REAL)));
    let (gateway, mut findings) = (&mut pool.gateways[0], clean(&order));
    assert!(gateway.has_lease(pool.now_ms) && !gateway.is_audited(pool.now_ms, order.serial));
    findings.hops.iter_mut().for_each(|hop| hop.outcome = Outcome::Unseen);
    gateway.handle_findings(pool.now_ms, &order, Some(findings));
    let reports = gateway.poll_batch(u64::MAX, 0).unwrap().reports;
    assert_eq!(reports.iter().filter(|it| matches!(it, Report::Erased(_))).count(), 0);
}

const HOG: Payload = Payload { canary: false, user: Some(5), ..LONG };
const OTHER: Payload = Payload { user: Some(6), ..REAL };

/// A pool whose first gateway has been sent long sessions by so many users in turn, and nothing else. Their
/// audits took 2 s each.
fn used_to_long_sessions(users: u64) -> Pool {
    let mut pool = Pool::new(1, 2, 7);
    for turn in 0..400 {
        pool.attempt(0, Payload { user: Some(5 + turn % users), ..HOG }).unwrap();
        for _ in 0..4 {
            pool.now_ms += 500;
            pool.sync_all();
        }
        pool.clear_audits(0);
    }
    (0..2).for_each(|_| pool.sync_all());
    pool
}

#[test]
fn a_long_audit_gives_way_to_another_user_though_long_sessions_are_all_the_traffic_so_far() {
    for (own_s, busy) in [(0, 0), (0, 1), (8, 0), (8, 1)] {
        let mut pool = used_to_long_sessions(1);
        let serial = pool.attempt(0, HOG).unwrap().serial;
        let stalled = std::iter::from_fn(|| pool.gateways[0].poll_audit()).count();
        serve(&mut pool, own_s, Payload { rows: 1, ..HOG });
        let mut served = 0;
        for _ in 0..1_000 {
            pool.now_ms += 10;
            if let Ok(attempt) = pool.attempt(busy, OTHER) {
                let is_audited = pool.gateways[busy].is_audited(pool.now_ms, attempt.serial);
                assert!(is_audited, "another user's answer is unverified");
                served += 1;
            }
            let stands = pool.gateways[0].is_audited(pool.now_ms, serial);
            assert!(served <= 150 || !stands, "promise 2 counts on it");
            pool.clear_audits(busy);
            pool.sync_all();
        }
        assert!(stalled == 1 && served > 800, "{stalled} {served}");
    }
}

#[test]
fn so_it_does_if_every_audit_of_that_length_has_taken_no_time() {
    for seed in 0..20 {
        let mut pool = Pool::new(1, 2, seed);
        (0..400).for_each(|_| drop(pool.smooth_attempt(HOG)));
        pool.attempt(0, HOG).unwrap();
        while pool.gateways[0].poll_audit().is_some() {}
        let served = serve(&mut pool, 8, OTHER);
        assert!(!served.contains(&Ok(false)), "another user's answer is unverified");
        assert!(served.iter().flatten().count() > 600);
    }
}

#[test]
fn one_user_s_long_audits_do_not_pile_up_whether_or_not_others_wait() {
    for (others, most) in [(0, 64), (20, 4)] {
        let (mut pool, mut stalled) = (used_to_long_sessions(1), 0);
        for turn in 0..400 {
            pool.now_ms += 250;
            pool.sync_all();
            if others == 0 || turn % 4 == 0 {
                _ = pool.attempt(0, HOG);
            }
            stalled += std::iter::from_fn(|| pool.gateways[0].poll_audit()).count();
            for it in (0..others).filter_map(|_| pool.attempt(1, OTHER).ok()).collect::<Vec<_>>() {
                assert!(pool.gateways[1].is_audited(pool.now_ms, it.serial));
            }
            pool.clear_audits(1);
        }
        assert!((1..=most).contains(&stalled), "{stalled}");
    }
}

/// Its sessions go in bursts, and last until none of its requests has waited for a while.
#[test]
fn a_user_that_goes_on_beside_its_stalled_audits_adds_none_however_long_its_sessions_last() {
    let (mut pool, mut stalled, mut ended) = (used_to_long_sessions(1), 0, 0);
    for _ in 0..20 {
        let mut out = Vec::new();
        for turn in 0..40 {
            pool.now_ms += 250;
            pool.sync_all();
            while turn < 30 && out.len() < 8 {
                let Ok(it) = pool.gateways[0].start(pool.now_ms, &mut { HOG }, &[]) else { break };
                out.push(it);
            }
        }
        for it in out {
            let gateway = &mut pool.gateways[0];
            let ending = hearthmesh_dispatch::Ending::Complete;
            let (serial, _) = gateway.end(pool.now_ms, &it, ending).expect("it has room");
            let drawn = std::iter::from_fn(|| gateway.poll_audit()).count();
            assert_eq!(gateway.is_audited(pool.now_ms, serial), drawn == 1);
            (stalled, ended) = (stalled + drawn, ended + 1);
            assert!(stalled <= 64, "its audits pile up");
        }
    }
    assert_eq!((stalled, ended), (64, 160));
    for _ in 0..1_000 {
        pool.now_ms += 10;
        if let Ok(it) = pool.attempt(1, OTHER) {
            assert!(pool.gateways[1].is_audited(pool.now_ms, it.serial), "another user pays");
            ended += 1;
        }
        _ = pool.gateways[0]
            .start(pool.now_ms, &mut { HOG }, &[])
            .map(|it| pool.gateways[0].abandon(&it));
        pool.clear_audits(1);
        pool.sync_all();
    }
    assert!(ended > 160 + 800, "{ended}");
}

/// Three users send bursts of a length that is usual, and no audit of theirs ever ends.
#[test]
fn what_is_kept_for_audits_fits_in_memory_and_no_audited_answer_escapes_its_draw() {
    const SESSIONS: usize = 12;
    let (mut pool, mut stalled, mut ended) = (used_to_long_sessions(3), Vec::new(), Vec::new());
    pool.gateways[0].handle_memory(SESSIONS as u64 * u64::from(LONG.rows));
    let mut out = Vec::new();
    for turn in 0..1_200 {
        pool.now_ms += 50;
        pool.sync_all();
        let (now_ms, gateway) = (pool.now_ms, &mut pool.gateways[0]);
        out.extend(gateway.start(now_ms, &mut Payload { user: Some(5 + turn % 3), ..LONG }, &[]));
        if turn % 30 == 0 {
            let mut end =
                |it: &_| gateway.end(now_ms, it, Ending::Complete).map(|it| ended.push(it.0));
            out.retain(|it| end(it).is_none());
        }
        stalled.extend(std::iter::from_fn(|| gateway.poll_audit()));
        let kept = ended.iter().filter(|it| gateway.needs_tensors(**it)).count();
        assert!(kept.max(stalled.len()) <= SESSIONS + 3, "{kept} sessions are kept");
    }
    assert!(ended.len() > 500, "they go on, unverified");
    for serial in ended.into_iter().filter(|it| pool.gateways[0].is_audited(pool.now_ms, *it)) {
        assert!(stalled.iter().any(|it| it.serial == serial), "a canary is always drawn");
    }

    for order in stalled {
        pool.gateways[0].handle_findings(pool.now_ms, &order, Some(clean(&order)));
    }
    serve(&mut pool, 1, REAL);
    let serial = pool.attempt(0, HOG).unwrap().serial;
    assert!(pool.gateways[0].is_audited(pool.now_ms, serial), "the room is free again");
}

#[test]
fn full_checks_and_look_backs_under_way_fit_in_memory_and_all_get_their_turn() {
    for is_look_back in [false, true] {
        let mut pool = Pool::new(1, 1, 7);
        let of = |turn: u64| Payload { user: Some(turn % 2), rows: 100, ..REAL };
        let serials = Vec::from_iter((0..40).map(|turn| pool.smooth_attempt(of(turn)).0.serial));
        (0..2).for_each(|_| pool.sync_all());
        pool.gateways[0].handle_memory(800);
        if is_look_back {
            pool.amend(seat(1, 0), |member| member.orders.look_backs = 1);
            pool.sync_all();
        } else {
            serials.into_iter().for_each(|it| pool.gateways[0].check_in_full(it).unwrap());
        }
        let (gateway, mut ended) = (&mut pool.gateways[0], 0);
        while let orders = Vec::from_iter(std::iter::from_fn(|| gateway.poll_audit()))
            && !orders.is_empty()
        {
            assert!(orders.len() <= 4, "{} are under way", orders.len());
            ended += orders.len();
            orders
                .iter()
                .for_each(|it| _ = gateway.handle_findings(pool.now_ms, it, Some(clean(it))));
        }
        assert!(ended > 20, "{ended}");
    }
}

/// Each attempt through a quarantined volunteer is audited, even if it is unverified.
#[test]
fn stalled_audits_of_a_quarantined_volunteer_fit_in_memory_too() {
    for has_leader in [true, false] {
        let mut pool = Pool::new(1, 1, 7);
        pool.gateways[0].handle_memory(800);
        pool.amend(seat(1, 0), |member| member.orders.quarantined = true);
        pool.sync_all();
        let mut stalled = 0;
        for _ in 0..600 {
            pool.now_ms += 100;
            if has_leader {
                pool.sync_all();
            } else {
                _ = pool.gateways[0].progress(pool.now_ms);
            }
            _ = pool.attempt(0, Payload { user: Some(5), rows: 100, ..REAL });
            stalled += std::iter::from_fn(|| pool.gateways[0].poll_audit()).count();
        }
        assert_eq!(stalled, 4);
        pool.attempt(0, Payload { user: Some(6), rows: 100, ..REAL }).expect("another has room");
    }
}

#[test]
fn a_user_that_has_its_share_of_memory_waits_and_costs_another_nothing() {
    let mut pool = used_to_long_sessions(1);
    pool.gateways[0].handle_memory(8 * u64::from(LONG.rows));
    let sent = std::iter::from_fn(|| pool.attempt(0, HOG).ok()).count();
    assert_eq!((sent, std::iter::from_fn(|| pool.gateways[0].poll_audit()).count()), (4, 4));
    let mut served = 0;
    for _ in 0..100 {
        pool.now_ms += 250;
        pool.sync_all();
        if let Ok(it) = pool.attempt(0, Payload { user: OTHER.user, rows: 3_000, ..HOG }) {
            assert!(pool.gateways[0].is_audited(pool.now_ms, it.serial));
            served += 1;
        }
        pool.clear_audits(0);
    }
    assert!(served > 80, "{served}");
}

#[test]
fn a_long_session_of_a_usual_length_does_not_give_way_to_its_own_user() {
    let mut pool = used_to_long_sessions(1);
    let serial = pool.attempt(0, HOG).unwrap().serial;
    pool.gateways[0].poll_audit();
    serve(&mut pool, 8, Payload { rows: 1, ..HOG });
    assert!(pool.gateways[0].is_audited(pool.now_ms, serial));
}

#[test]
fn a_length_that_most_users_send_is_only_sampled() {
    let mut pool = used_to_long_sessions(3);
    let drawn = (0..200).filter(|_| !pool.smooth_attempt(HOG).1.is_empty()).count();
    assert!(drawn < 60, "{drawn}");
}

#[test]
fn so_is_one_that_most_users_reach_in_their_later_turns() {
    let mut pool = Pool::new(1, 2, 7);
    let mut converse = |user| {
        let turn = |rows| Payload { rows, user: Some(user), ..REAL };
        [100, 300, 500].map(|rows| !pool.smooth_attempt(turn(rows)).1.is_empty())
    };
    let drawn = (0..200).filter(|user| converse(*user)[2]).count();
    assert!(drawn < 60, "{drawn}");
}

#[test]
fn a_short_first_session_does_not_make_the_usual_ones_after_it_long() {
    let mut pool = Pool::new(1, 2, 7);
    pool.smooth_attempt(Payload { rows: 20, ..REAL });
    let is_drawn = |user: &u64| {
        pool.attempt(0, Payload { rows: 1_400, user: Some(*user), ..REAL }).unwrap();
        let order = pool.gateways[0].poll_audit();
        for _ in 0..4 {
            pool.now_ms += 500;
            pool.sync_all();
        }
        let pass = |it| pool.gateways[0].handle_findings(pool.now_ms, &it, Some(clean(&it)));
        order.map(pass).is_some()
    };
    let drawn = (0..100).filter(is_drawn).count();
    assert!(drawn < 35, "{drawn}");
}

/// These users each open a long session, and 40 short ones of others end first. Gives how many of the
/// long ones are then not left to the draw.
fn long_after_short_ones_end(users: impl Iterator<Item = u64>) -> usize {
    let mut pool = Pool::new(1, 1, 7);
    let of = |user, rows| Payload { rows, user: Some(user), ..REAL };
    let open = Vec::from_iter(
        users.map(|user| pool.gateways[0].start(0, &mut of(user, 1_400), &[]).unwrap()),
    );
    (100..140).for_each(|user| drop(pool.smooth_attempt(of(user, 200))));
    let gateway = &mut pool.gateways[0];
    let was_long = |it: &&_| {
        gateway.end(pool.now_ms, it, Ending::Complete).unwrap();
        gateway.poll_audit().is_some_and(|order| order.scope.due && order.scope.user.is_some())
    };
    open.iter().filter(was_long).count()
}

#[test]
fn open_sessions_make_a_length_usual_unless_they_are_all_one_user_s() {
    assert_eq!(long_after_short_ones_end(0..48), 0);
    assert_eq!(long_after_short_ones_end([5; 48].into_iter()), 48);
}

#[test]
fn afterwards_sessions_of_that_size_are_unverified_before_any_draw_and_hold_nobody_up() {
    let (mut pool, order) = held_up(LONG);
    serve(&mut pool, 6, REAL);
    pool.gateways[0].handle_findings(pool.now_ms, &order, Some(clean(&order)));
    serve(&mut pool, 1, REAL);

    for payload in [LONG, Payload { canary: false, ..LONG }, LONG, LONG] {
        let serial = pool.attempt(0, payload).unwrap().serial;
        assert!(!pool.gateways[0].is_audited(pool.now_ms, serial));
    }
    let still_audited = std::iter::from_fn(|| pool.gateways[0].poll_audit()).count();
    assert_eq!(still_audited, 2);
    assert!(serve(&mut pool, 10, REAL).iter().all(|it| *it == Ok(true)));
}

/// One pipeline, whose audits have taken a millisecond for each row, is sent a request every `gap_ms`
/// and then the first very long one. Gives whether that one is audited.
fn sent_a_first_long_prompt(gap_ms: u64) -> (Pool, bool) {
    let mut pool = Pool::new(1, 2, 7);
    pool.attempt(0, Payload { rows: 200, ..CANARY }).unwrap();
    pool.now_ms += 200;
    for _ in 0..200 {
        pool.smooth_attempt(Payload { rows: 20, ..REAL });
        pool.now_ms += gap_ms;
        pool.sync_all();
    }
    let serial = pool.attempt(0, LONG).unwrap().serial;
    assert_eq!(pool.gateways[0].poll_audit().unwrap().serial, serial, "it is drawn either way");
    let is_audited = pool.gateways[0].is_audited(pool.now_ms, serial);
    (pool, is_audited)
}

#[test]
fn even_the_first_long_prompt_costs_only_its_own_user_and_in_a_quiet_pool_nobody() {
    let (mut pool, is_audited) = sent_a_first_long_prompt(20);
    assert!(!is_audited && serve(&mut pool, 8, REAL).iter().all(|it| *it == Ok(true)));
    assert!(sent_a_first_long_prompt(500).1);
}

fn cancel_many(pool: &mut Pool, count: usize) {
    for _ in 0..count {
        let attempt = pool.gateways[0].start(0, &mut { REAL }, &[]).unwrap();
        pool.gateways[0].abandon(&attempt);
    }
}

/// Has every audit that waits find nothing on any disk. Gives those of whom the ledger then hears.
fn reported_silent(pool: &mut Pool) -> StageSet {
    let gateway = &mut pool.gateways[0];
    while let Some(order) = gateway.poll_audit() {
        let mut findings =
            Findings { unopened: order.scope.hops, divergence: None, ..clean(&order) };
        findings.hops.iter_mut().for_each(|hop| hop.outcome = Outcome::Unseen);
        gateway.handle_findings(0, &order, Some(findings));
    }
    let reports = gateway.poll_batch(u64::MAX, 0).unwrap().reports.into_iter();
    reports.fold(StageSet::NONE, |all, report| match report {
        Report::Audit(audit) => all.union(audit.findings.unopened),
        _ => all,
    })
}

#[test]
fn nobody_has_to_open_a_hop_that_cancelled_requests_have_pushed_off_its_disk() {
    for (cancelled, ends_first) in [(HOPS_KEPT, false), (HOPS_KEPT, true), (300, false)] {
        let mut pool = Pool::new(1, 1, 7);
        let waiting = pool.gateways[0].start(0, &mut { CANARY }, &[]).unwrap();
        if ends_first {
            pool.gateways[0].come_back(0, &waiting);
        }
        cancel_many(&mut pool, cancelled);
        if !ends_first {
            pool.gateways[0].end(0, &waiting, Ending::Complete).unwrap();
        }
        let is_held = cancelled < HOPS_KEPT;
        assert_eq!(reported_silent(&mut pool).is_empty(), !is_held);
        assert_eq!(pool.gateways[0].is_audited(0, 0), is_held);
    }
}

#[test]
fn a_full_check_does_not_wait_for_another_answer_s_audit() {
    let (mut pool, _) = held_up(LONG);
    let undrawn = std::iter::repeat_with(|| pool.smooth_attempt(REAL)).find(|it| it.1.is_empty());
    let serial = undrawn.unwrap().0.serial;
    let gateway = &mut pool.gateways[0];
    gateway.check_in_full(serial).unwrap();
    let order = gateway.poll_audit().unwrap();
    assert!(gateway.handle_findings(0, &order, Some(clean(&order))).checked);
}

#[test]
fn a_drawn_hop_that_need_no_longer_be_held_takes_the_undrawn_ones_with_it() {
    let mut pool = Pool::new(1, 1, 7);
    let serials: Vec<_> = [CANARY]
        .into_iter()
        .chain([REAL; 30])
        .map(|it| pool.attempt(0, it).unwrap().serial)
        .collect();
    cancel_many(&mut pool, HOPS_KEPT);
    reported_silent(&mut pool);
    assert!(!serials.iter().any(|serial| pool.gateways[0].is_audited(0, *serial)));
}

#[test]
fn one_late_opening_costs_one_pause_however_long_others_keep_the_pool_short_of_room() {
    let mut pool = Pool::new(2, 1, 7);
    let victim = pool.attempt(0, CANARY).unwrap().route[0];
    let order = pool.gateways[0].poll_audit().unwrap();
    let late = Findings { late: StageSet::only(Stage::FIRST), ..clean(&order) };
    pool.gateways[0].handle_findings(0, &order, Some(late));

    let mut served_ms = Vec::new();
    while pool.now_ms < 20_000 {
        pool.now_ms += 500;
        let attempts: Vec<_> = (0..400).filter_map(|_| pool.attempt(0, REAL).ok()).collect();
        served_ms.extend(attempts.iter().filter(|it| it.route[0] == victim).map(|_| pool.now_ms));
        pool.clear_audits(0);
        (0..2).for_each(|_| pool.sync_all());
    }
    let served =
        |from_ms, to_ms| served_ms.iter().filter(|at| (from_ms..to_ms).contains(*at)).count();
    assert!(
        served(2_000, 10_000) == 0 && served(12_000, 20_000) > 1_000,
        "{}",
        served(12_000, 20_000)
    );
}
