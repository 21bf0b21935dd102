//! Where the streams of a pipeline go when it loses a volunteer.

use hearthmesh_dispatch::{Event, Payload};
use hearthmesh_protocol::{Change, Route, VolunteerId};

use super::User;
use crate::pool::{Pool, REAL, seat};

const PIPELINES: u32 = 4;
const STREAMS: usize = 240;

/// The routes of all streams, once those through the first pipeline's third volunteer have gone on without it. Each
/// comes with whether it was one of those.
fn mend(
    seed: u8,
    apart: &[[VolunteerId; 2]],
    user: impl Fn(usize) -> Payload,
) -> Vec<(Route, bool)> {
    let (mut pool, lost) = (Pool::new(PIPELINES, 1, seed), seat(3, 0));
    apart.iter().for_each(|[first, second]| pool.roster.apply(Change::Separate(*first, *second)));
    pool.sync_all();
    for id in 0..8 * PIPELINES {
        pool.gateways[0].handle_sessions_max(VolunteerId(id), Some(1_000));
    }
    let begin = |at| {
        let mut user = User::of(&mut pool, Payload { rows: 4, streams: true, ..user(at) }, 10);
        user.steps(&mut pool, 3);
        user
    };
    let mut users = Vec::from_iter((0..STREAMS).map(begin));
    pool.gateways[0].handle_reachable(lost, false);
    let go_on = |user: &mut User| {
        let first = user.current();
        let is_moved = user.attempts[&first].route.contains(&lost);
        if is_moved {
            user.tell(&mut pool, Event::Stranded(first));
        }
        let next = user.open().find(|it| !is_moved || *it != first).expect("it goes on");
        user.bring_back(&mut pool, next);
        assert_eq!(user.released, 4);
        (user.attempts[&next].route, is_moved)
    };
    let routes = Vec::from_iter(users.iter_mut().map(go_on));
    assert!(routes.iter().filter(|(_, is_moved)| *is_moved).count() >= STREAMS / 8);
    routes
}

/// Two of the three who could stand in are kept from a neighbour of the gap, one on each side.
#[test]
fn a_mended_route_brings_no_separated_pair_together() {
    let apart = [[seat(2, 0), seat(3, 1)], [seat(3, 2), seat(4, 0)]];
    for seed in 0..5 {
        for (route, _) in mend(seed, &apart, |_| REAL) {
            assert!(route.array_windows().all(|pair| !apart.contains(pair)), "{route:?}");
        }
    }
}

#[test]
fn all_who_are_left_of_a_stage_take_their_turns_at_standing_in() {
    for seed in 0..5 {
        let moved = Vec::from_iter(mend(seed, &[], |_| REAL).into_iter().filter(|it| it.1));
        for other in 1..PIPELINES {
            let taken = moved.iter().filter(|(route, _)| route[2] == seat(3, other)).count();
            let half_a_share = moved.len() / (PIPELINES as usize - 1) / 2;
            assert!(taken >= half_a_share, "{taken} of {} with seed {seed}", moved.len());
        }
    }
}

#[test]
fn neither_its_user_nor_its_cache_key_decides_where_a_stream_goes_on() {
    let of = |first: u64| {
        move |at| {
            let user = first + at as u64 % 7;
            Payload { user: Some(user), cache_key: first * user, ..REAL }
        }
    };
    let routes = mend(1, &[], of(1));
    (2..6).for_each(|first| assert!(mend(1, &[], of(first)) == routes));
    assert!(mend(2, &[], of(1)) != routes, "the gateway's secret does");
}
