//! Hits and hops count once each, under their keys, in whatever order they come and in whichever ledger.

use std::collections::BTreeSet;

use hearthmesh_judge::Budget;
use hearthmesh_protocol::*;
use hearthmesh_trust::reporter::import_spool;
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::rig::*;

/// A run that has found three hits among 77,000 hops, and what the ledger that it began with makes of them.
fn three_hits() -> (Run, (PublicKey, f64)) {
    let mut ledger = Ledger::new();
    let mut run = Run::new(&ledger, 0, 7);
    run.gather(vec![begun(77_000), hit(1), hit(2), hit(3)]);
    run.records().iter().for_each(|it| ledger.take(it));
    (run, ledger.blamed().unwrap())
}

#[test]
fn hits_and_their_hops_count_once_under_their_key_whoever_has_joined_a_restored_ledger_first() {
    let ((mut run, expected), rng) = (three_hits(), &mut ChaCha8Rng::seed_from_u64(1));
    assert_eq!(expected.0, key(PAIR[0]).public_key());
    run.reporter.keep_counts(0, &mut run.outbox);
    for _ in 0..50 {
        // With no gap, the lost ids are given out again, as when more have joined than any gap holds.
        let mut ledger = if rng.random() { Ledger::empty().restored() } else { Ledger::empty() };
        let mut joiners = Vec::from_iter(10..18);
        joiners.shuffle(rng);
        joiners[..rng.random_range(0..8)].iter().for_each(|it| ledger.enrol(*it, *it));
        let mut records = [run.records(), run.records()].concat();
        records.shuffle(rng);
        records.iter().for_each(|it| ledger.take(it));
        assert_eq!((ledger.blamed(), ledger.judge.tally().hits), (Some(expected), 3));
    }
}

#[test]
fn hops_that_another_run_told_of_while_a_restore_had_lost_their_volunteer_still_count() {
    let ledger = Ledger::new();
    let (mut finder, mut other) = (Run::new(&ledger, 0, 7), Run::new(&ledger, 1, 8));
    finder.gather(vec![begun(3), hit(1), hit(2), hit(3)]);
    other.gather(vec![begun(76_997)]);
    let mut ledger = Ledger::empty().restored();
    other.submit(&mut ledger);
    ledger.serve(0, &mut finder.outbox);
    assert_eq!(ledger.blamed(), Some(three_hits().1));
}

#[test]
fn a_hit_falls_on_its_signer_though_its_id_has_changed_hands_at_its_gateway() {
    let (mut run, mut ledger) = (Run::new(&Ledger::new(), 0, 7), Ledger::empty());
    run.gather(vec![begun(77_000)]);
    ledger.enrol(12, 12);
    run.roster = ledger.judge.roster().clone();
    run.gather(vec![hit(1), hit(2), hit(3)]);
    ledger.serve(0, &mut run.outbox);
    assert_eq!(ledger.blamed(), Some(three_hits().1));
}

#[test]
fn so_does_one_whose_volunteer_a_restore_has_lost_before_its_first_hop_was_reported() {
    let (mut run, mut ledger) = (Run::new(&Ledger::new(), 0, 7), Ledger::empty());
    run.reporter.remember_members(&run.roster);
    run.roster = ledger.judge.roster().clone();
    run.gather(vec![begun(77_000), hit(1), hit(2), hit(3)]);
    ledger.serve(0, &mut run.outbox);
    assert_eq!(ledger.blamed(), Some(three_hits().1));
}

#[test]
fn hits_that_come_with_no_count_convict_once_each_in_a_run_that_is_taken_to_be_long() {
    for (budget, enough) in [(Budget::default(), 3), (Budget::LANGUAGE, 6)] {
        let [counted, once, thrice] = [(1, 1 << 20), (1, 0), (3, 0)].map(|(runs, hops)| {
            let mut ledger = Ledger::with_budget(budget);
            let mut runs = Vec::from_iter((0..runs).map(|run| Run::new(&Ledger::new(), 0, run)));
            for number in 0..enough {
                for run in &mut runs {
                    run.gather(vec![begun(hops), hit(number)]);
                    ledger.serve(0, &mut run.outbox);
                }
            }
            (ledger.blamed().unwrap(), ledger.judge.tally().hits)
        });
        assert_eq!([once, thrice], [counted; 2]);
    }
}

#[test]
fn the_ledger_drops_the_totals_of_volunteers_that_it_has_forgotten() {
    let mut ledger = Ledger::new();
    let mut run = Run::new(&ledger, 0, 7);
    run.gather(vec![begun(1), Report::Leave(SECOND)]);
    run.submit(&mut ledger);
    let before = encode(&ledger.intake).len();
    for hour in 1..=49 {
        run.time_ms = hour * 3_600_000;
        run.gather(vec![Report::Begun([(FIRST, Hops { begun: 1, ended: 0 })].into())]);
        run.submit(&mut ledger);
    }
    assert!(ledger.member(PAIR[1]).is_none() && encode(&ledger.intake).len() < before);
}

/// One run, as far as the first stage goes.
struct Tracked {
    run: Run,
    hops: u64,
    /// The judge's time, as the run knows it.
    judge_ms: u64,
    /// The request and the hop of each hit.
    hits: Vec<(RequestId, u64)>,
}

impl Tracked {
    fn work(&mut self, number: u32, rng: &mut impl Rng) {
        let more = 1 << *[0, 7, 20, 36, 38, 40, 42].choose(rng).unwrap();
        let hop = if rng.random() { self.hops } else { self.hops + more - 1 };
        self.hops += more;
        self.run.gather(vec![begun(more)]);
        if rng.random_bool(0.4) {
            self.hits.push((request(number), hop));
            let audit = Audit { begun_after_ms: self.judge_ms, ..large_hit(number, 9) };
            self.run.gather(vec![Report::Audit(audit)]);
        }
    }
}

#[test]
fn a_verdicts_run_holds_all_hops_between_its_hits_whatever_records_come_late_twice_or_never() {
    let (founded, mut verdicts) = (Ledger::new(), 0);
    for seed in 0..300 {
        let (rng, mut ledger) = (&mut ChaCha8Rng::seed_from_u64(seed), founded.clone());
        let start = |run| Run::new(&founded, run as u16 % 2, run);
        let track = |run| Tracked { run, hops: 0, judge_ms: 0, hits: Vec::new() };
        let mut runs = Vec::from_iter((0..=seed % 3).map(start).map(track));
        let mut delivered = BTreeSet::new();
        for step in 0..300 {
            let at = rng.random_range(0..runs.len());
            let tracked = &mut runs[at];
            tracked.run.time_ms = u64::from(step) * 10 + rng.random_range(0..30);
            match rng.random_range(0..12) {
                0..4 => tracked.work(step, rng),
                4..6 if seed % 2 == 0 => _ = tracked.run.submit(&mut ledger),
                6 => tracked.run.reporter.keep_counts(tracked.run.time_ms, &mut tracked.run.outbox),
                7..9 if seed % 5 > 1 => tracked.judge_ms = ledger.judge.now_ms(),
                _ => {
                    if let Some(record) = tracked.run.records().choose(rng) {
                        delivered.extend(record.finding().map(|_| record.id()));
                        ledger.take(record);
                    }
                }
            }
            assert_eq!(ledger.judge.tally().hits, delivered.len() as u64, "seed {seed}");
            if !ledger.verdicts.is_empty() {
                break;
            }
        }
        let Some(verdict) = ledger.verdicts.first() else { continue };
        let proof = &json!(verdict.evidence)["proof"];
        let hits = proof["hits"].as_array().unwrap();
        let first = hits.iter().filter_map(|it| it["after"]["begun"].as_u64()).min().unwrap();
        let is_in_run = |id| hits.iter().any(|it| it["row_proof"]["hop"]["request"] == json!(id));
        let between = runs.iter().filter_map(|run| {
            let hops = run.hits.iter().filter(|it| is_in_run(it.0)).map(|it| it.1);
            Some(hops.clone().max()? - hops.min()? + 1)
        });
        assert!(proof["hops"]["begun"].as_u64().unwrap() - first >= between.sum(), "seed {seed}");
        verdicts += 1;
    }
    assert!(verdicts > 150, "{verdicts}");
}

#[test]
fn a_spool_of_format_1_counts_once_though_parts_of_it_are_imported_again() {
    let mut ledger = Ledger::new();
    let bindings = Vec::from_iter(ledger.judge.roster().register.bound.values().copied());
    let spool = Vec::from_iter((1..=3).map(|sequence| {
        let id = BatchId { gateway: 0, incarnation: 7, sequence };
        let counts = match sequence {
            1 => begun(77_000),
            _ => Report::Follows(sequence - 1, [(FIRST, 77_000)].into()),
        };
        let reports = vec![counts, Report::Audit(large_hit(sequence as u32, 300_000))];
        let mut batch = Batch { id, time_ms: 0, entropy: [0; 32], reports };
        let pieces = batch.row_proofs_mut().flat_map(RowProof::detach);
        let pieces = pieces.map(|it| (blake3::hash(&it).into(), it)).collect();
        (batch, pieces)
    }));
    for part in [&spool[2..], &spool[1..], &spool[..]] {
        for parcel in import_spool(part.into(), &bindings, (&key(GATEWAYS[0]), 1)) {
            assert_eq!(parcel.record.attachments().count(), parcel.pieces.len());
            ledger.take(&parcel.record);
        }
        assert_eq!(ledger.judge.tally().hits, part.len() as u64);
    }
    assert_eq!(ledger.blamed(), Some(three_hits().1));
}

#[test]
#[should_panic(expected = "they are taken for repeats")]
fn known_issue_k26_the_hits_of_a_resumed_run_count() {
    let is_flagged_by = |later_run| {
        let mut ledger = Ledger::new();
        let (before, after) = ((1..10).map(silence).collect(), (10..19).map(hit).collect());
        for (run, reports) in [(7, before), (later_run, after)] {
            let mut run = Run::new(&ledger, 0, run);
            run.gather(vec![begun(20)]);
            run.gather(reports);
            ledger.serve(0, &mut run.outbox);
        }
        ledger.blamed().is_some()
    };
    assert!(is_flagged_by(8));
    assert!(is_flagged_by(7), "they are taken for repeats");
}
