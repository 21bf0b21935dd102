//! Reads that anyone may ask for, made once for all who ask together.
//!
//! Invariants:
//! - A caller gets the result of a read that began after its call, so sharing hides no verdict.
//! - One read runs at a time, in a task of its own. So no caller waits for another's turn on the
//!   thread, and a flood of callers costs the ledger what one busy caller would.

use std::{hash::Hash, sync::Arc};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// Reads of one kind. Callers must not be free to make up keys, since each key is read apart.
pub struct SharedReads<K, T> {
    /// Those that have not begun.
    waiting: Arc<Mutex<FxHashMap<K, Shared<BoxFuture<'static, T>>>>>,
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl<K, T> Default for SharedReads<K, T> {
    fn default() -> Self {
        Self { waiting: Arc::default(), turn: Arc::default() }
    }
}

impl<K: Copy + Eq + Hash + Send + 'static, T: Clone + Send + Sync + 'static> SharedReads<K, T> {
    /// The result of `read`, or of another's for the same `key`.
    pub async fn share(&self, key: K, read: impl Future<Output = T> + Send + 'static) -> T {
        let start = || {
            let (waiting, turn) = (self.waiting.clone(), self.turn.clone());
            let task = tokio::spawn(async move {
                let _turn = turn.lock().await;
                waiting.lock().remove(&key);
                read.await
            });
            // The task fails only as the runtime ends.
            async {
                if let Ok(result) = task.await { result } else { std::future::pending().await }
            }
            .boxed()
            .shared()
        };
        let shared = self.waiting.lock().entry(key).or_insert_with(start).clone();
        shared.await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test]
    async fn those_who_ask_during_a_read_share_the_next() {
        let reads = SharedReads::default();
        let (begins, mut begun) = tokio::sync::mpsc::unbounded_channel();
        let ask = || {
            let begins = begins.clone();
            reads.share((), async move {
                let began = Instant::now();
                begins.send(()).unwrap();
                sleep(Duration::from_millis(20)).await;
                began
            })
        };
        let latecomers = async {
            begun.recv().await;
            (Instant::now(), join_all((0..100).map(|_| ask())).await)
        };
        let (first, (asked, later)) = tokio::join!(ask(), latecomers);
        assert!(first <= asked && asked <= later[0]);
        assert!(later.iter().all(|began| *began == later[0]));
    }
}
