//! Copies of the spool at the auditors and the other gateways, so that hits outlive a disk that is lost in an outage.
//!
//! Invariants:
//! - A keeper holds a beginning of the owner's spool, so no hit comes back without the counts before it.
//! - An owner changes nothing at a keeper before it has taken back what its earlier starts left there.
//! - A copy is encrypted and bears its owner's MAC, so no keeper can read it or put words in its mouth.
//! - Copies go in small calls, one at a time, since they share a link with audits and pings.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use hearthmesh_ledger::call_timeout;
use hearthmesh_protocol::{
    BatchId, decode, encode,
    message::{ToAuditor, ToGateway},
};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::{client::Client, spool::Spool, state::Core};
use crate::spool_copies::{BYTES_MAX, Errand, PIECES_MAX, PieceId, Pieces, ids_of, with_id};

/// A hit goes at once. Any other batch that the ledger saves sooner is seldom copied.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A keeper may have lost what it held.
const CHECK_EVERY: Duration = Duration::from_millis(500);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// Of one piece, and of those in one call.
const CALL_BYTES: usize = 32 << 10;

/// With the message that carries an errand to it.
type Keeper<'a> = (&'a Client, fn(Bytes) -> Bytes);

pub(super) struct Copies {
    core: Arc<Core>,
    spool: Arc<Spool>,
    /// Each batch is sealed once for all keepers. A piece's first byte says whether it is the last.
    sealed: Mutex<BTreeMap<BatchId, Pieces>>,
    mac_key: [u8; 32],
    cipher_key: [u8; 32],
}

impl Copies {
    pub(super) fn new(core: Arc<Core>, spool: Arc<Spool>) -> Self {
        let [mac_key, cipher_key] = ["hearthmesh spool copies", "hearthmesh spool cipher"]
            .map(|purpose| blake3::derive_key(purpose, &core.node.identity.seed()));
        Self { core, spool, sealed: Mutex::default(), mac_key, cipher_key }
    }

    /// Keeps the copies for ever. Each keeper holds a receiver of `unheard` until its own are taken back.
    pub(super) fn keep<'a>(
        &'a self,
        (auditors, gateways): (&'a [Client], &'a [Client]),
        unheard: &watch::Sender<()>,
    ) -> impl Future<Output = Vec<()>> + use<'a> {
        let mut keepers: Vec<Keeper<'a>> = Vec::new();
        for auditor in auditors {
            keepers.push((auditor, |it| encode(&ToAuditor::Copies(it))));
        }
        for (_, gateway) in (0..).zip(gateways).filter(|(index, _)| *index != self.core.index) {
            keepers.push((gateway, |it| encode(&ToGateway::Copies(it))));
        }
        join_all(Vec::from_iter(
            keepers.into_iter().map(|it| self.keep_at(it, unheard.subscribe())),
        ))
    }

    async fn keep_at(&self, keeper: Keeper<'_>, unheard: watch::Receiver<()>) {
        let mut fetched = HashMap::new();
        let mut held = loop {
            match self.take_back(keeper, &mut fetched).await {
                Some(held) => break held,
                None => sleep(ASK_AGAIN_AFTER).await,
            }
        };
        drop((unheard, fetched));
        // When it last said what it holds. A call that fails may yet arrive.
        let (mut told, mut hits) = (Some(Instant::now()), self.spool.hits.subscribe());
        loop {
            let has = HashSet::from_iter(&held);
            let pieces = held_first(self.batches(), &has);
            let ids = ids_of(&pieces);
            let (had, mut bytes) = (ids.iter().take_while(|id| has.contains(id)).count(), 0);
            let new = pieces.into_iter().skip(had).map(|it| it.1).take_while(|piece| {
                bytes += piece.len();
                bytes <= CALL_BYTES
            });
            let is_known = told.is_some_and(|at| held.is_empty() || at.elapsed() < CHECK_EVERY);
            if ids != held || !is_known {
                let count = ask(keeper, &Errand::Hold(ids.clone(), new.collect())).await;
                told = count.map(|_| Instant::now());
                if let Some(count) = count {
                    held = ids.into_iter().take(count).collect();
                    if held.len() > had && bytes > CALL_BYTES {
                        continue;
                    }
                }
            }
            _ = timeout(LOOK_EVERY, hits.changed()).await;
        }
    }

    /// As much of the spool as a keeper holds.
    fn batches(&self) -> Vec<Pieces> {
        let (sealed, mut all) = (&mut *self.sealed.lock(), Vec::new());
        let (mut bytes, mut count) = (0, 0);
        let mut before = std::mem::take(sealed);
        for (id, size) in self.spool.urgent() {
            let seal = || (bytes + size <= BYTES_MAX).then(|| self.spool.copy(id))?;
            let Some(pieces) = before.remove(&id).or_else(|| Some(self.seal(seal()?.into())))
            else {
                break;
            };
            bytes += pieces.iter().map(|it| it.1.len()).sum::<usize>();
            count += pieces.len();
            let pieces = sealed.entry(id).or_insert(pieces);
            if bytes > BYTES_MAX || count > PIECES_MAX {
                break;
            }
            all.push(pieces.clone());
        }
        all
    }

    /// Gives what `keeper` holds. A second try goes on from what the first has `fetched`.
    async fn take_back(
        &self,
        keeper: Keeper<'_>,
        fetched: &mut HashMap<PieceId, Bytes>,
    ) -> Option<Vec<PieceId>> {
        let mut listed: Vec<PieceId> = ask(keeper, &Errand::List).await?;
        listed.truncate(PIECES_MAX);
        fetched.extend(self.batches().concat());
        let wanted = HashSet::<&PieceId>::from_iter(&listed);
        fetched.retain(|id, _| wanted.contains(id));
        let mut sealed = Vec::new();
        for id in &listed {
            if !fetched.contains_key(id) {
                let piece: Bytes = ask(keeper, &Errand::Give(*id)).await?;
                fetched.insert(*id, Some(piece).filter(|it| it.len() <= CALL_BYTES)?);
            }
            let (is_last, part) = fetched[id].split_first()?;
            sealed.extend_from_slice(part);
            if *is_last != 0 {
                // One that fails is from before this gateway's key was replaced, or is forged.
                let copy = self.unseal(std::mem::take(&mut sealed));
                let Some(()) = copy.and_then(|it| self.spool.take_back(&it)) else { break };
                self.core.write_due.notify_one();
                self.core.batch_due.notify_one();
            }
        }
        Some(listed)
    }

    fn seal(&self, mut copy: Vec<u8>) -> Pieces {
        let mac = *blake3::keyed_hash(&self.mac_key, &copy).as_bytes();
        self.toggle_cipher(&mac, &mut copy);
        copy.extend(mac);
        let parts = copy.chunks(CALL_BYTES - 1);
        let last = parts.len() - 1;
        let piece = |(at, part)| with_id([&[u8::from(at == last)][..], part].concat().into());
        parts.enumerate().map(piece).collect()
    }

    fn unseal(&self, mut sealed: Vec<u8>) -> Option<Vec<u8>> {
        let mac = *sealed.last_chunk()?;
        sealed.truncate(sealed.len() - size_of_val(&mac));
        self.toggle_cipher(&mac, &mut sealed);
        (blake3::keyed_hash(&self.mac_key, &sealed) == mac).then_some(sealed)
    }

    /// The MAC is the nonce, so a batch has the same pieces after a restart.
    fn toggle_cipher(&self, mac: &[u8; 32], bytes: &mut [u8]) {
        let mut mask = vec![0; bytes.len()];
        blake3::Hasher::new_keyed(&self.cipher_key).update(mac).finalize_xof().fill(&mut mask);
        bytes.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
    }
}

/// A keeper drops all behind a piece that it lacks, and this start's batches may be ahead of an earlier one's.
fn held_first(mut batches: Vec<Pieces>, held: &HashSet<&PieceId>) -> Pieces {
    let lacks = |piece: Option<&(PieceId, Bytes)>| piece.is_some_and(|it| !held.contains(&it.0));
    batches.sort_by_key(|it| (lacks(it.last()), lacks(it.first())));
    batches.concat()
}

async fn ask<T: DeserializeOwned>((keeper, carry): Keeper<'_>, errand: &Errand) -> Option<T> {
    let message = carry(encode(errand));
    let limit = call_timeout(message.len().max(CALL_BYTES));
    keeper.expect_silence(limit - call_timeout(0));
    decode(&keeper.call(message, limit + call_timeout(0)).await?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_batch_pushes_out_nothing_that_a_keeper_holds() {
        let batch = |bytes: &[u8]| Vec::from_iter(bytes.iter().map(|it| with_id(vec![*it].into())));
        let spool = vec![batch(&[1, 2]), batch(&[3, 4]), batch(&[5]), batch(&[6])];
        let held = ids_of(&batch(&[5, 3]));
        assert_eq!(held_first(spool, &HashSet::from_iter(&held)), batch(&[5, 3, 4, 1, 2, 6]));
    }
}
