//! Rows that wait for a disk or a peer. No I/O.

use std::collections::{BTreeMap, btree_map::Entry};

use super::{Key, Row};

/// About a minute's worth at 1,200 answers a second, which is how long a full disk costs nothing.
pub(super) const ROWS_MAX: usize = 1 << 16;
const BYTES_MAX: usize = 64 << 20;

/// It has the best row that it was given for each key.
#[derive(Default)]
pub(super) struct Queue {
    pub rows: BTreeMap<Key, Row>,
    bytes: usize,
}

impl Queue {
    /// False if the earliest had to go to make room.
    pub fn add<'a>(&mut self, rows: impl Iterator<Item = &'a Row>) -> bool {
        for row in rows {
            if self.get(&row.key).is_none_or(|it| it.rank < row.rank) {
                self.bytes += row.value.len();
                self.bytes -= self.rows.insert(row.key, row.clone()).map_or(0, |it| it.value.len());
            }
        }
        let before = self.rows.len();
        while (self.rows.len() > ROWS_MAX || self.bytes > BYTES_MAX)
            && let Some((_, row)) = self.rows.pop_first()
        {
            self.bytes -= row.value.len();
        }
        self.rows.len() == before
    }

    /// Takes these `rows` out, but none that has replaced one of them meanwhile.
    pub fn remove(&mut self, rows: &[Row]) {
        for row in rows {
            if let Entry::Occupied(waiting) = self.rows.entry(row.key)
                && waiting.get().rank <= row.rank
            {
                self.bytes -= waiting.remove().value.len();
            }
        }
    }

    pub fn get(&self, key: &Key) -> Option<&Row> {
        self.rows.get(key)
    }

    pub fn has_any(&self, keys: &[Key]) -> bool {
        keys.iter().any(|it| self.rows.contains_key(it))
    }

    pub fn keys(&self) -> Vec<Key> {
        self.rows.keys().copied().collect()
    }
}
