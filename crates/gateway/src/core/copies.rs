//! Copies of the spool at the auditors and the other gateways, so that hits outlive a disk that is lost in an outage.
//!
//! Invariants:
//! - Each batch comes back by itself, from whichever keeper has it, at whatever time.
//! - An owner changes nothing at a keeper before it has taken back what its earlier starts left there.
//! - A copy is encrypted and bears its owner's MAC, so no keeper can read it or put words in its mouth.
//! - Those of a replaced node key still open for some days, but say nothing except hits that this gateway
//!   recomputes. It reports those as its own.
//! - Copies go in small calls, one at a time, since they share a link with audits and pings.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use hearthmesh_host::spool_copies::{
    BYTES_MAX, Errand, PIECES_MAX, PieceId, Pieces, ids_of, with_id,
};
use hearthmesh_ledger::call_timeout;
use hearthmesh_protocol::{
    Audit, BatchId, Cause, Finding, Findings, Outcome, Report, RequestId, Stage, VolunteerId,
    decode, encode,
    message::{ToAuditor, ToGateway},
};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};

use super::{
    client::Client,
    confirm::recheck,
    ledger::gather,
    spool::{Spool, whole_batch},
    state::Core,
};

/// A hit goes at once. Any other batch that the ledger saves sooner is seldom copied.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A keeper may have lost what it held.
const CHECK_EVERY: Duration = Duration::from_millis(500);
/// One that holds nothing may have found some on its disk.
const CHECK_EMPTY_EVERY: Duration = Duration::from_secs(2);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// Of one piece, and of those in one call.
const CALL_BYTES: usize = 32 << 10;

/// With the message that carries an errand to it.
type Keeper<'a> = (&'a Client, fn(Bytes) -> Bytes);

pub(super) struct Copies {
    core: Arc<Core>,
    spool: Arc<Spool>,
    /// The hops whose hits have been taken from a replaced key's copies, which every keeper may have.
    salvaged: Mutex<HashSet<(RequestId, Stage)>>,
    /// Each batch is sealed once for all keepers.
    sealed: Mutex<BTreeMap<BatchId, Pieces>>,
}

/// The keys that follow from one secret.
struct Seal {
    mac_key: [u8; 32],
    cipher_key: [u8; 32],
}

impl Copies {
    pub(super) fn new(core: Arc<Core>, spool: Arc<Spool>) -> Self {
        Self { core, spool, salvaged: Mutex::default(), sealed: Mutex::default() }
    }

    /// Keeps the copies for ever.
    pub(super) fn keep<'a>(
        &'a self,
        auditors: &'a [Client],
        gateways: &'a [Client],
    ) -> impl Future<Output = Vec<()>> + use<'a> {
        let mut keepers: Vec<Keeper<'a>> = Vec::new();
        for auditor in auditors {
            keepers.push((auditor, |it| encode(&ToAuditor::Copies(it))));
        }
        for (_, gateway) in (0..).zip(gateways).filter(|(index, _)| *index != self.core.index) {
            keepers.push((gateway, |it| encode(&ToGateway::Copies(it))));
        }
        join_all(Vec::from_iter(keepers.into_iter().map(|it| self.keep_at(it))))
    }

    async fn keep_at(&self, keeper: Keeper<'_>) {
        let mut fetched = HashMap::new();
        loop {
            if let Some(held) = self.take_back(keeper, &mut fetched).await {
                fetched = HashMap::new();
                self.copy_to(keeper, held).await;
            }
            sleep(ASK_AGAIN_AFTER).await;
        }
    }

    /// Makes what `keeper` has `held` follow the spool, until it has found more on its disk.
    async fn copy_to(&self, keeper: Keeper<'_>, mut held: Vec<PieceId>) {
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
            let check_after = if held.is_empty() { CHECK_EMPTY_EVERY } else { CHECK_EVERY };
            if ids != held || told.is_none_or(|at| at.elapsed() >= check_after) {
                let count: Option<Option<usize>> =
                    ask(keeper, &Errand::Hold(ids.clone(), new.collect())).await;
                told = count.map(|_| Instant::now());
                if let Some(count) = count {
                    let Some(count) = count else { return };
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
            let seal = || {
                let copy = (bytes + size <= BYTES_MAX).then(|| self.spool.copy(id))??;
                Some(Seal::new(self.core.node.copy_secrets.own).seal(copy.into()))
            };
            let Some(pieces) = before.remove(&id).or_else(seal) else { break };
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
        let mut batches = HashMap::<_, BTreeMap<_, _>>::new();
        for id in &listed {
            if !fetched.contains_key(id) {
                let piece: Bytes = ask(keeper, &Errand::Give(*id)).await?;
                fetched.insert(*id, Some(piece).filter(|it| it.len() <= CALL_BYTES)?);
            }
            let Some((name, rest)) = fetched[id].split_first_chunk::<8>() else { continue };
            let Some((place, part)) = rest.split_first_chunk::<4>() else { continue };
            let (at, count) = place.split_at(2);
            let parts = batches.entry(*name).or_default();
            parts.insert(at.to_vec(), fetched[id].slice_ref(part));
            if count == (parts.len() as u16).to_be_bytes() {
                let sealed = Vec::from_iter(std::mem::take(parts).into_values()).concat();
                self.open(sealed).await;
            }
        }
        Some(listed)
    }

    /// Puts a copy in the spool, unless it is forged.
    async fn open(&self, sealed: Vec<u8>) {
        let (core, secrets) = (&self.core, &self.core.node.copy_secrets);
        let unseal = |secret| Some((secret, Seal::new(secret).unseal(sealed.clone())?));
        let taken = match secrets.that_open().find_map(unseal) {
            Some((secret, copy)) if secret == secrets.own => {
                self.spool.take_back(&copy, core.index, &core.node.pool)
            }
            Some((_, copy)) => self.salvage(&copy).await,
            None => None,
        };
        if taken.is_none() {
            tracing::warn!("a copy of the spool is forged, and is left out");
        }
        core.write_due.notify_one();
        core.batch_due.notify_one();
    }

    /// Reports the true hits of a `copy` that a replaced key sealed, up to the first false one. Its thief may have
    /// an auditor's key too, so no signature will do. Bindings prove themselves, and all else is left out.
    async fn salvage(&self, copy: &[u8]) -> Option<()> {
        let mut batch = whole_batch(copy, &self.core.node.pool)?;
        let signers = HashSet::<_>::from_iter(batch.hits().map(|(_, signer)| signer));
        let mut bindings = batch.take_legend().unwrap_or_default().bindings;
        let mut audits = Vec::new();
        for report in batch.reports {
            match report {
                Report::Bindings(more) => bindings.extend(more),
                Report::Audit(audit) => audits.push(audit.findings),
                _ => {}
            }
        }
        bindings.retain(|it| signers.contains(&it.key));
        bindings.iter().for_each(|it| self.spool.bindings.learn(it));
        for findings in &audits {
            for hop in &findings.hops {
                self.salvage_hit(hop, findings).await?;
            }
        }
        Some(())
    }

    /// None if `hop` is a false hit. Its report holds only what the volunteer and the auditors signed.
    async fn salvage_hit(&self, hop: &Finding, among: &Findings) -> Option<()> {
        let Outcome::Beyond { row_proof, .. } = &hop.outcome else { return Some(()) };
        let (core, signed) = (&self.core, &row_proof.hop);
        if self.salvaged.lock().contains(&(signed.request, signed.stage)) {
            return Some(());
        }
        let outcome = recheck(&core.node, hop.outcome.clone()).await;
        let outcome = outcome.filter(|it| matches!(it, Outcome::Beyond { .. }))?;
        let attestations = among.attestations.iter().filter(|it| it.stage == signed.stage);
        let findings = Findings {
            hops: vec![Finding { stage: signed.stage, outcome }],
            attestations: attestations.copied().collect(),
            ..Findings::default()
        };
        // The ledger finds the signer by its key.
        let route = Stage::all(core.node.pool.stages).map(|_| VolunteerId::NOBODY).collect();
        let audit = Audit::new(signed.request, route, Cause::Drawn, findings);
        let report = Report::Audit(Audit { first: signed.first, is_whole: false, ..audit });
        if self.salvaged.lock().insert((signed.request, signed.stage)) {
            core.decide(|state, now_ms| state.dispatcher.report(now_ms, report));
        }
        // It is in the spool before the keeper is told to drop the old copy.
        gather(core, &self.spool);
        Some(())
    }
}

impl Seal {
    fn new(secret: [u8; 32]) -> Self {
        let [mac_key, cipher_key] = ["hearthmesh spool copies", "hearthmesh spool cipher"]
            .map(|purpose| blake3::derive_key(purpose, &secret));
        Self { mac_key, cipher_key }
    }

    /// Each piece begins with a name for its batch, its place in that, and how many there are.
    fn seal(&self, mut copy: Vec<u8>) -> Pieces {
        let mac = *blake3::keyed_hash(&self.mac_key, &copy).as_bytes();
        self.toggle_cipher(&mac, &mut copy);
        copy.extend(mac);
        let parts = copy.chunks(CALL_BYTES - 12);
        let count = (parts.len() as u16).to_be_bytes();
        let piece = |(at, part): (u16, _)| {
            with_id([&mac[..8], &at.to_be_bytes(), &count, part].concat().into())
        };
        (0..).zip(parts).map(piece).collect()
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
    let lacks = |piece: &(PieceId, Bytes)| !held.contains(&piece.0);
    batches.sort_by_key(|it| (it.iter().any(lacks), it.iter().all(lacks)));
    let mut pieces = batches.concat();
    pieces.sort_by_key(lacks);
    pieces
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
