//! What shuts somebody out for good. Each proves itself, so any node may keep it and pass it on.

use serde::{Deserialize, Serialize};

use crate::{Binding, Flag, Notice, Pool, Serial, Signature};

/// The pool must not forget one, though its ledger is restored from a backup.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ban {
    /// The verifiers'.
    Flag(Flag),
    /// An issuer's. It outlasts that key, as the binding does that it ends.
    Revocation(Serial, Signature),
    /// A used invitation, which a restored ledger would otherwise give to another key, and its name with it.
    Spent(Binding),
}

impl Ban {
    /// Whether the right key of that `pool` signed it.
    pub fn is_from(&self, pool: &Pool) -> bool {
        match *self {
            Self::Flag(flag) => flag.is_from(pool.evidence),
            Self::Revocation(serial, signature) => {
                pool.issuers_ever().any(|key| Notice::is_revocation_by(key, serial, &signature))
            }
            Self::Spent(binding) => binding.is_from(pool.evidence),
        }
    }
}
