//! The answer book on disk. Everything here blocks.
//!
//! Invariants:
//! - Every record has a checksum. A file with one that fails is set aside, and counts as lost.
//! - A file that is found behind the [`Pin`] is [whole](Database::is_whole_for) for no earlier answer.

use std::{
    fs,
    io::ErrorKind,
    ops::{Bound, RangeInclusive},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::Result;
use hearthmesh_host::checksum::{pack, unpack};
use hearthmesh_protocol::{Flag, PublicKey};
use parking_lot::Mutex;
use redb::{
    Builder, DatabaseError, ReadableDatabase, ReadableTable, StorageError, TableDefinition,
    WriteTransaction,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{answer::Answer, date_ms};
use crate::pin::Pin;

/// An answer's serial, and the incarnation that gave it. So rows are in order of time.
pub type Key = (u64, u64);
/// The keys that one page covers.
pub type Span = (Bound<Key>, Bound<Key>);

pub(super) const ANSWERS: TableDefinition<Key, &[u8]> = TableDefinition::new("answers");
/// The keys of those that [have news](Answer::has_news).
const NEWS: TableDefinition<Key, ()> = TableDefinition::new("news");
const TAINTS: TableDefinition<&[u8], ()> = TableDefinition::new("taints");
const HEAD: TableDefinition<(), &[u8]> = TableDefinition::new("head");
/// The gateway's key at each start.
const KEYS: TableDefinition<u64, &[u8]> = TableDefinition::new("keys");
/// Stands there for the starts of format 1, which have the key of the first start after them.
const EARLIER_STARTS: u64 = 0;
const CACHE_BYTES: usize = 4 << 20;
/// The answers of still earlier starts are not vouched for.
const INCARNATIONS_KEPT: usize = 256;

#[derive(Debug, thiserror::Error)]
#[error("a record fails its checksum")]
struct Damaged;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Head {
    /// Grows with every write that has bad news.
    edition: u64,
    /// The incarnations of whose answers it has lost no bad news.
    whole_for: Vec<u64>,
}

pub struct Database {
    path: PathBuf,
    pin: Arc<Pin>,
    incarnation: u64,
    key: PublicKey,
    /// None until it is first used, and after a fault, when redb has to be opened again.
    open: Mutex<Option<Arc<redb::Database>>>,
    /// As it was last written. None until the file is first opened.
    head: Mutex<Option<Head>>,
    /// When it was last opened. Rows that were not yet saved may have been lost before then.
    pub opened_ms: AtomicU64,
    /// How often it was found to have gone back.
    pub losses: AtomicU64,
    /// Bad news was dropped before it could be written, so the file is whole for nobody.
    pub is_disowned: AtomicBool,
}

impl Database {
    pub fn new(dir: &Path, pin: Arc<Pin>, (incarnation, key): (u64, PublicKey)) -> Self {
        let (open, head, opened_ms, losses, is_disowned) = Default::default();
        Self {
            path: dir.join("book.redb"),
            pin,
            incarnation,
            key,
            open,
            head,
            opened_ms,
            losses,
            is_disowned,
        }
    }

    /// Whether it has all the bad news that was ever shown of that incarnation's answers. Does not block.
    pub fn is_whole_for(&self, incarnation: u64) -> bool {
        !self.is_disowned.load(Relaxed)
            && self.head.lock().as_ref().is_some_and(|head| head.whole_for.contains(&incarnation))
    }

    /// What the pin is to say, if the file is to be believed. Does not block.
    pub fn edition(&self) -> Option<u64> {
        self.head.lock().as_ref().map(|head| head.edition).or(self.pin.at_start.edition)
    }

    /// Merges `answers` into their rows and adds `taints`, all or none, and syncs that. With
    /// `has_bad_news` that makes a new edition. One caller at a time.
    pub fn write(
        &self,
        answers: &[(Key, Answer)],
        taints: &[Flag],
        has_bad_news: bool,
    ) -> Result<()> {
        self.with(|database| {
            let transaction = database.begin_write()?;
            let mut head = self.head.lock().clone().unwrap_or_default();
            head.edition += u64::from(has_bad_news);
            head.whole_for.retain(|_| !self.is_disowned.load(Relaxed));
            insert(&transaction, answers, taints)?;
            transaction.open_table(HEAD)?.insert((), &*pack(&head))?;
            transaction.commit()?;
            self.head.lock().iter_mut().for_each(|it| it.edition = it.edition.max(head.edition));
            Ok(())
        })
    }

    /// Deletes the rows with serials below `serial`, but for those to `keep`.
    pub fn forget(&self, serial: u64, keep: impl Fn(&Answer) -> bool) -> Result<()> {
        self.with(|database| {
            let (transaction, old) = (database.begin_write()?, ..(serial, 0));
            let mut answers = transaction.open_table(ANSWERS)?;
            answers.retain_in(old, |key, row| row_at(key, row).is_ok_and(|it| keep(&it)))?;
            let is_there = |key, ()| !matches!(answers.get(key), Ok(None));
            transaction.open_table(NEWS)?.retain_in(old, is_there)?;
            drop(answers);
            Ok(transaction.commit()?)
        })
    }

    /// What `pick` makes of the rows at `keys`, in order, and at most `limit`.
    pub fn read<T>(
        &self,
        keys: RangeInclusive<Key>,
        pick: impl Fn(Answer) -> Option<T>,
        limit: usize,
    ) -> Result<Vec<T>> {
        self.with(|database| {
            let table = database.begin_read()?.open_table(ANSWERS)?;
            let picked = table.range(keys)?.map(|row| {
                let (key, row) = row?;
                Ok(pick(row_at(key.value(), row.value())?))
            });
            picked.filter_map(Result::transpose).take(limit).collect()
        })
    }

    /// The rows with news in a `span`, in order, and at most `limit`.
    pub fn news(&self, span: Span, limit: usize) -> Result<Vec<(Key, Answer)>> {
        self.with(|database| {
            let transaction = database.begin_read()?;
            let (keys, answers) = (transaction.open_table(NEWS)?, transaction.open_table(ANSWERS)?);
            let keys = keys.range(span)?;
            let rows = keys.take(limit).map(|key| {
                let key = key?.0.value();
                Ok((key, row_at(key, answers.get(key)?.ok_or(Damaged)?.value())?))
            });
            rows.collect()
        })
    }

    /// The key that the gateway had in that incarnation.
    pub fn key_of(&self, incarnation: u64) -> Result<Option<PublicKey>> {
        self.with(|database| {
            let table = database.begin_read()?.open_table(KEYS)?;
            let key = table.get(incarnation)?.or(table.get(EARLIER_STARTS)?);
            key.map(|it| checked(it.value())).transpose()
        })
    }

    pub fn taints(&self) -> Result<Vec<Flag>> {
        self.with(|database| {
            let table = database.begin_read()?.open_table(TAINTS)?;
            table.iter()?.map(|row| checked(row?.0.value())).collect()
        })
    }

    /// Everything that needs the disk waits, until this is dropped.
    #[cfg(test)]
    pub fn hang(&self) -> impl Sized {
        self.open.lock()
    }

    fn with<T>(&self, work: impl FnOnce(&redb::Database) -> Result<T>) -> Result<T> {
        let database = match &mut *self.open.lock() {
            Some(database) => database.clone(),
            closed => closed.insert(Arc::new(self.reopen()?)).clone(),
        };
        work(&database).inspect_err(|error| {
            let mut open = self.open.lock();
            if open.take_if(|it| Arc::ptr_eq(it, &database)).is_some() && error.is::<Damaged>() {
                _ = self.set_aside();
            }
        })
    }

    fn set_aside(&self) -> Result<()> {
        tracing::error!(
            "the answer book is damaged; its earlier answers are no longer vouched for"
        );
        Ok(fs::rename(&self.path, self.path.with_extension("corrupt"))?)
    }

    fn reopen(&self) -> Result<redb::Database> {
        fs::create_dir_all(self.path.parent().unwrap_or(&self.path))?;
        let opened = Builder::new()
            .set_cache_size(CACHE_BYTES)
            .set_check_integrity_on_open(true)
            .create(&self.path);
        let is_corrupt = match &opened {
            Err(DatabaseError::Storage(StorageError::Corrupted(_))) => true,
            // The folder's mark has shown that no other version wrote it.
            Err(DatabaseError::UpgradeRequired(_)) => true,
            Err(DatabaseError::Storage(StorageError::Io(error))) => {
                matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
            }
            _ => false,
        };
        if is_corrupt {
            self.set_aside()?;
            return self.reopen();
        }
        let database = opened?;
        let transaction = database.begin_write()?;
        insert(&transaction, &[], &[])?;
        let mut keys = transaction.open_table(KEYS)?;
        if keys.get(EARLIER_STARTS)?.is_none() {
            keys.insert(EARLIER_STARTS, &*pack(&self.key))?;
        }
        keys.insert(self.incarnation, &*pack(&self.key))?;
        drop(keys);
        let mut table = transaction.open_table(HEAD)?;
        let saved = table.get(())?.and_then(|it| unpack::<Head>(it.value()));
        let (head, is_behind) = self.next_head(saved.unwrap_or_default());
        table.insert((), &*pack(&head))?;
        drop(table);
        transaction.commit()?;
        *self.head.lock() = Some(head);
        self.losses.fetch_add(is_behind.into(), Relaxed);
        self.opened_ms.store(date_ms(), Relaxed);
        Ok(database)
    }

    /// What a file's `head` becomes as it is opened, and whether it had gone back.
    fn next_head(&self, mut head: Head) -> (Head, bool) {
        let (due, is_first) = (self.edition(), self.head.lock().is_none());
        let is_behind = due.is_none_or(|due| head.edition < due);
        if is_behind {
            // Past that of the copy that was lost, which is then not believed if it comes back.
            let edition = due.unwrap_or_else(|| date_ms() * 1_000).max(head.edition) + 2;
            head = Head { edition, whole_for: Vec::new() };
        }
        head.whole_for.drain(..head.whole_for.len().saturating_sub(INCARNATIONS_KEPT));
        head.whole_for.extend(is_first.then_some(self.incarnation));
        (head, is_behind)
    }
}

fn insert(to: &WriteTransaction, answers: &[(Key, Answer)], taints: &[Flag]) -> Result<()> {
    let (mut table, mut news) = (to.open_table(ANSWERS)?, to.open_table(NEWS)?);
    for (key, answer) in answers {
        let saved = table.get(key)?.map(|row| row_at(*key, row.value()));
        let mut row = saved.transpose()?.unwrap_or_default();
        row.merge(answer);
        table.insert(key, &*pack(&(key, &row)))?;
        if row.has_news() {
            news.insert(key, ())?;
        }
    }
    let mut table = to.open_table(TAINTS)?;
    Ok(taints.iter().try_for_each(|taint| table.insert(&*pack(taint), ()).map(drop))?)
}

fn checked<T: DeserializeOwned>(record: &[u8]) -> Result<T> {
    Ok(unpack(record).ok_or(Damaged)?)
}

/// A row holds its key too, so that it cannot pass for another.
fn row_at(key: Key, row: &[u8]) -> Result<Answer> {
    let (own, answer): (Key, _) = checked(row)?;
    Ok((own == key).then_some(answer).ok_or(Damaged)?)
}
