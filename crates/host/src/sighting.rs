//! What a [witness](crate::Witness) keeps of the ledger.

use hearthmesh_ledger::Head;
use hearthmesh_protocol::{Identity, Peer, Pool, PublicKey, Signature, digest_of, encode};
use serde::{Deserialize, Serialize};

use crate::date_ms;

/// A checkpoint with a date, by which a restored ledger knows those that its operator has given up.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    /// What a linearizable read gave.
    pub head: Head,
    /// When, by its verifier's clock.
    pub date_ms: u64,
    verifier: PublicKey,
    signature: Signature,
}

impl Sighting {
    /// The path at which a witness shows what it has `kept`, and reads the newest sighting.
    pub fn path(kept: Option<Self>) -> String {
        format!("/v1/witness/{}", hex::encode(encode(&kept)))
    }

    /// A `verifier`'s word that it has just read this `head`.
    pub fn sign(head: Head, pool: &Pool, verifier: &Identity) -> Self {
        let date_ms = date_ms();
        let signature = verifier.sign(&digest(head, date_ms, pool));
        Self { head, date_ms, verifier: verifier.public_key(), signature }
    }

    /// Whether `pool` still lists its signer.
    pub fn is_by_present_key(&self, pool: &Pool) -> bool {
        Peer::index_in(&pool.verifiers, self.verifier).is_some()
    }

    /// Whether a verifier of `pool` signed it. That word outlasts its key, since verifiers that have lost their disks
    /// have often lost their keys too.
    pub fn is_from(&self, pool: &Pool) -> bool {
        (self.is_by_present_key(pool) || pool.former_verifiers.contains(&self.verifier))
            && self.verifier.verify(&digest(self.head, self.date_ms, pool), &self.signature).is_ok()
    }
}

fn digest(head: Head, date_ms: u64, pool: &Pool) -> [u8; 32] {
    digest_of("hearthmesh sighting", &(pool.root, head, date_ms))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_verifiers_unchanged_word_counts() {
        let (verifier, head) = (Identity::generate(), Head { count: 2, hash: [7; 32] });
        let (address, url) = Default::default();
        let verifiers =
            vec![Peer { key: verifier.public_key(), address, url, cell: Default::default() }];
        let pool = Pool { verifiers, ..Pool::default() };
        let real = Sighting::sign(head, &pool, &verifier);
        assert!(real.is_from(&pool));
        assert!(!Sighting::sign(head, &pool, &Identity::generate()).is_from(&pool));
        assert!(!Sighting { head: Head { count: 3, ..head }, ..real }.is_from(&pool));
        assert!(!Sighting { date_ms: real.date_ms + 1, ..real }.is_from(&pool));
    }

    #[test]
    fn so_does_that_of_a_replaced_key_if_it_was_a_verifiers() {
        let (old, head) = (Identity::generate(), Head { count: 2, hash: [7; 32] });
        let of_a_gateway = Pool { former_keys: vec![old.public_key()], ..Pool::default() };
        let seen = Sighting::sign(head, &of_a_gateway, &old);
        assert!(!seen.is_from(&of_a_gateway));
        assert!(seen.is_from(&Pool { former_verifiers: vec![old.public_key()], ..of_a_gateway }));
    }
}
