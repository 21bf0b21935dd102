//! What volunteers say they have given. It is kept on disk, since one that is away cannot say it again.
//!
//! Nothing waits for that disk, and a file that is lost or damaged only leaves pages without their totals.

use std::{
    collections::HashMap,
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        mpsc::{SyncSender, sync_channel},
    },
    thread,
    time::Duration,
};

use hearthmesh_host::{checksum, disk, joining::Given};
use hearthmesh_protocol::PublicKey;
use parking_lot::Mutex;

/// After a save it rests so long for each volunteer that is listed, so a large pool writes no more than a small one.
const REST_FOR_EACH: Duration = Duration::from_millis(2);

type Table = Mutex<HashMap<PublicKey, Given>>;

/// Only of keys that the ledger has bound.
pub struct Totals {
    table: Arc<Table>,
    changes: SyncSender<()>,
}

impl Totals {
    /// Reads and writes `file` on a thread of its own.
    pub fn open(file: PathBuf) -> Self {
        let (table, (changes, changed)) = (Arc::<Table>::default(), sync_channel(1));
        let totals = Self { table: table.clone(), changes };
        thread::spawn(move || {
            load(&file, &table);
            for () in changed {
                let all = table.lock().clone();
                if let Err(error) = disk::replace(&file, &[&checksum::pack(&all)]) {
                    tracing::debug!("cannot save volunteers' totals: {error}");
                }
                thread::sleep(REST_FOR_EACH * all.len() as u32);
            }
        });
        totals
    }

    /// What the volunteer with this `key` last said.
    pub fn of(&self, key: &PublicKey) -> Option<Given> {
        self.table.lock().get(key).copied()
    }

    pub fn note(&self, key: PublicKey, given: Given) {
        self.table.lock().insert(key, given);
        _ = self.changes.try_send(());
    }
}

fn load(file: &Path, table: &Table) {
    let saved: Option<HashMap<_, _>> = fs::read(file).ok().and_then(|it| checksum::unpack(&it));
    for (key, given) in saved.unwrap_or_default() {
        table.lock().entry(key).or_insert(given);
    }
}
