//! The verifiers' shared key, which is replaced with a stolen verifier's own.

use hearthmesh_host::{Trusted, keyring::RoleSecrets};
use hearthmesh_protocol::{Identity, Pool};
use parking_lot::Mutex;

/// Gives the key that an edition of the pool file names.
pub struct Signer {
    /// None if there is only ever one key.
    secrets: Option<RoleSecrets>,
    last_used: Mutex<Identity>,
}

impl Signer {
    pub(crate) fn new(node: &Trusted) -> Self {
        Self { secrets: Some(node.secrets()), last_used: node.secret.signer().into() }
    }

    /// None if `pool` has replaced this verifier's own key as stolen.
    pub(crate) fn key_in(&self, pool: Option<&Pool>) -> Option<Identity> {
        let mut key = self.last_used.lock();
        if let Some((secrets, pool)) = self.secrets.as_ref().zip(pool)
            && key.public_key() != pool.evidence
        {
            *key = secrets.signer_in(pool)?;
        }
        Some(key.clone())
    }
}

impl From<Identity> for Signer {
    fn from(only: Identity) -> Self {
        Self { secrets: None, last_used: only.into() }
    }
}
