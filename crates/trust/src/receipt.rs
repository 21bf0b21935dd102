//! Receipts, whose ids describe their own answers.
//!
//! An id is the [`Receipt`], encrypted and authenticated under a key that all gateways share. So any gateway, even
//! one with an empty disk, knows whose answer it was and whom it began with; and the user cannot tell how many
//! answers came between two.

use aes_siv::{KeyInit, siv::Aes128Siv};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use hearthmesh_protocol::{
    Epoch, Holder, Mark, Name, PerStage, RequestId, RoleSecret, Stage, decode, encode,
};
use serde::{Deserialize, Serialize};

/// Authenticated with each id, so that no id of format 1 can be read as a later one.
const HEADERS: [&[u8]; 1] = [b"2"];
const HEADERS_V1: [&[u8]; 0] = [];

/// Names one gateway process. It is random, so an old or empty disk repeats none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RunId(pub u64);

impl RunId {
    /// Stands for the KV caches that left their gateway after the attempt `turn`. They are spoilt if the answer
    /// numbered 0 of this made-up run is tainted.
    pub fn of_caches(turn: RequestId) -> Self {
        Self(u64::from_le_bytes(std::array::from_fn(|at| turn.0[at] ^ turn.0[at + 8])))
    }

    /// Likewise for those under one `answer`, and no other.
    pub(crate) fn of_caches_under(answer: AnswerId) -> Self {
        Self(answer.run.0.wrapping_add(answer.number))
    }
}

/// Names an answer to the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AnswerId {
    /// The run that gave it.
    pub run: RunId,
    /// Its place among that run's answers.
    pub number: u64,
    /// The ledger keeps it until its horizon has passed this.
    pub expires_ms: u64,
}

/// Which history of the ledger an answer belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BegunIn {
    /// The one that its gateway had last heard of.
    Epoch(Epoch),
    /// Its gateway had heard of none.
    Unknown,
    /// Format 1 had no epochs. The answer belongs to the one in which its run was imported.
    Format1,
}

/// What was known of an answer when its first part was released.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredReceipt", into = "StoredReceipt")]
pub struct Receipt {
    /// The seat of the gateway that gave it: its index in the pool file.
    pub gateway: u16,
    /// Which of the gateways' secrets its id is made with, counted from the first.
    pub secret: u16,
    /// Which answer it is.
    pub id: AnswerId,
    /// Stands for the user who asked.
    pub user: u64,
    /// The date, for showing and for ordering lists. No label rests on it.
    pub time_ms: u64,
    /// The ledger's epoch.
    pub begun_in: BegunIn,
    /// The version of the roster by which its route was picked.
    pub roster_version: u64,
    /// Of each [`Holder`] of its first route: the index in its name, and its mark. Empty if trusted
    /// machines computed that part.
    pub first_route: PerStage<(u32, Mark)>,
}

/// The first number has the secret's above the gateway's seat, so under the first secret this is format 2's shape.
#[derive(Serialize, Deserialize)]
struct StoredReceipt(u32, AnswerId, u64, u64, BegunIn, u64, PerStage<(u32, Mark)>);

impl From<Receipt> for StoredReceipt {
    fn from(it: Receipt) -> Self {
        let giver = u32::from(it.secret) << u16::BITS | u32::from(it.gateway);
        Self(giver, it.id, it.user, it.time_ms, it.begun_in, it.roster_version, it.first_route)
    }
}

impl From<StoredReceipt> for Receipt {
    fn from(stored: StoredReceipt) -> Self {
        let StoredReceipt(giver, id, user, time_ms, begun_in, roster_version, first_route) = stored;
        let (gateway, secret) = (giver as u16, (giver >> u16::BITS) as u16);
        Self { gateway, secret, id, user, time_ms, begun_in, roster_version, first_route }
    }
}

impl Receipt {
    /// All who served it, if these joined it `later`.
    pub fn route(&self, later: &[Holder]) -> Vec<Holder> {
        let first = Stage::all(self.first_route.len())
            .zip(self.first_route)
            .map(|(stage, (index, mark))| Holder { name: Name { stage, index }, mark });
        first.chain(later.iter().copied()).collect()
    }
}

/// What an id of format 1 holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptV1 {
    gateway: u16,
    run: RunId,
    /// The answer's number, which was also its date in microseconds.
    serial: u64,
    user: u64,
    first_route: PerStage<(u32, Mark)>,
}

impl ReceiptV1 {
    /// The date of the answer that had this number.
    pub fn time_ms(serial: u64) -> u64 {
        serial / 1_000
    }

    /// The ledger's horizon began at the date of the upgrade, so the answer expires `retention_ms` after its own.
    pub fn upgrade(self, retention_ms: u64) -> Receipt {
        let Self { gateway, run, serial, user, first_route } = self;
        let time_ms = Self::time_ms(serial);
        let id = AnswerId { run, number: serial, expires_ms: time_ms.saturating_add(retention_ms) };
        let begun_in = BegunIn::Format1;
        Receipt { gateway, secret: 0, id, user, time_ms, begun_in, roster_version: 0, first_route }
    }
}

/// Turns receipts into their ids and back. The same at every gateway of the pool.
pub struct ReceiptKey {
    key: [u8; 32],
    retention_ms: u64,
}

impl ReceiptKey {
    /// From the gateways' shared `secret`. An id of format 1 does not say when it expires, and gets `retention_ms`.
    pub fn new(secret: &RoleSecret, retention_ms: u64) -> Self {
        Self { key: secret.derive("hearthmesh receipt ids"), retention_ms }
    }

    /// The id that its user was given.
    pub fn encrypt(&self, receipt: &Receipt) -> String {
        let Receipt { gateway, id, user, first_route, .. } = *receipt;
        let encrypted = match receipt.begun_in {
            BegunIn::Format1 => {
                let old = ReceiptV1 { gateway, run: id.run, serial: id.number, user, first_route };
                self.cipher().encrypt(HEADERS_V1, &encode(&old))
            }
            _ => self.cipher().encrypt(HEADERS, &encode(receipt)),
        };
        BASE64_URL_SAFE_NO_PAD.encode(encrypted.expect("only too many headers can fail"))
    }

    /// The receipt, if this pool made `id`, in any format.
    pub fn decrypt(&self, id: &str) -> Option<Receipt> {
        let (encrypted, mut cipher) = (BASE64_URL_SAFE_NO_PAD.decode(id).ok()?, self.cipher());
        if let Ok(plain) = cipher.decrypt(HEADERS, &encrypted) {
            return decode(&plain).ok();
        }
        let old: ReceiptV1 = decode(&cipher.decrypt(HEADERS_V1, &encrypted).ok()?).ok()?;
        Some(old.upgrade(self.retention_ms))
    }

    fn cipher(&self) -> Aes128Siv {
        Aes128Siv::new(&self.key.into())
    }
}
