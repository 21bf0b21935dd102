//! Who is asked for `exact`, and what becomes of their hops and their share of the work.

use hearthmesh_dispatch::{Payload, Release};
use hearthmesh_model::Class;
use hearthmesh_protocol::{Report, StageSet, Standing};

use crate::pool::{ComeBack, Pool, REAL, clean, seat, stage};

#[test]
fn exact_is_asked_of_those_who_declare_it_or_are_in_quarantine_or_of_all_if_the_user_wishes() {
    let mut pool = Pool::new(1, 1, 1);
    pool.amend(seat(2, 0), |it| it.class = Class::Exact);
    pool.amend(seat(4, 0), |it| it.orders.quarantined = true);
    pool.amend(seat(6, 0), |it| (it.orders.exact, it.orders.quarantined) = (true, true));
    pool.sync_all();
    let mut asked = |mut payload| pool.gateways[0].start(0, &mut payload, &[]).unwrap().exact;
    assert_eq!(asked(REAL), [stage(2), stage(6)].into_iter().collect());
    assert_eq!(asked(Payload { exact: true, ..REAL }), StageSet::first(8));
}

#[test]
fn every_hop_in_quarantine_is_checked_and_the_judge_hears_its_class_and_its_user() {
    let mut pool = Pool::new(1, 1, 1);
    pool.amend(seat(6, 0), |it| (it.orders.exact, it.orders.quarantined) = (true, true));
    for user in 0..300 {
        pool.sync_all();
        let gateway = &mut pool.gateways[0];
        let attempt = gateway.start(0, &mut Payload { user: Some(user), ..REAL }, &[]).unwrap();
        gateway.come_back(0, &attempt);
        let order = gateway.poll_audit().unwrap();
        gateway.handle_findings(0, &order, Some(clean(&order)));
        let Some(Report::Audit(audit)) = gateway.poll_batch(u64::MAX, 0).unwrap().reports.pop()
        else {
            panic!("the audit is reported");
        };
        assert!(audit.findings.cleared().contains(stage(6)));
        assert_eq!((audit.exact, audit.user), (StageSet::only(stage(6)), Some(user)));
    }
}

/// Of 20,000 requests in 20 pipelines, one in so many unstreamed: the streams and the others that go
/// through a volunteer in quarantine whose speed there is `speed`, and all that its neighbour gets.
fn work_in_quarantine(speed: f32, unstreamed_every: usize) -> [usize; 3] {
    let (mut pool, mut work) = (Pool::new(20, 1, 1), [0; 3]);
    pool.amend(seat(3, 0), |it| (it.orders.exact, it.orders.quarantined) = (true, true));
    pool.sync_all();
    pool.gateways[0].handle_exact_speed(seat(3, 0), speed);
    for number in 1..=20_000 {
        let streams = number % unstreamed_every != 0;
        let route = pool.smooth_attempt(Payload { streams, ..REAL }).0.route;
        work[usize::from(!streams)] += usize::from(route.contains(&seat(3, 0)));
        work[2] += usize::from(route.contains(&seat(4, 0)));
    }
    work
}

#[test]
fn one_that_is_slow_in_quarantine_gets_its_share_scaled_by_its_speed_and_few_streams() {
    for speed in [0.02, 0.1, 0.5, 1.0] {
        let [streams, _, neighbours] = work_in_quarantine(speed, usize::MAX);
        let part = streams as f32 / (1_000.0 * speed);
        assert!((0.8..1.2).contains(&part) && neighbours > 900, "{speed}: {part}, {neighbours}");
    }
    let [streams, others, _] = work_in_quarantine(0.1, 4);
    assert!(others > 200 && streams < 40, "{streams} streams, and {others} others");
    assert!(work_in_quarantine(0.0, usize::MAX)[0] > 5, "no claim gets it out of all work");
}

#[test]
fn unseen_tokens_wait_for_a_quarantine_that_began_after_their_attempt_had_ended() {
    let undrawn = |pool: &mut Pool| {
        let found = std::iter::repeat_with(|| pool.smooth_attempt(REAL)).find(|it| it.1.is_empty());
        found.unwrap().0.serial
    };
    for (looks_back, passes) in [(true, true), (true, false), (false, false)] {
        let mut pool = Pool::new(1, 1, 1);
        let serial = undrawn(&mut pool);
        assert_eq!(pool.gateways[0].release_of(serial), Release::Now);
        pool.amend(seat(3, 0), |it| {
            (it.orders.quarantined, it.orders.look_backs) = (true, looks_back.into())
        });
        pool.sync_all();
        let gateway = &mut pool.gateways[0];
        if looks_back {
            assert_eq!(gateway.release_of(serial), Release::AfterAudit);
            let order = std::iter::from_fn(|| gateway.poll_audit()).find(|it| it.serial == serial);
            let mut findings = clean(&order.unwrap());
            findings.hops.retain(|_| passes);
            gateway.handle_findings(0, &order.unwrap(), Some(findings));
        }
        assert_eq!(gateway.release_of(serial), if passes { Release::Now } else { Release::Never });
        pool.amend(seat(5, 0), |it| it.standing = Standing::Flagged);
        pool.sync_all();
        assert_eq!(pool.gateways[0].release_of(serial), Release::Never);
    }
}

#[test]
fn a_verdict_that_was_read_ends_its_volunteers_work_though_no_roster_ever_shows_it() {
    let (mut pool, cheater) = (Pool::new(2, 1, 1), seat(3, 0));
    pool.amend(cheater, |it| it.key.0 = [1; 32]);
    pool.sync_all();
    let mut starts = std::iter::repeat_with(|| pool.gateways[0].start(0, &mut { REAL }, &[]));
    let out = starts.find_map(|it| it.ok().filter(|it| it.route.contains(&cheater))).unwrap();
    pool.gateways[0].handle_flag(pool.roster.members[&cheater].key);
    assert_eq!(pool.gateways[0].come_back(0, &out), Release::Never);
    // A roster from before the verdict was on its way, and then the lease runs out.
    pool.amend(cheater, |it| it.orders.hits = 2);
    pool.sync_all();
    for now_ms in (0..100).map(|count| count * 50) {
        pool.now_ms = now_ms;
        assert!(!pool.attempt(0, REAL).unwrap().route.contains(&cheater));
    }
}

#[test]
fn one_that_waits_in_exact_for_a_place_holds_no_answer_back() {
    let mut pool = Pool::new(1, 1, 1);
    pool.amend(seat(6, 0), |it| it.orders.exact = true);
    pool.sync_all();
    let attempt = pool.gateways[0].start(0, &mut { REAL }, &[]).unwrap();
    assert_eq!(attempt.exact, StageSet::only(stage(6)));
    assert_eq!(pool.gateways[0].come_back(0, &attempt), Release::Now);
}
