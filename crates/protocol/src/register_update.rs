//! How the register changes, at the ledger and at those who follow it without the rest of the roster.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Change, Register, digest_of};

/// Brings a follower's register up to date.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RegisterUpdate {
    /// The changes since the version that it has, and the [digest](Register::digest) that they lead to.
    Changes(Vec<Change>, [u8; 32]),
    /// All of it, when those changes are no longer kept.
    Whole(Arc<Register>),
}

impl Register {
    /// Tells it from another of the same version: a restored ledger gives versions out again.
    pub fn digest(&self) -> [u8; 32] {
        digest_of("hearthmesh register", self)
    }

    /// What `update` makes of it. None if that was meant for another history.
    pub fn updated(&self, update: RegisterUpdate) -> Option<Arc<Self>> {
        match update {
            RegisterUpdate::Whole(whole) => Some(whole),
            RegisterUpdate::Changes(changes, digest) => {
                let mut next = self.clone();
                changes.into_iter().for_each(|change| next.apply(change));
                (next.digest() == digest).then(|| next.into())
            }
        }
    }

    pub(crate) fn apply(&mut self, change: Change) {
        match change {
            Change::Bind(it) => drop(self.bound.insert(it.terms.serial, it)),
            Change::Revoke(serial, by) => drop(self.revoked.insert(serial, by)),
            Change::Pool(pool) => {
                self.auditors_ever.extend(pool.auditors.iter().map(|it| it.key));
                // The ledger may have missed an edition.
                self.auditors_ever.extend(&pool.former_auditors);
                let issuer = self.pool.as_ref().map(|it| it.issuer);
                let is_unnamed = |key: &_| pool.issuers_ever().all(|it| it != *key);
                self.unnamed_issuers.extend(issuer.filter(is_unnamed));
                let is_theft = self.pool.as_ref().is_some_and(|it| it.evidence != pool.evidence);
                self.restored.take_if(|it| is_theft && !it.is_catching_up);
                self.end_catching_up();
                self.pool = Some(pool);
            }
            _ => return,
        }
        self.version += 1;
    }
}
