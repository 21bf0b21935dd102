//! The floor in virtual time. A late share of 4% would break promise 5.

mod world;

use hearthmesh_dispatch::floor::{Costs, Multiples, Prompts, Steering, Terms};

use self::world::{Asked, COSTS, World, traffic};

/// Of canaries, so many may be late.
const GOAL: f64 = 12.0 / 5_000.0;
/// Where a known issue shows that they are more, they stay within this.
const MEANWHILE: f64 = 0.01;
/// The users of [`traffic`] have lower numbers than those who flood.
const FLOODER: u64 = 1_000;

#[test]
#[should_panic(expected = "K sinks until some are")]
fn known_issue_3560_in_a_steady_crowd_too_many_canaries_are_late() {
    let world = World::run(traffic(50.0, 0.0..5e3, 1), (0.02, 5e3, 1), |_| 1.0, true);
    let late_share = world.late_share(|_| true);
    assert!(late_share <= MEANWHILE, "{late_share}");
    assert!(late_share <= GOAL, "K sinks until some are");
}

#[test]
fn no_canary_is_late_when_a_users_many_long_prompts_are_displaced_at_once() {
    let late_share = |users| {
        let one = |it: u64| Asked {
            at_s: (it / 16 * 20) as f64,
            user: it % users,
            rows: 600,
            tokens: 0,
            is_chosen: false,
            has_hung_up: false,
        };
        // K stays at its least, as it is for the first burst.
        World::run((0..320).map(one).collect(), (1.0, 420.0, 1), |_| 1.0, false)
            .late_share(|_| true)
    };
    assert_eq!(late_share(1), 0.0);
    assert!(late_share(16) > 0.5, "they would be on time in any case");
}

/// With this `rate` of requests, on an auditor that has this `slowness` from the start.
fn late_from_a_cold_start((rate, slowness): (f64, f64), is_steered: bool) -> f64 {
    let asked = traffic(rate, 0.0..1_200.0, 1);
    World::run(asked, (0.3, 1_300.0, 1), |_| slowness, is_steered).late_share(|_| true)
}

#[test]
fn from_a_cold_start_on_a_slow_auditor_few_canaries_are_late_and_without_steering_most_are() {
    for case in [(1.0, 5.0), (3.0, 3.0)] {
        let [steered, fixed] = [true, false].map(|it| late_from_a_cold_start(case, it));
        assert!(steered <= 0.03 && fixed > 0.5, "{steered} and {fixed} for {case:?}");
    }
}

#[test]
#[should_panic(expected = "it has too few to learn from")]
fn known_issue_k80_from_a_cold_start_on_a_slow_auditor_a_gateway_misses_the_goal() {
    let late_shares = [(1.0, 5.0), (3.0, 3.0)].map(|it| late_from_a_cold_start(it, true));
    assert!(late_shares.iter().all(|it| *it <= GOAL), "it has too few to learn from");
}

fn late_at_an_auditor_that_keeps_slowing() -> f64 {
    let slowness = |now_s: f64| if now_s % 900.0 > 600.0 { 5.0 } else { 1.0 };
    let world = World::run(traffic(2.0, 0.0..18_000.0, 2), (0.02, 18_000.0, 1), slowness, true);
    world.late_share(|_| true)
}

#[test]
fn an_auditor_that_keeps_slowing_at_once_makes_few_canaries_late_in_a_pool_that_has_few() {
    let late_share = late_at_an_auditor_that_keeps_slowing();
    assert!(late_share <= MEANWHILE, "{late_share}");
}

#[test]
#[should_panic(expected = "it cannot foresee that")]
fn known_issue_k79_beside_an_auditor_that_keeps_slowing_a_gateway_misses_the_goal() {
    assert!(late_at_an_auditor_that_keeps_slowing() <= GOAL, "it cannot foresee that");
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
    assert!(late_share <= GOAL, "each has too few to learn from");
}

/// Beside 50 requests a second of others, one user sends so many prompts at once in every 20 s.
fn flooded(count: usize, is_chosen: bool) -> World {
    flooded_by(1, (count, is_chosen), false)
}

/// The same, if those prompts are dealt to so many `users`. The others may have hung up too.
fn flooded_by(users: u64, (count, is_chosen): (usize, bool), have_all_hung_up: bool) -> World {
    let flood = |it: usize| Asked {
        at_s: (20 * (it / count)) as f64,
        user: FLOODER + it as u64 % users,
        rows: 300,
        tokens: 100,
        is_chosen,
        has_hung_up: is_chosen,
    };
    let others = traffic(50.0, 0.0..1_000.0, 4).into_iter();
    let others = others.map(|it| Asked { has_hung_up: have_all_hung_up, ..it });
    let asked = (0..50 * count).map(flood).chain(others).collect();
    World::run(asked, (0.02, 1_100.0, 1), |_| 1.0, true)
}

#[test]
fn a_user_who_floods_waits_for_its_own_canaries_and_slows_the_others_by_half_at_most() {
    let (quiet, world) = (flooded(0, false), flooded(1_000, false));
    let own = world.late_share(|it| it.user == FLOODER);
    let others = world.late_share(|it| it.user < FLOODER);
    let [before, highest] = [quiet, world].map(|it| it.highest(0.0..1_000.0));
    assert!(
        own <= MEANWHILE && others <= MEANWHILE && highest <= 1.5 * before,
        "{own} {others} {before} {highest}"
    );
}

#[test]
fn one_who_keeps_only_displaced_answers_does_no_more_to_them() {
    let (quiet, world) = (flooded(0, true), flooded(64, true));
    let others = world.late_share(|it| it.user < FLOODER);
    let [before, highest] = [quiet, world].map(|it| it.highest(0.0..1_000.0));
    assert!(others <= MEANWHILE && highest <= 1.5 * before, "{others} {before} {highest}");
}

#[test]
#[should_panic(expected = "K sinks until some are")]
fn known_issue_3560_so_they_are_beside_one_user_who_floods_or_chooses() {
    let late_shares =
        [flooded(1_000, false), flooded(64, true)].map(|it| it.late_share(|it| it.user < FLOODER));
    assert!(late_shares.iter().all(|it| *it <= GOAL), "K sinks until some are");
}

#[test]
fn users_who_hang_up_until_they_are_displaced_make_few_canaries_of_those_who_do_not_late() {
    for (count, users) in [(40, 40), (64, 10), (200, 10)] {
        let others = flooded_by(users, (count, true), false).late_share(|it| it.user < FLOODER);
        assert!(others <= GOAL, "{others} beside {count} of {users} users");
    }
}

#[test]
#[should_panic(expected = "they are late")]
fn known_issue_532_they_make_canaries_late_whose_users_have_hung_up_too() {
    let others = flooded_by(40, (40, true), true).late_share(|it| it.user < FLOODER);
    assert!(others <= GOAL, "they are late");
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

/// Of an auditor that takes so many `seconds` for a prompt of 1,000 rows, and K is at least this `multiple`.
fn terms(seconds: f64, multiple: f64) -> Terms {
    let mut steering = Steering::default();
    (0..3).for_each(|_| steering.handle_made_up(0.0, multiple));
    Terms { costs: Costs { row: seconds / 1e3, ..Costs::default() }, multiples: steering.tick() }
}

#[test]
#[should_panic(expected = "it had no reply")]
fn known_issue_461_a_prompt_that_is_slow_even_alone_waits_over_30_s() {
    let (terms, prompts) = (terms(16.0, 1.0), Prompts::new(0.02));
    let first_s = prompts.forecast(0.0, &terms, 1, 0..1_000).token_s(&terms, 0);
    assert!(first_s < 30.0 || !prompts.has_time(), "it had no reply");
}

#[test]
#[should_panic(expected = "it had no reply")]
fn known_issue_461_outside_an_overload_a_prompt_on_a_busy_machine_waits_over_30_s() {
    let (terms, mut prompts) = (terms(4.0, 8.0), Prompts::new(0.02));
    let first_s = prompts.enter(0.0, &terms, 1, 0..1_000).0.token_s(&terms, 0);
    assert!(first_s < 30.0 || !prompts.has_time(), "it had no reply");
}

#[test]
fn a_users_many_choices_never_have_its_long_prompt_refused_and_hold_it_up_only_if_they_are_long() {
    for (rows, is_soon) in [(10, true), (1_000, false)] {
        let (terms, mut prompts) = (terms(2.0, 1.0), Prompts::new(0.2));
        (0..16).for_each(|_| _ = prompts.enter(0.0, &terms, 1, 0..rows));
        let first_s = prompts.enter(0.0, &terms, 1, 0..1_000).0.token_s(&terms, 0);
        assert!(prompts.has_time() && !prompts.is_overrun());
        assert_eq!(first_s < 25.0, is_soon, "{first_s} s");
    }
}

#[test]
fn a_burst_is_cut_off_only_far_past_what_auditors_have_time_for() {
    let (terms, mut prompts) = (terms(1.0, 1.0), Prompts::new(1.0));
    let states = Vec::from_iter((0..10).map(|user| {
        prompts.enter(0.0, &terms, user, 0..1_000);
        (prompts.has_time(), prompts.is_overrun())
    }));
    assert_eq!(states, [&[(true, false); 3][..], &[(false, false); 6], &[(false, true)]].concat());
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
