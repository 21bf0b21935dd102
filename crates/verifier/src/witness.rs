//! Gateways as witnesses of the ledger. Each keeps the newest [`Sighting`] and keeps showing it to the
//! verifiers, so a verdict cannot vanish unseen even if every verifier that held it has gone back.
//!
//! Invariant: only what a verifier signed after a linearizable read can stop a replica. A key that was replaced
//! as stolen can stop only a ledger that is younger than its word, as one is that was founded anew after a loss.

use std::sync::Arc;

use axum::{Router, routing::get};
use hearthmesh_host::{
    Trusted, date_ms,
    http::{Path, Problem},
};
use hearthmesh_ledger::{Head, Ledger, Record};
use hearthmesh_protocol::{Identity, Peer, Pool, PublicKey, Signature, decode, digest_of, encode};
use serde::{Deserialize, Serialize};

use super::StateMachine;

/// A checkpoint with a date, by which a restored ledger knows those that its operator has given up.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sighting {
    head: Head,
    date_ms: u64,
    verifier: PublicKey,
    signature: Signature,
}

impl Sighting {
    /// The path at which a gateway shows what it has `kept`, and reads the newest sighting.
    pub fn path(kept: Option<Self>) -> String {
        format!("/v1/witness/{}", hex::encode(encode(&kept)))
    }

    fn sign(head: Head, pool: &Pool, verifier: &Identity) -> Self {
        let date_ms = date_ms();
        let signature = verifier.sign(&digest(head, date_ms, pool));
        Self { head, date_ms, verifier: verifier.public_key(), signature }
    }

    fn is_by_present_key(&self, pool: &Pool) -> bool {
        Peer::index_in(&pool.verifiers, self.verifier).is_some()
    }

    /// Whether it binds a ledger whose first volunteer joined at `founded_ms`.
    fn counts(&self, pool: &Pool, founded_ms: Option<u64>) -> bool {
        let is_heard = match pool.is_stolen(self.verifier) {
            true => founded_ms.is_none_or(|founded_ms| self.date_ms < founded_ms),
            false => self.is_by_present_key(pool) || pool.is_replaced(self.verifier),
        };
        is_heard
            && self.verifier.verify(&digest(self.head, self.date_ms, pool), &self.signature).is_ok()
    }
}

fn digest(head: Head, date_ms: u64, pool: &Pool) -> [u8; 32] {
    digest_of("hearthmesh sighting", &(pool.root, head, date_ms))
}

/// Served over gateways' links only.
pub fn router(node: &Trusted, ledger: Ledger<StateMachine>) -> Router {
    let (keyring, identity) = (node.keyring.clone(), Arc::new(node.identity.clone()));
    let witness = async move |Path(shown): Path<String>| {
        let shown = hex::decode(shown).map_err(Problem::bad_request)?;
        let shown: Option<Sighting> = decode(&shown).map_err(Problem::bad_request)?;
        let pool = keyring.pool();
        let look = |state: &StateMachine, all: &[Record]| {
            (all.last().map(Record::head).unwrap_or_default(), state.founded_ms)
        };
        let (mut head, founded_ms) = ledger.read(look).await?;
        let shown = shown.filter(|it| it.counts(&pool, founded_ms));
        if let Some(shown) = shown.filter(|it| it.head != head) {
            head = ledger.hear_witness(shown.head, shown.date_ms).await?;
        }
        // The same one again spares the gateway a write. An empty chain needs no witness.
        let same = shown.filter(|it| it.head == head && it.is_by_present_key(&pool));
        let newest =
            same.or_else(|| (head.count > 0).then(|| Sighting::sign(head, &pool, &identity)));
        Ok::<_, Problem>(encode(&newest))
    };
    Router::new().route("/v1/witness/{shown}", get(witness))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_present_verifiers_unchanged_word_counts() {
        let (verifier, head) = (Identity::generate(), Head { count: 2, hash: [7; 32] });
        let (address, url) = Default::default();
        let verifiers =
            vec![Peer { key: verifier.public_key(), address, url, cell: Default::default() }];
        let pool = Pool { verifiers, ..Pool::default() };
        let real = Sighting::sign(head, &pool, &verifier);
        assert!(real.counts(&pool, None));
        assert!(!Sighting::sign(head, &pool, &Identity::generate()).counts(&pool, None));
        assert!(!Sighting { head: Head { count: 3, ..head }, ..real }.counts(&pool, None));
        assert!(!Sighting { date_ms: real.date_ms + 1, ..real }.counts(&pool, None));
    }

    #[test]
    fn a_replaced_keys_word_counts_unless_it_was_stolen_from_this_very_ledger() {
        let (verifier, head) = (Identity::generate(), Head { count: 2, hash: [7; 32] });
        let stolen = Pool { former_keys: vec![verifier.public_key()], ..Pool::default() };
        let routine = Pool { routine_keys: stolen.former_keys.clone(), ..stolen.clone() };
        let seen = Sighting::sign(head, &stolen, &verifier);
        let foundings = [None, Some(seen.date_ms + 1), Some(seen.date_ms - 1)];
        assert_eq!(foundings.map(|it| seen.counts(&routine, it)), [true, true, true]);
        assert_eq!(foundings.map(|it| seen.counts(&stolen, it)), [true, true, false]);
    }
}
