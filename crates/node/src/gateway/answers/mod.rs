//! The answer book: what is known by now of each answer that this gateway gave.
//!
//! Invariants:
//! - Recording and marking touch memory only. A disk that is slow or full stops no inference.
//! - `tainted` is said only once it is synced, disk permitting, so a crash does not take it back.
//! - After a crash, an answer that was not saved as settled is `unverified`.
//! - Memory and disk hold the retention window, and at most a page more for each incarnation.

mod pages;
mod receipt_id;
mod shelf;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeSet,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use hearthmesh_protocol::{Name, PoolSecret};
use parking_lot::Mutex;
pub use receipt_id::{ReceiptKey, Stub};
use serde::{Deserialize, Serialize};
use tokio::{sync::Notify, task::spawn_blocking, time::timeout};

use self::{
    pages::{Pages, State},
    shelf::{PageId, Shelf},
};
use super::date_ms;
use crate::operator::UserId;

/// What a crash can cost: so much of the answers turn `unverified`, and drop out of lists.
const SAVE_EVERY: Duration = Duration::from_millis(500);
/// Old pages are looked for about every ten seconds.
const SAVES_PER_TIDYING: u64 = 20;

/// What an audit found out about an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    /// Every hop was recomputed, and passed.
    Checked,
    /// A hop failed, or both holders of a tensor withheld it.
    Tainted,
    /// An audit that it was due can no longer be made.
    Unverified,
}

/// What a receipt says. Of two gateways' views, the later in this list is the better informed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    /// Sampling was not live, or nobody can now say that it was.
    Unverified,
    /// It came back under live secret sampling.
    Audited,
    /// Every hop was recomputed, and passed.
    Checked,
    /// It is older than the retention window, and nobody on its route has been flagged.
    Expired,
    /// A hop failed, or somebody on its route has been flagged.
    Tainted,
}

/// An answer's line in the book.
#[derive(Clone, Debug)]
pub struct Entry {
    /// What its receipt id holds, the serial for marks among it.
    pub stub: Stub,
    /// The id for the user.
    pub receipt: String,
}

/// One gateway's answers.
pub struct AnswerBook {
    incarnation: u64,
    retention: Duration,
    key: ReceiptKey,
    shelf: Shelf,
    pages: Mutex<Pages>,
    flagged: Mutex<BTreeSet<Name>>,
    /// Held while writing.
    synced: Mutex<Synced>,
    disk_failing: AtomicBool,
    tainted: Notify,
}

/// How many of each are safely on disk.
struct Synced {
    taints: u64,
    flagged: usize,
}

impl AnswerBook {
    /// Opens the book in `data_dir`. `incarnation` must be new. Run [`AnswerBook::keep`] with it.
    pub fn open(
        data_dir: &Path,
        secret: &PoolSecret,
        gateway: u16,
        incarnation: u64,
        retention: Duration,
    ) -> Arc<Self> {
        let shelf = Shelf { dir: data_dir.join("answers"), gateway };
        let flagged = shelf.flagged();
        Arc::new(Self {
            incarnation,
            retention,
            key: ReceiptKey::new(secret),
            shelf,
            pages: Mutex::default(),
            synced: Mutex::new(Synced { taints: 0, flagged: flagged.len() }),
            flagged: Mutex::new(flagged),
            disk_failing: AtomicBool::new(false),
            tainted: Notify::new(),
        })
    }

    /// Enters an answer that is about to be released. Serials count from 0.
    pub fn record(&self, user: UserId, route: &[Name], audited: bool) -> Entry {
        let mut pages = self.pages.lock();
        let stub = Stub {
            gateway: self.shelf.gateway,
            incarnation: self.incarnation,
            serial: pages.next_serial(),
            time_ms: date_ms(),
            user,
            indices: route.iter().map(|name| name.index).collect(),
            audited,
        };
        pages.push(stub);
        drop(pages);
        Entry { receipt: self.key.encrypt(&stub), stub }
    }

    /// Notes what an audit found. A taint is final, and `Checked` outranks `Unverified`.
    pub fn mark(&self, serial: u64, mark: Mark) {
        self.pages.lock().mark(serial, mark);
        if mark == Mark::Tainted {
            self.tainted.notify_one();
        }
    }

    /// Every answer below `serial` is settled, and so stays `audited` through a crash.
    pub fn settled_below(&self, serial: u64) {
        self.pages.lock().settle_below(serial);
    }

    /// Saves and tidies the book, for ever.
    pub async fn keep(self: Arc<Self>) {
        for round in 0.. {
            _ = timeout(SAVE_EVERY, self.tainted.notified()).await;
            let book = self.clone();
            let chores = spawn_blocking(move || {
                if round % SAVES_PER_TIDYING == 0 {
                    book.tidy();
                }
                book.save();
            });
            _ = chores.await;
        }
    }

    /// Writes what has changed, and syncs it if any of that is a taint. Blocks.
    pub fn save(&self) {
        let mut synced = self.synced.lock();
        let (unsaved, taints) = {
            let mut pages = self.pages.lock();
            (pages.take_unsaved(), pages.taints)
        };
        let sync = taints != synced.taints;
        let mut written = Ok(());
        if sync || !unsaved.pages.is_empty() || !unsaved.rows.is_empty() {
            written = self.shelf.write(self.incarnation, &unsaved, sync);
        }
        match written {
            Ok(()) => synced.taints = taints,
            Err(_) => self.pages.lock().restore(unsaved),
        }
        if self.flagged.lock().len() != synced.flagged {
            let flagged = self.flagged.lock().clone();
            let saved = self.shelf.write_flagged(&flagged);
            written = written.and(saved.map(|()| synced.flagged = flagged.len()));
        }
        if let (false, Err(error)) = (self.disk_failing.swap(written.is_err(), Relaxed), written) {
            tracing::error!(%error, "cannot save the answer book; free some disk before a restart");
        }
    }

    fn tidy(&self) {
        // A save in progress may yet hand its pages back.
        let _writing = self.synced.lock();
        let number = {
            let mut pages = self.pages.lock();
            pages.forget_before(self.window_start_ms());
            pages.last_page()
        };
        self.shelf.discard(self.retention, PageId { incarnation: self.incarnation, number });
    }

    /// Notes volunteers that saved verdicts blame.
    pub fn flag(&self, names: impl IntoIterator<Item = Name>) {
        self.flagged.lock().extend(names);
    }

    /// Those on the answer's route that are known to be flagged.
    pub fn flagged_on(&self, stub: &Stub) -> Vec<Name> {
        let flagged = self.flagged.lock();
        stub.route().filter(|name| flagged.contains(name)).collect()
    }

    /// What this gateway knows of any gateway's answer. Blocks.
    pub fn status(&self, stub: &Stub) -> Status {
        let state = match (self.gave(stub), stub.gateway == self.shelf.gateway) {
            (true, _) => self.pages.lock().state(stub.serial),
            (false, true) => Some(self.shelf.state(stub)),
            (false, false) => None,
        };
        let expired = stub.time_ms < self.window_start_ms();
        if (state == Some(State::Tainted) && !expired) || !self.flagged_on(stub).is_empty() {
            self.save();
            return Status::Tainted;
        }
        match state {
            _ if expired => Status::Expired,
            Some(State::Checked) => Status::Checked,
            Some(State::Unsettled | State::Settled) => Status::Audited,
            _ => Status::Unverified,
        }
    }

    /// The earliest `limit` of the tainted answers of `user` from `from_ms` on. Blocks for a scan.
    pub fn tainted(&self, user: UserId, from_ms: u64, limit: usize) -> Vec<Stub> {
        self.save();
        let from_ms = from_ms.max(self.window_start_ms());
        let flagged = self.flagged.lock().clone();
        let mut found = Vec::new();
        for (page, _) in self.shelf.pages() {
            let answers = self.shelf.answers_of(user, page).into_iter().filter(|(stub, state)| {
                let blamed = || stub.route().any(|name| flagged.contains(&name));
                stub.time_ms >= from_ms && (*state == State::Tainted || blamed())
            });
            found.extend(answers.map(|(stub, _)| stub));
            found.sort_by_key(|stub| (stub.time_ms, stub.serial));
            found.truncate(limit);
        }
        found
    }

    /// Whether this very incarnation gave the answer.
    pub fn gave(&self, stub: &Stub) -> bool {
        (stub.gateway, stub.incarnation) == (self.shelf.gateway, self.incarnation)
    }

    /// What a receipt id holds, if a gateway of this pool made it.
    pub fn stub(&self, receipt: &str) -> Option<Stub> {
        self.key.decrypt(receipt)
    }

    /// The id that the user was given for `stub`.
    pub fn receipt(&self, stub: &Stub) -> String {
        self.key.encrypt(stub)
    }

    /// The index of its gateway.
    pub fn gateway(&self) -> u16 {
        self.shelf.gateway
    }

    /// How long it keeps an answer.
    pub fn retention(&self) -> Duration {
        self.retention
    }

    /// Whether the last save failed.
    pub fn disk_failing(&self) -> bool {
        self.disk_failing.load(Relaxed)
    }

    fn window_start_ms(&self) -> u64 {
        date_ms().saturating_sub(self.retention.as_millis() as u64)
    }
}
