//! What one user may hold, and what that leaves to others.

use super::{
    super::resources::{REQUESTS_IN_MEMORY, SHORT_SESSIONS},
    *,
};

const CACHE_ROWS: usize = ROOM.sessions * PLANNED_ROWS;
const SHORT: Size = (1, 1, 12);
const SMALL: Size = (1, 1, 300);

fn with_all_caches_held(sessions: usize) -> Desk {
    let mut desk = Desk::new(Room { sessions, ..ROOM });
    (1..9).for_each(|user| _ = desk.grab(user, (1, 1, 3_000)));
    desk
}

fn hold(desk: &mut Desk, user: User, what: Resource, amount: usize) -> Result<Number, Refusal> {
    let number = desk.scheduler.open(0, user)?;
    desk.scheduler
        .take(number, &[(what, amount)])
        .map(|()| number)
        .inspect_err(|_| desk.close(number))
}

#[test]
fn stalled_uploads_shut_out_only_their_own_user_and_only_while_they_last() {
    let mut desk = Desk::new(ROOM);
    let stalled = hold(&mut desk, 1, Resource::BodyBytes, 64 << 20).unwrap();
    desk.scheduler.take(stalled, &[(Resource::BodyBytes, 1)]).expect("one body may be of any size");
    assert_eq!(hold(&mut desk, 1, Resource::BodyBytes, 1), Err(Refusal::OverShare(Lack::Memory)));
    for (user, ends_first) in [(2, None), (1, Some(stalled))] {
        ends_first.into_iter().for_each(|it| desk.close(it));
        let upload = hold(&mut desk, user, Resource::BodyBytes, 1).unwrap();
        desk.close(upload);
    }
    assert_eq!(desk.scheduler.used, Amounts::default());
}

#[test]
fn greedy_users_leave_slots_for_a_newcomer() {
    let mut desk = Desk::new(ROOM);
    let grab = |desk: &mut Desk, user| {
        Vec::from_iter(std::iter::from_fn(|| desk.scheduler.open(0, user).ok()))
    };
    let (first, second) = (grab(&mut desk, 1), grab(&mut desk, 2));
    let most = ROOM.limits(Resource::Requests).1;
    assert!(first.len() == 2_048 && first.len() + second.len() <= most - 1_024);
    assert_eq!(desk.scheduler.open(0, 1), Err(Refusal::OverShare(Lack::Connections)));
    let third = desk.scheduler.open(0, 3).unwrap();
    [first, second, vec![third]].concat().into_iter().for_each(|it| desk.close(it));
    assert_eq!(grab(&mut desk, 2).len(), 2_048);
}

#[test]
fn users_who_went_quiet_are_forgotten() {
    let mut desk = Desk::new(ROOM);
    for user in 0..100_000 {
        let number = desk.scheduler.open(user, user).unwrap();
        desk.scheduler.close(user, number);
    }
    assert!(desk.scheduler.accounts.len() < 5_000 && desk.scheduler.requests.is_empty());
}

#[test]
fn a_user_who_fills_the_pool_waits_and_others_do_not() {
    let mut desk = Desk::new(ROOM);
    let running = desk.grab(1, SMALL);
    assert_eq!(running.len(), 80);
    let waiting = desk.send(1, wants(SMALL)).unwrap();
    assert_eq!(desk.outcome(waiting), None);
    let (other, _) = desk.at_once(2, SMALL).unwrap();
    [other, running[0].0].into_iter().for_each(|it| desk.close(it));
    assert_eq!(desk.outcome(waiting), Some(Ok(1)));
    let last = desk.send(1, wants(SMALL)).unwrap();
    desk.pass(26_000);
    assert_eq!(desk.outcome(last), Some(Err(Refusal::OverShare(Lack::Caches))), "in the end");
}

#[test]
fn users_who_hold_all_the_caches_leave_another_several_short_requests_at_once() {
    let mut desk = with_all_caches_held(ROOM.sessions);
    assert!(desk.used(Resource::CacheRows) >= CACHE_ROWS - 2 * PLANNED_ROWS);
    assert!(desk.grab(9, SHORT).len() >= SHORT_SESSIONS);
    (9..99).for_each(|user| _ = desk.grab(user, SHORT));
    assert!(desk.used(Resource::ShortSessions) <= ROOM.sessions);
}

#[test]
fn beside_them_it_loses_no_request_though_volunteers_sit_on_one_in_four() {
    for (sessions, usual_ms) in [(24, 700), (48, 2_000)] {
        let requests = (0..3_000).map(|number| (100 * number, 9, wants(SHORT)));
        let lasts_ms = |place, _| usual_ms + if place % 4 == 0 { 3_000 } else { 0 };
        assert!(with_all_caches_held(sessions).serve(requests, lasts_ms).iter().all(|it| it.1));
    }
}

#[test]
fn a_short_request_that_waits_takes_the_room_of_whichever_ends_first() {
    for ends_first in [0, SHORT_SESSIONS] {
        let mut desk = Desk::new(ROOM);
        let mut running = vec![desk.at_once(9, SMALL).unwrap()];
        (1..9).for_each(|user| _ = desk.grab(user, (1, 1, 3_000)));
        running.extend(desk.grab(9, SHORT));
        let waiting = desk.send(9, wants(SHORT)).unwrap();
        assert_eq!(desk.outcome(waiting), None);
        desk.close(running[ends_first].0);
        assert_eq!(desk.outcome(waiting), Some(Ok(1)));
    }
}

#[test]
fn short_requests_get_one_user_no_more_of_an_empty_pool_than_longer_ones() {
    for sessions in [1, 2, 5, 24, 100, 1_000] {
        for rows in [[12, 12], [12, 300], [300, 12], [300, 300]] {
            let mut desk = Desk::new(Room { sessions, ..ROOM });
            let running = rows.map(|rows| desk.grab(1, (1, 1, rows)).len());
            assert_eq!(running[0] + running[1], (sessions * 4 / 5).max(1), "{rows:?}");
        }
    }
}

/// The room is that of a pipeline of SmolLM2 1.7B, with default settings.
#[test]
fn paged_caches_take_thirty_users_who_name_no_limit_and_book_a_second_request_in_full() {
    let cache_sizes = CacheSizes { planned_rows: 256, page_rows: 64 };
    let mut desk = Desk::new(Room { sessions: 240, is_paged: true, cache_sizes, ..ROOM });
    (0..30).for_each(|user| _ = desk.at_once(user, (100, 1, 8_192)).unwrap());
    assert_eq!(desk.used(Resource::CacheRows), 30 * 1_152);
    desk.at_once(0, (100, 1, 8_192)).unwrap();
    desk.at_once(1, (100, 1, 300)).unwrap();
    assert_eq!(desk.used(Resource::CacheRows), 30 * 1_152 + 8_192 + 320);
}

#[test]
fn a_short_request_with_many_choices_books_caches_for_each() {
    let mut desk = Desk::new(ROOM);
    assert_eq!(desk.at_once(1, (1, 16, 12)).unwrap().1, 16);
    assert_eq!(desk.used(Resource::CacheRows), 16 * PLANNED_ROWS);
    assert_eq!(desk.used(Resource::ShortSessions), 0);
}

#[test]
fn long_sessions_count_for_all_their_rows_and_leave_some_for_others() {
    for rows in [3_073 + 1_000, 100 + 30_000] {
        let mut desk = Desk::new(ROOM);
        let running = desk.grab(1, (1, 1, rows));
        let booked = desk.used(Resource::CacheRows);
        assert!(running.len() * rows <= booked && booked <= CACHE_ROWS * 4 / 5);
        let others = desk.grab(2, (1, 1, rows));
        assert!(!others.is_empty());
        running.into_iter().chain(others).for_each(|it| desk.close(it.0));
        assert_eq!(desk.scheduler.used, Amounts::default());
    }
}

#[test]
fn many_choices_get_no_more_of_the_caches_than_as_many_requests_would() {
    for rows in [100, 300, 8_300, 30_000] {
        let (singly, mut desk) = (Desk::new(ROOM).grab(1, (1, 1, rows)).len(), Desk::new(ROOM));
        assert_eq!(desk.grab(1, (16, 16, rows)).iter().map(|it| it.1).sum::<usize>(), singly);
        assert!(desk.used(Resource::CacheRows) <= CACHE_ROWS * 4 / 5);
    }
}

#[test]
fn many_choices_give_volunteers_no_more_rows_at_once_than_as_many_requests_would() {
    for desk in [Desk::new, Desk::cold] {
        let singly = desk(ROOM).grab(1, (1_024, 1, 2_000)).len();
        assert_eq!(desk(ROOM).at_once(1, (1_024, 16, 2_000)).unwrap().1, singly);
    }
}

#[test]
fn a_session_that_overbooks_the_caches_does_not_hold_others_to_one_request() {
    let mut desk = Desk::new(ROOM);
    desk.at_once(2, SMALL).unwrap();
    desk.at_once(1, (1, 16, 2 * CACHE_ROWS)).unwrap();
    assert!(desk.grab(2, SMALL).len() >= 10);
}

#[test]
fn memory_is_never_overbooked_and_no_user_leaves_too_little_for_the_largest_request() {
    for what in [Resource::InputBytes, Resource::AnswerBytes, Resource::GrammarBytes] {
        let all = ROOM.limits(what).1;
        let largest = all / REQUESTS_IN_MEMORY;
        for bytes in [all / 1_000, all / 7, all / 4, largest] {
            let desk = &mut Desk::new(ROOM);
            while hold(desk, 1, what, bytes).is_ok() {}
            let other = hold(desk, 2, what, largest).unwrap();
            desk.close(other);
            (2..2_000).for_each(|user| _ = hold(desk, user, what, bytes));
            assert!(desk.used(what) <= all && hold(desk, 0, what, all / 10_000).is_ok());
        }
        let mut desk = Desk::new(ROOM);
        let number = desk.send(1, Wants { whole: vec![(what, largest + 1)], sessions: None });
        let refusal = desk.outcome(number.unwrap()).unwrap().unwrap_err();
        assert!(matches!(refusal, Refusal::TooLarge { limit, .. } if limit == largest));
    }
}

#[test]
fn a_gateway_runs_as_many_sessions_as_its_volunteers_have_caches_for() {
    let mut desk = Desk::new(Room { sessions: 10_000, connections: 20_000, ..ROOM });
    assert!((0..6_000).all(|user| desk.at_once(user, SMALL).is_some()));
}

#[test]
fn long_prompts_wait_for_their_own_users_first_tokens() {
    let (mut desk, long) = (Desk::new(ROOM), (1_024, 1, 2_000));
    let running = desk.grab(1, long);
    assert_eq!(running.len(), 4, "on two pipelines");
    assert!(!desk.grab(2, long).is_empty());
    desk.scheduler.release(0, running[0].0, &[Resource::Work]);
    assert_eq!(desk.grab(1, long).len(), 1);
}

#[test]
fn long_prompts_that_fill_the_window_keep_no_short_one_waiting() {
    let mut desk = Desk::cold(ROOM);
    assert_eq!((0..9).filter_map(|user| desk.at_once(user, (1_024, 1, 2_000))).count(), 3);
    assert!((10..18).all(|user| desk.at_once(user, (40, 1, 300)).is_some()));
}

#[test]
fn private_answers_are_shared_and_none_begins_while_audits_lag() {
    let mut desk = Desk::new(ROOM);
    let held = std::iter::from_fn(|| hold(&mut desk, 1, Resource::PrivateAnswers, 1).ok()).count();
    assert!(held >= 4 && hold(&mut desk, 2, Resource::PrivateAnswers, 1).is_ok());
    let audits = Some(Audits { passed: 1.0, backlog: 1.0 });
    desk.scheduler.handle_pulse(0, Pulse { period_ms: 1_000, audits, ..Pulse::default() });
    assert_eq!(hold(&mut desk, 3, Resource::PrivateAnswers, 1), Err(Refusal::Full(Lack::Auditors)));
}

#[test]
fn private_answers_that_are_refused_are_no_overload_for_anybody_else() {
    let mut desk = Desk::new(ROOM);
    let private = Wants { whole: vec![(Resource::PrivateAnswers, 1)], sessions: None };
    let all = Vec::from_iter((0..30).map(|user| desk.send(user, private.clone()).unwrap()));
    while desk.scheduler.waiting > 0 {
        desk.pass(TICK_MS);
        assert!(desk.scheduler.verdicts.is_calm(desk.now_ms));
        assert_eq!(desk.scheduler.verdicts.promised, 0);
    }
    let refusal = Some(Err(Refusal::Full(Lack::Auditors)));
    assert_eq!(all.iter().filter(|it| desk.outcome(**it) == refusal).count(), 20);
}

#[test]
fn a_window_that_has_shrunk_below_what_busy_users_hold_still_takes_first_sessions_but_not_without_end()
 {
    let mut desk = Desk::new(Room { sessions: 10_000, ..ROOM });
    (0..400).for_each(|number| _ = desk.at_once(number % 20, SMALL).unwrap());
    let late = Tokens { took_s: 2.0, lateness: 4.0, unloaded_s: 0.4, sending_s: 0.0, is_far: true };
    let pulse = Pulse { period_ms: 1_000, tokens: Some(late), prompt_rows: 1 << 30, audits: None };
    (0..20).for_each(|_| desk.scheduler.handle_pulse(0, pulse));
    assert!(desk.at_once(0, SMALL).is_none());
    assert!((4..10).contains(&desk.grab(20, SMALL).len()), "its even share");
    let newcomers = (21..999).filter_map(|user| desk.at_once(user, SMALL)).count();
    assert!((40..100).contains(&newcomers), "{newcomers}");
}

#[test]
fn users_whose_long_sessions_keep_the_window_shut_begin_others_at_half_of_the_pools_speed() {
    // The pool gives 1,000 tokens a second, to 20 users.
    for (rows, every_ms) in [(50, 5_000), (400, 16_000)] {
        let mut desk = Desk::new(Room { sessions: 10_000, ..ROOM });
        (0..400).for_each(|number| _ = desk.at_once(number % 20, SMALL).unwrap());
        let late =
            Tokens { took_s: 0.4, lateness: 2.0, unloaded_s: 0.05, sending_s: 0.0, is_far: false };
        let pulse = Pulse { period_ms: 1_000, tokens: Some(late), prompt_rows: 1, audits: None };
        (0..20).for_each(|_| desk.scheduler.handle_pulse(0, pulse));
        let begun = |desk: &mut Desk| (0..20).map(|it| desk.grab(it, (1, 1, rows)).len()).collect();
        for _ in 0..3 {
            desk.pass(every_ms - 100);
            let early: Vec<_> = begun(&mut desk);
            desk.pass(200);
            let running = Vec::from_iter((0..20).map(|it| desk.grab(it, (1, 1, rows))));
            assert!(early == [0; 20] && running.iter().all(|it| it.len() == 1), "{rows}");
            running.into_iter().for_each(|it| desk.close(it[0].0));
        }
    }
}
