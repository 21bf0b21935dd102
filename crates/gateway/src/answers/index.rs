//! The receipts that this gateway has given, by date and user, and [copies] of another's. It only proposes answers
//! for lists: no label rests on it.
//!
//! Invariants:
//! - It lacks no answer that began after its [last loss](Index::last_loss). Each start counts as one.
//! - No list has an answer whose user has yet to get its receipt. It is saved all the same, ahead of a crash.
//! - A list waits behind one stream of taints at most, however many are open.
//! - A disk that hangs holds one thread that reads, one for each source of lines, and no caller for long.

mod copies;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use anyhow::Result;
use hearthmesh_host::checksum::{pack, unpack};
use hearthmesh_ledger::database;
pub(super) use hearthmesh_ledger::database::is_damage;
use hearthmesh_protocol::Holder;
use hearthmesh_trust::{Answers, Receipt, Row};
use parking_lot::Mutex;
use redb::{Builder, Database, ReadableDatabase, ReadableTable, TableDefinition};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Notify,
    task::spawn_blocking,
    time::{sleep, timeout},
};

use self::copies::Changes;
pub use self::copies::{Cursor, Keeper, Page};

/// The second in which an answer began, its user, its run and its number. So writes stay near the end of the file,
/// and a list skips from second to second past other users' answers.
type Key = (u64, u64, u64, u64);

const LINES: TableDefinition<Key, &[u8]> = TableDefinition::new("lines");
const CACHE_BYTES: usize = 4 << 20;
/// What a crash can cost the lists, if no other gateway has copies.
const SAVE_EVERY: Duration = Duration::from_millis(500);
const TIDY_EVERY: Duration = Duration::from_secs(10);
const HUNG_AFTER: Duration = Duration::from_secs(10);
const SCAN_WAIT_MAX: Duration = Duration::from_secs(5);
const EXIT_WAIT_MAX: Duration = Duration::from_secs(1);
/// About a minute's worth at 1,200 answers a second, which is how long a full disk costs nothing.
const UNSAVED_MAX: usize = 1 << 16;

/// One answer.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Line {
    pub receipt: Receipt,
    /// Who served it beside its first route.
    pub later: Vec<Holder>,
}

impl Line {
    pub fn as_record(&self) -> Answers {
        let mut row = Row::default();
        row.later.clone_from(&self.later);
        Answers::of_one(self.receipt.id, &row)
    }
}

/// Whom a scan is for.
#[derive(Clone, Copy)]
pub enum Reader {
    /// A user who waits for a list.
    List,
    /// A stream of taints. Each of those scans at every taint, and tries again if it had no turn.
    Follower,
}

/// A line can go once it is before both.
pub struct Window {
    /// By the date.
    pub start_ms: u64,
    /// By the ledger's time.
    pub horizon_ms: u64,
}

#[derive(Debug, thiserror::Error)]
#[error("a line fails its checksum")]
struct Damaged;

pub struct Index {
    path: PathBuf,
    memory: Mutex<Memory>,
    /// None until it is first used, and after a fault, when redb has to be opened again.
    file: Mutex<Option<Arc<Database>>>,
    /// Held while saving, so that no earlier line overtakes a later one.
    save_turn: Mutex<()>,
    scan_turn: Arc<tokio::sync::Mutex<()>>,
    /// Held by the one stream of taints that may have that turn, or wait for it.
    followers_turn: tokio::sync::Mutex<()>,
    changed: Notify,
}

struct Memory {
    /// None stands for a line that is to be removed.
    unsaved: BTreeMap<Key, Option<Line>>,
    /// The answers whose users have yet to get their receipts.
    unseen: BTreeSet<Key>,
    changes: Changes,
    last_loss: Instant,
    /// When the save that is under way began.
    saving_since: Option<Instant>,
    has_failed: bool,
    was_opened: bool,
}

fn key_of(Receipt { time_ms, user, id, .. }: &Receipt) -> Key {
    (time_ms / 1_000, *user, id.run.0, id.number)
}

impl Index {
    pub fn new(dir: &Path) -> Arc<Self> {
        let (unsaved, unseen, saving_since, has_failed, was_opened) = Default::default();
        let (changes, last_loss) = (Changes::new(), Instant::now());
        let memory =
            Memory { unsaved, unseen, changes, last_loss, saving_since, has_failed, was_opened };
        let (file, save_turn, scan_turn, followers_turn, changed) = Default::default();
        Arc::new(Self {
            path: dir.join("index.redb"),
            memory: memory.into(),
            file,
            save_turn,
            scan_turn,
            followers_turn,
            changed,
        })
    }

    /// Adds an answer, which no list has until it is [revealed](Self::reveal).
    pub fn open_line(&self, receipt: Receipt) {
        self.memory.lock().unseen.insert(key_of(&receipt));
        self.put(receipt, Vec::new());
    }

    /// Replaces an answer's `later` volunteers.
    pub fn put(&self, receipt: Receipt, later: Vec<Holder>) {
        let (key, line) = (key_of(&receipt), Line { receipt, later });
        self.change(key, Some(line.clone()));
        let mut memory = self.memory.lock();
        if !memory.unseen.contains(&key) {
            memory.changes.push(line);
            self.changed.notify_waiters();
        }
    }

    /// Its user gets its receipt. Says whether that is news.
    pub fn reveal(&self, line: &Line) -> bool {
        let mut memory = self.memory.lock();
        let is_news = memory.unseen.remove(&key_of(&line.receipt));
        if is_news {
            memory.changes.push(line.clone());
            self.changed.notify_waiters();
        }
        is_news
    }

    /// Removes an answer, unless it was revealed.
    pub fn close_line(&self, receipt: &Receipt) {
        let key = key_of(receipt);
        if self.memory.lock().unseen.contains(&key) {
            self.change(key, None);
            self.memory.lock().unseen.remove(&key);
        }
    }

    fn change(&self, key: Key, line: Option<Line>) {
        let mut memory = self.memory.lock();
        memory.unsaved.insert(key, line);
        if memory.unsaved.len() > UNSAVED_MAX {
            memory.unsaved.pop_first();
            memory.last_loss = Instant::now();
        }
    }

    pub fn last_loss(&self) -> Instant {
        self.memory.lock().last_loss
    }

    /// Whether the last save failed, or this one hangs.
    pub fn is_disk_failing(&self) -> bool {
        let memory = self.memory.lock();
        memory.has_failed || memory.saving_since.is_some_and(|it| it.elapsed() > HUNG_AFTER)
    }

    /// Saves its lines, and drops those outside the `window` if that is known, for ever.
    pub async fn keep(self: &Arc<Self>, window: impl Fn() -> Option<Window>) {
        let mut tidied = Instant::now();
        loop {
            let (index, window) =
                (self.clone(), window().filter(|_| tidied.elapsed() >= TIDY_EVERY));
            if window.is_some() {
                tidied = Instant::now();
            }
            _ = spawn_blocking(move || {
                index.save();
                window.map(|it| index.tidy(it))
            })
            .await;
            sleep(SAVE_EVERY).await;
        }
    }

    /// Blocks, but not for long.
    pub fn save_before_exit(self: &Arc<Self>) {
        let (index, (done, is_done)) = (self.clone(), mpsc::channel());
        std::thread::spawn(move || {
            index.save();
            done.send(())
        });
        _ = is_done.recv_timeout(EXIT_WAIT_MAX);
    }

    /// The earliest `limit` of the answers that `user` began to get from `from_ms` on, and that `is_wanted`. None if
    /// the disk fails.
    pub async fn scan(
        self: &Arc<Self>,
        reader: Reader,
        (user, from_ms): (u64, u64),
        limit: usize,
        is_wanted: impl Fn(&Line) -> bool + Send + 'static,
    ) -> Option<Vec<Line>> {
        let _turn = match reader {
            Reader::List => None,
            Reader::Follower => {
                Some(timeout(SCAN_WAIT_MAX, self.followers_turn.lock()).await.ok()?)
            }
        };
        self.in_turn(move |it| it.read(user, from_ms, limit, is_wanted)).await
    }

    async fn in_turn<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Option<T> {
        let (index, turn) = (self.clone(), self.scan_turn.clone());
        let scanning = async move {
            let turn = turn.lock_owned().await;
            spawn_blocking(move || (read(&index), turn).0).await
        };
        timeout(SCAN_WAIT_MAX, scanning).await.ok()?.ok()?.ok()
    }
}

// Everything here blocks.
impl Index {
    fn save(&self) {
        let _turn = self.save_turn.lock();
        let lines = {
            let mut memory = self.memory.lock();
            memory.saving_since = Some(Instant::now());
            memory.unsaved.clone()
        };
        let written = match lines.is_empty() {
            true => self.with_file(|_| Ok(())),
            false => self.write(lines.iter().map(|(key, line)| (*key, line.as_ref()))),
        };
        let mut memory = self.memory.lock();
        match &written {
            Ok(()) => memory.unsaved.retain(|key, line| lines.get(key) != Some(line)),
            Err(_) if memory.has_failed => {}
            Err(error) => {
                tracing::error!(%error, "cannot save the index of answers; free some disk")
            }
        }
        (memory.saving_since, memory.has_failed) = (None, written.is_err());
    }

    /// Adds any number of this gateway's own `lines`, and syncs them. Its keeper then reads all again.
    pub fn import(&self, lines: &[Line]) -> Result<()> {
        self.merge(lines)?;
        self.memory.lock().changes = Changes::new();
        Ok(())
    }

    /// Adds what is new in `lines`, and syncs that. A line that it has gains later volunteers, and loses none.
    fn merge(&self, lines: &[Line]) -> Result<()> {
        if lines.is_empty() {
            return Ok(());
        }
        self.with_file(|file| {
            let transaction = file.begin_write()?;
            let (mut table, mut has_news) = (transaction.open_table(LINES)?, false);
            for line in lines {
                let key = key_of(&line.receipt);
                let saved = table.get(key)?.and_then(|it| unpack::<Line>(it.value()));
                let mut merged = saved.clone().unwrap_or_else(|| line.clone());
                let later =
                    Vec::from_iter(line.later.iter().filter(|it| !merged.later.contains(it)));
                merged.later.extend(later);
                if saved.as_ref() != Some(&merged) {
                    table.insert(key, &*pack(&merged))?;
                    has_news = true;
                }
            }
            drop(table);
            if has_news {
                transaction.commit()?;
            }
            Ok(())
        })
    }

    /// What memory says of the keys that `is_wanted` picks, in place of the file. Take it before the file is read, so that
    /// a line which is being saved is seen in one place or the other.
    fn overrides(&self, is_wanted: impl Fn(&Key) -> bool) -> BTreeMap<Key, Option<Line>> {
        let memory = self.memory.lock();
        let unsaved = memory.unsaved.iter().filter(|(key, _)| is_wanted(key));
        let mut overrides = BTreeMap::from_iter(unsaved.map(|(key, line)| (*key, line.clone())));
        overrides.extend(memory.unseen.iter().filter(|key| is_wanted(key)).map(|key| (*key, None)));
        overrides
    }

    /// The saved lines that have later volunteers.
    pub fn moved(&self) -> Result<Vec<Line>> {
        self.with_file(|file| {
            let mut moved = Vec::new();
            for saved in file.begin_read()?.open_table(LINES)?.iter()? {
                let line = unpack::<Line>(saved?.1.value());
                moved.extend(line.filter(|it| !it.later.is_empty()));
            }
            Ok(moved)
        })
    }

    fn write<'a>(&self, lines: impl Iterator<Item = (Key, Option<&'a Line>)>) -> Result<()> {
        self.with_file(|file| {
            let transaction = file.begin_write()?;
            let mut table = transaction.open_table(LINES)?;
            for (key, line) in lines {
                match line {
                    Some(line) => table.insert(key, &*pack(line))?,
                    None => table.remove(key)?,
                };
            }
            drop(table);
            Ok(transaction.commit()?)
        })
    }

    fn tidy(&self, Window { start_ms, horizon_ms }: Window) -> Result<()> {
        let old = ..(start_ms / 1_000, 0, 0, 0);
        self.with_file(|file| {
            if file.begin_read()?.open_table(LINES)?.range(old)?.next().is_none() {
                return Ok(());
            }
            let transaction = file.begin_write()?;
            transaction.open_table(LINES)?.retain_in(old, |_, line| {
                unpack(line).is_some_and(|it: Line| it.receipt.id.expires_ms >= horizon_ms)
            })?;
            Ok(transaction.commit()?)
        })
    }

    fn read(
        &self,
        user: u64,
        from_ms: u64,
        limit: usize,
        is_wanted: impl Fn(&Line) -> bool,
    ) -> Result<Vec<Line>> {
        let is_listed =
            |it: &Line| it.receipt.user == user && it.receipt.time_ms >= from_ms && is_wanted(it);
        let unsaved = self.overrides(|key| key.1 == user);
        let mut found = Vec::new();
        self.with_file(|file| {
            let (table, mut from_s) = (file.begin_read()?.open_table(LINES)?, from_ms / 1_000);
            while found.len() < limit
                && let Some(next) = table.range((from_s, user, 0, 0)..)?.next()
            {
                let (second, ..) = next?.0.value();
                for saved in
                    table.range((second, user, 0, 0)..=(second, user, u64::MAX, u64::MAX))?
                {
                    let (key, line) = saved?;
                    let line: Line = unpack(line.value()).ok_or(Damaged)?;
                    if !unsaved.contains_key(&key.value()) && is_listed(&line) {
                        found.push(line);
                    }
                }
                from_s = second.checked_add(1).filter(|it| *it > from_s).ok_or(Damaged)?;
            }
            Ok(())
        })?;
        found.extend(unsaved.into_values().flatten().filter(is_listed));
        found.sort_by_key(|it| (it.receipt.time_ms, it.receipt.id));
        found.truncate(limit);
        Ok(found)
    }

    fn with_file<T>(&self, work: impl FnOnce(&Database) -> Result<T>) -> Result<T> {
        let file = match &mut *self.file.lock() {
            Some(file) => file.clone(),
            closed => closed.insert(Arc::new(self.open()?)).clone(),
        };
        work(&file).inspect_err(|error| {
            let mut open = self.file.lock();
            if open.take_if(|it| Arc::ptr_eq(it, &file)).is_some() && error.is::<Damaged>() {
                _ = self.set_aside();
            }
        })
    }

    fn open(&self) -> Result<Database> {
        fs::create_dir_all(self.path.parent().unwrap_or(&self.path))?;
        let file = match database::open(&builder(), &self.path) {
            Err(error) if is_damage(&error) => {
                self.set_aside()?;
                database::open(&builder(), &self.path)?
            }
            opened => opened?,
        };
        let transaction = file.begin_write()?;
        transaction.open_table(LINES)?;
        transaction.commit()?;
        let mut memory = self.memory.lock();
        // After a fault it may be another file.
        if std::mem::replace(&mut memory.was_opened, true) {
            memory.last_loss = Instant::now();
        }
        Ok(file)
    }

    fn set_aside(&self) -> Result<()> {
        tracing::error!("the index of answers is damaged; only another gateway's copies are left");
        Ok(fs::rename(&self.path, self.path.with_extension("corrupt"))?)
    }
}

/// Opens files only once their checksums hold.
pub fn builder() -> Builder {
    database::builder(CACHE_BYTES)
}

#[cfg(test)]
mod tests {
    use hearthmesh_trust::{Book, BookOptions, RunId};

    use super::*;

    /// Users 0 and 1 take turns, four times a second.
    fn fill(index: &Index, count: u64) -> Vec<Receipt> {
        let mut book = Book::new(BookOptions { gateway: 0, run: RunId(1), retention_ms: 5_000 });
        let receipts = Vec::from_iter((0..count).map(|at| book.open(0, 250 * at, at % 2, &[])));
        receipts.iter().for_each(|it| index.put(*it, Vec::new()));
        receipts
    }

    fn numbers(index: &Index, from_ms: u64, limit: usize) -> Vec<u64> {
        index
            .read(1, from_ms, limit, |_| true)
            .unwrap()
            .iter()
            .map(|it| it.receipt.id.number)
            .collect()
    }

    #[tokio::test]
    async fn a_list_waits_for_no_crowd_of_followers() {
        let dir = tempfile::tempdir().unwrap();
        let (index, order) = (Index::new(dir.path()), Arc::new(Mutex::new(Vec::new())));
        fill(&index, 2);
        let scan = async |reader| {
            let order = order.clone();
            let note = move |_: &Line| {
                order.lock().push(reader);
                true
            };
            index.scan(reader, (1, 0), 9, note).await
        };
        // No scan begins until all have asked.
        let turn = index.scan_turn.lock().await;
        let followers = futures::future::join_all((0..30).map(|_| scan(Reader::Follower)));
        let (followed, listed, ()) =
            tokio::join!(biased; followers, scan(Reader::List), async { drop(turn) });
        assert!(listed.is_some() && followed.iter().all(Option::is_some));
        assert_eq!(order.lock().iter().position(|it| matches!(it, Reader::List)), Some(1));
    }

    #[test]
    fn it_lists_one_users_answers_in_order_saved_or_not_until_they_expire() {
        let dir = tempfile::tempdir().unwrap();
        let index = Index::new(dir.path());
        let receipts = fill(&index, 12);
        assert_eq!(numbers(&index, 300, 3), [3, 5, 7]);
        index.save();
        index.open_line(receipts[5]);
        assert_eq!(numbers(&index, 300, 3), [3, 7, 9]);
        index.close_line(&receipts[5]);
        index.close_line(&receipts[7]);
        assert_eq!(numbers(&index, 300, 3), [3, 7, 9]);
        index.save();
        drop(index);

        let index = Index::new(dir.path());
        index.tidy(Window { start_ms: u64::MAX, horizon_ms: 5_750 }).unwrap();
        assert_eq!(numbers(&index, 0, 9), [3, 7, 9, 11]);
    }

    #[test]
    fn a_damaged_file_is_set_aside_and_lines_that_find_no_room_count_as_a_loss() {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("index.redb"), [7; 9_000]).unwrap();
        let index = Index::new(dir.path());
        let started = index.last_loss();
        fill(&index, UNSAVED_MAX as u64 + 4);
        assert_eq!(numbers(&index, 0, 1), [5], "the first second's have gone");
        assert!(index.last_loss() > started && dir.path().join("index.corrupt").exists());
    }
}
