//! A signed hop as one string of bytes, which is both what travels and what MACs cover.
//!
//! A step carries one for each stage so far, and serde would visit each of their bytes by itself.

use hearthmesh_model::Element;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use tinyvec::ArrayVec;

use super::{Digest, SignedHop};
use crate::{HopSignature, Signature};

const BYTES_MAX: usize = 256;

impl SignedHop {
    /// All but its MAC.
    pub(super) fn to_bytes(self) -> ArrayVec<[u8; BYTES_MAX]> {
        let Self { output: Digest { element, hash }, signature, .. } = self;
        let mut bytes = postcard::to_extend(&element, ArrayVec::new()).expect("it is one byte");
        bytes.extend_from_slice(&hash);
        bytes.extend_from_slice(signature.on_root.0.as_flattened());
        bytes.extend_from_slice(signature.path.as_flattened());
        bytes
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
        let mut bytes = self.to_bytes();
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
