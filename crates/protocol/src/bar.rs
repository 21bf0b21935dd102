//! What shuts somebody out for good. Each proves itself, so any node may keep it and pass it on.

use serde::{Deserialize, Serialize};

use crate::{Flag, Notice, Pool, Serial, Signature};

/// A gateway must not forget one, whatever becomes of its machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Bar {
    /// The verifiers'.
    Flag(Flag),
    /// The issuer's.
    Revocation(Serial, Signature),
}

impl Bar {
    /// Whether the right key of that `pool` signed it.
    pub fn is_from(&self, pool: &Pool) -> bool {
        match *self {
            Self::Flag(flag) => flag.is_from(pool.evidence),
            Self::Revocation(serial, signature) => Notice::Revoke(serial, signature).is_from(pool),
        }
    }
}
