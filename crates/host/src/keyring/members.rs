//! Whom the ledger has bound to their invitations, for an auditor or the relay that starts in an outage. Nothing else
//! tells a member from the thief of the former issuer that invited it.
//!
//! Invariant: the file holds only hashes, so one that is damaged or another pool's admits nobody.
//! A gateway's word counts only until the ledger is heard, and is not saved.

use std::{collections::BTreeSet, fs, path::PathBuf};

use hearthmesh_protocol::{PublicKey, Terms, decode, digest_of, encode, message::ToGateway};
use hearthmesh_transport::Endpoint;
use rand::seq::IndexedRandom;
use tokio::{task::spawn_blocking, time::sleep};

use super::{FOLLOW_EVERY, Keyring, SAVE_AGAIN_AFTER};
use crate::disk;

pub type Members = BTreeSet<[u8; 32]>;

impl Keyring {
    /// Whether an earlier start or a gateway knew `key` to hold these `terms`.
    pub(super) fn knew_member(&self, terms: Terms, key: PublicKey) -> bool {
        let hash = self.hash_member(terms, key);
        self.earlier_members.get().is_some_and(|it| it.contains(&hash))
            || self.gateways_members.read().contains(&hash)
    }

    /// Those of its register who are not revoked, for a node that has none.
    pub fn members(&self) -> Members {
        let register = self.register();
        let good =
            register.bound.values().filter(|it| !self.revocations.put_out(&register, it.terms));
        good.map(|it| self.hash_member(it.terms, it.key)).collect()
    }

    /// Asks some gateway for [those](Self::members), unless the ledger has been heard.
    pub(super) async fn ask_for_members(&self, endpoint: &Endpoint) -> Option<()> {
        let pool = Some(self.pool()).filter(|it| it.edition > 1 && self.register().version == 0)?;
        let gateway = pool.gateways.choose(&mut rand::rng())?;
        let link = endpoint.dial(gateway.key, &gateway.link_address()).await.ok()?;
        let reply = link.call(encode(&ToGateway::Members), FOLLOW_EVERY).await;
        link.close();
        let members = decode::<Members>(&reply.ok()?).ok().filter(|it| !it.is_empty())?;
        *self.gateways_members.write() = members;
        Some(())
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
