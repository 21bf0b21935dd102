//! The book through crashes, failing disks and the end of its window.

use std::{fs, thread::sleep};

use hearthmesh_protocol::Stage;
use tempfile::{TempDir, tempdir};

use super::{pages::ANSWERS_PER_PAGE, *};

const ADA: UserId = UserId(1);
const HOUR: Duration = Duration::from_secs(3600);

/// A book that nothing saves but the test, so that dropping it is a crash.
fn start(dir: &TempDir, retention: Duration) -> Arc<AnswerBook> {
    AnswerBook::open(dir.path(), &PoolSecret([7; 32]), 0, rand::random(), retention)
}

fn pipeline(index: u32) -> [Name; 8] {
    std::array::from_fn(|position| Name { stage: Stage::at(position).unwrap(), index })
}

fn answer(book: &AnswerBook, index: u32) -> Stub {
    book.record(ADA, &pipeline(index), true).stub
}

#[test]
fn a_crash_unverifies_what_was_not_saved_as_settled_and_takes_back_no_taint() {
    use Status::*;
    let dir = tempdir().unwrap();
    let book = start(&dir, HOUR);
    let stubs = [0, 0, 0, 0, 1, 0].map(|index| answer(&book, index));
    book.mark(1, Mark::Checked);
    book.mark(2, Mark::Unverified);
    book.settled_below(5);
    book.save();
    // A look-back and a verdict, both after the last regular save.
    book.mark(3, Mark::Tainted);
    book.mark(3, Mark::Checked);
    book.flag([pipeline(1)[2]]);
    let said = stubs.map(|stub| book.status(&stub));
    assert_eq!(said, [Audited, Checked, Unverified, Tainted, Tainted, Audited]);
    let unsaved = answer(&book, 0);
    book.settled_below(7);

    let book = start(&dir, HOUR);
    let said = stubs.map(|stub| book.status(&stub));
    assert_eq!(said, [Audited, Checked, Unverified, Tainted, Tainted, Unverified]);
    assert_eq!(book.status(&unsaved), Unverified);
    assert_eq!(book.tainted(ADA, 0, 9), stubs[3..5]);
    assert_eq!(book.tainted(UserId(2), 0, 9), []);
}

#[test]
fn a_disk_that_takes_nothing_stops_no_answer_and_is_caught_up_with_later() {
    let dir = tempdir().unwrap();
    let book = start(&dir, HOUR);
    fs::write(dir.path().join("answers"), "a file where the folder should be").unwrap();
    let stubs: Vec<_> = (0..ANSWERS_PER_PAGE + 9).map(|_| answer(&book, 0)).collect();
    let ends = [stubs[0], stubs[stubs.len() - 1]];
    ends.iter().for_each(|stub| book.mark(stub.serial, Mark::Tainted));
    assert_eq!(book.status(&ends[0]), Status::Tainted);
    assert!(book.disk_failing());

    fs::remove_file(dir.path().join("answers")).unwrap();
    book.save();
    assert!(!book.disk_failing());
    assert_eq!(start(&dir, HOUR).tainted(ADA, 0, 9), ends);
}

#[test]
fn past_the_window_pages_are_dropped_and_only_a_verdict_still_speaks() {
    let (dir, window) = (tempdir().unwrap(), Duration::from_millis(50));
    let earlier = start(&dir, window);
    let flagged = answer(&earlier, 1);
    earlier.save();
    let book = start(&dir, window);
    let stubs: Vec<_> = (0..3 * ANSWERS_PER_PAGE).map(|_| answer(&book, 0)).collect();
    book.save();
    assert_eq!(book.shelf.pages().count(), 4);

    sleep(2 * window);
    book.tidy();
    assert_eq!(fs::read_dir(&book.shelf.dir).unwrap().count(), 2, "the page in use stays");
    assert_eq!(book.pages.lock().state(0), None);
    book.mark(0, Mark::Tainted);
    book.flag([pipeline(1)[7]]);
    assert_eq!(
        [stubs[0], flagged].map(|stub| book.status(&stub)),
        [Status::Expired, Status::Tainted]
    );
}

#[test]
fn a_receipt_id_opens_only_whole_and_in_its_own_pool() {
    let dir = tempdir().unwrap();
    let Entry { stub, receipt } = start(&dir, HOUR).record(ADA, &pipeline(499), true);
    let book = start(&tempdir().unwrap(), HOUR);
    assert_eq!(book.stub(&receipt), Some(stub));
    for at in 0..receipt.len() {
        let mut forged = receipt.clone();
        forged.replace_range(at..=at, if &receipt[at..=at] == "A" { "B" } else { "A" });
        assert_eq!(book.stub(&forged), None);
        assert_eq!(book.stub(&receipt[..at]), None);
    }
    assert_eq!(ReceiptKey::new(&PoolSecret([8; 32])).decrypt(&receipt), None);
}
