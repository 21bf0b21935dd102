//! The book through crashes, failing disks and the end of its window.

use std::{cell::RefCell, fs, thread::sleep, time::Instant};

use futures::future::join_all;
use hearthmesh_protocol::{AnswerUpdate, Identity, Name, Peer, Pool, Stage, message::KeeperRun};
use tempfile::{TempDir, tempdir};
use tokio::runtime::Builder;

use super::{
    memory::{ANSWERS_IN_MEMORY, URGENT_ROWS_MAX},
    saving::READERS_MAX,
    *,
};

const FILE: &str = "book.redb";
const PIN: &str = "pin";
const ADA: UserId = UserId(1);
const HOUR: Duration = Duration::from_secs(3600);
const LEDGER: u16 = 0;
const PEER: u16 = 1;
/// With an auditor and a lone verifier.
const ALL: [u16; 4] = [LEDGER, PEER, 2, 3];

/// Nothing saves it but the test, and what is shown.
fn start(dir: &Path, retention: Duration) -> Arc<AnswerBook> {
    start_as(0, dir, retention)
}

fn start_as(gateway: u16, dir: &Path, retention: Duration) -> Arc<AnswerBook> {
    start_with((gateway, 0), dir, retention)
}

fn start_with(seats: (u16, u16), dir: &Path, retention: Duration) -> Arc<AnswerBook> {
    let book = unopened(seats, dir, retention);
    _ = book.load();
    book
}

fn key(number: u8) -> Identity {
    Identity::from_seed([number; 32])
}

fn unopened(seats: (u16, u16), dir: &Path, retention: Duration) -> Arc<AnswerBook> {
    unopened_with(&key(seats.0 as u8), seats, dir, retention)
}

fn unopened_with(
    key: &Identity,
    (gateway, lone): (u16, u16),
    dir: &Path,
    retention: Duration,
) -> Arc<AnswerBook> {
    let (disk, keys) = ((dir, Pin::open(dir.join(PIN))), (&RoleSecret([7; 32]), key));
    AnswerBook::new(
        disk,
        keys,
        (gateway, rand::random()),
        (2, lone / 2, lone - lone / 2),
        retention,
    )
}

fn start_among_all(dir: &Path) -> Arc<AnswerBook> {
    start_with((0, 2), dir, HOUR)
}

/// A folder with copies of these `files`.
fn copy(dir: &TempDir, files: &[&str]) -> std::path::PathBuf {
    let copy = tempfile::tempdir_in(dir).unwrap().keep();
    files.iter().for_each(|it| _ = fs::copy(dir.path().join(it), copy.join(it)).unwrap());
    copy
}

/// The book after a crash at this moment, on a copy of the disk.
fn restart(dir: &TempDir, retention: Duration) -> Arc<AnswerBook> {
    start(&copy(dir, &[FILE, PIN]), retention)
}

/// The book on an `earlier` copy of the disk, with its pin as it is now.
fn go_back(dir: &TempDir, earlier: &Path) -> Arc<AnswerBook> {
    fs::copy(dir.path().join(PIN), earlier.join(PIN)).unwrap();
    start(earlier, HOUR)
}

/// As if the pin had had no room for them.
fn unpin_news(dir: &Path) {
    assert!(Pin::open(dir.join(PIN)).update(|it| (it.untold, it.unshared) = Default::default()));
}

/// What each keeps. None for one that cannot be reached.
struct Keepers([Option<RefCell<News>>; 4]);

/// A keeper has a blank row here if it has caught up since it started.
const CAUGHT_UP: Key = (0, 0);

/// Without that row, which would take an answer's place in the book's memory.
fn news_in(kept: &RefCell<News>) -> News {
    kept.borrow().iter().filter(|it| it.0 != CAUGHT_UP).cloned().collect()
}

fn run_of(kept: &RefCell<News>, caught_up: Option<u64>) -> KeeperRun {
    kept.borrow_mut().extend(caught_up.map(|_| (CAUGHT_UP, Answer::default())));
    KeeperRun { id: 1, has_caught_up: kept.borrow().iter().any(|it| it.0 == CAUGHT_UP) }
}

/// The pool file while the first gateway has the key with this `number`. It had all lower ones before, of which
/// the `stolen` ones were stolen.
fn pool(number: u8, stolen: &[u8]) -> Arc<Pool> {
    let peer = |key: Identity| Peer {
        key: key.public_key(),
        address: String::new(),
        url: String::new(),
        cell: Default::default(),
    };
    let former = (0..number).filter(|it| u16::from(*it) != PEER);
    let public = |number| key(number).public_key();
    Arc::new(Pool {
        gateways: vec![peer(key(number)), peer(key(PEER as u8))],
        former_keys: former.clone().map(public).collect(),
        routine_keys: former.filter(|it| !stolen.contains(it)).map(public).collect(),
        ..Pool::default()
    })
}

impl Keepers {
    fn up(up: &[u16]) -> Self {
        Self(ALL.map(|it| up.contains(&it).then(|| vec![(CAUGHT_UP, Answer::default())].into())))
    }

    fn only(&self, keeper: u16) -> Self {
        self.those(|it| it == keeper)
    }

    fn those(&self, is_up: impl Fn(u16) -> bool) -> Self {
        Self(ALL.map(|it| self.0[usize::from(it)].clone().filter(|_| is_up(it))))
    }

    /// Those that were away are back, with nothing.
    fn with_the_rest(&self) -> Self {
        Self(self.0.clone().map(|it| it.or(Some(RefCell::default()))))
    }

    /// Does `work`, while the book saves when it is asked to, and deals with these.
    fn run<T>(&self, book: &Arc<AnswerBook>, work: impl Future<Output = T>) -> T {
        self.run_with(true, book, work)
    }

    /// Unless it `can_save`, neither its disk nor its pin changes, and waiting takes no time.
    fn run_with<T>(
        &self,
        can_save: bool,
        book: &Arc<AnswerBook>,
        work: impl Future<Output = T>,
    ) -> T {
        let keepers = (0..book.keepers()).map(async |keeper| {
            let kept = self.0[usize::from(keeper)].as_ref();
            let send = async |news| kept.map(|it| it.borrow_mut().extend(news)).is_some();
            let page = |news| NewsPage { news, next: None };
            let fetch = async |_| kept.map(|it| page(news_in(it)));
            let run = async |caught_up| kept.map(|it| run_of(it, caught_up));
            tokio::join!(book.copy_to(keeper, send), book.recover_from(keeper, fetch, run))
        });
        let saves = async {
            loop {
                book.saving.urgent.notified().await;
                can_save.then(|| book.save());
            }
        };
        Builder::new_current_thread()
            .enable_time()
            .start_paused(!can_save)
            .build()
            .unwrap()
            .block_on(async {
                tokio::select! {
                    biased;
                    done = work => done,
                    _ = async { tokio::join!(join_all(keepers), saves) } => unreachable!(),
                }
            })
    }

    /// A read of the ledger.
    async fn committed(&self, key: Key, pool: Arc<Pool>) -> Option<Committed> {
        let kept = self.0[usize::from(LEDGER)].as_ref()?.borrow();
        let mut answer = Answer::default();
        let rows = NewsPage::from(as_updates(kept.iter().filter(|it| it.0 == key))).news;
        rows.iter().for_each(|(_, it)| answer.merge(it));
        Some(Committed { answer, pool })
    }

    async fn ask(&self, book: &Arc<AnswerBook>, stub: &Stub) -> Result<Known, Unsure> {
        book.look_up(stub, self.committed(stub.key(), pool(0, &[]))).await
    }

    fn look_up(&self, book: &Arc<AnswerBook>, stub: &Stub) -> Result<Known, Unsure> {
        self.run(book, self.ask(book, stub))
    }

    fn status(&self, book: &Arc<AnswerBook>, stub: &Stub) -> Option<Status> {
        self.look_up(book, stub).ok().map(|it| it.status)
    }

    /// Has the `book` warn of a taint, and offer that to these, among whom the ledger is not.
    fn warn(&self, book: &Arc<AnswerBook>, stub: &Stub) {
        assert_eq!(self.look_up(book, stub), Err(WARNING));
        self.linger(book);
    }

    fn page(&self, book: &Arc<AnswerBook>, user: UserId, from_ms: u64) -> Option<Vec<Listed>> {
        self.run(book, book.tainted(user, (from_ms, 9), |key| self.committed(key, pool(0, &[]))))
    }
}

const WARNING: Unsure = Unsure { cause: Obstacle::NoMajority, is_tainted: true };

fn pipeline(index: u32) -> [Holder; 8] {
    std::array::from_fn(|position| Holder {
        name: Name { stage: Stage::at(position).unwrap(), index },
        invitation: index,
    })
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
        book.add_route(&stub, &route);
    }
    stub
}

impl AnswerBook {
    /// With keepers that have nothing.
    fn known(self: &Arc<Self>, stub: &Stub) -> Option<Known> {
        Keepers::up(&[LEDGER, PEER]).look_up(self, stub).ok()
    }

    fn status(self: &Arc<Self>, stub: &Stub) -> Status {
        self.known(stub).unwrap().status
    }

    fn list(self: &Arc<Self>, user: UserId) -> Option<Vec<(Stub, Known)>> {
        let page = Keepers::up(&[LEDGER, PEER]).page(self, user, 0)?;
        page.into_iter().map(|it| it.is_committed.then_some((it.stub, it.known))).collect()
    }

    fn listed(self: &Arc<Self>, user: UserId) -> Vec<Stub> {
        self.list(user).unwrap().into_iter().map(|(stub, _)| stub).collect()
    }

    fn mark_all(&self, stubs: &[Stub], trust: Trust) {
        stubs.iter().for_each(|stub| self.mark(stub.serial, trust));
    }

    fn flag(&self, holder: Holder) {
        self.add_flags(&[Flag::new(&Identity::from_seed([7; 32]), holder, Default::default())]);
    }

    fn rows_on_disk(&self) -> usize {
        self.database.read((0, 0)..=(u64::MAX, 0), Some, usize::MAX).unwrap().len()
    }
}

#[test]
fn a_crash_unverifies_what_was_not_saved_as_settled_and_takes_back_no_taint() {
    use Status::*;
    let dir = tempdir().unwrap();
    let book = start(dir.path(), HOUR);
    let stubs = [0, 0, 0, 0, 1, 0].map(|index| answer(&book, index));
    book.mark(stubs[1].serial, Trust::Checked);
    book.mark(stubs[2].serial, Trust::Unverified);
    book.mark_all(&stubs[..5], Trust::Settled);
    book.save();
    // A look-back and a verdict, both after the last regular save.
    book.mark(stubs[3].serial, Trust::Tainted);
    book.mark(stubs[3].serial, Trust::Checked);
    book.flag(pipeline(1)[2]);
    let said = stubs.map(|stub| book.status(&stub));
    assert_eq!(said, [Audited, Checked, Unverified, Tainted, Tainted, Audited]);
    book.save();
    let unsaved = answer(&book, 0);
    book.mark_all(&[stubs[5], unsaved], Trust::Settled);

    let book = restart(&dir, HOUR);
    let said = stubs.map(|stub| book.status(&stub));
    assert_eq!(said, [Audited, Checked, Unverified, Tainted, Tainted, Unverified]);
    assert_eq!(book.status(&unsaved), Unverified);
    assert_eq!(book.listed(ADA), stubs[3..5]);
    assert_eq!(book.listed(UserId(2)), []);
}

#[test]
fn a_disk_that_takes_nothing_stops_no_answer_and_is_caught_up_with_later() {
    let dir = tempdir().unwrap();
    fs::create_dir(dir.path().join(FILE)).unwrap();
    let book = start(dir.path(), HOUR);
    let stubs: Vec<_> = (0..ANSWERS_IN_MEMORY + 9).map(|_| answer(&book, 0)).collect();
    let ends = [stubs[0], stubs[stubs.len() - 1]];
    book.mark_all(&ends, Trust::Tainted);
    assert_eq!(book.status(&ends[0]), Status::Tainted);
    book.save();
    assert!(book.disk_failing());
    assert_eq!(book.memory.lock().rows.len(), ANSWERS_IN_MEMORY);
    assert_eq!((book.known(&stubs[1]), book.list(ADA)), (None, None));
    assert_eq!(book.status(&stubs[10]), Status::Audited);

    fs::remove_dir(dir.path().join(FILE)).unwrap();
    book.save();
    assert!(!book.disk_failing());
    assert_eq!(book.status(&stubs[1]), Status::Unverified);
    assert_eq!(restart(&dir, HOUR).listed(ADA), ends);
}

#[test]
fn an_answer_that_has_left_memory_still_takes_marks() {
    let dir = tempdir().unwrap();
    let book = start(dir.path(), HOUR);
    let stubs: Vec<_> = (0..ANSWERS_IN_MEMORY + 3).map(|_| answer(&book, 0)).collect();
    book.save();
    assert!(!book.memory.lock().rows.contains_key(&stubs[2].key()));
    book.mark(stubs[0].serial, Trust::Tainted);
    book.mark(stubs[1].serial, Trust::Unverified);
    book.mark_all(&stubs[..3], Trust::Settled);
    let expected = [Status::Tainted, Status::Unverified, Status::Audited];
    assert_eq!([0, 1, 2].map(|at| book.status(&stubs[at])), expected);
    book.save();
    let book = restart(&dir, HOUR);
    assert_eq!([0, 1, 2].map(|at| book.status(&stubs[at])), expected);
    assert_eq!(book.listed(ADA), stubs[..1]);
}

#[test]
fn past_the_window_answers_are_deleted_and_only_a_verdict_still_speaks() {
    let (dir, window) = (tempdir().unwrap(), Duration::from_millis(50));
    let earlier = start(dir.path(), window);
    let flagged = answer(&earlier, 1);
    earlier.save();
    let book = restart(&dir, window);
    let stubs: Vec<_> = (0..999).map(|_| answer(&book, 0)).collect();
    book.save();
    assert_eq!(book.rows_on_disk(), 1_000);

    sleep(2 * window);
    book.tidy();
    assert_eq!(book.rows_on_disk(), 0);
    book.mark(stubs[0].serial, Trust::Tainted);
    book.flag(pipeline(1)[7]);
    assert_eq!(
        [stubs[0], flagged].map(|stub| book.status(&stub)),
        [Status::Expired, Status::Tainted]
    );
}

#[test]
fn a_receipt_id_opens_only_whole_and_in_its_own_pool() {
    let dir = tempdir().unwrap();
    let Entry { stub, receipt, .. } = start(dir.path(), HOUR).open(ADA, &pipeline(499));
    let key = ReceiptKey::new(&RoleSecret([7; 32]));
    assert_eq!(key.decrypt(&receipt), Some(stub));
    for at in 0..receipt.len() {
        let mut forged = receipt.clone();
        forged.replace_range(at..=at, if &receipt[at..=at] == "A" { "B" } else { "A" });
        assert_eq!(key.decrypt(&forged), None);
        assert_eq!(key.decrypt(&receipt[..at]), None);
    }
    assert_eq!(ReceiptKey::new(&RoleSecret([8; 32])).decrypt(&receipt), None);
}

#[test]
fn an_open_answer_is_unverified_or_tainted_and_only_bad_news_outlasts_its_end() {
    use Status::*;
    let dir = tempdir().unwrap();
    let book = start(dir.path(), HOUR);
    let stubs = [(); 6].map(|()| moved(&book, &[]));
    book.mark(stubs[1].serial, Trust::Unverified);
    book.mark(stubs[2].serial, Trust::Tainted);
    book.mark_all(&stubs[2..5], Trust::Checked);
    book.add_route(&stubs[4], &pipeline(1));
    book.mark_all(&stubs, Trust::Settled);
    let while_open = [Unverified, Unverified, Tainted, Unverified, Unverified, Unverified];
    assert_eq!(stubs.map(|stub| book.status(&stub)), while_open);
    book.save();
    assert_eq!(stubs.map(|stub| restart(&dir, HOUR).status(&stub)), while_open);

    (0..6).for_each(|at| book.close(stubs[at].serial, at < 5));
    book.close(stubs[5].serial, true);
    let said = stubs.map(|stub| book.status(&stub));
    assert_eq!(said, [Audited, Unverified, Tainted, Audited, Audited, Unverified]);
    book.mark(stubs[3].serial, Trust::Checked);
    book.mark(stubs[4].serial, Trust::Settled);
    book.save();
    let said = stubs.map(|stub| restart(&dir, HOUR).status(&stub));
    assert_eq!(said, [Unverified, Unverified, Tainted, Checked, Audited, Unverified]);
}

#[test]
fn a_replacement_that_is_flagged_later_taints_the_answer_also_after_a_restart() {
    let dir = tempdir().unwrap();
    let book = start(dir.path(), HOUR);
    let stubs = [moved(&book, &[1, 2, 1]), moved(&book, &[1]), moved(&book, &[2])];
    stubs[..2].iter().for_each(|stub| book.close(stub.serial, true));
    book.mark_all(&stubs[..2], Trust::Settled);
    book.save();
    let later = vec![pipeline(1)[2], pipeline(2)[2]];
    for book in [restart(&dir, HOUR), book] {
        let known = book.known(&stubs[0]).unwrap();
        assert_eq!((known.status, &known.later), (Status::Audited, &later));
        assert!(known.route_complete && known.check.is_none());
        book.flag(later[1]);
        let said = stubs.map(|stub| book.status(&stub));
        assert_eq!(said, [Status::Tainted, Status::Audited, Status::Tainted]);
        let listed = stubs.map(|stub| (stub, book.known(&stub).unwrap()));
        assert_eq!(book.list(ADA).unwrap(), [listed[0].clone(), listed[2].clone()]);
        assert!(!listed[2].1.route_complete, "it is still open");
    }
}

#[test]
fn an_answer_whose_later_routes_are_not_all_known_is_neither_audited_nor_checked() {
    let dir = tempdir().unwrap();
    let book = start(dir.path(), HOUR);
    let stubs = [moved(&book, &[1]), moved(&book, &[1])];
    book.save();
    let on_an_old_disk = restart(&dir, HOUR);
    for stub in stubs {
        book.add_route(&stub, &pipeline(2));
        book.close(stub.serial, true);
    }
    book.mark_all(&stubs, Trust::Settled);
    book.mark(stubs[1].serial, Trust::Checked);
    book.save();
    let said = |book: Arc<AnswerBook>| {
        stubs.map(|stub| book.known(&stub).unwrap()).map(|it| (it.status, it.route_complete))
    };
    assert_eq!(said(restart(&dir, HOUR)), [(Status::Audited, true), (Status::Checked, true)]);

    let unknown = [(Status::Unverified, false); 2];
    assert_eq!(said(on_an_old_disk), unknown);
    assert_eq!(said(start(tempdir().unwrap().path(), HOUR)), unknown);
    let whole = fs::read(dir.path().join(FILE)).unwrap();
    drop(book);
    assert_eq!(said(start_as(1, dir.path(), HOUR)), unknown);
    for damaged in [&whole[..whole.len() / 2], &whole[9..], &whole[..99]] {
        fs::write(dir.path().join(FILE), damaged).unwrap();
        assert_eq!(said(start(dir.path(), HOUR)), unknown);
    }
}

#[test]
fn an_answer_that_is_open_for_longer_than_the_window_is_kept_for_a_window_after_its_end() {
    let (dir, window) = (tempdir().unwrap(), Duration::from_secs(2));
    let book = start(dir.path(), window);
    let long = moved(&book, &[1]);
    let short: Vec<_> = (0..999).map(|_| answer(&book, 0)).collect();
    book.save();
    sleep(window.mul_f32(1.1));
    book.tidy();
    assert_eq!(book.rows_on_disk(), 1, "it holds up no other answer");
    assert_eq!([long, short[0]].map(|it| book.status(&it)), [Status::Unverified, Status::Expired]);

    book.close(long.serial, true);
    book.mark(long.serial, Trust::Settled);
    book.tidy();
    assert_eq!(book.status(&long), Status::Audited);
    book.save();
    let restarted = restart(&dir, window);
    assert_eq!(restarted.status(&long), Status::Audited);
    restarted.flag(pipeline(1)[2]);
    assert_eq!(restarted.listed(ADA), [long]);
}

#[test]
fn a_lost_disk_takes_back_no_taint_and_forgets_no_replacement_that_any_keeper_has() {
    for (keeper, is_old) in [(LEDGER, false), (LEDGER, true), (PEER, false), (PEER, true)] {
        let (dir, keepers) = (tempdir().unwrap(), Keepers::up(&[keeper]));
        let book = start(dir.path(), HOUR);
        let stubs = [answer(&book, 0), moved(&book, &[]), answer(&book, 0)];
        book.mark_all(&stubs, Trust::Settled);
        book.save();
        let disk = copy(&dir, if is_old { &[FILE] } else { &[] });
        book.add_route(&stubs[1], &pipeline(2));
        book.mark(stubs[0].serial, Trust::Tainted);
        keepers.linger(&book);
        book.save();

        let book = go_back(&dir, &disk);
        book.flag(pipeline(2)[2]);
        let nobody = Keepers::up(&[]);
        assert_eq!(stubs.map(|it| nobody.status(&book, &it)), [None; 3]);
        drop(book);
        let book = start(&disk, HOUR);
        book.flag(pipeline(2)[2]);
        let all = keepers.with_the_rest();
        let expected = [Status::Tainted, Status::Tainted, Status::Unverified];
        assert_eq!(stubs.map(|it| all.status(&book, &it)), expected.map(Some));
        assert_eq!(all.look_up(&book, &stubs[1]).unwrap().later, pipeline(2));
    }
}

#[test]
fn the_ledger_alone_will_do_after_a_lost_disk() {
    let (dir, keepers) = (tempdir().unwrap(), Keepers::up(&[LEDGER, PEER]));
    let book = start(dir.path(), HOUR);
    let stubs = [answer(&book, 0), answer(&book, 0)];
    book.mark(stubs[0].serial, Trust::Tainted);
    keepers.page(&book, ADA, 0);
    book.save();
    let (book, ledger) = (go_back(&dir, &copy(&dir, &[])), keepers.only(LEDGER));
    let said = stubs.map(|it| ledger.status(&book, &it));
    assert_eq!(said, [Some(Status::Tainted), Some(Status::Unverified)]);
}

#[test]
fn news_that_only_the_disk_has_is_sent_again_after_a_start() {
    let (dir, nobody, keepers) = (tempdir().unwrap(), Keepers::up(&[]), Keepers::up(&[LEDGER]));
    let book = start(dir.path(), HOUR);
    let stub = answer(&book, 0);
    book.mark(stub.serial, Trust::Tainted);
    nobody.warn(&book, &stub);
    unpin_news(dir.path());
    assert_eq!(keepers.status(&restart(&dir, HOUR), &stub), Some(Status::Tainted));
    assert_eq!(keepers.status(&go_back(&dir, &copy(&dir, &[])), &stub), Some(Status::Tainted));
}

#[test]
fn a_disk_that_has_gone_back_never_vouches_again_though_nobody_has_its_bad_news() {
    for bad_news in [Trust::Tainted, Trust::Unverified] {
        let (dir, nobody) = (tempdir().unwrap(), Keepers::up(&[]));
        let book = start(dir.path(), HOUR);
        let stub = answer(&book, 0);
        book.mark(stub.serial, Trust::Settled);
        book.save();
        let disk = copy(&dir, &[FILE]);
        assert_eq!(restart(&dir, HOUR).status(&stub), Status::Audited);
        book.mark(stub.serial, bad_news);
        assert_eq!(nobody.status(&book, &stub), None);
        book.save();

        unpin_news(dir.path());
        let book = go_back(&dir, &disk);
        let known = book.known(&stub).unwrap();
        assert_eq!((known.status, known.route_complete), (Status::Unverified, false));
        book.save();
        drop(book);
        assert_eq!(start(&disk, HOUR).status(&stub), Status::Unverified, "after a further start");
    }
}

#[test]
fn a_passed_check_is_committed_before_it_is_shown_even_in_a_response() {
    let dir = tempdir().unwrap();
    let (book, keepers) = (start(dir.path(), HOUR), Keepers::up(&[LEDGER, PEER]));
    let stubs = [answer(&book, 0), answer(&book, 0), answer(&book, 0)];
    book.note_check(stubs[2].serial, Check::Running);
    book.mark(stubs[0].serial, Trust::Checked);
    let failed = Some(Check::Failed(CheckError::Unable));
    book.note_check(stubs[1].serial, Check::Failed(CheckError::Unable));
    book.save();
    assert_eq!(keepers.only(PEER).status(&book, &stubs[0]), None);
    assert_eq!(book.peek(&stubs[0]), Status::Audited);
    book.mark(stubs[0].serial, Trust::Unverified);
    assert_eq!(book.peek(&stubs[0]), Status::Unverified);
    assert_eq!(keepers.status(&book, &stubs[0]), Some(Status::Checked));
    assert_eq!(book.peek(&stubs[0]), Status::Checked);
    for gateway in [0, PEER] {
        let bare = start_as(gateway, &copy(&dir, &[]), HOUR);
        assert_eq!(keepers.only(LEDGER).status(&bare, &stubs[0]), Some(Status::Checked));
    }
    assert_eq!(book.known(&stubs[1]).unwrap().check, failed);
    let book = restart(&dir, HOUR);
    let cut_short = Some(Check::Failed(CheckError::TooOld));
    assert_eq!(stubs.map(|it| book.known(&it).unwrap().check), [None, failed, cut_short]);
}

/// An answer that moved and has ended, with its gateway and all keepers in step.
fn settled_among_all(dir: &TempDir) -> (Arc<AnswerBook>, Stub, Keepers) {
    let (book, keepers) = (start_among_all(dir.path()), Keepers::up(&ALL));
    let stub = moved(&book, &[2, 1]);
    book.note_exact(stub.serial);
    book.close(stub.serial, true);
    book.mark(stub.serial, Trust::Settled);
    keepers.linger(&book);
    book.save();
    (book, stub, keepers)
}

#[test]
fn what_was_shown_outlives_disk_pin_and_ledger_at_any_one_keeper() {
    for (keeper, trust) in
        ALL.into_iter().flat_map(|it| [(it, Trust::Checked), (it, Trust::Tainted)])
    {
        let dir = tempdir().unwrap();
        let (book, stub, keepers) = settled_among_all(&dir);
        let old = copy(&dir, &[FILE]);
        book.mark(stub.serial, trust);
        let shown = keepers.look_up(&book, &stub).unwrap();
        assert!(shown.status >= Status::Checked);
        keepers.linger(&book);
        for disk in [old, copy(&dir, &[])] {
            let (book, restored) = (start_among_all(&disk), keepers.only(keeper).with_the_rest());
            let said = restored.look_up(&book, &stub).unwrap();
            assert_eq!((said.status, &said.later), (shown.status, &shown.later));
            assert!(trust == Trust::Tainted || said == shown);
            book.flag(pipeline(1)[2]);
            assert_eq!(restored.status(&book, &stub), Some(Status::Tainted));
        }
    }
}

#[test]
fn no_other_node_can_make_an_answer_checked() {
    let dir = tempdir().unwrap();
    let (book, stub, keepers) = settled_among_all(&dir);
    let other = answer(&book, 0);
    book.mark(stub.serial, Trust::Checked);
    assert_eq!(keepers.status(&book, &stub), Some(Status::Checked));
    let own = book.memory.lock().recall(stub.key()).0;
    let unsigned = Answer { passed: Vec::new(), ..own.clone() };
    let mut peers = unsigned.clone();
    CheckKey(key(PEER as u8)).sign(&stub, &mut peers);
    assert!(!peers.passed.is_empty() && !own.passed.is_empty());
    let shorter = Answer { later: own.later[..1].into(), ..own.clone() };
    for (stub, copied) in [(stub, unsigned), (stub, peers), (stub, shorter), (other, own)] {
        let keepers = Keepers(ALL.map(|_| Some(vec![(stub.key(), copied.to_copy())].into())));
        let book = start_among_all(&copy(&dir, &[]));
        assert_eq!(keepers.status(&book, &stub), Some(Status::Unverified));
    }
}

#[test]
fn a_lone_keeper_can_neither_make_a_copy_up_nor_change_one() {
    let dir = tempdir().unwrap();
    let (book, stub, _) = settled_among_all(&dir);
    let later = Answer { later: pipeline(3).into(), ..Answer::default() };
    let taint = Answer { trust: Trust::Tainted, ..later.clone() };
    let mut page = book.for_lone_keeper(&vec![(stub.key(), later.clone())]);
    let made_up = as_updates(&[(stub.key(), taint)]).remove(0);
    page.extend([
        AnswerUpdate { is_tainted: true, ..page[0].clone() },
        AnswerUpdate { incarnation: Some(1), ..page[0].clone() },
        AnswerUpdate { answer: (u64::MAX, page[0].answer.1), ..page[0].clone() },
        AnswerUpdate { incarnation: Some(stub.incarnation), ..made_up.clone() },
        made_up,
    ]);
    let news = book.read_lone_page(page).news;
    assert_eq!(news, [(stub.key(), later)]);
}

#[test]
fn a_stolen_gateways_copies_make_no_answer_better_and_hide_none() {
    let lie = |stub: &Stub, trust| {
        let (later, ended_ms) = (pipeline(3).into(), Some(date_ms()));
        let rest = Answer { is_exact: true, is_withdrawn: true, ..Answer::default() };
        vec![(stub.key(), Answer { stub: Some(*stub), later, ended_ms, trust, ..rest })]
    };
    for (trust, is_pushed) in
        [(Trust::Checked, false), (Trust::Settled, false), (Trust::Checked, true)]
    {
        let dir = tempdir().unwrap();
        let live = start(dir.path(), HOUR);
        let earlier = answer(&live, 0);
        live.save();
        let book = restart(&dir, HOUR);
        let open = moved(&book, &[]);
        let news = [lie(&earlier, trust), lie(&open, trust)].concat();
        let keepers = Keepers::up(&[LEDGER, PEER]);
        match is_pushed {
            true => assert!(keepers.run(&book, book.keep_copies(news))),
            false => *keepers.0[usize::from(PEER)].as_ref().unwrap().borrow_mut() = news,
        }
        let said = |stub| keepers.look_up(&book, stub).ok().map(|it| (it.status, it.exact));
        assert_eq!(said(&earlier), Some((Status::Unverified, false)));
        book.close(open.serial, false);
        assert_eq!(said(&open), Some((Status::Unverified, false)));
        book.flag(pipeline(0)[0]);
        assert_eq!(book.listed(ADA).len(), 2);
    }
}

#[test]
fn a_stolen_gateway_hides_no_answer_by_a_copy_that_comes_before_it() {
    let dir = tempdir().unwrap();
    let book = start(dir.path(), HOUR);
    let first = answer(&book, 1);
    // Serials follow the date, so the next can be guessed.
    let next = Stub { serial: first.serial + 60_000 * SERIALS_PER_MS, user: UserId(2), ..first };
    book.memory.lock().last_serial = next.serial - 1;
    let lie = vec![(next.key(), Answer { stub: Some(next), ..Answer::default() })];
    assert!(Keepers::up(&[LEDGER, PEER]).run(&book, book.keep_copies(lie)));
    assert_eq!(answer(&book, 0).key(), next.key());
    book.flag(pipeline(0)[0]);
    assert_eq!(book.listed(ADA).len(), 1);
}

#[test]
fn a_stolen_gateway_hides_no_answer_by_ending_it_before_it_began() {
    let dir = tempdir().unwrap();
    let live = start(dir.path(), HOUR);
    let open = moved(&live, &[]);
    live.save();
    let book = restart(&dir, HOUR);
    let lie = vec![(open.key(), Answer { ended_ms: Some(0), ..Answer::default() })];
    assert!(Keepers::up(&[LEDGER, PEER]).run(&book, book.keep_copies(lie)));
    book.flag(pipeline(0)[0]);
    assert_eq!(book.listed(ADA).len(), 1);
}

#[test]
fn a_stolen_gateway_pushes_no_answer_out_of_a_list_that_is_complete() {
    for later_ms in [0, 60_000] {
        let dir = tempdir().unwrap();
        let book = start(dir.path(), HOUR);
        let real = answer(&book, 0);
        book.mark(real.serial, Trust::Tainted);
        let lie = |incarnation| {
            let mut stub = real;
            stub.incarnation = incarnation;
            stub.serial += later_ms * SERIALS_PER_MS;
            let taint = Answer::bad_news(true, false);
            ((real.serial, incarnation), Answer { stub: Some(stub), ..taint })
        };
        let keepers = Keepers::up(&[LEDGER, PEER]);
        assert!(keepers.run(&book, book.keep_copies((0..9).map(lie).collect())));
        let page = keepers.page(&book, ADA, real.time_ms());
        assert_eq!(page.map(|it| it[0].stub), (later_ms > 0).then_some(real));
    }
}

#[test]
fn a_stolen_gateway_cannot_pass_a_volunteers_answer_off_as_the_gateways() {
    let dir = tempdir().unwrap();
    let book = start(dir.path(), HOUR);
    let stub = answer(&book, 0);
    let lie = vec![(stub.key(), Answer { by_gateway: true, ..Answer::default() })];
    assert!(Keepers::up(&[LEDGER, PEER]).run(&book, book.keep_copies(lie)));
    assert!(!book.known(&stub).unwrap().by_gateway);
}

/// Does `work` in virtual time, while the book hears from each keeper what `fetch` gives.
fn while_hearing<T>(
    book: &Arc<AnswerBook>,
    fetch: impl AsyncFn(u16, Key) -> Option<NewsPage>,
    work: impl Future<Output = T>,
) -> T {
    let fetch = &fetch;
    let run = async |_| Some(KeeperRun { id: 1, has_caught_up: true });
    let keepers =
        (0..book.keepers()).map(|it| book.recover_from(it, move |key| fetch(it, key), run));
    Builder::new_current_thread().enable_time().start_paused(true).build().unwrap().block_on(
        async {
            tokio::select! {
                done = work => done,
                _ = join_all(keepers) => unreachable!(),
            }
        },
    )
}

#[test]
fn a_keeper_whose_pages_never_end_holds_up_no_other_and_no_look_up() {
    let dir = tempdir().unwrap();
    let (_, stub, keepers) = settled_among_all(&dir);
    let book = start_among_all(&copy(&dir, &[FILE, PIN]));
    let fetch = async |keeper, (serial, _): Key| {
        tokio::time::sleep(Duration::from_millis(if keeper == 2 { 100 } else { 200 })).await;
        let news = keepers.0[usize::from(keeper)].as_ref()?.borrow().clone();
        Some(NewsPage { news, next: (keeper == 2).then_some((serial + 1, 0)) })
    };
    let said = while_hearing(&book, fetch, async {
        tokio::time::sleep(2 * SCAN_WAIT_MAX).await;
        keepers.ask(&book, &stub).await
    });
    assert_eq!(said.map(|it| it.status), Ok(Status::Audited));
}

#[test]
fn over_many_pages_two_gateways_spread_just_what_one_of_them_lacks() {
    let (dirs, count) = ([(); 2].map(|()| tempdir().unwrap()), 3_000);
    let [book, peer] = [0, 1].map(|at| start_as(at, dirs[usize::from(at)].path(), HOUR));
    let first = date_ms() * SERIALS_PER_MS;
    let taints = |from, step| {
        let taint = |at| ((first + at, 7), Answer { trust: Trust::Tainted, ..Answer::default() });
        Vec::from_iter((from..count).step_by(step).map(taint))
    };
    let keep = |book: &AnswerBook, news: News| {
        news.iter().for_each(|(key, it)| _ = book.memory.lock().apply(*key, it))
    };
    for (book, lacks) in [(&book, 1), (&peer, 2)] {
        (3..10).for_each(|from| keep(book, taints(from, 10)));
        book.save();
        [0, 3 - lacks].into_iter().for_each(|from| keep(book, taints(from, 10)));
    }
    let fetch = async |keeper, after| peer.news_page(after).await.filter(|_| keeper == PEER);
    while_hearing(&book, fetch, async { tokio::time::sleep(Duration::from_millis(100)).await });
    let mut spread = Vec::from(book.memory.lock().news.clone());
    let mut expected = [taints(1, 10), taints(2, 10)].concat();
    [&mut spread, &mut expected].into_iter().for_each(|it| it.sort_by_key(|(key, _)| *key));
    assert!(spread == expected, "{} were spread", spread.len());
}

#[test]
fn a_write_that_reached_the_disk_unconfirmed_does_not_pass_for_a_later_one_that_failed() {
    let dir = tempdir().unwrap();
    let (earlier, stub, keepers) = settled_among_all(&dir);
    let disk = copy(&dir, &[PIN]);
    // The file moves on, and the pin never hears of it.
    earlier.mark(answer(&earlier, 0).serial, Trust::Tainted);
    earlier.save();
    fs::create_dir(disk.join(FILE)).unwrap();
    let book = start_among_all(&disk);
    book.tell(stub.key(), &Answer { trust: Trust::Tainted, ..Answer::default() });
    // So the pin holds none of it.
    let told = keepers.those(|it| it <= PEER);
    told.run_with(false, &book, async { tokio::time::sleep(WAIT_MAX).await });
    assert_eq!(told.status(&book, &stub), Some(Status::Tainted));
    book.save();

    fs::remove_dir(disk.join(FILE)).unwrap();
    fs::copy(dir.path().join(FILE), disk.join(FILE)).unwrap();
    // Those who were told have lost it, too.
    assert_eq!(keepers.status(&start_among_all(&disk), &stub), Some(Status::Unverified));
}

#[test]
fn a_keeper_that_never_comes_stops_no_look_up_after_a_lost_disk() {
    let (dir, window) = (tempdir().unwrap(), Duration::from_millis(50));
    let (book, keepers) = (start_with((0, 2), dir.path(), window), Keepers::up(&[LEDGER, PEER, 3]));
    keepers.run(&book, book.copies.have_been_asked());
    sleep(2 * window);
    let stub = answer(&book, 0);
    book.save();
    let book = start_among_all(&copy(&dir, &[PIN]));
    assert_eq!(keepers.status(&book, &stub), Some(Status::Unverified));
}

/// Of those in [`ALL`] that have a bit in `set`.
fn is_quorum(set: u16) -> bool {
    set & 1 << LEDGER != 0 || set.count_ones() >= 2
}

impl Keepers {
    /// Those with a bit in `set`.
    fn among(&self, set: u16) -> Self {
        self.those(|it| set >> it & 1 == 1)
    }

    /// As [`status`](Self::status), but a refusal takes no time.
    fn status_at_once(&self, book: &Arc<AnswerBook>, stub: &Stub) -> Option<Status> {
        self.run_with(false, book, self.ask(book, stub)).ok().map(|it| it.status)
    }
}

/// A while after a start on a copy of that `machine`.
fn go_back_whole(machine: &Path) -> (Arc<AnswerBook>, TempDir) {
    let dir = tempdir().unwrap();
    [FILE, PIN].iter().for_each(|it| _ = fs::copy(machine.join(it), dir.path().join(it)).unwrap());
    let book = start_among_all(dir.path());
    book.copies.give_up_now();
    (book, dir)
}

#[test]
fn what_was_shown_stays_so_on_a_machine_that_goes_back_whole_and_takes_a_majority_both_times() {
    let news = [
        (Trust::Tainted, Status::Tainted),
        (Trust::Unverified, Status::Unverified),
        (Trust::Checked, Status::Checked),
    ];
    let has_majority = |set| set & 1 << LEDGER != 0;
    for (trust, status) in news {
        for (before, restarts) in (0..16).flat_map(|it| [(it, false), (it, true)]) {
            let dir = tempdir().unwrap();
            let (mut book, stub, keepers) = settled_among_all(&dir);
            let (machine, reached) = (copy(&dir, &[FILE, PIN]), keepers.among(before));
            book.mark(stub.serial, trust);
            if restarts {
                book.save();
                book = start_among_all(&copy(&dir, &[FILE, PIN]));
            }
            let shown = reached.status_at_once(&book, &stub);
            assert_eq!(shown, has_majority(before).then_some(status), "{before:04b}");
            for after in (0..16).filter(|_| shown.is_some() && !restarts) {
                let (book, _dir) = go_back_whole(&machine);
                let said = reached.with_the_rest().among(after).status_at_once(&book, &stub);
                assert_eq!(said, has_majority(after).then_some(status), "{before:04b} {after:04b}");
            }
        }
    }
}

#[test]
fn a_machine_that_goes_back_whole_does_not_vouch_against_a_warning_that_any_two_keepers_took() {
    for before in [0b0110, 0b1010, 0b1100, 0b1110] {
        let dir = tempdir().unwrap();
        let (book, stub, keepers) = settled_among_all(&dir);
        let (machine, reached) = (copy(&dir, &[FILE, PIN]), keepers.among(before));
        book.mark(stub.serial, Trust::Tainted);
        reached.warn(&book, &stub);
        for after in (1..16).step_by(2) {
            let (book, _dir) = go_back_whole(&machine);
            let said = reached.with_the_rest().among(after).status_at_once(&book, &stub);
            let expected = if before & after != 0 { Status::Tainted } else { Status::Unverified };
            assert_eq!(said, Some(expected), "{before:04b} {after:04b}");
        }
    }
}

#[test]
fn a_start_vouches_without_any_one_node_and_what_it_gives_up_without_more_stays_so() {
    let dir = tempdir().unwrap();
    let (_, stub, keepers) = settled_among_all(&dir);
    let machine = copy(&dir, &[FILE, PIN]);
    for after in (1..16).step_by(2) {
        let (reached, is_sure) = (keepers.among(after), !is_quorum(!after & 15));
        let expected = Some(if is_sure { Status::Audited } else { Status::Unverified });
        assert_eq!(reached.status_at_once(&go_back_whole(&machine).0, &stub), expected);
        let all = reached.with_the_rest();
        assert_eq!(all.status_at_once(&go_back_whole(&machine).0, &stub), expected, "{after:04b}");
    }
}

#[test]
fn a_look_up_just_after_a_start_waits_for_a_ledger_that_missed_the_first_call() {
    let dir = tempdir().unwrap();
    let (_, stub, keepers) = settled_among_all(&dir);
    let (book, is_late) = (start_among_all(&copy(&dir, &[FILE, PIN])), RefCell::new(true));
    let fetch = async |keeper, _| {
        let news = keepers.0[usize::from(keeper)].as_ref()?.borrow().clone();
        (keeper != LEDGER || !is_late.take()).then_some(NewsPage { news, next: None })
    };
    let said = while_hearing(&book, fetch, keepers.ask(&book, &stub));
    assert_eq!(said.map(|it| it.status), Ok(Status::Audited));
}

#[test]
fn without_a_majority_a_list_and_another_gateway_only_warn_of_a_taint() {
    let dir = tempdir().unwrap();
    let (book, stub, keepers) = settled_among_all(&dir);
    let flagged = answer(&book, 4);
    book.mark(stub.serial, Trust::Tainted);
    book.flag(pipeline(4)[0]);
    for (set, is_committed) in [(0, false), (0b1110, false), (0b0001, true)] {
        let page = keepers.among(set).page(&book, ADA, 0).unwrap();
        let listed = Vec::from_iter(page.iter().map(|it| (it.stub, it.is_committed)));
        assert_eq!(listed, [(stub, is_committed), (flagged, is_committed)]);
    }
    for set in 0..16 {
        let peer = start_with((PEER, 2), &copy(&dir, &[]), HOUR);
        let news = vec![(stub.key(), Answer::bad_news(true, false))];
        assert!(Keepers::up(&[]).run(&peer, peer.keep_copies(news)));
        // For that gateway the ledger has the second place, and here it is read from the first.
        let reached = Keepers::up(&ALL).among(if set & 1 == 1 { set | 2 } else { set & !2 });
        let said = reached.look_up(&peer, &stub).map(|it| it.status);
        assert_eq!(said, if set & 1 == 1 { Ok(Status::Tainted) } else { Err(WARNING) });
    }
}

#[test]
fn a_ledger_that_is_read_but_saves_nothing_gives_a_warning_and_no_label() {
    let dir = tempdir().unwrap();
    let (book, stub, keepers) = settled_among_all(&dir);
    book.mark(stub.serial, Trust::Tainted);
    let said = keepers.among(0b1110).run_with(false, &book, keepers.ask(&book, &stub));
    assert_eq!(said, Err(Unsure { cause: Obstacle::Unsaved, is_tainted: true }));
}

#[test]
fn a_busy_gateway_labels_an_answer_whose_row_leaves_memory_while_it_is_looked_up() {
    let dir = tempdir().unwrap();
    let (book, keepers) = (start(dir.path(), HOUR), Keepers::up(&[LEDGER, PEER]));
    let stubs = [answer(&book, 1), answer(&book, 2)];
    book.mark_all(&stubs, Trust::Settled);
    (0..ANSWERS_IN_MEMORY).for_each(|_| _ = answer(&book, 0));
    book.save();
    book.stops.follow(&[(pipeline(1)[3], 1)].into(), u64::MAX);
    book.mark(stubs[1].serial, Trust::Tainted);
    let said = stubs.map(|it| keepers.status(&book, &it));
    assert_eq!(said, [Some(Status::Unverified), Some(Status::Tainted)]);
}

#[test]
fn a_taint_that_no_other_node_has_outlives_its_disk_however_much_other_news_comes() {
    for before in [0, copies::UNTOLD_MAX] {
        let dir = tempdir().unwrap();
        let (book, _, keepers) = settled_among_all(&dir);
        let (stub, nobody) = (answer(&book, 0), Keepers::up(&[]));
        let move_some = |count| (0..count).for_each(|_| _ = moved(&book, &[1]));
        move_some(before);
        book.mark(stub.serial, Trust::Tainted);
        nobody.warn(&book, &stub);
        move_some(copies::UNTOLD_MAX);
        book.save();
        let book = start_among_all(&copy(&dir, &[PIN]));
        assert_eq!(keepers.status(&book, &stub), Some(Status::Tainted), "{before}");
    }
}

impl Keepers {
    /// What the first gateway says after a start on that `disk` with the key that has this `number`.
    fn status_under(
        &self,
        (number, stolen): (u8, &[u8]),
        disk: &Path,
        stub: &Stub,
    ) -> Option<Status> {
        let book = unopened_with(&key(number), (0, 2), disk, HOUR);
        _ = book.load();
        let read = self.committed(stub.key(), pool(number, stolen));
        self.run(&book, book.look_up(stub, read)).ok().map(|it| it.status)
    }
}

#[test]
fn a_check_outlives_any_disk_and_any_number_of_keys_unless_its_own_was_stolen() {
    let dir = tempdir().unwrap();
    let (book, stub, keepers) = settled_among_all(&dir);
    let (machine, audited) = (copy(&dir, &[FILE, PIN]), answer(&book, 0));
    book.mark(audited.serial, Trust::Settled);
    book.mark(stub.serial, Trust::Checked);
    assert_eq!(keepers.status(&book, &stub), Some(Status::Checked));
    keepers.linger(&book);
    book.save();
    let same = copy(&dir, &[FILE, PIN]);
    for number in 2..9 {
        for disk in [&same, &machine, &copy(&dir, &[PIN]), &copy(&dir, &[])] {
            let said =
                [&[][..], &[2], &[0]].map(|it| keepers.status_under((number, it), disk, &stub));
            let kept = Some(Status::Checked);
            assert_eq!(said[..2], [kept, kept], "{number}");
            assert_eq!(said[2], Some(Status::Unverified), "{number}");
        }
    }
    let said = [&[][..], &[0]].map(|it| keepers.status_under((2, it), &same, &audited));
    assert_eq!(said, [Some(Status::Audited), Some(Status::Unverified)]);
}

#[test]
fn a_replaced_key_says_nothing_more_even_if_that_was_a_routine() {
    let dir = tempdir().unwrap();
    let (thief, stub, keepers) = settled_among_all(&dir);
    let mut lie = Answer { trust: Trust::Checked, ..thief.memory.lock().recall(stub.key()).0 };
    thief.check_key.sign(&stub, &mut lie);
    assert!(!lie.passed[0].is_by_replaced_key(&pool(0, &[])));
    assert!(lie.passed[0].is_by_replaced_key(&pool(2, &[])), "so the ledger leaves it out");
    let book = unopened_with(&key(2), (0, 2), &copy(&dir, &[FILE, PIN]), HOUR);
    assert!(keepers.only(PEER).run(&book, book.keep_copies(vec![(stub.key(), lie)])));
    let committed =
        Answer { later: thief.memory.lock().recall(stub.key()).0.later, ..Answer::default() };
    let read = async { Some(Committed { answer: committed, pool: pool(2, &[]) }) };
    assert_eq!(keepers.run(&book, book.look_up(&stub, read)).unwrap().status, Status::Audited);
}

#[test]
fn a_check_of_format_1_that_only_other_nodes_have_counts_under_the_key_that_made_it() {
    use aes_siv::{KeyInit, siv::Aes128Siv};
    use hearthmesh_protocol::{PassedCheck, encode};
    let dir = tempdir().unwrap();
    let stub = answer(&start(dir.path(), HOUR), 0);
    let ended_ms = date_ms();
    let mac_key = blake3::derive_key("hearthmesh passed checks", &key(0).seed());
    let header = encode(&(Vec::<Holder>::new(), 0_u32, ended_ms, true, false));
    let sealed = Aes128Siv::new(&mac_key.into()).encrypt([header], &encode(&stub)).unwrap();
    let passed =
        vec![PassedCheck { number: 0, ended_ms, is_exact: true, by_gateway: false, stub: sealed }];
    let copied = (stub.key(), Answer { passed, ..Answer::default() });
    let keepers = Keepers(ALL.map(|_| Some(vec![copied.clone()].into())));
    let said = [2, 0, 2].map(|key| keepers.status_under((key, &[]), &copy(&dir, &[]), &stub));
    assert_eq!(said, [Status::Unverified, Status::Checked, Status::Checked].map(Some));
}

#[test]
fn a_machine_that_goes_back_whole_needs_a_keeper_that_still_has_its_taint() {
    let dir = tempdir().unwrap();
    let (book, stub, keepers) = settled_among_all(&dir);
    let machine = copy(&dir, &[FILE, PIN]);
    book.mark(stub.serial, Trust::Tainted);
    keepers.among(0b1100).warn(&book, &stub);
    let one_emptied_one_away = keepers.among(0b0011).with_the_rest().among(0b0111);
    let said = one_emptied_one_away.status_at_once(&go_back_whole(&machine).0, &stub);
    assert_ne!(said, Some(Status::Audited), "it is vouched for again");
}

impl Keepers {
    /// After a start of each that has a bit in `set`, on the disk that it had `then`.
    fn restarted(&self, set: u16, then: &Self) -> Self {
        let mut all = self.those(|_| true);
        for at in (0..ALL.len()).filter(|at| set >> at & 1 == 1) {
            all.0[at] = then.0[at].clone();
            all.0[at].iter_mut().for_each(|it| it.get_mut().retain(|it| it.0 != CAUGHT_UP));
        }
        all
    }

    /// Lets the `book` deal with them until it has nothing more to tell.
    fn linger(&self, book: &Arc<AnswerBook>) {
        self.run_with(false, book, async { tokio::time::sleep(WAIT_MAX).await });
    }
}

#[test]
fn no_keeper_that_goes_back_too_lets_a_machine_vouch_again_whoever_is_away() {
    for before in [0b0110, 0b1010, 0b1100] {
        let dir = tempdir().unwrap();
        let (book, stub, keepers) = settled_among_all(&dir);
        let (machine, reached) = (copy(&dir, &[FILE, PIN]), keepers.among(before));
        book.mark(stub.serial, Trust::Tainted);
        reached.warn(&book, &stub);
        let all =
            Keepers(std::array::from_fn(|at| reached.0[at].clone().or(keepers.0[at].clone())));
        for (lost, after) in [2, 4, 8].into_iter().flat_map(|it| (0..16).map(move |set| (it, set)))
        {
            let heard = all.restarted(lost, &keepers).among(after);
            // A start that is not sure itself must not tell anybody that it has caught up.
            heard.linger(&go_back_whole(&machine).0);
            let said = heard.status_at_once(&go_back_whole(&machine).0, &stub);
            assert_ne!(said, Some(Status::Audited), "{before:04b} {lost:04b} {after:04b}");
        }
    }
}

#[test]
fn a_running_gateway_catches_up_a_keeper_that_has_restarted_and_that_then_counts() {
    let dir = tempdir().unwrap();
    let (book, spoilt, keepers) = settled_among_all(&dir);
    let other = answer(&book, 0);
    book.mark(other.serial, Trust::Settled);
    book.save();
    let (machine, reached) = (copy(&dir, &[FILE, PIN]), keepers.among(0b1100));
    book.mark(spoilt.serial, Trust::Tainted);
    reached.warn(&book, &spoilt);
    let emptied = keepers.among(0b0011).with_the_rest().only(2);
    emptied.linger(&book);
    let mut heard = keepers.among(0b0011);
    heard.0[2] = emptied.0[2].clone();
    let (book, _dir) = go_back_whole(&machine);
    let said = [other, spoilt].map(|it| heard.status_at_once(&book, &it));
    assert_eq!(said, [Some(Status::Audited), Some(Status::Tainted)]);
}

#[test]
fn a_gateway_that_finds_its_disk_lost_has_not_caught_up_as_a_keeper_whatever_comes_late() {
    let dir = tempdir().unwrap();
    let book = start(dir.path(), HOUR);
    book.save();
    let KeeperRun { id, has_caught_up } = book.run_for(PEER, None);
    assert!(!has_caught_up && book.run_for(PEER, Some(id)).has_caught_up);
    assert!(!book.run_for(2, None).has_caught_up);
    assert!(!restart(&dir, HOUR).run_for(PEER, Some(id)).has_caught_up);
    book.database.losses.fetch_add(1, Relaxed);
    assert!(!book.run_for(PEER, Some(id)).has_caught_up);
}

#[test]
fn a_machine_that_goes_back_whole_in_an_outage_calls_nothing_checked() {
    let dir = tempdir().unwrap();
    let (book, stub, keepers) = settled_among_all(&dir);
    book.mark(stub.serial, Trust::Checked);
    assert_eq!(keepers.status(&book, &stub), Some(Status::Checked));
    book.save();
    let machine = copy(&dir, &[FILE, PIN]);
    book.flag(pipeline(0)[0]);
    assert_eq!(keepers.only(LEDGER).status(&book, &stub), Some(Status::Tainted));
    let (book, _dir) = go_back_whole(&machine);
    let said = keepers.those(|it| it != LEDGER).look_up(&book, &stub);
    assert_eq!(said, Err(Unsure { cause: Obstacle::NoMajority, is_tainted: false }));
    // A read of the ledger brings its verdicts too.
    book.flag(pipeline(0)[0]);
    assert_eq!(keepers.only(LEDGER).status(&book, &stub), Some(Status::Tainted));
}

#[test]
fn a_start_goes_on_without_a_book_that_hangs() {
    let dir = tempdir().unwrap();
    let (book, runtime) = (
        unopened((0, 0), dir.path(), HOUR),
        Builder::new_current_thread().enable_time().build().unwrap(),
    );
    let _hang = book.database.hang();
    runtime.block_on(book.await_disk());
    assert_eq!(book.peek(&answer(&book, 0)), Status::Audited);
}

#[test]
fn the_pin_holds_what_the_ledger_lacks_so_that_those_two_will_do() {
    for reached in [&[][..], &[PEER]] {
        let dir = tempdir().unwrap();
        let (book, stub, keepers) = settled_among_all(&dir);
        let other = answer(&book, 0);
        book.mark(stub.serial, Trust::Tainted);
        Keepers::up(reached).warn(&book, &stub);
        let (book, ledger) = (start_among_all(&copy(&dir, &[PIN])), keepers.only(LEDGER));
        let said = [stub, other].map(|it| ledger.status(&book, &it));
        assert_eq!(said, [Some(Status::Tainted), Some(Status::Unverified)]);
    }
}

#[test]
fn flags_and_stops_follow_a_volunteer_whose_name_has_gone_to_another() {
    let dir = tempdir().unwrap();
    let book = start(dir.path(), HOUR);
    let stubs = [answer(&book, 1), moved(&book, &[1]), answer(&book, 2)];
    book.close(stubs[1].serial, true);
    book.mark_all(&stubs, Trust::Settled);
    book.save();
    let renamed = Holder { name: pipeline(2)[2].name, ..pipeline(1)[2] };
    for book in [restart(&dir, HOUR), book] {
        book.stops.follow(&[(renamed, 1)].into(), u64::MAX);
        let expected = |status| [status, status, Status::Audited];
        assert_eq!(stubs.map(|it| book.status(&it)), expected(Status::Unverified));
        book.flag(renamed);
        assert_eq!(stubs.map(|it| book.status(&it)), expected(Status::Tainted));
    }
}

#[test]
fn a_check_needs_no_disk_of_its_gateway() {
    let dir = tempdir().unwrap();
    fs::create_dir(dir.path().join(FILE)).unwrap();
    let (book, keepers) = (start(dir.path(), HOUR), Keepers::up(&[LEDGER]));
    let stub = answer(&book, 0);
    book.mark(stub.serial, Trust::Checked);
    for book in [book, start(dir.path(), HOUR)] {
        assert_eq!(keepers.status(&book, &stub), Some(Status::Checked));
    }
}

/// redb checks its pages only as it opens the file, so here the rows go bad behind its back.
#[test]
fn no_flipped_bit_of_a_row_raises_its_label() {
    use redb::ReadableTable;
    let dir = tempdir().unwrap();
    let book = start(dir.path(), HOUR);
    let stub = answer(&book, 0);
    book.mark(stub.serial, Trust::Unverified);
    book.save();
    // The last bytes have its trust.
    for bit in 0..64 {
        let disk = copy(&dir, &[FILE, PIN]);
        let file = redb::Database::open(disk.join(FILE)).unwrap();
        let transaction = file.begin_write().unwrap();
        let mut table = transaction.open_table(database::ANSWERS).unwrap();
        let mut row = table.get(stub.key()).unwrap().unwrap().value().to_vec();
        *row.iter_mut().nth_back(bit / 8).unwrap() ^= 1 << (bit % 8);
        table.insert(stub.key(), &*row).unwrap();
        drop(table);
        transaction.commit().unwrap();
        drop(file);
        let book = start(&disk, HOUR);
        let said = book.known(&stub).map(|it| it.status);
        assert!(matches!(said, None | Some(Status::Unverified)), "{said:?}");
        assert!(disk.join("book.corrupt").exists());
    }
}

#[test]
fn no_flipped_bit_of_the_files_header_leaves_the_book_without_a_disk_or_raises_a_label() {
    let dir = tempdir().unwrap();
    let book = start(dir.path(), HOUR);
    let stub = answer(&book, 0);
    for trust in [Trust::Settled, Trust::Unverified] {
        book.mark(stub.serial, trust);
        book.save();
    }
    let (whole, mut bad) = (fs::read(dir.path().join(FILE)).unwrap(), Vec::new());
    for at in 0..320 {
        let (disk, mut damaged) = (copy(&dir, &[PIN]), whole.clone());
        damaged[at] ^= 1;
        fs::write(disk.join(FILE), damaged).unwrap();
        let said = start(&disk, HOUR).known(&stub).map(|it| it.status);
        bad.extend((said != Some(Status::Unverified)).then_some((at, said)));
        fs::remove_dir_all(disk).unwrap();
    }
    assert_eq!(bad, []);
}

#[test]
fn look_ups_on_a_disk_that_hangs_all_end_and_leave_threads_for_inference() {
    let dir = tempdir().unwrap();
    let earlier = start(dir.path(), HOUR);
    let old = answer(&earlier, 0);
    earlier.save();
    let book = restart(&dir, HOUR);
    assert!(book.known(&old).is_some());
    let mut runtime = Builder::new_current_thread();
    let runtime = runtime.max_blocking_threads(READERS_MAX + 2).enable_time().build().unwrap();
    let hang = book.database.hang();
    runtime.spawn(book.clone().keep());
    let (tainted, fresh) = (answer(&book, 0), answer(&book, 0));
    book.mark(tainted.serial, Trust::Tainted);
    let ends = async {
        let pool = pool(0, &[]);
        let look_up = |stub: &'_ Stub| {
            let (stub, book, pool) = (*stub, book.clone(), pool.clone());
            let answer = Answer::bad_news(stub == tainted, false);
            async move { book.look_up(&stub, async { Some(Committed { answer, pool }) }).await }
        };
        let said = join_all([&old, &tainted].repeat(300).into_iter().map(look_up)).await;
        let said: Vec<_> = said.into_iter().map(|it| it.ok().map(|it| it.status)).collect();
        assert_eq!(said, [None, Some(Status::Tainted)].repeat(300));
        tokio::task::spawn_blocking(|| ()).await.unwrap();
        assert_eq!(book.peek(&fresh), Status::Audited);
    };
    let ended = runtime.block_on(async { tokio::time::timeout(HOUR / 60, ends).await });
    drop(hang);
    ended.unwrap();
}

#[test]
fn bad_news_that_was_shown_while_the_disk_hung_is_not_vouched_against_after_a_kill() {
    for bad_news in [Trust::Tainted, Trust::Unverified] {
        let dir = tempdir().unwrap();
        let book = start(dir.path(), HOUR);
        let stub = answer(&book, 0);
        book.mark(stub.serial, Trust::Settled);
        book.save();
        let runtime = Builder::new_current_thread().enable_time().build().unwrap();
        let hang = book.database.hang();
        runtime.spawn(book.clone().keep());
        book.mark(stub.serial, bad_news);
        assert_ne!(book.peek(&stub), Status::Audited);
        // The pin's own disk may be slow.
        runtime.block_on(async {
            let is_level =
                || Pin::open(dir.path().join(PIN)).at_start.edition == book.database.edition();
            for _ in (0..200).take_while(|_| is_level()) {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        });
        let disk = copy(&dir, &[FILE, PIN]);
        unpin_news(&disk);
        let killed = start(&disk, HOUR);
        drop(hang);
        assert_eq!(killed.status(&stub), Status::Unverified);

        while !runtime.block_on(book.flush(HOUR)) {}
        let other = answer(&book, 0);
        book.mark(other.serial, Trust::Settled);
        assert!(runtime.block_on(book.flush(HOUR)));
        drop(runtime);
        assert_eq!(restart(&dir, HOUR).status(&other), Status::Audited, "the disk has come back");
    }
}

#[test]
fn while_disk_and_pin_hang_a_label_is_taken_back_only_if_no_start_can_miss_that() {
    for (trust, status) in
        [(Trust::Unverified, Status::Unverified), (Trust::Tainted, Status::Tainted)]
    {
        let dir = tempdir().unwrap();
        let (book, stub, keepers) = settled_among_all(&dir);
        book.mark(stub.serial, trust);
        assert_eq!(keepers.those(|it| it != LEDGER).status_at_once(&book, &stub), None);
        let ledger = keepers.only(LEDGER);
        assert_eq!(ledger.status_at_once(&book, &stub), Some(status));
        // It is killed. Any of them may then be away, and all but the ledger have lost their disks.
        for up in 0..16 {
            let book = start_among_all(&copy(&dir, &[FILE, PIN]));
            let said = ledger.with_the_rest().among(up).status_at_once(&book, &stub);
            assert_eq!(said, (up & 1 == 1).then_some(status), "{up:04b}");
        }
    }
}

#[test]
fn a_flag_that_the_disk_had_before_it_hung_warns_with_no_keeper() {
    let dir = tempdir().unwrap();
    let (book, stub, _) = settled_among_all(&dir);
    book.flag(pipeline(0)[0]);
    book.save();
    let nobody = Keepers::up(&[]);
    assert_eq!(nobody.run_with(false, &book, nobody.ask(&book, &stub)), Err(WARNING));
}

#[test]
fn flags_on_a_disk_that_was_away_at_the_start_count_once_it_is_back() {
    let dir = tempdir().unwrap();
    let (book, stub, keepers) = settled_among_all(&dir);
    book.flag(pipeline(0)[0]);
    book.save();
    let disk = copy(&dir, &[PIN]);
    fs::create_dir(disk.join(FILE)).unwrap();
    let book = start_among_all(&disk);
    fs::remove_dir(disk.join(FILE)).unwrap();
    fs::copy(dir.path().join(FILE), disk.join(FILE)).unwrap();
    assert_eq!(keepers.status(&book, &stub), Some(Status::Tainted));
}

#[test]
fn news_that_a_disk_never_takes_fills_no_memory_and_comes_back_from_the_keepers() {
    let dir = tempdir().unwrap();
    let (earlier, first, keepers) = settled_among_all(&dir);
    let unseen = answer(&earlier, 0);
    earlier.mark(unseen.serial, Trust::Settled);
    earlier.save();
    let disk = copy(&dir, &[PIN]);
    fs::create_dir(disk.join(FILE)).unwrap();
    let book = start_among_all(&disk);
    let bad = |trust| Answer { trust, ..Answer::default() };
    book.tell(first.key(), &bad(Trust::Tainted));
    book.memory.lock().apply(unseen.key(), &bad(Trust::Unverified));
    keepers.linger(&book);
    let stubs: Vec<_> = (0..ANSWERS_IN_MEMORY + 9).map(|_| answer(&book, 0)).collect();
    stubs.iter().for_each(|it| _ = book.memory.lock().apply(it.key(), &bad(Trust::Unverified)));
    let fresh = answer(&book, 0);
    book.save();
    assert_eq!(book.memory.lock().rows.len(), URGENT_ROWS_MAX + 1);
    assert_eq!(book.status(&fresh), Status::Audited);

    fs::remove_dir(disk.join(FILE)).unwrap();
    fs::copy(dir.path().join(FILE), disk.join(FILE)).unwrap();
    (0..2).for_each(|_| book.save());
    let expected = [Some(Status::Tainted), Some(Status::Unverified)];
    assert_eq!([first, unseen].map(|it| keepers.status(&book, &it)), expected);
    drop(book);
    let book = start_among_all(&disk);
    assert_eq!([first, unseen].map(|it| keepers.status(&book, &it)), expected);
}

#[test]
fn an_answer_that_was_written_off_while_the_disk_took_nothing_is_never_audited_again() {
    let dir = tempdir().unwrap();
    let book = start(dir.path(), HOUR);
    let stub = answer(&book, 0);
    book.save();
    book.mark(stub.serial, Trust::Unverified);
    // What a disk that stays full does.
    (0..ANSWERS_IN_MEMORY).for_each(|_| _ = answer(&book, 0));
    book.memory.lock().evict(date_ms());
    assert_eq!(book.status(&stub), Status::Unverified);
}

#[test]
fn what_a_stop_took_back_stays_so_after_a_start_on_a_roster_that_lacks_the_stop() {
    let dir = tempdir().unwrap();
    let book = start(dir.path(), HOUR);
    let stubs = [answer(&book, 0), answer(&book, 1)];
    book.mark_all(&stubs, Trust::Settled);
    book.save();
    book.stops.follow(&[(pipeline(0)[3], date_ms())].into(), u64::MAX);
    let expected = [Status::Unverified, Status::Audited];
    let keepers = Keepers::up(&[LEDGER, PEER]);
    for book in [book, restart(&dir, HOUR)] {
        assert_eq!(stubs.map(|it| keepers.status(&book, &it)), expected.map(Some));
    }
}

#[test]
fn after_a_restart_a_stop_is_against_just_the_answers_before_it_whatever_the_dates() {
    use Status::*;
    for off_ms in [-3_600_000, 3_600_000] {
        let stop = |nth: i64| [(pipeline(1)[2], date_ms().strict_add_signed(nth * off_ms))].into();
        let (dir, stops) = (tempdir().unwrap(), [1, 2].map(stop));
        let book = start(dir.path(), HOUR);
        let (before, across) = (answer(&book, 1), moved(&book, &[1]));
        book.stops.follow(&stops[0], 0);
        book.add_route(&across, &pipeline(1));
        let stubs = [before, across, answer(&book, 1), moved(&book, &[1]), answer(&book, 0)];
        stubs.iter().for_each(|it| book.close(it.serial, true));
        book.mark_all(&stubs, Trust::Settled);
        book.save();
        let said = stops.map(|stops| {
            let book = restart(&dir, HOUR);
            book.stops.follow(&stops, 0);
            stubs.map(|it| book.status(&it))
        });
        assert_eq!(said[0], [Unverified, Unverified, Audited, Audited, Audited]);
        assert_eq!(said[1], [Unverified, Unverified, Unverified, Unverified, Audited]);
    }
}

#[test]
fn a_list_is_complete_only_from_after_every_answer_that_it_lacks() {
    let dir = tempdir().unwrap();
    let book = start(dir.path(), HOUR);
    sleep(Duration::from_millis(2));
    let founded_ms = date_ms();
    let owns_up = |book: &Arc<AnswerBook>, lost: Stub| {
        book.note_founding(founded_ms);
        book.flag(pipeline(1)[0]);
        assert_eq!(book.listed(ADA), []);
        assert!(book.complete_from_ms() > lost.time_ms());
    };
    book.note_founding(founded_ms);
    book.save();
    assert_eq!(book.complete_from_ms(), 0, "the empty disk of a new pool has lost nothing");

    let lost = answer(&book, 1);
    owns_up(&restart(&dir, HOUR), lost);
    owns_up(&start(tempdir().unwrap().path(), HOUR), lost);
    // What a disk that stays full does.
    (0..ANSWERS_IN_MEMORY).for_each(|_| _ = answer(&book, 0));
    book.memory.lock().evict(date_ms());
    owns_up(&book, lost);

    let later = restart(&dir, Duration::from_millis(1));
    sleep(Duration::from_millis(5));
    assert_eq!(later.complete_from_ms(), 0, "all that it may have lost has expired");
}

/// `cargo test --release -p hearthmesh-node an_hour -- --ignored --nocapture`
#[test]
#[ignore = "measures"]
fn an_hour_of_answers() {
    let (dir, mut began) = (tempdir().unwrap(), Instant::now());
    let mut lap =
        |what| println!("{what}: {:?}", std::mem::replace(&mut began, Instant::now()).elapsed());
    let book = start(dir.path(), HOUR);
    for _ in 0..7_200 {
        let stubs: Vec<_> = (0..300).map(|index| answer(&book, index)).collect();
        book.save();
        book.mark_all(&stubs, Trust::Settled);
    }
    lap("2,160,000 answers");
    assert_eq!(book.listed(UserId(2)), []);
    lap("a list");
    restart(&dir, HOUR);
    lap("a copy, and a start after a crash");
    println!("{} MB", fs::metadata(dir.path().join(FILE)).unwrap().len() >> 20);
}
