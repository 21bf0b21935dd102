//! Receipt ids that describe their own answers.
//!
//! An id is the answer's [`Stub`], encrypted and authenticated under a key that all gateways
//! share. So any gateway, even one with an empty disk, knows whose answer it was, how old it is and
//! whom it began with; and the user cannot tell how many answers came between two.

use aes_siv::{KeyInit, siv::Aes128Siv};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use hearthmesh_host::operator::UserId;
use hearthmesh_protocol::{Holder, Name, PerStage, RoleSecret, Stage, decode, encode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub const SERIALS_PER_MS: u64 = 1_000;
const NO_HEADERS: [&[u8]; 0] = [];

/// What was known of an answer when its first part was released.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stub {
    /// The index of the gateway that gave it.
    pub gateway: u16,
    /// Which start of that gateway.
    pub incarnation: u64,
    /// When it began, in microseconds since 1970. Each of an incarnation's answers has a higher one.
    pub serial: u64,
    /// Who asked.
    pub user: UserId,
    /// Of each [`Holder`] of its first route: the index in its name, and its invitation. Empty if the gateway
    /// computed that part.
    pub indices: PerStage<(u32, u32)>,
}

impl Stub {
    /// When it began, since 1970.
    pub fn time_ms(&self) -> u64 {
        self.serial / SERIALS_PER_MS
    }

    /// What names it among all of its gateway's answers.
    pub fn key(&self) -> (u64, u64) {
        (self.serial, self.incarnation)
    }

    /// Its first route. Only its gateway knows of later ones.
    pub fn route(&self) -> impl Iterator<Item = Holder> + Clone + use<> {
        Stage::all(self.indices.len())
            .zip(self.indices.to_vec())
            .map(|(stage, (index, invitation))| Holder { name: Name { stage, index }, invitation })
    }
}

/// Turns stubs into receipt ids and back.
pub struct ReceiptKey(Mutex<Aes128Siv>);

impl ReceiptKey {
    /// The same at every gateway of the pool.
    pub fn new(secret: &RoleSecret) -> Self {
        Self(Mutex::new(Aes128Siv::new(&secret.derive("hearthmesh receipt ids").into())))
    }

    /// The receipt id.
    pub fn encrypt(&self, stub: &Stub) -> String {
        let encrypted = self.0.lock().encrypt(NO_HEADERS, &encode(stub));
        BASE64_URL_SAFE_NO_PAD.encode(encrypted.expect("only too many headers can fail"))
    }

    /// The stub, if this pool made `id`.
    pub fn decrypt(&self, id: &str) -> Option<Stub> {
        let encrypted = BASE64_URL_SAFE_NO_PAD.decode(id).ok()?;
        decode(&self.0.lock().decrypt(NO_HEADERS, &encrypted).ok()?).ok()
    }
}
