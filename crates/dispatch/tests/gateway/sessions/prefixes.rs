//! Sessions that begin with a declared prefix.

use std::time::Duration;

use super::*;

const PREFIX_ROWS: u32 = 1_984;
const AGENT: Payload = Payload { rows: 2_100, prefix_rows: PREFIX_ROWS, exact: true, ..REAL };

impl User {
    /// The route of its open attempt, and the rows that were left out. Somebody there then denies having them.
    fn deny(&mut self, pool: &mut Pool) -> (Route, u32) {
        let request = self.current();
        let (route, first_end) = (self.attempts[&request].route, self.attempts[&request].out[0]);
        self.tell(pool, Event::Failed(request, None));
        (route, if first_end > PREFIX_ROWS { PREFIX_ROWS } else { 0 })
    }

    fn finish_prompt(&mut self, pool: &mut Pool) {
        while self.released == 0 {
            self.steps(pool, 1);
        }
    }
}

#[test]
fn the_operators_prefix_is_tried_twice_and_then_sent_whole_all_on_the_same_route() {
    for _ in 0..20 {
        let mut pool = Pool::new(8, 1, 1);
        let mut user = User::of(&mut pool, AGENT, 2);
        let tries = [(); 3].map(|()| user.deny(&mut pool));
        assert_eq!(tries, [PREFIX_ROWS, PREFIX_ROWS, 0].map(|rows| (tries[0].0, rows)));
    }
}

#[test]
fn a_users_prefix_is_tried_once_and_its_failure_costs_a_replay_on_the_same_route() {
    for _ in 0..20 {
        let mut pool = Pool::new(8, 1, 1);
        let route = Route::from_iter((1..=8).map(|stage| seat(stage, 5)));
        let mut user = User::of(&mut pool, Payload { prefix_route: Some(route), ..AGENT }, 2);
        assert_eq!([(); 2].map(|()| user.deny(&mut pool)), [(route, PREFIX_ROWS), (route, 0)]);
    }
}

#[test]
fn a_stream_that_loses_volunteers_never_sends_its_prefix() {
    let mut pool = Pool::new(4, 1, 1);
    let mut user = User::of(&mut pool, AGENT, 20);
    user.finish_prompt(&mut pool);
    for _ in 0..3 {
        let (old, released) = (user.current(), user.released);
        pool.gateways[0].handle_reachable(user.attempts[&old].route[4], false);
        user.tell(&mut pool, Event::Stranded(old));
        let new = user.open().find(|request| *request != old).unwrap();
        assert!(user.attempts[&new].out[0] > PREFIX_ROWS);
        while user.released == released {
            user.bring_back(&mut pool, new);
        }
    }
}

#[test]
fn a_slow_uplink_keeps_its_turns_however_long_the_prefix_that_it_need_not_send() {
    let mut pool = Pool::new(2, 1, 1);
    pool.gateways[0].handle_uplink(seat(3, 0), Duration::from_millis(4));
    pool.gateways[0].handle_uplink(seat(3, 1), Duration::from_millis(1));
    let by_the_slow = (0..200).filter(|_| {
        let mut user = User::of(&mut pool, AGENT, 1);
        let is_slow = user.attempts[&user.current()].route[2] == seat(3, 0);
        user.tell(&mut pool, Event::Cancelled);
        is_slow
    });
    assert!((75..125).contains(&by_the_slow.count()));
}
