//! Who may come back after a verdict.

use hearthmesh_judge::VerdictKind;
use hearthmesh_model::{Class, STAGES_DEFAULT};
use hearthmesh_protocol::{Ban, Cause, Report, VolunteerId};

use crate::{
    bench::{Bench, THIRD},
    restores::{deliver, restore},
    vetting::{VERIFIER, founding, key},
};

fn convicted(in_exact: bool) -> Bench {
    let mut bench = Bench::new(Class::Bf16);
    while bench.verdicts.is_empty() {
        let hit = bench.hit_in(in_exact);
        bench.report(THIRD, Cause::Drawn, hit);
    }
    bench
}

/// Whether the key with this `number` serves in `class`, after asking in the place of `s3-<index>`.
fn comes_back(bench: &mut Bench, number: u32, index: u32, class: Class) -> bool {
    let id = VolunteerId(THIRD.0 + (100 + number) * STAGES_DEFAULT as u32);
    let Report::Enrol(mut enrolment) = bench.enrolment(id) else { unreachable!() };
    (enrolment.invitation.terms.formerly, enrolment.class) = (Some(index), class);
    bench.submit(vec![Report::Enrol(enrolment.clone())]);
    bench.judge.roster().members.values().any(|it| (it.key, it.class) == (enrolment.key, class))
}

#[test]
fn one_flagged_on_drift_comes_back_once_and_in_exact_only_and_the_ledger_links_its_names() {
    let mut bench = convicted(false);
    assert!(!comes_back(&mut bench, 0, 0, Class::Bf16));
    assert!(
        comes_back(&mut bench, 0, 0, Class::Exact) && comes_back(&mut bench, 0, 0, Class::Exact)
    );
    assert!(
        !comes_back(&mut bench, 0, 0, Class::Bf16) && !comes_back(&mut bench, 1, 0, Class::Exact)
    );
    let [flagged, back] = &bench.verdicts[..] else { panic!("{:?}", bench.verdicts) };
    assert_eq!((back.kind, back.formerly), (VerdictKind::Readmitted, Some(flagged.name)));
    assert!(back.name != flagged.name && bench.judge.roster().is_flagged(THIRD));
}

#[test]
fn nobody_comes_back_for_one_flagged_in_exact_or_not_at_all() {
    let mut bench = convicted(true);
    assert!(
        !comes_back(&mut bench, 0, 0, Class::Exact) && !comes_back(&mut bench, 0, 1, Class::Exact)
    );
}

#[test]
fn a_ledger_that_has_lost_a_flag_links_its_successors_names_again_once() {
    let (mut bench, mut before) = (convicted(false), Bench::new(Class::Bf16));
    before.submit(vec![founding(|it| it.evidence = key(VERIFIER).public_key())]);
    assert!(comes_back(&mut bench, 0, 0, Class::Exact));
    bench.judge.sign(&[], &key(VERIFIER));
    let bindings = Vec::from_iter(bench.judge.roster().register.signed_bindings());
    restore(&mut bench, &before.judge);
    for _ in 0..2 {
        deliver(&mut bench, vec![Report::Bindings(bindings.clone())]);
        bench.pass_hours(25);
    }
    let [_, lost, again] = &bench.verdicts[..] else { panic!("{}", bench.verdicts.len()) };
    assert_eq!((again.kind, again.name, again.formerly), (lost.kind, lost.name, lost.formerly));
}

#[test]
fn a_flag_that_comes_back_after_a_restore_keeps_its_grounds() {
    for in_exact in [true, false] {
        let (mut bench, mut before) = (convicted(in_exact), Bench::new(Class::Bf16));
        before.submit(vec![founding(|it| it.evidence = key(VERIFIER).public_key())]);
        bench.judge.sign(&bench.verdicts, &key(VERIFIER));
        let flag = bench.judge.roster().flags[0];
        restore(&mut bench, &before.judge);
        bench.judge.apply_ban(Ban::Flag(flag));
        assert_eq!(comes_back(&mut bench, 0, 0, Class::Exact), !in_exact);
        assert!(!comes_back(&mut bench, 1, 0, Class::Exact));
    }
}
