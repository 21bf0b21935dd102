//! The auditors' secret rows, seeds and sketches, which are replaced with a stolen auditor's key.

use std::sync::Arc;

use hearthmesh_audit::Reader;
use hearthmesh_host::{Trusted, keyring::RoleSecrets};
use hearthmesh_model::Model;
use hearthmesh_protocol::RowProof;
use parking_lot::Mutex;

pub(super) struct Readers {
    secrets: RoleSecrets,
    model: Model,
    /// Behind its secret.
    last_used: Mutex<Option<([u8; 32], Arc<Reader>)>>,
}

impl Readers {
    pub fn new(node: &Trusted) -> Self {
        Self { secrets: node.secrets(), model: node.model.clone(), last_used: Mutex::default() }
    }

    /// The one to measure hops with.
    pub fn present(&self) -> Arc<Reader> {
        let (present, all) = (self.secrets.present(), self.secrets.all());
        let (secret, mut kept) = (&all[present.min(all.len() - 1)], self.last_used.lock());
        kept.take_if(|(used, _)| *used != secret.0);
        kept.get_or_insert_with(|| (secret.0, Reader::new(secret, &self.model).into())).1.clone()
    }

    /// Whether an auditor would ever have chosen its seed. A hit may have waited since before a theft.
    pub fn has_seeded(&self, row_proof: &RowProof) -> bool {
        let seed_of = |secret| Reader::new(secret, &self.model).seed(row_proof.hop.first);
        let all = self.secrets.all();
        all.iter().rev().map(seed_of).any(|it| it == row_proof.seed)
    }
}
