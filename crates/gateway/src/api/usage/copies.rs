//! Keeps the usage in a [copied table](hearthmesh_host::copies), which every gateway has.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::Result;
use hearthmesh_host::{
    checksum::unpack,
    copies::{self, Kind, Table},
};
use hearthmesh_protocol::{decode, encode};
use redb::{ReadableTable, TableDefinition, TableHandle, WriteTransaction};
use tokio::time::{sleep, timeout};

use super::{Usage, table::Row};

/// Those of format 3, by user, serial and run.
const OLD_ROWS: TableDefinition<(u64, u64, u64), &[u8]> = TableDefinition::new("rows");
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Keys with a budget wait no longer after a start for a disk that hangs, or a peer that is silent.
const LOAD_WAIT: Duration = Duration::from_secs(2);

impl Row {
    fn to_copy(&self) -> copies::Row {
        let ((user, serial), count) = (self.token.id(), self.count);
        let rank = count.tokens.saturating_add(count.requests);
        copies::Row { key: (0, user.0, serial, self.run), giver: 0, rank, value: encode(self) }
    }
}

/// See [`copies::Upgrade`].
fn take_old_rows(transaction: &WriteTransaction) -> Result<Option<Vec<copies::Row>>> {
    if !transaction.list_tables()?.any(|it| it.name() == OLD_ROWS.name()) {
        return Ok(None);
    }
    let (old, mut rows) = (transaction.open_table(OLD_ROWS)?, Vec::new());
    for saved in old.iter()? {
        rows.extend(unpack::<Row>(saved?.1.value()).as_ref().map(Row::to_copy));
    }
    transaction.delete_table(old)?;
    Ok(Some(rows))
}

impl Usage {
    /// Gives the table, in this `data_dir`, that gets each change from now on.
    pub fn keep_in(self: &Arc<Self>, data_dir: &Path) -> Arc<Table> {
        let table =
            self.copies.get_or_init(|| Table::new(Kind::Usage, data_dir, Some(take_old_rows)));
        let usage = Arc::downgrade(self);
        // What is news is passed on, so it gets round a link that is cut.
        table.set_filter(Box::new(move |rows, _| {
            usage.upgrade().iter().for_each(|it| it.copy(&it.merge(&rows)));
        }));
        table.clone()
    }

    pub(super) fn copy(&self, rows: &[Row]) {
        self.copies
            .get()
            .iter()
            .for_each(|it| it.put(&Vec::from_iter(rows.iter().map(Row::to_copy))));
    }

    /// Gives the rows that they have changed.
    fn merge(&self, copies: &[copies::Row]) -> Vec<Row> {
        let rows = copies.iter().filter_map(|it| decode(&it.value).ok());
        rows.filter_map(|row| self.state.lock().table.merge(&row)).collect()
    }

    /// Keeps memory and the `table`'s file level, for ever. Budgets are judged once that and so many `peers` have had
    /// their first try.
    pub async fn keep(self: &Arc<Self>, table: &Arc<Table>, peers: usize) {
        let (has_read, mut was_read) = tokio::sync::watch::channel(false);
        let load = async {
            let all_tried = async {
                _ = was_read.wait_for(|it| *it).await;
                table.peers_tried(peers).await;
            };
            _ = timeout(LOAD_WAIT, all_tried).await;
            self.is_loaded.send_replace(true);
        };
        let level = async {
            let mut level_since = None;
            loop {
                let (loss, usage, own) = (table.last_loss(), self.clone(), table.clone());
                if level_since != Some(loss)
                    && let Ok(Ok(())) = tokio::task::spawn_blocking(move || usage.level(&own)).await
                {
                    level_since = Some(loss);
                }
                has_read.send_replace(true);
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::join!(load, level);
    }

    /// Gives memory and the `table`'s file what only the other has. Blocks.
    fn level(&self, table: &Table) -> Result<()> {
        let known = self.state.lock().table.rows();
        self.merge(&table.look(|it| it.rows(..)?.collect::<Result<Vec<_>>>())?);
        table.import(&Vec::from_iter(known.iter().map(Row::to_copy)))
    }

    /// Returns once all charges so far are on disk, and with each peer that answers.
    pub async fn saved(&self) {
        while let Some(table) = self.copies.get()
            && !table.flush().await
        {
            sleep(LOOK_EVERY).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use hearthmesh_host::{checksum::pack, operator::Grant};

    use super::{super::table::Count, *};

    const ADA: Grant = Grant { budget: Some(1_000), ..Grant::unlimited("ada", 1) };

    /// Runs a gateway that charges `tokens`, and gives what it found left at its start.
    fn run(dir: &Path, tokens: usize) -> u64 {
        let usage = Arc::<Usage>::default();
        let table = usage.keep_in(dir);
        usage.level(&table).unwrap();
        let left = usage.left(&ADA).unwrap();
        usage.open(&ADA).charge(tokens);
        assert!(table.save());
        left
    }

    #[test]
    fn charges_add_up_over_restarts_from_those_of_format_3_on() {
        let dir = tempfile::tempdir().unwrap();
        let count = Count { requests: 1, tokens: 5, last_used_ms: 1 };
        let old = redb::Database::create(dir.path().join("usage.redb")).unwrap();
        let transaction = old.begin_write().unwrap();
        let row = pack(&Row { token: (&ADA).into(), run: 9, count });
        transaction.open_table(OLD_ROWS).unwrap().insert((1, 1, 9), &*row).unwrap();
        transaction.commit().unwrap();
        drop(old);
        assert_eq!([100, 20, 0].map(|it| run(dir.path(), it)), [995, 895, 875]);
    }
}
