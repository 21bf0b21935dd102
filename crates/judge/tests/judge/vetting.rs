//! What the ledger takes from a gateway, which may have been stolen.

use hearthmesh_judge::{VerdictKind, must_wait, vet};
use hearthmesh_model::{Class, STAGES_DEFAULT};
use hearthmesh_protocol::*;
use rand::{Rng, seq::IndexedRandom};

use crate::{
    bench::{Bench, THIRD, WIDTH, identity, stage_of},
    quarantine::raise_sign,
};

pub const ROOT: u8 = 1;
pub const ISSUER: u8 = 2;
pub const GATEWAY: u8 = 3;
pub const AUDITORS: [u8; 2] = [4, 5];
pub const VERIFIER: u8 = 6;

pub fn key(number: u8) -> Identity {
    Identity::from_seed([number; 32])
}

pub fn pool(root: u8, edit: impl FnOnce(&mut Pool)) -> Report {
    let peer = |it| Peer {
        key: key(it).public_key(),
        address: String::new(),
        url: String::new(),
        cell: Default::default(),
    };
    let mut pool = Pool {
        root: key(root).public_key(),
        issuer: key(ISSUER).public_key(),
        stages: STAGES_DEFAULT,
        width: WIDTH,
        max_rows: 1,
        gateways: vec![peer(GATEWAY)],
        auditors: AUDITORS.map(peer).into(),
        verifiers: vec![peer(VERIFIER)],
        ..Pool::default()
    };
    edit(&mut pool);
    Report::Notice(Notice::Pool(pool.sign(&key(root)).unwrap()))
}

/// The first pool file.
pub fn founding(edit: impl FnOnce(&mut Pool)) -> Report {
    pool(ROOT, edit)
}

fn founded(edit: impl FnOnce(&mut Pool)) -> Bench {
    let mut bench = Bench::new(Class::Bf16);
    bench.submit(vec![founding(edit)]);
    bench
}

pub fn publish(bench: &mut Bench, edit: impl FnOnce(&mut Pool)) {
    let mut next = Pool::clone(bench.judge.roster().register.pool.as_ref().unwrap());
    edit(&mut next);
    let next = next.sign(&key(ROOT)).unwrap();
    bench.submit(vec![Report::Notice(Notice::Pool(next.clone()))]);
    assert_eq!(bench.judge.roster().register.pool, Some(next));
}

fn replace_first_auditor(pool: &mut Pool) {
    pool.former_auditors.push(std::mem::replace(&mut pool.auditors[0].key, key(20).public_key()));
}

fn vetted(bench: &Bench, report: Report) -> Option<Report> {
    let mut batch = Batch { reports: vec![report], time_ms: 5_000, ..bench.batch.clone() };
    vet(key(ROOT).public_key(), bench.judge.roster(), &mut batch);
    batch.reports.pop()
}

/// A hit of `s3-0` and a clean hop after it.
pub fn signed(bench: &mut Bench, hit: Outcome, signers: &[u8]) -> Audit {
    let outcomes = vec![hit, bench.clean()];
    let mut audit = bench.audit(THIRD, Cause::Drawn, outcomes);
    name_first(&mut audit);
    let (hit, accused) = (&audit.findings.hops[0], identity(THIRD).public_key());
    let sign = |signer: &u8| Attestation::new(&key(*signer), hit, audit.request, accused);
    audit.findings.attestations = signers.iter().map(sign).collect();
    audit
}

fn name_first(audit: &mut Audit) {
    if let Outcome::Beyond { row_proof, .. } = &audit.findings.hops[0].outcome {
        audit.first = row_proof.hop.first;
    }
}

fn counts(bench: &Bench, audit: &Audit) -> bool {
    let Some(Report::Audit(left)) = vetted(bench, Report::Audit(audit.clone())) else { panic!() };
    !left.findings.hits().is_empty()
}

#[test]
fn a_hit_counts_only_with_the_signatures_of_enough_present_auditors() {
    let [first, second] = AUDITORS;
    let signers: [&[u8]; 5] =
        [&[], &[GATEWAY, VERIFIER, ISSUER], &[first], &[first, first], &[second, first]];
    let counted = |edit: fn(&mut Pool)| {
        let mut bench = founded(edit);
        signers.map(|signers| {
            let hit = bench.hit();
            let audit = signed(&mut bench, hit, signers);
            counts(&bench, &audit)
        })
    };
    assert_eq!(counted(|_| {}), [false, false, true, true, true]);
    assert_eq!(counted(|it| it.two_auditors = true), [false, false, false, false, true]);
    assert_eq!(counted(|it| drop(it.auditors.remove(0))), [false, false, false, false, true]);
}

/// It may have waited at its gateway, in an outage.
#[test]
fn a_hit_of_a_replaced_auditor_never_counts_and_waits_until_its_gateway_knows_that() {
    let mut bench = founded(|_| {});
    let hit = bench.hit();
    let audit = signed(&mut bench, hit, &AUDITORS[..1]);
    publish(&mut bench, replace_first_auditor);
    assert!(!counts(&bench, &audit));
    let edition = bench.judge.roster().register.pool.as_ref().unwrap().edition;
    let waits = |edition| {
        let reports = vec![Report::Audit(audit.clone()), Report::Edition(edition)];
        must_wait(bench.judge.roster(), &Batch { reports, ..bench.batch.clone() })
    };
    assert_eq!([edition - 1, edition, edition + 1].map(waits), [true, false, true]);
}

#[test]
fn a_signed_hit_cannot_be_changed_repeated_or_held_against_another() {
    let mut bench = founded(|_| {});
    for hit in [bench.hit(), bench.hit_in(true)] {
        let audit = signed(&mut bench, hit, &AUDITORS);
        assert!(counts(&bench, &audit));
        let edits: [fn(&mut Audit); 5] = [
            |it| it.route[2].0 += 8,
            |it| it.request.0[0] ^= 1,
            |it| it.findings.attestations.clear(),
            |it| it.findings.hops[1] = it.findings.hops[0].clone(),
            |it| match &mut it.findings.hops[0].outcome {
                Outcome::Beyond { row_proof, .. } => row_proof.hop.request.0[0] ^= 1,
                _ => unreachable!(),
            },
        ];
        for (number, edit) in edits.into_iter().enumerate() {
            let mut changed = audit.clone();
            edit(&mut changed);
            assert!(!counts(&bench, &changed), "edit {number}");
        }
    }
}

/// Else each later turn of one conversation would be another hit, for the same stray row.
#[test]
fn a_hit_cannot_be_passed_off_as_one_on_another_cache() {
    let mut bench = founded(|_| {});
    let hit = bench.hit();
    let audit = signed(&mut bench, hit, &AUDITORS);
    assert!(counts(&bench, &audit));
    assert!(!counts(&bench, &Audit { first: RequestId::default(), ..audit }));
}

#[test]
fn a_hit_that_another_key_signed_is_set_aside() {
    let mut bench = founded(|_| {});
    let (outcomes, other) = (vec![bench.hit(), bench.clean()], VolunteerId(THIRD.0 + 8));
    let mut audit = bench.audit(other, Cause::Drawn, outcomes);
    name_first(&mut audit);
    let (hit, accused) = (&audit.findings.hops[0], identity(other).public_key());
    audit.findings.attestations = vec![Attestation::new(&key(4), hit, audit.request, accused)];
    let Some(Report::Audit(left)) = vetted(&bench, Report::Audit(audit)) else { panic!() };
    assert_eq!(left.findings.hops.len(), 1);
}

/// Reports `audit` as a gateway does, with `signer`'s word for its first hop. Gives the stops so far.
fn witness(bench: &mut Bench, mut audit: Audit, signer: u8, more: &[Report]) -> usize {
    let (hop, volunteer) = (&audit.findings.hops[0], identity(THIRD).public_key());
    audit.findings.witnessed = vec![Attestation::new(&key(signer), hop, audit.request, volunteer)];
    let report = vetted(bench, Report::Audit(audit)).unwrap();
    bench.submit([&[report], more].concat());
    assert!(bench.flagged().is_empty());
    bench.named(VerdictKind::Stopped).len()
}

fn silence(bench: &mut Bench, volunteer: VolunteerId) -> Audit {
    let mut audit = bench.audit(volunteer, Cause::Drawn, vec![Outcome::Unseen]);
    audit.findings.unopened = StageSet::only(stage_of(volunteer));
    audit
}

#[test]
fn a_withholders_stop_is_published_once_in_each_term_and_only_on_an_auditors_word() {
    let mut bench = founded(|_| {});
    let mut keep_silent = |volunteer, signer, is_for_good: bool| {
        let audit = silence(&mut bench, volunteer);
        witness(
            &mut bench,
            audit,
            signer,
            &Vec::from_iter(is_for_good.then_some(Report::Spoilt(volunteer))),
        )
    };
    assert_eq!(keep_silent(VolunteerId(THIRD.0 + 8), AUDITORS[0], true), 0, "it is of another key");
    assert_eq!([GATEWAY, VERIFIER, ISSUER].map(|signer| keep_silent(THIRD, signer, true)), [0; 3]);
    assert_eq!(AUDITORS.map(|signer| keep_silent(THIRD, signer, true)), [1, 1]);

    while bench.orders(THIRD).quarantined {
        bench.report_clean(THIRD, Cause::Quarantine, 100);
    }
    let audit = silence(&mut bench, THIRD);
    assert_eq!(witness(&mut bench, audit, AUDITORS[0], &[]), 1, "it may only be down");
    bench.submit(vec![Report::Withheld(THIRD)]);
    assert_eq!(bench.named(VerdictKind::Stopped), [THIRD; 2]);
}

/// Bug 392. Unlike a hit, silence leaves nothing that another auditor could sign again.
#[test]
fn a_silence_whose_auditor_was_replaced_while_it_waited_still_publishes_its_stop() {
    let mut bench = founded(|_| {});
    let audit = silence(&mut bench, THIRD);
    publish(&mut bench, replace_first_auditor);
    let stops = witness(&mut bench, audit, AUDITORS[0], &[Report::Spoilt(THIRD)]);
    assert!(bench.orders(THIRD).quarantined);
    assert_eq!(stops, 1, "the stop is not published");
}

#[test]
fn so_does_one_whose_auditor_came_and_went_in_an_edition_that_the_ledger_never_had() {
    let mut bench = founded(|_| {});
    let (audit, withheld) = (silence(&mut bench, THIRD), [Report::Spoilt(THIRD)]);
    assert_eq!(witness(&mut bench, audit.clone(), 20, &withheld), 0);
    publish(&mut bench, |it| it.former_auditors.push(key(20).public_key()));
    assert_eq!(witness(&mut bench, audit, 20, &withheld), 1);
}

/// Bug 581.
#[test]
fn what_came_of_a_silence_counts_though_it_overtakes_its_audit() {
    for is_shown in [false, true] {
        let mut bench = founded(|_| {});
        let (audit, last) = (silence(&mut bench, THIRD), bench.batch.id.sequence);
        let sequel =
            if is_shown { Report::Shown(THIRD, audit.request) } else { Report::Spoilt(THIRD) };
        bench.batch.id.sequence = last + 1;
        bench.submit(vec![sequel, Report::Follows(last + 1, Default::default())]);
        bench.batch.id.sequence = last;
        assert_eq!(witness(&mut bench, audit, AUDITORS[0], &[]), usize::from(!is_shown));
        assert_eq!(bench.orders(THIRD).quarantined, !is_shown);
    }
}

#[test]
fn one_signature_on_silence_cannot_fill_the_ledger() {
    let mut bench = founded(|_| {});
    let audit = silence(&mut bench, THIRD);
    let undo = [Report::Spoilt(THIRD), Report::Shown(THIRD, audit.request)];
    let stops = (0..100).map(|_| witness(&mut bench, audit.clone(), AUDITORS[0], &undo));
    assert_eq!(stops.last(), Some(16));
}

#[test]
fn a_first_stop_for_silence_is_published_only_if_it_spoilt_an_answer_and_a_second_always() {
    let stops_after = |rules, terms: &[&[Report]]| {
        let mut bench = founded(|_| {});
        bench.judge.follow(rules);
        let mut stops = 0;
        for reports in terms {
            serve_term(&mut bench);
            let audit = silence(&mut bench, THIRD);
            let shown = [Report::Shown(THIRD, audit.request)];
            let reports = if reports.is_empty() { &shown[..] } else { reports };
            stops = witness(&mut bench, audit, AUDITORS[0], reports);
        }
        assert!(bench.orders(THIRD).is_held_in_exact() && bench.orders(THIRD).look_backs > 0);
        assert!(!bench.judge.roster().stops.is_empty(), "its past is not doubted");
        stops
    };
    let (withheld, spoilt) = (&[Report::Withheld(THIRD)][..], &[Report::Spoilt(THIRD)][..]);
    let (shown, in_one_term) = (&[][..], &[withheld, withheld, spoilt, spoilt].concat()[..]);
    for (terms, stops) in [
        (vec![withheld], 0),
        (vec![&in_one_term[..2]], 0),
        (vec![shown, withheld], 0),
        (vec![spoilt], 1),
        (vec![in_one_term], 1),
        (vec![withheld, withheld], 1),
        (vec![withheld, shown, withheld], 1),
        (vec![spoilt, shown, withheld], 2),
        (vec![withheld, withheld, withheld], 2),
    ] {
        assert_eq!(stops_after(Rules::V4, &terms), stops, "{terms:?}");
    }
    assert_eq!(stops_after(Rules::V3, &[withheld]), 1);
}

fn serve_term(bench: &mut Bench) {
    while bench.orders(THIRD).quarantined {
        bench.report_clean(THIRD, Cause::Quarantine, 100);
    }
}

#[test]
fn a_stop_that_version_3_published_counts_as_a_first_one() {
    let mut bench = founded(|_| {});
    for (rules, stops) in [(Rules::V3, 1), (Rules::V4, 2)] {
        bench.judge.follow(rules);
        serve_term(&mut bench);
        let audit = silence(&mut bench, THIRD);
        assert_eq!(witness(&mut bench, audit, AUDITORS[0], &[Report::Withheld(THIRD)]), stops);
    }
}

#[test]
fn a_pushers_stop_is_published_once_in_each_term_and_only_on_an_auditors_word() {
    let mut bench = founded(|_| {});
    for stops in [1, 2] {
        raise_sign(&mut bench, THIRD);
        for (signer, stops) in [(GATEWAY, stops - 1), (AUDITORS[0], stops), (AUDITORS[1], stops)] {
            let clean = vec![bench.clean()];
            let audit = bench.audit(THIRD, Cause::Quarantine, clean);
            let audit = Audit { exact: StageSet::only(stage_of(THIRD)), ..audit };
            assert_eq!(witness(&mut bench, audit, signer, &[]), stops);
        }
        while bench.orders(THIRD).quarantined {
            bench.report_clean(THIRD, Cause::Quarantine, 100);
        }
    }
}

#[test]
fn no_nodes_key_invites_revokes_or_replaces_the_pool_file() {
    let bench = founded(|_| {});
    let Report::Enrol(newcomer) = bench.enrolment(VolunteerId(99)) else { panic!() };
    let enrol = |signer, expires_s| {
        let (root, terms) = (key(ROOT).public_key(), newcomer.invitation.terms);
        let invitation = Invitation::issue(&key(signer), root, terms, expires_s);
        Report::Enrol(Enrolment { invitation, ..newcomer.clone() })
    };
    for signer in ROOT..=VERIFIER {
        let revoke = Report::Notice(Notice::revoke(Serial::Invitation(2), &key(signer)));
        let taken = [enrol(signer, 6), revoke, pool(signer, |it| it.edition = 7)];
        let expected = [signer == ISSUER, signer == ISSUER, signer == ROOT];
        assert_eq!(taken.map(|it| vetted(&bench, it).is_some()), expected, "key {signer}");
    }
    assert!(vetted(&bench, enrol(ISSUER, 5)).is_none(), "it has expired");

    let is_taken = |gateways_ms, verifiers_ms| {
        let reports = vec![enrol(ISSUER, 5), Report::Dated(verifiers_ms)];
        let mut batch = Batch { reports, time_ms: gateways_ms, ..bench.batch.clone() };
        vet(key(ROOT).public_key(), bench.judge.roster(), &mut batch);
        matches!(batch.reports[0], Report::Enrol(_))
    };
    assert_eq!([is_taken(0, 5_000), is_taken(9_000, 4_999)], [false, true]);
}

#[test]
fn an_old_pool_file_brings_no_key_back() {
    let mut bench = founded(|it| (it.edition, it.issuer) = (1, key(9).public_key()));
    bench.submit(vec![pool(ROOT, |_| {})]);
    assert_eq!(bench.judge.roster().register.pool.as_ref().unwrap().issuer, key(9).public_key());
}

/// One that panicked would do so on every replica, and again after each restart.
#[test]
fn no_batch_stops_the_judge_or_flags_anybody_without_signatures() {
    const NUMBERS: [u64; 7] = [0, 1, 200, 1 << 20, 1 << 40, 1 << 63, u64::MAX];
    const LEVELS: [f32; 7] = [0.0, 0.3, 0.9, -1.0, f32::MAX, f32::INFINITY, f32::NAN];
    for seed in 0..40 {
        let mut bench = Bench::with(Default::default(), 3, Class::Bf16, seed);
        bench.submit(vec![pool(ROOT, |_| {})]);
        let rng = &mut bench.rng.clone();
        for _ in 0..500 {
            let id =
                VolunteerId(if rng.random_bool(0.02) { u32::MAX } else { rng.random_range(0..26) });
            let [begun, ended, date_ms] = [(); 3].map(|()| *NUMBERS.choose(rng).unwrap());
            let mut outcome = |_| match rng.random_range(0..8) {
                0 | 1 => bench.hit(),
                _ => Outcome::Within(Reading {
                    has_loud_row: rng.random(),
                    alignment: Some(rng.random()),
                    excess: rng.random(),
                    ..bench.reading(*LEVELS.choose(rng).unwrap())
                }),
            };
            let outcomes = (0..4).map(&mut outcome).collect();
            let causes = [Cause::Drawn, Cause::Injected, Cause::Quarantine, Cause::LookBack];
            let mut audit =
                bench.audit(VolunteerId(id.0 % 24), *causes.choose(rng).unwrap(), outcomes);
            (audit.user, audit.begun_after_ms) = (Some(begun), ended);
            audit.route[rng.random_range(0..STAGES_DEFAULT)] = id;
            audit.findings.withheld = Stage::at(rng.random_range(0..64)).into_iter().collect();
            audit.findings.divergence = LEVELS.choose(rng).copied();
            let other = match rng.random_range(0..4) {
                0 => Report::Leave(id),
                1 => Report::Shown(id, audit.request),
                2 => Report::Begun([(id, Hops { begun, ended })].into()),
                _ => bench.enrolment(id),
            };
            bench.batch.id.sequence += 1;
            let forge = |hop| {
                Attestation::new(&key(GATEWAY), hop, audit.request, identity(id).public_key())
            };
            audit.findings.witnessed = audit.findings.hops.iter().map(forge).collect();
            (bench.batch.time_ms, bench.batch.reports) =
                (date_ms, vec![other, Report::Audit(audit), Report::Spoilt(id)]);
            vet(key(ROOT).public_key(), bench.judge.roster(), &mut bench.batch);
            assert_eq!(bench.judge.apply(&bench.batch), [], "seed {seed}");
        }
    }
}

/// A bench whose pool has an evidence key, and a copy of its judge from before three more joined it.
fn with_backup() -> (Bench, hearthmesh_judge::Judge, Vec<Binding>) {
    let mut bench = founded(|it| it.evidence = key(VERIFIER).public_key());
    let (backup, first) = (bench.judge.clone(), bench.judge.roster().members.len() as u32);
    bench.submit((first..first + 3).map(|id| bench.enrolment(VolunteerId(id))).collect());
    bench.judge.sign(&[], &key(VERIFIER));
    let late = bench.judge.roster().register.bound.values().skip(first as usize).copied().collect();
    (bench, backup, late)
}

#[test]
fn a_lost_binding_is_taken_back_only_as_the_verifiers_signed_it() {
    let (bench, _, late) = with_backup();
    let is_taken = |binding| vetted(&bench, Report::Bound(binding)).is_some();
    assert!(is_taken(late[0]));
    assert!(!is_taken(Binding { key: key(GATEWAY).public_key(), ..late[0] }));
    assert!(!is_taken(Binding { member: late[1].member, ..late[0] }));
    assert!(!is_taken(Binding { state: BindingState::Unsigned, ..late[0] }));
    assert!([ISSUER, GATEWAY].iter().all(|it| !is_taken(late[0].signed(&key(*it)))));
}

#[test]
fn a_lost_member_gets_its_id_back_but_never_anothers_and_stays_revoked() {
    let (mut bench, backup, late) = with_backup();
    bench.judge = backup;
    let revoke = Notice::revoke(Serial::Invitation(late[2].terms.serial), &key(ISSUER));
    bench.submit(vec![bench.enrolment(VolunteerId(99)), Report::Notice(revoke)]);
    for _ in 0..2 {
        bench.submit([2, 0, 2].map(|at| Report::Bound(late[at])).into());
    }
    let members = bench.judge.roster().members.range(late[0].member..);
    let expected = [
        (late[0].member, identity(VolunteerId(99)).public_key(), Standing::Serving),
        (late[2].member, late[2].key, Standing::Revoked),
        (VolunteerId(late[2].member.0 + 1), late[0].key, Standing::Away),
    ];
    assert_eq!(Vec::from_iter(members.map(|(id, it)| (*id, it.key, it.standing))), expected);
}

#[test]
fn one_that_was_forgotten_and_came_back_since_the_backup_gets_its_later_id() {
    let (mut bench, ..) = with_backup();
    bench.submit(vec![Report::Leave(THIRD)]);
    let backup = bench.judge.clone();
    bench.pass_hours(25);
    bench.submit(vec![bench.enrolment(THIRD)]);
    let later = bench.judge.roster().register.bound[&THIRD.0.into()];
    bench.judge = backup;
    bench.submit(vec![Report::Bound(later)]);
    let own = bench.judge.roster().members.iter().filter(|(_, it)| it.key == later.key);
    assert_ne!(later.member, THIRD);
    assert_eq!(Vec::from_iter(own.map(|(id, it)| (*id, it.name))), [(later.member, later.name)]);
}

#[test]
fn after_a_loss_no_newcomer_takes_a_lost_id_and_reports_follow_one_that_was_back_first() {
    let (mut bench, backup, late) = with_backup();
    bench.judge = backup;
    bench.judge.handle_loss();
    bench.submit(vec![bench.enrolment(VolunteerId(99)), bench.enrolment(late[1].member)]);
    bench.judge.sign(&[], &key(VERIFIER));
    for _ in 0..2 {
        bench.submit([2, 1, 0].map(|at| Report::Bound(late[at])).into());
        bench.judge.sign(&[], &key(VERIFIER));
    }
    let bound = |at: usize| bench.judge.roster().register.bound[&late[at].terms.serial];
    assert_eq!([bound(0), bound(2)], [late[0], late[2]]);
    assert!(bound(1).key == late[1].key && bound(1).member > late[1].member);

    let begun = |counts: &[(VolunteerId, u64)]| {
        Report::Begun(counts.iter().map(|&(id, begun)| (id, Hops { begun, ended: 0 })).collect())
    };
    let (other, old, new) = (late[0].member, late[1].member, bound(1).member);
    let reports = vec![begun(&[(other, 1), (old, 2), (new, 4)]), Report::Erased(old)];
    let id = BatchId { gateway: 0, incarnation: 0, sequence: 1 };
    let mut batch = Batch { id, time_ms: 0, entropy: [0; 32], reports };
    bench.judge.resolve(&mut batch);
    assert_eq!(batch.reports, [begun(&[(other, 1), (new, 6)]), Report::Erased(new)]);
}

#[test]
#[should_panic(expected = "the thief's flag holds")]
fn known_issue_k41_a_flag_that_a_verifiers_thief_left_in_an_outbox_outlasts_its_key() {
    let mut bench = founded(|it| it.evidence = key(VERIFIER).public_key());
    let honest = &bench.judge.roster().members[&THIRD];
    let planted = Ban::Flag(Flag::new(&key(VERIFIER), honest.holder_by_invitation(), honest.key));
    publish(&mut bench, |pool| {
        let stolen = std::mem::replace(&mut pool.verifiers[0].key, key(20).public_key());
        pool.former_keys.push(stolen);
        pool.replace_secret(&key(ROOT), key(20).public_key(), stolen);
    });
    let pool = bench.judge.roster().register.pool.as_ref().unwrap();
    assert!(!planted.is_from(pool), "the thief's flag holds");
}

#[test]
#[should_panic(expected = "an invented hit counts")]
fn known_issue_k42_a_gateways_and_an_auditors_key_together_invent_hits() {
    let mut bench = founded(|_| {});
    let mut invented = bench.hit();
    let Outcome::Beyond { row_proof, .. } = &mut invented else { unreachable!() };
    // Its volunteer never signed that.
    row_proof.hop.output = row_proof.hop.input;
    let audit = signed(&mut bench, invented, &AUDITORS[..1]);
    assert!(!counts(&bench, &audit), "an invented hit counts");
}
