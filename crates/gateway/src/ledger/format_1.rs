//! Imports what a gateway of format 1 had waiting for the ledger: its spool, the sealed copies of that at other nodes,
//! and its bindings. Nothing is deleted. What has been imported is renamed, once the outbox's disk has it.

use std::{collections::BTreeMap, fs, path::Path, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use hearthmesh_host::{Client, courier::set_aside, operator::Role};
use hearthmesh_protocol::{Binding, Identity, Report, ToOutbox, decode};
use hearthmesh_trust::reporter::{SpooledBatch, import_spool};
use serde::de::DeserializeOwned;
use tokio::{task::spawn_blocking, time::sleep};

use super::Ledger;

const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// Some 50 kB, which a slow link carries in time.
const BINDINGS_PER_CALL: usize = 256;

impl Ledger {
    /// Returns once there is nothing left to import, here or at any auditor or other gateway.
    pub(super) async fn import_format_1(&self) {
        let data_dir = self.node.data_dir.clone();
        let spool = data_dir.join("spool");
        let read = move || (read_spool(&data_dir.join("spool")), read_bindings(&data_dir));
        let (batches, bindings) = spawn_blocking(read).await.unwrap_or_default();
        if !batches.is_empty() {
            self.import(batches, &bindings, &self.node.identity).await;
            _ = spawn_blocking(move || set_aside(&spool)).await;
        }
        let keepers = self.courier.peers().iter().filter(|it| it.role != Role::Verifier);
        let copies = join_all(Vec::from_iter(keepers.map(|it| self.import_copies(it, &bindings))));
        tokio::join!(copies, self.import_bindings(&bindings));
    }

    async fn import(&self, batches: Vec<SpooledBatch>, bindings: &[Binding], key: &Identity) {
        let pool = self.node.keyring.pool();
        let mut parcels = import_spool(batches, bindings, (key, pool.edition));
        parcels.retain(|it| {
            it.record.fits(&pool) && it.record.ban().is_none_or(|it| it.is_from(&pool))
        });
        let ids = Vec::from_iter(parcels.iter().map(|it| it.record.id()));
        parcels.into_iter().for_each(|parcel| self.courier.add(parcel));
        self.courier.until(|outbox, _| ids.iter().all(|id| outbox.is_written(*id))).await;
    }

    async fn import_copies(&self, keeper: &Client, own_bindings: &[Binding]) {
        let mut pieces = Vec::new();
        loop {
            match keeper.call_outbox(ToOutbox::Format1Piece(pieces.len() as u32)).await {
                Some(Some(piece)) if is_piece(&piece, pieces.len()) => pieces.push(piece),
                Some(_) => break,
                None => sleep(ASK_AGAIN_AFTER).await,
            }
        }
        if pieces.is_empty() {
            return;
        }
        // A gateway that needs these copies has lost its own bindings too.
        self.heard().await;
        let register = self.node.keyring.register();
        let bindings = Vec::from_iter(register.bound.values().chain(own_bindings).copied());
        let (secrets, sealed) = (&self.node.copy_secrets, join_pieces(&pieces));
        for secret in Vec::from_iter(secrets.that_open()) {
            let batches = sealed.iter().filter_map(|it| unseal(secret, it));
            let batches = batches.filter(|(it, _)| it.id.gateway == self.index).collect();
            // What a replaced key has sealed is signed with no listed one, so that only its true hits will count.
            let key = match secret == secrets.own {
                true => self.node.identity.clone(),
                false => Identity::from_seed(secret),
            };
            self.import(batches, &bindings, &key).await;
        }
        while keeper.call_outbox::<()>(ToOutbox::Format1Imported).await.is_none() {
            sleep(ASK_AGAIN_AFTER).await;
        }
    }

    /// A volunteer of format 1 did not keep its binding, so after a restore these may be the only copies.
    async fn import_bindings(&self, bindings: &[Binding]) {
        if bindings.is_empty() {
            return;
        }
        self.heard().await;
        let register = self.node.keyring.register();
        let lost = Vec::from_iter(bindings.iter().filter(|it| register.lacks(it)).copied());
        for some in lost.chunks(BINDINGS_PER_CALL) {
            self.insist(Report::Bindings(some.into())).await;
        }
    }
}

/// A file counts even if it was still being renamed.
fn read_spool(dir: &Path) -> Vec<SpooledBatch> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|file| file.path());
    let read = |path: std::path::PathBuf| {
        let batch = read_checked(&path);
        if batch.is_none() {
            tracing::warn!(path = %path.display(), "a batch of the old spool is damaged, and is left out");
        }
        batch
    };
    paths.filter_map(read).collect()
}

fn read_bindings(data_dir: &Path) -> Vec<Binding> {
    let by_serial: Option<Vec<(u64, Binding)>> = read_checked(&data_dir.join("bindings"));
    by_serial.into_iter().flatten().map(|(_, binding)| binding).collect()
}

/// None if the file is missing, or the hash at its head does not hold.
fn read_checked<T: DeserializeOwned>(path: &Path) -> Option<T> {
    let file = fs::read(path).ok()?;
    let (hash, bytes) = file.split_first_chunk()?;
    (blake3::hash(bytes) == *hash).then(|| decode(bytes).ok())?
}

/// Whether format 1 could have left this `piece`, after so many `earlier` ones.
fn is_piece(piece: &Bytes, earlier: usize) -> bool {
    piece.len() <= 32 << 10 && earlier < 8_192
}

/// The sealed batches in `pieces`. Each piece begins with 8 bytes that name its batch, 2 for its place, and 2 more.
fn join_pieces(pieces: &[Bytes]) -> Vec<Vec<u8>> {
    let mut batches = BTreeMap::<_, Vec<u8>>::new();
    let in_order = BTreeMap::from_iter(pieces.iter().filter_map(|it| it.split_first_chunk::<12>()));
    for (head, part) in in_order {
        batches.entry(&head[..8]).or_default().extend(part);
    }
    batches.into_values().collect()
}

/// A sealed batch is masked with a keyed hash of its MAC, and ends with that MAC.
fn unseal(secret: [u8; 32], sealed: &[u8]) -> Option<SpooledBatch> {
    let [mac_key, cipher_key] = ["hearthmesh spool copies", "hearthmesh spool cipher"]
        .map(|purpose| blake3::derive_key(purpose, &secret));
    let (masked, mac) = sealed.split_last_chunk::<32>()?;
    let mut plain = vec![0; masked.len()];
    blake3::Hasher::new_keyed(&cipher_key).update(mac).finalize_xof().fill(&mut plain);
    plain.iter_mut().zip(masked).for_each(|(mask, byte)| *mask ^= byte);
    (blake3::keyed_hash(&mac_key, &plain) == *mac).then(|| decode(&plain).ok())?
}
