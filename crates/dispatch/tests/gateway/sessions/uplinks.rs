//! Sessions through volunteers whose uploads are limited.

use std::time::Duration;

use super::*;

/// Its third stage's two volunteers take so many milliseconds to send a row.
fn pool_with(row_ms: [u64; 2]) -> Pool {
    let mut pool = Pool::new(2, 1, 1);
    for (pipeline, ms) in (0..).zip(row_ms) {
        pool.gateways[0].handle_uplink(seat(3, pipeline), Duration::from_millis(ms));
    }
    pool
}

#[test]
fn a_slow_uplink_keeps_its_turns_while_idle_and_has_its_share_by_speed_when_busy() {
    let mut pool = pool_with([4, 1]);
    let is_slow = |user: &User| user.third() == seat(3, 0);
    let one_at_a_time = (0..200).filter(|_| {
        let mut user = User::new(&mut pool, 100, 1);
        let was_slow = is_slow(&user);
        user.tell(&mut pool, Event::Cancelled);
        was_slow
    });
    assert!((75..125).contains(&one_at_a_time.count()));
    let together = Vec::from_iter((0..30).map(|_| User::new(&mut pool, 100, 1)));
    assert!((5..=7).contains(&together.iter().filter(|it| is_slow(it)).count()));
}

#[test]
fn a_prompt_that_would_take_a_slow_uplink_seconds_goes_to_a_quick_one() {
    let mut pool = pool_with([4, 1]);
    for _ in 0..20 {
        let mut user = User::new(&mut pool, 1_000, 1);
        assert_eq!(user.third(), seat(3, 1));
        user.tell(&mut pool, Event::Cancelled);
    }
}

#[test]
fn one_stream_that_fills_a_cap_between_near_machines_sends_the_next_elsewhere() {
    let mut pool = pool_with([4, 0]);
    let mut streams = std::iter::repeat_with(|| User::new(&mut pool, 1, 100));
    let mut capped = streams.find(|it| it.third() == seat(3, 0)).unwrap();
    capped.steps(&mut pool, 10);
    assert!((0..20).all(|_| User::new(&mut pool, 1, 100).third() == seat(3, 1)));
}

#[test]
fn a_request_waits_while_all_uplinks_are_full_and_leaves_when_rows_are_back() {
    let mut pool = pool_with([10, 10]);
    let [mut first, _second, mut third] = [(); 3].map(|()| User::new(&mut pool, 1_000, 2));
    assert_eq!(third.open().count(), 0);
    assert_eq!(first.attempts[&first.current()].out[0], 32, "its chunks are short");
    first.steps(&mut pool, 1_000usize.div_ceil(32));
    third.tell(&mut pool, Event::Tick);
    assert_eq!(third.third(), first.third());
}

#[test]
fn a_chunk_behind_a_booked_prompt_is_not_late_but_no_claim_holds_it_for_long() {
    let attempts_after = |row_ms, waited_ms| {
        let mut pool = pool_with([row_ms; 2]);
        let _ahead = [(); 2].map(|()| User::new(&mut pool, 1_000, 2));
        let (mut user, until_ms) = (User::new(&mut pool, 100, 2), pool.now_ms + waited_ms);
        while let Some(alarm_ms) = user.session.next_alarm_ms().filter(|it| *it < until_ms) {
            pool.now_ms = alarm_ms;
            user.tell(&mut pool, Event::Tick);
        }
        user.attempts.len()
    };
    assert_eq!([attempts_after(0, 6_000), attempts_after(4, 6_000)], [2, 1]);
    assert_eq!(attempts_after(4, 10_000), 2);
}

#[test]
fn a_volunteer_cannot_have_its_accomplices_answer_replayed_again_and_again() {
    let breaks: [fn(RequestId) -> Event; 3] = [
        |it| Event::Failed(it, None),
        |it| Event::Failed(it, Some(stage(3))),
        |it| Event::Full(it, stage(3)),
    ];
    for (seed, break_off) in (0..10).flat_map(|seed| breaks.map(|it| (seed, it))) {
        let mut pool = Pool::new(2, 1, seed);
        let mut user = User::new(&mut pool, 100, 200);
        let hostile = user.third();
        while user.result.is_none() {
            let request = user.current();
            pool.now_ms += 300;
            pool.clear_audits(0);
            pool.sync_all();
            user.bring_back(&mut pool, request);
            if user.result.is_none() && user.attempts[&request].route[2] == hostile {
                user.tell(&mut pool, break_off(request));
            }
        }
        assert_eq!((user.result, user.attempts.len()), (Some(Ok(())), 2), "seed {seed}");
    }
}

#[test]
#[should_panic(expected = "a prompt waits")]
fn known_issue_k45_one_users_replays_close_every_uplink_to_others() {
    let mut pool = Pool::new(3, 1, 1);
    (0..3).for_each(|it| pool.gateways[0].handle_uplink(seat(2, it), Duration::from_millis(4)));
    (0..24).for_each(|id| pool.gateways[0].handle_sessions_max(VolunteerId(id), Some(1_000)));
    let hostile = seat(3, 0);
    let mut own = Vec::new();
    while own.len() < 6 {
        let payload = Payload { rows: 384, streams: true, user: Some(1), ..REAL };
        let mut user = User::of(&mut pool, payload, 10);
        user.steps(&mut pool, 8);
        match user.third() == hostile {
            true => own.push(user),
            false => user.tell(&mut pool, Event::Cancelled),
        }
    }
    assert_eq!(User::new(&mut pool, 1, 2).open().count(), 1, "the pool has room");
    pool.gateways[0].handle_reachable(hostile, false);
    own.iter_mut().for_each(|it| it.tell(&mut pool, Event::Stranded(it.current())));
    assert_eq!(User::new(&mut pool, 1, 2).open().count(), 1, "a prompt waits");
}
