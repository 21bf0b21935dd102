//! Small records that are believed only if their checksums hold.

use hearthmesh_protocol::{decode, encode};
use serde::{Serialize, de::DeserializeOwned};

const CHECKSUM_BYTES: usize = 8;

/// The record, behind its checksum.
pub fn pack(record: &impl Serialize) -> Vec<u8> {
    let bytes = encode(record);
    [&blake3::hash(&bytes).as_bytes()[..CHECKSUM_BYTES], &bytes].concat()
}

/// None if it is damaged.
pub fn unpack<T: DeserializeOwned>(packed: &[u8]) -> Option<T> {
    let (checksum, bytes) = packed.split_at_checked(CHECKSUM_BYTES)?;
    blake3::hash(bytes).as_bytes().starts_with(checksum).then(|| decode(bytes).ok())?
}
