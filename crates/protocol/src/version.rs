//! One number for all that nodes must agree on: messages, files, and the judge's rules.
//!
//! Links speak only the newest version, and what any version stored can still be read.
//! `formats/README.md` says how to make a new one.

use std::{error::Error, ops::RangeInclusive};

use serde::de::DeserializeOwned;

use crate::decode;

/// The newest version, which this program speaks, and in which it writes its own disk.
pub const VERSION: u32 = 4;
/// All whose files it can read.
pub const VERSIONS: RangeInclusive<u32> = 1..=VERSION;

/// Something has a version that is not among [`VERSIONS`].
#[derive(Debug, thiserror::Error)]
#[error("it has version {0}, which this program does not know; {1}")]
pub struct UnknownVersion(u32, &'static str);

/// Whether this program knows `version`.
pub fn check_version(version: u32) -> Result<u32, UnknownVersion> {
    let advice = if version > VERSION { "update the program" } else { "see docs/upgrading.md" };
    VERSIONS.contains(&version).then_some(version).ok_or(UnknownVersion(version, advice))
}

/// Reads an encoded `(version, value)`. The value is not looked at unless the version is known.
pub fn decode_versioned<T: DeserializeOwned>(
    bytes: &[u8],
) -> Result<(u32, T), Box<dyn Error + Send + Sync>> {
    let (version, value) = split_version(bytes)?;
    Ok((version, decode(value)?))
}

/// The same for a value whose shape depends on the version, and which is left encoded.
pub fn split_version(bytes: &[u8]) -> Result<(u32, &[u8]), Box<dyn Error + Send + Sync>> {
    let (version, value) = postcard::take_from_bytes(bytes)?;
    Ok((check_version(version)?, value))
}
