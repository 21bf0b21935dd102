//! Members that a ledger has lost, since it was restored from a backup from before they joined.

use hearthmesh_judge::{Budget, Judge, vet};
use hearthmesh_model::Class;
use hearthmesh_protocol::{message::Refusal, *};

use crate::{
    bench::{Bench, THIRD},
    vetting::{AUDITORS, GATEWAY, ISSUER, ROOT, VERIFIER, founding, key, signed},
};

/// A pool in which `s3-0` joined after the backup that is given too, and its members' bindings.
fn joined_since_a_backup() -> (Bench, Judge, Vec<Binding>) {
    let mut bench = Bench::with(Budget::default(), 0, Class::Bf16, 1);
    bench.submit(vec![founding(|it| it.evidence = key(VERIFIER).public_key())]);
    let backup = bench.judge.clone();
    bench.submit((0..8).map(|id| bench.enrolment(VolunteerId(id))).collect());
    bench.judge.sign(&[], &key(VERIFIER));
    let bindings = Vec::from_iter(bench.judge.roster().register.bound.values().copied());
    (bench, backup, bindings)
}

pub fn restore(bench: &mut Bench, backup: &Judge) {
    bench.judge = backup.clone();
    bench.judge.handle_loss();
}

/// As a verifier applies it.
pub fn deliver(bench: &mut Bench, reports: Vec<Report>) {
    bench.batch.id.sequence += 1;
    let mut batch = Batch { reports, ..bench.batch.clone() };
    bench.verdicts.extend(bench.judge.resolve(&mut batch));
    vet(key(ROOT).public_key(), bench.judge.roster(), &mut batch);
    bench.verdicts.extend(bench.judge.apply(&batch));
    bench.judge.sign(&[], &key(VERIFIER));
}

fn hit(bench: &mut Bench) -> Audit {
    let hit = bench.hit();
    signed(bench, hit, &AUDITORS)
}

fn standings(bench: &Bench, keys: [PublicKey; 2]) -> [Option<Standing>; 2] {
    let members = &bench.judge.roster().members;
    keys.map(|key| members.values().find(|it| it.key == key).map(|it| it.standing))
}

#[test]
fn only_a_binding_that_the_verifiers_signed_makes_a_member() {
    let (mut bench, backup, bindings) = joined_since_a_backup();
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
#[should_panic(expected = "its first holder is put out")]
fn known_issue_k28_a_second_key_that_is_first_at_the_restored_ledger_expels_the_first() {
    let (mut bench, backup, bindings) = joined_since_a_backup();
    restore(&mut bench, &backup);
    let Report::Enrol(first) = bench.enrolment(THIRD) else { panic!() };
    let second = Enrolment { key: key(20).public_key(), ..first.clone() };
    let keys = [first.key, second.key];
    bench.submit(vec![Report::Enrol(second)]);
    deliver(&mut bench, vec![Report::Bindings(bindings)]);
    assert_ne!(standings(&bench, keys)[0], Some(Standing::Revoked), "its first holder is put out");
}

#[test]
fn two_keys_of_one_invitation_are_both_out_for_good_and_only_the_signer_of_hits_is_blamed() {
    let (mut bench, backup, bindings) = joined_since_a_backup();
    let mut hits = [(); 3].map(|()| Report::Audit(hit(&mut bench)));
    restore(&mut bench, &backup);
    let Report::Enrol(first) = bench.enrolment(THIRD) else { panic!() };
    let second = Enrolment { key: key(20).public_key(), ..first.clone() };
    let keys = [first.key, second.key];
    bench.submit(vec![Report::Enrol(second.clone())]);
    deliver(&mut bench, vec![Report::Bindings(bindings.clone())]);
    assert_eq!(standings(&bench, keys), [Some(Standing::Revoked); 2]);
    assert_eq!(bench.verdicts.len(), 0);

    bench.pass_hours(25);
    bench.submit(vec![Report::Enrol(first.clone()), Report::Enrol(second)]);
    assert_eq!(standings(&bench, keys), [None; 2]);
    let register = &bench.judge.roster().register;
    let admit = |key| register.admit(register.pool.as_ref().unwrap(), (&first.invitation, key), 0);
    assert_eq!(keys.map(Some).map(admit), [Err(Refusal::Contested); 2]);

    deliver(&mut bench, vec![Report::Bindings(bindings)]);
    let (&id, _) = bench.judge.roster().members.iter().find(|(_, it)| it.key == first.key).unwrap();
    hits.iter_mut().for_each(|it| it.map_ids(|_| id));
    deliver(&mut bench, hits.into());
    assert!(bench.verdicts.iter().map(|it| it.evidence.summary().key).eq([first.key]));
}
