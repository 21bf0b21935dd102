//! A prompt of many chunks has as many chances to be late, and must not fail for that.

use super::*;

/// Lets time pass until so many `more` attempts have begun, or for 20 s.
fn wait_for_hedges(pool: &mut Pool, user: &mut User, more: usize) {
    let (wanted, until_ms) = (user.attempts.len() + more, pool.now_ms + 20_000);
    while user.attempts.len() < wanted && pool.now_ms < until_ms {
        pool.now_ms = user.session.next_alarm_ms().unwrap().min(until_ms);
        pool.sync_all();
        user.tell(pool, Event::Tick);
    }
}

#[test]
fn hedges_never_push_out_the_attempt_that_has_most_of_a_prompt_back() {
    let mut pool = quick_pool(4);
    let mut user = User::new(&mut pool, 1_000, 2);
    let first = user.current();
    user.steps(&mut pool, 7);
    wait_for_hedges(&mut pool, &mut user, 3);
    assert_eq!((user.attempts.len(), user.open().count()), (4, 3));
    assert!(!user.attempts[&first].is_closed);
    (0..2).for_each(|_| user.bring_back(&mut pool, first));
    assert_eq!(user.result, Some(Ok(())));
}

#[test]
fn a_prompt_is_tried_again_for_as_long_as_each_attempt_gets_further() {
    for gets_further in [true, false] {
        let mut pool = quick_pool(4);
        let mut user = User::new(&mut pool, 4_000, 2);
        for attempt in 1..=20 {
            if user.result.is_none() {
                user.steps(&mut pool, if gets_further { attempt } else { 1 });
                user.tell(&mut pool, Event::Failed(user.current(), None));
            }
        }
        while user.result.is_none() {
            user.steps(&mut pool, 1);
        }
        assert_eq!(user.result, Some(gets_further.then_some(()).ok_or(SessionError::Failed)));
    }
}

#[test]
fn a_late_prompt_that_moves_again_keeps_only_a_hedge_that_could_overtake_it() {
    for (pipelines, hedges, kept) in [(1, 1, 0), (4, 1, 1), (4, 2, 1)] {
        let mut pool = quick_pool(pipelines);
        let mut user = User::new(&mut pool, 1_000, 2);
        let first = user.current();
        wait_for_hedges(&mut pool, &mut user, hedges);
        assert_eq!(user.open().count(), 1 + hedges);
        user.bring_back(&mut pool, first);
        assert_eq!(user.open().filter(|it| *it != first).count(), kept, "{pipelines} pipelines");
    }
}

/// Lets so many seconds pass, in each of which another user's prompt passes the only route, if that `is_working`.
fn wait_behind_others(pool: &mut Pool, user: &mut User, seconds: u64, is_working: bool) {
    let mut other = User::new(pool, 30_000, 2);
    for _ in 0..seconds {
        pool.now_ms += 1_000;
        pool.sync_all();
        if is_working {
            other.steps(pool, 1);
        }
        if user.result.is_none() {
            user.tell(pool, Event::Tick);
        }
    }
}

#[test]
fn a_prompt_that_has_got_somewhere_waits_its_turn_while_its_volunteers_work_but_not_for_ever() {
    for (chunks_back, seconds, is_working, goes_on) in
        [(1, 50, true, true), (1, 25, false, false), (0, 25, true, false), (1, 145, true, false)]
    {
        let mut pool = roomy_pool();
        let mut user = User::new(&mut pool, 1_000, 2);
        user.steps(&mut pool, chunks_back);
        wait_behind_others(&mut pool, &mut user, seconds, is_working);
        assert_eq!(user.result.is_none(), goes_on, "{chunks_back} chunks, then {seconds} s");
    }
}
