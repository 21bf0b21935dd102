//! A run that is resumed from a snapshot of its memory.

use hearthmesh_trust::{Fact, Label, Receipt};

use crate::rig::{Ledger, Run, holder};

/// An answer of `run`, after these volunteers have made new `links`.
fn answer_after(ledger: &mut Ledger, run: &mut Run, links: &[&str], entropy: u64) -> Receipt {
    links.iter().for_each(|it| run.book.numbering.handle_link(holder(it)));
    run.book.numbering.prepare(&["s1-0", "s2-0"].map(holder), || entropy);
    ledger.answer(run)
}

#[test]
fn its_answers_share_no_label_with_those_that_it_gave_after_the_snapshot() {
    for (fact, label) in [(Fact::Checked, Label::Checked), (Fact::Tainted, Label::Tainted)] {
        let mut ledger = Ledger::new();
        let (mut run, mut resumed) = (ledger.start(0, 1), ledger.start(0, 1));
        let first = answer_after(&mut ledger, &mut run, &[], 5_000);
        run.book.mark(0, first.id.number, fact);
        ledger.commit(&mut run);
        let second = answer_after(&mut ledger, &mut resumed, &["s1-0", "s2-0"], u64::MAX / 3);
        assert_eq!([first, second].map(|it| ledger.label(&it)), [label, Label::Audited]);
    }
}

#[test]
fn one_volunteer_that_comes_and_goes_leaves_the_numbers_dense() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let numbers = [&["s1-0", "s2-0"][..], &["s1-0"], &["s1-0"]]
        .map(|links| answer_after(&mut ledger, &mut run, links, 700).id.number);
    assert_eq!(numbers, [700, 701, 702]);
}
