//! The verifiers' signed word that a volunteer is flagged. A gateway that cannot reach them takes a
//! flag from another gateway only with this, so a gateway's thief can make none up.

use serde::{Deserialize, Serialize};

use crate::{Identity, Name, PublicKey, Signature, digest_of};

const CONTEXT: &str = "hearthmesh flag";

/// It stays true whatever becomes of the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Flag {
    /// Who is blamed.
    pub name: Name,
    /// Its node key.
    pub key: PublicKey,
    signature: Signature,
}

impl Flag {
    /// Signs with the pool's `evidence` key.
    pub fn new(evidence: &Identity, name: Name, key: PublicKey) -> Self {
        Self { name, key, signature: evidence.sign(&digest_of(CONTEXT, &(name, key))) }
    }

    /// Whether that key signed it.
    pub fn is_from(&self, evidence: PublicKey) -> bool {
        evidence.verify(&digest_of(CONTEXT, &(self.name, self.key)), &self.signature).is_ok()
    }
}
