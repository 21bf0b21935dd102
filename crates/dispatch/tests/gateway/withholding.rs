//! Both holders of a tensor fail to show it: what becomes of them, and of the answer.

use std::collections::BTreeSet;

use hearthmesh_dispatch::{AuditOrder, Conclusion, Ends, Release};
use hearthmesh_protocol::{Change, Findings, Outcome, Report, StageSet, VolunteerId};

use crate::pool::{CANARY, ComeBack, Pool, REAL, clean, hit, seat, stage};

/// One pipeline, and the audit of an answer that is out.
fn drawn() -> (Pool, AuditOrder) {
    let mut pool = Pool::new(1, 1, 1);
    loop {
        pool.attempt(0, REAL).unwrap();
        if let Some(order) = pool.gateways[0].poll_audit() {
            return (pool, order);
        }
    }
}

fn pair() -> StageSet {
    [stage(3), stage(4)].into_iter().collect()
}

fn withheld(order: &AuditOrder) -> Findings {
    let mut findings = clean(order);
    let hidden = findings.hops.iter_mut().filter(|hop| pair().contains(hop.stage));
    hidden.for_each(|hop| hop.outcome = Outcome::Unseen);
    if order.scope.due {
        findings.doubt_pair(stage(3), 8);
    }
    findings
}

/// The same, of an answer that the test of its ends finds wrong.
fn spoilt(order: &AuditOrder) -> Findings {
    Findings { divergence: order.scope.answer.then_some(0.4), ..withheld(order) }
}

fn reported(pool: &mut Pool) -> Findings {
    match pool.gateways[0].poll_batch(u64::MAX, 0).unwrap().reports.pop() {
        Some(Report::Audit(audit)) => audit.findings,
        other => panic!("{other:?}"),
    }
}

/// What comes of a recheck that ends so, long after its attempt would have been forgotten.
fn recheck(finds: impl FnOnce(&AuditOrder) -> Option<Findings>) -> (Pool, Conclusion) {
    let (mut pool, order) = drawn();
    let first = pool.gateways[0].handle_findings(0, &order, Some(withheld(&order)));
    assert_eq!(first, Conclusion::default());
    let again = pool.gateways[0].poll_audit().unwrap();
    assert_eq!((again.serial, again.scope.hops, again.scope.patient), (order.serial, pair(), true));

    let batch = pool.gateways[0].poll_batch(0, 0).expect("the pair is reported at once");
    pool.gateways[0].handle_saved(batch.id, pool.roster.version);
    (0..5_000).for_each(|_| drop(pool.smooth_attempt(REAL)));
    assert!(pool.gateways[0].finished_below() > 4_000, "it holds nothing up");
    assert_eq!(Vec::from_iter(pool.gateways[0].rechecks()), [order.serial]);
    let conclusion = pool.gateways[0].handle_findings(0, &again, finds(&again));
    pool.sync_all();
    let gateway = &pool.gateways[0];
    assert!(gateway.audit_backlog() == 0 || conclusion.tainted);
    assert!(gateway.forgotten_below() > order.serial);
    (pool, conclusion)
}

#[test]
fn an_answer_whose_tensors_turn_up_late_is_never_tainted() {
    let checked = Conclusion { checked: true, ..Conclusion::default() };
    assert_eq!(recheck(|order| Some(clean(order))).1, checked);
    let (mut pool, conclusion) = recheck(|_| None);
    assert_eq!(conclusion, Conclusion::default());
    assert_eq!(pool.gateways[0].poll_written_off().len(), 1, "with no auditor it is unverified");
}

#[test]
fn an_open_recheck_is_written_off_with_the_last_auditor_though_its_attempt_has_settled() {
    let (mut pool, order) = drawn();
    pool.gateways[0].handle_findings(0, &order, Some(withheld(&order)));
    pool.gateways[0].poll_audit().unwrap();
    let batch = pool.gateways[0].poll_batch(0, 0).unwrap();
    pool.gateways[0].handle_saved(batch.id, pool.roster.version);
    (0..500).for_each(|_| drop(pool.smooth_attempt(REAL)));
    let gateway = &mut pool.gateways[0];
    assert!(gateway.finished_below() > order.serial && gateway.poll_written_off().is_empty());
    gateway.handle_auditors(0, false);
    assert!(gateway.poll_written_off().contains(&order.serial));
}

#[test]
fn an_answer_whose_tensors_never_turn_up_is_unverified_if_it_is_right() {
    let (mut pool, conclusion) = recheck(|order| Some(withheld(order)));
    assert_eq!(conclusion, Conclusion::default());
    assert_eq!(pool.gateways[0].poll_written_off().len(), 1);
}

#[test]
fn an_answer_is_tainted_if_it_is_wrong_or_its_tensors_show_a_hit() {
    assert!(recheck(|order| Some(spoilt(order))).1.tainted);
    let (mut pool, conclusion) = recheck(|order| {
        let mut findings = clean(order);
        findings.hops[0].outcome = hit(stage(3));
        Some(findings)
    });
    assert!(conclusion.tainted);
    assert_eq!(reported(&mut pool).hits(), StageSet::only(stage(3)));
}

#[test]
fn a_pair_is_in_quarantine_while_its_recheck_is_open_and_a_held_answer_does_not_wait_for_one() {
    let (mut pool, order) = drawn();
    let gateway = &mut pool.gateways[0];
    gateway.handle_findings(0, &order, Some(withheld(&order)));
    gateway.poll_audit().unwrap();
    let attempt = gateway.start(0, &mut { REAL }, &[]).unwrap();
    assert_eq!(gateway.come_back(0, &attempt), Release::AfterAudit);
    let held = gateway.poll_audit().unwrap();
    assert!(gateway.handle_findings(0, &held, Some(withheld(&held))).tainted);
    assert!(gateway.poll_audit().is_some_and(|again| again.scope.patient && again.gate.is_empty()));
}

#[test]
fn nobody_has_to_hold_an_attempt_that_has_become_unverified() {
    let (mut pool, order) = drawn();
    let lease_over_ms = 10_000;
    let conclusion =
        pool.gateways[0].handle_findings(lease_over_ms, &order, Some(withheld(&order)));
    assert_eq!(conclusion, Conclusion::default());
    let findings = reported(&mut pool);
    assert!(findings.withheld.union(findings.unopened).is_empty());
}

#[test]
fn a_pair_is_cleared_before_the_judge_only_if_its_tensors_turn_up_and_pass() {
    let cleared = |finds: fn(&AuditOrder) -> Findings| {
        let (mut pool, _) = recheck(|order| Some(finds(order)));
        let reports = pool.gateways[0].poll_batch(u64::MAX, 0).unwrap().reports.into_iter();
        let shown = |report| if let Report::Shown(id, _) = report { Some(id) } else { None };
        reports.filter_map(shown).collect::<Vec<_>>()
    };
    assert_eq!(cleared(clean), [seat(3, 0), seat(4, 0)]);
    assert_eq!(cleared(withheld), []);
}

#[test]
fn a_pair_that_was_down_throughout_its_recheck_is_asked_once_more_when_it_is_back() {
    for is_shown in [true, false] {
        let (mut pool, order) = drawn();
        let gateway = &mut pool.gateways[0];
        [3, 4].into_iter().for_each(|it| gateway.handle_reachable(seat(it, 0), false));
        gateway.handle_findings(0, &order, Some(withheld(&order)));
        let recheck = gateway.poll_audit().unwrap();
        assert!(!gateway.handle_findings(0, &recheck, Some(withheld(&recheck))).tainted);
        assert_eq!(gateway.poll_written_off(), [order.serial]);
        pool.now_ms += 3_600_000;
        pool.sync_all();
        assert!(pool.gateways[0].poll_audit().is_none());
        [3, 4].into_iter().for_each(|it| pool.gateways[0].handle_reachable(seat(it, 0), true));
        pool.sync_all();
        let (now_ms, gateway) = (pool.now_ms, &mut pool.gateways[0]);
        let again = gateway.poll_audit().expect("it is asked again");
        let findings = if is_shown { clean(&again) } else { withheld(&again) };
        assert!(!gateway.handle_findings(now_ms, &again, Some(findings)).tainted);
        let reports = gateway.poll_batch(u64::MAX, 0).unwrap().reports;
        assert_eq!(
            reports.iter().filter_map(Report::withholder).count(),
            if is_shown { 0 } else { 2 }
        );
        let cleared = reports.iter().filter(|it| matches!(it, Report::Shown(..))).count();
        assert_eq!(cleared, if is_shown { 2 } else { 0 });
        pool.sync_all();
        assert_eq!(pool.gateways[0].audit_backlog(), 0);
    }
}

#[test]
fn a_pair_is_asked_again_however_many_attempts_it_was_down_for() {
    let (mut pool, order) = drawn();
    pool.gateways[0].handle_findings(0, &order, Some(withheld(&order)));
    let (recheck, batch) = (pool.gateways[0].poll_audit(), pool.gateways[0].poll_batch(0, 0));
    pool.gateways[0].handle_saved(batch.unwrap().id, pool.roster.version);
    (0..33_000).for_each(|_| drop(pool.smooth_attempt(REAL)));
    pool.gateways[0].handle_reachable(seat(3, 0), false);
    recheck.inspect(|it| _ = pool.gateways[0].handle_findings(0, it, Some(withheld(it))));
    (0..2).for_each(|_| pool.sync_all());
    assert!(pool.gateways[0].forgotten_below() > 30_000, "it keeps no other in memory");
    pool.gateways[0].handle_reachable(seat(3, 0), true);
    (0..2).for_each(|_| pool.sync_all());
    let again = pool.gateways[0].poll_audit().expect("it is not asked again");
    pool.gateways[0].handle_findings(0, &again, Some(clean(&again)));
    let reports = pool.gateways[0].poll_batch(u64::MAX, 0).unwrap().reports;
    assert_eq!(reports.iter().filter(|it| matches!(it, Report::Shown(..))).count(), 2);
}

#[test]
fn one_that_is_down_is_not_put_in_quarantine_if_its_neighbours_show_its_tensors() {
    let (mut pool, order) = drawn();
    let findings = Findings { unopened: StageSet::only(stage(3)), ..clean(&order) };
    pool.gateways[0].handle_findings(0, &order, Some(findings));
    let attempt = pool.gateways[0].start(0, &mut { REAL }, &[]).unwrap();
    assert_eq!(pool.gateways[0].come_back(0, &attempt), Release::Now);
    assert!(reported(&mut pool).unopened.is_empty());
}

#[test]
fn a_pair_is_reported_for_withholding_only_once_its_recheck_has_failed() {
    let named = |pool: &mut Pool| {
        let batch = pool.gateways[0].poll_batch(u64::MAX, 0);
        Vec::from_iter(
            batch.into_iter().flat_map(|it| it.reports).filter(|it| it.withholder().is_some()),
        )
    };
    let (mut pool, order) = drawn();
    pool.gateways[0].handle_findings(0, &order, Some(withheld(&order)));
    assert_eq!(named(&mut pool), []);
    assert_eq!(named(&mut recheck(|order| Some(clean(order))).0), []);
    let pair = [seat(3, 0), seat(4, 0)];
    assert_eq!(named(&mut recheck(|order| Some(withheld(order))).0), pair.map(Report::Withheld));
    assert_eq!(named(&mut recheck(|order| Some(spoilt(order))).0), pair.map(Report::Spoilt));
}

/// What stops the pair once an `order` and its recheck have found so, and what the log keeps with that recheck.
fn stops(
    (mut pool, order): (Pool, AuditOrder),
    [first, second]: [fn(&AuditOrder) -> Findings; 2],
) -> (Vec<Report>, Option<Ends>) {
    let (gateway, mut kept) = (&mut pool.gateways[0], None);
    let mut is_tainted = gateway.handle_findings(0, &order, Some(first(&order))).tainted;
    gateway.keep_recheck(0, &order, |_, ends| kept.replace(ends).and(None));
    let recheck = gateway.poll_audit().filter(|it| it.scope.patient).unwrap();
    is_tainted |= gateway.handle_findings(0, &recheck, Some(second(&recheck))).tainted;
    assert!(is_tainted);
    let reports = gateway.poll_batch(u64::MAX, 0).unwrap().reports.into_iter();
    (reports.filter(|it| it.withholder().is_some()).collect(), kept)
}

#[test]
fn a_pair_has_spoilt_a_wrong_answer_unless_an_earlier_hit_explains_it() {
    let pair = [seat(3, 0), seat(4, 0)];
    let [as_spoilt, as_silent] = [Report::Spoilt, Report::Withheld].map(|it| pair.map(it).to_vec());
    let with_hit = |order: &AuditOrder| {
        let mut findings = Findings { divergence: None, ..withheld(order) };
        findings.hops[0].outcome = hit(stage(1));
        findings
    };
    let with_late_pair = |order: &AuditOrder| {
        let mut findings = spoilt(order);
        findings.hops[..2].iter_mut().for_each(|hop| hop.outcome = Outcome::Unseen);
        findings.doubt_pair(stage(1), 8);
        findings
    };
    assert_eq!(stops(drawn(), [spoilt, withheld]), (as_spoilt.clone(), Some(Ends::Spoilt)));
    assert_eq!(stops(drawn(), [withheld, spoilt]), (as_spoilt, Some(Ends::Decisive)));
    assert_eq!(stops(drawn(), [with_hit, withheld]), (as_silent.clone(), Some(Ends::Moot)));
    assert_eq!(stops(drawn(), [with_late_pair, with_hit]).0, as_silent);
}

#[test]
fn nor_has_it_if_nobody_has_looked_at_the_earlier_hops() {
    let mut pool = Pool::new(1, 1, 1);
    pool.amend(seat(3, 0), |it| it.orders.drawn = true);
    pool.sync_all();
    let alone = loop {
        pool.attempt(0, REAL).unwrap();
        let order = pool.gateways[0].poll_audit().unwrap();
        if order.scope.hops == StageSet::only(stage(3)) {
            break order;
        }
        pool.gateways[0].handle_findings(0, &order, Some(clean(&order)));
    };
    assert!(!alone.scope.answer);
    let expected = (vec![Report::Withheld(seat(3, 0))], Some(Ends::Open));
    assert_eq!(stops((pool, alone), [spoilt, spoilt]), expected);
}

/// A pipeline whose pair is stopped after 1,000 attempts. Gives those that had no audit.
fn stopped() -> (Pool, BTreeSet<u64>) {
    let mut pool = Pool::new(1, 1, 1);
    let attempts = (0..1_000).map(|_| pool.smooth_attempt(REAL));
    let undrawn = attempts.filter(|it| it.1.is_empty()).map(|it| it.0.serial).collect();
    (0..2).for_each(|_| pool.sync_all());
    for id in [seat(3, 0), seat(4, 0)] {
        pool.roster.apply(Change::Stop(pool.roster.members[&id].holder(), 1));
        pool.amend(id, |it| it.orders.look_backs += 1);
    }
    pool.sync_all();
    (pool, undrawn)
}

#[test]
fn an_attempt_that_is_out_during_a_stop_outlives_it_only_if_that_hop_is_audited() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..40 {
        let (mut pool, id) = (Pool::new(1, 1, seed), seat(3, 0));
        let departure = pool.gateways[0].start(pool.now_ms, &mut { REAL }, &[]).unwrap();
        pool.roster.apply(Change::Stop(pool.roster.members[&id].holder(), u64::MAX));
        pool.amend(id, |it| it.orders.look_backs += 1);
        pool.sync_all();
        let gateway = &mut pool.gateways[0];
        let ending = hearthmesh_dispatch::Ending::Complete;
        let (serial, _) = gateway.end(pool.now_ms, &departure, ending).unwrap();
        outcomes.insert((gateway.audits_stopped_hops(serial), gateway.poll_audit().is_some()));
    }
    assert_eq!(outcomes, [(false, false), (true, true)].into());
}

/// Makes every audit, in which the attempts that `are_hidden` show nothing. Gives those that are then
/// tainted, and those that are unverified.
fn look_back(pool: &mut Pool, are_hidden: impl Fn(u64) -> bool) -> [BTreeSet<u64>; 2] {
    let (gateway, mut tainted) = (&mut pool.gateways[0], BTreeSet::new());
    while let Some(order) = gateway.poll_audit() {
        let findings = if are_hidden(order.serial) { withheld(&order) } else { clean(&order) };
        let conclusion = gateway.handle_findings(0, &order, Some(findings));
        tainted.extend(conclusion.tainted.then_some(order.serial));
    }
    [tainted, gateway.poll_written_off().into_iter().collect()]
}

#[test]
fn after_a_stop_every_past_hop_passes_or_leaves_its_answer_unverified() {
    let (mut pool, undrawn) = stopped();
    let [tainted, unverified] = look_back(&mut pool, |serial| serial % 5 == 0);
    let is_not_shown = |serial: &u64| *serial < 590 || serial.is_multiple_of(5);
    assert_eq!(unverified, undrawn.into_iter().filter(is_not_shown).collect());
    assert_eq!(tainted, BTreeSet::new());
}

#[test]
fn after_a_stop_a_past_hop_that_is_a_hit_taints_its_answer() {
    let (mut pool, undrawn) = stopped();
    let (gateway, wrong) = (&mut pool.gateways[0], *undrawn.last().unwrap());
    while let Some(order) = gateway.poll_audit() {
        let mut findings = clean(&order);
        if order.serial == wrong {
            findings.hops[0].outcome = hit(findings.hops[0].stage);
        }
        let conclusion = gateway.handle_findings(0, &order, Some(findings));
        assert_eq!(conclusion.tainted, order.serial == wrong);
    }
    assert_eq!(gateway.release_of(wrong), Release::Never);
}

#[test]
fn the_past_of_a_pair_that_is_away_or_has_no_auditor_is_unverified_and_not_tainted() {
    let (mut pool, undrawn) = stopped();
    pool.gateways[0].handle_reachable(seat(3, 0), false);
    assert_eq!(look_back(&mut pool, |_| true), [BTreeSet::new(), undrawn]);

    let (mut pool, undrawn) = stopped();
    pool.gateways[0].handle_auditors(0, false);
    assert_eq!(look_back(&mut pool, |_| true), [BTreeSet::new(), undrawn]);
}

/// Two histories differ only in whether one old, undrawn hop was wrong. Nobody holds it any more, so
/// no audit can tell them apart, and its label has to be true of both.
#[test]
fn an_answer_whose_hop_is_no_longer_held_is_unverified_whether_it_was_right_or_wrong() {
    let labels = [false, true].map(|was_wrong| {
        let (mut pool, undrawn) = stopped();
        let old = *undrawn.first().unwrap();
        let [tainted, unverified] = look_back(&mut pool, |serial| was_wrong && serial == old);
        assert!(unverified.contains(&old) && !pool.gateways[0].is_audited(0, old));
        assert!(tainted.is_empty());
        unverified
    });
    assert_eq!(labels[0], labels[1]);
}

fn erased(pool: &mut Pool) -> Vec<VolunteerId> {
    let reports = pool.gateways[0].poll_batch(u64::MAX, 0).unwrap().reports.into_iter();
    reports.filter_map(|it| if let Report::Erased(id) = it { Some(id) } else { None }).collect()
}

/// It is asked to open a bad hop, and has the gateway lose its lease before its time is up.
#[test]
fn a_pair_whose_silence_is_excused_only_after_it_was_asked_loses_its_try() {
    let (mut pool, order) = drawn();
    pool.gateways[0].handle_findings(10_000, &order, Some(withheld(&order)));
    assert_eq!(erased(&mut pool), [seat(3, 0), seat(4, 0)]);
}

/// The audit that has failed, and is being made again once an auditor is back after so many `attempts`.
fn tried_again(attempts: usize) -> (Pool, AuditOrder) {
    let (mut pool, order) = drawn();
    pool.gateways[0].handle_auditors(0, false);
    pool.gateways[0].handle_findings(0, &order, None);
    (0..attempts).for_each(|_| _ = pool.attempt(0, REAL));
    pool.gateways[0].handle_auditors(0, true);
    let again = pool.gateways[0].poll_audit().unwrap();
    (pool, again)
}

#[test]
fn so_does_one_that_knocks_out_the_auditors_and_hides_from_the_audit_that_is_made_again() {
    let (mut pool, again) = tried_again(100);
    pool.gateways[0].handle_findings(0, &again, Some(withheld(&again)));
    assert_eq!(erased(&mut pool), [seat(3, 0), seat(4, 0)]);

    let (mut pool, again) = tried_again(100);
    pool.gateways[0].handle_findings(0, &again, Some(clean(&again)));
    assert_eq!(erased(&mut pool), []);
}

#[test]
fn so_does_one_that_keeps_the_auditors_away_until_its_hop_is_gone() {
    let (mut pool, again) = tried_again(600);
    pool.gateways[0].handle_findings(0, &again, Some(withheld(&again)));
    assert!(!erased(&mut pool).is_empty(), "it is erased without a trace");
}

/// Such hops go missing in honest pools, and nobody learned of the draw while it counted.
#[test]
fn silence_on_an_attempt_that_was_unverified_when_its_audit_began_costs_no_try() {
    let mut pool = Pool::new(1, 1, 1);
    pool.now_ms = 10_000;
    pool.attempt(0, CANARY).unwrap();
    let order = pool.gateways[0].poll_audit().unwrap();
    pool.gateways[0].handle_findings(10_000, &order, Some(withheld(&order)));
    assert_eq!(erased(&mut pool), []);
}

/// Pairs that go down and come back again and again have their rechecks repeated for ever.
#[test]
fn repeated_rechecks_leave_room_for_a_pair_that_is_only_late() {
    let mut pool = Pool::new(1, 1, 1);
    let flap = |pool: &mut Pool, is_up| pool.gateways[0].handle_reachable(seat(3, 0), is_up);
    // Gives the recheck.
    let withhold = |pool: &mut Pool| {
        pool.attempt(0, CANARY).unwrap();
        let (gateway, version) = (&mut pool.gateways[0], pool.roster.version);
        let order = gateway.poll_audit().unwrap();
        gateway.handle_findings(0, &order, Some(withheld(&order)));
        let batch = gateway.poll_batch(u64::MAX, 0).unwrap();
        gateway.handle_saved(batch.id, version);
        gateway.poll_audit()
    };
    let mut open = Vec::new();
    while open.len() < 512 {
        open.extend(withhold(&mut pool));
        pool.sync_all();
    }
    flap(&mut pool, false);
    open.iter().for_each(|it| _ = pool.gateways[0].handle_findings(0, it, Some(withheld(it))));
    flap(&mut pool, true);
    pool.sync_all();
    assert!(std::iter::from_fn(|| pool.gateways[0].poll_audit()).count() > 0);
    assert!(withhold(&mut pool).is_some(), "it gets no recheck");
}

/// Its auditor has yet to say what it found, and meanwhile the cheater would have only the usual draw.
#[test]
fn no_hops_settle_while_the_audit_of_a_gateway_that_has_gone_is_still_under_way() {
    let mut pool = Pool::new(1, 2, 1);
    pool.attempt(0, CANARY).unwrap();
    pool.gateways[0].poll_audit().unwrap();
    pool.sync_all();
    for _ in 0..30 {
        pool.now_ms += 100;
        pool.sync(1);
        pool.attempt(1, REAL).unwrap();
        pool.clear_audits(1);
    }
    assert_eq!(pool.gateways[1].finished_below(), 0, "later hops have settled");
}

/// Else a cheater would have the honest ones of its route stopped whenever two of them are late.
#[test]
fn a_hit_elsewhere_on_its_route_taints_at_once_and_costs_a_late_pair_no_recheck() {
    let (mut pool, order) = drawn();
    let (gateway, mut findings) = (&mut pool.gateways[0], withheld(&order));
    findings.hops[0].outcome = hit(stage(1));
    assert!(gateway.handle_findings(0, &order, Some(findings)).tainted);
    let recheck = gateway.poll_audit().filter(|it| it.scope.patient).expect("it is asked again");
    assert!(recheck.scope.hops == pair() && !recheck.scope.answer);
    assert!(!gateway.handle_findings(0, &recheck, Some(clean(&recheck))).checked);
    let reports = gateway.poll_batch(u64::MAX, 0).unwrap().reports;
    assert!(reports.iter().all(|it| it.withholder().is_none()));
    assert_eq!(reports.iter().filter(|it| matches!(it, Report::Shown(..))).count(), 2);
}

/// It was asked while it still had to hold the hop, and an accomplice hurries requests through it.
#[test]
fn a_pair_cannot_outlast_the_audit_that_is_made_again() {
    let (mut pool, again) = tried_again(100);
    for _ in 0..600 {
        let cancelled = pool.gateways[0].start(0, &mut { REAL }, &[]).unwrap();
        pool.gateways[0].abandon(&cancelled);
    }
    pool.gateways[0].handle_findings(0, &again, Some(withheld(&again)));
    assert_eq!(erased(&mut pool), [seat(3, 0), seat(4, 0)]);
}

/// Stages 6 and 7 are only late. The other pair goes on hiding, or shows a hit at stage 3.
#[test]
fn a_late_volunteer_whose_hop_passes_is_cleared_whatever_else_its_recheck_finds() {
    for (has_hit, cleared) in [(false, &[6, 7][..]), (true, &[4, 6, 7])] {
        let (mut pool, order) = drawn();
        let (gateway, mut findings) = (&mut pool.gateways[0], withheld(&order));
        findings.hops[5..7].iter_mut().for_each(|hop| hop.outcome = Outcome::Unseen);
        findings.doubt_pair(stage(6), 8);
        gateway.handle_findings(0, &order, Some(findings));
        let recheck = gateway.poll_audit().unwrap();
        let mut findings = if has_hit { clean(&recheck) } else { spoilt(&recheck) };
        findings.hops[0].outcome = if has_hit { hit(stage(3)) } else { Outcome::Unseen };
        assert!(gateway.handle_findings(0, &recheck, Some(findings)).tainted);
        let reports = gateway.poll_batch(u64::MAX, 0).unwrap().reports.into_iter();
        let shown = |report| if let Report::Shown(id, _) = report { Some(id) } else { None };
        let cleared = Vec::from_iter(cleared.iter().map(|number| seat(*number, 0)));
        assert_eq!(Vec::from_iter(reports.filter_map(shown)), cleared);
    }
}

/// Stages 6 and 7 were only late, and may have lost that hop by the time that the other pair is back.
#[test]
fn a_repeated_recheck_asks_nobody_whose_hop_has_passed() {
    let (mut pool, order) = drawn();
    let (gateway, mut findings) = (&mut pool.gateways[0], withheld(&order));
    findings.hops[5..7].iter_mut().for_each(|hop| hop.outcome = Outcome::Unseen);
    findings.doubt_pair(stage(6), 8);
    gateway.handle_reachable(seat(3, 0), false);
    gateway.handle_findings(0, &order, Some(findings));
    let recheck = gateway.poll_audit().unwrap();
    gateway.handle_findings(0, &recheck, Some(withheld(&recheck)));
    gateway.handle_reachable(seat(3, 0), true);
    pool.sync_all();
    assert_eq!(pool.gateways[0].poll_audit().unwrap().scope.hops, pair());
}
