//! The form in which evidence has a hop's signature, for `#[serde(with)]`.
//!
//! Format 1 stored a bare signature, and auditors and verifiers have signed those very bytes. So a lone hop's is
//! still stored so, and any other begins with a mark that no signature's first half can be.

use std::fmt;

use serde::{
    Deserializer, Serialize, Serializer,
    de::{DeserializeOwned, Error, SeqAccess, Visitor},
};

use super::HopSignature;
use crate::Signature;

/// It encodes no point of the curve.
pub(super) const MARK: [u8; 32] = *b"hearthmesh: this hop has a path.";

pub fn serialize<S: Serializer>(signature: &HopSignature, to: S) -> Result<S::Ok, S::Error> {
    match signature.path.is_empty() {
        true => signature.on_root.serialize(to),
        false => (MARK, signature).serialize(to),
    }
}

pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<HopSignature, D::Error> {
    from.deserialize_tuple(2, Halves)
}

struct Halves;

impl<'de> Visitor<'de> for Halves {
    type Value = HopSignature;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a hop's signature")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut halves: A) -> Result<HopSignature, A::Error> {
        match next(&mut halves)? {
            MARK => next(&mut halves),
            first => {
                let on_root = Signature([first, next(&mut halves)?]);
                Ok(HopSignature { on_root, ..HopSignature::default() })
            }
        }
    }
}

fn next<'de, T: DeserializeOwned, A: SeqAccess<'de>>(halves: &mut A) -> Result<T, A::Error> {
    halves.next_element()?.ok_or_else(|| Error::custom("a hop's signature is cut short"))
}
