//! What is known to be wrong. Each test says what would be right, and is expected to fail.

use hearthmesh_trust::Label;

use crate::rig::{Ledger, key};

#[test]
#[should_panic(expected = "it is in the window again")]
fn known_issue_k5_a_restore_takes_expiry_back() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let (receipt, backup) = (ledger.answer(&mut run), ledger.table.clone());
    ledger.pass(2 * crate::rig::RETENTION_MS);
    ledger.restore(&backup);
    assert_eq!(ledger.label(&receipt), Label::Expired, "it is in the window again");
}

#[test]
#[should_panic(expected = "the thief has tainted it")]
fn known_issue_k40_any_trusted_nodes_key_taints_any_answer() {
    let mut ledger = Ledger::new();
    let (mut run, mut made_up) = (ledger.start(0, 1), ledger.start(0, 1));
    let (receipt, verifiers_key) = (ledger.answer(&mut run), key(10));
    made_up.book.taint(0, receipt.id);
    ledger.deliver(&made_up.book.poll_bad_news().unwrap().sign(&verifiers_key));
    assert_ne!(ledger.label(&receipt), Label::Tainted, "the thief has tainted it");
}
