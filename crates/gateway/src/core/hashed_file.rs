//! Files that are believed only if the hash at their head holds. Everything here blocks.

use std::{fs, io, path::Path};

use hearthmesh_host::disk;
use hearthmesh_protocol::{decode, encode};
use serde::{Serialize, de::DeserializeOwned};

/// Replaces the file at `path`, whole or not at all, with `contents` behind their hash.
pub(super) fn write_now(path: &Path, contents: &impl Serialize) -> io::Result<()> {
    let bytes = encode(contents);
    disk::replace(path, &[blake3::hash(&bytes).as_bytes(), &bytes])
}

/// None if the file is missing or damaged.
pub(super) fn read_checked<T: DeserializeOwned>(path: &Path) -> Option<T> {
    let file = fs::read(path).ok()?;
    let (hash, bytes) = file.split_first_chunk()?;
    (blake3::hash(bytes) == *hash).then(|| decode(bytes).ok())?
}
