//! What the row of a stored response holds. No I/O.

use std::io::{Read, Write};

use aes_siv::{KeyInit, siv::Aes128Siv};
use bytes::Bytes;
use flate2::{Compression, read::DeflateDecoder, write::DeflateEncoder};
use hearthmesh_host::copies::{Key, Row};
use hearthmesh_protocol::{RoleSecret, decode, encode};
use serde::{Deserialize, Serialize};

/// More than any request may send or recall.
const JSON_BYTES_MAX: u64 = 256 << 20;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Dates {
    pub stored_ms: u64,
    /// Its receipt's, in the ledger's time.
    pub expires_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Sealed {
    pub dates: Dates,
    /// Deflated, since each turn of a conversation repeats all before it. Then encrypted, and bound to the row's key.
    json: Bytes,
}

impl Sealed {
    /// The value of the row with this `key`.
    pub fn make(key: Key, dates: Dates, json: &str, secret: &RoleSecret) -> Bytes {
        let mut deflater = DeflateEncoder::new(Vec::new(), Compression::fast());
        let deflated = deflater.write_all(json.as_bytes()).and_then(|()| deflater.finish());
        let json = cipher(secret).encrypt([encode(&key)], &deflated.expect("memory does not fail"));
        encode(&Self { dates, json: json.expect("it has one header").into() })
    }

    pub fn of(row: &Row) -> Option<Self> {
        decode(&row.value).ok()
    }

    pub fn open(&self, key: Key, secret: &RoleSecret) -> Option<String> {
        let (deflated, mut json) =
            (cipher(secret).decrypt([encode(&key)], &self.json).ok()?, String::new());
        DeflateDecoder::new(&*deflated).take(JSON_BYTES_MAX).read_to_string(&mut json).ok()?;
        Some(json)
    }
}

pub(super) fn cipher(secret: &RoleSecret) -> Aes128Siv {
    Aes128Siv::new(&secret.derive("hearthmesh kept responses").into())
}
