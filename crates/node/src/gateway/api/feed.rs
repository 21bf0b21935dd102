//! What a gateway reads from the ledger, and its copy of the verdicts, read afresh when somebody asks.
//!
//! The roster lags the ledger by a fraction of a second, which is too long for receipts: someone
//! who has seen a verdict must not then be told that an answer through that volunteer is fine.
//!
//! Invariant: once `catch_up(since)` has succeeded, the copy and the answer book know of every
//! verdict that any reader could have seen at `since`.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use hearthmesh_protocol::{Flag, message::Page};
use parking_lot::{Mutex, RwLock};
use tokio::time::{sleep, timeout};

use crate::{
    gateway::{answers::AnswerBook, core::Gateway},
    http::{Problem, SharedReads},
    verifier::Verdict,
};

const MAX_READ_WAIT: Duration = Duration::from_secs(5);
/// After this the roster has to do, and a receipt says that it is not current.
const MAX_WAIT: Duration = Duration::from_millis(1500);
/// A response waits for no read, and has to take in a verdict within 2 s.
const REFRESH_EVERY: Duration = Duration::from_secs(1);

pub struct Feed {
    core: Arc<Gateway>,
    book: Arc<AnswerBook>,
    /// Verdict `n` is at `n - 1`.
    verdicts: RwLock<Vec<Verdict>>,
    /// When the last read began, and whether it succeeded.
    last_read: Mutex<Option<(Instant, bool)>>,
    /// Whether any read has succeeded.
    has_read: AtomicBool,
    reads: SharedReads<(), bool>,
}

impl Feed {
    pub fn new(core: Arc<Gateway>, book: Arc<AnswerBook>) -> Arc<Self> {
        let (verdicts, last_read, reads) = Default::default();
        Arc::new(Self { core, book, verdicts, last_read, has_read: false.into(), reads })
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

    /// Whether the book has, or now gets, every verdict that was saved before this start.
    pub async fn has_caught_up(self: &Arc<Self>) -> bool {
        self.has_read.load(Relaxed) || self.catch_up(Instant::now()).await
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
        // Just after a start there is no lease yet, though the verifiers may well be there.
        let is_worth_asking = self.core.health().lease || !self.has_read.load(Relaxed);
        let succeeded =
            is_worth_asking && timeout(MAX_WAIT, self.read_new_verdicts()).await == Ok(Some(()));
        self.has_read.fetch_or(succeeded, Relaxed);
        *self.last_read.lock() = Some((began, succeeded));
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
