//! Streams that lose their volunteers, the ledger's leader or their gateway.

use std::time::Duration;

use hearthmesh_dispatch::{Config, Dispatcher, Event, Payload, SessionError};
use hearthmesh_judge::UNSETTLED_MAX;
use hearthmesh_protocol::{RequestId, VolunteerId};

use super::{User, roomy_pool};
use crate::pool::{CANARY, Pool, REAL, seat, stage};

const EXACT: Payload = Payload { rows: 10, streams: true, exact: true, ..REAL };

fn two_pipelines(seed: u8) -> Pool {
    let mut pool = Pool::new(2, 1, seed);
    (0..16).for_each(|id| pool.gateways[0].handle_sessions_max(VolunteerId(id), Some(1_000)));
    pool
}

/// A stream with 5 of its 10 tokens, during which the leader has been heard.
fn in_mid_answer(pool: &mut Pool, payload: Payload) -> User {
    let mut user = User::of(pool, payload, 10);
    user.steps(pool, 5);
    pool.now_ms += 100;
    pool.sync_all();
    user
}

impl User {
    /// Its third volunteer falls silent, and the replay gives a token. Gives the attempt that was lost.
    fn lose_a_volunteer(&mut self, pool: &mut Pool) -> RequestId {
        let lost = self.current();
        pool.gateways[0].handle_reachable(self.third(), false);
        self.tell(pool, Event::Stranded(lost));
        let replay = self.open().find(|it| *it != lost).expect("the replay has begun");
        self.bring_back(pool, replay);
        lost
    }

    fn is_audited(&self, pool: &mut Pool) -> bool {
        let mut serials = self.attempts.values().map(|it| it.serial.expect("it has ended"));
        self.session.is_covered() && serials.all(|it| pool.gateways[0].is_audited(pool.now_ms, it))
    }
}

#[test]
fn a_stream_that_moves_during_an_election_stays_audited() {
    for exact in [false, true] {
        let mut pool = two_pipelines(1);
        let mut user = in_mid_answer(&mut pool, Payload { exact, ..EXACT });
        pool.now_ms += 1_500;
        user.lose_a_volunteer(&mut pool);
        pool.sync_all();
        user.steps(&mut pool, 4);
        assert!(user.result == Some(Ok(())) && user.is_audited(&mut pool));
    }
}

#[test]
fn a_last_token_waits_for_an_election_but_not_through_an_outage() {
    for is_elected in [true, false] {
        let mut pool = two_pipelines(1);
        let mut user = in_mid_answer(&mut pool, EXACT);
        let lost_ms = pool.now_ms;
        pool.now_ms += 1_500;
        user.steps(&mut pool, 5);
        assert_eq!((user.released, user.session.next_alarm_ms()), (9, Some(lost_ms + 3_500)));

        let mut newer = User::of(&mut pool, EXACT, 10);
        newer.steps(&mut pool, 10);
        assert!(newer.result == Some(Ok(())) && !newer.is_audited(&mut pool));

        if is_elected {
            pool.sync_all()
        } else {
            pool.now_ms = lost_ms + 3_500
        }
        user.tell(&mut pool, Event::Tick);
        assert_eq!((user.result, user.is_audited(&mut pool)), (Some(Ok(())), is_elected));
    }
}

#[test]
fn a_lost_attempt_in_exact_ends_with_its_request_and_is_drawn_like_any_other() {
    let is_drawn = |seed: &u8| {
        let mut pool = two_pipelines(*seed);
        let mut user = in_mid_answer(&mut pool, EXACT);
        let lost = user.lose_a_volunteer(&mut pool);
        user.steps(&mut pool, 3);
        assert_eq!(user.attempts[&lost].serial, None);
        user.steps(&mut pool, 1);
        assert!(user.is_audited(&mut pool));
        pool.clear_audits(0).iter().any(|it| Some(it.serial) == user.attempts[&lost].serial)
    };
    assert!((25..=65).contains(&(0..250).filter(is_drawn).count()));
}

#[test]
fn one_that_finds_no_room_to_end_with_its_request_is_audited_for_sure() {
    for seed in 0..20 {
        let mut pool = two_pipelines(seed);
        let mut user = in_mid_answer(&mut pool, EXACT);
        let other = [seat(3, 0), seat(3, 1)].into_iter().find(|it| *it != user.third()).unwrap();
        pool.gateways[0].handle_reachable(other, false);
        let gateway = &mut pool.gateways[0];
        let begin = |_| gateway.start(pool.now_ms, &mut { CANARY }, &[]).unwrap();
        for attempt in Vec::from_iter((0..UNSETTLED_MAX).map(begin)) {
            gateway.end(pool.now_ms, &attempt, hearthmesh_dispatch::Ending::Complete).unwrap();
        }
        pool.gateways[0].handle_reachable(other, true);
        let lost = user.lose_a_volunteer(&mut pool);
        user.steps(&mut pool, 4);
        assert_eq!((user.released, user.result), (10, None));

        while user.result.is_none() {
            pool.clear_audits(0);
            pool.now_ms += 100;
            pool.sync_all();
            user.tell(&mut pool, Event::Tick);
        }
        assert!(
            pool.clear_audits(0).iter().any(|it| Some(it.serial) == user.attempts[&lost].serial)
        );
    }
}

#[test]
fn a_replay_does_not_wait_for_settlement_as_a_new_request_does() {
    let mut pool = two_pipelines(1);
    let mut user = in_mid_answer(&mut pool, EXACT);
    while pool.attempt(0, CANARY).is_ok() {}
    user.lose_a_volunteer(&mut pool);
    assert_eq!(user.released, 6);
}

#[test]
fn a_replay_leaves_a_slow_uplink_once_a_quick_one_is_back() {
    let (mut pool, quick, slow) = (two_pipelines(1), seat(3, 0), seat(3, 1));
    pool.gateways[0].handle_uplink(slow, Duration::from_millis(40));
    let mut user = User::of(&mut pool, Payload { rows: 620, ..EXACT }, 10);
    user.steps(&mut pool, 6);
    assert_eq!((user.third(), user.released), (quick, 2));
    pool.gateways[0].handle_reachable(quick, false);
    user.tell(&mut pool, Event::Failed(user.current(), None));
    (0..5).for_each(|_| user.step_in(&mut pool, 320));
    assert_eq!((user.third(), user.attempts.len()), (slow, 2));

    pool.gateways[0].handle_reachable(quick, true);
    user.step_in(&mut pool, 320);
    assert_eq!((user.third(), user.open().count()), (quick, 1));
    user.steps(&mut pool, 12);
    assert_eq!((user.result, user.attempts.len()), (Some(Ok(())), 3));
}

#[test]
fn a_retry_goes_through_its_own_leaver_which_stays_for_it_and_takes_nothing_else() {
    let (mut pool, dead, leaver) = (roomy_pool(), seat(2, 0), seat(3, 0));
    let mut user = in_mid_answer(&mut pool, EXACT);
    [dead, leaver].into_iter().for_each(|id| pool.gateways[0].handle_reachable(id, false));
    pool.gateways[0].handle_leaving(leaver, true);
    user.tell(&mut pool, Event::Failed(user.current(), Some(stage(1))));
    for _ in 0..10 {
        pool.now_ms += 500;
        pool.clear_audits(0);
        pool.sync_all();
        user.tell(&mut pool, Event::Tick);
        assert!(pool.gateways[0].is_needed(leaver));
    }
    pool.gateways[0].handle_reachable(dead, true);
    assert_eq!(User::of(&mut pool, EXACT, 10).open().count(), 0);
    user.tell(&mut pool, Event::Tick);
    user.steps(&mut pool, 5);
    assert_eq!(user.result, Some(Ok(())));
}

#[test]
fn a_stream_whose_stage_has_nobody_left_ends_after_24_s_even_on_a_large_model() {
    let mut pool = roomy_pool();
    let config = Config { slow_row_time: Duration::from_millis(50), ..Pool::config(0, 1, 1) };
    pool.gateways[0] = Dispatcher::new(config, pool.roster.clone());
    (0..8).for_each(|id| pool.gateways[0].handle_reachable(VolunteerId(id), true));
    let mut user = User::of(&mut pool, EXACT, 10);
    for _ in 0..5 {
        pool.now_ms += 400;
        user.steps(&mut pool, 1);
    }
    let frozen_ms = pool.now_ms;
    pool.gateways[0].handle_reachable(user.third(), false);
    user.tell(&mut pool, Event::Stranded(user.current()));
    while user.result.is_none() {
        pool.now_ms = user.session.next_alarm_ms().expect("it does not hang");
        user.tell(&mut pool, Event::Tick);
    }
    assert_eq!((user.result, pool.now_ms - frozen_ms), (Some(Err(SessionError::NoRoute)), 24_000));
}

#[test]
fn a_stream_that_a_stopping_gateway_ends_is_still_drawn_and_settled() {
    let mut pool = roomy_pool();
    let mut user = in_mid_answer(&mut pool, Payload { canary: true, ..EXACT });
    pool.gateways[0].stop_sessions();
    user.steps(&mut pool, 1);
    assert_eq!(user.result, Some(Err(SessionError::Stopping)));
    (0..4).for_each(|_| pool.sync_all());
    assert!(!pool.gateways[0].is_drained());
    assert_eq!(pool.clear_audits(0).len(), 1);
    (0..4).for_each(|_| pool.sync_all());
    assert!(pool.gateways[0].is_drained() && user.is_audited(&mut pool));
}
