//! Whole loads, with processors, uplinks, caches and auditors as the limit.
//!
//! Capacity is calculated here, and no way to deal requests out reaches it. `hearthmesh-lab overload` measures the goals.

use std::ops::Range;

use super::world::{Asked, Setup, World};

const PROCESSORS: Setup = Setup {
    gateways: 3,
    pipelines: 6,
    line_ms: [30, 70],
    rows_per_s: 900.0,
    is_uplink: false,
    caches: 1 << 20,
    audited_per_s: 1e6,
    sizes: (32.0, 100.0),
};
/// At a 70B's width.
const UPLINKS: Setup = Setup {
    line_ms: [15, 45],
    rows_per_s: 200.0,
    is_uplink: true,
    sizes: (200.0, 60.0),
    ..PROCESSORS
};
const CACHES: Setup = Setup { caches: 300, sizes: (32.0, 50.0), ..PROCESSORS };
const AUDITORS: Setup = Setup { audited_per_s: 10.0, sizes: (32.0, 30.0), ..PROCESSORS };
const SHORT_ANSWERS: Setup =
    Setup { sizes: (16.0, 12.0), pipelines: 2, line_ms: [50, 50], ..PROCESSORS };
const LIMITS: [Setup; 5] = [PROCESSORS, UPLINKS, CACHES, AUDITORS, SHORT_ANSWERS];
const NOBODY: (f64, &[usize]) = (0.0, &[]);
const SEEDS: Range<u64> = 0..3;

fn median(values: impl Iterator<Item = u64>) -> u64 {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values[values.len() / 2]
}

/// The median first token and gap of those that were served.
fn times_ms(asked: &[Asked]) -> (u64, u64) {
    let served = || asked.iter().filter_map(|it| Some((it, it.first_token_ms?)));
    let gaps = served().filter(|(it, _)| it.tokens > 1);
    let gaps = gaps.map(|(it, first_ms)| (it.last_token_ms - first_ms) / (it.tokens as u64 - 1));
    (median(served().map(|(it, first_ms)| first_ms - it.came_ms)), median(gaps))
}

fn refused_share<'a>(asked: impl IntoIterator<Item = &'a Asked>) -> f64 {
    let refused = Vec::from_iter(asked.into_iter().map(|it| it.refused_ms.is_some()));
    refused.iter().filter(|it| **it).count() as f64 / refused.len() as f64
}

fn idle_times_ms(setup: Setup, seed: u64) -> (u64, u64) {
    let mut world = World::new(setup, seed);
    world.run(200, 0.05, NOBODY);
    world.drain();
    times_ms(&world.asked)
}

/// The share of its capacity that the pool has used in these `seconds`.
fn used_share(world: &World, seconds: Range<usize>) -> f64 {
    let Setup { sizes, .. } = world.setup;
    let rows_per_s =
        world.rows[seconds.clone()].iter().sum::<usize>() as f64 / seconds.len() as f64;
    rows_per_s / (1.13 * sizes.0 + 1.03 * sizes.1) / world.setup.capacity()
}

fn each_case(limits: &[Setup], check: impl Fn(Setup, u64) -> Vec<(bool, String)>) {
    let mut misses = Vec::new();
    for (at, setup) in limits.iter().enumerate() {
        for seed in SEEDS {
            let found = check(*setup, seed);
            println!("limit {at}, seed {seed}: {found:?}");
            misses.extend(found.into_iter().filter(|it| !it.0).map(|it| (at, seed, it.1)));
        }
    }
    assert!(misses.is_empty(), "it misses {misses:?}");
}

fn overload(load: f64) {
    each_case(&LIMITS, |setup, seed| {
        let (idle, mut world) = (idle_times_ms(setup, seed), World::new(setup, seed));
        world.run(30, 0.5, NOBODY);
        let before = world.asked.len();
        world.run(120, load, NOBODY);
        let count = world.asked.len() - before;
        world.run(60, 0.5, NOBODY);
        world.drain();
        let (during, after) = world.asked[before..].split_at(count);
        let waits =
            Vec::from_iter(during.iter().filter_map(|it| Some(it.refused_ms? - it.came_ms)));
        let quick = waits.iter().filter(|it| **it <= 2_000).count() as f64 / waits.len() as f64;
        let (times, used) = (times_ms(during), used_share(&world, 35..150));
        let (later_ms, gap) = (times.0 as i64 - idle.0 as i64, times.1 as f64 / idle.1 as f64);
        let [heavy, light] = [1..5, 100..9_999]
            .map(|users| refused_share(during.iter().filter(|it| users.contains(&it.user))));
        let silence_ms = |it: &Asked| {
            let first_ms = it.first_token_ms.or(it.refused_ms).unwrap() - it.came_ms;
            first_ms.max(it.ended_ms.map_or(0, |at_ms| at_ms - it.last_token_ms))
        };
        let silence_ms = during.iter().map(silence_ms).max().unwrap();
        let still =
            after.iter().filter(|it| it.refused_ms.is_some()).map(|it| it.came_ms - 150_000).max();
        vec![
            (used >= 0.88, format!("used {used:.2}")),
            (quick >= 0.95, format!("quick {quick:.3}")),
            (
                later_ms <= if setup.is_uplink { 3_500 } else { 2_000 },
                format!("first token {later_ms:+}"),
            ),
            (gap <= 1.25, format!("gap {gap:.2}")),
            (heavy > light + 0.1, format!("refused {heavy:.2} and {light:.2}")),
            (silence_ms < 30_000, format!("silence {silence_ms}")),
            (still <= Some(5_000), format!("refused afterwards {still:?}")),
        ]
    });
}

#[test]
fn at_twice_its_capacity_a_pool_stays_busy_and_on_time_and_refuses_the_heaviest_at_once() {
    overload(2.0);
}

#[test]
fn so_it_does_at_five_times() {
    overload(5.0);
}

#[test]
fn at_four_fifths_nobody_is_refused_from_a_cold_start_or_in_bursts() {
    each_case(&LIMITS, |setup, seed| {
        let mut world = World::new(setup, seed);
        for _ in 0..4 {
            // What the spare fifth clears in 10 s.
            (0..(2.0 * setup.capacity()) as usize).for_each(|_| world.send_any());
            world.run(45, 0.8, NOBODY);
        }
        world.drain();
        let (refused, first_ms) = (refused_share(&world.asked), times_ms(&world.asked).0);
        vec![(refused <= 0.001, format!("refused {refused:.4}, first token {first_ms}"))]
    });
}

#[test]
fn nor_is_a_burst_that_takes_a_cold_pool_ten_seconds() {
    each_case(&LIMITS, |setup, seed| {
        let mut world = World::new(setup, seed);
        (0..(10.0 * setup.capacity()) as usize).for_each(|_| world.send_any());
        world.drain();
        let refused = refused_share(&world.asked);
        vec![(refused <= 0.001, format!("refused {refused:.4}"))]
    });
}

#[test]
fn one_users_batch_of_300_ends_with_no_error_and_costs_the_others_nothing() {
    each_case(&LIMITS, |setup, seed| {
        let mut world = World::new(setup, seed);
        world.run(30, 0.3, NOBODY);
        (0..300).for_each(|_| world.send(0, 0));
        world.run(120, 0.3, NOBODY);
        world.drain();
        let (refused, batch) =
            (refused_share(&world.asked), world.asked.iter().filter(|it| it.user == 0));
        let took_s = batch.filter_map(|it| it.ended_ms).max().unwrap() / 1_000 - 30;
        vec![(refused == 0.0, format!("refused {refused:.4}, took {took_s} s"))]
    });
}

/// Beside a greedy user who asks `at` these gateways, the others lose at `most` this share of their requests.
fn beside_a_greedy_user(limits: &[Setup], at: &[usize], most: f64) {
    each_case(limits, |setup, seed| {
        let mut world = World::new(setup, seed);
        world.run(120, 0.5, (5.0, at));
        world.drain();
        let refused = refused_share(world.asked.iter().filter(|it| it.user > 0));
        vec![(refused <= most, format!("refused {refused:.4}"))]
    });
}

#[test]
fn a_greedy_user_at_all_gateways_costs_the_others_nothing() {
    beside_a_greedy_user(&LIMITS, &[0, 1, 2], 0.001);
}

#[test]
fn one_at_a_single_gateway_costs_them_under_a_tenth_where_volunteers_are_the_limit() {
    beside_a_greedy_user(&[PROCESSORS, UPLINKS, SHORT_ANSWERS], &[0], 0.1);
}

/// The other gateways see only a full pool, and no heavy user whom they could hold back.
#[test]
#[should_panic(expected = "it misses")]
fn known_issue_3200_the_first_wave_of_one_at_a_single_gateway_has_other_users_refused() {
    beside_a_greedy_user(&[UPLINKS, AUDITORS], &[0], 0.001);
}

#[test]
fn a_gateway_that_comes_late_to_a_full_pool_gets_its_part_and_the_queue_does_not_creep() {
    each_case(&[SHORT_ANSWERS, Setup { pipelines: 1, ..PROCESSORS }], |setup, seed| {
        let setup = Setup { gateways: 2, ..setup };
        let (idle, mut world) = (idle_times_ms(setup, seed), World::new(setup, seed));
        world.run(100, 0.01, (3.0, &[0]));
        world.run(800, 3.0, NOBODY);
        world.drain();
        let last = &world.asked[world.asked.partition_point(|it| it.came_ms < 700_000)..];
        let served = |gateway| {
            last.iter().filter(|it| it.gateway == gateway && it.ended_ms.is_some()).count()
        };
        let part = served(1) as f64 / (served(0) + served(1)) as f64;
        // The late one has never seen the pool idle.
        let gap = times_ms(last).1 as f64 / idle.1 as f64;
        vec![
            ((0.3..0.7).contains(&part), format!("part {part:.2}")),
            (gap <= 1.4, format!("gap {gap:.2}")),
        ]
    });
}

#[test]
fn lines_that_become_longer_and_then_vary_cost_hardly_a_request() {
    each_case(&[PROCESSORS, UPLINKS, SHORT_ANSWERS], |setup, seed| {
        let mut world = World::new(setup, seed);
        world.run(60, 0.5, NOBODY);
        for longer_ms in [40, 60].repeat(30) {
            world.longer_ms = longer_ms;
            world.run(3, 0.5, NOBODY);
        }
        world.drain();
        let refused = refused_share(&world.asked);
        // Each change takes two periods to show.
        vec![(refused <= 0.01, format!("refused {refused:.4}"))]
    });
}

#[test]
fn a_pool_that_becomes_slower_for_no_reason_that_shows_is_soon_believed() {
    for slower_ms in [150, 800] {
        each_case(&[PROCESSORS], |setup, seed| {
            let mut world = World::new(setup, seed);
            world.run(90, 0.6, NOBODY);
            world.slower_ms = slower_ms;
            world.run(90, 0.6, NOBODY);
            let count = world.asked.len();
            world.run(300, 0.6, NOBODY);
            let refused = [&world.asked[..count], &world.asked[count..]].map(refused_share);
            vec![(refused[1] <= 0.001, format!("refused {refused:.4?}"))]
        });
    }
}

#[test]
fn lines_that_go_from_20_ms_to_2_s_have_nobody_refused() {
    let near = Setup { line_ms: [2, 3], rows_per_s: 2_000.0, ..PROCESSORS };
    each_case(&[near], |setup, seed| {
        let mut world = World::new(setup, seed);
        world.run(60, 0.2, NOBODY);
        world.longer_ms = 250;
        world.run(300, 0.2, NOBODY);
        let refused = refused_share(&world.asked);
        vec![(refused == 0.0, format!("refused {refused:.4}"))]
    });
}

#[test]
fn trips_that_batches_or_a_busy_machine_lengthen_by_up_to_two_fifths_have_nobody_refused() {
    for most_ms in [60, 100, 160] {
        each_case(&[Setup { gateways: 1, pipelines: 3, ..PROCESSORS }], |setup, seed| {
            let mut world = World::new(setup, seed);
            world.batching_ms = (1.0, most_ms);
            world.run(180, 0.7, NOBODY);
            let refused = refused_share(&world.asked);
            vec![(refused == 0.0, format!("refused {refused:.4} at {most_ms} ms"))]
        });
    }
}

#[test]
fn nor_do_they_after_a_fault_that_has_held_tokens_up() {
    each_case(&[Setup { gateways: 1, pipelines: 3, ..PROCESSORS }], |setup, seed| {
        let mut world = World::new(setup, seed);
        world.batching_ms = (1.0, 120);
        world.run(180, 0.7, NOBODY);
        world.slower_ms = 1_000;
        world.run(5, 0.7, NOBODY);
        world.slower_ms = 0;
        world.run(10, 0.7, NOBODY);
        let count = world.asked.len();
        world.run(120, 0.7, NOBODY);
        let refused = refused_share(&world.asked[count..]);
        vec![(refused == 0.0, format!("refused {refused:.4}"))]
    });
}

#[test]
fn each_of_forty_users_is_served_after_a_loss_though_the_first_wave_outlasts_the_overload() {
    let near = Setup { gateways: 1, pipelines: 5, line_ms: [2, 8], ..PROCESSORS };
    let limits = [(500.0, 80.0), (500.0, 160.0), (1_000.0, 160.0)]
        .map(|(rows_per_s, tokens)| Setup { rows_per_s, sizes: (13.0, tokens), ..near });
    each_case(&limits, |setup, seed| {
        let mut world = World::new(setup, seed);
        for second in 0..45 {
            if second == 25 {
                world.setup.rows_per_s *= 0.8;
            }
            // The first asks 40 times as often as the last, who asks once a second.
            (0..40).for_each(|user| (0..40 / (user + 1)).for_each(|_| world.send(user, 0)));
            world.run(1, 0.0, NOBODY);
        }
        world.drain();
        let served = world.asked.iter().filter(|it| it.came_ms >= 25_000 && it.ended_ms.is_some());
        let unserved =
            Vec::from_iter((0..40).filter(|user| served.clone().all(|it| it.user != *user)));
        vec![(unserved.is_empty(), format!("unserved {unserved:?}"))]
    });
}
