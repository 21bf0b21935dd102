//! What the ledger relies on: observations count once, and a snapshot changes nothing.

use std::{collections::BTreeSet, ops::Range};

use hearthmesh_judge::{Judge, VerdictKind};
use hearthmesh_model::Class;
use hearthmesh_protocol::{Batch, BatchId, Cause, Hops, Outcome, Report, decode, encode};
use rand::{Rng, seq::IndexedRandom};
use serde_json::{Value, json};

use crate::bench::{Bench, SECRET, THIRD};

#[test]
fn a_batch_that_is_sent_again_counts_once() {
    let mut bench = Bench::new(Class::Bf16);
    bench.report_clean(THIRD, Cause::Drawn, 1);
    let first = bench.batch.clone();
    bench.batch.id.incarnation += 1;
    bench.report_clean(THIRD, Cause::Drawn, 1);
    let before = bench.judge.clone();
    for batch in [&first, &bench.batch] {
        bench.judge.apply(batch);
    }
    assert!(bench.judge == before && before.tally().clean_hops == 2);
}

/// Another start's batches, each with some hops of `THIRD` and a hit, as a spool that could save none has them.
fn waiting(bench: &mut Bench, sequences: &[u64], begun: u64) -> Vec<Batch> {
    let mut batches = Vec::<Batch>::new();
    for sequence in sequences {
        let hit = bench.hit();
        let mut reports = vec![
            Report::Begun([(THIRD, Hops { begun, ended: 0 })].into()),
            Report::Audit(bench.audit(THIRD, Cause::Drawn, vec![hit])),
        ];
        let before = [(THIRD, begun * batches.len() as u64)].into();
        reports.extend(batches.last().map(|it| Report::Follows(it.id.sequence, before)));
        let id = BatchId { incarnation: 2, sequence: *sequence, ..bench.batch.id };
        batches.push(Batch { id, reports, ..bench.batch.clone() });
    }
    batches
}

#[test]
fn batches_count_once_each_in_any_order_and_however_often_they_come() {
    let mut bench = Bench::new(Class::Bf16);
    // So many hops that no verdict ends the count.
    let batches = waiting(&mut bench, &[2, 3, 4, 9, 10, 20, 21, 40], 1 << 48);
    for _ in 0..300 {
        let (mut judge, mut given) = (bench.judge.clone(), BTreeSet::new());
        while given.len() < batches.len() {
            let batch = batches.choose(&mut bench.rng).unwrap();
            assert_eq!(judge.has_applied(batch.id), !given.insert(batch.id));
            assert_eq!(judge.apply(batch), []);
            assert_eq!(judge.tally().hits, given.len() as u64);
        }
    }
}

#[test]
fn hits_that_overtake_other_batches_are_counted_among_those_batches_hops() {
    let mut bench = Bench::new(Class::Bf16);
    let mut batches = waiting(&mut bench, &[1, 2, 3, 4, 5, 6], 1 << 48);
    // Nearly all hops are in the first, which never comes.
    for batch in &mut batches[1..] {
        batch.reports[0] = Report::Begun([(THIRD, Hops { begun: 1, ended: 1 })].into());
    }
    let is_flagged = |batches: &[Batch]| {
        let mut judge = bench.judge.clone();
        batches.iter().any(|it| !judge.apply(it).is_empty())
    };
    assert!(!is_flagged(&batches[1..]));
    batches.iter_mut().for_each(|it| it.reports.truncate(2));
    assert!(is_flagged(&batches[1..]), "without those hops they would convict");
}

/// Bug 580.
#[test]
fn hits_that_overtake_the_same_hops_are_diluted_at_most_twofold() {
    let mut bench = Bench::new(Class::Bf16);
    let sequences = Vec::from_iter(1..=30);
    let mut hits_to_convict = |hops: u64, first: usize| {
        // The volunteer was honest for the first `hops`, and all after them are hits.
        let mut batches = waiting(&mut bench, &sequences, 1);
        batches[0].reports = vec![Report::Begun([(THIRD, Hops { begun: hops, ended: 0 })].into())];
        for (more, batch) in (0..).zip(&mut batches[1..]) {
            batch.reports[2] = Report::Follows(more + 1, [(THIRD, hops + more)].into());
        }
        let mut judge = bench.judge.clone();
        batches[first..].iter().any(|it| !judge.apply(it).is_empty()).then(|| judge.tally().hits)
    };
    let mut convictions = 0;
    for hops in (8..44).map(|it| 1 << it) {
        let [in_order, overtaking, of_twice] = [(hops, 0), (hops, 1), (2 * hops, 0)]
            .map(|(hops, first)| hits_to_convict(hops, first).unwrap_or(u64::MAX));
        assert!((in_order..=of_twice).contains(&overtaking), "{overtaking} hits among {hops}");
        convictions += u32::from(of_twice < u64::MAX);
    }
    assert!(convictions > 3);
}

#[test]
fn hops_that_were_brought_along_before_a_hit_began_are_brought_again() {
    let mut bench = Bench::new(Class::Bf16);
    let first = waiting(&mut bench, &[1, 2], 1 << 48).remove(1);
    bench.judge.apply(&first);
    bench.pass_hours(1);
    for mut batch in waiting(&mut bench, &[3, 4, 5, 6, 7, 8, 9], 1).split_off(1) {
        batch.reports[2] = Report::Follows(batch.id.sequence - 1, [(THIRD, 1 << 48)].into());
        assert_eq!(bench.judge.apply(&batch), []);
    }
}

/// One start of a gateway, as far as `THIRD` goes.
#[derive(Default)]
struct Start {
    judge_ms: u64,
    /// For each batch, its hops and the judge's time as it was known when they began.
    hops: Vec<(Range<u64>, u64)>,
    /// The hop of each hit, by its request.
    hits: Vec<(Value, u64)>,
    /// The unsaved batches, each with its count of those.
    waiting: Vec<(Batch, u64)>,
}

impl Start {
    /// Adds a batch as the spool does. Its hit, if it has one, may be in a hop of an earlier batch.
    fn add(&mut self, bench: &mut Bench, incarnation: u64) {
        let begun = 1 << *[0, 7, 20, 36, 38, 40, 42].choose(&mut bench.rng).unwrap();
        let first = self.hops.last().map_or(0, |it| it.0.end);
        self.hops.push((first..first + begun, self.judge_ms));
        let mut reports = vec![Report::Begun([(THIRD, Hops { begun, ended: 0 })].into())];
        let recent = &self.hops[self.hops.len().saturating_sub(2)..];
        let hop = recent.choose(&mut bench.rng).filter(|_| bench.rng.random_bool(0.4));
        if let Some((hops, judge_ms)) = hop {
            let hit = bench.hit();
            let Outcome::Beyond { row_proof, .. } = &hit else { unreachable!() };
            let at = if bench.rng.random() { hops.start } else { hops.end - 1 };
            self.hits.push((json!(row_proof.hop.request), at));
            let mut audit = bench.audit(THIRD, Cause::Drawn, vec![hit]);
            audit.begun_after_ms = *judge_ms;
            reports.push(Report::Audit(audit));
        }
        let before = hop.map(|_| (THIRD, self.waiting.iter().map(|it| it.1).sum()));
        let follows = self.waiting.last().map(|it| it.0.id.sequence);
        reports.extend(follows.map(|it| Report::Follows(it, before.into_iter().collect())));
        let sequence = self.hops.len() as u64;
        let id = BatchId { gateway: incarnation as u16 % 2, incarnation, sequence };
        self.waiting.push((Batch { id, reports, ..bench.batch.clone() }, begun));
    }
}

/// Bugs 304 and 580.
#[test]
fn a_verdicts_run_holds_all_hops_between_its_hits_whatever_batches_come_late_twice_or_never() {
    let (mut bench, mut verdicts) = (Bench::new(Class::Bf16), 0);
    for round in 0..10_000 {
        let (mut judge, mut hits) = (bench.judge.clone(), BTreeSet::new());
        let mut starts = Vec::from_iter((0..=round % 3).map(|_| Start::default()));
        let mut copies = Vec::new();
        let verdict = (0..300).find_map(|step| {
            bench.batch.time_ms = step * 10 + bench.rng.random_range(0..30);
            let at = bench.rng.random_range(0..starts.len());
            let start = &mut starts[at];
            let batch = match bench.rng.random_range(0..10 + round % 2 * 8) {
                0..4 => {
                    start.add(&mut bench, at as u64 + 2);
                    copies.extend(start.waiting.last().map(|it| it.0.clone()));
                    None
                }
                10.. if !start.waiting.is_empty() => Some(start.waiting.remove(0).0),
                4..7 if round % 5 > 1 => {
                    start.judge_ms = judge.now_ms();
                    None
                }
                _ => copies[copies.len().saturating_sub(8)..].choose(&mut bench.rng).cloned(),
            }?;
            if batch.reports.iter().any(|it| matches!(it, Report::Audit(_))) {
                hits.insert(batch.id);
            }
            let verdict =
                judge.apply(&batch).into_iter().find(|it| it.kind == VerdictKind::Flagged);
            assert_eq!(judge.tally().hits, hits.len() as u64, "round {round}");
            verdict
        });
        let Some(verdict) = verdict else { continue };
        let run = &json!(verdict.evidence)["proof"];
        let hits = run["hits"].as_array().unwrap();
        let first = hits.iter().filter_map(|it| it["after"]["begun"].as_u64()).min().unwrap();
        let is_in_run = |id: &Value| hits.iter().any(|it| it["row_proof"]["hop"]["request"] == *id);
        let between = starts.iter().filter_map(|start| {
            let hops = start.hits.iter().filter(|it| is_in_run(&it.0)).map(|it| it.1);
            Some(hops.clone().max()? - hops.min()? + 1)
        });
        assert!(run["hops"]["begun"].as_u64().unwrap() - first >= between.sum(), "round {round}");
        verdicts += 1;
    }
    assert!(verdicts > 5_000, "{verdicts}");
}

#[test]
fn a_hit_counts_once_whatever_batch_brings_it() {
    let mut bench = Bench::new(Class::Bf16);
    let hit = bench.hit();
    for cause in [Cause::Drawn, Cause::LookBack, Cause::Asked, Cause::Drawn] {
        bench.batch.id.incarnation += 1;
        let audit = bench.audit(THIRD, cause, vec![hit.clone()]);
        bench.submit(vec![Report::Audit(audit)]);
    }
    assert_eq!((bench.judge.tally().hits, bench.flagged()), (1, vec![]));
}

#[test]
fn a_replica_restored_before_every_batch_writes_the_same_evidence() {
    let mut bench = Bench::new(Class::Bf16);
    let (push, mut snapshot, mut verdicts) = (bench.input(1), encode(&bench.judge), Vec::new());
    for _ in 0..600 {
        bench.steer(THIRD, &push, 0.5);
        let mut replica: Judge = decode(&snapshot).expect("its own snapshot");
        verdicts.extend(replica.apply(&bench.batch));
        snapshot = encode(&replica);
    }
    assert_eq!(snapshot, encode(&bench.judge));
    let files = [&verdicts, &bench.verdicts].map(|all| all[0].evidence.sign(&SECRET.signer()));
    assert_eq!(files[0], files[1]);
}
