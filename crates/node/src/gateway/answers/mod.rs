//! The answer book: what is known by now of each answer that this gateway gave.
//!
//! An answer is opened with its first token, may move to other routes, is closed with its last, and
//! is settled when the audits that bear on it have ended.
//!
//! Invariants:
//! - Opening, marking and closing touch memory only. A disk that is slow or full stops no inference.
//! - `tainted` is said only once it is synced, disk permitting, so a crash does not take it back.
//! - An open answer is `unverified` or `tainted`, and so is one, after a crash, that was not saved
//!   as settled along with everyone who served it.
//! - Each move and each taint is told to the ledger too, so a lost disk takes back neither.
//! - Memory and disk hold open answers, the retention window from each answer's end, and
//!   at most a page more for each incarnation.

mod pages;
mod receipt_id;
mod shelf;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use hearthmesh_dispatch::CheckError;
use hearthmesh_protocol::{Name, PoolSecret, Sequel};
use parking_lot::Mutex;
pub use receipt_id::{ReceiptKey, Stub};
use serde::{Deserialize, Serialize};
use tokio::{sync::Notify, task::spawn_blocking, time::timeout};

use self::{
    pages::{Pages, Row, State},
    shelf::{PageId, Shelf},
};
use super::date_ms;
use crate::operator::UserId;

/// What a crash can cost: so much of the answers turn `unverified`, and drop out of lists.
const SAVE_EVERY: Duration = Duration::from_millis(500);
/// Old pages are looked for about every ten seconds.
const SAVES_PER_TIDYING: u64 = 20;
/// Full checks are rationed, so this is hours of them.
const CHECKS_KEPT: usize = 1 << 16;

/// How a full check stands that has not ended in a mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Check {
    /// An auditor is at it.
    Running,
    /// It came to nothing.
    Failed(CheckError),
}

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

/// What one gateway knows of an answer, beside what its [`Stub`] says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Known {
    /// What its receipt says.
    pub status: Status,
    /// Who served it beside its first route, in the order in which they joined.
    pub later: Vec<Name>,
    /// Whether it has ended, and those are known to be all.
    pub route_complete: bool,
    /// Its latest full check since this gateway started.
    pub check: Option<Check>,
}

/// One gateway's answers.
pub struct AnswerBook {
    incarnation: u64,
    retention: Duration,
    key: ReceiptKey,
    shelf: Shelf,
    pages: Mutex<Pages>,
    flagged: Mutex<BTreeSet<Name>>,
    checks: Mutex<BTreeMap<u64, Check>>,
    /// What the ledger has yet to be told.
    untold: Mutex<Vec<Sequel>>,
    /// What it was told by earlier incarnations, sorted by answer.
    told: OnceLock<Vec<Sequel>>,
    /// Held while writing.
    synced: Mutex<Synced>,
    disk_failing: AtomicBool,
    /// Rung for what should not wait for the next regular save.
    urgent: Notify,
}

/// How many of each are safely on disk.
struct Synced {
    taints: u64,
    flagged: usize,
}

impl AnswerBook {
    /// The book in `data_dir`. `incarnation` must be new. Run [`AnswerBook::keep`] with it.
    pub fn new(
        data_dir: &Path,
        secret: &PoolSecret,
        (gateway, incarnation): (u16, u64),
        stages: usize,
        retention: Duration,
    ) -> Arc<Self> {
        let shelf = Shelf { dir: data_dir.join("answers"), gateway, stages };
        let flagged = shelf.flagged();
        Arc::new(Self {
            incarnation,
            retention,
            key: ReceiptKey::new(secret),
            shelf,
            pages: Mutex::default(),
            synced: Mutex::new(Synced { taints: 0, flagged: flagged.len() }),
            flagged: Mutex::new(flagged),
            checks: Mutex::default(),
            untold: Mutex::default(),
            told: OnceLock::new(),
            disk_failing: AtomicBool::new(false),
            urgent: Notify::new(),
        })
    }

    /// Enters an answer whose first part is about to be released, with a name for each stage in
    /// order. Serials count from 0. Every answer has to be closed.
    pub fn open(&self, user: UserId, route: &[Name]) -> Entry {
        let mut pages = self.pages.lock();
        let stub = Stub {
            gateway: self.shelf.gateway,
            incarnation: self.incarnation,
            serial: pages.next_serial(),
            time_ms: date_ms(),
            user,
            indices: route.iter().map(|name| name.index).collect(),
        };
        pages.open(stub);
        drop(pages);
        Entry { receipt: self.key.encrypt(&stub), stub }
    }

    /// An open answer goes on through `route`. Call it before anything from there is released.
    pub fn add_route(&self, serial: u64, route: &[Name]) {
        if self.pages.lock().add_route(serial, route) {
            self.add_sequel(serial, route.into(), false);
        }
    }

    /// The answer has ended, and came back under live sampling throughout if `audited`. Only the
    /// first call counts.
    pub fn close(&self, serial: u64, audited: bool) {
        self.pages.lock().close(serial, audited, date_ms());
    }

    /// Notes what an audit found. A taint is final, and `Checked` outranks `Unverified`. On an open
    /// answer those two show once it is closed, and another route voids `Checked`.
    pub fn mark(&self, serial: u64, mark: Mark) {
        self.pages.lock().mark(serial, mark);
        if mark == Mark::Tainted {
            self.add_sequel(serial, Vec::new(), true);
        }
    }

    fn add_sequel(&self, serial: u64, joined: Vec<Name>, is_tainted: bool) {
        self.untold.lock().push(Sequel { answer: (self.incarnation, serial), joined, is_tainted });
        self.urgent.notify_one();
    }

    /// What the ledger has to be told.
    pub fn take_sequels(&self) -> Vec<Sequel> {
        std::mem::take(&mut self.untold.lock())
    }

    /// Whether it has yet to [`restore`](Self::restore).
    pub fn lacks_sequels(&self) -> bool {
        self.told.get().is_none()
    }

    /// Takes back all that this gateway has told the ledger.
    pub fn restore(&self, mut sequels: Vec<Sequel>) {
        sequels.sort_by_key(|sequel| sequel.answer);
        _ = self.told.set(sequels);
    }

    fn sequels_of(&self, stub: &Stub) -> &[Sequel] {
        let (told, answer) =
            (self.told.get().map_or(&[][..], Vec::as_slice), (stub.incarnation, stub.serial));
        &told[told.partition_point(|it| it.answer < answer)
            ..told.partition_point(|it| it.answer <= answer)]
    }

    /// Notes how a full check stands. A mark of `Checked` or `Tainted` hides that.
    pub fn note_check(&self, serial: u64, check: Check) {
        let mut checks = self.checks.lock();
        if checks.len() == CHECKS_KEPT {
            checks.pop_first();
        }
        checks.insert(serial, check);
    }

    /// What was last noted so.
    pub fn check(&self, stub: &Stub) -> Option<Check> {
        self.checks.lock().get(&stub.serial).copied().filter(|_| self.gave(stub))
    }

    /// The audits that bear on a closed answer have ended, so it stays `audited` through a crash.
    pub fn settle(&self, serial: u64) {
        self.pages.lock().settle(serial);
    }

    /// Saves and tidies the book, for ever.
    pub async fn keep(self: Arc<Self>) {
        for round in 0.. {
            _ = timeout(SAVE_EVERY, self.urgent.notified()).await;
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
        if sync || !unsaved.slots.is_empty() || !unsaved.rows.is_empty() {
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
        self.pages.lock().forget_before(self.window_start_ms());
        self.shelf.discard(self.retention, |PageId { incarnation, number }| {
            incarnation == self.incarnation && self.pages.lock().holds(number)
        });
    }

    /// Notes volunteers that saved verdicts blame.
    pub fn flag(&self, names: impl IntoIterator<Item = Name>) {
        self.flagged.lock().extend(names);
    }

    /// Those of `names` that are known to be flagged.
    pub fn flagged_among(&self, names: impl IntoIterator<Item = Name>) -> Vec<Name> {
        let flagged = self.flagged.lock();
        names.into_iter().filter(|name| flagged.contains(name)).collect()
    }

    /// What this gateway knows of any gateway's answer. Blocks.
    pub fn look_up(&self, stub: &Stub) -> Known {
        let is_own = stub.gateway == self.shelf.gateway;
        let found = match self.gave(stub) {
            true => self.pages.lock().get(stub.serial),
            false => is_own.then(|| self.shelf.get(stub)),
        };
        let (mut slot, mut later) = found.unwrap_or_default();
        for Sequel { joined, is_tainted, .. } in self.sequels_of(stub) {
            let known: Vec<_> = stub.route().chain(later.iter().copied()).collect();
            later.extend(joined.iter().filter(|name| !known.contains(name)));
            slot.state = if *is_tainted { State::Tainted } else { slot.state };
        }
        let ended_lately = || {
            self.save();
            self.shelf.last_ms(stub) >= self.window_start_ms()
        };
        let in_window = stub.time_ms >= self.window_start_ms()
            || self.is_open(stub)
            || (is_own && ended_lately());
        let blamed = !self.flagged_among(stub.route().chain(later.iter().copied())).is_empty();
        let status = match slot.state {
            _ if blamed => Status::Tainted,
            _ if !in_window => Status::Expired,
            State::Tainted => Status::Tainted,
            State::Checked => Status::Checked,
            State::Unsettled | State::Settled => Status::Audited,
            State::Unverified => Status::Unverified,
        };
        if status == Status::Tainted {
            self.save();
        }
        Known { status, later, route_complete: slot.closed, check: self.check(stub) }
    }

    /// The earliest `limit` of the tainted answers that `user` began to get from `from_ms` on.
    /// Blocks for a scan.
    pub fn tainted(&self, user: UserId, from_ms: u64, limit: usize) -> Vec<(Stub, Known)> {
        self.save();
        let (window_start_ms, flagged) = (self.window_start_ms(), self.flagged.lock().clone());
        let mut found = Vec::new();
        for (page, _) in self.shelf.pages() {
            for (Row { stub, last_ms }, slot, later) in self.shelf.answers_of(user, page) {
                let mut names = stub.route().chain(later.iter().copied());
                if stub.time_ms >= from_ms
                    && (slot.state == State::Tainted || names.any(|name| flagged.contains(&name)))
                    && (last_ms >= window_start_ms || self.is_open(&stub))
                {
                    found.push((
                        stub,
                        Known {
                            status: Status::Tainted,
                            later,
                            route_complete: slot.closed,
                            check: None,
                        },
                    ));
                }
            }
            found.sort_by_key(|(stub, _)| (stub.time_ms, stub.serial));
            found.truncate(limit);
        }
        found
    }

    /// Whether this incarnation is still giving the answer.
    pub fn is_open(&self, stub: &Stub) -> bool {
        self.gave(stub) && self.pages.lock().is_open(stub.serial)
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
