//! The shell around this run's [`Book`]: its lock and clock, the records that go to the ledger and to the outbox,
//! and the [index](index) from which lists are made. Labels are decided in the crate `trust`.
//!
//! Invariant: opening, marking and labelling an answer touch memory only, so no disk and no verifier holds one up.

mod format1;
mod ids;
mod index;
mod old_routes;

use std::{
    fmt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::{Duration, Instant, SystemTime},
};

pub(crate) use format1::OldBook;
use hearthmesh_host::{
    Keyring, Trusted, copies::Ring, date_ms, keyring::RoleSecrets, operator::UserId,
};
use hearthmesh_protocol::{
    Flag, Holder, Identity, LedgerTime, RoleSecret, Roster, SignedAnswers, digest_of,
};
use hearthmesh_trust::{
    AnswerId, Answers, Book, BookOptions, Commit, Fact, Label, Receipt, RunId, flagged_among,
};
use parking_lot::Mutex;
use rand::{TryRngCore, rngs::OsRng};
use tokio::{
    sync::{Notify, watch},
    task::spawn_blocking,
    time::{sleep, timeout_at},
};

use self::index::{Ages, Index, Line, PERIOD_S};
pub(crate) use self::index::{Reader, Taints};

/// How long lists have an answer, if there is room, and how long a response is stored.
pub(crate) const KEPT_FOR: Duration = Duration::from_secs(30 * 24 * 3_600);

const TIDY_EVERY: Duration = Duration::from_secs(10);
const SEND_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// When a failure moves thousands of answers, they share few records.
const BAD_NEWS_GAP: Duration = Duration::from_millis(20);
/// A machine whose date is further from the verifiers' has it wrong.
const SKEW_MAX_MS: u64 = 2_000;

/// One gateway's answers.
pub(crate) struct AnswerBook {
    /// The index of its gateway.
    pub gateway: u16,
    pub run: RunId,
    /// How long an answer can be looked up.
    pub retention: Duration,
    pub key: ids::ReceiptKeys,
    pub index: Arc<Index>,
    /// Whether the ledger has what format 1 left on this gateway's disk.
    pub is_imported: watch::Sender<bool>,
    book: Mutex<Book>,
    identity: Identity,
    keyring: Arc<Keyring>,
    started: Instant,
    /// The index's last loss, with the date that lists have given for it.
    told_loss: Mutex<Option<(Instant, u64)>>,
    /// How often answers were tainted already when lists first could have them.
    late_taints: AtomicU64,
    record_due: Notify,
    bad_news_due: Notify,
}

struct Keys<'a> {
    secret: &'a RoleSecret,
    identity: &'a Identity,
    keyring: &'a Arc<Keyring>,
}

/// An answer that has begun. It ends when it is handed over, or else when this is dropped.
pub struct Entry {
    /// Which answer it is.
    pub receipt: Receipt,
    /// That receipt's id, for the user.
    pub id: String,
    /// Whether it was held back, and then found fit to go out.
    pub(crate) was_found_fit: bool,
    book: Arc<AnswerBook>,
}

impl Entry {
    /// Its number in the book.
    pub fn number(&self) -> u64 {
        self.receipt.id.number
    }

    /// Its user is about to get its receipt, so lists may have it from now on.
    pub fn reveal(&self) {
        if self.book.index.reveal(self.receipt.id) {
            let line = self.book.line_of(&self.receipt);
            self.book.index.put(&line);
            self.book.note_listable(Some(&[line]));
        }
    }
}

impl fmt::Debug for Entry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.receipt.fmt(f)
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.book.mark(self.number(), Fact::Ended);
        self.book.index.reveal(self.receipt.id);
    }
}

impl AnswerBook {
    /// For a new run of the gateway with this index.
    pub fn new(node: &Trusted, gateway: u16, retention: Duration) -> Arc<Self> {
        let Trusted { secret, identity, keyring, data_dir, .. } = node;
        Self::with_keys(Keys { secret, identity, keyring }, data_dir, gateway, retention)
    }

    #[cfg(test)]
    pub fn for_tests() -> Arc<Self> {
        let (secret, identity) = (&RoleSecret([7; 32]), &Identity::generate());
        let keys = Keys { secret, identity, keyring: &Keyring::new(Arc::default(), None) };
        Self::with_keys(keys, Path::new("never written"), 0, Duration::MAX)
    }

    fn with_keys(node: Keys, data_dir: &Path, gateway: u16, retention: Duration) -> Arc<Self> {
        let retention_ms = retention.as_millis().try_into().unwrap_or(u64::MAX);
        let run = RunId(rand::random());
        let secrets =
            RoleSecrets::new(node.keyring.clone(), node.identity.clone(), node.secret.clone());
        let book = Arc::new(Self {
            gateway,
            run,
            retention,
            key: ids::ReceiptKeys { secrets, retention_ms },
            index: Index::new(data_dir),
            is_imported: watch::Sender::new(false),
            book: Book::new(BookOptions { gateway, run, retention_ms }).into(),
            identity: node.identity.clone(),
            keyring: node.keyring.clone(),
            started: Instant::now(),
            told_loss: Mutex::default(),
            late_taints: AtomicU64::new(0),
            record_due: Notify::new(),
            bad_news_due: Notify::new(),
        });
        let weak = Arc::downgrade(&book);
        book.index
            .heed_copies(move |lines| weak.upgrade().iter().for_each(|it| it.note_listable(lines)));
        book
    }

    /// Reads or changes the book at the present time, and wakes whoever has to tell of that.
    pub fn with<T>(&self, work: impl FnOnce(&mut Book, u64) -> T) -> T {
        let mut book = self.book.lock();
        let was_due_ms = book.next_record_ms();
        let result = work(&mut book, self.started.elapsed().as_millis() as u64);
        if book.next_record_ms() != was_due_ms {
            self.record_due.notify_one();
        }
        if book.has_bad_news() {
            self.bad_news_due.notify_one();
        }
        result
    }

    /// See [`Book::open`].
    pub fn open(self: &Arc<Self>, user: UserId, route: &[Holder]) -> Entry {
        let time_ms = self.date_ms();
        let receipt = self.with(|book, now_ms| {
            book.numbering.prepare(route, outside_entropy);
            book.open(now_ms, time_ms, user.0, route)
        });
        let receipt = Receipt { secret: self.key.secrets.present() as u16, ..receipt };
        self.index.conceal(receipt.id);
        Entry { id: self.key.encrypt(&receipt), receipt, was_found_fit: false, book: self.clone() }
    }

    /// See [`Book::add_route`].
    pub fn add_route(&self, receipt: &Receipt, route: &[Holder]) {
        if self.with(|book, now_ms| book.add_route(now_ms, receipt, route)) {
            self.index.put(&self.line_of(receipt));
        }
    }

    fn line_of(&self, receipt: &Receipt) -> Line {
        Line { receipt: *receipt, later: self.with(|book, _| book.row(receipt.id).later) }
    }

    pub fn mark(&self, number: u64, fact: Fact) {
        self.with(|book, now_ms| book.mark(now_ms, number, fact));
    }

    /// See [`Book::taint`].
    pub fn taint(&self, id: AnswerId) {
        self.with(|book, now_ms| book.taint(now_ms, id));
    }

    /// See [`Book::taint_later_turn`].
    pub fn taint_later_turn(&self, id: AnswerId) {
        self.with(|book, now_ms| book.taint_later_turn(now_ms, id));
    }

    /// Takes the `time` that came with the leader's news for this `roster`, which it has replaced if it `is_whole`.
    /// False if the whole one is needed first: in a new epoch, changes are to another history.
    pub fn hear_leader(&self, time: LedgerTime, roster: &Roster, is_whole: bool) -> bool {
        self.with(|book, now_ms| {
            let fits =
                is_whole || book.ledger_time(now_ms).is_some_and(|it| it.epoch == time.epoch);
            if fits {
                book.handle_ledger_time(now_ms, time);
                book.follow(roster);
            }
            fits
        })
    }

    /// See [`Book::peek`].
    pub fn peek(&self, receipt: &Receipt) -> Label {
        self.book.lock().peek(receipt)
    }

    /// See [`Book::add_flags`].
    pub fn add_flags(&self, flags: &[Flag]) {
        self.book.lock().add_flags(flags);
    }

    pub fn flags(&self) -> Vec<Flag> {
        self.book.lock().flags().to_vec()
    }

    /// A number that changes with each start, each flag, and each tainted answer that is known here.
    pub fn taint_count(&self) -> u64 {
        let known = self.with(|book, _| {
            book.flags().len() as u64 + book.taints().map(|(_, it)| it.len()).sum::<u64>()
        });
        self.run.0.wrapping_add(known + self.late_taints.load(SeqCst))
    }

    /// Lists can have these `lines` from now on. Streams have to look again if any is tainted already, or if
    /// they are not known.
    fn note_listable(&self, lines: Option<&[Line]>) {
        let is_tainted = |it: &Line| {
            let book = self.book.lock();
            book.peek(&it.receipt) == Label::Tainted
                || !flagged_among(&it.later, book.flags()).is_empty()
        };
        if lines.is_none_or(|it| it.iter().any(is_tainted)) {
            self.late_taints.fetch_add(1, SeqCst);
        }
    }

    /// Its gateway's place among those of the present pool file.
    pub fn ring(&self) -> Ring {
        Ring { seat: self.gateway, gateways: self.keyring.pool().gateways.len() as u16 }
    }

    pub fn sign(&self, record: &Answers) -> SignedAnswers {
        record.sign(&self.identity)
    }

    /// This machine's date, unless the verifiers' shows that to be wrong.
    pub fn date_ms(&self) -> u64 {
        let (own_ms, theirs_ms) = (date_ms(), self.keyring.date_ms());
        if own_ms.abs_diff(theirs_ms) > SKEW_MAX_MS { theirs_ms } else { own_ms }
    }

    /// An answer has reached this `age`, and left the retention window, if it began before the date and expired before
    /// the ledger's time that this gives. None until the ledger has been heard.
    pub fn times_before(&self, age: Duration) -> Option<(u64, u64)> {
        let horizon_ms = self.with(|book, now_ms| book.ledger_time(now_ms))?.horizon_ms;
        let less = |time_ms: u64, span: Duration| time_ms.saturating_sub(span.as_millis() as u64);
        let date_ms = less(self.date_ms(), age.max(self.retention));
        Some((date_ms, less(horizon_ms, age.saturating_sub(self.retention))))
    }

    /// The index lacks no answer that began at this date or later, in a pool that gave none before `founded_ms`.
    /// 0 if it lacks none at all, and `u64::MAX` if there is no telling.
    pub fn complete_from_ms(&self, founded_ms: Option<u64>) -> u64 {
        let (Some(founded_ms), now_ms) = (founded_ms, self.date_ms()) else { return 0 };
        if now_ms + SKEW_MAX_MS < founded_ms {
            return u64::MAX;
        }
        let lost_ms = self.date_of_last_loss(now_ms);
        self.index.kept_from_ms().max(if lost_ms < founded_ms { 0 } else { lost_ms + 1 })
    }

    /// A user asks again from that date, so it must not move by a rounding. It does if the date was wrong.
    fn date_of_last_loss(&self, now_ms: u64) -> u64 {
        let (loss, mut told) = (self.index.last_loss(), self.told_loss.lock());
        let date_ms = now_ms.saturating_sub(loss.elapsed().as_millis() as u64);
        told.take_if(|(at, told_ms)| *at != loss || told_ms.abs_diff(date_ms) > SKEW_MAX_MS);
        told.get_or_insert((loss, date_ms)).1
    }

    /// Has the ledger `commit` each record that is due, for ever. Whenever the ledger has all that was known at some
    /// moment, `caught_up` is told that moment.
    pub async fn keep_committing<F: Future<Output = Option<Commit>>>(
        &self,
        commit: impl Fn(SignedAnswers) -> F,
        caught_up: impl Fn(Instant, Commit),
    ) {
        loop {
            let made = Instant::now();
            let (record, due_ms) =
                self.with(|book, now_ms| (book.poll_record(now_ms), book.next_record_ms()));
            match (record, due_ms) {
                (Some(record), _) => match commit(self.sign(&record)).await {
                    Some(outcome) => {
                        let is_whole = self.with(|book, _| book.handle_committed(&record));
                        if is_whole || outcome == Commit::Overruled {
                            caught_up(made, outcome);
                        }
                    }
                    None => sleep(SEND_AGAIN_AFTER).await,
                },
                (None, Some(due_ms)) => {
                    let due = self.started + Duration::from_millis(due_ms);
                    _ = timeout_at(due.into(), self.record_due.notified()).await;
                }
                (None, None) => self.record_due.notified().await,
            }
        }
    }

    /// Calls `take` whenever there is bad news for the outbox, for ever.
    pub async fn keep_offering_bad_news(&self, take: impl Fn()) {
        loop {
            self.bad_news_due.notified().await;
            take();
            sleep(BAD_NEWS_GAP).await;
        }
    }

    /// Archives the index's older lines, and drops the oldest, for ever. The archive's rows take at most `bytes_max`.
    pub async fn keep_tidying(&self, bytes_max: u64) {
        // Every gateway cuts at the same dates, so that their batches are alike.
        let step_ms = 1_000 * PERIOD_S.min(self.retention.as_secs()).max(1);
        loop {
            sleep(TIDY_EVERY).await;
            let ages = Ages {
                archived_before_ms: (self.date_ms() / step_ms).saturating_sub(1) * step_ms,
                dropped_before_ms: self.times_before(KEPT_FOR).unwrap_or_default(),
                bytes_max,
            };
            let index = self.index.clone();
            _ = spawn_blocking(move || index.tidy(ages)).await;
        }
    }
}

/// Differs each time a snapshot is resumed. Old kernels resume their own generator too, hence the clock.
fn outside_entropy() -> u64 {
    let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let digest = digest_of("hearthmesh leap", &(OsRng.try_next_u64().ok(), since_1970));
    u64::from_le_bytes(std::array::from_fn(|at| digest[at]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_tainted_answer_is_listed_and_counted_only_once_its_user_gets_it() {
        let (dir, identity) = (tempfile::tempdir().unwrap(), &Identity::generate());
        let keyring = &Keyring::new(Arc::default(), None);
        let keys = Keys { secret: &RoleSecret([7; 32]), identity, keyring };
        let book = AnswerBook::with_keys(keys, dir.path(), 0, Duration::MAX);
        let listed = async || {
            let answers =
                book.with(|it, _| it.taints().map(|(run, all)| (run, all.clone())).collect());
            let taints = Taints { answers, flags: Vec::new() };
            let lines = book.index.scan(Reader::List, (1, 0), 9, taints).await.unwrap();
            Vec::from_iter(lines.into_iter().map(|it| it.receipt))
        };
        let [withdrawn, given] = [(); 2].map(|()| book.open(UserId(1), &[]));
        [&withdrawn, &given].iter().for_each(|it| book.taint(it.receipt.id));
        book.index.save_before_exit();
        let (count, receipt) = (book.taint_count(), given.receipt);
        assert_eq!(listed().await, []);
        given.reveal();
        drop((withdrawn, given));
        assert_eq!(listed().await, [receipt]);
        assert_ne!(book.taint_count(), count, "a stream has to look again");
    }

    #[test]
    fn the_date_from_which_lists_are_complete_moves_only_if_it_was_wrong() {
        let book = AnswerBook::for_tests();
        let [first, again, corrected] =
            [9_000_000, 9_000_500, 99_000_000].map(|it| book.date_of_last_loss(it));
        assert!(again == first && corrected > 90_000_000);
    }
}
