//! The later volunteers of answers from before format 3. Those formats kept them in no outbox, so that only the index
//! can give them back to a restored ledger.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::Result;
use hearthmesh_host::disk;
use hearthmesh_trust::Answers;
use tokio::{task::spawn_blocking, time::sleep};

use super::{AnswerBook, index::Line};

/// Says that the outbox has them.
const MARK: &str = "answers/routes-kept";
const LINES_IN_A_RECORD: usize = 64;
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);

impl AnswerBook {
    /// Has the outbox `keep` them, unless an earlier start on this `data_dir` has. That returns once they are synced.
    pub async fn keep_old_routes<F: Future<Output = ()>>(
        &self,
        data_dir: &Path,
        keep: impl FnOnce(Vec<Answers>) -> F,
    ) {
        let (index, mark) = (self.index.clone(), data_dir.join(MARK));
        let read = {
            let mark = mark.clone();
            move || (!mark.try_exists()?).then(|| index.moved()).transpose()
        };
        let Some(mut lines) = insist(read).await else { return };
        lines.sort_by_key(|it| it.receipt.id);
        let runs = lines.chunk_by(|one, next| one.receipt.id.run == next.receipt.id.run);
        let records =
            Vec::from_iter(runs.flat_map(|it| it.chunks(LINES_IN_A_RECORD)).map(record_of));
        self.with(|book, _| records.iter().for_each(|it| book.hear(it)));
        keep(records).await;
        insist(move || Ok(disk::replace(&mark, &[])?)).await;
    }
}

/// For some `lines` of one run.
fn record_of(lines: &[Line]) -> Answers {
    let mut record = lines[0].as_record();
    for line in &lines[1..] {
        record.rows.merge(&line.as_record().rows);
        record.expires_ms = record.expires_ms.max(line.receipt.id.expires_ms);
    }
    record
}

/// Does some blocking `work` until the disk allows it.
async fn insist<T: Send + 'static>(work: impl Fn() -> Result<T> + Send + Sync + 'static) -> T {
    let work = Arc::new(work);
    loop {
        let work = work.clone();
        match spawn_blocking(move || work()).await {
            Ok(Ok(done)) => return done,
            _ => sleep(TRY_AGAIN_AFTER).await,
        }
    }
}
