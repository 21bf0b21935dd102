//! Tables that outlive any one disk. A gateway keeps its receipts, usage and stored responses in them.
//!
//! A table knows nothing of what its rows mean. [`file`] has it on the disk, [`ring`] says who keeps which rows,
//! [`follow`] keeps two nodes level, and a [`Spare`] stands in for a second gateway.
//!
//! Invariants:
//! - Of two rows with one key the higher rank wins, so rows may come in any order, any number of times.
//! - [`Table::put`] touches memory only. A disk that hangs holds few threads, and no caller for long.
//! - Whenever a table may have lost a row its *life* changes, and its peers compare all that they share again.

mod file;
mod follow;
mod queue;
mod ring;
mod spare;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use redb::{Database, WriteTransaction};
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, task::spawn_blocking, time::timeout};

pub(crate) use self::spare::Spare;
use self::{file::Sums, follow::Outlet, queue::Queue};
pub use self::{
    file::View,
    follow::{Call, Reply},
    ring::{Keeper, Ring},
};

const HUNG_AFTER: Duration = Duration::from_secs(10);
const EXIT_WAIT_MAX: Duration = Duration::from_secs(1);
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(250);

/// A date in seconds, a user, and two numbers of the table's own choice.
pub type Key = (u64, u64, u64, u64);

/// One of a table's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// Which row it is.
    pub key: Key,
    /// The seat of the gateway that it comes from, which decides who keeps it.
    pub giver: u16,
    /// It replaces a row of a lower one.
    pub rank: u64,
    /// What it says.
    pub value: Bytes,
}

/// Which table it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// The latest receipts, one in each row.
    Lines,
    /// Earlier receipts, packed.
    Archive,
    /// What tokens have been charged. Every gateway has all of it, and needs it even if its disk fails.
    Usage,
    /// Stored responses, sealed. None but gateways keep them.
    Responses,
}

impl Kind {
    fn file(self) -> &'static str {
        match self {
            Self::Lines => "answers/index.redb",
            Self::Archive => "answers/archive.redb",
            Self::Usage => "usage.redb",
            Self::Responses => "responses.redb",
        }
    }

    /// So long rows gather for one sync, unless somebody waits for them.
    fn save_gap(self) -> Duration {
        Duration::from_millis(if self == Self::Lines { 100 } else { 1_000 })
    }
}

/// Takes some rows out of what an earlier format left in the same file, and gives None once that is gone.
pub type Upgrade = fn(&WriteTransaction) -> Result<Option<Vec<Row>>>;

/// Is given the rows of a peer, and a call that adds those which are to be kept.
pub type Filter = Box<dyn Fn(Vec<Row>, &mut dyn FnMut(&[Row])) + Send + Sync>;

/// One node's rows of one [`Kind`].
pub struct Table {
    kind: Kind,
    path: PathBuf,
    upgrade: Option<Upgrade>,
    filter: OnceLock<Filter>,
    memory: Mutex<Memory>,
    /// None until it is first used, and after a fault, when redb has to be opened again.
    file: Mutex<Option<Arc<Database>>>,
    write_turn: Mutex<()>,
    read_turn: Arc<tokio::sync::Mutex<()>>,
    save_due: Condvar,
    /// Tells of each attempt to save or to copy.
    progress: watch::Sender<()>,
}

struct Memory {
    unsaved: Queue,
    /// Somebody waits for those.
    is_urgent: bool,
    outlets: BTreeMap<Keeper, Outlet>,
    /// Of the file. None until that has been opened.
    sums: Option<Sums>,
    life: u64,
    last_loss: Instant,
    /// When the save that is under way began.
    saving_since: Option<Instant>,
    has_failed: bool,
    /// A spare is to drop the rows from before this second.
    floor: Option<u64>,
}

impl Memory {
    fn note_loss(&mut self) {
        (self.life, self.last_loss) = (rand::random(), Instant::now());
    }

    fn is_disk_failing(&self) -> bool {
        self.has_failed || self.saving_since.is_some_and(|it| it.elapsed() > HUNG_AFTER)
    }

    fn take(&mut self, rows: &[Row]) {
        if !self.unsaved.add(rows.iter()) {
            self.note_loss();
        }
    }
}

impl Table {
    /// Nothing is saved before [`start`](Self::start).
    pub fn new(kind: Kind, data_dir: &Path, upgrade: Option<Upgrade>) -> Arc<Self> {
        let (unsaved, is_urgent, outlets, sums, saving_since, has_failed, floor) =
            Default::default();
        let (life, last_loss) = (rand::random(), Instant::now());
        let memory = Mutex::new(Memory {
            unsaved,
            is_urgent,
            outlets,
            sums,
            life,
            last_loss,
            saving_since,
            has_failed,
            floor,
        });
        let (filter, file, write_turn, read_turn, save_due, progress) = Default::default();
        Arc::new(Self {
            kind,
            path: data_dir.join(kind.file()),
            upgrade,
            filter,
            memory,
            file,
            write_turn,
            read_turn,
            save_due,
            progress,
        })
    }

    /// Has each of a peer's rows pass this `filter` first.
    pub fn set_filter(&self, filter: Filter) {
        _ = self.filter.set(filter);
    }

    /// Begins to save. The thread keeps the file open for good: closing it writes, so a disk that hangs would hold up
    /// the exit.
    pub fn start(self: &Arc<Self>) {
        let table = self.clone();
        thread::spawn(move || {
            loop {
                if !table.save() {
                    thread::sleep(2 * TRY_AGAIN_AFTER);
                }
                let mut memory = table.memory.lock();
                if !memory.is_urgent {
                    table.save_due.wait_for(&mut memory, table.kind.save_gap());
                }
            }
        });
    }

    /// Which table it is.
    pub fn kind(&self) -> Kind {
        self.kind
    }

    /// Adds `rows`, which are saved and copied soon.
    pub fn put(&self, rows: &[Row]) {
        let mut memory = self.memory.lock();
        memory.take(rows);
        memory.outlets.values_mut().for_each(|it| it.offer(rows));
    }

    /// Adds `rows`, and says whether they are synced, here and at the `keeper` if there is one. It waits for no disk
    /// and no node that is known to fail, but may hang with one that is not.
    pub async fn put_durably(&self, rows: &[Row], keeper: Option<Keeper>) -> bool {
        let keys = Vec::from_iter(rows.iter().map(|it| it.key));
        let (life, mishaps) = {
            let memory = &mut *self.memory.lock();
            let (life, outlet) = (memory.life, keeper.and_then(|it| memory.outlets.get(&it)));
            let mishaps = outlet.map(Outlet::mishaps);
            memory.take(rows);
            for outlet in memory.outlets.values_mut() {
                outlet.offer(rows);
                outlet.hurry();
            }
            (life, mishaps)
        };
        let is_copied = |memory: &Memory| {
            let Some(keeper) = keeper else { return Some(true) };
            let outlet = memory.outlets.get(&keeper).filter(|it| Some(it.mishaps()) == mishaps);
            outlet.map_or(Some(false), |it| it.has_copied(&keys))
        };
        self.saved(&keys, life).await && self.until(is_copied).await
    }

    /// Whether the rows with these `keys`, which were added in that `life`, get to the disk.
    async fn saved(&self, keys: &[Key], life: u64) -> bool {
        self.memory.lock().is_urgent = true;
        self.save_due.notify_one();
        self.until(|memory| match memory.life != life || memory.is_disk_failing() {
            true => Some(false),
            false => (!memory.unsaved.has_any(keys)).then_some(true),
        })
        .await
    }

    /// Says whether all rows so far are synced. Each peer that answers has them by then, too.
    pub async fn flush(&self) -> bool {
        let (keys, life) = {
            let memory = self.memory.lock();
            (memory.unsaved.keys(), memory.life)
        };
        let is_saved = self.saved(&keys, life).await;
        self.until(|it| it.outlets.values().all(Outlet::is_idle).then_some(())).await;
        is_saved
    }

    /// Returns once the file has been opened.
    pub async fn opened(&self) {
        self.until(|it| it.sums.as_ref().map(drop)).await;
    }

    async fn until<T>(&self, outcome: impl Fn(&Memory) -> Option<T>) -> T {
        let mut progress = self.progress.subscribe();
        loop {
            if let Some(outcome) = outcome(&self.memory.lock()) {
                return outcome;
            }
            _ = progress.changed().await;
        }
    }

    /// It lacks no row that was put later. Each start counts as one.
    pub fn last_loss(&self) -> Instant {
        self.memory.lock().last_loss
    }

    /// Whether the last save failed, or this one hangs.
    pub fn is_disk_failing(&self) -> bool {
        self.memory.lock().is_disk_failing()
    }

    /// What all saved rows take, and those of one `user`.
    pub fn bytes(&self, user: u64) -> (u64, u64) {
        self.memory.lock().sums.as_ref().map_or((0, 0), |it| it.bytes(user))
    }

    /// Blocks, but not for long.
    pub fn save_before_exit(self: &Arc<Self>) {
        let (table, (done, is_done)) = (self.clone(), mpsc::channel());
        thread::spawn(move || done.send(table.save()));
        _ = is_done.recv_timeout(EXIT_WAIT_MAX);
    }

    /// [Looks](Self::look) at the rows when it is this caller's turn. None if that fails, or takes over the `limit`.
    pub async fn read<T: Send + 'static>(
        self: &Arc<Self>,
        limit: Duration,
        read: impl FnOnce(&View) -> Result<T> + Send + 'static,
    ) -> Option<T> {
        let (table, turn) = (self.clone(), self.read_turn.clone());
        let reading = async move {
            let turn = turn.lock_owned().await;
            spawn_blocking(move || (table.look(read), turn).0).await
        };
        timeout(limit, reading).await.ok()?.ok()?.ok()
    }

    /// The row with this `key`, if there is one. None if the disk cannot say within the `limit`.
    pub async fn get(self: &Arc<Self>, key: Key, limit: Duration) -> Option<Option<Row>> {
        if let Some(row) = self.memory.lock().unsaved.get(&key) {
            return Some(Some(row.clone()));
        }
        self.read(limit, move |view| view.rows(key..=key)?.next().transpose()).await
    }
}
