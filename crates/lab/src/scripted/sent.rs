//! What a volunteer has sent since the traffic began, over all its lives. It is kept outside the
//! volunteer's disk, which a fault may take.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use super::script::Script;

/// A kill loses the counts of so long at most.
const SAVE_EVERY: Duration = Duration::from_millis(250);

/// Two counts, as they stand in a volunteer's file.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Counts {
    /// All that its line carried.
    pub bytes: u64,
    /// Those that it passed on.
    pub rows: u64,
}

impl Counts {
    /// Nothing, if there is no such file yet.
    pub fn read(path: &Path) -> Self {
        let saved = fs::read(path).unwrap_or_default();
        let [bytes, rows] = saved.as_chunks().0 else { return Self::default() };
        Self { bytes: u64::from_le_bytes(*bytes), rows: u64::from_le_bytes(*rows) }
    }
}

/// The counts of this life.
#[derive(Default)]
pub(super) struct Sent {
    bytes: AtomicU64,
    rows: AtomicU64,
}

impl Sent {
    pub fn add_bytes(&self, bytes: usize) {
        self.bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub fn add_rows(&self, rows: usize) {
        self.rows.fetch_add(rows as u64, Relaxed);
    }

    /// Keeps the file that `script` names up to date. Ends only if there can be none.
    pub async fn keep_saving(self: Arc<Self>, script: Arc<Script>) -> Option<()> {
        let path = script.sent_file.as_ref()?;
        let mut counts = Counts::read(path);
        let file = File::options().write(true).create(true).truncate(false).open(path).ok()?;
        loop {
            let has_begun = script.now_s() >= 0.0;
            tokio::time::sleep(SAVE_EVERY).await;
            let [bytes, rows] = [&self.bytes, &self.rows].map(|count| count.swap(0, Relaxed));
            if has_begun && bytes + rows > 0 {
                counts = Counts { bytes: counts.bytes + bytes, rows: counts.rows + rows };
                // On a full disk the next write makes up for it.
                _ = file.write_all_at(
                    [counts.bytes, counts.rows].map(u64::to_le_bytes).as_flattened(),
                    0,
                );
            }
        }
    }
}
