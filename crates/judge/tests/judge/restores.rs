//! A batch that was made for one ledger counts alike in another, which was restored from an older backup.

use hearthmesh_judge::{Budget, Judge, must_wait, vet};
use hearthmesh_model::Class;
use hearthmesh_protocol::{message::Refusal, *};
use rand::{Rng, seq::SliceRandom};

use crate::{
    bench::{Bench, THIRD, identity, requests},
    vetting::{AUDITORS, GATEWAY, ISSUER, ROOT, VERIFIER, founding, key, signed},
};

/// A pool in which `s3-0` joined after the backup that is given too, and the legend of a gateway there.
fn joined_since_a_backup(budget: Budget) -> (Bench, Judge, Legend) {
    let mut bench = Bench::with(budget, 0, Class::Bf16, 1);
    bench.submit(vec![founding(|it| it.evidence = key(VERIFIER).public_key())]);
    let backup = bench.judge.clone();
    bench.submit((0..8).map(|id| bench.enrolment(VolunteerId(id))).collect());
    bench.judge.sign(&[], &key(VERIFIER));
    let bindings = Vec::from_iter(bench.judge.roster().register.bound.values().copied());
    let keys = bindings.iter().map(|it| (it.member, it.key)).collect();
    (bench, backup, Legend { keys, bindings })
}

fn restore(bench: &mut Bench, backup: &Judge) {
    bench.judge = backup.clone();
    bench.judge.handle_loss();
}

/// As a verifier applies it. False if it has to wait.
fn deliver(bench: &mut Bench, reports: Vec<Report>) -> bool {
    bench.batch.id.sequence += 1;
    let mut batch = Batch { reports, ..bench.batch.clone() };
    if must_wait(bench.judge.roster(), &batch) {
        return false;
    }
    bench.verdicts.extend(bench.judge.resolve(&mut batch));
    vet(key(ROOT).public_key(), bench.judge.roster(), &mut batch);
    bench.verdicts.extend(bench.judge.apply(&batch));
    bench.judge.sign(&[], &key(VERIFIER));
    true
}

fn hit(bench: &mut Bench) -> Audit {
    let hit = bench.hit();
    signed(bench, hit, &AUDITORS)
}

/// The key of the one who is flagged, and the strength of the evidence, which falls with the length of its run.
fn blamed(bench: &Bench) -> (PublicKey, f64) {
    let [verdict] = &bench.verdicts[..] else { panic!("{} verdicts", bench.verdicts.len()) };
    let summary = verdict.evidence.summary();
    (summary.key, summary.steps.last().unwrap().log10_e_value)
}

fn standings(bench: &Bench, keys: [PublicKey; 2]) -> [Option<Standing>; 2] {
    let members = &bench.judge.roster().members;
    keys.map(|key| members.values().find(|it| it.key == key).map(|it| it.standing))
}

#[test]
fn hits_and_counts_stay_with_their_key_whoever_joins_first() {
    let (mut bench, backup, legend) = joined_since_a_backup(Budget::default());
    let hits = [(); 3].map(|()| Report::Audit(hit(&mut bench)));
    let begun = Report::Begun([(THIRD, requests(77))].into());
    deliver(&mut bench, [std::slice::from_ref(&begun), &hits].concat());
    let expected = (identity(THIRD).public_key(), blamed(&bench).1);
    for _ in 0..50 {
        bench.verdicts.clear();
        bench.judge = backup.clone();
        // With no gap, the lost ids are given out again, as when more have joined than any gap holds.
        if bench.rng.random() {
            bench.judge.handle_loss();
        }
        let mut joiners = Vec::from_iter((0..16).map(VolunteerId));
        joiners.shuffle(&mut bench.rng);
        joiners.truncate(bench.rng.random_range(0..16));
        bench.submit(joiners.into_iter().map(|it| bench.enrolment(it)).collect());
        for report in [&begun].into_iter().chain(&hits) {
            assert!(deliver(&mut bench, vec![report.clone(), Report::Legend(legend.clone())]));
        }
        assert_eq!(blamed(&bench), expected);
    }
}

#[test]
fn a_digest_will_do_only_where_the_ids_have_the_same_keys() {
    let (mut bench, backup, legend) = joined_since_a_backup(Budget::default());
    let begun = Report::Begun(legend.keys.keys().map(|id| (*id, requests(1))).collect());
    let reports = vec![begun, Report::LegendDigest(legend.digest())];
    assert!(deliver(&mut bench, reports.clone()));
    bench.judge = backup;
    assert!(!deliver(&mut bench, reports.clone()));
    bench.submit((0..8).rev().map(|id| bench.enrolment(VolunteerId(id))).collect());
    assert!(!deliver(&mut bench, reports));
}

#[test]
fn only_a_binding_that_the_verifiers_signed_makes_a_member() {
    let (mut bench, backup, Legend { bindings, .. }) = joined_since_a_backup(Budget::default());
    restore(&mut bench, &backup);
    let (own, thief) = (bindings[0], key(GATEWAY).public_key());
    let forged = [ISSUER, GATEWAY].map(|it| own.signed(&key(it)));
    let changed =
        [Binding { key: thief, ..own }, Binding { state: BindingState::Contested, ..own }];
    deliver(&mut bench, vec![Report::Bindings([forged, changed].concat())]);
    assert!(bench.judge.roster().members.is_empty());
    deliver(&mut bench, vec![Report::Bindings(vec![own, own])]);
    assert_eq!(bench.judge.roster().register.bound[&own.terms.serial], own);
    assert_eq!(standings(&bench, [own.key, thief]), [Some(Standing::Away), None]);
}

#[test]
fn two_keys_of_one_invitation_are_both_out_for_good_and_only_the_signer_of_hits_is_blamed() {
    let (mut bench, backup, legend) = joined_since_a_backup(Budget::default());
    let hits = [(); 3].map(|()| Report::Audit(hit(&mut bench)));
    restore(&mut bench, &backup);
    let Report::Enrol(first) = bench.enrolment(THIRD) else { panic!() };
    let second = Enrolment { key: key(20).public_key(), ..first.clone() };
    let keys = [first.key, second.key];
    bench.submit(vec![Report::Enrol(second.clone())]);
    deliver(&mut bench, vec![Report::Bindings(legend.bindings.clone())]);
    assert_eq!(standings(&bench, keys), [Some(Standing::Revoked); 2]);
    assert_eq!(bench.verdicts.len(), 0);

    bench.pass_hours(25);
    bench.submit(vec![Report::Enrol(first.clone()), Report::Enrol(second)]);
    assert_eq!(standings(&bench, keys), [None; 2]);
    let register = &bench.judge.roster().register;
    let admit = |key| register.admit(register.pool.as_ref().unwrap(), (&first.invitation, key), 0);
    assert_eq!(keys.map(Some).map(admit), [Err(Refusal::Contested); 2]);

    deliver(&mut bench, [&hits[..], &[Report::Legend(legend)]].concat());
    assert_eq!(blamed(&bench).0, first.key);
}

#[test]
fn hits_that_come_with_no_count_convict_once_each_in_a_run_that_is_taken_to_be_long() {
    for (budget, needed) in [(Budget::default(), 3), (Budget::LANGUAGE, 6)] {
        let [once, thrice] = [1, 3].map(|copies| {
            let (mut bench, backup, Legend { bindings, .. }) = joined_since_a_backup(budget);
            restore(&mut bench, &backup);
            for _ in 0..needed {
                assert_eq!(bench.verdicts.len(), 0);
                let mut audit = hit(&mut bench);
                audit.route.iter_mut().for_each(|id| *id = VolunteerId::NOBODY);
                let reports = vec![Report::Audit(audit), Report::Bindings(bindings.clone())];
                (0..copies).for_each(|_| _ = deliver(&mut bench, reports.clone()));
            }
            blamed(&bench)
        });
        assert_eq!((once, once.0), (thrice, identity(THIRD).public_key()));
    }
}
