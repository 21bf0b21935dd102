//! Records whose gateway or auditor has had its key replaced.

use hearthmesh_protocol::*;
use hearthmesh_trust::outbox::{NodeKind, Outbox, is_worth_carrying};

use crate::{carrying::hand_over, rig::*};

const NEW_KEY: u8 = 30;

/// Has the auditor with this key confirm all hits that `run` has to repair.
fn repair(run: &mut Run, ledger: &Ledger, auditor: u8) {
    let pool = ledger.pool();
    while let Some(repair) = run.outbox.poll_repair(5_000, run.next.gateway, &pool) {
        let sign = |(hit, _): (Finding, _)| {
            let Outcome::Beyond { row_proof, .. } = &hit.outcome else { panic!("it is no hit") };
            Attestation::new(&key(auditor), &hit, row_proof.hop.request, row_proof.hop.volunteer)
        };
        let attestations = Vec::from_iter(repair.hits(&pool).into_iter().map(sign));
        run.reporter.handle_repair(0, (&repair, &attestations), &pool, &mut run.outbox);
    }
}

#[test]
fn a_hit_of_a_replaced_auditor_holds_up_no_other_record_and_counts_once_it_is_signed_again() {
    let mut ledger = Ledger::new();
    let mut run = Run::new(&ledger, 0, 7);
    run.gather(vec![begun(9), Report::Audit(large_hit(1, 300_000)), Report::Erased(SECOND)]);
    ledger.publish(|pool| pool.auditors[0] = peer(NEW_KEY));
    run.submit(&mut ledger);
    ledger.serve(0, &mut run.outbox);
    assert!(ledger.judge.tally().hits == 0 && ledger.member(PAIR[1]).unwrap().orders.drawn);
    assert_eq!(run.reporter.poll_saved(&run.outbox), None);
    repair(&mut run, &ledger, NEW_KEY);
    ledger.serve(0, &mut run.outbox);
    assert!(ledger.judge.tally().hits == 1 && run.reporter.poll_saved(&run.outbox).is_some());
}

#[test]
fn nothing_counts_that_a_replaced_gateway_has_signed_but_its_hits_once_another_has_taken_them_over()
{
    let mut ledger = Ledger::new();
    let (mut thief, mut heir) = (Run::new(&ledger, 0, 7), Run::new(&ledger, 1, 8));
    thief.gather(vec![begun(3), hit(1), hit(2), hit(3), silence(4), Report::Spoilt(SECOND)]);
    let mut counted = ledger.clone();
    thief.records().iter().for_each(|it| counted.take(it));
    let mut auditor =
        Outbox::new(NodeKind::Other, key(AUDITOR), [NodeKind::Other, NodeKind::Gateway]);
    hand_over(0, &mut thief.outbox, &mut auditor);

    ledger.publish(|pool| pool.gateways[0] = peer(NEW_KEY));
    let before = ledger.judge.clone();
    ledger.serve(1_000, &mut auditor);
    assert_eq!(hand_over(1_000, &mut auditor, &mut heir.outbox), 1);
    ledger.serve(2_000, &mut heir.outbox);
    assert!(ledger.judge == before && auditor.records().count() == 3);

    repair(&mut heir, &ledger, AUDITOR);
    ledger.serve(5_000, &mut heir.outbox);
    ledger.serve(5_000, &mut auditor);
    assert_eq!(auditor.records().count(), 0);
    let [salvaged, counted] = [&ledger, &counted].map(|it| it.blamed().unwrap());
    assert!(salvaged.0 == counted.0 && salvaged.1 < counted.1, "the old key's count was taken");
    assert_eq!(ledger.member(PAIR[1]).unwrap().orders, Orders::default());
}

#[test]
fn a_gateway_signs_what_is_its_own_on_its_disk_with_its_new_key() {
    let mut ledger = Ledger::new();
    let (mut run, mut other) = (Run::new(&ledger, 0, 7), Run::new(&ledger, 0, 8));
    run.gather(vec![begun(3), Report::Erased(FIRST)]);
    other.gather(vec![begun(3), Report::Erased(SECOND)]);
    hand_over(0, &mut other.outbox, &mut run.outbox);
    ledger.publish(|pool| pool.gateways[0] = peer(NEW_KEY));
    let mut outbox = Outbox::new(NodeKind::Gateway, key(NEW_KEY), []);
    let disk = run.outbox.poll_write().unwrap().into_values().flatten().collect();
    outbox.handle_read(disk);
    ledger.serve(0, &mut outbox);
    assert_eq!(PAIR.map(|it| ledger.member(it).unwrap().orders.drawn), [true, false]);
}

#[test]
fn a_finding_waits_for_the_ledger_to_have_the_pool_file_that_its_gateway_had() {
    let (mut behind, mut ledger) = (Ledger::new(), Ledger::new());
    ledger.publish(|pool| pool.auditors.push(peer(NEW_KEY)));
    let mut run = Run::new(&ledger, 0, 7);
    run.gather(vec![begun(1), silence(1)]);
    run.outbox.poll_delivery(0);
    behind.take(&run.records()[0]);
    let time = LedgerTime { epoch: behind.epoch, horizon_ms: 0 };
    let answer = behind.intake.answer((&behind.judge, &behind.table), &run.records(), time);
    assert_eq!(answer.refused.len(), 1);
    run.outbox.handle_delivered(0, &answer, ledger.pool().edition);
    ledger.serve(1_000, &mut run.outbox);
    assert!(ledger.member(PAIR[0]).unwrap().orders.withheld);
}

#[test]
fn no_node_carries_a_forged_ban_or_a_hit_that_could_never_be_committed() {
    let ledger = Ledger::new();
    let mut run = Run::new(&ledger, 0, 7);
    let mut of_no_stage = large_hit(3, 9);
    of_no_stage.findings.hops[0].stage = Stage::at(2).unwrap();
    run.gather(
        [large_hit(1, 300_000), large_hit(2, 9 << 20), of_no_stage].map(Report::Audit).into(),
    );
    for signer in [VERIFIER, GATEWAYS[0]] {
        let member = ledger.member(PAIR[0]).unwrap();
        run.outbox.add(Record::Ban(Ban::Flag(Flag::new(
            &key(signer),
            member.holder(),
            member.key,
        ))));
    }
    let are_carried = run.outbox.records().map(|it| is_worth_carrying(it, &ledger.pool()));
    assert_eq!(Vec::from_iter(are_carried), [true, false, false, true, false]);
}

#[test]
fn a_retired_auditors_hit_counts_only_on_a_former_model_and_unless_its_key_was_stolen() {
    for (is_routine, is_model_changed, hits) in
        [(true, true, 1), (false, true, 0), (true, false, 0)]
    {
        let mut ledger = Ledger::new();
        let mut run = Run::new(&ledger, 0, 7);
        run.gather(vec![begun(1), hit(1)]);
        ledger.publish(|pool| {
            let old = std::mem::replace(&mut pool.auditors[0], peer(NEW_KEY)).key;
            pool.former_auditors.push(old);
            pool.routine_keys.extend(is_routine.then_some(old));
            if is_model_changed {
                let Pool { manifest, model, width, max_rows, reference, .. } = pool.clone();
                pool.former_models.push(PoolModel { manifest, model, width, max_rows, reference });
                pool.model = [1; 32];
            }
        });
        ledger.serve(0, &mut run.outbox);
        assert_eq!((ledger.pool().edition, ledger.judge.tally().hits), (2, hits));
    }
}

#[test]
fn a_silence_outlives_its_gateways_disk_and_key_unless_that_was_stolen() {
    for is_routine in [true, false] {
        let mut ledger = Ledger::new();
        let mut run = Run::new(&ledger, 0, 7);
        run.gather(vec![begun(1), silence(1), hit(2)]);
        let mut carrier =
            Outbox::new(NodeKind::Other, key(AUDITOR), [NodeKind::Other, NodeKind::Gateway]);
        hand_over(0, &mut run.outbox, &mut carrier);
        ledger.publish(|pool| {
            let old = std::mem::replace(&mut pool.gateways[0], peer(NEW_KEY)).key;
            pool.routine_keys.extend(is_routine.then_some(old));
        });
        let before = ledger.judge.clone();
        ledger.serve(1_000, &mut carrier);
        assert_eq!(ledger.member(PAIR[0]).unwrap().orders.withheld, is_routine);
        assert_eq!(ledger.judge == before, !is_routine, "a stolen key changes nothing");
        assert_eq!(ledger.judge.tally().hits, 0, "a hit has to be recomputed first");

        let mut heir = Run::new(&ledger, 1, 8);
        assert_eq!(hand_over(1_000, &mut carrier, &mut heir.outbox), 1);
        ledger.serve(2_000, &mut heir.outbox);
        repair(&mut heir, &ledger, AUDITOR);
        ledger.serve(5_000, &mut heir.outbox);
        ledger.serve(5_000, &mut carrier);
        assert_eq!((ledger.judge.tally().hits, carrier.records().count()), (1, 0));
    }
}

#[test]
fn a_retired_verifiers_key_signs_no_finding() {
    let mut ledger = Ledger::new();
    let mut run = Run::new(&ledger, 0, 7);
    run.gather(vec![begun(1), silence(1)]);
    ledger.publish(|pool| {
        let old = std::mem::replace(&mut pool.verifiers[0], peer(NEW_KEY)).key;
        for keys in [&mut pool.former_keys, &mut pool.former_verifiers, &mut pool.routine_keys] {
            keys.push(old);
        }
    });
    let before = ledger.judge.clone();
    let FromRun { author, body, .. } = run.records()[0].finding().unwrap().clone();
    ledger.take(&Record::Finding(FromRun::sign(author, body, &key(VERIFIER)).into()));
    assert!(ledger.judge == before);
}

#[test]
fn a_retired_gateways_key_shields_no_cheater_with_its_counts() {
    let evidence_after = |claimed_hops| {
        let mut ledger = Ledger::new();
        let (mut finder, mut honest) = (Run::new(&ledger, 0, 7), Run::new(&ledger, 1, 8));
        ledger.publish(|pool| {
            let old = std::mem::replace(&mut pool.gateways[0], peer(NEW_KEY)).key;
            pool.routine_keys.push(old);
        });
        honest.gather(vec![begun(1), hit(1)]);
        finder.gather(vec![begun(claimed_hops), silence(9)]);
        honest.records().iter().chain(&finder.records()).for_each(|it| ledger.take(it));
        honest.gather(vec![begun(2), hit(2), hit(3)]);
        honest.records().iter().for_each(|it| ledger.take(it));
        ledger.blamed()
    };
    assert!(evidence_after(1).is_some() && evidence_after(1_000_000) == evidence_after(1));
}

#[test]
fn a_ban_that_a_node_has_declined_for_want_of_the_latest_pool_file_is_offered_again() {
    let member = Ledger::new().member(PAIR[0]).unwrap().clone();
    let flag = Record::Ban(Ban::Flag(Flag::new(&key(NEW_KEY), member.holder(), member.key)));
    let mut outbox = Outbox::new(NodeKind::Gateway, key(GATEWAYS[0]), [NodeKind::Other]);
    outbox.add(flag.clone());
    let mut offers = 0;
    for now_ms in (0..10_000).step_by(100) {
        let Some(call) = outbox.poll_copy(now_ms) else { continue };
        offers += call.parcels.len();
        let declined = Vec::from_iter((offers <= 2).then(|| flag.id()));
        let reply = Carried { start: NodeStart(0), declined, is_clear: true, delivered_in: None };
        outbox.handle_copied(now_ms, 0, Some(reply));
    }
    assert_eq!(offers, 3);
}
