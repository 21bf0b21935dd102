//! What a gateway reads from the ledger: its copy of the verdicts and the rows of answers, read afresh
//! when somebody asks.
//!
//! The roster lags the ledger by a fraction of a second, which is too long for receipts: someone
//! who has seen a verdict must not then be told that an answer through that volunteer is fine.
//!
//! Invariant: once `catch_up(since)` has succeeded, the copy and the answer book know of every
//! verdict that any reader could have seen at `since`.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use hearthmesh_host::{
    Keyring,
    http::{Problem, SharedReads},
};
use hearthmesh_protocol::{AnswerUpdate, Flag, decode, encode, message::Page};
use hearthmesh_verifier::Verdict;
use parking_lot::{Mutex, RwLock};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use crate::{
    answers::{Answer, AnswerBook, Committed, Key, NewsPage},
    core::Gateway,
};

const MAX_READ_WAIT: Duration = Duration::from_secs(5);
/// After this a read counts as failed.
const MAX_WAIT: Duration = Duration::from_millis(1500);
/// A response waits for no read, and has to take in a verdict within 2 s.
const REFRESH_EVERY: Duration = Duration::from_secs(1);
/// A look-up tries for so long after the ledger has fallen silent, since that may be only an election.
const ELECTION_MAX: Duration = Duration::from_secs(3);
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// Their keys have to fit into a path.
const ROWS_A_READ: usize = 1_024;

pub struct Feed {
    core: Arc<Gateway>,
    book: Arc<AnswerBook>,
    keyring: Arc<Keyring>,
    /// Verdict `n` is at `n - 1`.
    verdicts: RwLock<Vec<Verdict>>,
    /// When the last read began, and whether it succeeded.
    last_read: Mutex<Option<(Instant, bool)>>,
    /// Whether any read has succeeded.
    has_read: AtomicBool,
    /// When the first of the reads began that have failed since the last good one.
    failing_since: Mutex<Option<Instant>>,
    reads: SharedReads<(), bool>,
    /// Those who wait for the next read of rows.
    wanted: Mutex<Vec<(Key, oneshot::Sender<Answer>)>>,
    row_reads: SharedReads<(), ()>,
}

impl Feed {
    pub fn new(core: Arc<Gateway>, book: Arc<AnswerBook>, keyring: Arc<Keyring>) -> Arc<Self> {
        Arc::new(Self {
            core,
            book,
            keyring,
            verdicts: RwLock::default(),
            last_read: Mutex::default(),
            has_read: false.into(),
            failing_since: Mutex::default(),
            reads: SharedReads::default(),
            wanted: Mutex::default(),
            row_reads: SharedReads::default(),
        })
    }

    /// What a majority has committed by now about an answer. None if there is no majority to ask.
    pub async fn committed(self: &Arc<Self>, key: Key) -> Option<Committed> {
        let asked = Instant::now();
        loop {
            let (reply, row) = oneshot::channel();
            self.wanted.lock().push((key, reply));
            let rows = self.row_reads.share((), self.clone().read_wanted());
            if let (true, (), Ok(answer)) = tokio::join!(self.catch_up(Instant::now()), rows, row) {
                return Some(Committed { answer, pool: self.keyring.pool() });
            }
            if self.failing_since.lock().unwrap_or(asked).min(asked).elapsed() > ELECTION_MAX {
                return None;
            }
            sleep(TRY_AGAIN_AFTER).await;
        }
    }

    async fn read_wanted(self: Arc<Self>) {
        let mut wanted = std::mem::take(&mut *self.wanted.lock());
        while !wanted.is_empty() && self.is_worth_asking() {
            let part = wanted.split_off(wanted.len().saturating_sub(ROWS_A_READ));
            let keys = Vec::from_iter(part.iter().map(|(key, _)| *key));
            let Ok(Some(rows)) = timeout(MAX_WAIT, self.read_rows(&keys)).await else { return };
            for (key, reply) in part {
                _ = reply.send(rows.get(&key).cloned().unwrap_or_default());
            }
        }
    }

    async fn read_rows(&self, keys: &[Key]) -> Option<HashMap<Key, Answer>> {
        let path = format!("/v1/answers/{}", hex::encode(encode(keys)));
        let page = self.core.ledger.read(path).await.ok().filter(|it| it.status == 200)?;
        let updates: Vec<AnswerUpdate> = decode(&page.body).ok()?;
        Some(NewsPage::from(updates).news.into_iter().collect())
    }

    /// Just after a start there is no lease yet, though the verifiers may well be there.
    fn is_worth_asking(&self) -> bool {
        self.core.has_lease() || !self.has_read.load(Relaxed)
    }

    /// A verifier's answer at `path`, from a read that begins now.
    pub async fn read(self: Arc<Self>, path: String) -> Result<Page, Problem> {
        let late = |_| Problem::unavailable("no majority of verifiers answered in time");
        Ok(timeout(MAX_READ_WAIT, self.core.ledger.read(path)).await.map_err(late)??)
    }

    /// The verdict with this index, as far as the copy goes.
    pub fn verdict(&self, index: u64) -> Option<Verdict> {
        self.verdicts.read().get(usize::try_from(index.checked_sub(1)?).ok()?).cloned()
    }

    /// Whether the copy could be brought up to `since`.
    pub async fn catch_up(self: &Arc<Self>, since: Instant) -> bool {
        let last_read = *self.last_read.lock();
        match last_read.filter(|(began, _)| *began >= since) {
            Some((_, succeeded)) => succeeded,
            None => self.reads.share((), self.clone().refresh()).await,
        }
    }

    /// Keeps the book abreast of verdicts that no roster shows, for ever.
    pub async fn keep(self: Arc<Self>) {
        loop {
            if !self.catch_up(Instant::now()).await {
                // The majority may have gone between a verdict and the roster that shows it.
                self.core.adopt(None);
            }
            sleep(REFRESH_EVERY).await;
        }
    }

    async fn refresh(self: Arc<Self>) -> bool {
        let began = Instant::now();
        let succeeded = self.is_worth_asking()
            && timeout(MAX_WAIT, self.read_new_verdicts()).await == Ok(Some(()));
        self.has_read.fetch_or(succeeded, Relaxed);
        *self.last_read.lock() = Some((began, succeeded));
        let mut failing_since = self.failing_since.lock();
        *failing_since = failing_since.or(Some(began)).filter(|_| !succeeded);
        succeeded
    }

    async fn read_new_verdicts(&self) -> Option<()> {
        let after = self.verdicts.read().len();
        let page = self.core.ledger.read(format!("/v1/feed/{after}")).await.ok()?;
        let (verdicts, flags): (Vec<Verdict>, Vec<Flag>) =
            serde_json::from_slice(&page.body).ok()?;
        flags.iter().for_each(|flag| self.core.bar(flag.key));
        self.book.add_flags(&flags);
        self.verdicts.write().extend(verdicts);
        Some(())
    }
}
