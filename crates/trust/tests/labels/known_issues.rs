//! What is known to be wrong. Each test says what would be right, and is expected to fail.

use hearthmesh_trust::{Fact, Label};

use crate::rig::Ledger;

#[test]
#[should_panic(expected = "it has another answer's label")]
fn known_issue_k26_a_gateway_that_is_resumed_from_its_memory_gives_numbers_out_again() {
    let mut ledger = Ledger::new();
    let (mut run, mut resumed) = (ledger.start(0, 1), ledger.start(0, 1));
    let first = ledger.answer(&mut run);
    run.book.mark(0, first.id.number, Fact::Checked);
    ledger.commit(&mut run);
    let second = ledger.answer(&mut resumed);
    assert_ne!(ledger.label(&second), Label::Checked, "it has another answer's label");
}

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
