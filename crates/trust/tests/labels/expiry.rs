//! What the end of the retention window forgets makes no label better.

use hearthmesh_protocol::{Change, encode};
use hearthmesh_trust::{Fact, Label, Receipt, TableV2, Tick};

use crate::rig::{Ledger, RETENTION_MS, Run, flag, holder};

const PAST_THE_WINDOW_MS: u64 = RETENTION_MS + 15_000;

/// An answer that has gone on through these `later` volunteers, and has ended.
fn moved(ledger: &Ledger, run: &mut Run, later: &[String]) -> Receipt {
    let receipt = ledger.open(run);
    run.book.add_route(0, &receipt, &Vec::from_iter(later.iter().map(|it| holder(it))));
    run.book.hand_over(0, &receipt, true);
    receipt
}

#[test]
fn a_taint_outlasts_the_window_and_a_later_verdict_still_finds_who_took_over() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let spoilt = ledger.answer(&mut run);
    run.book.mark(0, spoilt.id.number, Fact::Tainted);
    let [early, late] = ["s2-1", "s2-2"].map(|name| moved(&ledger, &mut run, &[name.into()]));
    ledger.commit(&mut run);
    ledger.change(Change::Flag(flag("s2-1")));
    ledger.pass(PAST_THE_WINDOW_MS);
    let labels = [spoilt, early, late].map(|it| ledger.label(&it));
    assert_eq!(labels, [Label::Tainted, Label::Tainted, Label::Expired]);
    assert_eq!(ledger.table.taints().count(), 1, "lists cover more than the window");

    ledger.change(Change::Flag(flag("s2-2")));
    assert_eq!(ledger.label(&late), Label::Tainted);
}

#[test]
fn an_answer_whose_whole_route_the_ledger_never_heard_does_not_read_expired() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    ledger.answer(&mut run);
    let unheard = moved(&ledger, &mut run, &["s2-1".into()]);
    ledger.pass(PAST_THE_WINDOW_MS);
    assert_eq!(ledger.label(&unheard), Label::NotEnded);
}

#[test]
fn expired_routes_are_bounded_and_one_that_is_given_up_keeps_its_taint_or_reads_unverified() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let plain = ledger.answer(&mut run);
    let blamed = moved(&ledger, &mut run, &["s2-1".into()]);
    let many = Vec::from_iter((2..102).map(|index| format!("s2-{index}")));
    let others = Vec::from_iter((0..5_000).map(|_| moved(&ledger, &mut run, &many)));
    ledger.commit(&mut run);
    ledger.change(Change::Flag(flag("s2-1")));
    ledger.pass(PAST_THE_WINDOW_MS);
    let labels = [plain, blamed, others[0], others[4_999]].map(|it| ledger.label(&it));
    assert_eq!(labels, [Label::Expired, Label::Tainted, Label::NotEnded, Label::Expired]);
    assert!(encode(&ledger.table).len() < 2_000_000);
}

#[test]
fn a_stream_that_outlasts_the_window_ends_with_the_taint_or_doubt_that_it_got_early() {
    for (fact, label) in [(Fact::Tainted, Label::Tainted), (Fact::Doubted, Label::Unverified)] {
        let mut ledger = Ledger::new();
        let mut run = ledger.start(0, 1);
        let stream = ledger.open(&mut run);
        run.book.mark(0, stream.id.number, fact);
        ledger.commit(&mut run);
        ledger.pass(PAST_THE_WINDOW_MS);
        ledger.renew(&mut run);
        assert_eq!(run.book.hand_over(ledger.now_ms, &stream, true), label);
    }
}

#[test]
fn a_receipt_that_outlasts_its_row_is_not_vouched_for() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let mut receipt = ledger.answer(&mut run);
    // As one of format 1 does if the operator lengthens the window.
    receipt.id.expires_ms += RETENTION_MS;
    ledger.pass(PAST_THE_WINDOW_MS);
    assert_eq!(ledger.label(&receipt), Label::Unverified);
}

#[test]
fn an_end_that_is_committed_after_the_gateways_window_has_passed_keeps_its_doubt() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let receipt = ledger.open(&mut run);
    run.book.hand_over(0, &receipt, false);
    // The leader tells its time, and the table's has not followed yet.
    ledger.pass(PAST_THE_WINDOW_MS);
    ledger.renew(&mut run);
    ledger.commit(&mut run);
    assert_eq!(ledger.label(&receipt), Label::Unverified);
}

#[test]
fn a_tainted_answer_that_format_2_has_dropped_reads_unverified_and_never_expired() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let receipt = ledger.open(&mut run);
    run.book.add_route(0, &receipt, &[holder("s2-1")]);
    run.book.hand_over(0, &receipt, true);
    ledger.commit(&mut run);
    ledger.change(Change::Flag(flag("s2-1")));
    assert_eq!(ledger.label(&receipt), Label::Tainted);
    let (epoch, horizon_ms) = (ledger.table.epoch().unwrap(), 2 * receipt.id.expires_ms);
    let tick = Tick { epoch, horizon_ms, lost_runs: Vec::new(), lacks_auditors: false };
    ledger.table.handle_v2_tick(&tick);
    ledger.table = TableV2::from(ledger.table.clone()).into();
    assert_eq!(ledger.label(&receipt), Label::NotEnded, "which users read as `unverified`");
    ledger.table.handle_tick(&tick, &ledger.roster.flags);
    assert_eq!(ledger.label(&receipt), Label::NotEnded);
}
