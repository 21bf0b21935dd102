//! Receipts' ids, under the secrets that the gateways have had.
//!
//! Invariant: an id is read only under the secret that its receipt names. So the thief of an earlier one can neither
//! read a later id, nor have one made.

use hearthmesh_host::keyring::RoleSecrets;
use hearthmesh_trust::{Receipt, ReceiptKey};

/// Turns receipts into their ids and back.
pub struct ReceiptKeys {
    pub(super) secrets: RoleSecrets,
    pub(super) retention_ms: u64,
}

impl ReceiptKeys {
    /// The id that its user was given.
    pub fn encrypt(&self, receipt: &Receipt) -> String {
        let all = self.secrets.all();
        // A gateway may have started from an old pool file, and lack that secret for now.
        let secret = receipt.secret.min(all.len() as u16 - 1);
        ReceiptKey::new(&all[usize::from(secret)], self.retention_ms)
            .encrypt(&Receipt { secret, ..*receipt })
    }

    /// The receipt, if this pool made `id`.
    pub fn decrypt(&self, id: &str) -> Option<Receipt> {
        self.secrets.all().iter().enumerate().rev().find_map(|(number, secret)| {
            let receipt = ReceiptKey::new(secret, self.retention_ms).decrypt(id);
            receipt.filter(|it| usize::from(it.secret) == number)
        })
    }
}
