//! What the table and the leader make of records, leases, restores and keys.

use hearthmesh_protocol::{Change, CheckError};
use hearthmesh_trust::{Answers, Commit, Fact, Label, Row};
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

use crate::rig::{GIVE_UP_MS, LEASE_MS, Ledger, flag, holder, key};

fn row_with(facts: &[Fact]) -> Row {
    let mut row = Row::default();
    facts.iter().for_each(|it| row.set(*it, true));
    row
}

#[test]
fn records_give_the_same_rows_in_any_order_and_no_part_of_them_says_more_than_a_response() {
    for seed in 0..200 {
        let (mut rng, mut ledger) = (ChaCha8Rng::seed_from_u64(seed), Ledger::new());
        let mut run = ledger.start(0, 1);
        let receipts = Vec::from_iter((0..4).map(|_| ledger.open(&mut run)));
        let (mut records, mut responses) = (Vec::new(), [None; 4]);
        for _ in 0..16 {
            let receipt = receipts.choose(&mut rng).unwrap();
            let (number, book) = (receipt.id.number, &mut run.book);
            match (rng.random_range(0..5), &mut responses[number as usize]) {
                (0, None) => _ = book.add_route(0, receipt, &[holder("s2-1")]),
                (1, said @ None) => *said = Some(book.hand_over(0, receipt, rng.random())),
                (2, _) => {
                    book.note_check(0, number, rng.random::<bool>().then_some(CheckError::Gone))
                }
                _ => book.mark(0, number, *Fact::ALL[1..].choose(&mut rng).unwrap()),
            }
            if let Some(record) = book.poll_record(u64::MAX) {
                book.handle_committed(&record);
                records.extend(vec![record.sign(&run.key); 2]);
            }
        }
        records.shuffle(&mut rng);
        for record in &records {
            ledger.table.handle_answers(record, &ledger.pool);
            for (receipt, said) in receipts.iter().zip(responses) {
                let row = ledger.table.read(receipt, &ledger.roster).row;
                assert!(ledger.label(receipt) != Label::Audited || said == Some(Label::Audited));
                assert!(!row.has(Fact::Ended) || row.later == run.book.row(receipt.id).later);
            }
        }
        for receipt in &receipts {
            assert_eq!(ledger.table.read(receipt, &ledger.roster).row, run.book.row(receipt.id));
        }
    }
}

#[test]
fn a_seat_has_one_lease_at_a_time() {
    let mut ledger = Ledger::new();
    let (mut first, mut clone, mut other) =
        (ledger.start(0, 1), ledger.start(0, 2), ledger.start(1, 3));
    ledger.pass(LEASE_MS - 1);
    assert!(!ledger.renew(&mut clone) && ledger.renew(&mut other));
    ledger.pass(1);
    assert!(ledger.renew(&mut clone) && !ledger.renew(&mut first));
}

#[test]
fn a_run_with_no_lease_has_its_unsettled_answers_doubted_and_its_checks_failed() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let [settled, unsettled] = [(); 2].map(|()| ledger.answer(&mut run));
    let late = ledger.open(&mut run);
    run.book.mark(0, settled.id.number, Fact::Settled);
    run.book.note_check(0, settled.id.number, None);
    assert_eq!(ledger.commit(&mut run), Some(Commit::Taken));
    // A new leader waits for the lease that an earlier one may have given.
    ledger.pass(GIVE_UP_MS - 1);
    ledger.elect();
    ledger.pass(GIVE_UP_MS - 1);
    assert_eq!(ledger.label(&unsettled), Label::Audited);
    ledger.pass(1);
    let labels = [settled, unsettled, late].map(|it| ledger.label(&it));
    assert_eq!(labels, [Label::Audited, Label::Unverified, Label::NotEnded]);
    let check = ledger.table.read(&settled, &ledger.roster).row.check.unwrap();
    assert_eq!(check.failure, Some(CheckError::TooOld));

    run.book.mark(0, unsettled.id.number, Fact::Settled);
    run.book.hand_over(0, &late, true);
    assert_eq!(ledger.commit(&mut run), Some(Commit::Overruled));
    ledger.pass(0);
    assert_eq!([unsettled, late].map(|it| ledger.label(&it)), [Label::Unverified; 2]);
}

#[test]
fn no_good_label_outlives_a_restore_even_if_one_backup_is_restored_twice() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let (before, backup) = (ledger.answer(&mut run), ledger.table.clone());
    run.book.mark(0, before.id.number, Fact::Tainted);
    ledger.commit(&mut run);
    ledger.restore(&backup);
    ledger.renew(&mut run);
    let between = ledger.answer(&mut run);
    assert_eq!([before, between].map(|it| ledger.label(&it)), [Label::Unverified, Label::Audited]);
    ledger.restore(&backup);
    for receipt in [before, between] {
        let passed = Answers::of_one(receipt.id, &row_with(&[Fact::Ended, Fact::Checked]));
        ledger.deliver(&passed.sign(&run.key));
        assert_eq!(ledger.label(&receipt), Label::Unverified);
    }
}

#[test]
fn a_replaced_key_gives_no_more_good_news_and_a_stolen_one_has_given_none() {
    for is_routine in [true, false] {
        let mut ledger = Ledger::new();
        let mut run = ledger.start(0, 1);
        let [plain, spoilt] = [(); 2].map(|()| ledger.answer(&mut run));
        ledger.replace_key(0, &key(5), is_routine);
        run.book.mark(0, plain.id.number, Fact::Checked);
        run.book.mark(0, spoilt.id.number, Fact::Tainted);
        assert_eq!(ledger.commit(&mut run), None);
        let expected =
            if is_routine { [Label::Audited, Label::Tainted] } else { [Label::Unverified; 2] };
        assert_eq!([plain, spoilt].map(|it| ledger.label(&it)), expected);
    }
}

#[test]
fn only_its_own_gateway_vouches_for_an_answer_but_any_trusted_node_may_taint_it() {
    let mut ledger = Ledger::new();
    let (mut run, mut unheard) = (ledger.start(0, 1), ledger.start(0, 2));
    let (known, unknown) = (ledger.answer(&mut run), ledger.open(&mut unheard));
    for receipt in [known, unknown] {
        let forged = Answers::of_one(receipt.id, &row_with(&[Fact::Checked]));
        let mut misnamed = forged.sign(&key(1));
        misnamed.key = run.key.public_key();
        [misnamed, forged.sign(&key(9)), forged.sign(&key(1))]
            .iter()
            .for_each(|it| _ = ledger.deliver(it));
    }
    let taint = Answers::of_one(known.id, &row_with(&[Fact::Tainted]));
    ledger.deliver(&taint.sign(&key(50)));
    assert_eq!([known, unknown].map(|it| ledger.label(&it)), [Label::Audited, Label::Unverified]);
    ledger.deliver(&taint.sign(&key(9)));
    assert_eq!(ledger.label(&known), Label::Tainted);
}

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

    let mut claim = row_with(&[Fact::Ended]);
    claim.outlived_stops = u64::MAX;
    let other = ledger.start(1, 2);
    ledger.deliver(&Answers::of_one(past.id, &claim).sign(&other.key));
    assert_eq!(ledger.label(&past), Unverified, "only its own gateway can say so");

    ledger.change(Change::Stop(holder("s2-0"), 2));
    ledger.renew(&mut run);
    assert_eq!([ledger.label(&open), run.book.peek(&open)], [Unverified; 2]);
}

#[test]
#[should_panic(expected = "it is doubted")]
fn known_issue_a_stop_costs_an_open_coarse_answer_its_label_though_sampling_is_live() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let open = ledger.open(&mut run);
    ledger.change(Change::Stop(holder("s2-0"), 1));
    ledger.renew(&mut run);
    assert!(run.book.hand_over(0, &open, true) == Label::Audited, "it is doubted");
}

#[test]
fn a_stop_doubts_earlier_answers_unless_they_are_checked_and_a_flag_taints_all() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let [elsewhere, moved, checked, under_way] = [(); 4].map(|()| ledger.open(&mut run));
    for receipt in [moved, checked, under_way] {
        run.book.add_route(0, &receipt, &["s1-0", "s2-1"].map(holder));
    }
    [elsewhere, moved, checked].iter().for_each(|it| _ = run.book.hand_over(0, it, true));
    run.book.mark(0, checked.id.number, Fact::Checked);
    ledger.change(Change::Stop(holder("s2-1"), 1));
    ledger.renew(&mut run);
    assert_eq!(run.book.hand_over(0, &under_way, true), Label::Unverified);
    let after = ledger.open(&mut run);
    run.book.add_route(0, &after, &[holder("s2-1")]);
    run.book.hand_over(0, &after, true);
    ledger.commit(&mut run);
    let all = [elsewhere, moved, checked, after];
    use Label::*;
    assert_eq!(all.map(|it| ledger.label(&it)), [Audited, Unverified, Checked, Audited]);
    ledger.change(Change::Flag(flag("s2-1")));
    assert_eq!(all.map(|it| ledger.label(&it)), [Audited, Tainted, Tainted, Tainted]);
}
