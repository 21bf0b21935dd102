//! The survivors of a mass failure form whole pipelines, so that their streams still travel in batches.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use hearthmesh_dispatch::{Event, Payload};
use hearthmesh_protocol::{Change, Route, VolunteerId};
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::User;
use crate::pool::{Pool, REAL};

const PIPELINES: u32 = 50;

fn everybody() -> impl Iterator<Item = VolunteerId> {
    (0..8 * PIPELINES).map(VolunteerId)
}

/// A fifth of each stage, and somebody of every pipeline.
fn region() -> Vec<VolunteerId> {
    everybody().filter(|id| (id.0 / 8 + id.0 % 8) % 5 == 0).collect()
}

fn any_fifth(seed: u64) -> Vec<VolunteerId> {
    let mut rng = StdRng::seed_from_u64(seed);
    everybody().filter(|_| rng.random_ratio(1, 5)).collect()
}

/// Those of a hundred new requests for each pipeline.
fn routes(pool: &mut Pool, gateway: usize) -> Vec<Route> {
    let gateway = &mut pool.gateways[gateway];
    let route = |_| {
        let attempt = gateway.start(0, &mut { REAL }, &[]).unwrap();
        gateway.abandon(&attempt);
        attempt.route
    };
    (0..100 * PIPELINES).map(route).collect()
}

fn distinct(routes: &[Route]) -> BTreeSet<Vec<VolunteerId>> {
    routes.iter().map(|route| route.to_vec()).collect()
}

/// The least and the most work of all but the `lost`, over the mean.
fn spread(routes: &[Route], lost: &[VolunteerId]) -> (f64, f64) {
    let mut loads =
        BTreeMap::from_iter(everybody().filter(|id| !lost.contains(id)).map(|id| (id, 0.0)));
    routes.iter().flatten().for_each(|id| *loads.get_mut(id).expect("it is not lost") += 1.0);
    let mean = 8.0 * routes.len() as f64 / loads.len() as f64;
    loads.values().fold((1.0, 1.0), |(least, most), it| {
        (f64::min(least, it / mean), f64::max(most, it / mean))
    })
}

#[test]
fn survivors_form_whole_pipelines_alike_at_each_gateway_and_go_back_with_the_crowd() {
    let (mut pool, lost) = (Pool::new(PIPELINES, 2, 1), region());
    let dealt = distinct(&routes(&mut pool, 0));
    for (first, last) in lost.iter().zip(lost.iter().rev()) {
        for (gateway, id) in pool.gateways.iter_mut().zip([first, last]) {
            gateway.handle_reachable(*id, false);
            let attempt = gateway.start(0, &mut { REAL }, &[]).unwrap();
            gateway.abandon(&attempt);
        }
    }
    let mended = distinct(&routes(&mut pool, 0));
    assert_eq!(mended.len(), 40);
    assert_eq!(mended, distinct(&routes(&mut pool, 1)));

    lost.iter().for_each(|id| pool.gateways[0].handle_reachable(*id, true));
    assert_eq!(distinct(&routes(&mut pool, 0)), dealt);
}

#[test]
fn stages_that_lose_unevenly_have_few_routes_and_everybody_keeps_a_share() {
    for seed in 0..10 {
        let (mut pool, lost) = (Pool::new(PIPELINES, 1, 2), any_fifth(seed));
        let mut whole = distinct(&routes(&mut pool, 0));
        whole.retain(|route| route.iter().all(|id| !lost.contains(id)));
        lost.iter().for_each(|id| pool.gateways[0].handle_reachable(*id, false));
        let routes = routes(&mut pool, 0);
        let (mended, (least, most)) = (distinct(&routes), spread(&routes, &lost));
        assert!(mended.is_superset(&whole) && mended.len() <= 100, "{} routes", mended.len());
        assert!(least > 0.6 && most < 1.8, "from {least} to {most} of the mean, with seed {seed}");
    }
}

#[test]
fn one_who_comes_back_leaves_most_mended_pipelines_as_they_are() {
    let (mut pool, lost) = (Pool::new(PIPELINES, 1, 3), region());
    lost.iter().for_each(|id| pool.gateways[0].handle_reachable(*id, false));
    let before = distinct(&routes(&mut pool, 0));
    for id in lost.into_iter().step_by(7) {
        pool.gateways[0].handle_reachable(id, true);
        let kept = distinct(&routes(&mut pool, 0)).intersection(&before).count();
        assert!(kept > 20, "{kept} of 40 are kept");
        pool.gateways[0].handle_reachable(id, false);
    }
}

#[test]
fn mending_does_not_bring_a_separated_pair_together() {
    let (mut pool, lost) = (Pool::new(PIPELINES, 1, 4), region());
    lost.iter().for_each(|id| pool.gateways[0].handle_reachable(*id, false));
    let mended = routes(&mut pool, 0)[0];
    let pair = mended.windows(2).find(|pair| pair[0].0 / 8 != pair[1].0 / 8).unwrap();
    pool.roster.apply(Change::Separate(pair[0], pair[1]));
    pool.sync_all();
    let routes = routes(&mut pool, 0);
    assert!(routes.iter().all(|route| route.windows(2).all(|it| it != pair)));
    assert!(spread(&routes, &lost).0 > 0.6);
}

#[test]
fn a_crowd_of_replays_keeps_to_the_mended_pipelines_and_evens_out_their_load() {
    for (lost, routes_max) in [(region(), 40), (any_fifth(1), 100)] {
        let mut pool = Pool::new(PIPELINES, 1, 5);
        for id in everybody() {
            pool.gateways[0].handle_sessions_max(id, Some(1_000));
            // A narrow model's rows, on lines of 20 to 140 Mbit/s.
            pool.gateways[0].handle_uplink(id, Duration::from_micros(42) / (1 + id.0 % 7));
        }
        let begin = |_| {
            let payload = Payload { rows: 120, streams: true, exact: true, ..REAL };
            let mut user = User::of(&mut pool, payload, 10);
            while user.released < 2 {
                user.steps(&mut pool, 1);
            }
            user
        };
        let mut users = Vec::from_iter((0..60 * PIPELINES).map(begin));
        lost.iter().for_each(|id| pool.gateways[0].handle_reachable(*id, false));
        let go_on = |user: &mut User| {
            let first = user.current();
            if user.attempts[&first].route.iter().any(|id| lost.contains(id)) {
                user.tell(&mut pool, Event::Stranded(first));
            }
            user.attempts[&user.open().find(|it| *it != first).unwrap_or(first)].route
        };
        let routes = Vec::from_iter(users.iter_mut().map(go_on));
        let (count, (least, most)) = (distinct(&routes).len(), spread(&routes, &lost));
        assert!(count <= routes_max, "{count} routes");
        assert!(least > 0.5 && most < 1.4, "from {least} to {most} of the mean");
    }
}
