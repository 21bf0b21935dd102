//! A silence, what came of it, and its recheck.

use hearthmesh_judge::VerdictKind;
use hearthmesh_protocol::*;
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::rig::*;

pub fn recheck(number: u32) -> Report {
    let (request, hops) = (request(number), StageSet::first(2));
    Report::Recheck(route(), Recheck { request, hops, stops: true, job: Default::default() })
}

fn lost(ledger: &Ledger) -> Vec<LostRecheck> {
    ledger.intake.lost_rechecks(&ledger.judge, (&[FIRST, SECOND], None), |_, _| true)
}

/// Delivers a silence and its `sequels` twice each, in many orders.
fn in_any_order(sequels: [Report; 2], check: impl Fn(&Ledger)) {
    let founded = Ledger::new();
    let mut run = Run::new(&founded, 0, 7);
    run.gather([begun(1), silence(1), recheck(1)].into_iter().chain(sequels).collect());
    for seed in 0..100 {
        let (mut ledger, mut records) = (founded.clone(), [run.records(), run.records()].concat());
        records.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        records.iter().for_each(|it| ledger.take(it));
        assert_eq!(lost(&ledger), []);
        check(&ledger);
    }
}

#[test]
fn a_term_is_undone_though_the_news_that_its_hop_was_shown_comes_first() {
    in_any_order([FIRST, SECOND].map(|id| Report::Shown(id, request(1))), |ledger| {
        assert!(PAIR.iter().all(|it| !ledger.member(*it).unwrap().orders.quarantined));
    });
}

#[test]
fn a_stop_is_published_once_though_the_news_that_its_hop_was_withheld_comes_first() {
    in_any_order([FIRST, SECOND].map(Report::Spoilt), |ledger| {
        assert!(ledger.verdicts.iter().map(|it| it.kind).eq([VerdictKind::Stopped; 2]));
    });
}

#[test]
fn a_first_stop_that_spoilt_no_answer_is_not_published_in_any_order() {
    in_any_order([FIRST, SECOND].map(Report::Withheld), |ledger| {
        assert!(ledger.verdicts.is_empty() && !ledger.judge.roster().stops.is_empty());
        assert!(PAIR.iter().all(|it| ledger.member(*it).unwrap().orders.withheld));
    });
}

#[test]
fn the_rechecks_of_a_run_that_has_gone_are_handed_out_until_they_are_decided() {
    let mut ledger = Ledger::new();
    let (mut run, mut heir) = (Run::new(&ledger, 0, 7), Run::new(&ledger, 1, 8));
    (0..20).for_each(|number| run.gather(vec![begun(1), silence(number), recheck(number)]));
    ledger.serve(0, &mut run.outbox);
    let Ledger { intake, judge, .. } = &ledger;
    assert_eq!(intake.lost_rechecks(judge, (&[FIRST], None), |_, run| run != 7), []);
    assert_eq!(intake.lost_rechecks(judge, (&[], None), |_, _| true), []);
    let rest = intake.lost_rechecks(judge, (&[FIRST], Some(request(15))), |_, _| true);
    assert_eq!((lost(&ledger).len(), rest.len()), (16, 4));

    for (id, left) in [(FIRST, Some(StageSet::at(1..2))), (SECOND, None)] {
        heir.gather((0..20).map(|number| Report::Shown(id, request(number))).collect());
        ledger.serve(0, &mut heir.outbox);
        assert_eq!(lost(&ledger).first().map(|it| it.unshown), left);
    }
}
