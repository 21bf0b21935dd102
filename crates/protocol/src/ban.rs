//! What shuts somebody out for good. Each proves itself, so any node may keep it and pass it on.

use serde::{Deserialize, Serialize};

use crate::{Binding, Flag, Notice, Pool, Register, Rules, Serial, Signature};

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
    /// Whether the right key of that `pool` signed it. That may have been stolen and replaced since, so only a trusted
    /// node's is to be taken.
    pub fn is_from(&self, pool: &Pool) -> bool {
        match *self {
            Self::Flag(flag) => pool.evidence_keys().any(|key| flag.is_from(key)),
            Self::Revocation(serial, signature) => {
                pool.issuers_ever().any(|key| Notice::is_revocation_by(key, serial, &signature))
            }
            Self::Spent(binding) => pool.evidence_keys().any(|key| binding.is_from(key)),
        }
    }

    /// Whether it is a revocation by an issuer that format 2 has replaced, and that only this `register` knows as one.
    pub fn is_from_unnamed_issuer(&self, register: &Register) -> bool {
        let Self::Revocation(serial, signature) = self else { return false };
        let has_signed = |key: &_| Notice::is_revocation_by(*key, *serial, signature);
        register.rules >= Rules::V3 && register.unnamed_issuers.iter().any(has_signed)
    }
}
