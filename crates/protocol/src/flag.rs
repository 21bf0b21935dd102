//! The verifiers' signed word that a volunteer is flagged. A gateway that cannot reach them takes a
//! flag from another gateway only with this, so a gateway's thief can make none up.

use serde::{Deserialize, Serialize};

use crate::{Holder, Identity, Mark, PublicKey, Signature, digest_of};

const CONTEXT: &str = "hearthmesh flag";
/// A flag has no field for its grounds, so its signature tells them.
const DRIFT_CONTEXT: &str = "hearthmesh flag on drift";

/// It stays true whatever becomes of the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Flag {
    /// Who is blamed, as answers of formats 1 and 2 [know it](Holder::for_flag).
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

    /// The same for a name that is flagged on drift alone, and so may be invited back.
    pub fn on_drift(evidence: &Identity, holder: Holder, key: PublicKey) -> Self {
        Self { holder, key, signature: evidence.sign(&digest_of(DRIFT_CONTEXT, &(holder, key))) }
    }

    /// Whether it is about `holder`, under whatever name.
    pub fn blames(&self, holder: &Holder) -> bool {
        match (holder.mark, self.holder.mark) {
            (Mark::Key(_), _) => holder.mark == Mark::of(self.key),
            (Mark::Invitation(_), Mark::Key(_)) => holder.name == self.holder.name,
            (Mark::Invitation(_), _) => holder.identity() == self.holder.identity(),
        }
    }

    /// Whether the pool's `evidence` key signed it.
    pub fn is_from(&self, evidence: PublicKey) -> bool {
        self.is_signed_as(CONTEXT, evidence) || self.is_on_drift(evidence)
    }

    /// Whether that key signed it as one [on drift](Self::on_drift).
    pub fn is_on_drift(&self, evidence: PublicKey) -> bool {
        self.is_signed_as(DRIFT_CONTEXT, evidence)
    }

    fn is_signed_as(&self, context: &str, evidence: PublicKey) -> bool {
        evidence.verify(&digest_of(context, &(self.holder, self.key)), &self.signature).is_ok()
    }
}
