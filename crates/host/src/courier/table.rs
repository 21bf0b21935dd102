//! The outbox on disk: one redb table of records, by their ids. Everything here blocks.
//!
//! Invariants:
//! - A damaged row costs no other. A damaged file is set aside, and counts as lost.
//! - The file says since when it has been kept, so that a lost one is not taken for one with nothing in it.
//! - A finding may hold rows of a conversation, so it is sealed with a secret that is not in this folder.

use std::{collections::BTreeSet, fs, path::PathBuf};

use anyhow::Result;
use hearthmesh_ledger::database::{self, is_damage};
use hearthmesh_protocol::{RecordId, RoleSecret};
use hearthmesh_trust::outbox::{Changes, Stored};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError};

use crate::{
    checksum::{pack, unpack},
    date_ms, disk,
};

const RECORDS: TableDefinition<[u8; 32], &[u8]> = TableDefinition::new("records");
/// One date, by this machine's clock. A file of format 2 has none.
const KEPT_SINCE_MS: TableDefinition<(), u64> = TableDefinition::new("kept since");
/// Memory has every record anyway.
const CACHE_BYTES: usize = 1 << 20;

pub(super) struct Table {
    path: PathBuf,
    /// None until it is first needed, and after a failure, when redb has to be opened again.
    open: Option<Database>,
    /// From this date on it has had all of the node's records.
    kept_since_ms: u64,
}

impl Table {
    pub(super) fn new(path: PathBuf) -> Self {
        Self { path, open: None, kept_since_ms: date_ms() }
    }

    /// For how long it has been kept, once it has been [read](Self::read).
    pub(super) fn age_ms(&self) -> u64 {
        date_ms().saturating_sub(self.kept_since_ms)
    }

    /// All that an earlier start left.
    pub(super) fn read(&mut self, secret: &RoleSecret) -> Result<Vec<Stored>> {
        let (all, kept_since_ms) = match fs::exists(&self.path)? {
            true => self.read_file(secret)?,
            false => (Vec::new(), None),
        };
        // Format 1 had no such file, and format 2 made none before the first record.
        let never_had_one = self.path.parent().is_some_and(disk::is_older_than_pool_marks)
            && !fs::exists(self.path.with_extension("corrupt"))?;
        self.kept_since_ms =
            kept_since_ms.or(never_had_one.then_some(0)).unwrap_or(self.kept_since_ms);
        Ok(all)
    }

    /// Its records, and the date since which it has been kept, unless nothing was ever written.
    fn read_file(&mut self, secret: &RoleSecret) -> Result<(Vec<Stored>, Option<u64>)> {
        let read = |row: &[u8]| unpack(row).or_else(|| unpack(&secret.open(row.into())?));
        self.with_database(|database| {
            let transaction = database.begin_read()?;
            let table = match transaction.open_table(RECORDS) {
                Err(TableError::TableDoesNotExist(_)) => return Ok((Vec::new(), None)),
                table => table?,
            };
            let kept_since_ms = match transaction.open_table(KEPT_SINCE_MS) {
                Err(TableError::TableDoesNotExist(_)) => Some(0),
                dates => dates?.get(())?.map(|it| it.value()),
            };
            let mut all = Vec::new();
            for row in table.iter()? {
                match read(row?.1.value()) {
                    Some(stored) => all.push(stored),
                    None => tracing::warn!("a record in the outbox is damaged, and is left out"),
                }
            }
            Ok((all, kept_since_ms))
        })
    }

    /// Whether it has yet to be opened, or opened again. The file may then be another, or an older one.
    pub(super) fn is_closed(&self) -> bool {
        self.open.is_none()
    }

    /// Those of the records that it has.
    pub(super) fn ids(&mut self) -> Result<BTreeSet<RecordId>> {
        self.with_database(|database| match database.begin_read()?.open_table(RECORDS) {
            Err(TableError::TableDoesNotExist(_)) => Ok(BTreeSet::new()),
            table => table?.iter()?.map(|row| Ok(RecordId(row?.0.value()))).collect(),
        })
    }

    /// Makes all of these `changes` or none, and syncs that.
    pub(super) fn write(&mut self, changes: &Changes, secret: &RoleSecret) -> Result<()> {
        let row_of = |stored: &Stored| match stored.parcel.record.finding() {
            Some(_) => secret.seal(pack(stored)),
            None => pack(stored),
        };
        let kept_since_ms = self.kept_since_ms;
        self.with_database(|database| {
            let transaction = database.begin_write()?;
            if transaction.list_tables()?.next().is_none() {
                transaction.open_table(KEPT_SINCE_MS)?.insert((), kept_since_ms)?;
            }
            let mut table = transaction.open_table(RECORDS)?;
            for (id, stored) in changes {
                match stored {
                    Some(stored) => table.insert(id.0, &*row_of(stored))?,
                    None => table.remove(id.0)?,
                };
            }
            drop(table);
            Ok(transaction.commit()?)
        })
    }

    fn with_database<T>(&mut self, work: impl FnOnce(&Database) -> Result<T>) -> Result<T> {
        let database = self.open.take().map_or_else(|| self.reopen(), Ok)?;
        let outcome = work(&database)?;
        self.open = Some(database);
        Ok(outcome)
    }

    fn reopen(&self) -> Result<Database> {
        let builder = database::builder(CACHE_BYTES);
        let mut opened = database::open(&builder, &self.path);
        if opened.as_ref().is_err_and(is_damage) {
            tracing::error!("the outbox is damaged; other nodes may have copies of its records");
            fs::rename(&self.path, self.path.with_extension("corrupt"))?;
            opened = database::open(&builder, &self.path);
        }
        disk::sync_name(&self.path)?;
        Ok(opened?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_as_old_as_its_first_start_unless_it_was_lost_since() {
        let (dir, secret) = (tempfile::tempdir().unwrap(), RoleSecret([7; 32]));
        let path = dir.path().join("outbox.redb");
        let start_at = |date_ms| {
            let mut table = Table { kept_since_ms: date_ms, ..Table::new(path.clone()) };
            table.read(&secret).unwrap();
            table.write(&Changes::new(), &secret).unwrap();
            table.kept_since_ms
        };
        assert_eq!([10, 20].map(start_at), [10, 10]);
        fs::remove_file(&path).unwrap();
        assert_eq!([30, 40].map(start_at), [30, 30]);

        fs::remove_file(&path).unwrap();
        fs::write(dir.path().join("format-1"), []).unwrap();
        assert_eq!([50, 60].map(start_at), [0, 0], "an upgrade loses nothing");
        fs::write(&path, [7; 9_000]).unwrap();
        assert_eq!([70, 80].map(start_at), [70, 70]);
    }
}
