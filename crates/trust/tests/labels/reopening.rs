//! A settled answer is looked at again only once the ledger knows, so that a taint which is lost leaves it `unverified`.

use hearthmesh_protocol::{SignedAnswers, digest_of, encode};
use hearthmesh_trust::{Answers, Fact, Label, Receipt, RunId};

use crate::rig::{GIVE_UP_MS, Ledger, RETENTION_MS, Run};

fn settled_answer(ledger: &mut Ledger, run: &mut Run) -> Receipt {
    let receipt = ledger.answer(run);
    run.book.mark(ledger.now_ms, receipt.id.number, Fact::Settled);
    ledger.commit(run);
    receipt
}

fn open_at(ledger: &Ledger, receipt: &Receipt) -> Vec<(u16, RunId)> {
    ledger.table.read(receipt, &ledger.roster).open_at
}

#[test]
fn a_second_look_waits_for_the_ledger_and_its_answer_is_doubted_if_the_run_is_lost() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let [looked_at, other] = [(); 2].map(|()| settled_answer(&mut ledger, &mut run));
    assert!(!run.book.reopen(0, &[looked_at.id]));
    ledger.commit(&mut run);
    assert!(run.book.reopen(0, &[looked_at.id]));
    assert_eq!([looked_at, other].map(|it| open_at(&ledger, &it)), [vec![(0, run.id)], vec![]]);
    assert_eq!(ledger.label(&looked_at), Label::Audited);

    assert!(run.book.vouches_for(run.id, looked_at.id));
    run.book.taint(0, looked_at.id);
    assert!(!run.book.vouches_for(run.id, looked_at.id));
    assert!(!ledger.start(0, 2).book.vouches_for(run.id, other.id), "it is another run");
    ledger.pass(GIVE_UP_MS);
    assert_eq!([looked_at, other].map(|it| ledger.label(&it)), [Label::Unverified, Label::Audited]);
}

#[test]
fn an_answer_closes_after_a_look_that_finds_nothing_and_a_late_record_changes_nothing() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let receipt = settled_answer(&mut ledger, &mut run);
    let mut late = Vec::new();
    for is_open in [true, false, true, false] {
        match is_open {
            true => assert!(!run.book.reopen(0, &[receipt.id]), "its last reopening is over"),
            false => run.book.keep_open(0, &[]),
        }
        // Its reply is lost.
        late.push(run.book.poll_record(u64::MAX).unwrap().sign(&run.key));
        ledger.commit(&mut run);
        late.iter().rev().for_each(|it| _ = ledger.deliver(it));
        assert_eq!(!open_at(&ledger, &receipt).is_empty(), is_open);
    }
    ledger.pass(GIVE_UP_MS);
    assert_eq!(ledger.label(&receipt), Label::Audited);
}

#[test]
fn an_answer_that_has_not_settled_needs_no_reopening_and_does_not_settle_meanwhile() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let receipt = ledger.answer(&mut run);
    assert!(run.book.reopen(0, &[receipt.id]));
    run.book.mark(0, receipt.id.number, Fact::Settled);
    run.book.keep_open(0, &[receipt.id]);
    ledger.commit(&mut run);
    assert_eq!(open_at(&ledger, &receipt), [(0, run.id)]);
    run.book.keep_open(0, &[]);
    ledger.commit(&mut run);
    assert_eq!(open_at(&ledger, &receipt), []);
}

#[test]
fn nor_does_one_that_was_given_in_an_outage_or_has_yet_to_be_handed_over() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let [given, held] = [(); 2].map(|()| ledger.open(&mut run));
    run.book.hand_over(0, &given, false);
    [given, held].iter().for_each(|it| run.book.mark(0, it.id.number, Fact::Settled));
    assert!(run.book.reopen(0, &[given.id, held.id]));
}

#[test]
fn another_runs_turn_on_the_same_caches_is_reopened_too_and_stays_so_while_its_taint_travels() {
    let mut ledger = Ledger::new();
    let (mut giver, mut taker) = (ledger.start(0, 1), ledger.start(1, 2));
    let (first, later) =
        (settled_answer(&mut ledger, &mut giver), settled_answer(&mut ledger, &mut taker));
    assert!(!giver.book.reopen(0, &[first.id, later.id]));
    ledger.commit(&mut giver);
    giver.book.taint(0, later.id);
    giver.book.keep_open(0, &[]);
    ledger.commit(&mut giver);
    assert_eq!(open_at(&ledger, &later), [(0, giver.id)]);
    assert!(!giver.book.vouches_for(giver.id, later.id));
    ledger.now_ms += GIVE_UP_MS;
    ledger.renew(&mut taker);
    ledger.pass(0);
    assert_eq!([first, later].map(|it| ledger.label(&it)), [Label::Audited, Label::Unverified]);
}

#[test]
fn an_answer_that_has_expired_at_its_gateway_and_not_yet_in_the_ledger_is_reopened_too() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let receipt = settled_answer(&mut ledger, &mut run);
    ledger.now_ms += 2 * RETENTION_MS;
    ledger.renew(&mut run);
    assert_eq!(ledger.label(&receipt), Label::Audited);
    assert!(!run.book.reopen(0, &[receipt.id]));
}

#[test]
fn a_record_that_format_3_has_signed_is_still_read() {
    let mut run = Ledger::new().start(0, 1);
    run.book.mark(0, 7, Fact::Tainted);
    let record = run.book.poll_bad_news().unwrap();
    let body = encode(&(record.run, record.expires_ms, &record.rows));
    let signature = run.key.sign(&digest_of("hearthmesh answers", &body));
    let signed = SignedAnswers { key: run.key.public_key(), body, signature };
    assert_eq!(Answers::open(&signed), Some(record));
}
