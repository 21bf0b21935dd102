//! The thread that makes the disk follow the outbox. A disk that hangs holds this thread, and nothing else.

use std::{
    sync::{Weak, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use hearthmesh_protocol::{Ban, Record, RoleSecret};

use super::{Courier, format_1, table::Table};

/// A disk that takes longer over one transaction is said to be failing, and holds up no exit.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(250);
const FLUSH_POLL: Duration = Duration::from_millis(5);

/// What the disk is doing.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum DiskState {
    Idle,
    BusySince(Instant),
    /// Its last try has failed.
    Failing,
}

/// Reads `table`, and then writes to it whenever it is `woken`, for as long as there is a courier.
pub(super) fn run(courier: &Weak<Courier>, mut table: Table, woken: &mpsc::Receiver<()>) {
    let mut secret = None;
    while woken.recv().is_ok()
        && let Some(courier) = courier.upgrade()
    {
        let secret = secret.get_or_insert_with(|| {
            // The role's first outlasts this node's key, and needs no later edition of the pool file.
            let first = courier.node.secrets().first();
            courier.insist(|| courier.read(&mut table, &first));
            first
        });
        courier.insist(|| courier.write(&mut table, secret));
    }
}

impl Courier {
    /// Whether the outbox cannot be written, so that a crash in an outage would lose records.
    pub fn is_disk_failing(&self) -> bool {
        match *self.disk.lock() {
            DiskState::Idle => false,
            DiskState::BusySince(began) => began.elapsed() > WRITE_TIMEOUT,
            DiskState::Failing => true,
        }
    }

    /// Waits a while for the disk to have all, for a node that is about to stop. Blocks.
    pub fn flush(&self) {
        let began = Instant::now();
        while !self.look(|outbox| outbox.is_all_written()) && began.elapsed() < WRITE_TIMEOUT {
            thread::sleep(FLUSH_POLL);
        }
    }

    fn read(&self, table: &mut Table, secret: &RoleSecret) -> Result<()> {
        let (dir, key) = (&self.node.data_dir, &self.node.identity);
        let (all, imported) = (table.read(secret)?, format_1::read_records(dir, key)?);
        // Another pool's node may have been started here by mistake, and its serials name other people.
        let pool = self.node.keyring.pool();
        let is_foreign = |it: &Record| matches!(it, Record::Ban(ban @ Ban::Revocation(..)) if !ban.is_from(&pool));
        let records = all.iter().map(|it| &it.parcel.record).chain(&imported);
        records.filter(|it| !is_foreign(it)).for_each(|it| self.heed(it));
        self.change(|outbox, _| {
            outbox.handle_read(all);
            imported.into_iter().for_each(|record| _ = outbox.add(record));
        });
        self.is_read.send_replace(true);
        self.write(table, secret)?;
        Ok(format_1::set_records_aside(dir)?)
    }

    fn write(&self, table: &mut Table, secret: &RoleSecret) -> Result<()> {
        if table.is_closed() && !self.look(|outbox| outbox.is_all_written()) {
            let ids = table.ids()?;
            self.outbox.lock().handle_reopened(&ids);
        }
        let Some(changes) = self.outbox.lock().poll_write() else { return Ok(()) };
        table.write(&changes, secret)?;
        self.change(|outbox, _| outbox.handle_written());
        Ok(())
    }

    /// Does some `work` on the disk until it succeeds.
    fn insist(&self, mut work: impl FnMut() -> Result<()>) {
        *self.disk.lock() = DiskState::BusySince(Instant::now());
        while let Err(error) = work() {
            if std::mem::replace(&mut *self.disk.lock(), DiskState::Failing) != DiskState::Failing {
                tracing::error!(%error, "cannot use the outbox's file; a crash in an outage would lose findings");
            }
            thread::sleep(TRY_AGAIN_AFTER);
        }
        *self.disk.lock() = DiskState::Idle;
    }
}
