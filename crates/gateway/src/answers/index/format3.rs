//! Reads the index of formats 2 and 3, which had one row for each answer in a table of the same file.

use anyhow::Result;
use hearthmesh_host::{checksum::unpack, copies::Row};
use redb::{TableDefinition, TableHandle, WriteTransaction};

use super::Line;

/// By the second in which an answer began, its user, its run and its number.
pub(super) const LINES: TableDefinition<(u64, u64, u64, u64), &[u8]> =
    TableDefinition::new("lines");
const LINES_AT_ONCE: usize = 1 << 15;

/// See [`Upgrade`](hearthmesh_host::copies::Upgrade).
pub(super) fn take_lines(transaction: &WriteTransaction) -> Result<Option<Vec<Row>>> {
    if !transaction.list_tables()?.any(|it| it.name() == LINES.name()) {
        return Ok(None);
    }
    let (mut old, mut rows) = (transaction.open_table(LINES)?, Vec::new());
    for _ in 0..LINES_AT_ONCE {
        let Some(line) = old.pop_first()?.map(|(_, it)| unpack::<Line>(it.value())) else {
            transaction.delete_table(old)?;
            break;
        };
        rows.extend(line.as_ref().map(Line::to_row));
    }
    Ok(Some(rows))
}
