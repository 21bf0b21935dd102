//! What an outbox writes, copies, keeps and sends again.

use std::collections::BTreeSet;

use hearthmesh_protocol::*;
use hearthmesh_trust::{
    AnswerId, Answers, Fact, Row, RunId,
    outbox::{Consignment, NodeKind, Outbox},
};

use crate::rig::*;

/// Makes the next copy of `sender`, to `taker`. Gives which of its peers it took that for.
pub fn hand_over(now_ms: u64, sender: &mut Outbox, taker: &mut Outbox) -> usize {
    let Consignment { peer, parcels } = sender.poll_copy(now_ms).unwrap();
    let records = Vec::from_iter(parcels.iter().map(|it| it.record.clone()));
    if let Some(Offered::Lacks(hashes)) = taker.handle_offer(now_ms, None, records.clone()) {
        let pieces = parcels.iter().flat_map(|it| it.named_pieces());
        pieces.filter(|it| hashes.contains(&it.0)).for_each(|it| taker.handle_piece(it.1.clone()));
    }
    assert!(matches!(taker.handle_offer(now_ms, None, records), Some(Offered::Taken(_))));
    sender.handle_copied(now_ms, peer, taken());
    peer
}

fn taken() -> Option<Carried> {
    Some(Carried { start: NodeStart(0), declined: Vec::new(), is_clear: true, delivered_in: None })
}

fn with_a_hit() -> (Ledger, Run) {
    let ledger = Ledger::new();
    let mut run = Run::new(&ledger, 0, 7);
    run.gather(vec![begun(9), Report::Audit(large_hit(1, 600_000))]);
    (ledger, run)
}

#[test]
fn a_carrier_delivers_a_hit_from_its_own_disk_with_its_whole_proof_and_then_deletes_it() {
    let (mut ledger, mut run) = with_a_hit();
    let [mut carrier, mut restarted] =
        [(); 2].map(|()| Outbox::new(NodeKind::Other, key(AUDITOR), []));
    hand_over(0, &mut run.outbox, &mut carrier);
    assert!(carrier.poll_delivery(0).is_none(), "its owner goes first");
    let failed = carrier.poll_write().unwrap();
    assert_eq!((carrier.findings_on_disk(), carrier.poll_write()), (0, Some(failed.clone())));
    carrier.handle_written();
    assert_eq!(carrier.findings_on_disk(), 1);

    restarted.handle_read(failed.into_values().flatten().collect());
    assert!(restarted.is_all_written());
    let whole = restarted.poll_delivery(0).unwrap()[0].whole_finding().unwrap();
    assert_eq!(whole.audit(), Some(&large_hit(1, 600_000)));
    ledger.serve(0, &mut restarted);
    assert_eq!(ledger.judge.tally().hits, 1);
    assert!(restarted.poll_write().unwrap().into_values().eq([None]));
}

#[test]
fn a_hit_goes_to_two_peers_however_many_are_silent() {
    for (silent, expected) in [(0, vec![0, 1]), (1, vec![1, 2]), (3, vec![3, 4]), (4, vec![4])] {
        let (_, mut run) = with_a_hit();
        let (mut copies, mut timeouts) = (Vec::new(), BTreeSet::new());
        for now_ms in (0..20_000).step_by(100) {
            for (_, peer) in timeouts.extract_if(.., |(at_ms, _)| *at_ms <= now_ms) {
                run.outbox.handle_copied(now_ms, peer, None);
            }
            while let Some(Consignment { peer, parcels }) = run.outbox.poll_copy(now_ms) {
                if peer < silent {
                    timeouts.insert((now_ms + 1_500, peer));
                } else {
                    copies.extend((!parcels.is_empty()).then_some(peer));
                    run.outbox.handle_copied(now_ms, peer, taken());
                }
            }
        }
        assert_eq!(copies, expected);
    }
}

#[test]
fn after_a_restore_bans_go_again_and_hits_do_not_and_the_cheater_stays_out_under_any_key() {
    let mut ledger = Ledger::new();
    let mut run = Run::new(&ledger, 0, 7);
    run.gather(vec![begun(3), hit(1), hit(2), hit(3)]);
    ledger.serve(0, &mut run.outbox);
    let Notice::Revoke(serial, by) = Notice::revoke(Serial::Token(1), &key(ISSUER)) else {
        panic!()
    };
    let roster = ledger.judge.roster();
    let flag = roster.flags[0];
    let binding = roster.register.signed_bindings().find(|it| it.key == flag.key).unwrap();
    for ban in [Ban::Flag(flag), Ban::Spent(binding), Ban::Revocation(serial, by)] {
        run.outbox.add(Record::Ban(ban));
    }
    ledger.serve(0, &mut run.outbox);
    let mut auditor = Outbox::new(NodeKind::Other, key(AUDITOR), []);
    assert!((0..5).map(|_| hand_over(0, &mut run.outbox, &mut auditor)).eq(0..5));
    assert!(run.outbox.are_bans_given(0));
    ledger.serve(1_000, &mut auditor);

    for (backup, outbox) in [(Ledger::new(), &mut run.outbox), (Ledger::empty(), &mut auditor)] {
        let mut ledger = backup.restored();
        ledger.serve(2_000, outbox);
        ledger.enrol(PAIR[0], PAIR[0]);
        ledger.enrol(20, PAIR[0]);
        assert_eq!(ledger.member(PAIR[0]).unwrap().standing, Standing::Flagged);
        assert!(ledger.member(20).is_none() && ledger.judge.tally().hits == 0);
        assert!(ledger.judge.roster().register.revoked.contains_key(&serial));
    }
}

#[test]
fn a_taint_goes_again_in_a_new_epoch_and_is_kept_after_it_expires() {
    let (mut ledger, mut outbox) =
        (Ledger::new(), Outbox::new(NodeKind::Gateway, key(GATEWAYS[0]), []));
    for fact in [Fact::Tainted, Fact::Doubted] {
        let (id, mut row) = (AnswerId { run: RunId(7), number: 0, expires_ms: 50 }, Row::default());
        row.set(fact, true);
        outbox.add(Record::Answers(Answers::of_one(id, &row).sign(&key(GATEWAYS[0]))));
    }
    ledger.serve(0, &mut outbox);
    assert_eq!((outbox.waiting().count(), outbox.records().count()), (0, 1));
    assert!(outbox.poll_delivery(1_000).unwrap().is_empty());
    let restored = LedgerTime { epoch: Epoch(9), horizon_ms: 50 };
    outbox.handle_delivered(
        1_000,
        &ledger.intake.answer((&ledger.judge, &ledger.table), &[], restored),
        1,
    );
    assert_eq!(outbox.waiting().count(), 1);
    ledger.horizon_ms = 51;
    ledger.serve(60_000, &mut outbox);
    assert_eq!((outbox.waiting().count(), outbox.records().count()), (0, 1));
}
