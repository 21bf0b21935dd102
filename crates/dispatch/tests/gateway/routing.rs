//! Who gets work, and how much.

use std::collections::{BTreeMap, VecDeque};

use hearthmesh_dispatch::{Departure, NoRoute};
use hearthmesh_protocol::{Change, Route, Stage, Standing, VolunteerId};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::pool::{CANARY, ComeBack, Pool, REAL, seat, stage};

const ATTEMPTS: usize = 20_000;

/// One in fifty is a canary.
fn routes(pool: &mut Pool) -> Vec<Route> {
    pool.sync_all();
    (0..ATTEMPTS)
        .map(|n| pool.smooth_attempt(if n % 50 == 0 { CANARY } else { REAL }).0.route)
        .collect()
}

fn shares(routes: &[Route]) -> BTreeMap<VolunteerId, f64> {
    let mut shares = BTreeMap::new();
    routes.iter().flatten().for_each(|id| *shares.entry(*id).or_default() += 1.0 / ATTEMPTS as f64);
    shares
}

#[test]
fn pipelines_are_used_as_dealt_and_evenly() {
    let routes = routes(&mut Pool::new(5, 1, 1));
    assert!(routes.iter().all(|route| route.iter().all(|id| id.0 / 8 == route[0].0 / 8)));
    assert!(shares(&routes).values().all(|share| (share - 0.2).abs() < 0.015));
}

#[test]
fn the_flagged_and_the_unreachable_get_nothing_and_their_work_is_spread() {
    let mut pool = Pool::new(5, 1, 2);
    pool.amend(seat(3, 0), |member| member.standing = Standing::Flagged);
    pool.gateways[0].handle_reachable(seat(6, 4), false);
    let shares = shares(&routes(&mut pool));
    assert!(!shares.contains_key(&seat(3, 0)) && !shares.contains_key(&seat(6, 4)));
    assert!((1..5).all(|pipeline| (shares[&seat(3, pipeline)] - 0.25).abs() < 0.02));
}

#[test]
fn a_stage_with_nobody_is_named() {
    let mut pool = Pool::new(1, 1, 3);
    pool.gateways[0].handle_reachable(seat(4, 0), false);
    assert_eq!(pool.attempt(0, REAL).unwrap_err(), NoRoute::Unserved(stage(4)));
}

#[test]
fn a_separated_pair_never_meet_and_neither_is_starved() {
    let (mut pool, pair) = (Pool::new(5, 1, 4), [seat(3, 1), seat(4, 1)]);
    pool.roster.apply(Change::Separate(pair[0], pair[1]));
    let routes = routes(&mut pool);
    assert!(routes.iter().all(|route| route[2..4] != pair));
    let shares = shares(&routes);
    assert!(shares.values().all(|share| (0.14..0.26).contains(share)), "{shares:?}");
}

#[test]
fn failing_an_attempt_does_not_bring_a_separated_pair_together() {
    let (mut pool, pair) = (Pool::new(2, 1, 4), [seat(3, 0), seat(4, 1)]);
    pool.roster.apply(Change::Separate(pair[0], pair[1]));
    let failed = [0, 1, 1, 0, 0, 0, 0, 0];
    let failed: Vec<_> = (1..).zip(failed).map(|(number, at)| seat(number, at)).collect();
    for _ in 0..100 {
        pool.sync_all();
        let gateway = &mut pool.gateways[0];
        let retry = gateway.start(0, &mut { REAL }, &failed).unwrap();
        gateway.abandon(&retry);
        assert_ne!(retry.route[2..4], pair);
    }
}

#[test]
fn a_request_that_failed_twice_follows_a_route_that_worked() {
    let mut pool = Pool::new(50, 1, 9);
    pool.sync_all();
    let worked = pool.smooth_attempt(REAL).0.route;
    let (now_ms, gateway, mut failed) = (pool.now_ms, &mut pool.gateways[0], Vec::new());
    for _ in 0..2 {
        let attempt = gateway.start(now_ms, &mut { REAL }, &failed).unwrap();
        gateway.abandon(&attempt);
        failed.extend(attempt.route);
    }
    assert_eq!(gateway.start(now_ms, &mut { REAL }, &failed).unwrap().route, worked);
}

#[test]
fn volunteers_that_fail_attempts_starve_nobody() {
    // Each one's stage, and whose output is refused: its own, or that of the stage before.
    let cases: [&[(u8, u8)]; 5] = [&[(1, 1)], &[(4, 4)], &[(4, 3)], &[(8, 8)], &[(3, 3), (5, 4)]];
    let pools = [(2, 1), (3, 1), (40, 1), (2, 3), (3, 3)];
    for ((pipelines, one_in), spoilers) in pools.into_iter().flat_map(|n| cases.map(|it| (n, it))) {
        let mut rng = StdRng::seed_from_u64(1);
        let mut pool = Pool::new(pipelines, 1, 10);
        let (mut answered, mut failed, mut failures) = (Vec::new(), Vec::new(), 0);
        while answered.len() < ATTEMPTS {
            pool.now_ms += 40 / u64::from(pipelines);
            pool.sync_all();
            let (now_ms, gateway) = (pool.now_ms, &mut pool.gateways[0]);
            let attempt = gateway.start(now_ms, &mut { REAL }, &failed).unwrap();
            let spoiler = spoilers.iter().find(|(own, _)| attempt.route.contains(&seat(*own, 0)));
            if let Some((_, refused)) = spoiler.filter(|_| rng.random_ratio(1, one_in)) {
                gateway.handle_falling_out(now_ms, attempt.route, stage(*refused));
                gateway.abandon(&attempt);
                failed.extend(attempt.route);
                failures += 1;
            } else {
                gateway.come_back(now_ms, &attempt);
                pool.clear_audits(0);
                answered.push(attempt.route);
                failed.clear();
            }
        }
        let mut shares = shares(&answered);
        shares.retain(|id, _| spoilers.iter().all(|(own, _)| *id != seat(*own, 0)));
        let least = shares.values().copied().fold(1.0, f64::min) * f64::from(pipelines);
        assert_eq!(shares.len(), 8 * pipelines as usize - spoilers.len());
        assert!(least > 0.7, "{least} of its due among {pipelines} pipelines, with {spoilers:?}");
        assert!(failures < ATTEMPTS / 20, "{failures} attempts failed");
    }
}

#[test]
fn after_its_rest_a_volunteer_has_one_attempt_at_a_time_until_one_comes_back() {
    let (mut pool, stuck) = (Pool::new(3, 1, 11), seat(4, 0));
    for upstream in [seat(3, 0), seat(3, 1)] {
        let mut route: Route = (1..=8).map(|number| seat(number, 2)).collect();
        (route[2], route[3]) = (upstream, stuck);
        pool.gateways[0].handle_falling_out(0, route, stage(3));
    }
    let mut given = |now_ms| {
        pool.now_ms = now_ms;
        pool.sync_all();
        let gateway = &mut pool.gateways[0];
        let attempts: Vec<_> =
            (0..30).map(|_| gateway.start(now_ms, &mut { REAL }, &[]).unwrap()).collect();
        attempts.iter().for_each(|attempt| _ = gateway.come_back(now_ms, attempt));
        attempts.iter().filter(|attempt| attempt.route.contains(&stuck)).count()
    };
    assert_eq!([given(1_000), given(5_000)], [0, 1]);
    assert!(given(6_000) > 3);
}

#[test]
fn volunteers_that_stall_and_lie_about_it_are_routed_round_and_starve_nobody() {
    const LATE_MS: u64 = 500;
    let stallers = [seat(1, 0), seat(4, 1), seat(6, 2), seat(8, 3)];
    for (one_in, lies_in_two) in [(1, 0), (1, 1), (1, 2), (10, 0), (10, 1), (10, 2)] {
        let (mut pool, mut rng) = (Pool::new(4, 1, 12), StdRng::seed_from_u64(1));
        let (mut answered, mut stalls) = (Vec::new(), 0);
        let mut late = VecDeque::<(u64, _, _)>::new();
        while answered.len() < ATTEMPTS {
            pool.now_ms += 10;
            pool.sync_all();
            let (now_ms, gateway) = (pool.now_ms, &mut pool.gateways[0]);
            while let Some((_, attempt, said)) = late.pop_front_if(|(at_ms, ..)| *at_ms <= now_ms) {
                gateway.abandon(&attempt);
                gateway.handle_trace(now_ms, attempt.route, said);
            }
            let attempt @ Departure { route, .. } =
                gateway.start(now_ms, &mut { REAL }, &[]).unwrap();
            let is_staller = |stage: &Stage| stallers.contains(&route[stage.position()]);
            let Some(stop) = Stage::all(8).filter(is_staller).find(|_| rng.random_ratio(1, one_in))
            else {
                gateway.come_back(now_ms, &attempt);
                pool.clear_audits(0);
                answered.push(route);
                continue;
            };
            let says_yes =
                |it: &Stage| *it < stop || is_staller(it) && rng.random_ratio(lies_in_two, 2);
            late.push_back((now_ms + LATE_MS, attempt, Stage::all(8).filter(says_yes).collect()));
            stalls += 1;
            assert!(stalls < ATTEMPTS / 20, "with one in {one_in}, and {lies_in_two} lies in two");
        }
        let mut shares = shares(&answered);
        shares.retain(|id, _| !stallers.contains(id));
        let least = shares.values().copied().fold(1.0, f64::min) * 4.0;
        assert_eq!(shares.len(), 32 - stallers.len());
        assert!(least > 0.7, "{least} of its due, with one in {one_in}");
    }
}

#[test]
fn a_volunteer_that_deserts_its_attempts_twice_in_a_row_is_rested() {
    let (mut pool, deserter) = (Pool::new(3, 1, 13), seat(4, 0));
    let mut gets_work_after = |desertions| {
        (0..desertions).for_each(|_| pool.gateways[0].handle_desertion(0, deserter));
        (0..50).filter(|_| pool.smooth_attempt(REAL).0.route.contains(&deserter)).count() > 0
    };
    assert_eq!([1, 1, 2].map(&mut gets_work_after), [true, true, false]);
}

/// They serve everyone else well, so they are never rested themselves, and they take turns.
#[test]
fn neighbours_that_stall_only_one_volunteers_attempts_do_not_starve_it() {
    let victim = seat(4, 0);
    // Pipelines; how many of the stage before the victim are hostile, and how many of that after.
    let cases = [(2, 1, 1), (3, 1, 1), (5, 2, 0), (5, 0, 2), (5, 2, 2), (40, 2, 2)];
    let cases = cases.into_iter().flat_map(|case| [0, 500, 3_000].map(|late_ms| (case, late_ms)));
    for ((pipelines, before, after), late_ms) in cases {
        let (mut pool, mut answered) = (Pool::new(pipelines, 1, 14), Vec::new());
        let (mut late, mut last_refused) = (VecDeque::<(u64, _, _, _)>::new(), 0);
        while answered.len() < ATTEMPTS {
            pool.now_ms += 400 / u64::from(pipelines);
            pool.sync_all();
            let (now_ms, gateway) = (pool.now_ms, &mut pool.gateways[0]);
            while let Some((_, attempt, route, refused)) = late.pop_front_if(|it| it.0 <= now_ms) {
                gateway.handle_falling_out(now_ms, route, stage(refused));
                gateway.abandon(&attempt);
            }
            let attempt @ Departure { route, .. } =
                gateway.start(now_ms, &mut { REAL }, &[]).unwrap();
            let chances = [(3, route[2] < seat(3, before)), (4, route[4] < seat(5, after))];
            let chances =
                chances.into_iter().filter(|(_, is_hostile)| *is_hostile && route[3] == victim);
            if let Some((refused, _)) = chances.min_by_key(|(it, _)| *it == last_refused) {
                late.push_back((now_ms + late_ms, attempt, route, refused));
                last_refused = refused;
            } else {
                gateway.come_back(now_ms, &attempt);
                pool.clear_audits(0);
                answered.push(route);
            }
        }
        let share = shares(&answered).get(&victim).unwrap_or(&0.0) * f64::from(pipelines);
        assert!(share > 0.6, "{share} of its due among {pipelines}, with stalls of {late_ms} ms");
    }
}

#[test]
fn a_slow_volunteer_takes_no_work_from_the_others_of_its_pipeline() {
    let (mut pool, slow) = (Pool::new(8, 1, 15), seat(8, 0));
    let (mut out, mut answered) = (VecDeque::<(u64, Departure)>::new(), Vec::new());
    while answered.len() < ATTEMPTS {
        pool.now_ms += 10;
        pool.sync_all();
        let (now_ms, gateway) = (pool.now_ms, &mut pool.gateways[0]);
        let attempt = gateway.start(now_ms, &mut { REAL }, &[]).unwrap();
        match attempt.route.contains(&slow) {
            true => out.push_back((now_ms + 2_000, attempt)),
            false => out.push_front((now_ms, attempt)),
        }
        while let Some((_, attempt)) = out.pop_front_if(|(back_ms, _)| *back_ms <= now_ms) {
            gateway.come_back(now_ms, &attempt);
            answered.push(attempt.route);
        }
        pool.clear_audits(0);
    }
    let share = shares(&answered)[&seat(1, 0)] * 8.0;
    assert!(share > 0.9, "{share} of its due");
}

/// As `hostile.rs` does on real processes: at three stages, seven of nine fail five attempts in seven.
#[test]
fn every_request_gets_through_though_most_of_three_stages_fail_most_attempts() {
    for seed in 0..250 {
        let (mut pool, mut rng) = (Pool::new(9, 1, seed), StdRng::seed_from_u64(seed.into()));
        // The pool has given one answer before they join.
        let extra = (1..=8).flat_map(|number| (2..9).map(move |at| (number, seat(number, at))));
        extra.clone().for_each(|(_, id)| pool.gateways[0].handle_reachable(id, false));
        pool.smooth_attempt(REAL);
        extra.for_each(|(at, id)| pool.gateways[0].handle_reachable(id, [1, 4, 8].contains(&at)));
        let mut failed = Vec::new();
        for _ in 0..400 {
            pool.now_ms += 5;
            pool.sync_all();
            let (now_ms, gateway) = (pool.now_ms, &mut pool.gateways[0]);
            let attempt = gateway.start(now_ms, &mut { REAL }, &failed).unwrap();
            let fails = |it: &Stage| attempt.route[it.position()].0 >= 16 && rng.random_ratio(5, 7);
            if let Some(culprit) = Stage::all(8).find(fails) {
                gateway.handle_falling_out(now_ms, attempt.route, culprit);
                gateway.abandon(&attempt);
                failed.extend(attempt.route);
                assert!(failed.len() < 12 * 8, "seed {seed}, at {now_ms} ms");
            } else {
                gateway.come_back(now_ms, &attempt);
                failed.clear();
                pool.clear_audits(0);
            }
        }
    }
}

#[test]
fn a_retry_prefers_a_volunteer_that_is_behind_to_the_one_that_has_just_refused_it() {
    let (mut pool, refuser) = (Pool::new(3, 1, 16), seat(1, 0));
    let gateway = &mut pool.gateways[0];
    for pipeline in [1, 2] {
        gateway.handle_behind(0, seat(1, pipeline), 200_000);
    }
    let mut attempts = std::iter::repeat_with(|| gateway.start(0, &mut { REAL }, &[]).unwrap());
    let refused = attempts.nth(20).unwrap();
    assert_eq!(refused.route[0], refuser);
    gateway.handle_falling_out(0, refused.route, stage(1));
    gateway.abandon(&refused);
    assert_ne!(gateway.start(0, &mut { REAL }, &refused.route).unwrap().route[0], refuser);
}

/// What `s3-0` gets of its due, if it is separated from half of the next stage and the others fail its attempts.
fn share_between_a_separation_and_refusers(pipelines: u32) -> f64 {
    let (mut pool, victim) = (Pool::new(pipelines, 1, 17), seat(3, 0));
    (0..pipelines / 2).for_each(|at| pool.roster.apply(Change::Separate(victim, seat(4, at))));
    let (mut answered, mut failed) = (Vec::new(), Vec::new());
    while answered.len() < ATTEMPTS {
        pool.now_ms += 10;
        pool.sync_all();
        let (now_ms, gateway) = (pool.now_ms, &mut pool.gateways[0]);
        let attempt @ Departure { route, .. } =
            gateway.start(now_ms, &mut { REAL }, &failed).unwrap();
        if route[2] == victim && route[3] >= seat(4, pipelines / 2) {
            gateway.handle_falling_out(now_ms, route, stage(3));
            gateway.abandon(&attempt);
            failed.extend(route);
        } else {
            let is_exact = attempt.exact.contains(stage(3)) && attempt.exact.contains(stage(4));
            assert!(route[2] != victim || is_exact, "a separated pair meets in a coarse class");
            gateway.come_back(now_ms, &attempt);
            pool.clear_audits(0);
            answered.push(route);
            failed.clear();
        }
    }
    shares(&answered).get(&victim).unwrap_or(&0.0) * f64::from(pipelines)
}

#[test]
fn one_that_is_separated_from_half_a_stage_is_not_starved_by_the_other_half() {
    let shares = [2, 4, 8].map(share_between_a_separation_and_refusers);
    assert!(shares.iter().all(|share| *share >= 0.5), "it is starved: {shares:?}");
}

#[test]
fn one_volunteer_at_each_stage_cannot_inflate_the_caches_that_users_share() {
    let gateway = &mut Pool::new(3, 1, 18).gateways[0];
    (0..24).for_each(|id| gateway.handle_sessions_max(VolunteerId(id), Some(16)));
    let honest = gateway.volunteers().sessions_max();
    (1..=8).for_each(|stage| gateway.handle_sessions_max(seat(stage, 0), Some(1_024)));
    assert!(gateway.volunteers().sessions_max() <= 2 * honest, "users' shares grow");
}
