//! A run's numbered batches, and when its dispatcher may take one of its own for saved.

use hearthmesh_protocol::*;

use crate::rig::*;

#[test]
fn a_batch_is_saved_only_once_its_findings_and_its_other_reports_are_both_committed() {
    for findings_first in [false, true] {
        let mut ledger = Ledger::new();
        let mut run = Run::new(&ledger, 0, 7);
        run.gather(vec![begun(5), hit(1), clean(2)]);
        run.gather(vec![clean(3)]);
        for is_findings_turn in [findings_first, !findings_first] {
            assert_eq!(run.reporter.poll_saved(&run.outbox), None);
            match is_findings_turn {
                true => ledger.serve(0, &mut run.outbox),
                false => _ = run.submit(&mut ledger),
            }
        }
        let (id, version) = run.reporter.poll_saved(&run.outbox).unwrap();
        assert_eq!((id.sequence, version), (2, ledger.judge.roster().version));
        assert_eq!(run.reporter.backlog(&run.outbox), 0);
    }
}

#[test]
fn a_batch_goes_again_unchanged_and_draws_go_ahead_of_a_backlog() {
    let mut ledger = Ledger::new();
    let mut run = Run::new(&ledger, 0, 7);
    run.gather(vec![clean(0)]);
    let first = run.reporter.poll_batch(0, [1; 32]).unwrap();
    run.gather((1..5_000).map(clean).collect());
    let (ended_after, hops) = (Stamp::default(), StageSet::first(2));
    let opened = vec![OpenDraw { request: request(1), ended_after, route: route(), hops }];
    run.reporter.handle_draws(DrawNews { opened, closed: Vec::new() });
    let again = run.reporter.poll_batch(9, [2; 32]).unwrap();
    assert!(again.is_repeat && again.batch == first.batch);
    assert!(!run.reporter.handle_committed(ledger.take_batch(again.batch)));

    let next = run.reporter.poll_batch(9, [2; 32]).unwrap();
    assert!(run.reporter.handle_committed(ledger.take_batch(next.batch)));
    assert_eq!(ledger.intake.draws().count(), 1);
    assert_eq!(run.reporter.poll_saved(&run.outbox).unwrap().0.sequence, 1);
    assert!(run.submit(&mut ledger).iter().all(|it| encode(it).len() < 72 << 10));
    assert_eq!(ledger.judge.tally().clean_hops, 5_000);
}

#[test]
fn a_long_outage_costs_old_clean_audits_and_nothing_else() {
    let mut ledger = Ledger::new();
    let mut run = Run::new(&ledger, 0, 7);
    run.gather(vec![Report::Leave(SECOND)]);
    for _ in 0..100 {
        run.gather([begun(3)].into_iter().chain((0..1_000).map(clean)).collect());
    }
    let batches = run.submit(&mut ledger);
    assert!((30..36).contains(&batches.len()), "{} calls", batches.len());
    let Report::Counts(Counts(totals)) = &batches[0].reports[0] else { panic!("no counts") };
    assert!(totals.iter().map(|it| it.begun).eq([300; 2]));
    assert_eq!(ledger.member(PAIR[1]).unwrap().standing, Standing::Away);
    assert_eq!(run.reporter.poll_saved(&run.outbox).unwrap().0.sequence, 101);
}

#[test]
fn counts_that_the_ledger_has_long_lacked_are_kept_in_one_record() {
    let mut run = Run::new(&Ledger::new(), 0, 7);
    for second in 0..=60 {
        run.time_ms = second * 1_000;
        run.gather(vec![begun(1)]);
        run.reporter.poll_batch(run.time_ms, [0; 32]);
    }
    let [Record::Counts(counts)] = &run.records()[..] else { panic!("{:?}", run.records()) };
    assert!(counts.body.0.iter().map(|it| it.begun).eq([61; 2]));
}

#[test]
fn a_restored_ledger_reads_no_id_that_another_gave_out() {
    let mut run = Run::new(&Ledger::new(), 0, 7);
    let mut ledger = Ledger::new().restored();
    run.gather(vec![clean(1)]);
    run.reporter.handle_epoch(ledger.epoch);
    // The dispatcher had begun this one before.
    run.gather(vec![clean(2)]);
    run.gather(vec![clean(3)]);
    run.submit(&mut ledger);
    assert_eq!(ledger.judge.tally().clean_hops, 1);
}
