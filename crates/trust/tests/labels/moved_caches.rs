//! A later turn whose gateway cannot tell the one that gave it the caches.

use hearthmesh_protocol::{RequestId, SignedAnswers};
use hearthmesh_trust::{Fact, Label, Next, RunId};

use crate::rig::{Ledger, Run};

fn bad_news(run: &mut Run) -> Option<SignedAnswers> {
    Some(run.book.poll_bad_news()?.sign(&run.key))
}

#[test]
fn the_ledger_taints_it_with_its_caches_whichever_it_hears_of_first() {
    for order in [[0, 1], [1, 0]] {
        let mut ledger = Ledger::new();
        let (mut giver, mut taker) = (ledger.start(0, 1), ledger.start(1, 2));
        let first = ledger.answer(&mut giver);
        let caches = [7_u128, 8].map(|it| RunId::of_caches(RequestId(it.to_le_bytes())));
        let [spoilt, sound] = caches.map(|caches| {
            let later = ledger.answer(&mut taker);
            taker.book.stand_on(later.id.number, caches);
            taker.book.mark(0, later.id.number, Fact::Settled);
            later
        });
        giver.book.taint(0, giver.book.id_of_caches(caches[0]));
        let records = [&mut giver, &mut taker].map(|it| bad_news(it).unwrap());
        order.into_iter().for_each(|at| _ = ledger.deliver(&records[at]));
        let labels = [first, spoilt, sound].map(|it| ledger.label(&it));
        assert_eq!(labels, [Label::Audited, Label::Tainted, Label::Audited]);
    }
}

#[test]
fn it_costs_the_ledger_nothing_if_the_giver_is_told_before_it_settles() {
    let mut ledger = Ledger::new();
    let mut taker = ledger.start(1, 2);
    let number = ledger.answer(&mut taker).id.number;
    taker.book.stand_on(number, RunId(7));
    taker.book.handle_giver_knows(number, RunId(7));
    taker.book.mark(0, number, Fact::Settled);
    assert_eq!(bad_news(&mut taker), None);
}

#[test]
fn a_later_turn_that_may_be_checked_is_not_warned_of_before_the_ledger_has_tainted_it() {
    for is_own in [true, false] {
        let mut ledger = Ledger::new();
        let (mut finder, mut other) = (ledger.start(0, 100), ledger.start(1, 200));
        let giver = if is_own { &mut finder } else { &mut other };
        // A real run's numbers begin with a leap.
        let [_, later, beside] = [(); 3].map(|()| ledger.answer(giver));
        giver.book.mark(0, later.id.number, Fact::Checked);
        ledger.commit(giver);
        finder.book.taint_later_turn(0, later.id);
        let records = Vec::from_iter(std::iter::from_fn(|| finder.book.poll_bad_news()));
        records.iter().for_each(|it| other.book.hear(it));
        assert!([&finder, &other].iter().all(|it| it.book.peek(&later) != Label::Tainted));
        assert!(!finder.book.vouches_for(finder.id, later.id));
        let reading = ledger.table.read(&later, &ledger.roster);
        assert_eq!(finder.book.handle_reading(&later, &reading), Next::Wait);
        records.iter().for_each(|it| _ = ledger.deliver(&it.sign(&finder.key)));
        assert_eq!([later, beside].map(|it| ledger.label(&it)), [Label::Tainted, Label::Audited]);
    }
}
