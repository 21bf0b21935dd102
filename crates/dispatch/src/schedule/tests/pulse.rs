//! What the meter takes for late.

use std::time::Duration;

use hearthmesh_protocol::{Route, VolunteerId};

use super::*;

/// The lateness of a token of 500 ms on lines of 40 ms, after `trips` of so many milliseconds among so many sessions.
fn lateness(trips: &[(u64, u32)]) -> f32 {
    let (mut meter, route) = (Meter::default(), Route::from_iter((0..4).map(VolunteerId)));
    route.iter().for_each(|id| meter.handle_pong(*id, Duration::from_millis(10)));
    let periods = trips.iter().chain(&[(500, 200)]).zip(1..).map(|((ms, crowd), number)| {
        meter.handle_token(&route, Duration::from_millis(*ms), || (Duration::ZERO, *crowd));
        meter.poll(3_000 * number, false).unwrap().0.tokens.unwrap().lateness
    });
    periods.fold(0.0, |_, latest| latest)
}

#[test]
fn the_queue_in_the_first_trips_of_a_crowd_is_not_multiplied_like_one_sessions_arithmetic() {
    assert!(lateness(&[(130, 1)]) < 0.7, "batches of a slow model");
    assert!(lateness(&[(130, 1), (125, 20)]) < 0.7, "though a later trip was the quickest");
    assert!(lateness(&[(130, 20)]) > 2.0, "a cold start in an overload");
}
