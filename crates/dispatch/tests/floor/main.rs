//! The floor in virtual time. A late share of 4% would break promise 5.

mod world;

use hearthmesh_dispatch::floor::{Multiples, Prompts, Steering, Terms};

use self::world::{Asked, COSTS, World, traffic};

const GOAL: f64 = 0.005;

#[test]
fn from_a_cold_start_on_a_slow_auditor_few_canaries_are_late_and_without_steering_most_are() {
    for (rate, slowness) in [(1.0, 5.0), (3.0, 3.0)] {
        let late_share = |is_steered| {
            let asked = traffic(rate, 0.0..1_200.0, 1);
            World::run(asked, (0.3, 1_300.0, 1), |_| slowness, is_steered).late_share(|_| true)
        };
        let (steered, fixed) = (late_share(true), late_share(false));
        // So few canaries end within five minutes that this misses the goal.
        assert!(steered <= 0.03 && fixed > 0.5, "{steered} and {fixed} at {rate} a second");
    }
}

#[test]
fn an_auditor_that_keeps_slowing_at_once_makes_few_canaries_late_in_a_pool_that_has_few() {
    let slowness = |now_s: f64| if now_s % 900.0 > 600.0 { 5.0 } else { 1.0 };
    let world = World::run(traffic(2.0, 0.0..18_000.0, 2), (0.02, 18_000.0, 1), slowness, true);
    assert!(world.late_share(|_| true) <= 2.0 * GOAL, "{}", world.late_share(|_| true));
}

#[test]
fn the_floor_is_back_within_five_minutes_of_an_overload_and_auditors_are_too_few_only_in_it() {
    let slowness = |now_s| if (100.0..160.0).contains(&now_s) { 60.0 } else { 1.0 };
    let world = World::run(traffic(50.0, 0.0..600.0, 3), (0.02, 600.0, 1), slowness, true);
    let at_cap = Vec::from_iter(world.ticks.iter().filter(|it| it.2).map(|it| it.0));
    assert!(
        at_cap[0] > 100.0 && at_cap[0] < 120.0 && at_cap[at_cap.len() - 1] < 170.0,
        "{at_cap:?}"
    );
    assert_eq!(world.highest(150.0..160.0), 128.0);
    let quiet = World::run(traffic(50.0, 0.0..600.0, 3), (0.02, 600.0, 1), |_| 1.0, true);
    let usual = quiet.highest(0.0..600.0);
    assert!(world.ticks.iter().any(|it| (160.0..460.0).contains(&it.0) && it.1 <= usual));
    assert!(world.highest(460.0..600.0) <= 1.5 * usual);
}

#[test]
#[should_panic(expected = "each has too few to learn from")]
fn known_issue_k80_eight_gateways_that_share_an_auditor_and_its_bursts_miss_the_goal() {
    let bursts = (0..100).flat_map(|it| {
        let began_s = 10.0 * it as f64;
        traffic(200.0, began_s..began_s + 0.5, it)
    });
    let asked = bursts.chain(traffic(40.0, 0.0..1_000.0, 100)).collect();
    let late_share = World::run(asked, (0.02, 1_100.0, 8), |_| 1.0, true).late_share(|_| true);
    assert!(late_share < 0.04, "{late_share} would break promise 5");
    assert!(late_share <= 2.0 * GOAL, "each has too few to learn from");
}

/// Beside 50 requests a second of others, one user sends so many prompts at once in every 20 s.
fn flooded(count: usize, is_chosen: bool) -> World {
    let flood = Asked { at_s: 0.0, user: 0, rows: 300, tokens: 100, is_chosen };
    let floods = (0..50 * count).map(|it| Asked { at_s: (20 * (it / count)) as f64, ..flood });
    let asked = floods.chain(traffic(50.0, 0.0..1_000.0, 4)).collect();
    World::run(asked, (0.02, 1_100.0, 1), |_| 1.0, true)
}

#[test]
fn a_user_who_floods_waits_for_its_own_canaries_and_slows_the_others_by_half_at_most() {
    let (quiet, world) = (flooded(0, false), flooded(1_000, false));
    let (own, others) = (world.late_share(|it| it.user == 0), world.late_share(|it| it.user > 0));
    let [before, highest] = [quiet, world].map(|it| it.highest(0.0..1_000.0));
    assert!(
        own <= 2.0 * GOAL && others <= 2.0 * GOAL && highest <= 1.5 * before,
        "{own} {others} {before} {highest}"
    );
}

#[test]
fn one_who_keeps_only_displaced_answers_does_no_more_to_them() {
    let (quiet, world) = (flooded(0, true), flooded(64, true));
    let others = world.late_share(|it| it.user > 0);
    let [before, highest] = [quiet, world].map(|it| it.highest(0.0..1_000.0));
    assert!(others <= 2.0 * GOAL && highest <= 1.5 * before, "{others} {before} {highest}");
}

/// After a minute, in each tick of which this `happens`.
fn after(steering: &mut Steering, happens: impl Fn(&mut Steering, u64)) -> Multiples {
    let tick = |count| (happens(steering, count), steering.tick()).1;
    (0..120).map(tick).reduce(|_, last| last).unwrap()
}

#[test]
fn canaries_that_volunteers_did_not_see_wait_raise_nothing() {
    let multiples = after(&mut Steering::default(), |it, user| it.handle_end(user, 100.0));
    assert_eq!([multiples.common(), multiples.of(119)], [2.0; 2]);
}

#[test]
fn one_users_late_canaries_raise_its_own_floor_and_the_others_by_one_step_at_most() {
    let mut steering = Steering::default();
    (1..50).for_each(|user| steering.handle_end(user, 100.0));
    let multiples = after(&mut steering, |it, _| it.handle_late(0, 500.0));
    assert_eq!([multiples.of(0), multiples.of(1)], [128.0, 3.0]);
    assert!(!steering.is_at_cap());
}

#[test]
fn one_stall_raises_the_floor_by_one_step_however_long_it_was() {
    let stalls = |it: &mut Steering, count| {
        (0..50).filter(|_| count == 9).for_each(|user| it.handle_late(user, 100.0));
    };
    assert_eq!(after(&mut Steering::default(), stalls).of(1), 3.0);
}

#[test]
#[should_panic(expected = "floods add up")]
fn known_issue_k59_several_users_late_canaries_slow_a_crowd_by_over_half() {
    let multiples = after(&mut Steering::default(), |it, count| it.handle_late(count % 4, 100.0));
    assert!(multiples.of(9) <= 3.0, "floods add up");
}

#[test]
#[should_panic(expected = "its first token waits")]
fn known_issue_3383_a_short_prompt_waits_over_30_s_behind_its_users_long_one() {
    let (terms, mut prompts) = (Terms { costs: COSTS, ..Terms::default() }, Prompts::new(0.02));
    prompts.enter(0.0, &terms, 1, 0..32_000);
    let first_s = prompts.forecast(0.0, &terms, 1, 0..20).token_s(&terms, 0);
    assert!(first_s < 30.0, "its first token waits {first_s} s");
}

#[test]
fn a_session_waits_behind_its_own_users_open_prompts_only() {
    let (terms, work) = (Terms { costs: COSTS, ..Terms::default() }, COSTS.prompt(0..600).work);
    for (share, least, most) in [(0.02, 1.0, 2.0), (1.0, 15.0, 15.0)] {
        let mut prompts = Prompts::new(share);
        let first_s = |prompts: &Prompts, user| {
            prompts.forecast(0.0, &terms, user, 0..600).token_s(&terms, 0)
        };
        let alone_s = first_s(&prompts, 1);
        let numbers = Vec::from_iter((0..15).map(|_| prompts.enter(0.0, &terms, 1, 0..600).1));
        let ahead = (first_s(&prompts, 1) - alone_s) / (2.0 * work);
        assert!((least - 1e-9..most + 1e-9).contains(&ahead), "{ahead} prompts at {share}");
        assert_eq!(first_s(&prompts, 2), alone_s);
        numbers.into_iter().for_each(|number| prompts.leave(1, number));
        assert_eq!((first_s(&prompts, 1), prompts.activity()), (alone_s, (15, true)));
    }
}

#[test]
fn a_crowds_prompts_can_use_up_the_auditors_time_and_one_users_cannot() {
    let (terms, mut prompts) = (Terms { costs: COSTS, ..Terms::default() }, Prompts::new(0.02));
    (0..2_048).for_each(|_| _ = prompts.enter(0.0, &terms, 0, 0..4_000));
    let mut crowd = Vec::new();
    while prompts.has_time() {
        let user = 1 + crowd.len() as u64;
        crowd.push((user, prompts.enter(0.0, &terms, user, 0..4_000).1));
    }
    assert!((20..40).contains(&crowd.len()), "{}", crowd.len());
    prompts.handle_first_token(crowd[0].0, crowd[0].1);
    assert!(prompts.has_time());
}

#[test]
fn stalls_cost_a_long_prompt_little_more_than_sixteen_times_its_arithmetic() {
    let time = COSTS.prompt(0..4_000);
    assert!(time.at(128.0) < 17.0 * time.work);
    assert!([2.0, 16.0, 100.0].iter().all(|it| (time.multiple_in(time.at(*it)) - it).abs() < 1e-6));
}
