//! The outbox on disk: one redb table of records, by their ids. Everything here blocks.
//!
//! Invariants:
//! - A damaged row costs no other. A damaged file is set aside, and counts as lost.
//! - A finding may hold rows of a conversation, so it is sealed with a secret that is not in this folder.

use std::{collections::BTreeSet, fs, path::PathBuf};

use anyhow::Result;
use hearthmesh_ledger::database::{self, is_damage};
use hearthmesh_protocol::{RecordId, RoleSecret};
use hearthmesh_trust::outbox::{Changes, Stored};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError};

use crate::{
    checksum::{pack, unpack},
    disk,
};

const RECORDS: TableDefinition<[u8; 32], &[u8]> = TableDefinition::new("records");
/// Memory has every record anyway.
const CACHE_BYTES: usize = 1 << 20;

pub(super) struct Table {
    path: PathBuf,
    /// None until it is first needed, and after a failure, when redb has to be opened again.
    open: Option<Database>,
}

impl Table {
    pub(super) fn new(path: PathBuf) -> Self {
        Self { path, open: None }
    }

    /// All that an earlier start left.
    pub(super) fn read(&mut self, secret: &RoleSecret) -> Result<Vec<Stored>> {
        if !fs::exists(&self.path)? {
            return Ok(Vec::new());
        }
        let read = |row: &[u8]| unpack(row).or_else(|| unpack(&secret.open(row.into())?));
        self.with_database(|database| {
            let transaction = database.begin_read()?;
            let table = match transaction.open_table(RECORDS) {
                Err(TableError::TableDoesNotExist(_)) => return Ok(Vec::new()),
                table => table?,
            };
            let mut all = Vec::new();
            for row in table.iter()? {
                match read(row?.1.value()) {
                    Some(stored) => all.push(stored),
                    None => tracing::warn!("a record in the outbox is damaged, and is left out"),
                }
            }
            Ok(all)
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
        self.with_database(|database| {
            let transaction = database.begin_write()?;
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
