//! The floor in virtual time. A late share of 4% would break promise 5.

use hearthmesh_dispatch::floor::{Costs, Multiples, Prompts, Steering, Terms};

/// Of a 135M on eight cores.
const COSTS: Costs =
    Costs { row: 4e-4, lone_row: 4e-3, attention: 1e-7, trips: 5e-4, head: 0.0, stages: 8 };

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
    let multiples = after(&mut steering, |it, _| it.handle_late(0, 100.0));
    assert_eq!([multiples.of(0), multiples.of(1)], [16.0, 3.0]);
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
