//! Volunteers who join an answer half way are in no receipt, so only a record lets a verdict on them taint it.

use hearthmesh_protocol::*;
use hearthmesh_trust::{
    AnswerId, Answers, Fact, Row, RunId,
    outbox::{Consignment, NodeKind, Outbox},
};

use crate::rig::*;

/// A gateway's, whose peers are two auditors and two gateways. The `signer` has told of an answer that has moved.
fn outbox_with_a_move(signer: u8, is_tainted: bool) -> Outbox {
    let (id, mut row) = (AnswerId { run: RunId(7), number: 0, expires_ms: 50 }, Row::default());
    row.later.push(Holder { name: "s2-1".parse().unwrap(), invitation: 1 });
    row.set(Fact::Tainted, is_tainted);
    let peers = [NodeKind::Other, NodeKind::Other, NodeKind::Gateway, NodeKind::Gateway];
    let mut outbox = Outbox::new(NodeKind::Gateway, peers);
    outbox.add(Record::Answers(Answers::of_one(id, &row).sign(&key(signer))));
    outbox
}

/// The peers that get a copy now.
fn copies(now_ms: u64, outbox: &mut Outbox) -> Vec<usize> {
    let next = || {
        let Consignment { peer, .. } = outbox.poll_copy(now_ms)?;
        outbox.handle_copied(now_ms, peer, true);
        Some(peer)
    };
    std::iter::from_fn(next).collect()
}

#[test]
fn they_go_to_two_peers_once_the_ledger_is_late() {
    let mut outbox = outbox_with_a_move(GATEWAYS[0], false);
    outbox.poll_delivery(0).unwrap();
    assert!(copies(100, &mut outbox).is_empty());
    outbox.poll_delivery(200).unwrap();
    assert_eq!(copies(300, &mut outbox), [0, 1]);
    Ledger::new().serve(400, &mut outbox);
    assert_eq!(outbox.records().count(), 0);
}

#[test]
fn a_taint_then_goes_to_every_gateway() {
    let mut outbox = outbox_with_a_move(GATEWAYS[0], true);
    outbox.poll_delivery(0).unwrap();
    assert_eq!([0, 300].map(|now_ms| copies(now_ms, &mut outbox)), [[0, 1], [2, 3]]);
}

#[test]
fn they_go_again_once_the_ledger_lists_the_key_that_signed_them() {
    let (mut ledger, mut outbox) = (Ledger::new(), outbox_with_a_move(99, false));
    let time = LedgerTime { epoch: ledger.epoch, horizon_ms: 0 };
    ledger.serve(0, &mut outbox);
    assert_eq!(outbox.waiting().count(), 0);

    ledger.publish(|pool| pool.gateways[0] = peer(99));
    outbox.poll_delivery(1_000).unwrap();
    outbox.handle_delivered(1_000, &ledger.intake.answer(&ledger.judge, &[], time), 2);
    assert_eq!(outbox.waiting().count(), 1);
    ledger.serve(1_000, &mut outbox);
    assert_eq!(outbox.records().count(), 0);
}

#[test]
fn they_and_taints_go_again_if_that_edition_comes_between_their_entry_and_the_leaders_answer() {
    for is_tainted in [false, true] {
        let (mut ledger, mut outbox) = (Ledger::new(), outbox_with_a_move(99, is_tainted));
        let time = LedgerTime { epoch: ledger.epoch, horizon_ms: 0 };
        let records = [outbox.poll_delivery(0).unwrap()[0].record.clone()];
        ledger.publish(|pool| pool.gateways[0] = peer(99));
        outbox.handle_delivered(0, &ledger.intake.answer(&ledger.judge, &records, time), 2);
        assert_eq!(outbox.waiting().count(), 1);
    }
}
