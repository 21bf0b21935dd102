//! The gateway's copy of the list of verdicts, read only when somebody asks.
//!
//! The roster lags the ledger by a fraction of a second, which is too long for receipts: someone
//! who has seen a verdict must not then be told that an answer through that volunteer is fine.
//!
//! Invariant: once `catch_up(since)` has succeeded, the copy and the answer book know of every
//! verdict that any reader could have seen at `since`.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::http::StatusCode;
use hearthmesh_judge::VerdictKind;
use hearthmesh_protocol::{Standing, decode};
use parking_lot::{Mutex, RwLock};
use tokio::time::timeout;

use super::Api;
use crate::{
    http::SharedReads,
    verifier::{Listing, Verdict},
};

/// After this the roster has to do, and a receipt says that it is not current.
const MAX_WAIT: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct Feed {
    /// Verdict `n` is at `n - 1`.
    verdicts: RwLock<Vec<Verdict>>,
    /// When the last read began, and whether it succeeded.
    last_read: Mutex<Option<(Instant, bool)>>,
    reads: SharedReads<(), bool>,
}

impl Feed {
    /// The verdicts after this index, as far as the copy goes.
    pub fn after(&self, index: usize) -> Vec<Verdict> {
        self.verdicts.read().get(index..).unwrap_or_default().to_vec()
    }

    /// The verdict with this index, as far as the copy goes.
    pub fn verdict(&self, index: u64) -> Option<Verdict> {
        self.verdicts.read().get(usize::try_from(index.checked_sub(1)?).ok()?).cloned()
    }
}

impl Api {
    /// Whether the copy could be brought up to `since`.
    pub(super) async fn catch_up(self: &Arc<Self>, since: Instant) -> bool {
        let last_read = *self.feed.last_read.lock();
        match last_read.filter(|(began, _)| *began >= since) {
            Some((_, succeeded)) => succeeded,
            None => self.feed.reads.share((), self.clone().refresh_feed()).await,
        }
    }

    async fn refresh_feed(self: Arc<Self>) -> bool {
        let began = Instant::now();
        let succeeded = self.core.health().lease
            && timeout(MAX_WAIT, self.read_new_verdicts()).await == Ok(Some(()));
        if !succeeded {
            let roster = self.core.roster();
            let flagged = roster.members.values().filter(|m| m.standing == Standing::Flagged);
            self.book.flag(flagged.map(|member| member.name));
        }
        *self.feed.last_read.lock() = Some((began, succeeded));
        succeeded
    }

    async fn read_new_verdicts(&self) -> Option<()> {
        if self.book.lacks_sequels() {
            let page = self.core.read(format!("/v1/sequels/{}", self.book.gateway())).await.ok()?;
            self.book.restore(decode(&page.body).ok().filter(|_| page.status == StatusCode::OK)?);
        }
        let after = self.feed.verdicts.read().len();
        let page = self.core.read(format!("/v1/verdicts?after={after}")).await.ok()?;
        let Listing { verdicts } = serde_json::from_slice(&page.body).ok()?;
        let blaming = verdicts.iter().filter(|it| it.decision.kind == VerdictKind::Flagged);
        self.book.flag(blaming.map(|verdict| verdict.decision.volunteer));
        self.feed.verdicts.write().extend(verdicts);
        Some(())
    }
}
