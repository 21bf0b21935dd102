//! A running node's view of the secrets that its role shares.

use std::sync::Arc;

use hearthmesh_protocol::{Identity, Pool, RoleSecret};
use parking_lot::Mutex;

use super::Keyring;

/// Follows the pool file. A node whose own key is replaced keeps those that it had.
pub struct RoleSecrets {
    keyring: Arc<Keyring>,
    identity: Identity,
    /// With the edition that was last looked at.
    known: Mutex<(Arc<[RoleSecret]>, Arc<Pool>)>,
}

impl RoleSecrets {
    /// Those of the node with this `identity`, whose key file has that `secret`.
    pub fn new(keyring: Arc<Keyring>, identity: Identity, secret: RoleSecret) -> Self {
        Self { keyring, identity, known: Mutex::new(([secret].into(), Arc::default())) }
    }

    /// Oldest first. There is at least one.
    pub fn all(&self) -> Arc<[RoleSecret]> {
        let (secrets, edition) = &mut *self.known.lock();
        let latest = self.keyring.pool();
        if !Arc::ptr_eq(edition, &latest) {
            if let Some(opened) = latest.open_secrets(&self.identity) {
                *secrets = opened.into();
            }
            *edition = latest;
        }
        secrets.clone()
    }

    /// The one that every node of the role has, whatever its edition.
    pub fn first(&self) -> RoleSecret {
        self.all()[0].clone()
    }

    /// The place among [all](Self::all) of the one to use now. Other nodes get a new one from the ledger, so it is
    /// used only once that has saved it.
    pub fn present(&self) -> usize {
        let (register, latest) = (self.keyring.register(), self.all().len() - 1);
        let saved =
            register.pool.as_ref().and_then(|it| it.secrets_replaced(self.identity.public_key()));
        saved.map_or(latest, |it| it.min(latest))
    }

    /// Whether the ledger is known to list this node, so that the [present](Self::present) one is the pool's for good.
    pub fn is_present_saved(&self) -> bool {
        let (register, own) = (self.keyring.register(), self.identity.public_key());
        register.pool.as_ref().is_some_and(|it| it.secrets_replaced(own).is_some())
    }

    /// For a verifier: the key that is the `evidence` of this edition of the `pool`.
    pub fn signer_in(&self, pool: &Pool) -> Option<Identity> {
        let (known, opened) = (self.all(), pool.open_secrets(&self.identity));
        let mut signers = known.iter().chain(opened.iter().flatten()).map(RoleSecret::signer);
        signers.find(|it| it.public_key() == pool.evidence)
    }
}
