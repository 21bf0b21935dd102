//! Later turns: when they keep their route and its KV caches, and what is reported of them.

use hearthmesh_dispatch::{Action, Departure, Event, Payload, Session, Steps};
use hearthmesh_judge::ECHOES_MAX;
use hearthmesh_protocol::{Change, Report, Standing};

use crate::pool::{Attempt, CANARY, Pool, REAL, clean, hit, seat, stage};

const REUSED: u32 = 40;

fn after(earlier: Attempt, payload: Payload) -> Payload {
    Payload { rows: 50, follows: Some((earlier.serial, REUSED)), ..payload }
}

/// Begins the turn after `earlier`, and leaves it open.
fn begin(pool: &mut Pool, earlier: Attempt) -> Departure {
    pool.gateways[0].start(pool.now_ms, &mut after(earlier, REAL), &[]).unwrap()
}

#[test]
fn a_later_turn_is_drawn_as_often_as_a_first_and_reported_from_the_firsts_start() {
    let (mut pool, mut drawn) = (Pool::new(4, 1, 1), 0);
    for _ in 0..2_000 {
        let (first, orders) = pool.smooth_attempt(REAL);
        let (second, later_orders) = pool.smooth_attempt(after(first, REAL));
        assert_eq!(second.route, first.route);
        drawn += usize::from(orders.is_empty() && !later_orders.is_empty());
    }
    // 15.5% of the 84.5% whose first turn was not.
    assert!((200..330).contains(&drawn), "{drawn}");

    let mut audit_of = |payload| {
        pool.now_ms += 100;
        pool.sync_all();
        let attempt = pool.attempt(0, payload).unwrap();
        let order = pool.gateways[0].poll_audit().unwrap();
        pool.gateways[0].handle_findings(pool.now_ms, &order, Some(clean(&order)));
        let reports = pool.gateways[0].poll_batch(u64::MAX, 0).unwrap().reports;
        let audit = reports.into_iter().find_map(|it| match it {
            Report::Audit(audit) => Some(audit),
            _ => None,
        });
        (attempt, audit.unwrap())
    };
    let (attempt, first) = audit_of(CANARY);
    let (_, second) = audit_of(after(attempt, CANARY));
    assert_ne!(second.request, first.request);
    assert_eq!((second.first, second.begun_after_ms), (first.request, first.begun_after_ms));
}

#[test]
fn caches_are_not_taken_over_after_a_change_of_class_a_verdict_a_separation_or_a_loss() {
    let changes: [fn(&mut Pool, Attempt); 6] = [
        |_, _| {},
        |pool, it| pool.amend(it.route[2], |member| member.orders.exact = true),
        |pool, it| pool.amend(it.route[2], |member| member.standing = Standing::Flagged),
        |pool, it| pool.roster.apply(Change::Separate(it.route[2], it.route[3])),
        |pool, it| pool.gateways[0].handle_reachable(it.route[2], false),
        |pool, it| pool.gateways[0].handle_falling_out(0, it.route, stage(3)),
    ];
    let reused = changes.map(|change| {
        let mut pool = Pool::new(3, 1, 1);
        let first = pool.smooth_attempt(REAL).0;
        change(&mut pool, first);
        pool.sync_all();
        begin(&mut pool, first).reused
    });
    assert_eq!(reused, [REUSED, 0, 0, 0, 0, 0]);
}

#[test]
fn a_tainted_turn_hands_nothing_on() {
    let mut pool = Pool::new(1, 1, 1);
    let first = pool.attempt(0, CANARY).unwrap();
    let order = pool.gateways[0].poll_audit().unwrap();
    let mut findings = clean(&order);
    findings.hops[2].outcome = hit(stage(3));
    pool.gateways[0].handle_findings(0, &order, Some(findings));
    assert_eq!(begin(&mut pool, first).reused, 0);
}

/// A hit on a cache counts from its first hop, and promise 2 allows only so long a run.
#[test]
fn a_conversation_that_never_ends_gets_new_caches_within_its_gateways_share_of_1024_hops() {
    let mut pool = Pool::new(1, 4, 1);
    let mut last = pool.smooth_attempt(REAL).0;
    let replays = (1..1_000).filter(|_| {
        let mut payload = Payload { follows: Some((last.serial, 50)), ..after(last, REAL) };
        let turn = pool.gateways[0].start(0, &mut payload, &[]).unwrap();
        let ended = pool.gateways[0].end(0, &turn, hearthmesh_dispatch::Ending::Complete);
        last = Attempt { serial: ended.unwrap().0, route: turn.route };
        pool.clear_audits(0);
        pool.sync_all();
        pool.smooth_attempt(REAL);
        turn.reused == 0
    });
    // Each round begins two hops, and each cache is itself one of them.
    assert!((6..=8).contains(&replays.count()));
}

#[test]
fn a_user_cannot_pile_its_conversations_on_one_pipeline() {
    let mut pool = Pool::new(8, 1, 1);
    let firsts: Vec<_> = (0..400).map(|_| pool.smooth_attempt(REAL).0).collect();
    let aimed: Vec<_> = firsts.into_iter().filter(|it| it.route[0] == seat(1, 0)).collect();
    let turns: Vec<_> = aimed.iter().map(|it| begin(&mut pool, *it)).collect();
    let landed = turns.iter().filter(|it| it.route[0] == seat(1, 0)).count();
    assert!(aimed.len() > 35 && landed < aimed.len() / 2, "{landed} of {}", aimed.len());
}

#[test]
fn a_cache_that_is_gone_costs_one_replay_on_the_same_route_and_no_penalty() {
    let mut pool = Pool::new(3, 1, 1);
    let first = pool.smooth_attempt(REAL).0;
    let gateway = &mut pool.gateways[0];
    let mut session = Session::new(0, gateway, after(first, REAL), Steps::Many);
    let mut event = Event::Tick;
    for (is_on_route, rows) in [(true, REUSED..50), (true, 0..50), (false, 0..50)] {
        session.handle(0, gateway, event);
        let actions: Vec<_> = std::iter::from_fn(|| session.poll()).collect();
        let [.., Action::Open(it), Action::Send(_, step)] = &actions[..] else { panic!() };
        assert_eq!((it.route == first.route, step), (is_on_route, &rows));
        event = Event::Failed(it.request, Some(stage(3)));
    }
}

#[test]
fn a_later_turn_that_fails_once_it_is_late_is_not_excused() {
    let mut pool = Pool::new(3, 1, 1);
    let first = pool.smooth_attempt(REAL).0;
    let gateway = &mut pool.gateways[0];
    let mut session = Session::new(0, gateway, after(first, REAL), Steps::Many);
    let (mut now_ms, mut opened) = (0, Vec::new());
    while opened.len() < 2 {
        session.handle(now_ms, gateway, Event::Tick);
        let actions = std::iter::from_fn(|| session.poll());
        opened.extend(
            actions.filter_map(|it| if let Action::Open(it) = it { Some(it) } else { None }),
        );
        now_ms = session.next_alarm_ms().unwrap();
    }
    assert_eq!((opened[0].reused, opened[0].route), (REUSED, first.route));
    session.handle(now_ms - 1, gateway, Event::Failed(opened[0].request, Some(stage(3))));
    for _ in 0..30 {
        let next = gateway.start(now_ms - 1, &mut { REAL }, &[]).unwrap();
        assert_ne!(next.route[2..4], first.route[2..4]);
        gateway.abandon(&next);
    }
}

#[test]
fn one_cache_is_cut_back_eight_times_at_most() {
    let mut pool = Pool::new(1, 1, 1);
    let mut last = pool.smooth_attempt(Payload { rows: 50, ..REAL }).0;
    let cuts = (0..100).take_while(|_| {
        let turn = begin(&mut pool, last);
        let ended = pool.gateways[0].end(0, &turn, hearthmesh_dispatch::Ending::Complete);
        last = Attempt { serial: ended.unwrap().0, route: turn.route };
        pool.clear_audits(0);
        pool.sync_all();
        turn.reused > 0
    });
    assert_eq!(cuts.count(), 8);
}

/// So many turns, each sent as soon as the last has ended, with no audit made meanwhile. Gives how many
/// had the caches of another.
fn hasty_turns(pool: &mut Pool, mut last: Attempt, turns: usize) -> usize {
    let reused = (0..turns).take_while(|_| {
        let mut payload = Payload { follows: Some((last.serial, 50)), ..after(last, REAL) };
        let Ok(turn) = pool.gateways[0].start(pool.now_ms, &mut payload, &[]) else { return false };
        let ended = pool.gateways[0].end(pool.now_ms, &turn, hearthmesh_dispatch::Ending::Complete);
        last = Attempt { serial: ended.unwrap().0, route: turn.route };
        turn.reused > 0
    });
    reused.count()
}

/// All hits on one cache count as one. Else a cheater could put a whole window's bad hops on one cache.
#[test]
fn only_a_few_turns_through_a_volunteer_are_handed_on_before_they_settle() {
    for gateways in [1, 2, 4] {
        let mut pool = Pool::new(1, gateways, 1);
        for _round in 0..2 {
            let firsts = [(); 3].map(|()| pool.attempt(0, REAL).unwrap());
            let early: usize = firsts.map(|first| hasty_turns(&mut pool, first, 30)).iter().sum();
            assert_eq!(early, ECHOES_MAX as usize / gateways);
            pool.clear_audits(0);
            (0..3).for_each(|_| pool.sync_all());
        }
    }
}

#[test]
fn in_quarantine_a_turn_is_handed_on_only_once_it_has_passed() {
    let mut pool = Pool::new(1, 1, 1);
    pool.amend(seat(3, 0), |member| member.orders.quarantined = true);
    pool.sync_all();
    let first = pool.attempt(0, REAL).unwrap();
    assert_eq!(hasty_turns(&mut pool, first, 5), 0);
    pool.clear_audits(0);
    assert_eq!(hasty_turns(&mut pool, first, 5), 1);
}

#[test]
fn one_turn_s_caches_go_to_one_later_turn() {
    let mut pool = Pool::new(1, 1, 1);
    let first = pool.smooth_attempt(REAL).0;
    assert_eq!([(); 2].map(|()| begin(&mut pool, first).reused), [REUSED, 0]);
}

#[test]
fn however_many_gateways_there_are_they_hand_on_just_as_many_unsettled_turns_together() {
    for gateways in [2, 4, 6, 12] {
        let mut pool = Pool::new(1, gateways, 1);
        for _round in 0..2 {
            // Its audit is not made, so nothing after it settles.
            pool.attempt(0, Payload { canary: true, ..REAL }).unwrap();
            pool.sync_all();
            let at = (0..gateways).cycle().take(24);
            let turns = Vec::from_iter(at.map(|at| (at, pool.attempt(at, REAL).unwrap().serial)));
            let mut given = 0;
            for _ in 0..3 {
                let give = |(at, serial): &&(usize, u64)| {
                    pool.gateways[*at].give_turn(pool.now_ms, *serial).is_ok()
                };
                given += turns.iter().filter(give).count();
                pool.sync_all();
            }
            assert_eq!(given, ECHOES_MAX as usize, "{gateways} gateways");
            (0..gateways).for_each(|at| _ = pool.clear_audits(at));
            (0..3).for_each(|_| pool.sync_all());
        }
    }
}

#[test]
fn a_turn_moves_to_one_other_gateway_with_its_route_and_its_age() {
    let mut pool = Pool::new(3, 2, 1);
    let first = pool.smooth_attempt(Payload { rows: 50, ..REAL }).0;
    let (mut serial, mut origins) = (first.serial, Vec::new());
    for (from, to) in [(0, 1), (1, 0)].into_iter().cycle().take(100) {
        let Ok(moved) = pool.gateways[from].give_turn(pool.now_ms, serial) else { break };
        assert!(pool.gateways[from].give_turn(pool.now_ms, serial).is_err());
        let (gateway, now_ms) = (&mut pool.gateways[to], pool.now_ms);
        let (number, _) = gateway.adopt_turn(now_ms, moved).unwrap();
        let payload = after(Attempt { serial: number, ..first }, REAL);
        let [turn, again] = [(); 2].map(|()| gateway.start(now_ms, &mut { payload }, &[]).unwrap());
        assert_eq!((turn.route, turn.reused, again.reused), (first.route, REUSED, 0));
        origins.push(turn.first);
        gateway.abandon(&again);
        serial = gateway.end(now_ms, &turn, hearthmesh_dispatch::Ending::Complete).unwrap().0;
        pool.clear_audits(to);
        (0..3).for_each(|_| pool.sync_all());
    }
    assert_eq!(origins, [origins[0]; 8], "each turn cut the one cache back");
}
