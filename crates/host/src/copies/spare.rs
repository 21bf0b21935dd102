//! A verifier's copies of a lone gateway's receipts and usage. It only answers calls, and is given no conversation.

use std::{
    path::PathBuf,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use hearthmesh_protocol::decode;

use super::{Call, Kind, Reply, Table};

const KINDS: [Kind; 3] = [Kind::Lines, Kind::Archive, Kind::Usage];

pub(crate) struct Spare {
    folder: PathBuf,
    /// One that is never called has no file and no thread.
    tables: [OnceLock<Arc<Table>>; KINDS.len()],
}

impl Spare {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, tables: Default::default() }
    }

    pub async fn answer(&self, call: Bytes) -> Option<Reply> {
        let (kind, call): (Kind, Call) = decode(&call).ok()?;
        let table = self.tables[KINDS.iter().position(|it| *it == kind)?].get_or_init(|| {
            let table = Table::new(kind, &self.folder, None);
            table.start();
            table
        });
        if let Call::Put { floor: Some(floor), .. } = call {
            table.memory.lock().floor = Some(floor);
        }
        table.answer(call).await
    }
}
