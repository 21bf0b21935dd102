//! Connects the answer book to the ledger, the outbox and the disk.

use std::{sync::Arc, time::Duration};

use hearthmesh_host::Trusted;
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use crate::{
    answers::{AnswerBook, OldBook},
    core::Gateway,
};

/// A gateway starts without a disk that takes longer.
const OLD_BOOK_WAIT_MAX: Duration = Duration::from_secs(3);
const REMIND_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// Some tens of kilobytes, which do not hold up the lease on a slow link.
const MOVES_IN_A_RECORD: usize = 1_024;

/// Begins that standing work. Returns once the gateway knows the flags and revocations that format 1 left it.
pub(crate) async fn start(node: Trusted, gateway: Arc<Gateway>, book: Arc<AnswerBook>) {
    let (has_read, was_read) = oneshot::channel();
    tokio::spawn(async move {
        tokio::join!(
            book.keep_committing(
                |record| gateway.ledger.commit(record),
                |at, commit| gateway.note_committed(at, commit)
            ),
            book.keep_offering_bad_news(|| gateway.ledger.gather()),
            book.keep_indexing(),
            keep_reminding(&gateway, &book),
            import(&node, &gateway, &book, has_read),
        )
    });
    _ = timeout(OLD_BOOK_WAIT_MAX, was_read).await;
}

/// Gives each ledger the later volunteers of the answers from before its restore, for ever. Those answers are
/// `unverified`, but a verdict on anybody who served one still has to taint it.
async fn keep_reminding(gateway: &Gateway, book: &AnswerBook) {
    let mut reminded = None;
    loop {
        let epoch = book.with(|book, now_ms| book.ledger_time(now_ms)).map(|it| it.epoch);
        if let Some(new_epoch) = epoch.filter(|_| epoch != reminded)
            && let Some(mut lines) = book.index.moved_outside(new_epoch).await
        {
            lines.sort_by_key(|it| it.receipt.id);
            let runs = lines.chunk_by(|a, b| a.receipt.id.run == b.receipt.id.run);
            for some in runs.flat_map(|it| it.chunks(MOVES_IN_A_RECORD)) {
                let mut record = some[0].as_record();
                for more in some.iter().map(|it| it.as_record()) {
                    record.rows.merge(&more.rows);
                    record.expires_ms = record.expires_ms.max(more.expires_ms);
                }
                while gateway.ledger.commit(book.sign(&record)).await.is_none() {
                    sleep(REMIND_AGAIN_AFTER).await;
                }
            }
            reminded = epoch;
        }
        sleep(REMIND_AGAIN_AFTER).await;
    }
}

async fn import(
    node: &Trusted,
    gateway: &Gateway,
    book: &AnswerBook,
    has_read: oneshot::Sender<()>,
) {
    if let Some(old) = OldBook::find(node).await {
        node.keyring.revocations.extend(&old.revocations);
        book.add_flags(&old.flags);
        for taints in old.taints(book) {
            book.with(|book, _| book.hear(&taints));
            gateway.ledger.keep_in_outbox(&taints);
        }
        drop(has_read);
        gateway.ledger.heard().await;
        old.import(book, &gateway.roster(), |record| gateway.ledger.commit(record)).await;
    }
    book.is_imported.send_replace(true);
}
