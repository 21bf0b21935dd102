//! A recheck outlives its gateway: its deadline, its hit and its answers' taints.

use std::collections::BTreeSet;

use hearthmesh_protocol::*;
use hearthmesh_trust::Tick;

use crate::{rig::*, silences::recheck};

/// Of a run that has gone, with so many of the pair's `hops`, and silences in its attempts from 1 to `silences`.
fn with_rechecks(hops: u64, silences: u32) -> (Ledger, Run) {
    let mut ledger = Ledger::new();
    let mut run = Run::new(&ledger, 0, 7);
    run.gather(vec![begun(hops)]);
    (1..=silences).for_each(|number| run.gather(vec![silence(number), recheck(number)]));
    ledger.serve(0, &mut run.outbox);
    (ledger, run)
}

/// How many volunteers' past is in doubt once the ledger's time has come so far.
fn doubted_at(ledger: &mut Ledger, horizon_ms: u64) -> usize {
    doubted_after_tick(ledger, horizon_ms, false)
}

fn doubted_after_tick(ledger: &mut Ledger, horizon_ms: u64, lacks_auditors: bool) -> usize {
    let tick = Tick { epoch: ledger.epoch, horizon_ms, lost_runs: Vec::new(), lacks_auditors };
    ledger.intake.handle_tick(&mut ledger.judge, &tick);
    BTreeSet::from_iter(ledger.judge.roster().stops.keys().map(|it| it.name)).len()
}

#[test]
fn the_ledger_doubts_a_pair_that_stays_away_for_ten_minutes_and_no_sooner() {
    let (mut ledger, _) = with_rechecks(1, 1);
    let doubted = [0, ABSENCE_MAX_MS - 1, ABSENCE_MAX_MS].map(|ms| doubted_at(&mut ledger, ms));
    assert_eq!(doubted, [0, 0, 2]);
}

#[test]
fn a_pair_that_is_there_is_not_doubted_while_no_auditor_could_ask_it() {
    let (mut ledger, _) = with_rechecks(1, 1);
    let back_ms = 2 * ABSENCE_MAX_MS;
    assert_eq!([0, back_ms].map(|ms| doubted_after_tick(&mut ledger, ms, true)), [0, 0]);
    let doubted = [1, Recheck::TIME_TO_ASK_MS].map(|ms| doubted_at(&mut ledger, back_ms + ms));
    assert_eq!(doubted, [0, 2]);
}

#[test]
fn a_volunteer_that_shows_all_its_hops_in_time_is_not_doubted_however_many_they_are() {
    for silences in [1, 600] {
        let (mut ledger, _) = with_rechecks(1_000, silences);
        doubted_at(&mut ledger, 0);
        let mut heir = Run::new(&ledger, 1, 8);
        heir.gather((1..=silences).map(|it| Report::Shown(FIRST, request(it))).collect());
        ledger.serve(0, &mut heir.outbox);
        let doubted = [1, 2, 3].map(|times| doubted_at(&mut ledger, times * ABSENCE_MAX_MS));
        assert_eq!(doubted, [1; 3], "only its neighbour is");
    }
}

#[test]
fn a_restore_frees_the_rechecks_of_a_run_that_lives_on_and_they_stop_nobody() {
    let Ledger { intake, judge, .. } = with_rechecks(1, 1).0.restored();
    let lost = intake.lost_rechecks(&judge, (&[FIRST], None), |_, run| run != 7);
    assert_eq!(Vec::from_iter(lost.iter().map(|it| it.recheck.stops)), [false]);
}

#[test]
fn the_hits_that_an_heir_finds_weigh_what_they_would_have_at_their_own_gateway() {
    let (mut ledger, mut run) = with_rechecks(3, 3);
    let (mut inherited, mut heir) = (ledger.clone(), Run::new(&ledger, 1, 8));
    run.gather((1..=3).map(hit).collect());
    ledger.serve(0, &mut run.outbox);

    for number in 1..=3 {
        let findings = large_hit(number, 9).findings;
        heir.reporter.handle_inherited_hits(0, &findings, &inherited.pool(), &mut heir.outbox);
    }
    inherited.serve(0, &mut heir.outbox);
    assert_eq!(inherited.blamed(), Some(ledger.blamed().unwrap()));
}

#[test]
fn the_hits_of_inherited_draws_stand_among_few_uncounted_hops() {
    let blamed_if = |are_open: bool| {
        let mut ledger = Ledger::new();
        let (mut run, mut heir) = (Run::new(&ledger, 0, 7), Run::new(&ledger, 1, 8));
        let draw = |number| OpenDraw {
            request: request(number),
            ended_after: Stamp::default(),
            route: route(),
            hops: StageSet::first(2),
        };
        run.gather(vec![begun(3)]);
        let opened = (1..=3).filter(|_| are_open).map(draw).collect();
        run.reporter.handle_draws(DrawNews { opened, closed: Vec::new() });
        run.submit(&mut ledger);
        for number in 1..=3 {
            let findings = large_hit(number, 9).findings;
            heir.reporter.handle_inherited_hits(0, &findings, &ledger.pool(), &mut heir.outbox);
        }
        ledger.serve(0, &mut heir.outbox);
        ledger.blamed().unwrap()
    };
    assert!(blamed_if(true).1 > blamed_if(false).1);
}

#[test]
#[should_panic(expected = "the oldest recheck has given way")]
fn known_issue_k7_a_gateway_that_goes_leaves_only_its_latest_1024_rechecks() {
    let first_lost = |silences| {
        let Ledger { intake, judge, .. } = with_rechecks(2_000, silences).0;
        intake.lost_rechecks(&judge, (&[FIRST], None), |_, _| true)[0].recheck.request
    };
    assert_eq!(first_lost(600), request(1));
    assert_eq!(first_lost(1_025), request(1), "the oldest recheck has given way");
}
