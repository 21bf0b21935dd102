//! Connects the answer book to the ledger, the outbox and the disk.

use std::{sync::Arc, time::Duration};

use hearthmesh_host::Trusted;
use tokio::{sync::oneshot, time::timeout};

use crate::{
    answers::{AnswerBook, OldBook},
    core::Gateway,
};

/// A gateway starts without a disk that takes longer.
const OLD_BOOK_WAIT_MAX: Duration = Duration::from_secs(3);

/// Begins that standing work. Returns once the gateway knows the flags and revocations that format 1 left it.
/// The archive of receipts is given `archive_bytes`.
pub(crate) async fn start(
    node: Trusted,
    gateway: Arc<Gateway>,
    book: Arc<AnswerBook>,
    archive_bytes: u64,
) {
    book.index.start();
    let (has_read, was_read) = oneshot::channel();
    tokio::spawn(async move {
        tokio::join!(
            book.keep_committing(
                |record| gateway.ledger.commit(record),
                |at, commit| gateway.note_committed(at, commit)
            ),
            book.keep_offering_bad_news(|| gateway.ledger.gather()),
            async {
                // That reads lines which are not archived yet.
                import(&node, &gateway, &book, has_read).await;
                book.keep_tidying(archive_bytes).await;
            },
        )
    });
    _ = timeout(OLD_BOOK_WAIT_MAX, was_read).await;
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
    let keep = |records: Vec<_>| {
        records.iter().for_each(|it| gateway.ledger.keep_in_outbox(it));
        gateway.ledger.courier.until(|outbox, _| outbox.is_all_written())
    };
    book.keep_old_routes(&node.data_dir, keep).await;
}
