//! Routes that are all in `exact`: audits from tokens, and the sequels that follow their hits.

use hearthmesh_dispatch::{AuditOrder, Payload};
use hearthmesh_protocol::{Finding, Findings, Outcome, Report, StageSet};

use crate::pool::{CANARY, Pool, REAL, clean, hit, seat, stage};

/// A drawn attempt, whose audit has found a hit at stage 3.
fn after_a_hit() -> Pool {
    let mut pool = Pool::new(1, 1, 1);
    pool.attempt(0, Payload { exact: true, ..CANARY }).unwrap();
    let order = pool.gateways[0].poll_audit().unwrap();
    assert!(order.scope.from_tokens);
    pool.sync_all();
    assert!(pool.gateways[0].handle_findings(0, &order, Some(up_to_hit(&order, 3))).tainted);
    pool
}

fn up_to_hit(order: &AuditOrder, number: u8) -> Findings {
    let (stage, mut hops) = (stage(number), clean(order).hops);
    hops.retain(|hop| hop.stage < stage);
    hops.push(Finding { stage, outcome: hit(stage) });
    Findings { hops, ..Findings::default() }
}

/// Gives the findings that this has saved.
fn save(pool: &mut Pool) -> Vec<Findings> {
    let batch = pool.gateways[0].poll_batch(u64::MAX, 0).unwrap();
    pool.gateways[0].handle_saved(batch.id, pool.roster.version);
    (0..3).for_each(|_| pool.sync_all());
    let findings = |it| if let Report::Audit(audit) = it { Some(audit.findings) } else { None };
    batch.reports.into_iter().filter_map(findings).collect()
}

fn open_draws(pool: &mut Pool) -> usize {
    pool.sync_all();
    pool.draws.count()
}

#[test]
fn the_stages_behind_a_hit_are_asked_only_once_it_is_saved_and_the_draw_stays_open_for_them() {
    let mut pool = after_a_hit();
    pool.sync_all();
    assert!(pool.gateways[0].poll_audit().is_none());
    assert_eq!(save(&mut pool)[0].hits(), StageSet::only(stage(3)));

    let sequel = pool.gateways[0].poll_audit().unwrap();
    let scope = sequel.scope;
    assert!(scope.due && !scope.from_tokens && scope.hops == StageSet::at(3..8));
    assert_eq!((open_draws(&mut pool), pool.gateways[0].finished_below()), (1, 0));
    pool.gateways[0].handle_findings(0, &sequel, Some(clean(&sequel)));
    assert_eq!(save(&mut pool)[0].cleared(), scope.hops);
    assert_eq!((open_draws(&mut pool), pool.gateways[0].finished_below()), (0, 1));
}

#[test]
fn a_sequel_does_not_wait_for_a_ledger_that_is_out_of_reach() {
    let mut pool = after_a_hit();
    assert!(!pool.gateways[0].is_auditing(10_000));
    assert_eq!(pool.gateways[0].poll_audit().unwrap().scope.hops, StageSet::at(3..8));
}

#[test]
fn whoever_hides_its_input_behind_a_hit_is_stopped_though_the_first_cheater_has_gone() {
    let mut pool = after_a_hit();
    save(&mut pool);
    let sequel = pool.gateways[0].poll_audit().unwrap();
    let mut findings = clean(&sequel);
    findings.hops[0].outcome = Outcome::Unseen;
    findings.doubt_pair(stage(3), 8);
    pool.gateways[0].handle_findings(0, &sequel, Some(findings));
    assert_eq!(save(&mut pool)[0].unopened, StageSet::at(2..4));
    let recheck = pool.gateways[0].poll_audit().unwrap();
    let scope = recheck.scope;
    assert!(scope.patient && !scope.from_tokens && scope.hops == StageSet::only(stage(4)));

    pool.gateways[0].handle_reachable(seat(3, 0), false);
    let hops = vec![Finding { stage: stage(4), outcome: Outcome::Unseen }];
    pool.gateways[0].handle_findings(0, &recheck, Some(Findings { hops, ..Findings::default() }));
    let reports = pool.gateways[0].poll_batch(u64::MAX, 0).unwrap().reports;
    assert!(reports.contains(&Report::Withheld(seat(4, 0))));
}

#[test]
fn a_look_back_asks_nobody_until_it_meets_an_earlier_hit_and_reports_no_hop_twice() {
    let mut pool = Pool::new(1, 1, 1);
    while !pool.smooth_attempt(Payload { exact: true, ..REAL }).1.is_empty() {}
    (0..3).for_each(|_| pool.sync_all());
    pool.attempt(0, Payload { exact: true, ..CANARY }).unwrap();
    let drawn = pool.gateways[0].poll_audit().unwrap();
    pool.gateways[0].handle_findings(0, &drawn, Some(up_to_hit(&drawn, 8)));

    let look_back = pool.gateways[0].poll_audit().unwrap();
    assert!(look_back.scope.from_tokens && look_back.scope.hops == StageSet::only(stage(8)));
    pool.gateways[0].check_in_full(look_back.serial).unwrap();
    let check = pool.gateways[0].poll_audit().unwrap();
    assert!(check.scope.from_tokens);
    for order in [look_back, check] {
        assert!(pool.gateways[0].handle_findings(0, &order, Some(up_to_hit(&order, 2))).tainted);
    }
    let hits = save(&mut pool).into_iter().flat_map(|it| it.hits().iter());
    assert_eq!(Vec::from_iter(hits), [stage(8), stage(2)]);
    // Any of these can supply the last stage's input, by showing its own.
    assert_eq!(pool.gateways[0].poll_audit().unwrap().scope.hops, StageSet::at(2..8));
}

/// A full check of a settled attempt has found a hit at stage 3, and after so many `later` attempts its sequel lacks
/// that hop's output. Gives what is reported of the sequel.
fn hidden_behind_a_checks_hit(later: usize) -> (Pool, u64, Findings) {
    let mut pool = Pool::new(1, 1, 1);
    let mut attempts =
        std::iter::repeat_with(|| pool.smooth_attempt(Payload { exact: true, ..REAL }));
    let serial = attempts.find(|it| it.1.is_empty()).unwrap().0.serial;
    (0..later).for_each(|_| _ = pool.smooth_attempt(REAL));
    (0..3).for_each(|_| pool.sync_all());
    pool.gateways[0].check_in_full(serial).unwrap();
    let check = pool.gateways[0].poll_audit().unwrap();
    pool.gateways[0].handle_findings(0, &check, Some(up_to_hit(&check, 3)));
    save(&mut pool);
    let mut orders = std::iter::from_fn(|| pool.gateways[0].poll_audit());
    let sequel = orders.find(|it| it.serial == serial).unwrap();
    let mut findings = clean(&sequel);
    findings.hops[0].outcome = Outcome::Unseen;
    if sequel.scope.due {
        findings.doubt_pair(stage(3), 8);
    }
    pool.gateways[0].handle_findings(0, &sequel, Some(findings));
    let findings = save(&mut pool).pop().unwrap();
    (pool, serial, findings)
}

#[test]
fn silence_behind_the_hit_of_a_full_check_starts_a_term_which_a_recheck_decides() {
    for is_shown in [true, false] {
        let (mut pool, serial, findings) = hidden_behind_a_checks_hit(0);
        assert_eq!(
            (findings.unopened, findings.withheld),
            (StageSet::at(2..4), StageSet::at(2..3))
        );
        let gateway = &mut pool.gateways[0];
        assert!(gateway.finished_below() > serial);
        let recheck = std::iter::from_fn(|| gateway.poll_audit()).find(|it| it.scope.patient);
        let (recheck, mut findings) = recheck.map(|it| (it, clean(&it))).unwrap();
        if !is_shown {
            findings.hops[0].outcome = Outcome::Unseen;
        }
        gateway.handle_findings(0, &recheck, Some(findings));
        let reports = gateway.poll_batch(u64::MAX, 0).unwrap().reports;
        let is_cleared = |it: &Report| matches!(it, Report::Shown(id, _) if *id == seat(4, 0));
        assert_eq!(reports.iter().any(is_cleared), is_shown);
        assert_eq!(reports.contains(&Report::Withheld(seat(4, 0))), !is_shown);
    }
}

#[test]
fn it_starts_none_once_the_hop_need_no_longer_be_held() {
    let (.., findings) = hidden_behind_a_checks_hit(600);
    assert!(findings.unopened.union(findings.withheld).is_empty());
}

#[test]
fn a_hit_that_is_refuted_hides_no_later_hop() {
    let mut pool = Pool::new(1, 1, 1);
    pool.attempt(0, Payload { exact: true, ..CANARY }).unwrap();
    let order = pool.gateways[0].poll_audit().unwrap();
    pool.sync_all();
    let mut refuted = up_to_hit(&order, 3);
    refuted.hops[2].outcome = Outcome::Unseen;
    refuted.doubt_pair(stage(3), 8);
    pool.gateways[0].handle_findings(0, &order, Some(refuted));
    save(&mut pool);
    assert_eq!(pool.gateways[0].finished_below(), 0, "it has settled with five hops unaudited");

    let mut orders = std::iter::from_fn(|| pool.gateways[0].poll_audit());
    let sequel = orders.find(|it| it.scope.due).unwrap();
    assert!(!sequel.scope.from_tokens && sequel.scope.hops == StageSet::at(3..8));
    let mut findings = clean(&sequel);
    findings.hops[2].outcome = hit(stage(6));
    assert!(pool.gateways[0].handle_findings(0, &sequel, Some(findings)).tainted);
    assert_eq!(save(&mut pool)[0].hits(), StageSet::only(stage(6)));
}
