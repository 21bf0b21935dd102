//! Keeps the usage on the gateway's disk, and takes in the other gateways'.

use std::{convert::Infallible, fs, path::Path, sync::Arc, thread, time::Duration};

use anyhow::Result;
use hearthmesh_host::checksum::{pack, unpack};
use hearthmesh_ledger::database::{self, is_damage};
use redb::{Database, DatabaseError, ReadableDatabase, ReadableTable, TableDefinition};
use tokio::time::{sleep, timeout};

use super::{Cursor, Page, PeerStates, Usage, table::Row};

const FILE: &str = "usage.redb";
/// By user, serial and run.
const ROWS: TableDefinition<(u64, u64, u64), &[u8]> = TableDefinition::new("rows");
const CACHE_BYTES: usize = 1 << 20;
/// What a crash can lose, and how late a peer hears of a charge.
const COPY_EVERY: Duration = Duration::from_secs(1);
/// Keys with a budget wait no longer after a start for a disk that hangs, or a peer that is silent.
const LOAD_WAIT: Duration = Duration::from_secs(2);

impl Usage {
    /// Begins to keep the disk's copy. Returns once that and so many `peers` have had their first try.
    pub async fn keep(self: &Arc<Self>, data_dir: &Path, peers: usize) {
        let (is_loading, loading) = tokio::sync::oneshot::channel::<()>();
        // No task may own the database: closing it writes, so a disk that hangs would hold up the exit.
        let (usage, path) = (self.clone(), data_dir.join(FILE));
        thread::spawn(move || usage.save(&path, is_loading));
        let all_tried = async {
            _ = loading.await;
            let are_tried = |all: &PeerStates| all.values().flatten().count() >= peers;
            _ = self.peers.subscribe().wait_for(are_tried).await;
        };
        _ = timeout(LOAD_WAIT, all_tried).await;
        self.is_loaded.send_replace(true);
    }

    /// Returns once all charges so far are on disk. Peers have had their time to ask for them by then, too.
    pub async fn saved(&self) {
        // The round that is under way may have missed some.
        let due = *self.rounds.borrow() + 2;
        _ = self.rounds.subscribe().wait_for(|ended| *ended >= due).await;
    }

    /// Takes in the charges of a `peer`, for ever. `ask` gives a page of them, unless it is silent.
    pub async fn follow<F: Future<Output = Option<Page>>>(
        &self,
        peer: u16,
        ask: impl Fn(Cursor) -> F,
    ) {
        self.peers.send_modify(|all| _ = all.insert(peer, None));
        scopeguard::defer!(self.peers.send_modify(|all| _ = all.remove(&peer)));
        let mut cursor = Cursor::default();
        loop {
            let page = ask(cursor).await;
            if let Some(page) = &page {
                self.merge(&page.rows);
                cursor = page.next;
            }
            if page.as_ref().is_none_or(Page::is_last) {
                self.peers.send_modify(|all| _ = all.insert(peer, Some(page.is_some())));
                sleep(COPY_EVERY).await;
            }
        }
    }

    fn merge(&self, rows: &[Row]) {
        rows.iter().for_each(|row| self.state.lock().table.merge(row));
    }

    /// After a fault the file is opened and read again, and all is written anew. Blocks for ever.
    fn save(&self, path: &Path, is_loading: impl Sized) {
        let (mut is_loading, mut has_warned) = (Some(is_loading), false);
        loop {
            let opened = self.read(path);
            drop(is_loading.take());
            let Err(error) = opened.and_then(|database| self.keep_writing(&database));
            if !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(%error, "cannot save users' usage");
            }
            thread::sleep(COPY_EVERY);
        }
    }

    fn keep_writing(&self, database: &Database) -> Result<Infallible> {
        let mut cursor = Cursor::default();
        loop {
            thread::sleep(COPY_EVERY);
            cursor = self.write(database, cursor)?;
            self.rounds.send_modify(|ended| *ended += 1);
        }
    }

    /// Takes in the file's rows. One that is damaged is set aside. Blocks.
    fn read(&self, path: &Path) -> Result<Database> {
        let database = match open(path) {
            Err(error) if is_damage(&error) => {
                tracing::error!(%error, "the file of users' usage is damaged; only peers' copies are left");
                fs::rename(path, path.with_extension("corrupt"))?;
                open(path)?
            }
            opened => opened?,
        };
        let rows = match database.begin_read()?.open_table(ROWS) {
            Err(redb::TableError::TableDoesNotExist(_)) => return Ok(database),
            rows => rows?,
        };
        for row in rows.iter()? {
            self.merge(unpack::<Row>(row?.1.value()).as_slice());
        }
        Ok(database)
    }

    /// Syncs the rows that have changed since `cursor`, and gives the next. Blocks.
    fn write(&self, database: &Database, mut cursor: Cursor) -> Result<Cursor> {
        loop {
            let page = self.page(cursor);
            if !page.rows.is_empty() {
                let transaction = database.begin_write()?;
                let mut rows = transaction.open_table(ROWS)?;
                for row in &page.rows {
                    let (user, serial) = row.token.id();
                    rows.insert((user.0, serial, row.run), &*pack(row))?;
                }
                drop(rows);
                transaction.commit()?;
            }
            cursor = page.next;
            if page.is_last() {
                return Ok(cursor);
            }
        }
    }
}

fn open(path: &Path) -> Result<Database, DatabaseError> {
    database::open(&database::builder(CACHE_BYTES), path)
}

#[cfg(test)]
mod tests {
    use hearthmesh_host::operator::Grant;

    use super::*;

    const ADA: Grant = Grant { budget: Some(1_000), ..Grant::unlimited("ada", 1) };

    /// Runs a gateway that charges `tokens`, and gives what it found left at its start.
    fn run(path: &Path, tokens: usize) -> u64 {
        let usage = Arc::<Usage>::default();
        let (database, left) = (usage.read(path).unwrap(), usage.left(&ADA).unwrap());
        usage.open(&ADA).charge(tokens);
        usage.write(&database, Cursor::default()).unwrap();
        left
    }

    #[test]
    fn charges_add_up_over_restarts_and_no_damage_stops_a_start_or_invents_one() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join(FILE);
        assert_eq!([100, 20, 0].map(|it| run(&path, it)), [1_000, 900, 880]);
        let sound = fs::read(&path).unwrap();
        let used = (0..sound.len()).filter(|at| sound[*at] != 0 && sound[*at] != 255);
        let flipped = used.step_by(29).map(|at| {
            let mut bytes = sound.clone();
            bytes[at] ^= 4;
            bytes
        });
        for bytes in flipped.chain([sound[..sound.len() / 2].to_vec(), b"junk".to_vec()]) {
            fs::write(&path, bytes).unwrap();
            assert!([1_000, 980, 900, 880].contains(&run(&path, 1)));
        }
    }
}
