//! Who waits for how long, where caches or auditors' room are the limit.

use super::*;
use crate::limits::{STAND_IN_WAIT_MAX_MS, VERDICT_MS, WAIT_MAX_MS};

const SMALL: Size = (1, 1, 300);

/// It has seen tokens take 31 ms, so that a session of the likely length takes 8 s.
fn warm() -> Desk {
    let mut desk = Desk::new(ROOM);
    let tokens = Some(Tokens {
        took_s: 8.0 / 256.0,
        lateness: 0.1,
        unloaded_s: 8.0 / 256.0,
        sending_s: 0.0,
        is_far: false,
    });
    desk.scheduler
        .handle_pulse(0, Pulse { period_ms: 1_000, tokens, prompt_rows: 1 << 30, audits: None });
    desk
}

/// One user, who may have 80 sessions, asks `every_ms` for 100 s.
fn waits(every_ms: u64, lasts_ms: impl Fn(u64) -> u64) -> Vec<(u64, bool)> {
    let requests = (0..100_000 / every_ms).map(|number| (every_ms * number, 1, wants(SMALL)));
    warm().serve(requests, |_, began_ms| lasts_ms(began_ms))
}

#[test]
fn in_an_overload_every_request_is_let_in_or_refused_before_its_client_gives_up() {
    for users in [1, 500] {
        let requests = (0..600).map(|number| (0, number % users, wants(SMALL)));
        let all = warm().serve(requests, |_, _| u64::MAX / 2);
        assert!(all.iter().filter(|it| !it.1).count() >= 500);
        assert!(all.iter().all(|it| it.0 < if users == 1 { 26_000 } else { WAIT_MAX_MS + 500 }));
    }
}

#[test]
fn in_a_lasting_overload_a_refusal_comes_at_once_and_no_room_is_left_unused() {
    // Sessions of 8 s make room for ten requests a second.
    for every_ms in [50, 33, 10] {
        let all = waits(every_ms, |_| 8_000);
        let refused = Vec::from_iter(all[all.len() / 2..].iter().filter(|it| !it.1));
        assert!(refused.len() > 100, "{every_ms} {}", refused.len());
        assert!(refused.iter().all(|it| it.0 <= VERDICT_MS + TICK_MS), "{every_ms}");
        assert!(all.iter().filter(|it| it.1).count() >= 1_000, "{every_ms} served");
    }
}

#[test]
fn a_stall_of_a_pool_that_has_room_has_nobody_refused() {
    for stall_ms in [8_000_u64, 15_000, 22_000] {
        let all = waits(100, |began_ms| stall_ms.saturating_sub(began_ms) + 500);
        assert!(all.iter().all(|it| it.1), "{stall_ms}");
    }
}

#[test]
fn a_burst_of_more_users_than_sessions_waits_and_is_refused_only_if_none_end() {
    let room = Room { has_sessions: false, ..ROOM };
    for (each_ms, served) in [(1_000, 3_000), (60_000, room.limits(Resource::Sessions).1)] {
        let sessions = Some((1, Needs { work: 1, rows: None, input_bytes: 1 }));
        let requests = (0..3_000).map(|user| (0, user, Wants { whole: Vec::new(), sessions }));
        let all = Desk::cold(room).serve(requests, |_, _| each_ms);
        assert!(all.iter().all(|it| it.0 <= STAND_IN_WAIT_MAX_MS + 300));
        assert_eq!(all.iter().filter(|it| it.1).count(), served);
    }
}

#[test]
fn a_user_whose_displaced_answers_fill_its_room_waits_alone() {
    let mut desk = warm();
    desk.fills_auditors = Some(1);
    let first = desk.send(1, wants(SMALL)).unwrap();
    desk.pass(20_000);
    assert!(desk.outcome(first).is_none() && desk.used(Resource::Sessions) == 0);
    assert_eq!(desk.scheduler.gauges().waiting[Lack::Auditors as usize], 1);
    let second = desk.send(1, wants(SMALL)).unwrap();
    desk.pass(6_000);
    assert_eq!(desk.outcome(first), Some(Err(Refusal::OverShare(Lack::Auditors))));
    assert!(desk.at_once(2, SMALL).is_some());
    desk.fills_auditors = None;
    desk.pass(TICK_MS);
    assert_eq!(desk.outcome(second), Some(Ok(1)));
}

#[test]
fn whatever_users_do_in_any_order_all_is_given_back() {
    use rand::{Rng, SeedableRng, rngs::StdRng};
    for seed in 0..40 {
        let (mut rng, mut desk) =
            (StdRng::seed_from_u64(seed), Desk::cold(Room { sessions: 12, ..ROOM }));
        let mut open = Vec::new();
        for _ in 0..2_000 {
            let size =
                (rng.random_range(1..2_000), rng.random_range(1..4), rng.random_range(1..9_000));
            open.retain(|it| desk.outcome(*it).is_none_or(|it| it.is_ok()));
            match (rng.random_range(0..9), rng.random_range(0..open.len().max(1))) {
                (0..4, _) => open.extend(desk.send(rng.random_range(0..6), wants(size))),
                (4, _) => desk.pass(rng.random_range(0..3_000)),
                _ if open.is_empty() => {}
                (5, at) => desk.scheduler.release(desk.now_ms, open[at], &[Resource::Work]),
                (_, at) => desk.close(open.swap_remove(at)),
            }
        }
        open.retain(|it| desk.outcome(*it).is_none_or(|it| it.is_ok()));
        open.into_iter().for_each(|it| desk.scheduler.close(desk.now_ms, it));
        let Scheduler { used, waiting, verdicts, accounts, users, .. } = &desk.scheduler;
        assert_eq!((*used, *waiting, verdicts.promised), (Amounts::default(), 0, 0), "seed {seed}");
        assert_eq!(*users, 0, "seed {seed}");
        assert!(accounts.values().all(|it| it.promised == 0 && it.weight() == 0), "seed {seed}");
    }
}

#[test]
fn a_flood_passes_for_a_batch_only_for_its_first_seconds() {
    let all = waits(20, |_| 8_000);
    let first_refused = all.iter().position(|it| !it.1).unwrap();
    assert!(first_refused < 800 && all.iter().all(|it| it.0 < 60_000), "{first_refused}");
}

#[test]
fn a_request_whose_own_choices_fill_its_users_room_is_not_asked_again_and_another_is_refused() {
    let mut desk = warm();
    let (first, at_once) = desk.at_once(1, (1, 200, 300)).unwrap();
    assert!(at_once < 200, "its other choices take turns");
    desk.fills_auditors = Some(1);
    desk.scheduler.release(0, first, &[Resource::CacheRows, Resource::Caches]);
    let other = desk.send(1, wants(SMALL)).unwrap();
    desk.pass(600_000);
    assert_eq!(desk.outcome(other), Some(Err(Refusal::OverShare(Lack::Auditors))));
    assert_eq!((desk.outcome(first), desk.used(Resource::Sessions)), (Some(Ok(at_once)), at_once));
}

#[test]
fn a_stall_that_costs_the_stand_in_some_requests_costs_it_no_later_ones() {
    let sessions = Some((1, Needs { work: 1, rows: None, input_bytes: 768 << 20 }));
    let requests = (0..300).map(|number| (100 * number, 1, Wants { whole: Vec::new(), sessions }));
    let lasts_ms = |_, began_ms: u64| 8_000_u64.saturating_sub(began_ms) + 200;
    let all = Desk::cold(Room { has_sessions: false, ..ROOM }).serve(requests, lasts_ms);
    assert!(all.iter().any(|it| !it.1) && all[40..].iter().all(|it| it.1));
}
