//! A signed hop as one string of bytes, which is both what travels and what MACs cover.
//!
//! A step carries one for each stage so far, and serde would visit each of their bytes by itself.

use hearthmesh_model::Element;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use tinyvec::ArrayVec;

use super::{Digest, SignedHop};
use crate::{HopSignature, Signature, hop_signature::LEVELS_MAX};

/// Its element, its hash, its signature, its path and its MAC.
const BYTES_MAX: usize = 1 + 32 + 64 + 32 * LEVELS_MAX + 16;

impl SignedHop {
    /// Gives `write` all but its MAC, piece by piece.
    pub(super) fn write(&self, mut write: impl FnMut(&[u8])) {
        let Self { output: Digest { element, hash }, signature, .. } = self;
        write(postcard::to_slice(element, &mut [0]).expect("it is one byte"));
        write(hash);
        write(signature.on_root.0.as_flattened());
        write(signature.path.as_flattened());
    }

    fn from_bytes(bytes: &[u8], mac: [u8; 16]) -> Option<Self> {
        let (element, rest) = postcard::take_from_bytes::<Element>(bytes).ok()?;
        let ([hash, r, s, path @ ..], []) = rest.as_chunks() else { return None };
        let signature = HopSignature { on_root: Signature([*r, *s]), path: path.try_into().ok()? };
        Some(Self { output: Digest { element, hash: *hash }, signature, mac })
    }
}

impl Serialize for SignedHop {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut bytes = ArrayVec::from_array_empty([0; BYTES_MAX]);
        self.write(|piece| bytes.extend_from_slice(piece));
        bytes.extend_from_slice(&self.mac);
        to.serialize_bytes(&bytes)
    }
}

impl<'de> Deserialize<'de> for SignedHop {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let parts = <&[u8]>::deserialize(from)?.split_last_chunk();
        let signed_hop = parts.and_then(|(bytes, mac)| Self::from_bytes(bytes, *mac));
        signed_hop.ok_or_else(|| Error::custom("a malformed signed hop"))
    }
}
