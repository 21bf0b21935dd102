//! Merges the entries that wait for the log, so that many gateways cost the replicas few syncs.

use std::collections::VecDeque;

use futures::future::select_all;
use hearthmesh_ledger::{Command, Hash, Ledger, Refusal};
use hearthmesh_protocol::encode;
use hearthmesh_trust::Entry;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::StateMachine;

/// With a few on their way at once, nothing in a quiet pool waits for another's commit.
const IN_FLIGHT_MAX: usize = 3;
/// No more is merged into an entry that has grown so long, or a slow link would time all of it out.
const MERGED_BYTES_MAX: usize = 64 << 10;

pub struct Appender {
    ledger: Ledger<StateMachine>,
    /// The calls that they belong to are bounded.
    waiting: Mutex<VecDeque<Waiting>>,
    arrived: Notify,
}

struct Waiting {
    entry: Entry,
    bytes: usize,
    attachments: Vec<Hash>,
    reply: oneshot::Sender<Result<(), Refusal>>,
}

impl Appender {
    pub fn new(ledger: Ledger<StateMachine>) -> Self {
        Self { ledger, waiting: Mutex::default(), arrived: Notify::new() }
    }

    /// On the leader: returns once `entry`, which names these `attachments`, is committed and applied here.
    pub async fn append(&self, entry: Entry, attachments: Vec<Hash>) -> Result<(), Refusal> {
        // That would fail all that it is merged with.
        if !self.ledger.lacks(&attachments)?.is_empty() {
            return Err(Refusal::LacksAttachment);
        }
        let ((reply, replied), bytes) = (oneshot::channel(), encode(&entry).len());
        self.waiting.lock().push_back(Waiting { entry, bytes, attachments, reply });
        self.arrived.notify_one();
        replied.await.unwrap_or(Err(Refusal::NoMajority))
    }

    /// Its standing work, for ever.
    pub async fn keep(&self) -> ! {
        select_all((0..IN_FLIGHT_MAX).map(|_| Box::pin(self.propose_in_turn()))).await.0
    }

    async fn propose_in_turn(&self) -> ! {
        loop {
            let (mut entry, mut attachments) = (Entry::default(), Vec::new());
            let (mut replies, mut bytes) = (Vec::new(), 0);
            while bytes < MERGED_BYTES_MAX
                && let Some(next) = self.waiting.lock().pop_front()
            {
                entry.merge(next.entry);
                attachments.extend(next.attachments);
                replies.push(next.reply);
                bytes += next.bytes;
            }
            if replies.is_empty() {
                self.arrived.notified().await;
                continue;
            }
            let command = Command { attachments, bytes: entry.encode().into() };
            let outcome = self.ledger.propose(command, |_| ()).await;
            replies.into_iter().for_each(|reply| _ = reply.send(outcome.clone()));
        }
    }
}
