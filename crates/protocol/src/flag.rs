//! The verifiers' signed word that a volunteer is flagged. A gateway that cannot reach them takes a
//! flag from another gateway only with this, so a gateway's thief can make none up.

use serde::{Deserialize, Serialize};

use crate::{Holder, Identity, Mark, PublicKey, Signature, digest_of};

const CONTEXT: &str = "hearthmesh flag";

/// It stays true whatever becomes of the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Flag {
    /// Who is blamed, as answers of formats 1 and 2 [know it](Holder::by_invitation).
    pub holder: Holder,
    /// Its node key.
    pub key: PublicKey,
    signature: Signature,
}

impl Flag {
    /// Signs with the pool's `evidence` key.
    pub fn new(evidence: &Identity, holder: Holder, key: PublicKey) -> Self {
        Self { holder, key, signature: evidence.sign(&digest_of(CONTEXT, &(holder, key))) }
    }

    /// Whether it is about `holder`, under whatever name.
    pub fn blames(&self, holder: &Holder) -> bool {
        match holder.mark {
            Mark::Key(_) => holder.mark == Mark::of(self.key),
            Mark::Invitation(_) => holder.identity() == self.holder.identity(),
        }
    }

    /// Whether the pool's `evidence` key signed it.
    pub fn is_from(&self, evidence: PublicKey) -> bool {
        evidence.verify(&digest_of(CONTEXT, &(self.holder, self.key)), &self.signature).is_ok()
    }
}
