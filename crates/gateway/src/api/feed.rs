//! What a gateway reads from the ledger: its copy of the verdicts, read afresh when somebody asks.
//!
//! Invariant: once `catch_up(since)` has succeeded, the copy and the answer book know of every
//! verdict that any reader could have seen at `since`.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use hearthmesh_host::{
    Witness,
    http::{Problem, SharedReads},
};
use hearthmesh_protocol::message::Page;
use hearthmesh_verifier::{News, Verdict};
use parking_lot::{Mutex, RwLock};
use tokio::time::{sleep, timeout};

use crate::{answers::AnswerBook, core::Gateway};

const MAX_READ_WAIT: Duration = Duration::from_secs(5);
/// After this a read counts as failed.
const MAX_WAIT: Duration = Duration::from_millis(1500);
/// A response waits for no read, and has to take in a verdict within 2 s.
const REFRESH_EVERY: Duration = Duration::from_secs(1);
/// A look-up tries for so long after the ledger has fallen silent, since that may be only an election.
const ELECTION_MAX: Duration = Duration::from_secs(3);

pub struct Feed {
    core: Arc<Gateway>,
    book: Arc<AnswerBook>,
    pub witness: Witness,
    /// Verdict `n` is at `n - 1`.
    verdicts: RwLock<Vec<Verdict>>,
    /// When the last read began, and whether it succeeded.
    last_read: Mutex<Option<(Instant, bool)>>,
    /// Whether any read has succeeded.
    has_read: AtomicBool,
    /// When the first of the reads began that have failed since the last good one.
    failing_since: Mutex<Option<Instant>>,
    reads: SharedReads<(), bool>,
    /// How many answers the ledger has ever had tainted by an audit.
    pub taint_count: AtomicU64,
}

impl Feed {
    pub fn new(core: Arc<Gateway>, book: Arc<AnswerBook>, witness: Witness) -> Arc<Self> {
        Arc::new(Self {
            core,
            book,
            witness,
            verdicts: RwLock::default(),
            last_read: Mutex::default(),
            has_read: false.into(),
            failing_since: Mutex::default(),
            reads: SharedReads::default(),
            taint_count: 0.into(),
        })
    }

    /// Whether a read that was first `asked` for then, and has failed, is worth another try.
    pub fn may_be_an_election(&self, asked: Instant) -> bool {
        self.failing_since.lock().unwrap_or(asked).min(asked).elapsed() <= ELECTION_MAX
    }

    /// Just after a start there is no lease yet, though the verifiers may well be there.
    pub fn is_worth_asking(&self) -> bool {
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
                self.core.ledger.adopt(None);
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
        self.witness.testified().await;
        let (mut known, last) = {
            let copy = self.verdicts.read();
            (copy.len(), copy.last().map(|it| it.hash))
        };
        let mut news = self.read_after(known).await?;
        if news.follows != last {
            // Verifiers that have lost a verdict stop at the witness's word, unless they were restored.
            self.witness.testified_again().await;
            (known, news) = (0, self.read_after(0).await?);
        }
        news.flags.iter().for_each(|flag| self.core.bar(flag.key));
        self.book.add_flags(&news.flags);
        self.taint_count.store(news.taint_count, Relaxed);
        self.verdicts.write().splice(known.., news.verdicts);
        Some(())
    }

    async fn read_after(&self, known: usize) -> Option<News> {
        let page = self.core.ledger.read(format!("/v1/feed/{known}")).await.ok()?;
        serde_json::from_slice(&page.body).ok()
    }
}
