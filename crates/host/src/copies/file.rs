//! A table's file. Everything here blocks.
//!
//! Invariant: damage is an error, after which the file is set aside. No row of it is ever believed.

use std::{
    collections::BTreeMap,
    fs,
    ops::{Bound, RangeBounds},
    sync::Arc,
    time::Instant,
};

use anyhow::Result;
use bytes::Bytes;
use hearthmesh_ledger::database::{self, is_damage};
use hearthmesh_protocol::encode;
use hearthmesh_system::files::create_private_folder;
use itertools::{EitherOrBoth, Itertools};
use redb::{
    Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition, TableError,
    WriteTransaction,
};
use rustc_hash::FxHashMap;

use super::{Key, Row, Table};
use crate::disk;

/// A giver, a rank and a value.
type Stored<'a> = (u16, u64, &'a [u8]);

const COPIES: TableDefinition<Key, Stored> = TableDefinition::new("copies");
const CACHE_BYTES: usize = 4 << 20;
/// What a row takes beside its value.
const ROW_BYTES: u64 = 48;
/// Bounds the memory of a transaction, and how long others wait for it.
const ROWS_AT_ONCE: usize = 4_096;
const REWRITTEN_AT_ONCE: usize = 256;

/// Two nodes compare one giver's rows of so many seconds at a time.
pub(super) const SPAN_S: u64 = 3_600;

/// The first second of such a span, and the giver.
pub(super) type Span = (u64, u16);

/// Of the rows in a file.
#[derive(Default)]
pub(super) struct Sums {
    /// Two nodes have the same digest only if they have the same keys and ranks.
    pub digests: BTreeMap<Span, u64>,
    bytes: u64,
    by_user: FxHashMap<u64, u64>,
}

/// A row, less what it says.
#[derive(Clone, Copy)]
struct Outline(Key, u16, u64, usize);

impl Outline {
    fn of(key: Key, (giver, rank, value): Stored) -> Self {
        Self(key, giver, rank, value.len())
    }
}

impl Sums {
    /// The row has come, or gone.
    fn count(&mut self, Outline(key, giver, rank, bytes): Outline, has_come: bool) {
        let (span, bytes) = ((key.0 - key.0 % SPAN_S, giver), bytes as u64 + ROW_BYTES);
        let digest = self.digests.entry(span).or_default();
        *digest ^=
            u64::from_le_bytes(blake3::hash(&encode(&(key, rank))).as_bytes().as_chunks().0[0]);
        if *digest == 0 {
            self.digests.remove(&span);
        }
        let own = self.by_user.entry(key.1).or_default();
        for sum in [&mut *own, &mut self.bytes] {
            *sum = if has_come { *sum + bytes } else { sum.saturating_sub(bytes) };
        }
        if *own == 0 {
            self.by_user.remove(&key.1);
        }
    }

    pub fn bytes(&self, user: u64) -> (u64, u64) {
        (self.bytes, self.by_user.get(&user).copied().unwrap_or(0))
    }
}

/// A table's rows at one moment, saved or not.
pub struct View {
    saved: ReadOnlyTable<Key, Stored<'static>>,
    unsaved: BTreeMap<Key, Row>,
}

impl View {
    /// Those with these `keys`, in order.
    pub fn rows(&self, keys: impl RangeBounds<Key>) -> Result<impl Iterator<Item = Result<Row>>> {
        let keys = (keys.start_bound().cloned(), keys.end_bound().cloned());
        let saved = self.saved.range(keys)?.map(|saved| -> Result<Row> {
            let (key, stored) = saved?;
            let (giver, rank, value) = stored.value();
            Ok(Row { key: key.value(), giver, rank, value: Bytes::copy_from_slice(value) })
        });
        let unsaved = self.unsaved.range(keys).map(|(_, row)| row);
        let order = |saved: &Result<Row>, unsaved: &&Row| {
            saved.as_ref().map(|it| it.key).ok().cmp(&Some(unsaved.key))
        };
        Ok(saved.merge_join_by(unsaved, order).map(|both| match both {
            EitherOrBoth::Both(Ok(saved), row) if saved.rank < row.rank => Ok(row.clone()),
            EitherOrBoth::Left(saved) | EitherOrBoth::Both(saved, _) => saved,
            EitherOrBoth::Right(row) => Ok(row.clone()),
        }))
    }

    /// The first row of this `second` or a later one.
    pub fn first_from(&self, second: u64) -> Result<Option<Row>> {
        self.rows((second, 0, 0, 0)..)?.next().transpose()
    }

    /// The greatest of the rows that are on the disk.
    pub fn last_saved_key(&self) -> Result<Option<Key>> {
        Ok(self.saved.last()?.map(|(key, _)| key.value()))
    }
}

/// Each row that has come, with true, or gone.
type Changes = Vec<(Outline, bool)>;

fn insert(transaction: &WriteTransaction, rows: &[Row]) -> Result<Changes> {
    let (mut table, mut changes) = (transaction.open_table(COPIES)?, Vec::new());
    for Row { key, giver, rank, value } in rows {
        let old = table.get(key)?.map(|it| Outline::of(*key, it.value()));
        if old.is_none_or(|Outline(_, _, old_rank, _)| old_rank < *rank) {
            let stored = (*giver, *rank, &**value);
            table.insert(key, stored)?;
            changes.extend(old.map(|it| (it, false)));
            changes.push((Outline::of(*key, stored), true));
        }
    }
    Ok(changes)
}

impl Table {
    /// Shows all rows to `read`.
    pub fn look<T>(&self, read: impl FnOnce(&View) -> Result<T>) -> Result<T> {
        self.with_file(|file| {
            // In this order, so that a row which is being saved is seen in one place or the other.
            let unsaved = self.memory.lock().unsaved.rows.clone();
            read(&View { saved: file.begin_read()?.open_table(COPIES)?, unsaved })
        })
    }

    /// Syncs the rows that wait, and says whether that has worked.
    pub fn save(&self) -> bool {
        let (rows, floor) = {
            let mut memory = self.memory.lock();
            (memory.saving_since, memory.is_urgent) = (Some(Instant::now()), false);
            (Vec::from_iter(memory.unsaved.rows.values().cloned()), memory.floor.take())
        };
        let written = match rows.is_empty() {
            true => self.with_file(|_| Ok(())),
            false => self.change(|it| insert(it, &rows)),
        };
        let mut memory = self.memory.lock();
        match &written {
            Ok(()) => memory.unsaved.remove(&rows),
            Err(_) if memory.has_failed => {}
            Err(error) => {
                tracing::error!(%error, "cannot save {}; free some disk", self.kind.file())
            }
        }
        (memory.saving_since, memory.has_failed) = (None, written.is_err());
        drop(memory);
        self.progress.send_replace(());
        _ = floor.map(|it| self.drop_before(it));
        written.is_ok()
    }

    /// Adds any number of `rows`, and syncs them. They are copied soon.
    pub fn import(&self, rows: &[Row]) -> Result<()> {
        rows.chunks(ROWS_AT_ONCE).try_for_each(|rows| self.change(|it| insert(it, rows)))?;
        self.memory.lock().outlets.values_mut().for_each(|it| it.offer(rows));
        Ok(())
    }

    /// Takes the saved rows with these `keys` out, here alone.
    pub fn remove(&self, keys: &[Key]) -> Result<()> {
        keys.chunks(ROWS_AT_ONCE).try_for_each(|keys| {
            self.change(|transaction| {
                let (mut table, mut changes) = (transaction.open_table(COPIES)?, Vec::new());
                for key in keys {
                    let old = table.remove(key)?;
                    changes.extend(old.map(|it| (Outline::of(*key, it.value()), false)));
                }
                Ok(changes)
            })
        })
    }

    /// The same for all from before this `second`.
    pub fn drop_before(&self, second: u64) -> Result<()> {
        loop {
            let keys: Vec<Key> = self.look(|view| {
                let old = view.saved.range(..(second, 0, 0, 0))?.take(ROWS_AT_ONCE);
                old.map(|it| Ok(it?.0.value())).collect()
            })?;
            if keys.is_empty() {
                return Ok(());
            }
            self.remove(&keys)?;
        }
    }

    /// Moves the rows to a new file, so that no free page has what was replaced.
    pub fn rewrite(&self) -> Result<()> {
        let (_turn, path) = (self.write_turn.lock(), self.path.with_extension("partial"));
        fs::File::create(&path)?;
        let new = database::open(&database::builder(CACHE_BYTES), &path)?;
        let mut after = Bound::Unbounded;
        loop {
            let rows: Vec<Row> = self.with_file(|file| {
                let saved = file.begin_read()?.open_table(COPIES)?;
                let view = View { saved, unsaved: BTreeMap::new() };
                view.rows((after, Bound::Unbounded))?.take(REWRITTEN_AT_ONCE).collect()
            })?;
            let transaction = new.begin_write()?;
            insert(&transaction, &rows)?;
            transaction.commit()?;
            let Some(last) = rows.last() else { break };
            after = Bound::Excluded(last.key);
        }
        let mut file = self.file.lock();
        fs::rename(&path, &self.path)?;
        *file = Some(new.into());
        Ok(disk::sync_name(&self.path)?)
    }

    fn change(&self, change: impl FnOnce(&WriteTransaction) -> Result<Changes>) -> Result<()> {
        let _turn = self.write_turn.lock();
        self.with_file(|file| {
            let transaction = file.begin_write()?;
            let changes = change(&transaction)?;
            if !changes.is_empty() {
                transaction.commit()?;
            }
            let mut memory = self.memory.lock();
            let sums = memory.sums.get_or_insert_default();
            changes.into_iter().for_each(|(row, has_come)| sums.count(row, has_come));
            Ok(())
        })
    }

    fn with_file<T>(&self, work: impl FnOnce(&Database) -> Result<T>) -> Result<T> {
        let file = match &mut *self.file.lock() {
            Some(file) => file.clone(),
            closed => closed.insert(Arc::new(self.open()?)).clone(),
        };
        work(&file).inspect_err(|_| _ = self.file.lock().take_if(|it| Arc::ptr_eq(it, &file)))
    }

    fn open(&self) -> Result<Database> {
        create_private_folder(self.path.parent().unwrap_or(&self.path))?;
        let builder = database::builder(CACHE_BYTES);
        let file = match database::open(&builder, &self.path) {
            Err(error) if is_damage(&error) => {
                tracing::error!(%error, "{} is damaged; only other nodes' copies are left", self.kind.file());
                fs::rename(&self.path, self.path.with_extension("corrupt"))?;
                database::open(&builder, &self.path)?
            }
            opened => opened?,
        };
        if let Err(TableError::TableDoesNotExist(_)) = file.begin_read()?.open_table(COPIES) {
            let transaction = file.begin_write()?;
            transaction.open_table(COPIES)?;
            transaction.commit()?;
            disk::sync_name(&self.path)?;
        }
        while let Some(upgrade) = self.upgrade {
            let transaction = file.begin_write()?;
            let Some(rows) = upgrade(&transaction)? else { break };
            insert(&transaction, &rows)?;
            transaction.commit()?;
        }
        let mut sums = Sums::default();
        for saved in file.begin_read()?.open_table(COPIES)?.iter()? {
            let (key, stored) = saved?;
            sums.count(Outline::of(key.value(), stored.value()), true);
        }
        let mut memory = self.memory.lock();
        // After a fault it may be another file.
        if memory.sums.replace(sums).is_some() {
            memory.note_loss();
        }
        Ok(file)
    }
}
