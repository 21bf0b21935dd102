//! What is known to be wrong. Each test says what would be right, and is expected to fail.

use hearthmesh_trust::Label;

use crate::rig::Ledger;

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
