//! Copies of the spool in the other gateways' memory, so that hits outlive a disk that is lost in an outage.
//!
//! Invariants:
//! - A keeper holds a beginning of the owner's spool, so no hit comes back without the counts before it.
//! - An owner changes nothing at a keeper before it has taken back what its earlier starts left there.
//! - A copy bears its owner's MAC, so no keeper can put words in its mouth.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use hearthmesh_ledger::call_timeout;
use hearthmesh_protocol::{BatchId, decode, encode, message::ToGateway};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::sleep;

use super::{client::Client, spool::Spool, state::Core};

/// A batch that the ledger saves sooner is seldom copied.
const LOOK_EVERY: Duration = Duration::from_millis(100);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
const COPIES_MAX: usize = 1_024;
/// Of one owner's at one keeper, and of one copy, which has to fit a message.
const BYTES_MAX: usize = 64 << 20;
const COPY_BYTES_MAX: usize = 12 << 20;

/// What an owner asks of a keeper.
#[derive(Serialize, Deserialize)]
enum Errand {
    /// To hold these and no others. One that it lacks may come along. The reply is how many it holds.
    Hold(Vec<BatchId>, Option<(BatchId, Bytes)>),
    /// The reply names each that it holds, with its size.
    List,
    /// The reply is that copy.
    Give(BatchId),
}

pub(super) struct Copies {
    core: Arc<Core>,
    spool: Arc<Spool>,
    /// Of each other gateway.
    held: Vec<Mutex<Vec<(BatchId, Bytes)>>>,
    mac_key: [u8; 32],
}

impl Copies {
    pub(super) fn new(core: Arc<Core>, spool: Arc<Spool>) -> Self {
        let held = core.node.pool.gateways.iter().map(|_| Mutex::default()).collect();
        let mac_key = blake3::derive_key("hearthmesh spool copies", &core.node.identity.seed());
        Self { core, spool, held, mac_key }
    }

    /// The reply to an errand of the gateway at `owner`.
    pub(super) fn reply(&self, owner: usize, errand: &[u8]) -> Option<Bytes> {
        let held = &mut *self.held.get(owner)?.lock();
        Some(match decode(errand).ok()? {
            Errand::Hold(ids, next) => {
                let mut all: Vec<_> = held.drain(..).chain(next).collect();
                let mut bytes = 0;
                held.extend(ids.iter().take(COPIES_MAX).map_while(|id| {
                    let copy = all.swap_remove(all.iter().position(|it| it.0 == *id)?);
                    bytes += copy.1.len();
                    (bytes <= 2 * BYTES_MAX).then_some(copy)
                }));
                encode(&held.len())
            }
            Errand::List => encode(&Vec::from_iter(held.iter().map(|it| (it.0, it.1.len())))),
            Errand::Give(id) => encode(&held.iter().find(|it| it.0 == id)?.1),
        })
    }

    /// Keeps a copy of the spool at `keeper`, for ever.
    pub(super) async fn keep_at(&self, keeper: &Client) {
        while self.take_back(keeper).await.is_none() {
            sleep(ASK_AGAIN_AFTER).await;
        }
        // What it is known to hold. After a failure it is asked, since a large copy may yet arrive.
        let mut held: Option<Vec<BatchId>> = None;
        loop {
            let (mut bytes, urgent) = (0, self.spool.urgent().into_iter().take(COPIES_MAX));
            let fitting = urgent.take_while(|(_, size)| {
                bytes += size;
                *size <= COPY_BYTES_MAX && bytes <= BYTES_MAX
            });
            let ids = Vec::from_iter(fitting.map(|(id, _)| id));
            let next = held.as_ref().and_then(|held| ids.iter().find(|id| !held.contains(id)));
            let next = next.and_then(|id| Some((*id, self.seal(&self.spool.copy(*id)?))));
            let (before, sends) = (held.as_ref().map(Vec::len), next.is_some());
            if !ids.is_empty() || before != Some(0) {
                let count = ask(keeper, &Errand::Hold(ids.clone(), next), 0).await;
                held = count.map(|count| ids.into_iter().take(count).collect());
            }
            if !sends || held.as_ref().map(Vec::len) <= before {
                sleep(LOOK_EVERY).await;
            }
        }
    }

    async fn take_back(&self, keeper: &Client) -> Option<()> {
        let listed: Vec<(BatchId, usize)> = ask(keeper, &Errand::List, 0).await?;
        for (id, size) in listed.into_iter().take(COPIES_MAX) {
            if self.spool.urgent().iter().all(|it| it.0 != id) {
                let copy: Bytes = ask(keeper, &Errand::Give(id), size.min(BYTES_MAX)).await?;
                // One that fails is from before this gateway's key was replaced, or is forged.
                let Some(()) = self.unseal(&copy).and_then(|it| self.spool.take_back(it)) else {
                    break;
                };
                self.core.write_due.notify_one();
                self.core.batch_due.notify_one();
            }
        }
        Some(())
    }

    fn seal(&self, copy: &[u8]) -> Bytes {
        [blake3::keyed_hash(&self.mac_key, copy).as_bytes(), copy].concat().into()
    }

    fn unseal<'a>(&self, sealed: &'a [u8]) -> Option<&'a [u8]> {
        let (mac, copy) = sealed.split_first_chunk()?;
        (blake3::keyed_hash(&self.mac_key, copy) == *mac).then_some(copy)
    }
}

async fn ask<T: DeserializeOwned>(
    keeper: &Client,
    errand: &Errand,
    reply_bytes: usize,
) -> Option<T> {
    let message = encode(&ToGateway::Copies(encode(errand)));
    let limit = call_timeout(message.len() + reply_bytes);
    keeper.expect_silence(limit - call_timeout(0));
    decode(&keeper.call(message, limit + call_timeout(0)).await?).ok()
}
