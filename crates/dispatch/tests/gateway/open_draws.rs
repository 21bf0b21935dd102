//! A cheater is asked to open a bad hop, and knocks somebody out. The draw must not vanish.

use hearthmesh_dispatch::{AuditOrder, Clock, Config, Dispatcher};
use hearthmesh_protocol::{Findings, Outcome, Report, StageSet, VolunteerId};

use crate::pool::{CANARY, Pool, REAL, clean, hit, seat, stage};

/// Two gateways, of which the first has begun an audit.
fn asked() -> (Pool, AuditOrder) {
    let mut pool = Pool::new(1, 2, 1);
    pool.attempt(0, CANARY).unwrap();
    let order = pool.gateways[0].poll_audit().unwrap();
    assert!(!pool.gateways[0].may_ask(0, &order), "the leader has yet to hear of it");
    pool.sync_all();
    assert!(pool.gateways[0].may_ask(0, &order));
    (pool, order)
}

/// The gateways from `first` on keep reporting for so many tenths of a second, and the last serves a request in each.
fn go_on(pool: &mut Pool, first: usize, tenths: usize) {
    for _ in 0..tenths {
        pool.now_ms += 100;
        (first..2).for_each(|gateway| pool.sync(gateway));
        _ = pool.attempt(1, REAL);
        while let Some(order) = pool.gateways[1].poll_audit() {
            pool.gateways[1].handle_findings(pool.now_ms, &order, Some(clean(&order)));
        }
    }
}

/// Saves what a gateway has to report, and gives those whose try that ends.
fn save(pool: &mut Pool, gateway: usize) -> Vec<VolunteerId> {
    let batch = pool.gateways[gateway].poll_batch(u64::MAX, 0).unwrap();
    pool.gateways[gateway].handle_saved(batch.id, pool.roster.version);
    let erased = |it| if let Report::Erased(id) = it { Some(id) } else { None };
    batch.reports.into_iter().filter_map(erased).collect()
}

fn everyone() -> Vec<VolunteerId> {
    (1..=8).map(|number| seat(number, 0)).collect()
}

/// The auditors have gone too, or only a first part was done, or the hit is at a gateway that is cut off.
#[test]
fn nothing_settles_behind_the_draw_of_a_gateway_that_has_gone_until_it_has_passed_or_is_reported() {
    for passed in [0, 3, 8] {
        let (mut pool, _) = asked();
        go_on(&mut pool, 1, 30);
        assert_eq!(pool.gateways[1].finished_below(), 0, "later hops have settled");
        let [request] = pool.gateways[1].unvouched()[..] else { panic!("nobody has the draw") };
        pool.gateways[1].handle_passed(&[(request, StageSet::first(passed))]);
        go_on(&mut pool, 1, if passed == 8 { 3 } else { 120 });
        assert_eq!(pool.gateways[1].finished_below() > 0, passed == 8);
        assert_eq!(save(&mut pool, 1), everyone()[passed..]);
        go_on(&mut pool, 1, 5);
        assert!(pool.gateways[1].finished_below() > 0 && pool.gateways[1].unvouched().is_empty());
    }
}

#[test]
fn a_busy_pool_gives_the_auditors_a_second_to_vouch_and_leaves_no_answer_unverified() {
    let (mut pool, _) = asked();
    let mut erased = Vec::new();
    while erased.is_empty() {
        go_on(&mut pool, 1, 1);
        while let Ok(attempt) = pool.attempt(1, REAL) {
            assert!(pool.gateways[1].is_audited(pool.now_ms, attempt.serial));
        }
        erased.extend(pool.gateways[1].has_urgent_report().then(|| save(&mut pool, 1)));
        assert!(pool.now_ms < 3_500);
    }
    go_on(&mut pool, 1, 5);
    assert!(pool.attempt(1, REAL).is_ok() && pool.gateways[1].poll_written_off().is_empty());
}

#[test]
fn a_gateway_that_starts_again_at_once_inherits_its_own_draws_when_it_has_an_auditor() {
    let (mut pool, _) = asked();
    let config = Config {
        gateway: 0,
        gateways: 2,
        stages: 8,
        incarnation: 2,
        verification: true,
        budget: Default::default(),
        slow_row_time: Default::default(),
        seed: [2; 32],
    };
    pool.gateways[0] = Dispatcher::new(config, pool.roster.clone());
    (0..3).for_each(|_| pool.sync(0));
    assert!(pool.gateways[0].unvouched().is_empty());
    pool.gateways[0].handle_auditors(0, true);
    pool.sync(0);
    assert_eq!(pool.gateways[0].unvouched().len(), 1);
}

/// It has lost its lease for a moment, so that attempt is unverified.
#[test]
fn nothing_settles_behind_a_draw_that_an_outage_has_written_off_until_its_hit_is_acted_on() {
    let (mut pool, order) = asked();
    assert!(!pool.gateways[0].is_auditing(1_500));
    pool.now_ms = 1_500;
    go_on(&mut pool, 0, 10);
    let mut findings = clean(&order);
    findings.hops[2].outcome = hit(stage(3));
    pool.gateways[0].handle_findings(pool.now_ms, &order, Some(findings));
    go_on(&mut pool, 0, 10);
    assert_eq!(pool.gateways[1].finished_below(), 0, "later hops have settled");
    assert_eq!(save(&mut pool, 0), []);
    go_on(&mut pool, 0, 5);
    assert!(pool.gateways[1].finished_below() > 0);
}

/// The auditors fail so many `times`, each for longer than attempts are remembered. The audit then `finds` this.
fn erased_after(times: usize, finds: fn(&AuditOrder) -> Findings) -> Vec<VolunteerId> {
    let (mut pool, mut order) = asked();
    for _ in 0..times {
        pool.gateways[0].handle_auditors(0, false);
        pool.gateways[0].handle_findings(0, &order, None);
        (0..2_000).for_each(|_| _ = pool.attempt(0, REAL));
        (0..3).for_each(|_| pool.sync_all());
        assert!(pool.gateways[0].forgotten_below() > order.serial);
        pool.gateways[0].handle_auditors(0, true);
        order = pool.gateways[0].poll_audit().unwrap_or(order);
    }
    pool.gateways[0].handle_findings(0, &order, Some(finds(&order)));
    save(&mut pool, 0)
}

#[test]
fn however_long_and_often_the_auditors_are_away_a_drawn_hop_passes_or_is_reported() {
    let hidden = |order: &AuditOrder| {
        let mut findings = clean(order);
        findings.hops[2].outcome = Outcome::Unseen;
        findings
    };
    for times in [1, 2] {
        assert_eq!(erased_after(times, clean), []);
        assert_eq!(erased_after(times, hidden), [seat(3, 0)]);
    }
    assert_eq!(erased_after(3, clean), everyone());
}

#[test]
fn a_gateway_with_no_auditor_holds_up_none_that_has_one() {
    let (mut pool, order) = asked();
    pool.gateways[0].handle_auditors(0, false);
    pool.gateways[0].handle_findings(0, &order, None);
    go_on(&mut pool, 0, 5);
    assert!(pool.gateways[1].finished_below() > 0);
}

/// Only the auditor is left to tell, if it can end the audit.
#[test]
#[should_panic(expected = "nobody has the draw")]
fn known_issue_37_a_draw_goes_down_with_its_gateway_and_the_leader_together() {
    let (mut pool, _) = asked();
    pool.clock = Clock::new(2, 2, 0);
    go_on(&mut pool, 1, 30);
    assert!(!pool.gateways[1].unvouched().is_empty(), "nobody has the draw");
}
