//! Histories that the ledger cannot tell apart. Each pair has to read alike, and as is safe in both.

use hearthmesh_trust::{Fact, Label, Reading, label};

use crate::rig::{Ledger, RETENTION_MS, flag, holder};

/// Plays a `history` with and without its one difference. Gives the label, once both have left the same reading.
fn label_of_both(history: impl Fn(bool) -> (Label, Reading)) -> Label {
    let [one, other] = [true, false].map(history);
    assert_eq!(one, other);
    one.0
}

#[test]
fn an_answer_whose_moves_were_lost_with_a_cut_off_gateway_is_never_good_or_expired() {
    for age_ms in [0, 2 * RETENTION_MS] {
        let said = label_of_both(|meets_the_cheater| {
            let mut ledger = Ledger::new();
            let mut run = ledger.start(0, 1);
            let receipt = ledger.open(&mut run);
            let later = if meets_the_cheater { "s2-1" } else { "s2-2" };
            run.book.add_route(0, &receipt, &["s1-0", later].map(holder));
            run.book.hand_over(0, &receipt, false);
            let mut other = ledger.start(1, 2);
            ledger.answer(&mut other);
            ledger.roster.flags.push(flag("s2-1"));
            ledger.pass(age_ms);
            let reading = ledger.table.read(&receipt, &ledger.roster);
            assert!(!reading.row.is_route_complete());
            (label(&receipt, &reading), reading)
        });
        assert_eq!(said, Label::NotEnded, "users read that as `unverified`");
    }
}

#[test]
fn a_restore_vouches_for_no_answer_whose_taint_it_may_have_lost() {
    for (last_good, age_ms) in [(Label::Checked, 0), (Label::Expired, 2 * RETENTION_MS)] {
        let said = label_of_both(|is_tainted| {
            let mut ledger = Ledger::new();
            let mut run = ledger.start(0, 1);
            let receipt = ledger.answer(&mut run);
            run.book.mark(0, receipt.id.number, Fact::Checked);
            ledger.commit(&mut run);
            let backup = ledger.table.clone();
            ledger.roster.flags.extend(is_tainted.then(|| flag("s2-0")));
            ledger.pass(age_ms);
            assert_eq!(ledger.label(&receipt), if is_tainted { Label::Tainted } else { last_good });
            ledger.roster.flags.clear();
            ledger.restore(&backup);
            let reading = ledger.table.read(&receipt, &ledger.roster);
            (label(&receipt, &reading), reading)
        });
        assert_eq!(said, Label::Unverified);
    }
}
