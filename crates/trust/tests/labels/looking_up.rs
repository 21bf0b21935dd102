//! What a gateway says from memory, and what it has to commit before a look-up may say it.

use hearthmesh_protocol::Change;
use hearthmesh_trust::{Attempts, Fact, Label, Links, Next, Tidying};

use crate::rig::{Ledger, flag, holder};

#[test]
fn a_response_says_checked_only_once_that_is_committed() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let receipt = ledger.open(&mut run);
    run.book.mark(0, receipt.id.number, Fact::Checked);
    assert_eq!(run.book.peek(&receipt), Label::Audited);
    ledger.commit(&mut run);
    assert_eq!(run.book.hand_over(0, &receipt, true), Label::Checked);
}

#[test]
fn good_news_waits_for_company_bad_news_does_not_and_a_lost_record_is_made_again() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let [good, bad] = [(); 2].map(|()| ledger.open(&mut run));
    run.book.hand_over(10, &good, true);
    assert!(run.book.poll_record(10).is_none() && run.book.poll_bad_news().is_none());
    run.book.mark(11, bad.id.number, Fact::Tainted);
    assert!(run.book.poll_record(11).is_some() && run.book.poll_bad_news().unwrap().has_taint());
    ledger.commit(&mut run);
    assert_eq!([good, bad].map(|it| ledger.label(&it)), [Label::Audited, Label::Tainted]);
    assert_eq!(run.book.next_record_ms(), None);
}

#[test]
fn a_gateway_that_holds_another_runs_bad_news_warns_of_it_and_commits_it_before_it_shows_a_label() {
    let mut ledger = Ledger::new();
    let (mut lost, mut peer) = (ledger.start(0, 1), ledger.start(1, 2));
    let (spoilt, moved) = (ledger.answer(&mut lost), ledger.open(&mut lost));
    lost.book.mark(0, spoilt.id.number, Fact::Tainted);
    lost.book.add_route(0, &moved, &[holder("s2-1")]);
    peer.book.hear(&lost.book.poll_bad_news().unwrap());
    peer.book.add_flags(&[flag("s2-1")]);
    for (receipt, next) in [(spoilt, Next::Show), (moved, Next::Wait)] {
        assert_eq!(peer.book.peek(&receipt), Label::Tainted);
        let reading = ledger.table.read(&receipt, &ledger.roster);
        let Next::Commit(lacking) = peer.book.handle_reading(&receipt, &reading) else { panic!() };
        ledger.deliver(&lacking.sign(&peer.key));
        let reading = ledger.table.read(&receipt, &ledger.roster);
        assert_eq!(peer.book.handle_reading(&receipt, &reading), next);
    }
    assert_eq!(ledger.label(&spoilt), Label::Tainted);
}

#[test]
fn a_gateway_warns_of_another_runs_answer_that_it_has_shown_as_tainted() {
    let mut ledger = Ledger::new();
    let (mut lost, mut asked) = (ledger.start(0, 1), ledger.start(1, 2));
    let (spoilt, moved) = (ledger.answer(&mut lost), ledger.open(&mut lost));
    lost.book.mark(0, spoilt.id.number, Fact::Tainted);
    lost.book.add_route(0, &moved, &[holder("s2-1")]);
    ledger.commit(&mut lost);
    ledger.change(Change::Flag(flag("s2-1")));
    asked.book.add_flags(&ledger.roster.flags);
    for receipt in [spoilt, moved] {
        assert_ne!(asked.book.peek(&receipt), Label::Tainted);
        let reading = ledger.table.read(&receipt, &ledger.roster);
        assert_eq!(asked.book.handle_reading(&receipt, &reading), Next::Show);
        assert_eq!(asked.book.peek(&receipt), Label::Tainted);
    }
}

#[test]
fn an_answer_is_as_bad_as_its_worst_attempt_and_settles_after_its_rechecks() {
    let mut ledger = Ledger::new();
    let (mut run, mut links) = (ledger.start(0, 1), Links::default());
    let id = ledger.open(&mut run).id;
    let book = &mut run.book;
    links.mark(0, book, 0, Fact::Checked);
    [0, 1].into_iter().for_each(|serial| links.link(0, book, serial, id.number));
    links.complete(0, book, id.number, Attempts { own: vec![0, 1], canaries: Vec::new() });
    book.mark(0, id.number, Fact::Ended);
    let tidying = |at_stake| Tidying {
        finished_below: 2,
        forgotten_below: 0,
        remembers: &|_| true,
        at_stake,
    };
    links.tidy(0, book, tidying(vec![id]));
    assert!(!book.row(id).has(Fact::Checked) && !book.row(id).has(Fact::Settled));
    links.mark(0, book, 1, Fact::Checked);
    links.tidy(0, book, tidying(Vec::new()));
    assert!(book.row(id).has(Fact::Checked) && book.row(id).has(Fact::Settled));
    links.mark(0, book, 0, Fact::Tainted);
    assert!(book.row(id).has(Fact::Tainted));
}

#[test]
fn an_answer_that_was_displaced_in_part_is_checked_only_once_that_part_is_computed_again() {
    let mut ledger = Ledger::new();
    let (mut run, mut links) = (ledger.start(0, 1), Links::default());
    let (id, book) = (ledger.open(&mut run).id, &mut run.book);
    links.link(0, book, 0, id.number);
    links.complete(0, book, id.number, Attempts { own: vec![0], canaries: vec![1] });
    [0, 1].into_iter().for_each(|serial| links.mark(0, book, serial, Fact::Checked));
    assert!(!book.row(id).has(Fact::Checked));
    links.mark_computed_again(0, book, id.number);
    assert!(book.row(id).has(Fact::Checked));
}
