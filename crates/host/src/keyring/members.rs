//! Whom the ledger has bound to their invitations, for an auditor or the relay that starts in an outage. Nothing else
//! tells a member from the thief of the former issuer that invited it.
//!
//! Invariant: the file holds only hashes, so one that is damaged or another pool's admits nobody.

use std::{collections::BTreeSet, fs, path::PathBuf};

use hearthmesh_protocol::{PublicKey, Terms, digest_of};
use tokio::{task::spawn_blocking, time::sleep};

use super::{Keyring, SAVE_AGAIN_AFTER};
use crate::disk;

pub(super) type Members = BTreeSet<[u8; 32]>;

impl Keyring {
    /// Whether an earlier start knew `key` to hold these `terms`.
    pub(super) fn knew_member(&self, terms: Terms, key: PublicKey) -> bool {
        self.earlier_members.get().is_some_and(|it| it.contains(&self.hash_member(terms, key)))
    }

    /// Reads `file`, and then has it follow the register, for ever.
    pub async fn keep_members(&self, file: PathBuf) -> ! {
        let path = file.clone();
        let read = spawn_blocking(move || fs::read(path).unwrap_or_default()).await;
        let mut members = Members::from_iter(read.unwrap_or_default().as_chunks().0.to_vec());
        _ = self.earlier_members.set(members.clone());
        let (mut version, mut saved) = (0, members.len());
        loop {
            let register = self.register();
            if std::mem::replace(&mut version, register.version) != register.version {
                members
                    .extend(register.bound.values().map(|it| self.hash_member(it.terms, it.key)));
            }
            if saved < members.len() {
                let (path, all) = (file.clone(), Vec::from_iter(members.iter().copied()));
                let write = move || disk::replace(&path, &[all.as_flattened()]);
                if let Ok(Ok(())) = spawn_blocking(write).await {
                    saved = members.len();
                }
            }
            sleep(SAVE_AGAIN_AFTER).await;
        }
    }

    fn hash_member(&self, terms: Terms, key: PublicKey) -> [u8; 32] {
        digest_of("hearthmesh known member", &(self.first.root, terms, key))
    }
}
