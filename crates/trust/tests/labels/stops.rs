//! What a stop makes of the answers that are open.

use hearthmesh_protocol::Change;
use hearthmesh_trust::{Answers, Fact, Label, Row};

use crate::rig::{Ledger, holder};

#[test]
fn an_answer_in_exact_outlives_only_the_stops_that_its_gateway_knew_of_at_its_end() {
    use Label::*;
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let all @ [past, unaware, open, coarse] = [(); 4].map(|()| ledger.open(&mut run));
    [past, unaware].iter().for_each(|it| run.book.mark(0, it.id.number, Fact::Exact));
    run.book.hand_over(0, &past, true);
    ledger.change(Change::Stop(holder("s2-0"), 1));
    run.book.hand_over(0, &unaware, true);
    ledger.renew(&mut run);
    ledger.commit(&mut run);
    assert_eq!(all.map(|it| ledger.label(&it)), [Unverified, Unverified, NotEnded, NotEnded]);

    run.book.mark(0, open.id.number, Fact::Exact);
    assert_eq!([open, coarse].map(|it| run.book.hand_over(0, &it, true)), [Audited, Unverified]);
    ledger.commit(&mut run);
    let expected = [Unverified, Unverified, Audited, Unverified];
    assert_eq!(all.map(|it| ledger.label(&it)), expected);
    assert_eq!(all.map(|it| run.book.peek(&it)), expected);

    let mut claim = Row::default();
    claim.outlived_stops = u64::MAX;
    let other = ledger.start(1, 2);
    ledger.deliver(&Answers::of_one(past.id, &claim).sign(&other.key));
    assert_eq!(ledger.label(&past), Unverified, "only its own gateway can say so");

    ledger.change(Change::Stop(holder("s2-0"), 2));
    ledger.renew(&mut run);
    assert_eq!([ledger.label(&open), run.book.peek(&open)], [Unverified; 2]);
}

#[test]
fn an_open_coarse_answer_outlives_a_stop_if_that_hop_is_audited_but_no_later_stop() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let open = ledger.open(&mut run);
    ledger.change(Change::Stop(holder("s2-0"), 1));
    ledger.renew(&mut run);
    run.book.outlive_stops(&open);
    assert_eq!(run.book.hand_over(0, &open, true), Label::Audited);
    ledger.commit(&mut run);
    assert_eq!(ledger.label(&open), Label::Audited);
    ledger.change(Change::Stop(holder("s2-0"), 2));
    assert_eq!(ledger.label(&open), Label::Unverified);
}
