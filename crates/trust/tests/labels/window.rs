//! Expiry, and the size of a whole window.

use hearthmesh_protocol::{Change, decode, encode};
use hearthmesh_trust::{Fact, Label, Table};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::rig::{DATE_MS, Ledger, RETENTION_MS, flag, holder};

#[test]
fn an_answer_expires_only_after_a_window_of_the_ledgers_time_and_a_flag_still_taints_it() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let [receipt, spoilt] = [(); 2].map(|()| ledger.answer(&mut run));
    run.book.mark(0, spoilt.id.number, Fact::Tainted);
    run.book.mark(0, receipt.id.number, Fact::Settled);
    ledger.commit(&mut run);
    // No leader, and so no time.
    ledger.now_ms += 2 * RETENTION_MS;
    ledger.elect();
    ledger.pass(RETENTION_MS);
    assert_eq!((ledger.label(&receipt), ledger.table.taints().count()), (Label::Audited, 1));
    assert_eq!(ledger.label(&spoilt), Label::Tainted);
    ledger.pass(15_000);
    assert_eq!((ledger.label(&receipt), ledger.table.taints().count()), (Label::Expired, 1));
    assert_eq!(ledger.label(&spoilt), Label::Tainted);
    ledger.change(Change::Flag(flag("s2-0")));
    assert_eq!(ledger.label(&receipt), Label::Tainted);
}

/// Gives so many answers a second for longer than a window, and returns the bytes of the table's snapshot. One in
/// five is checked, one in fifty displaced, and one in a thousand moves to eight other volunteers.
fn snapshot_bytes(answers_per_s: u64) -> usize {
    const STEP_MS: u64 = 1_000;
    let (mut ledger, mut rng) = (Ledger::new(), ChaCha8Rng::seed_from_u64(0));
    let (mut run, mut samples) = (ledger.start(0, 1), Vec::new());
    let other_route = Vec::from_iter((1..=8).map(|stage| holder(&format!("s{stage}-4000"))));
    while ledger.now_ms < RETENTION_MS * 9 / 8 {
        let (now_ms, book) = (ledger.now_ms, &mut run.book);
        for at in 0..answers_per_s * STEP_MS / 1_000 {
            let (receipt, fate) = (book.open(now_ms, DATE_MS, 7, &[]), rng.random_range(0..1_000));
            match fate {
                0..200 => book.mark(now_ms, receipt.id.number, Fact::Checked),
                200..220 => book.add_gateway(now_ms, &receipt),
                220 => _ = book.add_route(now_ms, &receipt, &other_route),
                _ => {}
            }
            for fact in [Fact::Exact, Fact::Ended, Fact::Settled] {
                book.mark(now_ms, receipt.id.number, fact);
            }
            if at == 0 {
                samples.push((receipt, if fate < 200 { Label::Checked } else { Label::Audited }));
            }
        }
        ledger.commit(&mut run);
        ledger.pass(STEP_MS);
        ledger.renew(&mut run);
    }
    let snapshot = encode(&ledger.table);
    ledger.table = decode::<Table>(&snapshot).unwrap();
    for (receipt, label) in samples {
        let is_expired = receipt.id.expires_ms < ledger.table.horizon_ms();
        assert_eq!(ledger.label(&receipt), if is_expired { Label::Expired } else { label });
    }
    println!("{answers_per_s} answers a second: {} bytes", snapshot.len());
    snapshot.len()
}

#[test]
fn a_window_of_1200_answers_a_second_takes_little_over_a_megabyte() {
    assert!(snapshot_bytes(1_200) < 1_300_000);
}

#[test]
#[ignore = "takes ten times as long"]
fn a_window_of_12000_answers_a_second_takes_ten_times_that() {
    assert!(snapshot_bytes(12_000) < 13_000_000);
}

#[test]
fn the_gateways_part_in_an_expired_answer_is_known_for_as_long_as_its_route_is_called_complete() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let [oldest, mut newest] = [(); 2].map(|()| ledger.answer(&mut run));
    let said = |ledger: &Ledger, receipt| {
        let row = ledger.table.read(&receipt, &ledger.roster).row;
        (row.is_route_complete(), row.has(Fact::ByGateway))
    };
    run.book.add_gateway(0, &oldest);
    ledger.commit(&mut run);
    ledger.pass(RETENTION_MS + 15_000);
    assert_eq!((ledger.label(&oldest), said(&ledger, oldest)), (Label::Expired, (true, true)));

    ledger.renew(&mut run);
    for _ in 0..1_100_000 {
        newest = ledger.open(&mut run);
        for fact in [Fact::ByGateway, Fact::Ended] {
            run.book.mark(ledger.now_ms, newest.id.number, fact);
        }
    }
    while ledger.commit(&mut run).is_some() {}
    ledger.pass(RETENTION_MS + 15_000);
    assert_eq!([oldest, newest].map(|it| said(&ledger, it)), [(false, false), (true, true)]);
}
