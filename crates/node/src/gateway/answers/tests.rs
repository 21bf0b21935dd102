//! The book through crashes, failing disks and the end of its window.

use std::{fs, thread::sleep};

use hearthmesh_protocol::Stage;
use tempfile::{TempDir, tempdir};

use super::{pages::ANSWERS_PER_PAGE, *};

const ADA: UserId = UserId(1);
const HOUR: Duration = Duration::from_secs(3600);

/// A book that nothing saves but the test, so that dropping it is a crash.
fn start(dir: &TempDir, retention: Duration) -> Arc<AnswerBook> {
    AnswerBook::new(dir.path(), &PoolSecret([7; 32]), (0, rand::random()), 8, retention)
}

fn pipeline(index: u32) -> [Name; 8] {
    std::array::from_fn(|position| Name { stage: Stage::at(position).unwrap(), index })
}

fn answer(book: &AnswerBook, index: u32) -> Stub {
    let stub = book.open(ADA, &pipeline(index)).stub;
    book.close(stub.serial, true);
    stub
}

/// An open answer that began on pipeline 0, and went on with each of `indices` at the third stage.
fn moved(book: &AnswerBook, indices: &[u32]) -> Stub {
    let stub = book.open(ADA, &pipeline(0)).stub;
    for index in indices {
        let mut route = pipeline(0);
        route[2] = pipeline(*index)[2];
        book.add_route(stub.serial, &route);
    }
    stub
}

impl AnswerBook {
    fn status(&self, stub: &Stub) -> Status {
        self.look_up(stub).status
    }

    fn listed(&self, user: UserId) -> Vec<Stub> {
        self.tainted(user, 0, 9).into_iter().map(|(stub, _)| stub).collect()
    }
}

#[test]
fn a_crash_unverifies_what_was_not_saved_as_settled_and_takes_back_no_taint() {
    use Status::*;
    let dir = tempdir().unwrap();
    let book = start(&dir, HOUR);
    let stubs = [0, 0, 0, 0, 1, 0].map(|index| answer(&book, index));
    book.mark(1, Mark::Checked);
    book.mark(2, Mark::Unverified);
    (0..5).for_each(|serial| book.settle(serial));
    book.save();
    // A look-back and a verdict, both after the last regular save.
    book.mark(3, Mark::Tainted);
    book.mark(3, Mark::Checked);
    book.flag([pipeline(1)[2]]);
    let said = stubs.map(|stub| book.status(&stub));
    assert_eq!(said, [Audited, Checked, Unverified, Tainted, Tainted, Audited]);
    let unsaved = answer(&book, 0);
    (5..7).for_each(|serial| book.settle(serial));

    let book = start(&dir, HOUR);
    let said = stubs.map(|stub| book.status(&stub));
    assert_eq!(said, [Audited, Checked, Unverified, Tainted, Tainted, Unverified]);
    assert_eq!(book.status(&unsaved), Unverified);
    assert_eq!(book.listed(ADA), stubs[3..5]);
    assert_eq!(book.listed(UserId(2)), []);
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
    assert_eq!(start(&dir, HOUR).listed(ADA), ends);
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
    assert_eq!(book.pages.lock().get(0), None);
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
    let Entry { stub, receipt } = start(&dir, HOUR).open(ADA, &pipeline(499));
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

#[test]
fn an_open_answer_is_unverified_or_tainted_and_its_marks_outlast_its_end() {
    use Status::*;
    let dir = tempdir().unwrap();
    let book = start(&dir, HOUR);
    let stubs = [(); 6].map(|()| moved(&book, &[]));
    book.mark(1, Mark::Unverified);
    book.mark(2, Mark::Tainted);
    (2..5).for_each(|serial| book.mark(serial, Mark::Checked));
    book.add_route(4, &pipeline(1));
    (0..6).for_each(|serial| book.settle(serial));
    let while_open = [Unverified, Unverified, Tainted, Unverified, Unverified, Unverified];
    assert_eq!(stubs.map(|stub| book.status(&stub)), while_open);
    assert_eq!(stubs.map(|stub| start(&dir, HOUR).status(&stub)), while_open);

    (0..6).for_each(|serial| book.close(serial, serial < 5));
    book.close(5, true);
    let said = stubs.map(|stub| book.status(&stub));
    assert_eq!(said, [Audited, Unverified, Tainted, Checked, Audited, Unverified]);
    book.settle(4);
    book.save();
    let said = stubs.map(|stub| start(&dir, HOUR).status(&stub));
    assert_eq!(said, [Unverified, Unverified, Tainted, Checked, Audited, Unverified]);
}

#[test]
fn a_replacement_that_is_flagged_later_taints_the_answer_also_after_a_restart() {
    let dir = tempdir().unwrap();
    let book = start(&dir, HOUR);
    let stubs = [moved(&book, &[1, 2, 1]), moved(&book, &[1]), moved(&book, &[2])];
    for serial in 0..2 {
        book.close(serial, true);
        book.settle(serial);
    }
    book.save();
    let later = vec![pipeline(1)[2], pipeline(2)[2]];
    for book in [start(&dir, HOUR), book] {
        let audited = Known {
            status: Status::Audited,
            check: None,
            later: later.clone(),
            route_complete: true,
        };
        assert_eq!(book.look_up(&stubs[0]), audited);
        book.flag([later[1]]);
        let said = stubs.map(|stub| book.status(&stub));
        assert_eq!(said, [Status::Tainted, Status::Audited, Status::Tainted]);
        let listed = stubs.map(|stub| (stub, book.look_up(&stub)));
        assert_eq!(book.tainted(ADA, 0, 9), [listed[0].clone(), listed[2].clone()]);
        assert!(!listed[2].1.route_complete, "it is still open");
    }
}

#[test]
fn an_answer_whose_later_routes_are_not_all_known_is_neither_audited_nor_checked() {
    let dir = tempdir().unwrap();
    let book = start(&dir, HOUR);
    let stubs = [moved(&book, &[1]), moved(&book, &[1])];
    book.save();
    let file = dir.path().join(format!("answers/{:016x}-0.moves", book.incarnation));
    let old = fs::read(&file).unwrap();
    for serial in 0..2 {
        book.add_route(serial, &pipeline(2));
        book.close(serial, true);
        book.settle(serial);
    }
    book.mark(1, Mark::Checked);
    book.save();
    let said = |book: Arc<AnswerBook>| {
        stubs.map(|stub| book.look_up(&stub)).map(|known| (known.status, known.route_complete))
    };
    assert_eq!(said(start(&dir, HOUR)), [(Status::Audited, true), (Status::Checked, true)]);

    let unknown = [(Status::Unverified, false); 2];
    let other = AnswerBook::new(dir.path(), &PoolSecret([7; 32]), (1, 1), 8, HOUR);
    assert_eq!(said(other), unknown);
    fs::write(&file, old).unwrap();
    assert_eq!(said(start(&dir, HOUR)), unknown);
    fs::remove_file(&file).unwrap();
    assert_eq!(said(start(&dir, HOUR)), unknown);
    assert_eq!(said(start(&tempdir().unwrap(), HOUR)), unknown);
}

#[test]
fn an_answer_that_is_open_for_longer_than_the_window_is_kept_for_a_window_after_its_end() {
    let (dir, window) = (tempdir().unwrap(), Duration::from_secs(2));
    let book = start(&dir, window);
    let long = moved(&book, &[1]);
    let short: Vec<_> = (0..2 * ANSWERS_PER_PAGE).map(|_| answer(&book, 0)).collect();
    book.save();
    sleep(window.mul_f32(1.1));
    book.tidy();
    assert_eq!(book.shelf.pages().count(), 2, "it holds up no other page");
    assert_eq!([long, short[0]].map(|it| book.status(&it)), [Status::Unverified, Status::Expired]);

    book.close(long.serial, true);
    book.settle(long.serial);
    book.tidy();
    assert_eq!(book.status(&long), Status::Audited);
    let restarted = start(&dir, window);
    assert_eq!(restarted.status(&long), Status::Audited);
    restarted.flag([pipeline(1)[2]]);
    assert_eq!(restarted.listed(ADA), [long]);
}

#[test]
fn a_lost_disk_takes_back_no_taint_and_forgets_no_replacement() {
    let book = start(&tempdir().unwrap(), HOUR);
    let stubs = [answer(&book, 0), moved(&book, &[1, 2]), answer(&book, 0)];
    book.mark(0, Mark::Tainted);
    let (told, dir) = (book.take_sequels(), tempdir().unwrap());
    let book = start(&dir, HOUR);
    book.restore(told);
    book.flag([pipeline(2)[2]]);
    let statuses = stubs.map(|stub| book.status(&stub));
    assert_eq!(statuses, [Status::Tainted, Status::Tainted, Status::Unverified]);
    assert_eq!(book.look_up(&stubs[1]).later, [pipeline(1)[2], pipeline(2)[2]]);
}
