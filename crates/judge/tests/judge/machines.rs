//! A machine that serves several stages is one node.

use hearthmesh_judge::{BadEvidence, Budget, Evidence, HITS_MIN, VerdictKind};
use hearthmesh_model::{Class, STAGES_DEFAULT};
use hearthmesh_protocol::{
    Audit, Cause, Enrolment, Identity, Name, Outcome, Report, Rules, StageSet, Terms, VolunteerId,
    placed::{LinkUse, Machines},
};
use rand::Rng;

use crate::{
    bench::{Bench, FOURTH, GLITCHY, MODEL, SECRET, THIRD, identity, requests, stage_of},
    links::{self, convict},
    vetting,
};

const FIFTH: VolunteerId = VolunteerId(4);

/// One pipeline, in a pool with a language model. `terms` may replace a founder's.
fn pool(
    (budget, class, rules): (Budget, Class, Rules),
    seed: u64,
    terms: impl Fn(VolunteerId) -> Option<Terms>,
) -> Bench {
    let mut bench = Bench::with(budget, 0, class, seed);
    bench.judge.follow(rules);
    bench.submit(vec![vetting::pool(vetting::ROOT, |it| it.manifest = vec![1; 32])]);
    for id in (0..STAGES_DEFAULT as u32).map(VolunteerId) {
        let Report::Enrol(usual) = bench.enrolment(id) else { unreachable!() };
        let invitation = terms(id).map_or(usual.invitation, Into::into);
        bench.submit(vec![Report::Enrol(Enrolment { invitation, ..usual })]);
    }
    bench
}

/// The operator has invited the third stage and the fourth as one machine.
fn numbered(id: VolunteerId) -> Option<Terms> {
    let name = Name { stage: stage_of(id), index: 0 };
    let terms = Terms::named(name.serial_on_machine(7), name, hearthmesh_protocol::Cell::FIRST);
    [THIRD, FOURTH].contains(&id).then_some(terms)
}

fn with_machine(class: Class) -> Bench {
    pool((Budget::default(), class, Rules::V4), 1, numbered)
}

fn follower(bench: &Bench, id: VolunteerId) -> Option<VolunteerId> {
    let (roster, machines) = (bench.judge.roster(), Machines::of(bench.judge.roster()));
    machines.followers(roster).find(|pair| pair.0 == id).map(|pair| pair.1)
}

fn hit(bench: &mut Bench, id: VolunteerId) {
    let x = bench.input(1);
    let outcome = bench.examine(id, &x, &x, None).0;
    bench.report(id, Cause::Drawn, outcome);
}

/// A request in `exact` through both stages, of which one may be `bad`.
fn audit_both(bench: &mut Bench, cause: Cause, bad: Option<VolunteerId>) {
    let find = |id| if bad == Some(id) { bench.hit_in(true) } else { bench.clean() };
    let outcomes = [THIRD, FOURTH].map(find).into();
    let audit =
        Audit { exact: StageSet::first(STAGES_DEFAULT), ..bench.audit(THIRD, cause, outcomes) };
    bench.submit(vec![Report::Audit(audit)]);
}

#[test]
fn a_machines_stages_are_neighbours_in_exact_and_kept_apart_in_any_other_class() {
    let mut bench = with_machine(Class::Exact);
    bench.pass_hours(31 * 24);
    assert_eq!([THIRD, FOURTH].map(|id| follower(&bench, id)), [Some(FOURTH), None]);
    let Report::Enrol(usual) = bench.enrolment(FOURTH) else { unreachable!() };
    let invitation = numbered(FOURTH).unwrap().into();
    bench.submit(vec![Report::Enrol(Enrolment { invitation, class: Class::Bf16, ..usual })]);
    for bench in [bench, with_machine(Class::Bf16)] {
        assert!(bench.are_separated(THIRD, FOURTH) && follower(&bench, THIRD).is_none());
    }
}

#[test]
fn hits_on_two_stages_add_up_to_one_verdict_whose_evidence_holds() {
    let mut bench = with_machine(Class::Bf16);
    [THIRD, THIRD, FOURTH].into_iter().for_each(|id| hit(&mut bench, id));
    assert_eq!(bench.flagged(), [FOURTH]);
    let is_flagged = |id| bench.judge.roster().is_flagged(id);
    assert_eq!([THIRD, FOURTH, FIFTH].map(is_flagged), [true, true, false]);
    let file = bench.verdicts[0].evidence.sign(&SECRET.signer());
    let evidence = Evidence::open(&file, SECRET.signer().public_key()).unwrap();
    assert_eq!(evidence.check(&MODEL, hearthmesh_audit::recheck), Ok(()));
    bench.judge.sign(&bench.verdicts, &Identity::generate());
    let keys = Vec::from_iter(bench.judge.roster().flags.iter().map(|it| it.key));
    assert_eq!(keys, [FOURTH, THIRD].map(|id| identity(id).public_key()));
}

#[test]
fn evidence_against_a_machine_takes_no_row_of_a_stranger() {
    let mut bench = with_machine(Class::Bf16);
    let x = bench.input(1);
    let strangers = bench.examine(FIFTH, &x, &x, None).0;
    bench.report(THIRD, Cause::Drawn, strangers);
    [THIRD, FOURTH].into_iter().for_each(|id| hit(&mut bench, id));
    let found = bench.verdicts[0].evidence.check(&MODEL, hearthmesh_audit::recheck);
    assert_eq!(found, Err(BadEvidence::OtherHop(1)));
}

#[test]
fn up_to_version_3_each_name_stood_alone() {
    let link = |id: VolunteerId| {
        let own = links::machine(1).at_offset(id.0 as usize % 2).numbered(1 + id.0 as u16 % 2);
        [THIRD, FOURTH].contains(&id).then(|| own.terms(stage_of(id)))
    };
    for (rules, is_one) in [(Rules::V3, false), (Rules::V4, true)] {
        let mut bench = pool((Budget::default(), Class::Exact, rules), 1, link);
        assert_eq!(bench.are_separated(THIRD, FOURTH), !is_one);
        hit(&mut bench, THIRD);
        assert_eq!(bench.orders(FOURTH).quarantined, is_one);
        [THIRD, FOURTH].into_iter().for_each(|id| hit(&mut bench, id));
        assert_eq!(bench.flagged().len(), usize::from(is_one));
    }
}

#[test]
fn one_request_is_one_hit_however_many_of_its_stages_are_bad() {
    let mut bench = with_machine(Class::Exact);
    for count in 1..=HITS_MIN {
        assert!(bench.flagged().is_empty());
        let hit = bench.hit_in(true);
        let audit = bench.audit(THIRD, Cause::Drawn, vec![hit.clone(), hit]);
        bench.submit(vec![Report::Audit(audit)]);
        assert_eq!(bench.judge.tally().hits, u64::from(count));
    }
    assert_eq!(bench.flagged(), [THIRD]);
}

/// Or an honest machine's stray hits would lie closer together than they do among its hops.
#[test]
fn a_machines_hits_lie_among_the_hops_of_all_its_stages() {
    let hits_to_convict = |busy: VolunteerId| {
        let mut bench = pool((GLITCHY, Class::Exact, Rules::V4), 1, numbered);
        (1..60).find(|_| {
            let hit = bench.hit_in(true);
            bench.report(THIRD, Cause::Drawn, hit);
            bench.begin(busy, 100_000);
            !bench.flagged().is_empty()
        })
    };
    assert_eq!([THIRD, FOURTH].map(hits_to_convict), [None, None]);
    assert!(hits_to_convict(FIFTH).is_some());
}

#[test]
fn a_case_falls_on_every_stage_and_lasts_as_many_requests_as_a_single_ones() {
    let mut bench = with_machine(Class::Exact);
    hit(&mut bench, THIRD);
    assert!(bench.orders(FOURTH) == bench.orders(THIRD) && bench.orders(FOURTH).look_backs == 1);
    assert!(!bench.orders(FIFTH).quarantined);
    let served = (0..10_000).take_while(|_| {
        let is_held = bench.orders(FOURTH).quarantined;
        audit_both(&mut bench, Cause::Quarantine, None);
        is_held
    });
    assert_eq!(served.count(), 2150);
}

#[test]
fn a_second_silence_is_a_machines_second_at_whichever_stage() {
    let mut bench = with_machine(Class::Exact);
    let terms = [THIRD, FOURTH].map(|silent| {
        let mut audit = bench.audit(silent, Cause::Drawn, vec![Outcome::Unseen]);
        audit.findings.unopened = StageSet::only(stage_of(silent));
        bench.submit(vec![Report::Audit(audit), Report::Withheld(silent)]);
        let served = (0..10_000).take_while(|_| {
            let are_held = [THIRD, FOURTH].map(|id| bench.orders(id).withheld);
            assert_eq!(are_held[0], are_held[1]);
            audit_both(&mut bench, Cause::Quarantine, None);
            are_held[0]
        });
        served.count()
    });
    assert_eq!(terms, [2150, 4300]);
    assert_eq!(bench.judge.roster().stops.len(), 4, "both names, under two marks each");
    assert!(bench.named(VerdictKind::Flagged).is_empty());
}

#[test]
fn a_machine_that_splits_its_share_between_its_stages_is_flagged_in_time() {
    for seed in 0..40 {
        let mut bench = pool((Budget::LANGUAGE, Class::Exact, Rules::V4), seed, numbered);
        // Failed attempts dilute its hits, nearly as far as the proof allows.
        let flagged_after = (0..1850).position(|request| {
            bench.begin(THIRD, 4000);
            let bad = (request % 20 == 0).then(|| [THIRD, FOURTH][request / 20 % 2]);
            let causes = [THIRD, FOURTH].map(|id| bench.orders(id).drawn);
            if bench.rng.random_bool(0.208) || causes.contains(&true) {
                audit_both(&mut bench, Cause::Drawn, bad);
            } else {
                bench.submit(vec![Report::Begun(
                    [THIRD, FOURTH].map(|id| (id, requests(1))).into(),
                )]);
            }
            !bench.flagged().is_empty()
        });
        assert!(flagged_after.is_some(), "seed {seed}");
        assert!(bench.judge.tally().hits <= u64::from(Budget::LANGUAGE.hits_needed()));
    }
}

/// It has the link, and so every number of a use, but not the secret that the other's key file gives.
#[test]
fn nobody_joins_a_strangers_machine() {
    let own = |id: VolunteerId| -> Option<LinkUse> {
        let secret = links::link().claim([id.0 as u8; 32]);
        [THIRD, FOURTH]
            .contains(&id)
            .then(|| secret.at_offset(id.0 as usize - 2).numbered(id.0 as u16))
    };
    let terms = |id| Some(own(id)?.terms(stage_of(id)));
    let mut bench = pool((Budget::default(), Class::Exact, Rules::V4), 1, terms);
    assert_eq!(follower(&bench, THIRD), None);
    convict(&mut bench, FOURTH);
    assert!(!bench.judge.roster().is_flagged(THIRD) && !bench.orders(THIRD).quarantined);
}

/// A gateway says so again each time that it asks for the other stage's.
#[test]
fn a_hop_that_one_stage_shows_never_makes_up_for_anothers() {
    let mut bench = with_machine(Class::Exact);
    let mut audit = bench.audit(THIRD, Cause::Drawn, vec![Outcome::Unseen; 2]);
    audit.findings.unopened = [THIRD, FOURTH].into_iter().map(stage_of).collect();
    let request = audit.request;
    bench.submit(vec![Report::Audit(audit)]);
    for (shown, is_held) in [(FOURTH, true), (FOURTH, true), (THIRD, false)] {
        bench.submit(vec![Report::Shown(shown, request)]);
        assert_eq!([THIRD, FOURTH].map(|id| bench.orders(id).withheld), [is_held; 2]);
    }
}
