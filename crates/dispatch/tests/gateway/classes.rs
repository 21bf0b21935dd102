//! In a converted pool a route is all in `exact`, or all coarse.

use std::collections::BTreeMap;

use hearthmesh_dispatch::{Departure, Payload};
use hearthmesh_model::Class;
use hearthmesh_protocol::{FewUsers, StageSet, UserTag, VolunteerId};

use crate::pool::{ComeBack, Pool, REAL, seat};

fn converted(pipelines: u32, is_coarse: impl Fn(VolunteerId) -> bool) -> Pool {
    let mut pool = Pool::new(pipelines, 1, 1);
    pool.gateways[0].keep_classes_apart();
    for id in (0..8 * pipelines).map(VolunteerId).filter(|id| !is_coarse(*id)) {
        pool.amend(id, |it| it.class = Class::Exact);
    }
    pool.sync_all();
    pool
}

fn serve(pool: &mut Pool, failed: &[VolunteerId]) -> Departure {
    let attempt = pool.gateways[0].start(pool.now_ms, &mut { REAL }, failed).unwrap();
    pool.gateways[0].come_back(pool.now_ms, &attempt);
    pool.clear_audits(0);
    pool.sync_all();
    attempt
}

#[test]
fn with_one_coarse_volunteer_in_twenty_every_route_is_exact_and_everybody_has_its_share() {
    let (mut pool, mut hops) = (converted(20, |id| id.0 % 21 == 0), BTreeMap::new());
    for _ in 0..4_000 {
        let attempt = serve(&mut pool, &[]);
        assert_eq!(attempt.exact, StageSet::first(8));
        attempt.route.iter().for_each(|id| *hops.entry(*id).or_insert(0) += 1);
    }
    assert_eq!(hops.len(), 160);
    assert!(hops.values().all(|count| (150..250).contains(count)), "{hops:?}");
}

#[test]
fn one_that_is_held_in_exact_for_one_user_serves_the_others_in_its_own_class() {
    let mut pool = Pool::new(1, 1, 1);
    let exact_for = FewUsers::default().with(UserTag::of(7)).unwrap();
    pool.amend(seat(3, 0), |it| it.orders.exact_for = exact_for);
    pool.sync_all();
    let exact = [7, 8].map(|user| {
        let mut payload = Payload { user: Some(user), ..REAL };
        pool.gateways[0].start(pool.now_ms, &mut payload, &[]).unwrap().exact
    });
    assert_eq!(exact, [StageSet::at(2..3), StageSet::NONE]);
}

#[test]
fn a_route_is_coarse_only_if_nobody_on_it_declares_exact_or_is_held_there() {
    let (declared, held, withholder) = (seat(8, 0), seat(3, 1), seat(1, 2));
    let mut pool = converted(6, |id| id != declared);
    pool.amend(held, |it| it.orders.exact = true);
    pool.amend(withholder, |it| it.orders.withheld = true);
    pool.sync_all();
    let mut coarse = 0;
    for _ in 0..300 {
        let first = serve(&mut pool, &[]);
        for attempt in [first, serve(&mut pool, &first.route)] {
            let is_exact = attempt.route.iter().any(|id| [declared, held, withholder].contains(id));
            assert_eq!(attempt.exact, StageSet::first(if is_exact { 8 } else { 0 }));
            coarse += u32::from(!is_exact);
        }
    }
    assert!((200..450).contains(&coarse), "{coarse}");
}

#[test]
fn a_route_through_a_line_that_is_too_slow_to_show_tensors_is_in_exact() {
    let mut pool = converted(1, |_| true);
    for (is_slow, stages) in [(false, 0), (true, 8), (false, 0)] {
        pool.gateways[0].handle_need_of_exact(seat(3, 0), is_slow);
        assert_eq!(serve(&mut pool, &[]).exact, StageSet::first(stages));
    }
}
